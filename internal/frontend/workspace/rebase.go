//go:build linux

package workspace

// A task's changes are replayed on the newest version, as if it had run just then. That is right if each entry that it
// replaces, removes or moves is as the task saw it. The client compares them, so that it can name every conflict, and
// the write's guards prove that nothing has happened to them since. What the task has only read is not compared.
//
// The write goes in this order, in which moves that cross or swap need no further thought:
//
//	guards ─▶ take out what moves or goes, deepest first, by its old path ─▶ put in place, from the top, by the new path

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
)

// maxNamed is how many conflicts an error names.
const maxNamed = 50

// rebase is one attempt to lay a task's changes over a version.
type rebase struct {
	*task
	top *node
	now *api.Ref              // This is the task's directory in that version.
	has map[string]*api.Entry // This is what that has at the old paths.

	conflicts []string
	guards    map[string]bool // These old paths must stay the same entries. With true, they must not change.
	removed   map[string]bool
	postponed map[string]bool    // Of those, these stay in a draft until it is in place: see swap.go.
	taken     map[string][]*node // By old path, these nodes have the entry elsewhere.
	stays     map[string]bool    // These files are still in their old places, and may be linked elsewhere too.
	joined    map[*node]bool     // Another client has made these new directories too.
}

// compare finds out how the task's changes apply to the newest version, or fails as CONFLICT.
func (t *task) compare(ctx context.Context, top *node) (*rebase, error) {
	now, err := t.locate(ctx)
	if err != nil {
		return nil, err
	}
	r := &rebase{
		task: t, top: top, now: now, has: map[string]*api.Entry{},
		guards: map[string]bool{}, removed: map[string]bool{},
		taken: map[string][]*node{}, stays: map[string]bool{}, joined: map[*node]bool{},
	}
	for level := map[*node]string{top: "/"}; len(level) > 0; { // Each node has the old path of its name, if any.
		var paths []string
		for n, slot := range level {
			paths = append(paths, slot, n.origin)
		}
		found, err := t.lookUp(ctx, now, paths)
		if err != nil {
			return nil, err
		}
		maps.Copy(r.has, found)
		next := map[*node]string{}
		for n, slot := range level {
			r.checkOrigin(n)
			r.checkSlot(n, slot)
			for _, child := range n.children {
				next[child] = child.slot
				if r.joined[n] {
					next[child] = api.Join(slot, path.Base(child.path))
				}
			}
		}
		level = next
	}
	for n := range top.all {
		r.checkRemoval(n)
	}
	if err := r.conflict(); err != nil {
		return nil, changedError{err}
	}
	return r, nil
}

// changedError is a conflict that a comparison has found.
type changedError struct{ error }

func (e changedError) Unwrap() error { return e.error }

// checkOrigin is for a node that keeps the content of an entry.
func (r *rebase) checkOrigin(n *node) {
	if n.origin == "" {
		return
	}
	if n.inPlace() {
		r.stays[n.origin] = true
	} else {
		r.taken[n.origin] = append(r.taken[n.origin], n)
	}
	if !r.expect(n.origin, n.source, !n.isDir()) {
		return
	}
	ours, theirs := n.changesTo(n.source), r.has[n.origin]
	clash := ours.Mode != nil && theirs.GetMode() != n.source.GetMode() && theirs.GetMode() != ours.GetMode()
	for key, value := range ours.GetAttrs() {
		other := theirs.GetAttrs()[key]
		clash = clash || !bytes.Equal(other, n.source.GetAttrs()[key]) && !bytes.Equal(other, value)
	}
	if clash {
		r.object(n.origin, "has been given another mode, owner or attribute")
	}
}

// checkSlot is for a node that takes a name.
func (r *rebase) checkSlot(n *node, slot string) {
	there := r.has[slot]
	switch {
	case n.rewrites():
		r.expect(slot, n.former, true)
	case there == nil || n.former != nil || n.isWhiteout():
	case n.isNew() && n.isDir() && there.GetKind() == api.Kind_DIRECTORY:
		r.checkJoin(n, slot)
	default:
		r.object(slot, "has been made by another")
	}
}

