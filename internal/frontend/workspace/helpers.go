//go:build linux

package workspace

// A command may stop a helper with SIGTERM and not wait for it. If the helper handles that, it ends after the command,
// just as a worker would to which somebody else sends the signal later. Only a tracer can tell the two apart, since it is
// shown each signal with its sender: see ptrace(2). So such orphans are traced, from the command's end for stopTime.
// That can only find a signal, and not rule one out, since a child or another thread may have had it.

import (
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// stopTime is how long after the command's end a process may take to end by a SIGTERM that the command has sent.
const stopTime = 3 * time.Second

// helper is a process that had a handler for SIGTERM when the command ended, so that it may have been stopping.
// So is the parent of one, if it ignores the signal, as timeout does once it has passed that on.
// So are the descendants of one, to which it may pass the signal on.
type helper struct {
	pending bool     // It had yet to take a SIGTERM, which is thus the command's.
	streams []string // Its output and error streams led to these paths in the task's directory.
}

func newHelper(p process, v *view) *helper {
	return &helper{streams: []string{v.pathOf(p.link("fd/1")), v.pathOf(p.link("fd/2"))}}
}

// noteHelpers is given what is left when the command ends. Its thread must be the one that reaps those.
func (f *family) noteHelpers(left []process, self process, v *view) {
	wrappers := map[int]bool{} // These have a child that may be stopping.
	for _, p := range slices.Backward(left) {
		stopping := p.handles(unix.SIGTERM) || wrappers[p.pid] && p.ignores(unix.SIGTERM)
		if stopping || f.dying[p.pid] {
			wrappers[p.parent] = true
		}
		if !stopping {
			continue
		}
		h := newHelper(p, v)
		f.helpers[p.pid] = h
		if f.status != 0 || f.dying[p.pid] || p.parent != self.pid || p.session != self.session {
			continue
		}
		h.pending = p.awaits(unix.SIGTERM)
		_ = unix.PtraceSeize(p.pid) // It may not be allowed.
	}
	for _, p := range left {
		if f.helpers[p.parent] != nil && f.helpers[p.pid] == nil {
			f.helpers[p.pid] = newHelper(p, v)
		}
	}
	if len(f.helpers) > 0 {
		f.closedAtEnd, _ = findClosedFiles(f.endedAt.UnixNano(), left) // If that fails, no file counts as closed.
	}
}

// signalInfo is the start of Linux's siginfo_t, for kill and for SIGCHLD.
type signalInfo struct {
	_ [3]int32
	_ [0]uintptr // The rest is a union, which is aligned as a pointer is.

	pid, _, status int32
}

func ptrace(request, pid int, data uintptr) {
	_, _, _ = unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(pid), 0, data, 0, 0) // It may have been killed.
}

// passOn is for a traced helper that has stopped with a signal. It notes that, and lets the helper have it.
func (f *family) passOn(pid int, status syscall.WaitStatus) {
	h, s := f.helpers[pid], status.StopSignal()
	if status>>16 == unix.PTRACE_EVENT_STOP { // Job control has stopped it, and it stays so.
		ptrace(unix.PTRACE_DETACH, pid, 0)
		return
	}
	var raw unix.Siginfo
	_, _, _ = unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_GETSIGINFO, uintptr(pid), 0, uintptr(unsafe.Pointer(&raw)), 0, 0)
	info := (*signalInfo)(unsafe.Pointer(&raw))
	_, fromFamily := f.dying[int(info.pid)]
	if s == unix.SIGTERM && !fromFamily && !h.pending {
		f.intruded = true
	}
	if f.intruded || time.Since(f.endedAt) >= f.stopTime {
		delete(f.helpers, pid)
		ptrace(unix.PTRACE_DETACH, pid, uintptr(s))
		return
	}
	if s == unix.SIGTERM {
		h.pending = false
	}
	ptrace(unix.PTRACE_CONT, pid, uintptr(s))
}

// judgeHelpers takes the stopped helpers for ones that the command has stopped, unless they may have cut off a file
// that is none of their streams. If it does, it returns the streams that another's signal may have cut off.
func (f *family) judgeHelpers(w *work) (cut []string) {
	if len(f.stopped) == 0 {
		return nil
	}
	var streams []string
	for _, h := range f.helpers {
		streams = append(streams, h.streams...)
	}
	written, err := w.writtenSince(f.closedAtEnd)
	harmless := err == nil && !f.intruded && !slices.ContainsFunc(written, func(path string) bool { return !slices.Contains(streams, path) })
	for _, end := range f.stopped {
		if harmless {
			f.early[end.status] = true
		} else {
			f.late[end.status] = end.name
		}
	}
	if !harmless {
		return nil
	}
	return written
}
