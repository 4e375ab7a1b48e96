//go:build linux

package main

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/client"
)

// silenceBound is how long a call on an impatient mount may wait for a store that does not answer.
const silenceBound = 20 * impatient

// silentStore has the store take connections and never answer. Each write, fsync and close on a mount with a short
// timeout must return all the same, and what it could not save must be kept.
func silentStore(r *run) {
	c, m := r.clients[0], r.attach(&mount{timeout: impatient, token: r.token}, "impatient")
	for round, what := range []string{"the store does not answer a mount", "the store answers nobody"} {
		var drafts []*draft
		for i := range 6 {
			dir := fmt.Sprint("/silent/", round, "-", i)
			must(c.Mkdir(r.ctx, dir, client.MkdirOptions{Parents: true}))
			d := must(newDraft(r.newHand(m), r.rng, dir+"/f"))
			check(firstOf(d.add(r.rng, false), d.call("fsync", 0)))
			drafts = append(drafts, d)
		}
		var programs sync.WaitGroup
		r.fault(what, func() {
			if round == 0 {
				defer r.net.cut(func(from, to *proc) bool { return from == &m.proc && to == &r.store.proc })()
			} else {
				r.store.pause()
				defer r.store.resume()
			}
			over := make(chan struct{}, 4*len(drafts)) // The fault ends when all have closed, or one is overdue.
			for i, d := range drafts {
				data := blob(newBlob(r.rng, []int{100, 300_000, 20 << 20}[i%3]))
				programs.Go(func() { d.endInSilence(data, i >= 3, func() { over <- struct{}{} }) })
			}
			go func() { programs.Wait(); over <- struct{}{} }()
			<-over
		})
		programs.Wait()
		each(drafts, func(d *draft) { d.settle(c) })
	}
}

// endInSilence writes until a write fails, and closes the file.
func (d *draft) endInSilence(data []byte, syncs bool, overdue func()) {
	bounded := func(q syscallRequest) (syscallReply, error) {
		defer time.AfterFunc(silenceBound, func() {
			d.violation("P8 a call outlasts its mount's timeout by far", "%s of %s has taken %v, with --timeout %v", q.Op, d.path, silenceBound, impatient)
			overdue()
		}).Stop()
		q.Path, q.FD = d.path, d.fd
		return d.do(q)
	}
	for part := range slices.Chunk(data, 1<<20) {
		a, err := bounded(syscallRequest{Op: "pwrite", Data: part, Offset: int64(len(d.want))})
		if d.want = append(d.want, part[:max(a.N, 0)]...); err != nil {
			break
		}
	}
	if syncs {
		_, _ = bounded(syscallRequest{Op: "fsync"}) // What it fails to save is left to the close.
	}
	_, d.closed = bounded(syscallRequest{Op: "close"})
}

// flockChanges sends a signal to programs that change the mode of a flock in an outage. The call must end.
// A lock that the program then asks for must hold, and one that it gives up must be free.
func flockChanges(r *run) {
	own, other := r.attach(&mount{timeout: 2 * time.Minute, token: r.token}, "own"), r.attach(&mount{timeout: 2 * time.Minute, token: r.token}, "other")
	outages := map[string]func() (end func()){
		"the store is out":     func() func() { return r.store.set("outage", true) },
		"every server is dead": func() func() { each(r.peers, (*server).kill); return func() { each(r.peers, (*server).start) } },
		"two are paused": func() func() {
			_, o := r.roles()
			each(o, (*server).pause)
			return func() { each(o, (*server).resume) }
		},
	}
	for round, what := range slices.Sorted(maps.Keys(outages)) {
		var programs sync.WaitGroup
		begun, ended := make(chan struct{}), make(chan struct{})
		for _, modes := range [][2]int{{syscall.LOCK_SH, syscall.LOCK_EX}, {syscall.LOCK_EX, syscall.LOCK_SH}} {
			for _, then := range []string{"asks again", "asks for the old mode", "unlocks", "closes"} {
				path := fmt.Sprint("/flock-", round, "-", modes[0], "-", then)
				r.mustCLI("put", "-", path)
				c := &contest{run: r, kind: "flock", holder: must(r.newHand(own).open(path, syscall.O_RDWR)), late: must(r.newHand(other).open(path, syscall.O_RDWR))}
				check(c.holder.call("flock", modes[0]))
				programs.Go(func() { <-begun; c.changeMode(modes[0], modes[1], then, ended) })
			}
		}
		r.fault("signals end changes of mode while "+what, func() {
			defer outages[what]()()
			sleep(0.5)
			close(begun)
			sleep(12)
		})
		close(ended)
		programs.Wait()
	}
}

func (c *contest) changeMode(from, to int, then string, outageEnded chan struct{}) {
	const signalAfter = time.Second
	d, call := c.holder, c.now()
	_, err := d.do(syscallRequest{Op: "flock", Path: d.path, FD: d.fd, Flags: to, SignalAfter: signalAfter})
	if over := c.now() - call - signalAfter; over > signalBound {
		c.violation("P34 a signal does not end a change of a flock's mode", "%s gave %v, %v after the signal", d.path, err, over)
	} else if err != nil && (err != syscall.EINTR || over < 0) {
		c.violation("P34 a wait for a lock fails", "%s: %v", d.path, err)
	}
	holds := then == "asks again" || then == "asks for the old mode"
	if then == "closes" {
		err = d.call("close", 0)
	} else {
		err = d.call("flock", map[string]int{"asks again": to, "asks for the old mode": from, "unlocks": syscall.LOCK_UN}[then])
	}
	if c.unexpected(err, "after a change of mode of "+d.path) {
		return
	}
	<-outageEnded
	if holds {
		if c.wait(c.late, 3*time.Second) { // time for a release that the signal left under way
			c.violation("P32 two hold a lock after a signal", "%s", d.path)
			c.release(c.late)
		}
		c.release(d)
	}
	if !c.wait(c.late, 30*time.Second) {
		c.violation("P34 a wait that a signal ended keeps the lock", "%s", d.path)
	}
	c.release(c.late)
}
