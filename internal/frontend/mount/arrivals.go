//go:build linux

package mount

// These are the places at which requests meet the walks of walks.go.

import (
	"context"
	"path"

	"github.com/coppicefs/coppice/api"
)

// visitDir finds the version that a process is to list, and notes the listing.
func (f *fileSystem) visitDir(ctx context.Context, thread uint32, handle uint64, dir *node) (sight, *visit, error) {
	if f.ReadOnly {
		s, err := f.look(ctx, dir)
		return s, nil, err
	}
	p, ask := processOf(thread), f.leases.Lookup
	if p.isOneDelete() && f.walks.isNew(p) {
		ask = f.leases.Ask // A lease may give a version from before a move into another of its directories.
	}
	began := sinceBoot()
	s, err := f.lookBy(ctx, dir, ask)
	f.walks.clock.Waited(began, sinceBoot())
	if err != nil {
		return sight{}, nil, err
	}
	if err := f.noteAwaited(ctx, thread, s); err != nil {
		return sight{}, nil, err
	}
	var parent entryID
	dirs := []sight{s}
	f.table.locked(func() {
		parent = dir.name.dir
		for _, n := range f.table.directoriesFrom(f.table.nodes[dir.name.node]) {
			dirs = append(dirs, n.at)
		}
	})
	line := f.walks.lineageOf(p)
	above := f.walks.visitAbove(line, parent, s)
	if above != nil && above.missed(parent, s) {
		shown, err := f.showed(ctx, above, path.Base(s.path))
		if err != nil {
			return sight{}, nil, err
		}
		if !shown {
			above = nil
		}
	}
	if above == nil {
		above = f.walks.visitFarAbove(line, dirs)
	}
	v := f.walks.begin(line, handle, parent, s, above)
	f.walks.update(v, func() { v.Reading.Thread = thread })
	return s, v, nil
}

// showed reports whether a listing had a name. If not, the program has learnt of that in another way.
func (f *fileSystem) showed(ctx context.Context, v *visit, name string) (bool, error) {
	return f.conn.MayHaveHad(ctx, v.Version, api.Join(v.Path, name))
}

// directoriesFrom returns a directory and those above it, as the kernel knows them. It runs under the table's mutex.
func (t *table) directoriesFrom(dir *node) (dirs []*node) {
	// Moves by others can leave the kernel's names in a circle, so the path bounds them.
	for n := dir; n != nil && len(dirs) < len(dir.ref.GetPath()); n = t.nodes[n.name.node] {
		dirs = append(dirs, n)
	}
	return dirs
}

// prepareRemoval finds what a process goes by when it removes a name. The kernel has just looked that up as victim.
func (f *fileSystem) prepareRemoval(ctx context.Context, thread uint32, dir, victim *node, name string) (*removal, error) {
	r := &removal{line: []process{processOf(thread)}, name: name, began: sinceBoot()}
	f.table.locked(func() {
		if victim != nil {
			r.entry = victim.at
		}
		r.dir = dir.ref
		r.steps = []entryID{r.entry.id()}
		for _, n := range f.table.directoriesFrom(dir) {
			r.steps = append(r.steps, n.id)
		}
	})
	f.walks.prepare(r)
	if r.look == nil || r.visit == nil || !r.visit.missed(dir.id, r.entry) {
		return r, nil
	}
	if r.visit.Dir == dir.id && (r.entry.GetMovedS() == 0 || r.entry.GetAttached() <= r.look.Version) {
		r.look.Entered = nil // It is new or known. The look is only for what may replace it before the commit.
		return r, nil
	}
	shown, err := f.showed(ctx, r.visit, name)
	if !shown {
		r.look = nil
	}
	return r, err
}

// noteOpened lets a process remove an arrival that it has opened, or in which it has opened a file.
func (f *fileSystem) noteOpened(thread uint32, n *node) {
	var moved []sight
	var dir entryID
	var at string
	f.table.locked(func() {
		dir, at = n.name.dir, n.ref.GetPath()
		for _, step := range append(f.table.directoriesFrom(f.table.nodes[n.parent]), n) {
			if step.at.GetMovedS() != 0 {
				moved = append(moved, step.at)
			}
		}
	})
	f.walks.opened(thread, dir, path.Base(at))
	for _, s := range moved {
		if f.walks.mayGuard(dir, at, s.GetAttached()) {
			f.walks.learn(thread, s.id(), s.GetAttached())
		}
	}
}

// noteMoved lets a process remove what it has moved itself.
func (f *fileSystem) noteMoved(thread uint32, to *node, s sight) {
	if s.GetKind() == api.Kind_DIRECTORY || f.walks.mayGuard(to.id, s.path, s.version) {
		f.walks.learn(thread, s.id(), s.version)
	}
}
