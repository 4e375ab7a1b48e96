//go:build linux

package twins

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

func (w *world) running() []*site {
	return filter(w.sites, func(s *site) bool { return s != w.stopped })
}

func (w *world) wander(steps int) {
	for range steps {
		switch s := pick(w, w.running()...); w.IntN(40) {
		case 0, 1:
			w.pause(s)
		case 2:
			w.dwell(s)
		default:
			w.step(s)
		}
	}
}

// dwell looks some names up so often that the mount comes to hold them, and its kernel may too.
func (w *world) dwell(s *site) {
	var paths []string
	for range 3 {
		paths = append(paths, w.someEntry(unix.S_IFDIR).path, w.newPath())
	}
	w.repeat(s, 12, paths...)
}

func (w *world) repeat(s *site, times int, paths ...string) {
	for range times {
		for _, path := range paths {
			w.do(s, call{Op: "reach", Path: path})
		}
		time.Sleep(15 * time.Millisecond)
	}
}

// pause stops a mount for a moment, at some point during or just after a step.
func (w *world) pause(s *site) {
	delay, length := time.Duration(w.IntN(3000))*time.Microsecond, time.Duration(w.IntN(150))*time.Millisecond
	process, over := s.mount.Process, make(chan struct{})
	defer func() { <-over }()
	time.AfterFunc(delay, func() {
		defer close(over)
		_ = process.Signal(unix.SIGSTOP)
		time.Sleep(length)
		_ = process.Signal(unix.SIGCONT)
	})
	w.step(pick(w, w.running()...))
}

// reachLeased gives a mount an order, and looks a directory up until the mount answers for it from memory.
// The result of that last call has not been read.
func (w *world) reachLeased(s *site, order, dir string) {
	s.mount.send(order)
	w.hear(s.mount)
	for deadline := time.After(stuck); ; time.Sleep(5 * time.Millisecond) {
		s.program.begin(call{Op: "reach", Path: dir})
		select {
		case <-s.mount.lines:
			return
		case <-s.program.lines:
		case <-deadline:
			w.check(errors.New("the mount never answered from memory"))
		}
	}
}

// stall stops a mount between its look at its lease and its reply, for longer than the lease lasts.
func (w *world) stall(s *site) {
	for _, h := range filter(w.holders, func(h *holder) bool { return h.site == s && h.file.lockers[s] }) {
		w.release(h) // The mount may be silent for long enough to lose its locks.
	}
	w.settle()
	dir := fmt.Sprintf("/stalled%d", len(w.story))
	w.do(s, call{Op: "mkdir", Path: dir})
	w.reachLeased(s, "stall", dir)
	w.check(unix.Waitid(unix.P_PID, s.mount.Process.Pid, nil, unix.WSTOPPED, nil))
	w.note("%s has stalled", s.name)

	w.stopped = s
	w.do(pick(w, w.running()...), call{Op: "rename", Path: dir, To: dir + "-moved"})
	w.wander(20)
	w.stopped = nil

	// The call that was under way may find the directory, and the next may not. Until the mount has heard from a
	// server, that one can only wait or be wrong, and the sleep gives it time to be wrong.
	next := call{Op: "reach", Path: dir}
	s.program.begin(next)
	w.check(s.mount.Process.Signal(unix.SIGCONT))
	aside := make(chan error, 1) // The program may be waiting, so this process looks too.
	time.AfterFunc(w.timeToErr/20, func() {
		aside <- unix.Statx(unix.AT_FDCWD, s.dir+dir, unix.AT_STATX_DONT_SYNC, 0, new(unix.Statx_t))
	})
	time.Sleep(w.timeToErr)
	s.mount.send("mend")
	w.hear(s.mount)
	w.resultOf(s.program) // If it was the walker's lookup that stalled, this call has needed a server.
	w.compare(s, next)
	if <-aside == nil {
		w.wrong("%s was still found on %s", dir, s.name)
	}

	w.do(s, call{Op: "mkdir", Path: dir})
	w.reachLeased(s, "watch", dir) // The servers have it in reach again.
	w.resultOf(s.program)
}

// crash kills a mount and its program, once it has saved what it has, and starts them again.
func (w *world) crash(s *site) {
	for _, h := range filter(w.holders, func(h *holder) bool { return h.site == s && h.kind == childProcess }) {
		w.release(h) // Nobody could wait for the death of the twin's children.
	}
	w.settle()
	here := func(h *holder) bool { return h.site == s }
	for _, file := range filter(w.present, func(e *entry) bool { return slices.ContainsFunc(e.unsaved, here) }) {
		for _, h := range filter(w.holdersOf(file, here), (*holder).canSave) {
			w.save(h)
		}
		w.savedAll(file)
	}
	w.note("%s is killed", s.name)
	s.halt()
	for _, h := range filter(w.holders, here) {
		h.file.deadName = h.file.deadName || h.writes()
		h.file.killedWriter = h.file.killedWriter || h.writes()
		h.file.deadLock = h.file.deadLock || h.file.lockers[s]
		if h.named && h.file.path != "" {
			w.inspect(h.file)
		}
	}
	w.holders = filter(w.holders, func(h *holder) bool { return h.site != s })
	w.boot(s)
}

func (w *world) failOver(*site) {
	w.note("the committer is killed")
	committer := w.cluster.Committer()
	w.cluster.Kill(committer)
	w.wander(10)
	w.cluster.Restart(committer)
}
