//go:build linux

package mount

import (
	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// All in this file runs under the node's mu.

// maxGuardedRewrites is how many attempts to replace a file are refused if that has changed. Without a bound, a busy writer would starve them.
const maxGuardedRewrites = 8

// save commits what has been written to n, or keeps it on this machine. It may be called at any time,
// but only after lockToSave is it sure not to cut an append in two.
func (f *fileSystem) save(n *node) error {
	if at := f.nodes.stateOf(n); at.gone == errDropped || at.unsaved != nil && n.writer == nil {
		return at.gone // Its bytes have been given up, and are kept already.
	}
	err := f.trySave(n)
	if err != nil && f.removed(n) {
		return f.saveToTrash(n)
	}
	n.failed = err != nil
	if n.failed {
		f.keep(n, err)
	}
	return err
}

// sync is save for a program that asks for it. What that syncs is meant to last, even in a file that it has unlinked.
func (f *fileSystem) sync(n *node) error {
	n.scratch = false
	return f.save(n)
}

// removed reports whether n, or the directory that it was to be saved in, has been removed while n's bytes are still wanted.
func (f *fileSystem) removed(n *node) bool {
	at := f.nodes.stateOf(n)
	if at.parent != nil && (at.gone == nil && at.pending() || at.gone == errOverwritten) {
		at.gone = f.nodes.stateOf(at.parent).gone
	}
	return at.gone == errRemoved || at.gone == errUnlinked && !n.scratch
}

// saveToTrash is save for a file that has been removed.
func (f *fileSystem) saveToTrash(n *node) error {
	at := f.nodes.stateOf(n)
	part := f.mayBePart(n) || n.onPart
	if n.inTrash && (part || !n.partInTrash) || at.attrs().size == 0 && (at.gone == errUnlinked || at.unsaved == nil) {
		f.markOf(n).Forget()
		return nil
	}
	if at.pending() {
		at.path = api.Join(f.nodes.stateOf(at.parent).path, at.name)
	}
	f.learnLastAttrs(n)
	save := f.writerOf(n).SaveToTrash
	if part {
		save = n.writer.SavePartToTrash
	}
	_, err := save(at.path, f.nodes.stateOf(n).attrs().metadata())
	n.failed = err != nil
	if n.failed {
		if at.unsaved != nil {
			f.keep(n, err)
		}
		return err
	}
	f.Logger.Warn("a file was removed while it was being written, and has been saved to the trash", "path", at.path)
	n.inTrash = true
	n.partInTrash = part
	f.markOf(n).Forget()
	return nil
}

// learnLastAttrs comes before a new entry is made for a file that another has removed or replaced, perhaps after a chmod.
// If the history cannot tell, the attributes that were last seen have to do: that is no reason to leave the bytes unsaved.
func (f *fileSystem) learnLastAttrs(n *node) {
	at := f.nodes.stateOf(n)
	if at.pending() || at.gone == errUnlinked {
		return
	}
	if s, err := f.lastSighting(at.place); err == nil && at.sameEntry(s) && s.seen > n.lastAttrs {
		n.lastAttrs = s.seen
		f.nodes.locked(func() { n.state.takeAttrs(s.saved) })
	}
}

// trySave is save for a caller who will try again, or whose request fails with no effect.
func (f *fileSystem) trySave(n *node) error {
	if err := f.adoptLateEntry(n); err != nil {
		return err
	}
	at := f.nodes.stateOf(n)
	switch {
	case at.unsaved == nil:
		return nil
	case at.gone == errUnlinked && n.wouldBeLost():
		return errRemoved
	case at.gone == errUnlinked:
		return nil
	case at.gone != nil && at.gone != errOverwritten:
		return at.gone
	case at.pending():
		return f.saveUnderName(n)
	}
	err := f.saveOwnEntry(n)
	if err != errOverwritten {
		return err
	}
	return f.saveReplaced(n)
}

// saveReplaced is trySave for a file in whose place another has been put.
func (f *fileSystem) saveReplaced(n *node) error {
	late, err := n.writer.Settle()
	if err != nil {
		return err
	}
	if !n.writer.Dirty() && n.writer.Size() > 0 {
		// It had all its bytes when it was replaced, perhaps by a save in doubt. So it leaves the other file alone.
		base, err := f.baseOf(n)
		if err != nil {
			return err
		}
		n.stranger = n.stranger && late.Version != base.Version
		f.learnLastAttrs(n) // Later, that would undo the edits which no save has taken.
		f.recordContent(n, base, false)
		return nil
	}
	if f.nodes.stateOf(n).parent == nil {
		return f.countAsRemoved(n) // It was moved elsewhere first, so it has no name to take back.
	}
	return f.saveUnderName(n)
}

// baseOf returns where a version has the bytes of n's Writer, which must have none to save. It commits nothing.
func (f *fileSystem) baseOf(n *node) (client.Saved, error) {
	if _, err := f.writerOf(n).Sync(); err != nil { // The first answer may be that of a save in doubt, which is older.
		return client.Saved{}, err
	}
	return n.writer.Sync()
}

// wouldBeLost reports whether n has unsaved bytes that no program means to read back after an unlink.
func (c *content) wouldBeLost() bool {
	return !c.scratch && c.writer != nil && c.writer.Dirty() && c.writer.Size() > 0
}

func (f *fileSystem) saveOptions(n *node) client.SaveOptions {
	at := f.nodes.stateOf(n)
	if n.replaces && !n.writer.OnlyAppended() && (at.saved.size+at.unsaved.size > 0 || at.unfinished) {
		return client.SaveOptions{Replace: true, Force: true, Trash: true, Metadata: at.attrs().metadata()}
	}
	return client.SaveOptions{Trash: !n.ours, Metadata: at.unsaved.metadata(at.saved)}
}

// saveOwnEntry changes n's own entry, wherever that is now.
func (f *fileSystem) saveOwnEntry(n *node) error {
	if err := f.renewMode(n, f.nodes.stateOf(n).edits()); err != nil {
		return err
	}
	var o client.SaveOptions
	var saved client.Saved
	attempts := 0
	_, err := f.guarded(n, func(tx *client.Tx, path string) (version uint64, err error) {
		o = f.saveOptions(n) // An attempt that fails may bring news of the attributes.
		switch at := f.nodes.stateOf(n); {
		case !o.Replace:
		case at.saved.size == 0 && at.body == at.place:
			tx.IfUnchanged(at.path, at.seen)
			o.Trash = false // The trash is spared an empty file.
			o.SkipTrash = true
		case attempts < maxGuardedRewrites: // The new entry must not undo a chmod.
			tx.IfUnchanged(at.path, at.seen)
		}
		attempts++
		saved, err = n.writer.SaveTo(f.withMark(tx, n, path, false), path, o)
		return saved.Version, err
	})
	if api.CodeOf(err) == api.Code_INVALID && len(f.nodes.stateOf(n).edits().xattrs) > 0 {
		return f.saveWithoutXattrs(n)
	}
	if err != nil {
		n.astray = n.astray || o.Replace && api.CodeOf(err).Transient()
		return err
	}
	f.recordSave(n, saved, o.Replace)
	return nil
}

// saveWithoutXattrs follows a save that was refused as invalid, perhaps because the attributes of other clients take the room.
func (f *fileSystem) saveWithoutXattrs(n *node) error {
	own := f.nodes.stateOf(n).edits().xattrs
	f.nodes.edit(n, func(e *edits) { e.xattrs = nil })
	err := f.saveOwnEntry(n)
	if api.CodeOf(err) == api.Code_INVALID { // They were not the cause.
		f.nodes.edit(n, func(e *edits) { e.xattrs = own })
		return err
	}
	f.warnOfDroppedXattrs(n)
	return err
}

// recordSave makes n stand for what a save has left in the tree, which may be a new entry.
func (f *fileSystem) recordSave(n *node, saved client.Saved, newEntry bool) {
	n.stranger = false
	n.astray = false
	f.recordContent(n, saved, newEntry)
}

// recordContent is recordSave for a caller who does not know that n's mark is on that entry and no other.
func (f *fileSystem) recordContent(n *node, saved client.Saved, newEntry bool) {
	n.dropStored()
	n.replaces = false
	n.unkept = nil
	n.extended.Store(false)
	f.nodes.locked(func() {
		at := &n.state
		n.ours = n.ours || newEntry || saved.Trashed || at.saved.size == 0
		at.body = place{saved.Path, saved.Version}
		if saved.Version >= at.seen {
			at.place = at.body
		}
		if newEntry {
			at.attached = saved.Version
			at.gone = nil
		}
		at.changed = saved.Version
		at.saved = at.attrs()
		at.saved.size = uint64(saved.Size)
		at.unsaved = nil
		at.withdrawn = false
		at.shared = at.shared || saved.Merged
	})
}

// catchUp makes n, which is open, show a later sighting of its own entry, beneath any unsaved writes.
func (f *fileSystem) catchUp(n *node, s sighting) {
	at := f.nodes.stateOf(n)
	if s.seen < at.body.seen {
		return
	}
	if n.writer != nil {
		n.writer.Rebase(s.path, s.seen, int64(s.saved.size))
	}
	f.noteDeaths(n, s)
	changed := !at.sameContent(s)
	if changed {
		n.dropStored()
	}
	f.nodes.locked(func() {
		if at.unsaved != nil {
			e := *at.unsaved
			e.size = uint64(n.writer.Size())
			n.state.unsaved = &e
		}
		n.state.saved = s.saved
		n.state.changed = s.changed
		n.state.unfinished = s.unfinished
		n.state.body = s.place
		n.state.shared = n.state.shared || changed
		n.confirm(s)
	})
}

// keep leaves what could not be saved in a local file, and logs where.
func (f *fileSystem) keep(n *node, why error) {
	at := f.nodes.stateOf(n)
	m := at.unsaved.metadata(at.saved)
	if at.pending() || n.replaces {
		m = at.attrs().metadata()
	}
	n.writer.FoundAt(at.path, at.seen)
	n.writer.NoteProgress(f.mayBePart(n), f.markOf(n))
	kept, err := n.writer.Keep(f.keptDir(), at.path, m)
	n.unkept = nil
	if err != nil {
		n.unkept = &unkept{node: n, writer: n.writer, path: at.path, metadata: m}
		f.unkept.Store(n.writer, n.unkept)
		f.Logger.Error("a file could not be saved, nor its bytes kept yet", "path", at.path, "error", why, "keeping", err)
		return
	}
	f.Logger.Error("a file could not be saved; coppice resave tries again", "path", at.path, "error", why, "kept", kept)
	select {
	case f.keptMore <- struct{}{}:
	default:
	}
}