// checkJoin is for a new directory that another client has made too, as when both have run mkdir -p.
func (r *rebase) checkJoin(n *node, slot string) {
	alike := n.access().mayJoin(accessOf(r.has[slot]))
	for name, theirs := range usersXattrs(r.has[slot]) {
		if ours, set := n.xattrs[name]; set && ours != theirs {
			alike = false
		}
	}
	if !alike {
		r.object(slot, "has been made by another, with another mode, owner or attribute")
		return
	}
	r.joined[n] = true
	r.guards[slot] = false
}

// checkRemoval is for a node whose name had an entry that is now nowhere.
func (r *rebase) checkRemoval(n *node) {
	if n.former == nil || n.inPlace() || n.rewrites() || r.taken[n.slot] != nil {
		return
	}
	r.expect(n.slot, n.former, true)
	r.removed[n.slot] = true
}

// expect reports whether an old path still has the entry that the task saw, and guards that.
func (r *rebase) expect(path string, saw *api.Entry, unchanged bool) bool {
	switch there := r.has[path]; {
	case there == nil:
		r.object(path, "has been moved or removed")
	case !bytes.Equal(there.GetId(), saw.GetId()):
		r.object(path, "has been replaced")
	case unchanged && there.GetChanged() != saw.GetChanged():
		r.object(path, "has been changed")
	default:
		r.guards[path] = r.guards[path] || unchanged
		return true
	}
	return false
}

func (r *rebase) object(path, why string) {
	r.conflicts = append(r.conflicts, api.Beneath(r.now.GetPath(), path)+" "+why)
}

func (r *rebase) conflict() error {
	if len(r.conflicts) == 0 {
		return nil
	}
	slices.Sort(r.conflicts)
	named := slices.Compact(r.conflicts)
	if len(named) > maxNamed {
		named = append(named[:maxNamed], fmt.Sprintf("and %d more", len(named)-maxNamed))
	}
	return api.Errorf(api.Code_CONFLICT, "", "since the task began:\n\t%s", strings.Join(named, "\n\t"))
}

// script builds the operations of a rebase.
type script struct {
	*rebase
	batch
	base    *api.Ref
	private bool             // The base is a clone that nobody else changes, so that there is no guard and no limit.
	parked  map[*node]string // An entry that moves waits here.
	touched map[string]bool  // The directories with these old paths have lost a name.
	litter  []string         // These are left in the stage, each after all that is in it.
}

// script returns the operations that make the task's changes beneath base.
// Unless private is set, it stops once they are too many for one write.
func (r *rebase) script(base *api.Ref, private bool) (*batch, error) {
	s := &script{rebase: r, base: base, private: private, parked: map[*node]string{}, touched: map[string]bool{}}
	if err := s.takeOut(); err != nil {
		return nil, err
	}
	if _, err := s.place(r.top); err != nil {
		return nil, err
	}
	return &s.batch, nil
}

func (s *script) takeOut() error {
	leaving := slices.AppendSeq(slices.Collect(maps.Keys(s.removed)), maps.Keys(s.taken))
	slices.Sort(leaving)
	opened := map[string]bool{} // Something leaves from beneath these, after which they no longer count as unchanged.
	for _, old := range leaving {
		s.touched[path.Dir(old)] = true
		for dir := path.Dir(old); !opened[dir]; dir = path.Dir(dir) {
			opened[dir] = true
		}
	}
	for _, old := range slices.Sorted(maps.Keys(s.guards)) {
		if guardsItself := s.removed[old] && !opened[old]; !s.private && !guardsItself {
			s.add(guard(s.base, old, s.now.GetVersion(), s.guards[old]))
		}
	}
	for _, old := range slices.Backward(leaving) {
		switch e := s.has[old]; {
		case s.postponed[old]:
		case s.isPlainRename(old):
			s.add(move(s.base, old, s.taken[old][0].slot))
		case !s.removed[old]:
			s.park(old)
		case !opened[old] && !s.private:
			s.add(removeAll(s.base, old, s.now.GetVersion()))
		case !s.private && (e.GetOpen() > 0 || e.GetWriters() > 0): // Force would take these from their writers.
			s.object(old, "has unfinished files or running tasks")
		default:
			s.add(removeAll(s.base, old, 0))
		}
	}
	return s.conflict()
}

