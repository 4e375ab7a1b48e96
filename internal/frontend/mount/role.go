//go:build linux

package mount

// The last to empty a file owns it. All the handles that write a file on this mount share one openFile, which another
// client's emptying displaces: its saves go to the trash from then on. But appends and locks follow the name, and
// take the openFile on to the new content. So each handle has a role, which says what it stands to lose by that.

import (
	"context"
	"fmt"
	"syscall"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/write"
)

var (
	errReplaced  = fmt.Errorf("another client has emptied or replaced it: %w", syscall.ESTALE)
	errOldWriter = fmt.Errorf("it has been replaced, and a writer with no lock has the old file: %w", syscall.ESTALE)
	errHoles     = fmt.Errorf("it has displaced another writer and may lack its part, so it stays unfinished: %w", syscall.EIO)
)

// role is what a handle has done to its file. It is under the table's mutex.
type role struct {
	Sized  bool   // It has emptied the content that the file shows, or set its size.
	Wrote  writes // It has written that content at offsets.
	Outrun bool   // It had only Sized a former content, when another handle's lock took the file on. It may not write.
	Lost   bool   // What it wrote has gone to the trash with a former content.

	Emptied  bool     // It has emptied the file with no lock, and so takes it for its own.
	Crossing crossing // A lock has since taken it on to another's content.
}

// writes says whether a handle's writes at offsets depend on a lock.
type writes int

