//go:build linux

package mount

// All the handles that write a file on this mount share one openFile. But what one program has seen, by a lock or by
// opening the file later, another has not. So each handle has a role, and none makes a job's output go on in the bytes
// of another job.

import (
	"context"
	"fmt"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

var errOldWriter = fmt.Errorf("it has been replaced, and a writer with no lock has the old file: %w", syscall.ESTALE)

// role is what a handle has done to its file. It is under the table's mutex.
type role struct {
	Rewrites bool // It has made or emptied the file.
	Emptied  bool // It has not only made it.
	Changed  bool // It has changed the file other than by appends.
	Appends  bool // It has appended, and so goes on in whatever the file becomes.
	Guard    guard
	// Outrun says that it had only emptied the file, and given it a Size, when that moved on to another's content.
	Outrun bool
	Size   uint64
}

// guard says whether a handle's writes at offsets depend on a lock.
type guard int

const (
	unwritten guard = iota
	guarded         // A program on this mount had a lock on the file at each.
	unguarded
)

// roles returns what each handle that may write a file has done to it. It runs under the table's mutex.
func (file *openFile) roles() map[*handle]role {
	roles := map[*handle]role{}
	for n := range file.nodes {
		for h := range n.handles {
			if h.file == file {
				roles[h] = h.role
			}
		}
	}
	return roles
}

// noteEmptying follows a truncation to 0 through h. Like the rest of the notes, it runs under the file's mu.
func (f *fileSystem) noteEmptying(h *handle) {
	f.table.locked(func() {
		h.role.Rewrites, h.role.Emptied = true, true
		for each := range h.file.roles() {
			each.role.Outrun, each.role.Size = false, 0
		}
	})
}

// noteResize follows any truncation through h.
func (f *fileSystem) noteResize(h *handle, size uint64) {
	if size == 0 {
		f.noteEmptying(h)
	}
	f.table.locked(func() { h.role.Size = size })
	f.noteChange(h)
}

// noteSuccessor follows a lock or an append that has taken a file on to the content that has replaced its own.
// It runs under the table's mutex too.
func (file *openFile) noteSuccessor() {
	for h, r := range file.roles() {
		h.role.Outrun = r.Rewrites && r.Guard == unwritten && !h.locker && !h.isAppender()
	}
}

// startOver comes before a change through h that is no append. If h has been outrun, its output is to take the
// place of the other's content, as its save would have. That output has no bytes yet, so the file is emptied again.
func (f *fileSystem) startOver(ctx context.Context, h *handle) error {
	var r role
	f.table.locked(func() { r = h.role })
	if !r.Outrun || (!r.Emptied && f.hasSibling(h)) {
		return nil
	}
	file := h.file
	if err := f.step(ctx, file, onSync); err != nil { // What others have written here goes to the trash with the rest.
		return err
	}
	if err := f.empty(ctx, h, false); err != nil {
		return err
	}
	file.bytes.NoteWin(ctx)
	f.table.locked(func() {
		h.node.shrunk = true
		f.shift(h.node)
	})
	if r.Size == 0 {
		return nil
	}
	return f.resize(ctx, h.node, file, r.Size, false)
}

// hasJob is write.Options.HasJob.
func (f *fileSystem) hasJob(file *openFile) (has bool) {
	f.table.locked(func() {
		for h, r := range file.roles() {
			has = has || (r.Emptied && !h.isAppender())
		}
	})
	return has
}

// isAppender runs under the table's mutex.
func (h *handle) isAppender() bool { return h.role.Appends || h.flags&syscall.O_APPEND != 0 }

// hasSibling reports whether the process that opened h has opened its file once more.
func (f *fileSystem) hasSibling(h *handle) bool {
	var threads []uint32
	f.table.locked(func() {
		for _, n := range f.table.open[h.node.id] {
			for other := range n.handles {
				if other != h {
					threads = append(threads, other.opener.Pid)
				}
			}
		}
	})
	return slices.ContainsFunc(threads, h.isOfProcess)
}

// isOfProcess reports whether the process of a thread has opened h.
func (h *handle) isOfProcess(thread uint32) bool {
	return processOf(thread) == processOf(h.opener.Pid)
}

// noteSeen follows a read of n. The reader's process has then seen the new content, through whichever descriptor.
func (f *fileSystem) noteSeen(n *node, thread uint32) {
	var outrun []*handle
	f.table.locked(func() {
		for _, file := range f.table.files[n.id] {
			for each := range file.nodes {
				for h := range each.handles {
					if h.role.Outrun {
						outrun = append(outrun, h)
					}
				}
			}
		}
	})
	for _, h := range outrun {
		if h.isOfProcess(thread) {
			f.table.locked(func() { h.role.Outrun = false })
		}
	}
}

// noteWrite comes before a write at an offset.
func (f *fileSystem) noteWrite(h *handle) {
	f.table.locked(func() {
		now := unguarded
		if f.locks.isLocked(h.node.id) {
			now = guarded
		}
		h.role.Guard = max(h.role.Guard, now)
		h.role.Outrun = false
	})
	f.noteChange(h)
}

// noteChange is for any change through h that is no append.
func (f *fileSystem) noteChange(h *handle) {
	var before role
	f.table.locked(func() {
		before = h.role
		h.role.Changed = true
	})
	if !before.Changed {
		h.file.bytes.Reopened()
	}
	if !before.Rewrites && (!before.Changed || !h.file.bytes.HasMovedOn()) {
		h.file.bytes.EditInPlace()
	}
}

// noteRead follows a read that a program has made itself, unlike one for the page cache.
func (f *fileSystem) noteRead(ctx context.Context, in *fuse.ReadIn, length int) {
	h, rewrites := f.table.handle(in.Fh), false
	if h == nil || h.file == nil {
		return
	}
	f.table.locked(func() {
		rewrites = h.role.Rewrites
		h.role.Outrun = false
	})
	if !rewrites || h.file.mu.lock(ctx) != nil {
		return
	}
	defer h.file.mu.unlock()
	h.file.bytes.Saw(int64(in.Offset), int64(length))
}

// noteLock follows a lock through h, which has brought a file its newest bytes.
// If some are another's, the next change through h is made in place. Other handles have not seen them, but a process
// that has only made the file goes along with its own lock.
func (f *fileSystem) noteLock(h *handle, file *openFile) {
	if !file.bytes.ShowsOthers() {
		return
	}
	var roles map[*handle]role
	f.table.locked(func() { roles = file.roles() })
	for each, r := range roles {
		onlyMade := r.Rewrites && !r.Emptied && r.Guard == unwritten && !r.Appends
		if each == h || (onlyMade && each.isOfProcess(h.opener.Pid)) {
			f.table.locked(func() { each.role.Rewrites, each.role.Changed = false, r.Changed && !file.bytes.HasMovedOn() })
		}
	}
}

// staysBehind reports whether s has replaced a file that a lock through h must leave as it is, because another handle
// is writing that with no regard for locks.
func (f *fileSystem) staysBehind(file *openFile, h *handle, s sight) (stays bool) {
	var makers []*handle
	f.table.locked(func() {
		if s.GetBorn() == file.first.at.GetBorn() {
			return
		}
		for other, r := range file.roles() {
			// One that has only emptied the file may be about to lock it too, so it must not fail the lock of another.
			waits := r.Guard == unwritten && r.Rewrites && !other.isAppender() && h.node.file != file
			switch {
			case other == h || other.locker:
			case r.Guard == unguarded || (waits && r.Emptied):
				stays = true
			case waits:
				makers = append(makers, other)
			}
		}
	})
	// A process that has only made the file goes along with its own lock.
	return stays || slices.ContainsFunc(makers, func(maker *handle) bool { return !maker.isOfProcess(h.opener.Pid) })
}

// isLocked reports whether a program on this mount has a lock on a file, or is asking for one.
func (t *lockTable) isLocked(id entryID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.files[id] != nil
}
