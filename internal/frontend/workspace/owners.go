//go:build linux

package workspace

// In a user namespace every entry seems to be the user's, and a move is a copy: overlayfs copies a file, and mv a
// directory. So the pinned mount shows each entry's id, owner and group as mount.OwnerXattr, which those copies take along.

import (
	"context"
	"os"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/localmode"
	"github.com/coppicefs/coppice/internal/frontend/mount"
)

// likeness stands for the id of a symlink or a FIFO, which can have no such attribute.
type likeness struct {
	target string
	mtime  int64
}

// departures are the entries that no longer have the names that the task saw.
type departures struct {
	ids map[string]bool
	// modes has, by id, those that only a program's copy can have moved: directories, and what was in them.
	modes   map[string]uint32
	special map[likeness]*api.Entry
}

func (d *departures) add(e *api.Entry, needsCopy bool) {
	d.ids[string(e.GetId())] = true
	if needsCopy {
		d.modes[string(e.GetId())] = e.GetMode()
	}
	if e.GetKind() == api.Kind_SYMLINK || e.GetAttrs()[api.TypeAttr] != nil {
		d.special[likeness{e.GetTarget(), e.GetMtimeNs()}] = e
	}
}

// isMove reports whether a program's copy of an entry stands for that entry itself.
func (d *departures) isMove(n *node, original *api.Entry) bool {
	mode, gone := d.modes[string(original.GetId())]
	return gone && mode&0o777 == n.mode&0o777
}

// findDepartures misses what was in directories, if the task's version has expired. Their copies then count as copies.
func (t *task) findDepartures(ctx context.Context, top *node) (*departures, error) {
	d := &departures{ids: map[string]bool{}, modes: map[string]uint32{}, special: map[likeness]*api.Entry{}}
	hasCopies := false
	for n := range top.all {
		hasCopies = hasCopies || n.isNew() && (n.original() != nil || n.isSpecial())
	}
	for n := range top.all {
		if !hasCopies || n.former == nil || n.inPlace() || n.rewrites() && sameEntry(n.original(), n.former) {
			continue
		}
		d.add(n.former, n.former.GetKind() == api.Kind_DIRECTORY)
		if t.expired || n.former.GetFiles()+n.former.GetDirectories() == 0 {
			continue
		}
		dir := api.Beneath(string(t.Path), n.slot)
		for info, err := range t.Client.At(t.Version).List(ctx, dir, client.ListOptions{Recursive: true}) {
			if err != nil {
				return nil, err
			}
			d.add(info.Entry, true)
		}
	}
	return d, nil
}

// original returns the id, owner and group of the entry of which n is a copy, or nil.
func (n *node) original() *api.Entry {
	e, _ := mount.ParseOwnerXattr(n.xattrs[mount.OwnerXattr])
	return e
}

// restoreOwners gives the nodes of a user's task the owners and groups that they would have had on a mount.
func (t *task) restoreOwners(ctx context.Context, top *node) error {
	gone, err := t.findDepartures(ctx, top)
	if err != nil {
		return err
	}
	top.takeOwners(top.former)
	t.restoreBeneath(top, false, gone)
	return nil
}

// restoreBeneath also does the work of a setgid directory, whose group the kernel was not shown. It goes by the
// mode that a directory began with too, since tar and its like set the last one after they have filled it.
func (t *task) restoreBeneath(dir *node, inSetgid bool, gone *departures) {
	setgid := (dir.mode|dir.source.GetMode())&unix.S_ISGID != 0 || dir.isNew() && inSetgid
	for _, n := range dir.children {
		if setgid {
			n.gid = dir.gid
		}
		t.restoreOwner(n, gone)
		t.restoreBeneath(n, setgid, gone)
	}
}

func (t *task) restoreOwner(n *node, gone *departures) {
	original := n.original()
	_, copiedUp := n.xattrs[t.overlayXattr("origin")]
	switch {
	case n.isWhiteout():
	case n.inPlace(), n.rewrites() && copiedUp && (original == nil || sameEntry(original, n.former)):
		n.takeOwners(n.former)
	case n.isSpecial():
		target, _ := os.Readlink(t.upper() + n.path)
		if e := gone.special[likeness{target, n.mtime}]; e != nil {
			n.takeOwners(e)
		}
	case original == nil:
		// An editor gives its new file the old one's mode and group, of which only the mode shows.
		alike := n.mode&0o077 == n.former.GetMode()&0o077 || groupMatters(n.mode) && groupMatters(n.former.GetMode())
		if n.rewrites() && alike {
			n.gid = n.former.NumberAttr(api.GIDAttr, noID)
		}
	case copiedUp && (gone.ids[string(original.GetId())] || !n.rewrites()), gone.isMove(n, original):
		n.takeOwners(original)
	default: // As with cp -a, a copy does not get its source's owner, but it gets the group if that matters.
		if copiedUp {
			n.takeOwners(n.former)
		}
		if groupMatters(n.mode) || gone.ids[string(original.GetId())] || sameEntry(original, n.former) {
			n.gid = original.NumberAttr(api.GIDAttr, noID)
		}
	}
}

func groupMatters(mode uint32) bool { return localmode.InOtherGroup(mode) != mode }

func (n *node) takeOwners(e *api.Entry) {
	n.uid, n.gid = e.NumberAttr(api.UIDAttr, noID), e.NumberAttr(api.GIDAttr, noID)
}
