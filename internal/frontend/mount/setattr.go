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
	at := f.nodes.stateOf(n)
	a, change := changed(at.attrs(), in)
	if at.unsaved == nil {
		return f.update(n, a, change)
	}
	f.nodes.locked(func() { n.state.unsaved = &a })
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

// changed returns what a request makes of a, and the same as a change that leaves all else alone.
func changed(a attrs, in *fuse.SetAttrIn) (attrs, client.Metadata) {
	m := client.Metadata{Attrs: map[string][]byte{}}
	if mode, ok := in.GetMode(); ok {
		a.mode, m.Mode = a.kind()|mode&permissions, new(mode&permissions)
	}
	if in.Valid&fuse.FATTR_KILL_SUIDGID != 0 && a.unprivileged() != a.mode {
		a.mode = a.unprivileged()
		m.Mode = new(a.mode & permissions)
	}
	if mtime, ok := in.GetMTime(); ok {
		a.mtime = api.Nanoseconds(mtime)
		m.ModTime = time.Unix(0, a.mtime)
	}
	if uid, ok := in.GetUID(); ok && uid != a.owner.Uid {
		a.owner.Uid, m.Attrs[uidAttr] = uid, decimal(uid)
	}
	if gid, ok := in.GetGID(); ok && gid != a.owner.Gid {
		a.owner.Gid, m.Attrs[gidAttr] = gid, decimal(gid)
	}
	return a, m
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
