//go:build linux

package workspace

// Force settles conflicts, and nothing else. What the task changed is still worked out against the version that it saw.
// Those changes are then restated as changes of the newest version, after which they are published like any others:
//
//	the task has                     and now there is         so
//	made or removed a name           anything there           that goes to the trash
//	made, or written in, a directory a directory there        they are joined, and it keeps its metadata
//	written in a directory           none there               it is made again
//	moved, linked or touched a file  another, or other bytes  the one that it saw is cloned from its version
//	moved a directory                another, or none         likewise
//
// Of an entry's metadata, only what the task itself has changed is set. Where that would leave something that the task
// brings open to more users than either side had it, it loses rights.

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"path"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/localmode"
)

// restate changes the nodes of a scan, so that they have no conflict with the newest version.
func (t *task) restate(ctx context.Context, top *node) error {
	now, err := t.locate(ctx)
	if err != nil {
		return err
	}
	if err := t.narrowCopies(ctx, top, now); err != nil {
		return err
	}
	for level := []restated{{node: top, slot: "/"}}; len(level) > 0; {
		var paths []string
		for _, r := range level {
			paths = append(paths, r.slot, r.node.origin)
		}
		has, err := t.lookUp(ctx, now, paths)
		if err != nil {
			return err
		}
		var next []restated
		for _, r := range level {
			n := r.node
			if n.isDir() {
				err = t.restateDirectory(ctx, &r, has)
			} else {
				err = t.restateFile(&r, has)
			}
			if err != nil {
				return err
			}
			n.slot, n.former = r.slot, has[r.slot]
			for _, child := range n.children {
				r.node, r.slot = child, ""
				if n.origin != "" {
					r.slot = api.Join(n.origin, path.Base(child.path))
				}
				next = append(next, r)
			}
		}
		level = next
	}
	return nil
}

// restated is a node, with what it gets from the directories above it.
type restated struct {
	node    *node
	slot    string   // This is the path that its name has in the newest version, if any.
	moved   bool     // It is in a directory that the task has moved, and that has to be made again.
	shields []access // It was in such directories, and is now in others, which let more users in.
}

// restateDirectory leaves in r what the directory passes on to its entries.
func (t *task) restateDirectory(ctx context.Context, r *restated, has map[string]*api.Entry) error {
	n, there := r.node, has[r.slot]
	had := n.access()
	known := t.isAsSeen(n.source) && (sameEntry(n.source, has[n.origin]) || sameAccess(n.source, there))
	moved := n.origin != "" && (r.moved || !n.inPlace())
	r.moved = false
	switch {
	case moved && sameEntry(n.source, has[n.origin]):
		t.adopt(n, has[n.origin])
		r.narrow()
	case moved:
		r.moved = true
		r.narrow()
		return t.remake(ctx, n)
	case there.GetKind() == api.Kind_DIRECTORY && (n.origin != "" || n.former == nil):
		n.origin = r.slot
		t.adopt(n, there)
	default:
		n.origin, n.source = "", nil
		r.narrow()
		return nil
	}
	// The user has chosen the top, and whoever opens a directory means all that comes into it.
	if n.path != "/" && !known && n.access().admitsMoreThan(had) {
		r.shields = append([]access{had}, r.shields...)
	}
	return nil
}

func (t *task) restateFile(r *restated, has map[string]*api.Entry) error {
	n, there := r.node, has[r.slot]
	saw, now := n.source, has[n.origin]
	if n.rewrites() {
		saw, now = n.former, there
	}
	switch {
	case sameEntry(saw, now):
		n.merge(n.changesTo(saw), saw, now)
	case n.is(unix.S_IFREG) && there.GetKind() == api.Kind_FILE && !sameAccess(n.former, there):
		n.mode = n.access().noMoreOpenThan(accessOf(there))
	}
	r.narrow()
	switch {
	case n.origin == "":
	case sameBytes(saw, now):
		n.source = now
	case t.expired:
		return t.errGone(n)
	default:
		n.clones, n.origin = n.origin, ""
	}
	return nil
}

func sameEntry(a, b *api.Entry) bool {
	return a != nil && b != nil && bytes.Equal(a.GetId(), b.GetId())
}

