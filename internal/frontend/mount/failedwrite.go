//go:build linux

package mount

// If an asynchronous write beyond the end fails, Linux undoes it by a truncation to its own size of the file
// (fuse_direct_IO). That would cut off what other mounts have added. The request is just like that of an ftruncate, but
// it follows the failure, and Linux ignores its result. So unless /proc shows an ftruncate, it is not carried out.

import (
	"strconv"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// failedWrite is a handle's write that Linux may yet undo.
type failedWrite struct {
	Offset uint64
	Errno  syscall.Errno
}

// noteOutcome follows a write. Earlier is the handle's failedWrite from before it began.
// A call's later pieces lie further on, so only another call can succeed at or below the offset that has failed.
func (h *handle) noteOutcome(in *fuse.WriteIn, status fuse.Status, earlier *failedWrite) {
	switch {
	case !status.Ok() && (earlier == nil || in.Offset <= earlier.Offset):
		h.failedWrite.Store(&failedWrite{in.Offset, syscall.Errno(status)})
	case !status.Ok():
		h.failedWrite.Store(new(*earlier)) // No write that began before this one is to clear it.
	case earlier != nil && in.Offset <= earlier.Offset:
		h.failedWrite.CompareAndSwap(earlier, nil)
	}
}

// undoesWrite reports whether a request may be such a truncation, and what to answer then.
// If it is a program's after all, that is told of any size that it has not got, and can try again.
func (f *fileCalls) undoesWrite(n *node, in *fuse.SetAttrIn) (bool, error) {
	size, resized := in.GetSize()
	number, _ := in.GetFh() // No handle has the number 0.
	h := f.table.handle(number)
	if !resized || h == nil {
		return false, nil
	}
	failed := h.failedWrite.Swap(nil)
	if failed == nil {
		return false, nil
	}
	if call, _, _ := strings.Cut(f.syscalls.waitingIn(in.Pid), " "); call == strconv.Itoa(unix.SYS_FTRUNCATE) {
		return false, nil
	}
	var shown uint64
	f.table.locked(func() { shown = n.shown().size })
	if size == shown {
		return true, nil
	}
	return true, failed.Errno
}
