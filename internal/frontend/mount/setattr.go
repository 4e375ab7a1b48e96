//go:build linux

package mount

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// SetAttr commits, unless the file has writes to save: then the change goes with them. A change of size saves them.
func (f *fileSystem) SetAttr(_ <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	n := f.nodes.get(in.NodeId)
	n.mu.Lock()
	defer f.unlockIdle(n)
	err := f.setAttr(n, in)
	f.describe(n, &out.Attr)
	out.SetTimeout(f.Cache)
	return f.status(err)
}

func (f *fileSystem) setAttr(n *node, in *fuse.SetAttrIn) error {
	size, resized := in.GetSize()
	_, open := in.GetFh()
	if resized {
		n.ours = n.ours && open
		if err := f.resize(n, size); err != nil {
			return err
		}
	}
	if f.nodes.stateOf(n).unsaved == nil {
		return f.commitAttrs(n, in)
	}
	f.nodes.edit(n, func(e *edits) { e.note(in) })
	if !resized {
		return nil
	}
	if open {
		err := f.trySave(n)
		if err != nil && f.removed(n) {
			return nil // Its close saves it to the trash.
		}
		return err
	}
	// No close follows a truncate by name.
	err := f.save(n)
	if f.nodes.stateOf(n).writers == 0 {
		f.endWriting(n)
	}
	return err
}

// note adds all of a request but its size.
func (e *edits) note(in *fuse.SetAttrIn) {
	if mode, ok := in.GetMode(); ok {
		e.mode = new(mode & permissions)
		e.unprivileged = false
	}
	if in.Valid&fuse.FATTR_KILL_SUIDGID != 0 {
		e.unprivileged = true
	}
	if mtime, ok := in.GetMTime(); ok {
		e.mtime = api.Nanoseconds(mtime)
	}
	if uid, ok := in.GetUID(); ok {
		e.uid = &uid
	}
	if gid, ok := in.GetGID(); ok {
		e.gid = &gid
	}
}

// commitAttrs is setAttr for a node that has nothing to save.
func (f *fileSystem) commitAttrs(n *node, in *fuse.SetAttrIn) error {
	e := f.nodes.stateOf(n).edits()
	e.note(in)
	if err := f.renewMode(n, e); err != nil && err != errUnlinked {
		return err
	}
	saved := f.nodes.stateOf(n).saved
	change := e.metadata(saved)
	if _, ok := in.GetMTime(); !ok {
		change.ModTime = time.Time{}
	}
	return f.update(n, e.over(saved), change)
}

// renewMode has a writer learn n's latest mode, if e is about to take the set-id bits off it. Only a whole mode can be sent.
func (f *fileSystem) renewMode(n *node, e edits) error {
	if !e.derivesMode(f.nodes.stateOf(n).saved) {
		return nil
	}
	_, err := f.locate(n)
	return err
}

func (f *fileSystem) update(n *node, a attrs, change client.Metadata) error {
	if change.Mode == nil && change.ModTime.IsZero() && len(change.Attrs) == 0 {
		return nil
	}
	p, err := f.commit(n, func(tx *client.Tx, path string) { tx.Update(path, change) })
	if err != nil && err != errUnlinked {
		return err
	}
	f.nodes.locked(func() {
		n.state.saved = a
		if p.seen > n.state.seen {
			n.state.place = p
		}
	})
	return nil
}
