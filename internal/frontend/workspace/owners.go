//go:build linux

package workspace

// In a user namespace every entry seems to be the user's, and a move is a copy: overlayfs copies a file, and mv a
// directory. So the pinned mount shows each entry's id, owner and group as mount.OwnerXattr, which those copies take along.

import (
	"context"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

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
	paths   map[string]string     // These are the paths that they had in the tree, by id.
	entries map[string]*api.Entry // These are the entries, by those paths.
	special map[likeness]*api.Entry
	// carried has the ids of those that mv has copied: directories, and the files that still have their names in them.
	carried map[string]bool
}

func (d *departures) add(at string, e *api.Entry) {
	d.paths[string(e.GetId())] = at
	d.entries[at] = e
	if e.GetKind() == api.Kind_SYMLINK || e.GetAttrs()[api.TypeAttr] != nil {
		d.special[likeness{e.GetTarget(), e.GetMtimeNs()}] = e
	}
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
	d := &departures{
		paths: map[string]string{}, entries: map[string]*api.Entry{}, special: map[likeness]*api.Entry{}, carried: map[string]bool{},
	}
	hasCopies := always
	for n := range top.all {
		hasCopies = hasCopies || n.isNew() && (n.original() != nil || n.isSpecial() || n.isReadByGroup())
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

// isReadByGroup reports whether n is a file whose group decides who may read it.
func (n *node) isReadByGroup() bool { return n.is(unix.S_IFREG) && groupReads(n.mode) }

func groupReads(mode uint32) bool { return localmode.GroupMatters(mode & 0o044) }

// shieldStrays is for a file that was edited and then moved, of whose source nothing tells. A new file that has the mode
// of a vanished one, but the user's group in place of that one's, is opened to neither group.
func (d *departures) shieldStrays(top *node, strays []*node) {
	traced := map[string]bool{}
	for dir := range top.all {
		for _, n := range dir.children {
			traced[string(n.original().GetId())] = true
			traced[string(d.namesake(dir, n).GetId())] = true
		}
	}
	groups := map[uint32][]uint32{} // These are the vanished files' groups, by mode.
	for _, e := range d.entries {
		mode, gid := e.GetMode()&0o777, e.NumberAttr(api.GIDAttr, noID)
		if e.GetKind() == api.Kind_FILE && !traced[string(e.GetId())] && gid != noID && !slices.Contains(groups[mode], gid) {
			groups[mode] = append(groups[mode], gid)
		}
	}
	for _, n := range strays {
		if slices.ContainsFunc(groups[n.mode&0o777], func(gid uint32) bool { return gid != n.gid }) {
			n.mode = localmode.InOtherGroup(n.mode)
		}
	}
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
	if t.shown == nil {
		if t.shown, err = t.loadGroups(); err != nil {
			return err
		}
	}
	var grouped []*node // These set their groups apart.
	for n := range top.all {
		if localmode.GroupMatters(n.mode) {
			grouped = append(grouped, n)
		}
	}
	top.takeOwners(top.former)
	strays := t.restoreBeneath(top, false, gone)
	gone.shieldStrays(top, strays)
	t.warnOfNarrowed(slices.DeleteFunc(grouped, func(n *node) bool { return localmode.GroupMatters(n.mode) }))
	return nil
}

func (t *task) warnOfNarrowed(narrowed []*node) {
	const maxNamed = 10
	var first []string
	for _, n := range narrowed[:min(len(narrowed), maxNamed)] {
		first = append(first, fmt.Sprintf("%s (%04o)", n.path, n.mode&0o7777))
	}
	if len(first) > 0 {
		t.Logger.Warn("these entries may be copies of another group's, so their modes are narrowed",
			"count", len(narrowed), "first", strings.Join(first, ", "))
	}
}

// restoreBeneath also does the work of a setgid directory, whose group the kernel was not shown. It goes by the
// mode that a directory began with too, since tar and its like set the last one after they have filled it.
// It returns the new files whose group decides who reads them, and to which nothing has given one.
func (t *task) restoreBeneath(dir *node, inSetgid bool, gone *departures) (strays []*node) {
	setgid := (dir.mode|dir.source.GetMode())&unix.S_ISGID != 0 || dir.isNew() && inSetgid
	for _, n := range dir.children {
		if setgid {
			n.gid = dir.gid
		}
		t.restoreOwner(dir, n, gone)
		traced := t.restoreSourcesGroup(n)
		unknown := !setgid && !traced && n.isNew() && n.original() == nil && gone.namesake(dir, n) == nil
		if unknown {
			t.shieldUnknown(n)
		}
		if unknown && n.isReadByGroup() {
			strays = append(strays, n)
		}
		beneath := t.restoreBeneath(n, setgid, gone)
		strays = append(strays, beneath...)
	}
	return strays
}

// shieldUnknown is for a new entry of whose source nothing else tells. If it has the readers of another group's entry,
// it may be a changed copy of that, and is opened to neither group. If every output has those, it takes the name too.
// So it does for a directory, which other tasks can share only if it keeps its mode.
func (t *task) shieldUnknown(n *node) {
	sought := traceOfMode(n.mode)
	if n.isDir() || n.mode&0o044 == 0o044&^t.Umask {
		sought = traceOfName(n.mode, n.path)
	}
	source, found := t.shown.find(sought)
	if found && groupReads(n.mode) && source.gid != n.access().gid {
		n.mode = localmode.InOtherGroup(n.mode)
	}
}

func (t *task) restoreOwner(dir, n *node, gone *departures) {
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
		old := gone.namesake(dir, n)
		alike := n.mode&0o077 == old.GetMode()&0o077 || localmode.GroupMatters(n.mode) && localmode.GroupMatters(old.GetMode())
		if old != nil && alike {
			n.gid = old.NumberAttr(api.GIDAttr, noID)
		}
	case copiedUp && (gone.has(original) || !n.rewrites()), gone.isMove(dir, n):
		n.takeOwners(original)
	default: // As with cp -a, a copy does not get its source's owner, but it gets the group if that matters.
		if copiedUp {
			n.takeOwners(n.former)
		}
		gid := original.NumberAttr(api.GIDAttr, noID)
		if localmode.GroupMatters(n.mode) && t.mayGive(gid) || gone.has(original) || sameEntry(original, n.former) {
			n.gid = gid
		} else if gid != n.gid {
			n.mode = localmode.InOtherGroup(n.mode)
		}
	}
}

// restoreSourcesGroup is for a copy that has taken its source's times along, and no attribute: see groups.go.
// It reports whether n is one. If it is in doubt which group that is to have, no group gets rights of its own.
func (t *task) restoreSourcesGroup(n *node) bool {
	if !n.isNew() || n.isSpecial() || !localmode.GroupMatters(n.mode) {
		return false
	}
	var source model
	var found bool
	switch original := n.original(); {
	case original == nil:
		source, found = t.shown.ofSource(n, t.Began)
	case n.rewrites() && sameEntry(original, n.former) && n.mtime != n.former.GetMtimeNs():
		source, found = t.shown.find(traceOf(n.mode, n.mtime, n.size))
		source.readers = unknownReaders // A copy over this file cannot be told from touch -r.
	}
	switch {
	case !found || source.gid == n.access().gid:
	case t.mayGive(source.gid) && source.gid != mixedGroups && source.readers == byte(n.mode&0o044):
		n.gid = source.gid
	default:
		n.mode = localmode.InOtherGroup(n.mode)
	}
	return found
}

// mayGive reports whether the user could give a file to a group on a local disk.
func (w *work) mayGive(gid uint32) bool {
	return w.Groups == nil || gid == noID || slices.Contains(w.Groups, int(gid))
}

func (n *node) takeOwners(e *api.Entry) {
	n.uid, n.gid = e.NumberAttr(api.UIDAttr, noID), e.NumberAttr(api.GIDAttr, noID)
}
