//go:build linux

package mount

// All the handles that write a file on this mount share one openFile. But what one program has seen, by a lock or by
// opening the file later, another has not. So each handle has a role, and none makes a job's output go on in the bytes
// of another job.

import (
	"fmt"
	"syscall"
)

var errOldWriter = fmt.Errorf("it has been replaced, and a writer with no lock has the old file: %w", syscall.ESTALE)

// role is what a handle has done to its file. It is under the table's mutex.
type role struct {
	Rewrites bool // It has made or emptied the file.
	Guard    guard
}

// guard says whether a handle's writes at offsets depend on a lock.
type guard int

const (
	unwritten guard = iota
	guarded         // A program on this mount had a lock on the file at each.
	unguarded
)

// noteEmptying is for a handle through which the file is truncated to 0.
func (f *fileSystem) noteEmptying(h *handle) {
	if h != nil {
		f.table.locked(func() { h.role.Rewrites = true })
	}
}

// noteWrite comes before a write at an offset. Like noteLock, it runs under the file's mu.
func (f *fileSystem) noteWrite(h *handle) {
	var r role
	f.table.locked(func() {
		now := unguarded
		if f.locks.isLocked(h.node.id) {
			now = guarded
		}
		h.role.Guard = max(h.role.Guard, now)
		r = h.role
	})
	if !r.Rewrites {
		h.file.bytes.EditInPlace()
	}
}

// noteLock follows a lock through h, which has brought a file its newest bytes.
func (f *fileSystem) noteLock(h *handle, file *openFile) {
	rewrites := false
	f.table.locked(func() { rewrites = h.role.Rewrites })
	if h.file == file && rewrites {
		file.bytes.EditInPlace()
	}
}

// staysBehind reports whether s has replaced a file that a lock through h must leave as it is, because another handle
// is writing that with no regard for locks.
func (f *fileSystem) staysBehind(file *openFile, h *handle, s sight) (stays bool) {
	heedless := func(other *handle) bool {
		r := other.role
		writes := r.Guard == unguarded || (r.Guard == unwritten && r.Rewrites && other.flags&syscall.O_APPEND == 0)
		return other != h && other.file == file && !other.locker && writes
	}
	f.table.locked(func() {
		if s.GetBorn() == file.first.at.GetBorn() {
			return
		}
		for n := range file.nodes {
			stays = stays || n.has(heedless)
		}
	})
	return stays
}

// isLocked reports whether a program on this mount has a lock on a file, or is asking for one.
func (t *lockTable) isLocked(id entryID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.files[id] != nil
}
