//go:build linux

package fusedev

import (
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/internal/base/planted"
)

// Quick is a file system that can answer some lookups from memory. Nine requests in ten are such lookups, so the reader
// of the device answers them itself, with no other goroutine and no parser.
type Quick interface {
	// LookupAtOnce must not wait. If it reports false, the request goes to Lookup.
	LookupAtOnce(in *fuse.InHeader, name string, out *fuse.EntryOut) (Answer, bool)
	// Deadline may return nil if no Answer has one. The device closes it.
	Deadline() *Deadline
}

// Answer is the outcome of LookupAtOnce.
type Answer struct {
	Status fuse.Status
	// If this is set, timeouts of Kept become zero unless the answer is written before then.
	Deadline time.Time
}

// atOnce belongs to the reader of the device.
type atOnce struct {
	fs       Quick
	deadline *Deadline
	reply    entryReply
}

type entryReply struct {
	fuse.OutHeader
	fuse.EntryOut
}

func (a *atOnce) start(fs fuse.RawFileSystem) {
	if quick, ok := fs.(Quick); ok {
		a.fs, a.deadline = quick, quick.Deadline()
	}
}

// answer reports whether it has dealt with a request.
func (a *atOnce) answer(fd uintptr, request []byte) bool {
	in := as[fuse.InHeader](request)
	if in.Opcode != opLookup || a.fs == nil {
		return false
	}
	name := string(request[unsafe.Sizeof(*in) : len(request)-1])
	if name == probeName {
		return false
	}
	r := &a.reply
	r.EntryOut = fuse.EntryOut{}
	answer, ok := a.fs.LookupAtOnce(in, name, &r.EntryOut)
	if !ok {
		return false
	}
	r.OutHeader = fuse.OutHeader{Length: uint32(unsafe.Sizeof(*r)), Status: -int32(answer.Status), Unique: in.Unique}
	if answer.Status != fuse.OK {
		r.Length = uint32(unsafe.Sizeof(r.OutHeader))
	}
	if xIdle > 0 && r.Mode&syscall.S_IFMT == syscall.S_IFDIR {
		policy(5)
		defer policy(0)
	}
	// The write fails only if nobody waits for the answer any more.
	if answer.Deadline.IsZero() || planted.On(planted.LateTimeouts) {
		_, _, _ = syscall.RawSyscall(syscall.SYS_WRITE, fd, uintptr(unsafe.Pointer(r)), uintptr(r.Length))
	} else {
		_ = a.deadline.write(int(fd), r, answer.Deadline)
	}
	return true
}