const (
	unwritten writes = iota
	guarded          // A program on this mount had a lock on the file at each.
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

// hasOutput reports whether h has a part in its file's content, other than by appends. It runs under the table's mutex.
func (h *handle) hasOutput() bool {
	return h.role.Wrote != unwritten || (h.role.Sized && h.flags&syscall.O_APPEND == 0)
}

// stays is write.Options.Stays.
func (f *openFiles) stays(file *openFile) (stays bool) {
	f.table.locked(func() {
		for h := range file.roles() {
			stays = stays || h.hasOutput()
		}
	})
	return stays
}

// permitChange comes before a change through h that neither appends nor empties. The length is 0 for a change of size.
// It runs under the file's mu.
func (f *fileCalls) permitChange(ctx context.Context, h *handle, offset, length uint64) error {
	var r role
	f.table.locked(func() { r = h.role })
	switch {
	case r.Outrun:
		return errReplaced
	case r.Crossing.Stage != uncrossed:
		return f.changeAfterCrossing(ctx, h, r, offset, length)
	}
	return nil
}

// noteResize follows a truncation through h. Like noteWrite, it runs under the file's mu.
func (f *fileCalls) noteResize(h *handle, size uint64) {
	f.noteChange(h)
	f.table.locked(func() {
		if size == 0 { // The content is this mount's own again, and all its handles share that.
			for each, r := range h.file.roles() {
				each.role = role{Sized: r.Sized || r.Outrun, Lost: each != h && f.hasLost(each), Emptied: r.Emptied}
			}
			h.role.Emptied = h.role.Emptied || !h.locker
		}
		h.role.Sized = true
		h.role.Crossing.Foreign = min(h.role.Crossing.Foreign, size)
	})
}

// noteWrite comes before a write at an offset.
func (f *fileCalls) noteWrite(h *handle) {
	f.noteChange(h)
	f.table.locked(func() {
		now := unguarded
		if f.locks.holders.isLocked(h.node.id) {
			now = guarded
		}
		h.role.Wrote = max(h.role.Wrote, now)
	})
}

// noteChange has what the file holds go to the trash before a handle first overwrites any of it.
func (f *fileCalls) noteChange(h *handle) {
	if !h.changed {
		h.changed = true
		h.file.bytes.Reopened()
	}
}

// noteDisplaced follows a save with new bytes that has gone to the trash. It runs under the table's mutex.
func (file *openFile) noteDisplaced() {
	for h, r := range file.roles() {
		h.role.Lost = r.Lost || r.Wrote != unwritten
	}
}

// hasLost reports whether what h has written is known to have been displaced. What it has handed over, by the release
// of a lock, does not count. It runs under the table's mutex.
func (f *fileCalls) hasLost(h *handle) bool {
	owns := h.role.Wrote == unguarded || (h.role.Wrote == guarded && f.locks.holders.isLocked(h.node.id))
	return h.role.Lost || (h.file.displaced && owns)
}

// checkSync ends a sync through h, which may be nil. It fails if another's emptying has sent h's output to the trash.
// The program may then give up, so its item is not to pass for whole. It runs under the file's mu.
func (f *fileCalls) checkSync(ctx context.Context, h *handle) error {
	var lost, stays bool
	f.table.locked(func() {
		lost = h != nil && h.role.Lost
		stays = lost && h.file.displaced && h.hasOutput()
	})
	if !lost {
		return nil
	}
	if stays && h.file.nameless() {
		f.files.markAsPart(h.file)
		if err := f.files.step(ctx, h.file, onSync); err != nil {
			return err
		}
	}
	return errReplaced
}

// checkOwner ends the close of h. It fails if the tree does not have h's output, or not whole. It runs under the file's mu.
func (f *fileCalls) checkOwner(ctx context.Context, h *handle) error {
	file, lost, mixes := h.file, false, false
	f.table.locked(func() { lost, mixes = f.hasLost(h), h.role.Crossing.mixes() })
	if mixes {
		f.files.markAsPart(file)
		if err := f.files.step(ctx, file, onSync); err != nil {
			return err
		}
	}
	if lost {
		f.Logger.Warn("a file was replaced while it was being written, and has gone to the trash", "path", f.pathOf(file.first))
		return errReplaced
	}
	if mixes {
		f.Logger.Error("a file is closed, and is not whole", "path", f.pathOf(file.first), "error", errMixed)
		return errMixed
	}
	if file.state != clean || file.displaced || !file.bytes.HasHoles() {
		return nil
	}
	if err := f.files.save(ctx, file, write.SaveOptions{}); err != nil { // Others may have filled them.
		return mayYetHappen(err)
	}
	if file.state != clean || file.displaced || !file.bytes.HasHoles() {
		return nil
	}
	now, err := f.askServer(ctx, &api.Stat{Base: f.refOf(file.first), Paths: []string{"/"}, AsIs: true})
	if err != nil || sightOf(now).GetWriters() > 1 { // Another writer may yet fill them.
		return mayYetHappen(err)
	}
	f.Logger.Error("a file is closed, and is not whole", "path", f.pathOf(file.first), "error", errHoles)
	return errHoles
}

// staysBehind reports whether s has replaced a file that a lock through h must leave as it is, because another handle
// is writing that with no regard for locks.
func (f *openFiles) staysBehind(file *openFile, h *handle, s sight) (stays bool) {
	f.table.locked(func() {
		if s.GetBorn() == file.first.at.GetBorn() {
			return
		}
		for other, r := range file.roles() {
			// One that has only emptied the file may be about to lock it too, so it must not fail the lock of another.
			inTheWay := r.Wrote == unguarded || (r.Wrote == unwritten && other.hasOutput() && h.node.file != file)
			stays = stays || (inTheWay && other != h && !other.locker)
		}
	})
	return stays
}

// followLock takes a file on to the sight that a lock through h has brought. It runs under the file's mu.
func (f *openFiles) followLock(ctx context.Context, h *handle, file *openFile, s sight) error {
	if err := f.follow(ctx, file, s); err != nil {
		return err
	}
	if file.state != ended {
		file.bytes.Accept()
	}
	f.table.locked(func() { h.role.Outrun = false })
	return nil
}

// follow takes a file on to a later sight, also one of a content that has replaced its own. It runs under the file's mu.
func (f *openFiles) follow(ctx context.Context, file *openFile, s sight) error {
	isSuccessor := func() bool {
		at := f.table.stateOf(file.first).at
		return s.id() == at.id() && s.GetBorn() > at.GetBorn()
	}
	if isSuccessor() && file.state != setAside {
		if err := f.step(ctx, file, onSync); err != nil { // What is unsaved belongs to the former content.
			return err
		}
	}
	if isSuccessor() && (file.state == clean || (file.state == trashed && file.displaced)) {
		f.leaveContent(file)
	}
	if err := f.resolve(ctx, file, s); err != nil {
		return err
	}
	f.layOver(file, s)
	return nil
}

// leaveContent readies a file for the content that has replaced its own, which the trash has. It runs under the file's mu.
func (f *openFiles) leaveContent(file *openFile) {
	file.bytes.Leave()
	file.state, file.ofPart = clean, false
	f.table.locked(func() {
		for h, r := range file.roles() {
			outrun := r.Outrun || (r.Sized && h.hasOutput() && !h.locker)
			h.role = role{Outrun: outrun, Lost: r.Lost || r.Wrote == unguarded, Emptied: r.Emptied}
			if r.Emptied && h.flags&syscall.O_APPEND == 0 {
				h.role.Crossing.Stage = crossed
			}
		}
		for n := range file.nodes {
			n.shrunk = n.shrunk || file.unsaved != nil
		}
		file.unsaved = nil
		file.displaced = false
	})
}

// isLocked reports whether a program on this mount has a lock on a file, or is asking for one.
func (t *lockTable) isLocked(id entryID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.files[id] != nil
}
