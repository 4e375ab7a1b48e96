//go:build linux

package mount

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
)

// maxListedNodes keeps a listing of a huge tree from making a node for every entry, when none may ever be used.
const maxListedNodes = 1 << 18

// table holds the nodes that the kernel has not forgotten, so the kernel's
// cache of inodes is its bound. Its lock is never held over a wait.
type table struct {
	mu      sync.Mutex
	nodes   map[uint64]*node
	lastID  uint64
	writing map[*node]bool // the nodes that are open for writing, or being opened so
}

func newTable(root sighting) *table {
	n := &node{id: fuse.FUSE_ROOT_ID, ino: fuse.FUSE_ROOT_ID, lookups: 1, state: state{sighting: root}}
	return &table{nodes: map[uint64]*node{n.id: n}, lastID: n.id, writing: map[*node]bool{}}
}

// locked runs change under the table's lock.
func (t *table) locked(change func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	change()
}

func (t *table) get(id uint64) (n *node) {
	t.locked(func() { n = t.nodes[id] })
	return n
}

func (t *table) stateOf(n *node) (s state) {
	t.locked(func() { s = n.state })
	return s
}

// child returns the node last known by that name in dir, or nil.
func (t *table) child(dir *node, name string) (n *node) {
	t.locked(func() { n = dir.children[name] })
	return n
}

// shrunkSince reports whether dir has lost a child that a read which began at that time may still show.
func (t *table) shrunkSince(dir *node, began time.Time) (shrunk bool) {
	t.locked(func() { shrunk = !dir.shrunk.Before(began) })
	return shrunk
}

// recognise counts a lookup of the node that s shows, if there is one already.
// If not, it returns as rival whichever other node holds the name.
func (t *table) recognise(dir *node, name string, s sighting) (n, rival *node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n = dir.children[name]
	if n == nil || !n.is(s) {
		return nil, n
	}
	if !n.state.pending() {
		n.confirm(s)
	}
	n.lookups++
	return n, nil
}

// adopt is recognise that overrules a rival. It returns nil if s shows nothing.
func (t *table) adopt(dir *node, name string, s sighting) *node {
	t.mu.Lock()
	defer t.mu.Unlock()
	var rival *node
	n := dir.children[name]
	if n != nil && !n.is(s) {
		rival = n
		rival.unlink()
		n = nil
	}
	if n == nil && s.saved.mode != 0 {
		n = t.add(dir, name, s)
		if rival != nil && rival.state.sameEntry(s) {
			n.ino = rival.ino
		}
	}
	if n != nil {
		n.lookups++
	}
	return n
}

// adoptUnrivalled is adopt, but returns nil rather than overrule a rival or pass over a moved file that is being written, which only a lookup may do.
// Nor does it grow the table beyond maxListedNodes.
func (t *table) adoptUnrivalled(dir *node, name string, s sighting) *node {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.lacksWriter(dir, name, s) {
		return nil
	}
	n := dir.children[name]
	if n == nil && len(t.nodes) < maxListedNodes {
		n = t.add(dir, name, s)
	}
	if n == nil || !n.is(s) {
		return nil
	}
	n.lookups++
	return n
}

func (t *table) forget(id, lookups uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := t.nodes[id]
	if n == nil || id == fuse.FUSE_ROOT_ID {
		return
	}
	if n.lookups -= lookups; n.lookups == 0 {
		n.unlink()
		delete(t.nodes, id)
	}
}

// pendingIn returns the files that have been created in dir or a twin of it, and not yet saved.
func (t *table) pendingIn(dir *node) map[string]*node {
	t.mu.Lock()
	defer t.mu.Unlock()
	pending := map[string]*node{}
	for n := range t.writing {
		in := n.state.parent
		if !n.state.pending() || in.children[n.state.name] != n {
			continue
		}
		if in == dir || in.state.gone == nil && in.state.path == dir.state.path && in.state.since() == dir.state.since() {
			pending[n.state.name] = n
		}
	}
	return pending
}

// countWriter returns how many handles have n open for writing, after the change.
func (t *table) countWriter(n *node, delta int) (writers int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n.state.writers += delta
	t.writing[n] = true
	if n.state.writers == 0 {
		delete(t.writing, n)
	}
	return n.state.writers
}

func (t *table) beingWritten() (nodes []*node) {
	t.locked(func() { nodes = slices.Collect(maps.Keys(t.writing)) })
	return nodes
}

// addPending makes the node of a new file, and counts a lookup of it.
func (t *table) addPending(dir *node, name string, a attrs) *node {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := t.add(dir, name, sighting{place: place{path: api.Join(dir.state.path, name)}, saved: a})
	n.ino, n.lookups, n.state.unsaved = inodeNumber(n.state.path, -n.id), 1, &edits{mtime: a.mtime}
	return n
}

func (t *table) add(dir *node, name string, s sighting) *node {
	t.lastID++
	n := &node{id: t.lastID, ino: inodeNumber(s.path, s.since()), state: state{sighting: s, body: s.place}}
	t.nodes[n.id] = n
	n.link(dir, name)
	return n
}