// isPlainRename reports whether an entry only takes a free name in its own directory, so that it need not be parked.
func (s *script) isPlainRename(old string) bool {
	if len(s.taken[old]) != 1 || s.stays[old] {
		return false
	}
	slot := s.taken[old][0].slot
	return slot != "" && path.Dir(slot) == path.Dir(old) && s.has[slot] == nil
}

// park takes an entry that moves out of the way. One that has several names, through hard links, is cloned.
func (s *script) park(old string) {
	for i, n := range slices.Backward(s.taken[old]) {
		s.parked[n] = fmt.Sprintf("%s.%d", s.stagePath(), len(s.parked))
		s.touched["/"] = true
		if i > 0 || s.stays[old] {
			s.add(clone(s.base, old, s.parked[n], false))
		} else {
			s.add(move(s.base, old, s.parked[n]))
		}
	}
}

// place puts a node, and all beneath it, at its new path. It reports whether that has changed its directory's time.
func (s *script) place(n *node) (linked bool, err error) {
	if n.isWhiteout() || !s.private && !s.within(s.maxOps, 1) {
		return false, nil
	}
	linked = true
	replace := n.rewrites() && s.taken[n.slot] == nil
	switch {
	case n.inPlace() || s.joined[n]:
		linked = false
	case s.parked[n] != "":
		s.add(move(s.base, s.parked[n], n.path))
	case !n.isNew(): // It has been renamed already.
	case n.staged == "":
		ops, err := s.create(n, s.base, n.path, replace)
		if err != nil {
			return false, err
		}
		s.add(ops...)
	case replace:
		s.add(clone(s.base, n.staged, n.path, true))
		s.litter = append(s.litter, n.staged)
	default:
		s.add(move(s.base, n.staged, n.path))
	}
	return linked, s.fill(n)
}

// fill is for a node that is at its new path. It places what is in it, and sets its metadata.
func (s *script) fill(n *node) error {
	touched := s.touched[n.origin]
	for _, child := range n.children {
		if cameAlong := n.isNew() && !s.joined[n] && child.staged != ""; cameAlong {
			if err := s.fill(child); err != nil {
				return err
			}
			continue
		}
		linked, err := s.place(child)
		if err != nil {
			return err
		}
		touched = touched || linked
	}
	if s.joined[n] && n.staged != "" {
		s.litter = append(s.litter, n.staged)
	}
	staging := n == s.top && n.staged != ""
	if staging {
		for _, path := range append(s.litter, n.staged) {
			s.add(erase(s.base, path))
		}
	}

	m := &api.Metadata{}
	switch {
	case s.joined[n]:
		m.Attrs = n.metadata().GetAttrs()
		delete(m.Attrs, api.UIDAttr)
		delete(m.Attrs, api.GIDAttr)
	case !n.isNew():
		m = n.changesTo(n.source)
	}
	if touched || staging {
		m.MtimeNs = &n.mtime
	}
	// A directory that others have changed too gets the time of the commit, so that its time does not go back.
	if shared := s.joined[n] || s.has[n.origin].GetMtimeNs() != n.source.GetMtimeNs(); shared && touched && !staging {
		m.MtimeNs = nil
	}
	if proto.Size(m) > 0 {
		s.add(update(s.base, n.path, m))
	}
	return nil
}
