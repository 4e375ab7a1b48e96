//go:build linux

package mount

import (
	"context"
	"errors"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// A node stands for an entry, but a lock belongs to a file, which outlasts its entry when it is rewritten.
// The entry that has the file's locks then is the node's heir. It is found in the history, by the committer's
// rule, and never by its name: the name may since have been given to any file, of any user.
//
//	put /a    move /a /b    put /b     move /b /c    move /x /c
//	node ───────────────────┤ heir ──────────────────┤ nameless
//
// So one file may have several nodes, whose inode numbers differ.

// errNameless says that a file has been removed, or that another has been moved over it.
var errNameless = errors.New("the file has no name any more")

// mayHaveHeir reports whether the entry has gone in a way that its file can outlast.
func (s state) mayHaveHeir() bool {
	return s.gone == errOverwritten || s.gone == errRemoved && s.buried
}

// filePlace is where the node's file was last known to be. It has no path if the file is known to have no name.
func (s state) filePlace() place {
	if s.mayHaveHeir() && s.heir.seen > s.seen {
		return s.heir
	}
	return s.place
}

// mayBeNamed reports whether the node's file was in the tree when the mount last learnt of it.
func (s state) mayBeNamed() bool {
	return !s.pending() && s.filePlace().path != "" && (s.gone == nil || s.mayHaveHeir())
}

// locateFile is locate, but goes on to n's heir. It runs under n's mu, or it could take n's own save for another's.
func (f *fileSystem) locateFile(n *node) (sighting, error) {
	s, err := f.locate(n)
	if err != nil && f.nodes.stateOf(n).mayHaveHeir() {
		s, err = f.locateHeir(n)
	}
	if err == errUnlinked || err == errRemoved {
		return s, errNameless
	}
	return s, err
}

// findFile is locateFile for a caller who does not hold n's mu, with a wait that ctx can end.
func (f *fileSystem) findFile(ctx context.Context, n *node) (sighting, error) {
	if err := n.lockWithin(ctx); err != nil {
		return sighting{}, ctx.Err()
	}
	return unlessInterrupted(ctx, func() (sighting, error) {
		defer n.mu.Unlock()
		return f.locateFile(n)
	})
}

func (f *fileSystem) locateHeir(n *node) (sighting, error) {
	for range maxMoves {
		from := f.nodes.stateOf(n).filePlace()
		if from.path == "" {
			return sighting{}, errNameless
		}
		info, err := f.view.Stat(f.ctx, from.path)
		if err != nil && !client.Absent(err) {
			return sighting{}, err
		}
		next := place{from.path, info.Version}
		if !from.holds(info) {
			next, err = f.traceFile(from, info)
			if err == errNameless {
				f.nodes.locked(func() { n.state.heir, n.state.grave = place{seen: next.seen}, next })
			}
			if err != nil {
				return sighting{}, err
			}
		}
		f.nodes.locked(func() { n.state.heir = next })
		if next.path != from.path || !next.holds(info) || next.seen > info.Version {
			continue
		}
		if info.GetKind() != api.Kind_FILE {
			return sighting{}, errNameless
		}
		s := f.sighting(next.path, info)
		s.changed = max(s.changed, s.above) // What is in a restored directory has its old stamps.
		return s, nil
	}
	return sighting{}, errLost
}

// traceFile follows a file from a place, over any number of rewrites, until it is moved, loses its name,
// has a directory above it replaced, or has become the entry that is now at that path. With errNameless it returns the file's grave.
func (f *fileSystem) traceFile(from place, now client.Info) (place, error) {
	ctx, cancel := context.WithTimeout(f.ctx, traceTimeout)
	defer cancel()
	start := fate{place: from}
	version, events, err := f.firstEvents(ctx, from, func(events []*client.Event) bool {
		return now.Entry != nil && events[0].Version >= now.PathAttached || start.afterRewrites(events) != start
	})
	if err == nil && start.afterRewrites(events).path != from.path {
		events, err = f.eventsAround(ctx, from.path, version)
	}
	if errors.Is(err, client.ErrExpired) {
		return place{}, errLost
	}
	if err != nil {
		return place{}, err
	}
	end := start.afterRewrites(events)
	if end.gone != nil {
		return place{end.path, version}, errNameless
	}
	if !end.buried {
		return place{end.path, version}, nil
	}
	info, err := f.Client.At(version).Stat(ctx, end.path)
	switch {
	case errors.Is(err, client.ErrExpired):
		return place{}, errLost
	case err != nil && !client.Absent(err):
		return place{}, err
	case info.GetKind() != api.Kind_FILE:
		return place{end.path, version}, errNameless
	}
	return place{end.path, version}, nil
}

// afterRewrites is after, but a file that is put or copied over the file continues it.
// So does one in a directory that is copied over one above it. The events do not tell whether there is one: the fate is then buried, and not gone.
func (ft fate) afterRewrites(events []*client.Event) fate {
	for i, e := range events {
		putsFile := e.Type == api.Event_COPY || e.Type == api.Event_PUT && e.Kind == api.Kind_FILE
		switch {
		case putsFile && e.Path == ft.path:
		case putsEntry(e) && e.Path != ft.path && api.Within(ft.path, e.Path):
			ft.buried = true
		default:
			ft = ft.after(events[i : i+1])
		}
	}
	return ft
}

// sameFile returns those of the others that are nodes of n's file. No node's mu may be held.
func (f *fileSystem) sameFile(ctx context.Context, n *node, others []*node) ([]*node, error) {
	if len(others) == 0 {
		return nil, nil
	}
	for range maxMoves {
		paths, oneVersion, err := f.filePaths(ctx, append([]*node{n}, others...))
		if err != nil || paths[0] == "" {
			return nil, err
		}
		if !oneVersion {
			after, err := f.filePath(ctx, n)
			if err != nil {
				return nil, err
			}
			if after != paths[0] {
				continue
			}
		}
		var same []*node
		for i, other := range others {
			if paths[i+1] == paths[0] {
				same = append(same, other)
			}
		}
		return same, nil
	}
	return nil, errLost
}

// sameNameless is sameFile for a file that has lost its name. If n's has not, it returns none.
func (f *fileSystem) sameNameless(ctx context.Context, n *node, others []*node) ([]*node, error) {
	mayLieIn := func(n *node, grave place) bool {
		at := f.nodes.stateOf(n)
		return at.mayBeNamed() && at.filePlace().seen < grave.seen
	}
	if slices.ContainsFunc(others, func(other *node) bool { return mayLieIn(n, f.nodes.stateOf(other).grave) }) {
		if _, err := f.filePath(ctx, n); err != nil {
			return nil, err
		}
	}
	grave := f.nodes.stateOf(n).grave
	if grave.path == "" {
		return nil, nil
	}
	var unsure []*node
	var places []place
	var paths []string
	for _, other := range others {
		if p := f.nodes.stateOf(other).filePlace(); mayLieIn(other, grave) {
			unsure = append(unsure, other)
			places = append(places, p)
			paths = append(paths, p.path)
		}
	}
	infos, err := f.view.StatAll(ctx, paths)
	if err != nil {
		return nil, err
	}
	for i, other := range unsure {
		if places[i].holds(infos[i]) {
			continue
		}
		if _, err := f.filePath(ctx, other); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(slices.Clone(others), func(other *node) bool { return f.nodes.stateOf(other).grave != grave }), nil
}

// filePaths is filePath for several nodes. It takes one request, and so tells of one version, unless some of the files have to be traced.
func (f *fileSystem) filePaths(ctx context.Context, nodes []*node) (paths []string, oneVersion bool, err error) {
	paths = make([]string, len(nodes))
	var named []int
	var places []place
	var asked []string
	for i, n := range nodes {
		at := f.nodes.stateOf(n)
		p := at.filePlace()
		if at.mayBeNamed() {
			named = append(named, i)
			places = append(places, p)
			asked = append(asked, p.path)
		}
	}
	if len(named) < 2 || named[0] != 0 {
		return paths, true, nil // There is nothing to compare.
	}
	infos, err := f.view.StatAll(ctx, asked)
	if err != nil {
		return nil, false, err
	}
	oneVersion = true
	for j, i := range named {
		if places[j].holds(infos[j]) {
			paths[i] = places[j].path
			continue
		}
		oneVersion = false
		paths[i], err = f.filePath(ctx, nodes[i])
		if err != nil {
			return nil, false, err
		}
	}
	return paths, oneVersion, nil
}

// filePath returns the path of n's file, or "" if it has none that this mount can learn.
func (f *fileSystem) filePath(ctx context.Context, n *node) (string, error) {
	s, err := f.findFile(ctx, n)
	if api.CodeOf(err).Transient() || errors.Is(err, context.Canceled) {
		return "", err
	}
	if err != nil {
		return "", nil //nolint:nilerr // The node's own requests report that.
	}
	return s.path, nil
}
