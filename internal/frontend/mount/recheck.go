//go:build linux

package mount

import (
	"path"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// With Cache, the kernel walks a path through names that it remembers, and may arrive in a directory that has been
// moved aside, or at a file that has changed. Opening a file must not be stale all the same. So an open, and a lookup that finds
// nothing (as the one before a create does) or a symlink, check the names by which the kernel knows the node. On ESTALE it looks all of them up again.
//
// It does so only once, and a path may rightly start in a directory that has been moved. So the second attempt is not refused.
// A symlink leaves no trace in the node that it leads to, so the kernel may not remember one at all.
//
// Nor may it remember any other name, where the mount can see its callers. It asks nothing before it refuses a path through a directory that has
// taken a file's name, or opens a directory with O_PATH, and it gives a mkdir no second attempt. The mount remembers names instead, but only for calls such as stat.

// kernelName is the directory and name under which the kernel was last given a node. A move made elsewhere does not change it.
type kernelName struct {
	dir  *node
	name string
}

// secondOpen is an open that has been told to look its file up again.
type secondOpen struct {
	call   systemCall
	found  *node // This is the last that the thread has come to.
	missed bool  // One of its lookups has found nothing.
	// arrived means that it has found nothing in the right directory, where it needs no more checks. So a lookup in a wrong one is of a later call.
	arrived bool
}

// cachesNames reports whether the kernel may remember names that can change.
func (f *fileSystem) cachesNames() bool { return f.Cache > 0 && f.Pin == nil }

// recall answers a lookup from memory, and reports whether it has.
func (f *fileSystem) recall(thread uint32, dir *node, name string, out *fuse.EntryOut) bool {
	if !f.cachesNames() || !f.callOf(thread).looks {
		return false
	}
	if _, again := f.secondOpenOf(thread); again {
		return false
	}
	var n *node
	f.nodes.locked(func() {
		child := dir.children[name]
		if child == nil || child.refused || child.state.shared || child.mayBeRenumbered() {
			return
		}
		if left := time.Until(child.remembered); left > 0 {
			n = child
			n.lookups++
			out.SetAttrTimeout(left)
		}
	})
	if n == nil {
		return false
	}
	out.NodeId = n.id
	f.describe(n, &out.Attr)
	return true
}

// mayBeRenumbered reports whether n is a file whose next node would have another inode number, as after a plain create or a move.
// Its name is not remembered: the open after a stat would find that it has changed, if only by a chmod. It runs under the table's lock.
func (n *node) mayBeRenumbered() bool {
	return n.state.saved.isFile() && n.ino != inodeNumber(n.state.path, n.state.since())
}

// kernelHas reports whether the kernel may remember a name.
func (t *table) kernelHas(dir *node, name string) (has bool) {
	t.locked(func() { has = dir.children[name] != nil && !dir.children[name].refused })
	return has
}

// misnamed reports whether the names by which the kernel knows n lead elsewhere than to where n was last found.
func (t *table) misnamed(n *node) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	rest := n.state.path
	for ; n.id != fuse.FUSE_ROOT_ID; n = n.known.dir {
		if rest == "/" || path.Base(rest) != n.known.name {
			return true
		}
		rest = path.Dir(rest)
	}
	return rest != n.state.path
}

// recheck keeps files close-to-open, and their writers on one node. It runs under n's mu.
func (f *fileSystem) recheck(n *node, thread uint32, writing bool) error {
	at := f.nodes.stateOf(n)
	open, again := f.secondOpenOf(thread)
	f.lookingAgain.Delete(thread)
	last := again && open.found == n
	givenUp := at.unsaved != nil && n.writer == nil // Its bytes have gone since the lookup.
	if givenUp && last {
		return at.gone
	}
	current := !givenUp
	var err error
	if current && !last && f.cachesNames() {
		current, err = f.isCurrent(n, thread)
	}
	if current && writing {
		current, err = f.admitWriter(n, last)
	}
	if err != nil || current {
		return err
	}
	if !last {
		// No lookup follows if the path is one of /proc/PID/fd.
		f.lookingAgain.Store(thread, secondOpen{call: f.callOf(thread), found: n})
	}
	return errOverwritten
}

