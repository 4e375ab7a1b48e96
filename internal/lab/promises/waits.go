//go:build linux

package main

import (
	"bytes"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/client"
)

const (
	signalComes = 2 * time.Second  // This is when a call that waits gets its signal.
	changeWaits = 30 * time.Second // A change that has been sent heeds no signal for so long.
)

// nudge is the signal that a call gets while it waits.
type nudge string

const (
	noSignal nudge = "alone"
	harmless nudge = "harmless" // No call may heed it.
	ending   nudge = "ending"   // It asks the program to stop, and must end the call.
)

// waits makes calls during outages, on a mount that has no --timeout. Each must wait and succeed,
// unless it gets a signal. Then it must end in time, and say truly what it did.
func waits(r *run) {
	m := r.attach(&mount{timeout: noTimeout, token: r.token}, "waiting")
	outages := []struct {
		what    string
		seconds float64
		begin   func() (end func())
	}{
		{"the store is out", 45, func() func() { return r.store.set("outage", true) }},
		{"the mount is cut off", 45, func() func() {
			return r.net.cut(func(from, to *proc) bool { return from == &m.proc || to == &m.proc })
		}},
		{"every server is dead", 130, func() func() {
			each(r.peers, (*server).kill)
			return func() { each(r.peers, (*server).start) }
		}},
	}
	for round, outage := range outages {
		var calls []*waitingCall
		for _, op := range []string{"stat", "open", "rename", "link", "unlink", "fsync", "close"} {
			for _, signal := range []nudge{noSignal, harmless, ending} {
				w := &waitingCall{hand: r.newHand(m), signal: signal}
				w.prepare(op, fmt.Sprintf("/waits/%d-%s-%s", round, op, signal))
				calls = append(calls, w)
			}
		}
		var running sync.WaitGroup
		r.fault("calls wait while "+outage.what, func() {
			defer outage.begin()()
			each(calls, func(w *waitingCall) { running.Go(w.make) })
			sleep(outage.seconds)
		})
		running.Wait()
		sleep(10) // What is said not to have happened must not happen late.
		each(calls, (*waitingCall).judge)
	}
}

// waitingCall is one system call, in a directory of its own. That has the file old, and the call may make the file new.
type waitingCall struct {
	*hand
	dir     string
	request syscallRequest
	signal  nudge
	want    []byte // These are the bytes of new, once the call has taken effect.
	reply   syscallReply
	err     error
	took    time.Duration
}

func (w *waitingCall) prepare(op, dir string) {
	w.dir, w.want = dir, blob(newBlob(w.rng, oneOf(w.rng, 300, 900_000)))
	must(w.clients[0].Put(w.ctx, dir+"/old", w.want, client.PutOptions{Parents: true}))
	w.request = syscallRequest{Op: op, Path: dir + "/old", To: dir + "/new"}
	const create = syscall.O_WRONLY | syscall.O_CREAT | syscall.O_EXCL
	switch op {
	case "open":
		w.request, w.want = syscallRequest{Op: op, Path: dir + "/new", Flags: create}, nil
	case "fsync", "close":
		f := must(w.open(dir+"/new", create))
		w.request = syscallRequest{Op: op, Path: f.path, FD: f.fd}
	}
}

func (w *waitingCall) saves() bool { return w.request.Op == "fsync" || w.request.Op == "close" }

func (w *waitingCall) make() {
	q := w.request
	if w.saves() {
		w.unexpected(second(w.do(syscallRequest{Op: "write", Path: q.Path, FD: q.FD, Data: w.want})), "writing "+q.Path)
	}
	if w.signal != noSignal {
		q.SignalAfter, q.Stop = signalComes, w.signal == ending
	}
	call := w.now()
	w.reply, w.err = w.do(q)
	w.took = w.now() - call
}

func (w *waitingCall) judge() {
	what := fmt.Sprintf("%s gave %v after %.1f s", w.dir, w.err, w.took.Seconds())
	w.note("%s", what)
	reads, bound := w.request.Op == "stat", changeWaits+signalBound
	if reads {
		bound = signalComes + signalBound
	}
	if w.signal == ending && w.took > bound {
		w.violation("P52 a signal does not end a call", "%s", what)
	}
	switch {
	case w.err == nil && reads:
		if w.reply.N != int64(len(w.want)) {
			w.violation("P44 a lookup that has waited is wrong", "%s, with a size of %d", what, w.reply.N)
		}
	case w.err == nil:
		if _, whole := w.effect(); !whole {
			w.violation("P43 a call that succeeded has not happened", "%s", what)
		}
	case w.signal != ending:
		w.violation("P50 a mount does not wait through an outage", "%s", what)
	case w.err == syscall.EINTR && !w.saves():
		if some, _ := w.effect(); some {
			w.violation("P52 an interrupted call has happened", "%s", what)
		}
	case w.err != syscall.ETIMEDOUT || reads || w.took < changeWaits:
		w.violation("P52 a signal ends a call in the wrong way", "%s", what)
	case w.saves():
		if !within(time.Minute, func() bool { _, whole := w.effect(); return whole }) {
			w.violation("P52 a save that a signal ended loses its bytes", "%s", what)
		}
	}
}

// effect reports whether the directory shows any of the call's effect, and all of it.
func (w *waitingCall) effect() (some, whole bool) {
	c := w.clients[0]
	_, err := c.Stat(w.ctx, w.dir+"/old")
	gone := client.Absent(err)
	data, _, err := c.WithUnfinished().ReadFile(w.ctx, w.dir+"/new")
	some = gone || !client.Absent(err)
	if w.request.Op == "unlink" {
		return some, gone
	}
	return some, err == nil && bytes.Equal(data, w.want) && gone == (w.request.Op == "rename")
}
