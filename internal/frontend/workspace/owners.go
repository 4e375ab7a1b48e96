//go:build linux

package workspace

// In a user namespace every entry seems to be the user's, and a move is a copy: overlayfs copies a file, and mv a
// directory. So the pinned mount shows each entry's id, owner and group as mount.OwnerXattr, which those copies take along.
//
// Nothing tells where any other entry has come from. It may be a copy of another group's, with that one's mode and the
// user's own group. So its group gets no more than others do, unless a setgid directory or Command.Group names one.

import (
	"context"
	"path"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/localmode"
	"github.com/coppicefs/coppice/internal/frontend/mount"
)

// departures are the entries that no longer have the names that the task saw.
type departures struct {
	paths   map[string]string     // These are the paths that they had in the tree, by id.
	entries map[string]*api.Entry // These are the entries, by those paths.
	// carried has the ids of those that mv has copied: directories, and the files that still have their names in them.
	carried map[string]bool
}

func (d *departures) add(at string, e *api.Entry) {
	d.paths[string(e.GetId())] = at
	d.entries[at] = e
}

func (d *departures) pathOf(e *api.Entry) string { return d.paths[string(e.GetId())] }
func (d *departures) has(e *api.Entry) bool      { return d.pathOf(e) != "" }

// namesake returns the file that had the name of a new file in its directory, wherever that directory was.
func (d *departures) namesake(dir, n *node) *api.Entry {
	if from := d.pathOf(dir.original()); from != "" && n.is(unix.S_IFREG) {
		if e := d.entries[api.Join(from, path.Base(n.path))]; e.GetKind() == api.Kind_FILE {
			return e
		}
	}
	if n.rewrites() {
		return n.former
	}
	return nil
}

func (d *departures) noteCarried(top *node) {
	for dir := range top.all {
		if !dir.isDir() || !d.has(dir.original()) {
			continue
		}
		d.carried[string(dir.original().GetId())] = true
		for _, n := range dir.children {
			if e := d.namesake(dir, n); e != nil && sameEntry(n.original(), e) {
				d.carried[string(e.GetId())] = true
			}
		}
	}
}

// isMove reports whether a program's copy of an entry stands for that entry itself. Mv copies a file only with its
// directory. One that has another name since may be the work of cp too, and so it must hold nothing of the user's.
func (d *departures) isMove(dir, n *node) bool {
	from := d.pathOf(n.original())
	e := d.entries[from]
	if e == nil || e.GetMode()&0o777 != n.mode&0o777 {
		return false
	}
	if n.isDir() {
		return true
	}
	renamed := !d.carried[string(e.GetId())] && n.mtime == e.GetMtimeNs()
	return d.carried[string(d.entries[path.Dir(from)].GetId())] && (renamed || sameEntry(e, d.namesake(dir, n)))
}

// findDepartures misses what was in directories, if the task's version has expired. Their copies then count as copies.
// Unless always is set, it finds none if the task has no copies.
func (t *task) findDepartures(ctx context.Context, top *node, always bool) (*departures, error) {
	d := &departures{paths: map[string]string{}, entries: map[string]*api.Entry{}, carried: map[string]bool{}}
	hasCopies := always
	for n := range top.all {
		hasCopies = hasCopies || n.isNew() && n.original() != nil
	}
	for n := range top.all {
		if !hasCopies || n.former == nil || n.inPlace() || n.rewrites() && sameEntry(n.original(), n.former) {
			continue
		}
		at := api.Beneath(string(t.Path), n.slot)
		d.add(at, n.former)
		if t.expired || n.former.GetFiles()+n.former.GetDirectories() == 0 {
			continue
		}
		for info, err := range t.Client.At(t.Version).List(ctx, at, client.ListOptions{Recursive: true}) {
			if err != nil {
				return nil, err
			}
			d.add(api.Join(at, info.GetName()), info.Entry)
		}
	}
	d.noteCarried(top)
	return d, nil
}

// original returns the id, owner and group of the entry of which n is a copy, or nil.
func (n *node) original() *api.Entry {
	e, _ := mount.ParseOwnerXattr(n.xattrs[mount.OwnerXattr])
	return e
}

// restoreOwners gives the nodes of a user's task the owners and groups that they would have had on a mount.
func (t *task) restoreOwners(ctx context.Context, top *node) error {
	gone, err := t.findDepartures(ctx, top, false)
	if err != nil {
		return err
	}
	top.takeOwners(top.former)
	narrowed := t.restoreBeneath(top, false, gone)
	t.warnOf(narrowed, "the group of these new entries gets no more than others do; --group or a setgid directory names one")
	return nil
}

// restoreBeneath also does the work of a setgid directory, whose group the kernel was not shown. It goes by the
// mode that a directory began with too, since tar and its like set the last one after they have filled it.
// It returns the entries whose modes it has narrowed.
func (t *task) restoreBeneath(dir *node, inSetgid bool, gone *departures) (narrowed []*node) {
	setgid := (dir.mode|dir.source.GetMode())&unix.S_ISGID != 0 || dir.isNew() && inSetgid
	for _, n := range dir.children {
		mode := n.mode
		switch existed := t.existingEntry(dir, n, gone); {
		case n.isWhiteout():
		case existed != nil:
			n.takeOwners(existed)
		case gone.has(n.original()): // It has been moved and changed, or copied before its source was removed.
			n.gid = n.original().NumberAttr(api.GIDAttr, noID)
		case setgid:
			n.gid = dir.gid
		case t.Group != nil:
			n.gid = *t.Group
		default:
			n.mode = localmode.InOtherGroup(n.mode)
		}
		if original := n.original(); original != nil { // As after cp -a, it is known whose bits these are.
			n.mode = localmode.InGroup(n.mode, accessOf(original).gid, n.access().gid)
		}
		if n.mode != mode {
			narrowed = append(narrowed, n)
		}
		beneath := t.restoreBeneath(n, setgid, gone)
		narrowed = append(narrowed, beneath...)
	}
	return narrowed
}

// existingEntry returns the entry that n is, changed or moved. It returns nil if n is a new one.
func (t *task) existingEntry(dir, n *node, gone *departures) *api.Entry {
	original := n.original()
	_, copiedUp := n.xattrs[t.overlayXattr("origin")]
	switch {
	case n.inPlace(), n.rewrites() && copiedUp && (!gone.has(original) || sameEntry(original, n.former)):
		return n.former
	case original != nil && (copiedUp || gone.isMove(dir, n)):
		return original
	}
	return nil
}

func (n *node) takeOwners(e *api.Entry) {
	n.uid, n.gid = e.NumberAttr(api.UIDAttr, noID), e.NumberAttr(api.GIDAttr, noID)
}