// secondOpenOf returns what a thread has been told, unless it is known to have gone on to another call.
func (f *fileSystem) secondOpenOf(thread uint32) (open secondOpen, again bool) {
	stored, again := f.lookingAgain.Load(thread)
	if !again {
		return open, false
	}
	open = stored.(secondOpen)
	var unseen systemCall
	if call := f.callOf(thread); call != open.call && call != unseen && open.call != unseen {
		f.lookingAgain.Delete(thread)
		return open, false
	}
	return open, true
}

// isCurrent reports whether a walk by the kernel's names would find n now.
func (f *fileSystem) isCurrent(n *node, thread uint32) (current bool, err error) {
	at := f.nodes.stateOf(n)
	if at.parent == nil {
		return false, nil
	}
	s, err := f.statChild(at.parent, at.name)
	if f.nodes.stateOf(at.parent).gone != nil {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	f.nodes.locked(func() {
		current = at.pending() || n.is(s) && !n.state.shared
		if current && !at.pending() {
			n.confirm(s)
		}
		current = current && f.cameBy(thread, n, kernelName{at.parent, at.name}) && !f.nodes.lacksWriter(at.parent, at.name, s)
	})
	return current && at.gone == nil && !f.nodes.misnamed(at.parent), nil
}

// noteLookup tells a thread's second attempt to open a file what its lookup has found.
//
// The kernel looks a name up twice if the first answer is that it has gone, and another file may have it by then.
// But the call may also have ended with that answer, and what a later call finds must not be spared the check.
func (f *fileSystem) noteLookup(thread uint32, dir, n *node) {
	open, again := f.secondOpenOf(thread)
	if !again {
		return
	}
	if open.missed && (n == nil || open.call == systemCall{}) {
		f.lookingAgain.Delete(thread)
		return
	}
	open.found = n
	open.missed = open.missed || n == nil
	open.arrived = n == nil && !f.nodes.misnamed(dir)
	f.lookingAgain.Store(thread, open)
}

// recheckLookup refuses a lookup in a misnamed directory, if no open will get to check that: one that has found nothing, or a symlink.
//
// Known says that the kernel had the name. It then passes no error on, but drops the name and asks again.
func (f *fileSystem) recheckLookup(thread uint32, dir *node, known bool, found *node, err error) error {
	if !f.cachesNames() || !f.nodes.misnamed(dir) {
		return nil
	}
	if f.seesCallers && !f.callOf(thread).looks {
		return nil // It has used no remembered name.
	}
	missing := err == syscall.ENOENT && !known
	unchecked := err == nil && f.nodes.stateOf(found).saved.kind() == syscall.S_IFLNK
	if !missing && !unchecked {
		return nil
	}
	if open, again := f.secondOpenOf(thread); again && !open.arrived {
		return nil
	}
	if !known {
		first := f.noteMisled(thread, dir)
		if !first {
			return nil
		}
	}
	if unchecked {
		f.nodes.locked(func() { found.refused = true })
		f.nodes.forget(found.id, 1)
	}
	return errOverwritten
}

// noteMisled records that a thread is to walk its path to dir again, and reports whether that is the first time in its call.
func (f *fileSystem) noteMisled(thread uint32, dir *node) (first bool) {
	call := f.callOf(thread)
	told := false
	f.nodes.locked(func() {
		before, found := dir.misled[thread]
		told = found && before == call
		if dir.misled == nil || len(dir.misled) >= maxMisled && !found {
			dir.misled = map[uint32]systemCall{}
		}
		dir.misled[thread] = call
	})
	if !told && call != (systemCall{}) {
		f.lookingAgain.Store(thread, secondOpen{call: call}) // Nothing is recalled for the second attempt.
	}
	return !told
}

// maxMisled bounds the threads that a directory remembers.
const maxMisled = 1 << 16

// callOf returns the zero value if the thread cannot be seen.
func (f *fileSystem) callOf(thread uint32) systemCall {
	if !f.seesCallers {
		return systemCall{}
	}
	c, err := openCaller(thread)
	if err != nil {
		return systemCall{}
	}
	defer c.close()
	return c.systemCall()
}
