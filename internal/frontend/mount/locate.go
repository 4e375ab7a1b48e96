//go:build linux

package mount

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// maxMoves is how many moves one request follows before it gives up.
const maxMoves = 64

// holds reports whether info, read at p's path, is the entry that p names. The root is always the root.
func (p place) holds(info client.Info) bool {
	return info.Entry != nil && (info.PathAttached <= p.seen || p.path == "/")
}

// statChild reads what dir has under a name, wherever dir is now. If that is
// nothing, the sighting has only its place.
func (f *fileSystem) statChild(dir *node, name string) (sighting, error) {
	return f.statChildWithin(f.ctx, dir, name)
}

// statChildWithin is statChild with a wait that ctx can end.
func (f *fileSystem) statChildWithin(ctx context.Context, dir *node, name string) (sighting, error) {
	for range maxMoves {
		at := f.nodes.stateOf(dir)
		if at.gone != nil {
			return sighting{}, at.gone
		}
		path := api.Join(at.path, name)
		infos, err := f.view.WithAllowances().StatAll(ctx, []string{at.path, path})
		if err != nil {
			return sighting{}, err
		}
		if parent, child := infos[0], infos[1]; at.holds(parent) {
			s := f.sighting(at.path, parent)
			f.nodes.locked(func() { dir.confirm(s) })
			return f.sightingOrAbsence(path, child)
		}
		if _, err := f.locateWithin(ctx, dir); err != nil {
			return sighting{}, err
		}
	}
	return sighting{}, errLost
}

func (f *fileSystem) sightingOrAbsence(path string, info client.Info) (sighting, error) {
	if client.Absent(info.Err) {
		return sighting{place: place{path, info.Version}, allowed: allowanceOf(info)}, nil
	}
	return f.sighting(path, info), info.Err
}

// locate finds n in the newest version, and brings its place up to date.
func (f *fileSystem) locate(n *node) (sighting, error) { return f.locateWithin(f.ctx, n) }

// locateWithin is locate with a wait that ctx can end.
func (f *fileSystem) locateWithin(ctx context.Context, n *node) (sighting, error) {
	for range maxMoves {
		at := f.nodes.stateOf(n)
		if at.gone != nil {
			return sighting{}, at.gone
		}
		s, found, err := f.seek(ctx, at)
		if found {
			f.nodes.locked(func() { n.confirm(s) })
			return s, nil
		}
		if err == nil {
			err = f.follow(n, at.place)
		}
		if err != nil {
			return sighting{}, err
		}
	}
	return sighting{}, errLost
}

// seek looks for a node at its path and then, as a directory above it may have moved, in its parent.
func (f *fileSystem) seek(ctx context.Context, at state) (s sighting, found bool, err error) {
	info, err := f.view.Stat(ctx, at.path)
	switch {
	case at.holds(info):
		return f.sighting(at.path, info), true, nil
	case err != nil && !client.Absent(err):
		return s, false, err
	case at.parent == nil || at.parent.id == fuse.FUSE_ROOT_ID && at.path == "/"+at.name:
		return s, false, nil
	}
	s, err = f.statChildWithin(ctx, at.parent, at.name)
	if err != nil && f.nodes.stateOf(at.parent).gone != nil {
		return s, false, nil // it may have got out in time
	}
	return s, err == nil && at.sameEntry(s), err
}

// follow takes n one step from a place where it no longer is.
func (f *fileSystem) follow(n *node, from place) error {
	next, err := f.trace(from)
	if err == nil && next.gone == errLost {
		next, err = f.traceMark(n)
	}
	if err != nil {
		return err
	}
	f.nodes.locked(func() {
		switch {
		case n.state.place != from: // another request knows better
		case next.gone != nil:
			n.end(next.gone)
			n.state.buried = next.buried
			if next.gone == errRemoved && !next.buried {
				n.state.grave = place{next.path, next.goneIn}
			}
		case next.itself:
			n.unlink()
			n.state.place, n.state.attached, n.state.parent = next.place, next.seen, nil
		default:
			n.state.place, n.state.above = next.place, next.seen
		}
	})
	return nil
}

// commit applies what build adds to a transaction, given n's path, and only
// while n is there. It returns that path with the version of the commit.
func (f *fileSystem) commit(n *node, build func(tx *client.Tx, path string)) (place, error) {
	return f.guarded(n, func(tx *client.Tx, path string) (uint64, error) {
		build(tx, path)
		return tx.Commit(f.ctx)
	})
}

// guarded is commit for a caller who commits the transaction itself.
func (f *fileSystem) guarded(n *node, commit func(tx *client.Tx, path string) (uint64, error)) (place, error) {
	for range maxMoves {
		at := f.nodes.stateOf(n)
		if at.gone != nil {
			return place{}, at.gone
		}
		version, err := commit(f.Client.Begin().IfSame(at.path, at.seen), at.path)
		if !misplaced(err) {
			return place{at.path, version}, err
		}
		if _, err := f.locate(n); err != nil {
			return place{}, err
		}
	}
	return place{}, errLost
}

// keepTrack locates where an open file will be saved, and learns what others have written and how much room is left.
// If that fails, the save will say so.
func (f *fileSystem) keepTrack(n *node) {
	if !n.mu.TryLock() {
		return
	}
	defer n.mu.Unlock()
	at := f.nodes.stateOf(n)
	if !at.pending() {
		if s, err := f.locate(n); err == nil {
			f.catchUp(n, s)
		} else if f.nodes.stateOf(n).gone != nil && f.nodes.stateOf(n).writers > 0 {
			f.writerOf(n).PinBase() // No later version has its bytes.
		}
	}
	if at.parent != nil {
		_, _ = f.locate(at.parent)
	}
	_ = f.renewAllowance(n)
}
