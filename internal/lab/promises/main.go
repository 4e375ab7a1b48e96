//go:build linux

// Command promises checks Coppice's promises from outside, on real processes. See README.md.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"hash/fnv"
	"maps"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

var (
	only    = flag.String("only", "", "run the scenarios whose names match this; '.' is all (default: the standard ones)")
	loadsRE = flag.String("loads", ".", "run the loads whose names match this; the journal always runs")
	atOnce  = flag.Int("jobs", max(1, runtime.NumCPU()/4), "scenarios at a time; each takes about three cores")
	seed    = flag.Uint64("seed", 1, "of the load, the random faults and the store")
	ack     = flag.String("ack", "stored", "the rule for when a write is answered: stored or replicated")
	keep    = flag.Bool("keep", false, "keep the logs of scenarios that pass too")

	binaries, binary, self string
	running                sync.Map // of *run
)

type scenario struct {
	name string
	options
	play func(*run)
}

func main() {
	if len(os.Args) > 1 && children[os.Args[1]] != nil {
		children[os.Args[1]](os.Args[2:])
		return
	}
	if flag.Parse(); flag.NArg() != 1 {
		fmt.Fprintln(os.Stderr, "usage: internal/lab/promises/run [flags]")
		flag.PrintDefaults()
		os.Exit(2)
	}
	binaries, self = must(filepath.Abs(flag.Arg(0))), must(os.Executable())
	binary = filepath.Join(binaries, "coppice")
	chosen := standard
	if match := regexp.MustCompile(*only); *only != "" {
		chosen = slices.DeleteFunc(slices.Concat(standard, further, mistakes), func(s scenario) bool { return !match.MatchString(s.name) })
	}
	if len(chosen) == 0 {
		fmt.Fprintln(os.Stderr, "no scenario has such a name")
		os.Exit(2)
	}
	go tidyOnSignal()
	var mu sync.Mutex
	var runs []*run
	parallel(chosen, *atOnce, func(s scenario) {
		r := play(s)
		mu.Lock()
		defer mu.Unlock()
		runs = append(runs, r)
	})
	os.Exit(report(runs))
}

// children are the roles in which this program starts itself.
var children = map[string]func(args []string){"hand": serveHand, "emit": emit, "apart": apart}

// report prints a line for each scenario and for each broken promise, and returns the exit code.
func report(runs []*run) (code int) {
	slices.SortFunc(runs, func(a, b *run) int { return cmp.Compare(a.name, b.name) })
	broken := map[string][]string{}
	fmt.Printf("\nseed %d, ack %s\n", *seed, *ack)
	for _, r := range runs {
		r.mu.Lock()
		verdict, violations := "ok", 0
		for promise, n := range r.violations {
			broken[promise] = append(broken[promise], fmt.Sprintf("%s %d", r.name, n))
			violations += n
		}
		if violations > 0 {
			verdict, code = fmt.Sprintf("VIOLATED %d times; see %s", violations, r.top), 1
		} else if len(r.holes) > 0 {
			verdict = "HOLE: " + strings.Join(r.holes, " | ")
		}
		fmt.Printf("%-14s %4.0f s %7d operations %3d faults  %s\n", r.name, r.took.Seconds(), r.operations.Load(), r.counts["faults"], verdict)
		r.mu.Unlock()
	}
	number := func(promise string) (n int) { _, _ = fmt.Sscanf(promise, "P%d", &n); return n }
	for _, promise := range slices.SortedFunc(maps.Keys(broken), func(a, b string) int { return cmp.Or(number(a)-number(b), cmp.Compare(a, b)) }) {
		fmt.Printf("BROKEN %s: %s\n", promise, strings.Join(broken[promise], ", "))
	}
	return code
}

// longest bounds a scenario, whatever hangs.
const longest = 15 * time.Minute

func play(s scenario) (r *run) {
	o := s.options
	o.members, o.store, o.pile = cmp.Or(o.members, 3), cmp.Or(o.store, "hostile"), cmp.Or(o.pile, 20_000)
	o.crowd, o.ack = cmp.Or(o.crowd, 1), cmp.Or(o.ack, *ack)
	o.history, o.trash = cmp.Or(o.history, 20*time.Second), cmp.Or(o.trash, 60*time.Second)
	r = newRun(s.name, must(os.MkdirTemp("", "promises-"+s.name+"-")))
	running.Store(r, nil)
	defer func() {
		if p := recover(); p != nil {
			r.violation("P8 the scenario could not go on", "%v", p)
		}
		r.tidy()
		each(must(filepath.Glob(r.memories()+"*")), func(dir string) { os.RemoveAll(dir) })
		running.Delete(r)
		if r.took = r.now(); !r.violated() && !*keep {
			os.RemoveAll(r.top)
		}
	}()
	defer time.AfterFunc(longest, func() {
		r.violation("P8 the scenario does not end", "after %v", longest)
		r.dumpStacks()
		r.tidy()
	}).Stop()
	r.cluster = r.another(r.top, o, r.newStore(r.top+"/store", o.store))
	if o.idle {
		s.play(r)
		return r
	}
	r.found()
	if o.alwaysTroubled {
		defer r.faults.begin()()
	}
	r.startLoad()
	s.play(r)
	r.audit()
	return r
}

func newRun(name, dir string) *run {
	h := fnv.New64a()
	h.Write([]byte(name))
	r := &run{name: name, top: dir, began: time.Now(), rng: rand.New(rand.NewPCG(*seed, h.Sum64())), counts: map[string]int{}, violations: map[string]int{}}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.record = must(os.Create(dir + "/record.log"))
	r.note("seed %d; time 0 is %s", *seed, r.began.Format(time.RFC3339Nano))
	return r
}

// tidyOnSignal leaves no mount or process behind if the check is interrupted.
func tidyOnSignal() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	<-signals
	for r := range running.Range {
		r.(*run).tidy()
	}
	os.Exit(130)
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T { check(err); return v }

func within(d time.Duration, done func() bool) bool {
	for end := time.Now().Add(d); !done(); time.Sleep(25 * time.Millisecond) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}

func sleep(seconds float64) { time.Sleep(time.Duration(seconds * float64(time.Second))) }

func each[T any](all []T, do func(T)) {
	for _, x := range all {
		do(x)
	}
}

func oneOf[T any](rng *rand.Rand, all ...T) T { return all[rng.IntN(len(all))] }

func split(rng *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(rng.Uint64(), 0)) }

func parallel[T any](all []T, limit int, do func(T)) {
	var wg sync.WaitGroup
	slots := make(chan struct{}, limit)
	for _, x := range all {
		slots <- struct{}{}
		wg.Go(func() { defer func() { <-slots }(); do(x) })
	}
	wg.Wait()
}

func without[T comparable](all []T, x T) []T {
	return slices.DeleteFunc(slices.Clone(all), func(o T) bool { return o == x })
}

func brief(text string) string {
	if text = strings.Join(strings.Fields(text), " "); len(text) > 500 {
		return text[:250] + " … " + text[len(text)-250:]
	}
	return text
}