func sameAccess(a, b *api.Entry) bool { return a != nil && b != nil && accessOf(a) == accessOf(b) }

func sameBytes(a, b *api.Entry) bool {
	return sameEntry(a, b) && a.GetGeneration() == b.GetGeneration() && a.GetSize() == b.GetSize()
}

func (t *task) errGone(n *node) error {
	const text = "the task's %s is made from it, as it was in a version that has left the history"
	return api.Errorf(api.Code_NOT_FOUND, api.Beneath(string(t.Path), n.origin), text, n.path[1:])
}

// adopt makes a directory of the layer stand for one of the newest version.
func (t *task) adopt(n *node, now *api.Entry) {
	changes := &api.Metadata{}
	switch {
	case n.source == nil:
		changes.Attrs = n.metadata().GetAttrs()
		delete(changes.Attrs, api.UIDAttr)
		delete(changes.Attrs, api.GIDAttr)
	case t.isAsSeen(n.source):
		changes = n.changesTo(n.source)
	default:
		if m := n.changesTo(now); m.Mode != nil || len(m.Attrs) > 0 {
			t.Logger.Warn("it is not known who has changed a directory's mode, owner or attributes, so they stay", "dir", n.path)
		}
	}
	n.merge(changes, n.source, now)
	if n.mtime == n.source.GetMtimeNs() {
		n.mtime = now.GetMtimeNs()
	}
	n.source = now
}

// merge gives n the owner, group, mode and attributes of an entry, but for those that the task has changed.
// A right that another has taken from the group or from others stays away.
func (n *node) merge(changes *api.Metadata, saw, e *api.Entry) {
	ours, theirs := n.access(), accessOf(e)
	changed := func(attr string) bool { return changes.GetAttrs()[attr] != nil }
	if !changed(api.UIDAttr) {
		n.uid = e.NumberAttr(api.UIDAttr, noID)
	}
	if !changed(api.GIDAttr) {
		n.gid = e.NumberAttr(api.GIDAttr, noID)
	}
	if changes.Mode == nil {
		n.mode = n.mode&unix.S_IFMT | theirs.mode
	} else if n.access().gid != ours.gid {
		n.mode &= localmode.InOtherGroup(n.mode) | theirs.mode
	}
	n.mode &^= saw.GetMode() &^ theirs.mode & 0o077
	xattrs := map[string]string{}
	maps.Copy(xattrs, n.xattrs)
	maps.DeleteFunc(xattrs, func(name, _ string) bool { return isUsersXattr(name) && !changed(api.XattrPrefix+name) })
	for name, value := range usersXattrs(e) {
		if !changed(api.XattrPrefix + name) {
			xattrs[name] = value
		}
	}
	n.xattrs = xattrs
}

// narrow has a node keep out by its own mode those whom its directories no longer do, and those whom its source now does.
func (r *restated) narrow() {
	for _, limit := range r.node.limits {
		r.node.mode = r.node.access().noMoreOpenThan(limit)
	}
	for _, dir := range r.shields {
		if !r.node.is(unix.S_IFLNK) {
			r.node.mode = r.node.access().shieldedBy(dir)
		}
	}
	r.shields = nil
}

// remake turns a directory that the task has moved into a new one, with clones of what the task left alone in it.
func (t *task) remake(ctx context.Context, dir *node) error {
	inLayer := map[string]bool{}
	for _, n := range dir.children {
		inLayer[path.Base(n.path)] = true
	}
	for info, err := range t.Client.At(t.Version).List(ctx, api.Beneath(string(t.Path), dir.origin), client.ListOptions{}) {
		if errors.Is(err, api.Code_EXPIRED) {
			return t.errGone(dir)
		}
		if err != nil {
			return err
		}
		if !inLayer[info.Name] && !api.IsStageName(info.Name) {
			dir.children = append(dir.children, untouched(dir, info.Entry))
		}
	}
	dir.origin, dir.source = "", nil
	return t.narrowClones(ctx, dir)
}

// untouched returns a node that is cloned as it is, with all that is in it. It has no metadata of its own.
func untouched(dir *node, e *api.Entry) *node {
	return &node{path: api.Join(dir.path, e.GetName()), clones: api.Join(dir.origin, e.GetName()), source: e}
}
