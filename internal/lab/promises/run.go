//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/client"
)

// run is one scenario on one cluster, and the record of it.
type run struct {
	*cluster
	name, top  string // top is the directory of its logs
	began      time.Time
	took       time.Duration
	rng        *rand.Rand
	ctx        context.Context
	cancel     func()
	stopped    atomic.Bool
	operations atomic.Int64
	workers    sync.WaitGroup
	clients    []*client.Client
	sticky     []*client.Client // each keeps to one server
	mounts     []*mount         // whose lookups are not stale
	allMounts  []*mount         // and one with --no-leases
	endpoints  []*endpoint
	loads      []load
	record     *os.File
	pending    sync.Map // of *string: calls through mounts that have not returned
	faults     spells

	mu         sync.Mutex
	cleanup    []func()
	counts     map[string]int
	violations map[string]int
	holes      []string
	answers    []answer // the linearizable ones, in order of return
}

type load interface {
	start()
	audit(ctx context.Context, cold *client.Client)
}

type answer struct {
	call, ret time.Duration
	version   uint64
	write     bool
}

// spells tells whether a fault is under way, or has been since some time.
type spells struct {
	mu     sync.Mutex
	active int
	ended  time.Time
}

func (s *spells) begin() (end func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.active++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.active, s.ended = s.active-1, time.Now()
	}
}

func (s *spells) since(t time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.active > 0 || s.ended.After(t)
}

// aftermath is for how long after its end a fault may explain an error.
const aftermath = 20 * time.Second

func (r *run) troubled(from time.Duration) bool { return r.faults.since(r.began.Add(from - aftermath)) }

func (r *run) now() time.Duration { return time.Since(r.began) }
func (r *run) going() bool        { return !r.stopped.Load() }

func (r *run) nap(d time.Duration) { within(d, r.stopped.Load) }

func (r *run) client(rng *rand.Rand) *client.Client { return oneOf(rng, r.clients...).Fork() }

func (r *run) spawn(work func(*rand.Rand)) { r.fork(r.rng, work) }

func (r *run) fork(parent *rand.Rand, work func(*rand.Rand)) {
	rng := split(parent)
	r.workers.Go(func() {
		defer func() {
			if p := recover(); p != nil {
				r.violation("P8 a load could not go on", "%v", p)
			}
		}()
		work(rng)
	})
}

// note adds a line to the record.
func (r *run) note(format string, args ...any) {
	fmt.Fprintf(r.record, "%8.3f %s\n", r.now().Seconds(), fmt.Sprintf(format, args...))
}

func (r *run) say(format string, args ...any) {
	r.note(format, args...)
	fmt.Printf("%-14s %4.0fs  %s\n", r.name, r.now().Seconds(), fmt.Sprintf(format, args...))
}

func (r *run) count(what string) { r.add(what, 1) }

func (r *run) add(what string, n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counts[what] += n
}

// violation is a broken promise. Its label begins with the promise's number in docs/design/promises.md.
func (r *run) violation(promise, format string, args ...any) {
	if r.ctx.Err() != nil { // the scenario is being taken down
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	tell := r.note
	if r.violations[promise]++; r.violations[promise] <= 2 {
		tell = r.say
	}
	tell("VIOLATION [%s] %s", promise, fmt.Sprintf(format, args...))
}

func (r *run) violated() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.violations) > 0
}

// hole is harm that the letter of the promises allows: service that does not come back, or a mistake that nothing catches.
func (r *run) hole(format string, args ...any) {
	r.holes = append(r.holes, fmt.Sprintf(format, args...))
	r.say("HOLE "+format, args...)
}

func (r *run) unexpected(err error, doing string) bool {
	if err != nil {
		r.violation("P6 an answer that nothing explains", "%s: %v", doing, err)
	}
	return err != nil
}

func (r *run) answered(call time.Duration, version uint64, write bool) {
	r.operations.Add(1)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.answers = append(r.answers, answer{call, r.now(), version, write})
}

// since returns the answers that have come since a time.
func (r *run) since(t time.Duration) []answer {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.answers[sort.Search(len(r.answers), func(i int) bool { return r.answers[i].ret >= t }):]
}

// fault runs one that has ended when do returns, and measures how long writes stopped and when they came back.
func (r *run) fault(what string, do func()) {
	defer r.faults.begin()()
	r.note("FAULT %s", what)
	from := r.now()
	do()
	healed := r.now()
	back := within(3*time.Minute, func() bool {
		check(r.ctx.Err())
		return slices.ContainsFunc(r.since(healed), func(a answer) bool { return a.write && a.call >= healed })
	})
	if !back {
		defer r.dumpStacks()
		panic(fmt.Sprintf("%s: no write for 3 minutes after it ended. Status: %s", what, r.advice()))
	}
	after, last, gap := r.now()-healed, from, time.Duration(0)
	for _, a := range r.since(from) {
		if a.write {
			gap, last = max(gap, a.ret-last), a.ret
		}
	}
	whole := "not all members run"
	if !slices.ContainsFunc(r.peers, func(s *server) bool { return s.pid() == 0 }) {
		if out, code := r.cli("status", "--wait", "3m"); code != 0 {
			r.violation("P8 the cluster does not become whole", "3 minutes after %s: %s", what, brief(out))
		}
		whole = fmt.Sprintf("whole after %.1fs", (r.now() - healed).Seconds())
	}
	r.count("faults")
	r.say("%s: lasted %.0fs, longest gap in writes %.1fs, back %.1fs after it ended, %s", what, (healed - from).Seconds(), gap.Seconds(), after.Seconds(), whole)
}

