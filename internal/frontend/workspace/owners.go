//go:build linux

package workspace

// In a user namespace every entry seems to be the user's, and a move is a copy: overlayfs copies a file, and mv a
// directory. So the pinned mount shows each entry's id, owner and group as mount.OwnerXattr, which those copies take along.
//
// Nothing tells where any other entry has come from. It may be a copy of another group's, with that one's mode and the
// user's own group. So its group gets no more than others do, unless a setgid directory or Command.Group names one.
// Even then it does if it seems to be such a copy: see sources.go. A setgid bit that the task has set names none,
// since cp -p and tar copy that bit too, and cannot copy the group.

import (
	"cmp"
	"context"
	"path"
	"slices"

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

// before returns the entry that n is, or is a copy of if that has departed, as the task saw it. It may return nil.
func (d *departures) before(n *node) *api.Entry {
	if n.source != nil {
		return n.source
	}
	return d.entries[d.pathOf(n.original())]
}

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

// owning works out the owners and groups of one task's nodes.
type owning struct {
	*task
	gone     *departures
	read     *sources
	narrowed []*node // These have lost some of their group's rights.
}

// restoreOwners gives the nodes of a user's task the owners and groups that they would have had on a mount.
// In any task it gives new ones Command.Group.
func (t *task) restoreOwners(ctx context.Context, top *node) error {
	read := t.readSources()
	gone, err := t.findDepartures(ctx, top, len(read.byMode) > 0)
	if err != nil {
		return err
	}
	read.noteDepartures(gone)
	o := &owning{task: t, gone: gone, read: read}
	if !t.Unprivileged {
		o.overruleSetgid(top, noGroup, top.gid, nil)
		return nil
	}
	top.takeOwners(top.former)
	o.restoreBeneath(top, noGroup, nil)
	const text = "the group of these entries gains no more than others do: none was named by --group or a setgid directory, " +
		"or they may be copies of another group's"
	t.warnOf(o.narrowed, text)
	return nil
}

// inheritance says what a directory passes on to new entries.
type inheritance int

const (
	noGroup    inheritance = iota
	onlyGroup              // It is setgid by the task's doing.
	namedGroup             // It was setgid before the task, or is new in such a directory. Its group may have rights.
)

// inheritanceOf is given that of the directory above. It goes by the mode that a directory began with too,
// since tar and its like set the last one after they have filled it.
func inheritanceOf(dir *node, above inheritance, gone *departures) inheritance {
	before := gone.before(dir)
	switch {
	case before.GetMode()&unix.S_ISGID != 0, before == nil && above == namedGroup:
		return namedGroup
	case dir.mode&unix.S_ISGID != 0, dir.isNew() && above != noGroup:
		return onlyGroup
	}
	return noGroup
}

// restoreBeneath also does the work of a setgid directory, whose group the kernel was not shown.
// Only those who are members of all the groups within can reach the directory.
func (o *owning) restoreBeneath(dir *node, above inheritance, within []uint32) {
	passes := inheritanceOf(dir, above, o.gone)
	within = admitted(within, dir.access())
	for _, n := range dir.children {
		mode := n.mode
		switch existed := o.existingEntry(dir, n, o.gone); {
		case n.isWhiteout():
		case existed != nil:
			o.restoreExisting(dir, n, existed, passes, within)
		case o.gone.has(n.original()): // It has been moved and changed, or copied before its source was removed.
			n.gid = n.original().NumberAttr(api.GIDAttr, noID)
		default:
			o.restoreNew(dir, n, passes, within)
		}
		if original := n.original(); original != nil { // As after cp -a, it is known whose bits these are.
			n.mode = localmode.InGroup(n.mode, accessOf(original).gid, n.access().gid)
		}
		if n.mode != mode {
			o.narrowed = append(o.narrowed, n)
		}
		o.restoreBeneath(n, passes, within)
	}
}

// isNamed reports whether somebody has asked for a node's group.
func (o *owning) isNamed(dir, n *node, passes inheritance) bool {
	return passes == namedGroup && n.gid == dir.gid || o.Group != nil && n.access().gid == *o.Group
}

func (o *owning) restoreExisting(dir, n *node, existed *api.Entry, passes inheritance, within []uint32) {
	n.takeOwners(existed)
	before := o.gone.before(n)
	if !o.isNamed(dir, n, passes) || o.read.unknown {
		n.mode = n.modeOver(cmp.Or(before, existed))
	}
	copiedOver := n.rewrites() && sameEntry(existed, n.former) && n.mtime != n.former.GetMtimeNs() ||
		before.GetKind() == api.Kind_FILE && n.mtime != before.GetMtimeNs()
	known := append(slices.Clone(within), n.access().gid)
	editedSince := n.atime != cmp.Or(before, n.former).GetMtimeNs() && hasOthers(o.read.byTime[n.atime], known)
	if copiedOver && (editedSince || hasOthers(o.read.byTime[n.mtime], known)) {
		n.mode = localmode.InOtherGroup(n.mode)
	}
}

func (o *owning) restoreNew(dir, n *node, passes inheritance, within []uint32) {
	former := o.gone.namesake(dir, n)
	if former != nil && o.read.isEditOf(n, former, within) {
		n.gid = former.NumberAttr(api.GIDAttr, noID)
		return
	}
	if o.Group != nil {
		n.gid = *o.Group
	} else if passes != noGroup {
		n.gid = dir.gid
	}
	known := append(slices.Clone(within), n.access().gid)
	replacesOthers := localmode.Restricts(former.GetMode()) && !slices.Contains(known, accessOf(former).gid)
	mayBeOthers := localmode.Restricts(n.mode) && (replacesOthers || o.read.isCopyOfOthers(n, known))
	if mayBeOthers || !o.isNamed(dir, n, passes) {
		n.mode = localmode.InOtherGroup(n.mode)
	}
}

// overruleSetgid is for root's task, in which the kernel has let a setgid directory pass its group on in place of
// Command.Group. An entry that may have got that group from the file that it copies or replaces keeps it.
func (o *owning) overruleSetgid(dir *node, above inheritance, passed uint32, within []uint32) {
	passes := inheritanceOf(dir, above, o.gone)
	if !dir.isNew() {
		passed = dir.gid
	}
	within = admitted(within, dir.access())
	known := append(slices.Clone(within), *o.Group)
	for _, n := range dir.children {
		_, copiedUp := n.xattrs[o.overlayXattr("origin")]
		inherited := passes == namedGroup && n.gid == passed && n.isNew() && !n.rewrites() && !copiedUp
		if inherited && !(localmode.Restricts(n.mode) && o.read.isCopyOfOthers(n, known)) {
			n.gid = *o.Group
		}
		o.overruleSetgid(n, passes, passed, within)
	}
}

// modeOver returns the mode of a file that existed. If it has been written, as by cp -p of another group's file,
// its group gains no right to read or write that others lack.
func (n *node) modeOver(before *api.Entry) uint32 {
	if before.GetKind() != api.Kind_FILE || n.mtime == before.GetMtimeNs() && n.size == int64(before.GetSize()) {
		return n.mode
	}
	gained := n.mode &^ before.GetMode() &^ (n.mode << 3) & 0o060
	return n.mode &^ gained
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
