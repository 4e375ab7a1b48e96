//go:build linux

package mount

import (
	"context"
	"path"

	"github.com/coppicefs/coppice/api"
)

// The programs of one machine see each other's writes because they share a node. A lookup finds a node by its directory and
// name, but another client can move an open file, or a directory above it. So a lookup first asks whether a node
// that is being written has come to lie at the name, and links that there. The kernel takes it for a hard link.
//
// A directory that was moved gets a second node, its twin, while programs may still be in the first. A file in it
// is linked under whichever was used last. A new file that no version has yet is wherever its directory is.
//
// Invariants:
//   - A node is linked only where its own entry has been followed to. It never comes to stand for another.
//   - The stamps rule most nodes out with no request. One request does so for all others that have not moved.
//   - A lookup waits for no node's mu but that of the file which it has found.

// since returns the version from which on s's path has led to it.
func (s sighting) since() uint64 { return max(s.attached, s.above) }

// shows reports whether an earlier sighting is of s's entry, under the same path.
func (s sighting) shows(earlier sighting) bool {
	return s.path == earlier.path && s.since() <= earlier.seen
}

// mayHaveBecome reports whether the stamps allow that t is s's entry, which may have been moved since.
func (s sighting) mayHaveBecome(t sighting) bool {
	switch {
	case s.saved.kind() != t.saved.kind():
		return false
	case t.attached > s.seen:
		return t.moved || s.path == t.path // This mount's own save may have made a new entry.
	case t.above > s.seen:
		return path.Base(s.path) == path.Base(t.path)
	}
	return s.path == t.path && s.since() <= t.seen
}

// suspect is a node that is being written, and may be what a lookup has found.
type suspect struct {
	*node
	anchor *node    // It is the node itself, or its directory if it is pending.
	at     sighting // This is where the anchor was last seen.
	target sighting // This is what the anchor would have to be.
}

// suspects returns the nodes that may have to be linked, now that dir is seen to have s under a name. It runs under the table's lock.
func (t *table) suspects(dir *node, name string, s sighting) (found []suspect) {
	holder := dir.children[name]
	if s.saved.isDir() || holder != nil && holder.state.writers > 0 && holder.is(s) {
		return nil
	}
	for n := range t.writing {
		at := &n.state
		if at.gone != nil || at.withdrawn || n == holder && (at.pending() || at.sameEntry(s) || !s.moved) {
			continue
		}
		anchor, target := n, s
		if at.pending() {
			anchor, target = at.parent, dir.state.sighting
		}
		if (!at.pending() || at.name == name) && anchor.state.gone == nil && anchor.state.mayHaveBecome(target) {
			found = append(found, suspect{n, anchor, anchor.state.sighting, target})
		}
	}
	return found
}

// linkMoved links under a name the node that is being written there, if there is one. S is what dir has under that name.
func (f *fileSystem) linkMoved(ctx context.Context, dir *node, name string, s sighting) error {
	var suspects []suspect
	f.nodes.locked(func() { suspects = f.nodes.suspects(dir, name, s) })
	if len(suspects) == 0 {
		return nil
	}
	paths := make([]string, len(suspects))
	for i, each := range suspects {
		paths[i] = each.at.path
	}
	infos, err := f.view.StatAll(ctx, paths)
	if err != nil {
		return err
	}
	for i, each := range suspects {
		if each.at.holds(infos[i]) && each.at.path != each.target.path {
			stayed := f.sighting(each.at.path, infos[i])
			f.nodes.locked(func() {
				if each.anchor.state.place == each.at.place {
					each.anchor.confirm(stayed) // That spares the next lookup the request.
				}
			})
			continue
		}
		linked, err := unlessInterrupted(ctx, func() (bool, error) { return f.linkIfThere(ctx, each, dir, name, s) })
		if linked || api.CodeOf(err).Transient() || ctx.Err() != nil {
			return err
		}
		// Any other failure is for the node's own requests to report.
	}
	return nil
}

// linkIfThere follows a suspect to where it is now, and links it if that is the name.
func (f *fileSystem) linkIfThere(ctx context.Context, n suspect, dir *node, name string, s sighting) (bool, error) {
	if !n.mu.TryLock() {
		there, err := f.seemsThere(ctx, n, dir, name, s)
		if !there {
			return false, err
		}
		if err := n.lockWithin(ctx); err != nil {
			return false, err
		}
	}
	defer n.mu.Unlock()
	at := f.nodes.stateOf(n.node)
	if n.anchor != n.node && (at.parent != n.anchor || at.name != name) {
		return false, nil // It has been saved and moved meanwhile.
	}
	now, err := f.locateWithin(ctx, n.anchor)
	if err != nil || !now.shows(n.target) {
		return false, err
	}
	linked := false
	f.nodes.locked(func() {
		linked = n.state.writers > 0 && n.state.gone == nil && !n.state.withdrawn
		if linked {
			n.relink(dir, name)
		}
	})
	return linked, nil
}

// seemsThere follows a copy of a busy suspect's anchor. The node itself could take its own save for another's.
func (f *fileSystem) seemsThere(ctx context.Context, n suspect, dir *node, name string, s sighting) (bool, error) {
	double := &node{state: f.nodes.stateOf(n.anchor)}
	double.findable.Store(n.anchor.findable.Load())
	now, err := f.locateWithin(ctx, double)
	if err == nil {
		return now.shows(n.target), nil
	}
	ownSave := false
	f.nodes.locked(func() {
		holder := dir.children[name]
		ownSave = double.state.gone == errOverwritten && double.state.path == s.path && (holder == nil || !holder.is(s))
	})
	return ownSave, err
}

// relink is link for a node that the kernel may go on knowing by its former name too.
func (n *node) relink(dir *node, name string) {
	if n.known != (kernelName{dir, name}) {
		if n.formerNames == nil {
			n.formerNames = map[string]bool{}
		}
		n.formerNames[n.known.name] = true
	}
	n.link(dir, name)
}

// hasWrittenTwin reports whether nobody writes n, while another node is being written at its path.
// A lookup would have given that one, so it was opened after the lookup that gave n.
func (t *table) hasWrittenTwin(n *node) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n.state.writers > 0 || n.state.gone != nil {
		return false
	}
	for other := range t.writing {
		at := &other.state
		if at.path == n.state.path && at.since() >= n.state.since() && at.gone == nil && !at.withdrawn {
			return true
		}
	}
	return false
}
