//go:build linux

package mount

import (
	"context"
	"iter"
	"path"
	"time"

	"golang.org/x/sync/errgroup"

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
//   - It is recognised, linked and counted in one step, since another lookup or a save may take it elsewhere at any time.
//   - The stamps rule most nodes out with no request. One request does so for all others that have not moved.
//   - A lookup waits for no node's mu but that of the file which it has found.

// since returns the version from which on s's path has led to it.
func (s sighting) since() uint64 { return max(s.attached, s.above) }

// meets reports whether s and t are known to be one entry: there is a version that has both at one path.
func (s sighting) meets(t sighting) bool {
	return s.path == t.path && s.since() <= t.seen && t.since() <= s.seen
}

// mayHaveBecome reports whether the stamps allow that s's entry was moved after s, and is t.
func (s sighting) mayHaveBecome(t sighting) bool {
	if t.attached > s.seen {
		return t.moved
	}
	return t.above > s.seen && path.Base(s.path) == path.Base(t.path)
}

// hasLeft reports whether the mount knows that the entry is no longer in the tree, though its node may have been too busy to be told.
func (s *state) hasLeft() bool { return s.gone != nil || s.vacated == s.place }

// suspect is a node that is being written, and may be what a lookup has found.
type suspect struct {
	*node
	anchor *node    // It is the node itself, or its directory.
	at     sighting // This is where the anchor was last seen.
	target sighting // This is what the anchor would have to be.
}

// anchors gives the ways in which n can be what dir has under a name: it is s, or it has that name in a twin of dir, and s is too early to show that.
func (n *node) anchors(dir *node, name string, s sighting) iter.Seq2[*node, sighting] {
	return func(yield func(*node, sighting) bool) {
		at := &n.state
		if !at.pending() && !yield(n, s) {
			return
		}
		if (at.pending() || s.seen < at.attached) && at.parent != nil && at.parent.children[name] == n {
			yield(at.parent, dir.state.sighting)
		}
	}
}

// writerAt returns the node that is being written under a name, where dir is seen to have s.
// If it takes a server to tell, it returns the suspects instead. It runs under the table's lock.
func (t *table) writerAt(dir *node, name string, s sighting) (writer *node, suspects []suspect) {
	holder := dir.children[name]
	if holder != nil && holder.state.writers > 0 && (holder.is(s) || holder.state.sameEntry(s)) {
		return holder, nil
	}
	if s.saved.isDir() {
		return nil, nil
	}
	for n := range t.writing {
		if n.state.gone != nil || n.state.withdrawn {
			continue
		}
		for anchor, target := range n.anchors(dir, name, s) {
			at := &anchor.state
			switch {
			case at.hasLeft(), at.saved.kind() != target.saved.kind():
			case at.meets(target):
				return n, nil
			case at.mayHaveBecome(target), target.mayHaveBecome(at.sighting),
				n != holder && at.path == target.path: // Its own save may just have made a new entry.
				suspects = append(suspects, suspect{n, anchor, at.sighting, target})
			}
		}
	}
	return nil, suspects
}

// lacksWriter reports whether a node that is being written may have to be linked under a name. It runs under the table's lock.
func (t *table) lacksWriter(dir *node, name string, s sighting) bool {
	n, suspects := t.writerAt(dir, name, s)
	return len(suspects) > 0 || n != nil && n != dir.children[name]
}

// claimWriter is writerAt, and links the node and counts a lookup of it.
func (t *table) claimWriter(dir *node, name string, s sighting) (*node, []suspect) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n, suspects := t.writerAt(dir, name, s)
	if n != nil {
		n.relink(dir, name)
		n.lookups++
	}
	return n, suspects
}

// findWriter is claimWriter that follows the suspects. It may have to look at the name again, so it also returns the latest sighting.
func (f *fileSystem) findWriter(ctx context.Context, dir *node, name string, s sighting) (*node, sighting, error) {
	for range maxMoves {
		n, suspects := f.nodes.claimWriter(dir, name, s)
		if len(suspects) == 0 {
			return n, s, nil
		}
		suspects, err := f.ruleOutUnmoved(ctx, suspects)
		if len(suspects) == 0 {
			return nil, s, err
		}
		_, err = unlessInterrupted(ctx, func() (any, error) { return nil, f.followSuspects(ctx, suspects) })
		if err != nil {
			return nil, s, err
		}
		n, _ = f.nodes.claimWriter(dir, name, s)
		if n != nil {
			return n, s, nil
		}
		// They are elsewhere now. So none is s, unless that has moved on too.
		later, err := f.statChildWithin(ctx, dir, name)
		if err != nil || later.meets(s) {
			return nil, later, err
		}
		s = later
	}
	return nil, s, errLost
}

// ruleOutUnmoved returns the suspects but for those that have been at another path all along.
func (f *fileSystem) ruleOutUnmoved(ctx context.Context, suspects []suspect) (rest []suspect, err error) {
	paths := make([]string, len(suspects))
	for i, each := range suspects {
		paths[i] = each.at.path
	}
	infos, err := f.view.StatAll(ctx, paths)
	if err != nil {
		return nil, err
	}
	for i, each := range suspects {
		if !each.at.holds(infos[i]) || each.at.since() > each.target.seen || each.at.path == each.target.path {
			rest = append(rest, each)
			continue
		}
		stayed := f.sighting(each.at.path, infos[i])
		f.nodes.locked(func() {
			if each.anchor.state.place == each.at.place {
				each.anchor.confirm(stayed) // That spares the next lookup the request.
			}
		})
	}
	return rest, nil
}

