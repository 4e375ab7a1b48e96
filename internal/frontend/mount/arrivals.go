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
	s, err := f.lookBy(ctx, dir, ask)
	if err != nil {
		return sight{}, nil, err
	}
	var parent entryID
	f.table.locked(func() { parent = dir.name.dir })
	d := f.walks.descend(p, parent, s)
	if d.from != nil && d.from.missed(parent, s) {
		shown := false
		if d.since != 0 {
			shown, err = f.showed(ctx, d.from, path.Base(s.path))
		}
		if err != nil {
			return sight{}, nil, err
		}
		if !shown {
			d = descent{}
		}
	}
	return s, f.walks.begin(p, handle, s, d), nil
}

// showed reports whether a listing had a name. If not, the program has learnt of that in another way.
func (f *fileSystem) showed(ctx context.Context, v *visit, name string) (bool, error) {
	return f.conn.MayHaveHad(ctx, v.Version, api.Join(v.Path, name))
}

// prepareRemoval finds what a process goes by when it removes a name. The kernel has just looked that up as victim.
func (f *fileSystem) prepareRemoval(ctx context.Context, thread uint32, dir, victim *node, name string) (removal, error) {
	var at sight
	var steps []entryID
	f.table.locked(func() {
		if victim != nil {
			at = victim.at
		}
		steps = []entryID{at.id()}
		// Moves by others can leave the kernel's names in a circle, so the path bounds them.
		for n := dir; n != nil && len(steps) <= len(dir.ref.GetPath()); n = f.table.nodes[n.name.node] {
			steps = append(steps, n.id)
		}
	})
	r := f.walks.prepare(processOf(thread), f.refOf(dir), name, steps)
	r.unlisted = r.visit != nil && r.visit.missed(dir.id, at)
	if r.look == nil || !r.unlisted {
		return r, nil
	}
	if r.visit.Dir == dir.id && (at.GetMovedS() == 0 || at.GetAttached() <= r.look.Version) {
		return r, nil // It would not be refused in any case.
	}
	shown, err := f.showed(ctx, r.visit, name)
	if !shown {
		r.look = nil
	}
	return r, err
}

// noteOpened lets a process remove an arrival that it has opened.
func (f *fileSystem) noteOpened(thread uint32, n *node) {
	var s sight
	var dir entryID
	f.table.locked(func() { s, dir = sight{n.at.Entry, n.ref.GetPath(), n.ref.GetVersion()}, n.name.dir })
	if f.walks.mayGuard(dir, s) {
		f.walks.learn(thread, n.id, s.version)
	}
}

// noteMoved lets a process remove what it has moved itself.
func (f *fileSystem) noteMoved(thread uint32, to *node, s sight) {
	if s.GetKind() == api.Kind_DIRECTORY || f.walks.mayGuard(to.id, s) || f.walks.leadsTo(s.path) {
		f.walks.learn(thread, s.id(), s.version)
	}
}
