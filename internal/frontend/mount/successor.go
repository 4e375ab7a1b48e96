//go:build linux

package mount

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// A new file, or one that has been replaced, is saved under its name, which another file may have by then: its successor.
//   - Appends go to the successor. So does all that was written to a new file, unless it was opened with O_TRUNC.
//     If there is none any more, a replaced file that has only appends to save counts as removed.
//   - Otherwise the last to save wins, and the successor goes to the trash.
//   - If somebody who has the file open could not have opened the successor, that is left alone, and the file counts as removed.
//
// All in this file runs under the node's mu.

// opener is who made a handle.
type opener struct {
	fuse.Caller
	process uint32 // It is known only if the handle is for writing.
	flags   uint32
}

func (n *node) addOpener(handle uint64, caller fuse.Caller, flags uint32) {
	o := opener{Caller: caller, flags: flags}
	if useOf(handle) != forReading {
		o.process = processOf(caller.Pid)
	}
	if n.openers == nil {
		n.openers = map[uint64]opener{}
	}
	n.openers[handle] = o
}

// mayOpen reports whether o could have opened a file in the same way. Its owner could, after a chmod.
func (o opener) mayOpen(a attrs) bool {
	if o.Uid == 0 || o.Uid == a.owner.Uid {
		return true
	}
	granted := a.mode
	if o.inGroup(a.owner.Gid) {
		granted >>= 3
	}
	return (!mayRead(o.flags) || granted&syscall.S_IROTH != 0) && (!mayWrite(o.flags) || granted&syscall.S_IWOTH != 0)
}

// inGroup knows of further groups only while the opener lives.
func (o opener) inGroup(gid uint32) bool {
	status := procFields(fmt.Sprintf("/proc/%d/status", cmp.Or(o.process, o.Pid)))
	has := func(field string, id uint32) bool {
		return slices.Contains(strings.Fields(status[field]), strconv.FormatUint(uint64(id), 10))
	}
	return o.Gid == gid || has("Uid", o.Uid) && has("Groups", gid)
}

// admitsOpeners reports whether all who have n open could open a file with these attributes.
func (f *fileSystem) admitsOpeners(a attrs, n *node) bool {
	for _, o := range n.openers {
		if f.AllowOther && !o.mayOpen(a) {
			return false
		}
	}
	return true
}

// successor returns what has n's name, with no mode if nothing has. If n may not touch that, n is removed.
func (f *fileSystem) successor(n *node) (sighting, error) {
	at := f.nodes.stateOf(n)
	s, err := f.statChild(at.parent, at.name)
	if err != nil || s.saved.mode == 0 {
		return s, err
	}
	if !s.saved.isFile() || !f.admitsOpeners(s.saved, n) {
		f.nodes.locked(func() {
			n.loseName()
			n.state.gone = errRemoved
		})
		return s, errRemoved
	}
	return s, nil
}

// saveUnderName saves n under its name, wherever its directory is now.
func (f *fileSystem) saveUnderName(n *node) error {
	f.learnLastAttrs(n)
	pending := f.nodes.stateOf(n).pending()
	if pending {
		err := f.putWhole(n, exclusively)
		if !errors.Is(err, client.ErrExists) {
			return err
		}
	}
	// Only now is it known what an earlier save in doubt has left to save.
	joins := n.writer.OnlyAppended() || pending && !n.replaces
	if !joins && !f.AllowOther {
		return f.putWhole(n, func(*client.Tx, *client.SaveOptions) error { return nil })
	}
	take := f.replaceSuccessor
	if joins {
		take = f.joinSuccessor
	}
	for range maxMoves {
		err := take(n)
		if !errors.Is(err, client.ErrExists) && err != errOverwritten || f.nodes.stateOf(n).parent == nil {
			return err
		}
	}
	return errOverwritten
}

func exclusively(_ *client.Tx, o *client.SaveOptions) error {
	o.Exclusive = true
	return nil
}

// replaceSuccessor replaces only the file whose rights it has checked.
func (f *fileSystem) replaceSuccessor(n *node) error {
	return f.putWhole(n, func(tx *client.Tx, o *client.SaveOptions) error {
		s, err := f.successor(n)
		o.Exclusive = s.saved.mode == 0
		if !o.Exclusive {
			tx.IfSame(s.path, s.seen)
		}
		return err
	})
}

// putWhole puts n under its name as this mount shows it, in place of any other file unless guard says otherwise.
func (f *fileSystem) putWhole(n *node, guard func(*client.Tx, *client.SaveOptions) error) error {
	at := f.nodes.stateOf(n)
	n.ofPart = n.ofPart || n.onPart
	var saved client.Saved
	_, err := f.guarded(at.parent, func(tx *client.Tx, dir string) (version uint64, err error) {
		o := client.SaveOptions{Replace: true, Force: true, Metadata: at.attrs().metadata()}
		if err := guard(tx, &o); err != nil {
			return 0, err
		}
		// A file that was replaced is copied from a version, which counts the writers of that time.
		path := api.Join(dir, at.name)
		saved, err = n.writer.SaveTo(f.withMark(tx, n, path, !at.pending()), path, o)
		return saved.Version, err
	})
	if err != nil {
		n.astray = n.astray || api.CodeOf(err).Transient()
		return err
	}
	f.recordSave(n, saved, true)
	f.nodes.locked(func() { n.link(at.parent, at.name) })
	return nil
}

