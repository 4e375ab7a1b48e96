//go:build linux

package mount

// A file that another client has moved gets a second node under its new name, for the reason that kernelName gives.
// Each node has its own pages, so all opens of the file should meet on the first. The open of the second is therefore
// refused with ESTALE. Linux walks the path once more, and that thread alone is given the first node:
//
//	LOOKUP new → second    OPEN → ESTALE    LOOKUP new → first    OPEN: the first node takes the name
//
// A rename from the old name to the new must never find one node under both. It keeps the new name's directory locked
// over its two lookups, and Linux needs that lock to give the name another inode. So by the last step, every rename
// that found the file under its old name has ended. That does not hold if the directory has two nodes, with a lock each.

import (
	"fmt"
	"slices"
	"syscall"
)

var errSecondInode = fmt.Errorf("it is open through another inode: %w", syscall.ESTALE)

// rejoining is an open that is being led to the first node of a file, by its new name in a directory.
type rejoining struct {
	first, dir *node
	name       string
}

// rejoin comes before the open of n, whose file a thread has found in s. Last is that thread's find before the open.
func (f *fileNames) rejoin(n *node, s sight, thread uint32, last lastFind) error {
	t := f.table
	t.mu.Lock()
	defer t.mu.Unlock()
	if r := last.rejoining; r != nil && r.first == n {
		t.setName(n, r.dir, r.name)
	}
	dir := t.nodes[n.parent]
	if !last.mayWalkAgain() || thread == 0 || s.Entry == nil || dir == nil || len(n.handles) > 0 || t.names[n.name] != n || n.outdated {
		return nil
	}
	i := slices.IndexFunc(t.open[n.id], func(first *node) bool {
		return first.name != n.name && first.file == n.file && first.standsForMoved(s, attrsOf(s.Entry, f.owner))
	})
	if i < 0 || t.nodesOf(dir.id) > 1 {
		return nil
	}
	t.setFind(thread, lastFind{sight: s, refused: true, rejoining: &rejoining{t.open[n.id][i], dir, n.name.name}})
	return errSecondInode
}

// standsForMoved is standsFor, but for the change time that a move has set.
func (n *node) standsForMoved(s sight, a attrs) bool {
	a.ctime = n.attrs.ctime
	return n.gone == nil && n.standsFor(s, a)
}

// nodesOf counts the nodes of an entry. It looks at all, so it is only for what is rare.
func (t *table) nodesOf(id entryID) (count int) {
	for _, n := range t.nodes {
		if n.id == id {
			count++
		}
	}
	return count
}

// adoptFor is adopt for a thread's lookup. It runs under the table's mutex.
func (f *fileNames) adoptFor(thread uint32, dir *node, name string, s sight, a attrs) *node {
	t := f.table
	r := t.finds[thread].rejoining
	if r == nil || r.dir != dir || r.name != name || r.first.lookups == 0 || !r.first.standsForMoved(s, a) {
		return f.adopt(dir, name, s, a)
	}
	r.first.learn(s, a)
	t.countLookup(r.first)
	return r.first
}
