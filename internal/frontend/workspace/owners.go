//go:build linux

package workspace

// In a user namespace every entry seems to be the user's, and a move is a copy: overlayfs copies a file, and mv a
// directory. So the pinned mount shows each entry's id, owner and group as mount.OwnerXattr, which those copies take along.

import (
	"context"
	"errors"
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
	ids     map[string]bool
	special map[likeness]*api.Entry
	unknown bool // There are others, in a version that has left the history.
}

func (d *departures) add(e *api.Entry) {
	d.ids[string(e.GetId())] = true
	if e.GetKind() == api.Kind_SYMLINK || e.GetAttrs()[api.TypeAttr] != nil {
		d.special[likeness{e.GetTarget(), e.GetMtimeNs()}] = e
	}
}

func (t *task) findDepartures(ctx context.Context, top *node) (*departures, error) {
	d := &departures{ids: map[string]bool{}, special: map[likeness]*api.Entry{}}
	hasCopies := false
	for n := range top.all {
		hasCopies = hasCopies || n.isNew() && (n.xattrs[mount.OwnerXattr] != "" || n.isSpecial())
	}
	for n := range top.all {
		if !hasCopies || n.former == nil || n.inPlace() {
			continue
		}
		d.add(n.former)
		if n.former.GetFiles()+n.former.GetDirectories() == 0 {
			continue
		}
		dir := api.Beneath(string(t.Path), n.slot)
		for info, err := range t.Client.At(t.Version).List(ctx, dir, client.ListOptions{Recursive: true}) {
			if errors.Is(err, api.Code_EXPIRED) {
				d.unknown = true
				break
			}
			if err != nil {
				return nil, err
			}
			d.add(info.Entry)
		}
	}
	d.unknown = d.unknown || t.expired && t.baseline == nil
	return d, nil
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
	original, copied := mount.ParseOwnerXattr(n.xattrs[mount.OwnerXattr])
	_, copiedUp := n.xattrs[t.overlayXattr("origin")]
	switch {
	case n.isWhiteout():
	case n.inPlace(), n.rewrites() && copiedUp && !copied:
		n.takeOwners(n.former)
	case n.isSpecial():
		target, _ := os.Readlink(t.upper() + n.path)
		if e := gone.special[likeness{target, n.mtime}]; e != nil {
			n.takeOwners(e)
		}
	case !copied:
		// An editor gives its new file the old one's mode and group, of which only the mode shows.
		if n.rewrites() && n.mode&0o7777 == n.former.GetMode() {
			n.gid = n.former.NumberAttr(api.GIDAttr, noID)
		}
	case gone.ids[string(original.GetId())] || gone.unknown || copiedUp && !n.rewrites(): // It is moved or linked.
		n.takeOwners(original)
	default: // As with cp -a, a copy does not get its source's owner, but it gets the group if that matters.
		if copiedUp {
			n.takeOwners(n.former)
		}
		if localmode.InOtherGroup(n.mode) != n.mode {
			n.gid = original.NumberAttr(api.GIDAttr, noID)
		}
	}
}

func (n *node) takeOwners(e *api.Entry) {
	n.uid, n.gid = e.NumberAttr(api.UIDAttr, noID), e.NumberAttr(api.GIDAttr, noID)
}
