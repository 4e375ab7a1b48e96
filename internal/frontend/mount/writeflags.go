//go:build linux

package mount

// A write request has its descriptor's O_APPEND, but not the RWF_APPEND or RWF_NOAPPEND of its system call.
// The caller waits for the answer, so the mount reads the call in /proc. See journal/bugs/pwritev2s-flags-of-appends-were-ignored.md.

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// appends reports whether a write goes to the end of its file. If /proc does not show its call, O_APPEND decides.
func (f *fileCalls) appends(in *fuse.WriteIn) bool {
	flags := f.syscalls.writeFlags(in.Pid)
	return flags&unix.RWF_APPEND != 0 || (in.Flags&syscall.O_APPEND != 0 && flags&unix.RWF_NOAPPEND == 0)
}

// syscallFiles keeps /proc/TID/syscall open for the latest callers, since to open it costs more than to read it.
type syscallFiles [64]syscallFile

type syscallFile struct {
	mu     sync.Mutex
	thread uint32 // It is 0 unless fd is open.
	fd     int
}

// waitingIn returns the number and the registers of the call that a thread is waiting in, or "" if they are not shown.
func (s *syscallFiles) waitingIn(thread uint32) string {
	const maxLooks, running = 1000, "running\n"
	if thread == 0 || !procIsOwn() {
		return ""
	}
	file := &s[thread%uint32(len(s))]
	call := file.read(thread)
	for looks := 1; call == running && looks < maxLooks; looks++ { // It has yet to fall asleep.
		_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		call = file.read(thread)
	}
	if call == running {
		return ""
	}
	return call
}

// writeFlags returns the flags of the pwritev2 that a thread is waiting in. They are 0 for any other call.
func (s *syscallFiles) writeFlags(thread uint32) uint64 {
	const flagsField = 6
	call := s.waitingIn(thread)
	if number, _, _ := strings.Cut(call, " "); number != strconv.Itoa(unix.SYS_PWRITEV2) {
		return 0
	}
	fields := strings.Fields(call)
	if len(fields) <= flagsField {
		return 0
	}
	flags, _ := strconv.ParseUint(fields[flagsField], 0, 64) // If it fails, they are 0.
	return flags
}

func (s *syscallFiles) close() {
	for i := range s {
		s[i].mu.Lock()
		s[i].close()
		s[i].mu.Unlock()
	}
}

// read returns what /proc says of a thread's call, or "" if it does not show that.
func (f *syscallFile) read(thread uint32) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	var text [256]byte
	if f.thread == thread {
		if n, err := unix.Pread(f.fd, text[:], 0); err == nil {
			return string(text[:n])
		}
	}
	f.close() // It is another thread's, perhaps of one that had this number before.
	fd, err := unix.Open(fmt.Sprintf("/proc/%d/syscall", thread), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return ""
	}
	f.thread, f.fd = thread, fd
	n, err := unix.Pread(fd, text[:], 0)
	if err != nil {
		return ""
	}
	return string(text[:n])
}

func (f *syscallFile) close() {
	if f.thread != 0 {
		_ = unix.Close(f.fd) // It was only read.
		f.thread = 0
	}
}