// noQuorum waits, while there can be no quorum: nothing sent meanwhile may be answered.
func (r *run) noQuorum(d time.Duration) {
	from := r.now()
	time.Sleep(d)
	for _, a := range r.since(from) {
		if a.call >= from {
			r.violation("P27 answered without a quorum", "a call was answered at version %d", a.version)
		}
	}
}

// serves reports whether a write is acknowledged within a time.
func (c *cluster) serves(d time.Duration) bool {
	_, code := c.cli("mkdir", "--timeout", d.String(), fmt.Sprint("/probe-", rand.Uint64()))
	return code == 0
}

func (r *run) startLoad() {
	for _, s := range r.servers {
		r.clients, r.sticky = append(r.clients, r.dial()), append(r.sticky, r.dial(s))
	}
	p := &pile{run: r}
	all := map[string]load{"cells": &cells{run: r}, "journal": &journal{run: r}, "limits": &limits{r}, "pile": p, "writers": &writers{run: r},
		"keeper0": &keeper{run: r, pile: p, root: "/keeper0"}, "keeper1": &keeper{run: r, pile: p, root: "/keeper1"}}
	if !r.sdkOnly {
		r.startGateways()
		maps.Copy(all, map[string]load{"jobs": &jobs{run: r}, "doors": &doors{run: r, root: "/doors"},
			"appends": &appends{run: r}, "locks": &locks{run: r},
			"sqlite": &sqlite{run: r}, "pages": &pages{run: r}, "listings": &listings{run: r}, "races": &races{r}, "bulk": &bulk{r}, "scribbles": &scribbles{r}, "readers": &readers{r},
			"displace": &displace{r}, "publish": &publish{r}, "synced": &synced{run: r}, "hostile": &hostile{run: r}, "oddS3": &oddS3{r},
			"versions": &versions{run: r}, "trespass": &trespass{run: r}, "nomads": &nomads{run: r},
			"identities": &identities{r}, "quiet": &quiet{r}, "walks": &walks{r}, "tasks": &tasks{run: r}, "names": &names{run: r},
			"heirs": &heirs{r}, "sweeps": &sweeps{r}, "python": &python{doors{run: r, root: "/python"}}})
	}
	must(r.clients[0].Mkdir(r.ctx, "/pile", client.MkdirOptions{}))
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if name == "journal" || regexp.MustCompile(*loadsRE).MatchString(name) && regexp.MustCompile(r.onlyLoads).MatchString(name) {
			r.loads = append(r.loads, all[name])
			all[name].start()
		}
	}
	time.Sleep(5 * time.Second)
}

// stopLoad waits for every call that is under way.
func (r *run) stopLoad() bool {
	r.stopped.Store(true)
	done := make(chan struct{})
	go func() { r.workers.Wait(); close(done) }()
	select {
	case <-done:
		return true
	case <-time.After(3 * time.Minute):
		var calls []string
		for call := range r.pending.Range {
			calls = append(calls, *call.(*string))
		}
		r.violation("P8 a call hangs", "3 minutes after the last fault: %s. Status: %s", brief(strings.Join(calls, "; ")), r.advice())
		r.dumpStacks()
		return false
	}
}

// dumpStacks ends every node, so that its log shows what it was waiting for.
func (r *run) dumpStacks() {
	r.writeOwnStacks()
	for _, p := range r.nodes() {
		p.signal(syscall.SIGQUIT)
	}
}

// audit collects garbage, kills every server, and has the cold ones read everything back.
func (r *run) audit() {
	r.checkRealTime()
	if !r.stopLoad() {
		return
	}
	r.note("the load has stopped")
	if out, code := r.cli("gc"); code != 0 {
		r.violation("P22 gc fails", "exit %d: %s", code, brief(out))
	}
	r.note("gc has ended")
	each(r.servers, (*server).chill)
	each(r.peers, (*server).start)
	ctx, cancel := context.WithTimeout(r.ctx, 4*time.Minute)
	defer cancel()
	cold := r.dial()
	defer cold.Close()
	parallel(r.loads, len(r.loads), func(l load) { l.audit(ctx, cold) })
	r.note("all has been read back")
	if out, code := r.cli("fsck", "--data", "--visibility-timeout", "3m"); code != 0 {
		r.violation("P22 fsck fails", "exit %d: %s", code, brief(out))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, what := range slices.Sorted(maps.Keys(r.counts)) {
		r.note("COUNT %6d %s", r.counts[what], what)
	}
	r.say("audited")
}

// checkRealTime holds each linearizable answer to the newest version that anyone had been told before its call.
func (r *run) checkRealTime() {
	byReturn := r.since(0)
	byCall := slices.SortedFunc(slices.Values(byReturn), func(a, b answer) int { return cmp.Compare(a.call, b.call) })
	var newest uint64
	for _, a := range byCall {
		for ; len(byReturn) > 0 && byReturn[0].ret < a.call; byReturn = byReturn[1:] {
			newest = max(newest, byReturn[0].version)
		}
		if a.version < newest || a.write && a.version == newest {
			r.violation("P9 versions run against real time", "a call at %v was answered at version %d, after %d had been", a.call, a.version, newest)
		}
	}
}

func (r *run) atEnd(undo func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.cleanup = append(r.cleanup, undo)
}

// tidy ends all that the run has started.
func (r *run) tidy() {
	r.stopped.Store(true)
	r.cancel()
	r.mu.Lock()
	cleanup := r.cleanup
	r.cleanup = nil
	r.mu.Unlock()
	for _, undo := range slices.Backward(cleanup) {
		undo()
	}
	each(slices.Concat(r.clients, r.sticky), closeClient)
}