// followSuspects follows many at once: one move of a directory can make thousands, and other lookups wait behind this one.
func (f *fileSystem) followSuspects(ctx context.Context, suspects []suspect) error {
	const atOnce = 32
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, each := range suspects {
		group.Go(func() error {
			err := f.followSuspect(ctx, each)
			if api.CodeOf(err).Transient() || ctx.Err() != nil {
				return err
			}
			return nil // Any other failure is for the node's own requests to report.
		})
	}
	return group.Wait()
}

// followSuspect brings a suspect's place up to date, unless it is busy and turns out to be another file.
func (f *fileSystem) followSuspect(ctx context.Context, n suspect) error {
	if !n.mu.TryLock() {
		scout := f.scoutOf(n.anchor)
		from := scout.state.place
		now, err := f.locateWithin(ctx, scout)
		if scout.state.gone == errRemoved {
			f.nodes.locked(func() { n.anchor.state.vacated = from })
		}
		ownSave := scout.state.gone == errOverwritten && scout.state.path == n.target.path && n.target.live
		if !ownSave && !now.meets(n.target) {
			return err
		}
		if err := n.lockWithin(ctx); err != nil {
			return err
		}
	}
	defer n.mu.Unlock()
	_, err := f.locateWithin(ctx, n.anchor)
	return err
}

// keepsNode has n, which a lookup has claimed, catch up with s. It reports false if n's writers have gone, or its entry has.
func (f *fileSystem) keepsNode(ctx context.Context, n *node, s sighting) (bool, error) {
	current := false
	f.nodes.locked(func() {
		current = n.is(s)
		if current && !n.state.pending() {
			n.confirm(s)
		}
	})
	if current {
		return true, nil
	}
	if err := n.lockWithin(ctx); err != nil {
		return false, err
	}
	defer n.mu.Unlock()
	at := f.nodes.stateOf(n)
	switch {
	case at.writers == 0 || at.gone != nil:
		return false, nil
	case s.seen < at.attached:
		return true, nil
	case !at.sameEntry(s):
		return false, nil
	}
	f.catchUp(n, s)
	return true, nil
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

// noteSeeker records by which name a thread has looked n up. It runs under the table's lock.
func (n *node) noteSeeker(thread uint32, name kernelName) {
	if len(n.formerNames) == 0 || n.known != name || thread == 0 { // All threads that the mount cannot name are 0.
		delete(n.seekers, thread)
		return
	}
	if n.seekers == nil || len(n.seekers) >= maxMisled {
		n.seekers = map[uint32]bool{}
	}
	n.seekers[thread] = true
}

// cameBy reports whether a thread that opens n is sure to have used no other name. An open does not say, but the lookup before it does,
// unless the kernel remembers a name of n. It runs under the table's lock.
func (f *fileSystem) cameBy(thread uint32, n *node, name kernelName) bool {
	if len(n.formerNames) == 0 {
		return true
	}
	const slack = time.Second // The kernel counts from when it has the answer.
	looksUp := f.seesCallers || time.Since(n.remembered) > slack
	return looksUp && n.known == name && n.seekers[thread]
}

// writtenTwins returns the nodes being written that may, by the stamps, be the same entry as n, which nobody writes. It runs under the table's lock.
// The lookup that gave n has ruled out those that there were then, so most often there are none.
func (t *table) writtenTwins(n *node) (twins []*node) {
	own := &n.state
	if own.writers > 0 || own.gone != nil {
		return nil
	}
	for other := range t.writing {
		at := &other.state
		if at.hasLeft() || at.withdrawn || at.pending() {
			continue
		}
		if at.path == own.path || at.mayHaveBecome(own.sighting) || own.mayHaveBecome(at.sighting) {
			twins = append(twins, other)
		}
	}
	return twins
}

// admitWriter has n count as being written from the start of an open, unless another node may be its twin. Then the open is to look its file up again.
// Linux does that only once, and not at all for a path in /proc/PID/fd, so a last attempt is refused only if a server shows a twin.
// It runs under n's mu. Call countWriter before that is released.
func (f *fileSystem) admitWriter(n *node, last bool) (admitted bool, err error) {
	var twins []*node
	f.nodes.locked(func() {
		twins = f.nodes.writtenTwins(n)
		admitted = last || len(twins) == 0
		if admitted {
			f.nodes.writing[n] = true
		}
	})
	if !admitted || len(twins) == 0 {
		return admitted, nil
	}
	own, err := f.locate(n)
	if f.nodes.stateOf(n).gone != nil {
		return true, nil
	}
	if err != nil {
		return false, err
	}
	for _, twin := range twins {
		now, err := f.locate(f.scoutOf(twin))
		if api.CodeOf(err).Transient() {
			return false, err
		}
		if now.meets(own) {
			return false, nil
		}
	}
	return true, nil
}

// scoutOf returns a copy of n that can be located without n's mu. Only under that can n tell its own save from another's.
func (f *fileSystem) scoutOf(n *node) *node {
	scout := &node{state: f.nodes.stateOf(n)}
	scout.findable.Store(n.findable.Load())
	return scout
}