// joinSuccessor makes n stand for the file that has its name, and saves its changes there.
func (f *fileSystem) joinSuccessor(n *node) error {
	s, err := f.successor(n)
	if err != nil {
		return err
	}
	at := f.nodes.stateOf(n)
	if s.saved.mode == 0 && at.pending() {
		return f.putWhole(n, exclusively)
	}
	if s.saved.mode == 0 {
		return f.countAsRemoved(n) // In a file of their own, its last appends would pass for all of it.
	}
	if !at.pending() {
		f.leaveReplaced(n)
	}
	if err := f.markOf(n).Redirect(f.ctx, s.attached); err != nil {
		return err
	}
	f.fitEdits(n, s)
	f.catchUp(n, s)
	n.ours = false
	f.nodes.locked(func() {
		n.state.gone = nil
		n.link(at.parent, at.name)
	})
	return f.saveOwnEntry(n)
}

// countAsRemoved is for a replaced file whose changes have nowhere to go in the tree. It returns errRemoved.
func (f *fileSystem) countAsRemoved(n *node) error {
	if !n.astray {
		f.releaseSuccessor(n)
	}
	f.nodes.locked(func() { n.state.gone = errRemoved })
	return errRemoved
}

// fitEdits gives up the edits of n that its successor cannot take. They are no reason to leave the bytes unsaved.
func (f *fileSystem) fitEdits(n *node, s sighting) {
	at := f.nodes.stateOf(n)
	if f.AllowOther && !at.speaksFor(s.saved.owner.Uid) {
		f.nodes.edit(n, func(e *edits) { e.mode, e.uid, e.gid = nil, nil, nil })
	}
	if e := at.edits(); len(e.xattrs) > 0 && e.over(s.saved).xattrs.storedSize() > maxXattrs {
		f.warnOfDroppedXattrs(n)
		f.nodes.edit(n, func(e *edits) { e.xattrs = nil })
	}
}

func (f *fileSystem) warnOfDroppedXattrs(n *node) {
	f.Logger.Warn("a new file has joined another that has no room for its extended attributes", "path", f.nodes.stateOf(n).path)
}

// speaksFor reports whether whoever may change this file's mode and owner may also change those of a file that belongs to uid.
func (s state) speaksFor(uid uint32) bool {
	return s.saved.owner.Uid == 0 || s.saved.owner.Uid == uid || s.attrs().owner.Uid == uid
}

// putEmpty makes n stand for a new, empty file under its name, beneath its unsaved writes. The file is marked.
func (f *fileSystem) putEmpty(n *node) error {
	at := f.nodes.stateOf(n)
	dir, err := f.commit(at.parent, func(tx *client.Tx, dir string) {
		path := api.Join(dir, at.name)
		tx.Put(path, nil, client.PutOptions{Metadata: at.attrs().metadata()}).Mark(f.markOf(n), path, false)
	})
	if err != nil {
		n.astray = n.astray || api.CodeOf(err).Transient()
		return err
	}
	empty := at.attrs()
	empty.size = 0
	f.standFor(n, dir.child(at.name), empty)
	if at.unsaved != nil {
		f.nodes.edit(n, func(e *edits) { *e = edits{size: e.size, mtime: e.mtime} }) // The rest has been saved.
	}
	return nil
}

// adoptLateEntry makes n stand for the entry that a commit in doubt has made for it, if one has. That commit set its mark too.
func (f *fileSystem) adoptLateEntry(n *node) error {
	at := f.nodes.stateOf(n)
	if !n.astray || n.writer == nil || at.unsaved == nil || at.gone != nil && at.gone != errOverwritten {
		return nil
	}
	late, err := n.writer.Settle()
	if err != nil {
		return err
	}
	path, version, err := f.markOf(n).LastSet(f.ctx)
	if err != nil {
		return err
	}
	if at.pending() && late.Version != 0 { // Only that entry has those bytes now, so n must not come to stand for another.
		saved := at.saved
		saved.size = uint64(late.Size)
		f.standFor(n, place{late.Path, late.Version}, saved)
		return nil
	}
	if version <= at.seen {
		return nil
	}
	info, err := f.Client.At(version).Stat(f.ctx, path)
	if api.CodeOf(err).Transient() {
		return err
	}
	if info.GetAttached() == version { // If that version cannot tell, n is saved under its name once more.
		f.standFor(n, place{path, version}, attrsOf(info.Entry, f.owner))
	}
	return nil
}

// standFor makes n stand for an entry that was made for it at p, beneath its unsaved writes and edits.
func (f *fileSystem) standFor(n *node, p place, saved attrs) {
	n.dropStored()
	n.ours = true
	n.replaces = false
	n.writer.Rebase(p.path, p.seen, int64(saved.size))
	f.nodes.locked(func() {
		at := &n.state
		at.body = p
		if p.seen >= at.seen {
			at.place = p
		}
		at.attached = p.seen
		at.changed = p.seen
		at.saved = saved
		if at.gone == errOverwritten {
			at.gone = nil
		}
	})
}
