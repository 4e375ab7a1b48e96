//go:build linux

package mount

import (
	"errors"
	"os"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// All in this file runs under the node's mu.

// save commits what has been written to n, or keeps a copy of it. Like any
// file system, it drops what is written to a file that its own user has unlinked.
func (f *fileSystem) save(n *node) error {
	at := f.nodes.stateOf(n)
	if at.unsaved == nil || at.gone == errUnlinked {
		return nil
	}
	begun := n.upload != nil
	err := f.put(n, *at.unsaved)
	if begun && (errors.Is(err, client.ErrExpired) || errors.Is(err, client.ErrUnavailable)) {
		err = f.put(n, *at.unsaved) // the trouble may be as old as the file
	}
	if n.failed = err != nil; n.failed {
		f.keep(n, err)
	} else if n.kept != "" {
		_ = os.Remove(n.kept) // at worst, a copy of what is saved
		n.kept = ""
	}
	return err
}

// put is one attempt at a save.
func (f *fileSystem) put(n *node, a attrs) error {
	defer n.dropUpload()
	add, err := f.body(n)
	if err != nil {
		return err
	}
	o := client.PutOptions{Replace: true, Trash: true, Metadata: a.metadata(f.owner)}
	if f.nodes.stateOf(n).pending() {
		return f.putNew(n, a, add, o)
	}
	err = f.putOver(n, a, add, o)
	if err == errOverwritten && f.nodes.stateOf(n).parent != nil {
		return f.putNew(n, a, add, o) // the last close wins
	}
	return err
}

// putNew puts n under its name, wherever its directory is now.
func (f *fileSystem) putNew(n *node, a attrs, add addPut, o client.PutOptions) error {
	at := f.nodes.stateOf(n)
	p, err := f.commit(at.parent, func(tx *client.Tx, dir string) { add(tx, api.Join(dir, at.name), o) })
	if err == nil {
		f.nodes.locked(func() {
			n.savedAs(p.child(at.name), a)
			n.link(at.parent, at.name)
		})
	}
	return err
}

// putOver replaces n's own entry, wherever that is now. The trash is spared
// an empty file, and the earlier saves of one that is still open.
func (f *fileSystem) putOver(n *node, a attrs, add addPut, o client.PutOptions) error {
	was := f.nodes.stateOf(n).saved
	s, err := f.locate(n)
	if err != nil {
		return err
	}
	o.Trash = !s.saved.mayShareContent(was) || s.saved.size > 0 && !n.ours
	p, err := f.commit(n, func(tx *client.Tx, path string) { add(tx, path, o) })
	if err == nil {
		f.nodes.locked(func() { n.savedAs(p, a) })
	}
	return err
}

// savedAs needs the table's lock too.
func (n *node) savedAs(p place, a attrs) {
	n.ours = true
	n.state.sighting, n.state.unsaved, n.state.gone = sighting{place: p, attached: p.seen, saved: a}, nil, nil
}

// addPut adds to a transaction the put of a body that is ready.
type addPut func(tx *client.Tx, path string, o client.PutOptions)

func (f *fileSystem) body(n *node) (addPut, error) {
	if n.spool.size <= api.MaxInline {
		n.dropUpload()
		data := make([]byte, n.spool.size)
		if _, err := n.spool.ReadAt(data, 0); err != nil && len(data) > 0 {
			return nil, err
		}
		return func(tx *client.Tx, path string, o client.PutOptions) { tx.Put(path, data, o) }, nil
	}
	writeLease, chunks, err := f.uploadAll(n)
	return func(tx *client.Tx, path string, o client.PutOptions) { tx.PutChunks(path, writeLease, chunks, o) }, err
}

// keep copies the bytes that could not be saved to a local file, and logs where.
func (f *fileSystem) keep(n *node, why error) {
	path := f.nodes.stateOf(n).path
	kept, err := n.spool.keep(path)
	if err != nil {
		f.Logger.Error("a file could not be saved, nor its bytes kept", "path", path, "error", why, "keeping", err)
		return
	}
	if n.kept != "" {
		_ = os.Remove(n.kept) // an older copy
	}
	n.kept = kept
	f.Logger.Error("a file could not be saved", "path", path, "error", why, "kept", kept)
}
