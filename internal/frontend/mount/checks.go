//go:build linux

package mount

// Under AllowOther the kernel checks permissions. It sends a GETATTR for every directory of every path, just as it
// does for stat. Few of those need a server (journal/fewer-lookups.md):
//
//	the directory                        its mode and owner     its times
//	was just looked up by the same call  are the lookup's       are too
//	is held                              are vouched for        came with a request of the last second
//	and this mount has added a name                             are in the answer to that write

import (
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/internal/sdk/lease"
)

// lastStep is the last directory that a server has found for a thread.
type lastStep struct {
	dir  *node
	call string // This is what /proc showed of the thread's system call.
	at   time.Time
}

// systemCall returns what tells one call of a waiting thread from another, or "" if that is not known.
func (f *common) systemCall(thread uint32) string {
	if f.SystemCall != nil {
		return f.SystemCall(thread)
	}
	return f.syscalls.waitingIn(thread)
}

// noteStep follows a lookup that has found n, while its thread still waits.
func (f *fileNames) noteStep(thread uint32, n *node, answer lease.Answer) {
	if !f.AllowOther || f.NoLeases || f.at != nil || n.kind != syscall.S_IFDIR || answer.Leased {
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
// A thread's next request is not enough: an open with O_PATH ends at the lookup, and an fstat may follow. Nor are the
// same registers, which a loop has each time. But a call that shows attributes or passes through a directory always
// makes this request itself, so a lookup counts for only one.
func (f *fileNames) lookupDescribes(dir *node, thread uint32) bool {
	var step lastStep
	f.table.locked(func() {
		step = f.table.steps[thread]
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

// touched notes that a write of this mount may have changed n's times. It has left s, which may be empty.
func (f *fileNames) touched(n *node, s sight) {
	if n.kind != syscall.S_IFDIR {
		return
	}
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	switch {
	case s.GetCtimeNs() == 0 || s.GetAttached() != s.version || s.id() == n.id:
		n.touched = time.Now()
	case s.version >= n.placed.version:
		n.placed = placing{s.version, s.GetCtimeNs(), time.Now()}
	}
}
