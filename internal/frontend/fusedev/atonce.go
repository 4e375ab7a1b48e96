//go:build linux

package fusedev

import (
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/internal/base/planted"
)

// Quick is a file system that can answer some lookups, and the checks of permissions between them, from memory. Nine
// requests in ten are such, so the reader of the device answers them itself, with no other goroutine and no parser.
type Quick interface {
	// LookupAtOnce must not wait. If it reports false, the request goes to Lookup.
	LookupAtOnce(in *fuse.InHeader, name string, out *fuse.EntryOut) (Answer, bool)
	// GetAttrAtOnce must not wait, and describes only directories. If it reports false, the request goes to GetAttr.
	GetAttrAtOnce(in *fuse.InHeader, out *fuse.AttrOut) bool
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
	entry    entryReply
	attrs    attrReply
	midPath  bool // The last answer was of a directory, so its caller is likely to ask again.
}

type attrReply struct {
	fuse.OutHeader
	fuse.AttrOut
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
	switch {
	case a.fs == nil:
		return false
	case in.Opcode == opLookup:
		return a.lookup(fd, in, string(request[unsafe.Sizeof(*in):len(request)-1]))
	case in.Opcode == opGetattr:
		return a.getAttr(fd, in)
	}
	return false
}

func (a *atOnce) getAttr(fd uintptr, in *fuse.InHeader) bool {
	r := &a.attrs
	*r = attrReply{OutHeader: fuse.OutHeader{Length: uint32(unsafe.Sizeof(*r)), Unique: in.Unique}}
	if !a.fs.GetAttrAtOnce(in, &r.AttrOut) {
		return false
	}
	a.midPath = true
	// The write fails only if nobody waits for the answer any more.
	_, _, _ = syscall.RawSyscall(syscall.SYS_WRITE, fd, uintptr(unsafe.Pointer(r)), uintptr(r.Length))
	return true
}

func (a *atOnce) lookup(fd uintptr, in *fuse.InHeader, name string) bool {
	if name == probeName {
		return false
	}
	r := &a.entry
	r.EntryOut = fuse.EntryOut{}
	answer, ok := a.fs.LookupAtOnce(in, name, &r.EntryOut)
	if !ok {
		return false
	}
	a.midPath = r.IsDir()
	r.OutHeader = fuse.OutHeader{Length: uint32(unsafe.Sizeof(*r)), Status: -int32(answer.Status), Unique: in.Unique}
	if answer.Status != fuse.OK {
		r.Length = uint32(unsafe.Sizeof(r.OutHeader))
	}
	// The write fails only if nobody waits for the answer any more.
	if answer.Deadline.IsZero() || planted.On(planted.LateTimeouts) {
		_, _, _ = syscall.RawSyscall(syscall.SYS_WRITE, fd, uintptr(unsafe.Pointer(r)), uintptr(r.Length))
	} else {
		_ = a.deadline.write(int(fd), r, answer.Deadline)
	}
	return true
}
