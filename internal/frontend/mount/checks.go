//go:build linux

package mount

// Under AllowOther the kernel checks permissions. It sends a GETATTR for every directory of every path, just as it
// does for stat. Few of those need a server (journal/fewer-lookups.md):
//
//	the directory                        its mode and owner     its times
//	was first looked up by the same call are the lookup's       are too
//	is held                              are vouched for        came with a request of the last second
//	and this mount has added a name                             are in the answer to that write

import (
	"math"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/internal/sdk/lease"
)

// lastStep is the last directory that a server has found for a thread.
type lastStep struct {
	dir  *node
	call string // This is what /proc showed of the thread's system call.
	at   time.Time
}

// systemCall returns what tells one call of a waiting thread from another. It is "" if that is not known, or if the
// call may keep a directory unchecked.
func (f *common) systemCall(thread uint32) string {
	if f.SystemCall != nil {
		return f.SystemCall(thread)
	}
	if call := f.syscalls.waitingIn(thread); checksWhatItKeeps(call) {
		return call
	}
	return ""
}

// checksWhatItKeeps reports whether a call, as /proc shows it, sends a GETATTR for any directory that it leaves as a
// descriptor, a working directory or a mount.
func checksWhatItKeeps(call string) bool {
	// Linux numbers its newer calls from firstNew on. Among them are openat2, open_tree and io_uring_enter.
	const open, firstNew, stackField = 2, 424, 7 // Where there is no open, no call with that number takes a path.
	fields := strings.Fields(call)
	if len(fields) <= stackField {
		return false
	}
	field := func(i int) uint64 {
		value, _ := strconv.ParseUint(fields[i], 0, 64) // The kernel writes only numbers.
		return value
	}
	switch number := field(0); {
	case field(stackField) <= math.MaxUint32: // A 32-bit program has other numbers, and a worker of io_uring no stack.
		return false
	case number == open:
		return field(2)&unix.O_PATH == 0
	case number == unix.SYS_OPENAT:
		return field(3)&unix.O_PATH == 0
	case number == unix.SYS_MOUNT, number == unix.SYS_PIVOT_ROOT, number == unix.SYS_NAME_TO_HANDLE_AT:
		return false
	default:
		return number < firstNew || number == unix.SYS_FACCESSAT2
	}
}

// noteStep follows a lookup that has found n, while its thread still waits.
func (f *fileNames) noteStep(thread uint32, n *node, answer lease.Answer) {
	if !f.AllowOther || f.NoLeases || f.at != nil || n.kind != syscall.S_IFDIR || answer.Leased {
		return
	}
	first := false
	f.table.locked(func() { first = n.lookups == 1 })
	if !first {
		return
	}
	step := lastStep{n, f.systemCall(thread), time.Now()}
	f.table.locked(func() {
		if len(f.table.steps) == maxFinds {
			clear(f.table.steps)
		}
		f.table.steps[thread] = step
	})
}

// lookupDescribes reports whether a GETATTR is part of the system call whose lookup has just brought the attributes.
//
// A thread's next request need not be, even with the same registers: a call may end at the lookup, and the next one
// start from that directory. So the lookup counts only while it is the one that the kernel has of the node. Then a
// later call could start there only by what this call leaves behind. A call that leaves anything has made this request
// itself, and a lookup counts for only one; or else it does not count at all (checksWhatItKeeps).
func (f *fileNames) lookupDescribes(dir *node, thread uint32) bool {
	var step lastStep
	f.table.locked(func() {
		if dir.lookups == 1 {
			step = f.table.steps[thread]
		}
		delete(f.table.steps, thread)
	})
	return step.dir == dir && step.call != "" && time.Since(step.at) < f.timing.step && f.systemCall(thread) == step.call
}

// GetAttrAtOnce is GetAttr for a directory that the lease describes. A thread's step is left for GetAttr to use up.
func (f *fileNames) GetAttrAtOnce(in *fuse.InHeader, out *fuse.AttrOut) bool {
	var dir *node
	stepped := false
	f.table.locked(func() {
		dir = f.table.nodes[in.NodeId]
		_, stepped = f.table.steps[in.Pid]
	})
	if dir == nil || dir.kind != syscall.S_IFDIR || stepped || !f.leaseDescribes(dir) {
		return false
	}
	f.describe(dir, &out.Attr)
	return true
}

// leaseDescribes reports whether a directory's attributes may be given from memory. A lease vouches for the mode and
// the owner. The times may lack what other clients did in the last second.
func (f *fileNames) leaseDescribes(dir *node) bool {
	if !f.AllowOther || f.at != nil {
		return false
	}
	answer, held := f.leases.Held(string(dir.id), "")
	if !held {
		return false
	}
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	s := sightOf(answer)
	dir.foundAt(s)
	if !dir.knowsDirectory(s) {
		dir.learn(s, attrsOf(s.Entry, f.owner))
	}
	if answer.Asked.After(dir.looked) {
		dir.looked = answer.Asked
	}
	return time.Since(dir.looked) < f.timing.directory && dir.looked.After(dir.touched)
}

// placing is a write that has put an entry in place. That gave one time to the entry and to its directories, old and new.
type placing struct {
	version  uint64
	ns       int64
	answered time.Time
}

// placedVia reports whether the write that has left s has put it in place, in or out of dir.
func (s sight) placedVia(dir *node) bool {
	return s.Entry != nil && s.GetAttached() == s.version && s.id() != dir.id
}

// touched notes that a write of this mount may have changed n's times. It has left s, which may be empty.
func (f *fileNames) touched(n *node, s sight) {
	if n.kind != syscall.S_IFDIR {
		return
	}
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	switch {
	case s.GetCtimeNs() == 0 || !s.placedVia(n):
		n.touched = time.Now()
	case s.version >= n.placed.version:
		n.placed = placing{s.version, s.GetCtimeNs(), time.Now()}
	}
}
