// Package btree is a copy-on-write B+tree whose nodes are blocks.
//
// A Tree is a small value that links to its root node. Each link is either
// checkpointed (a block.Ref, loaded on demand) or dirty (a node that exists in memory
// only). An edit makes the nodes on its path dirty; a Checkpointer writes the dirty
// ones out. No Tree that has been shared is ever changed, so readers need no locks.
//
// Invariants:
//   - Every node holds at least one key, unless it is Unknown or waits for a Sweeper, and all leaves are at the same depth.
//   - An edit loads only the nodes on the path to its key. That is why nodes
//     split during edits but merge during checkpoints: merging needs a neighbour,
//     and an edit must not wait for a block that its caller could not foresee.
//   - A key is in one leaf. That is the one its order gives, or a loose one beside it: see insertBuffer.
//   - A node changes in place only while the Editor that made it still owns it.
package btree

import (
	"iter"
	"sync/atomic"

	"github.com/coppicefs/coppice/internal/core/block"
)

// Tree maps strings to values, in key order. The zero Tree is empty.
type Tree[V any] struct {
	node  *node[V]
	ref   *block.Ref
	count uint64 // With ref, and unless this is a root: the sum of Format.Count over the values beneath.
}

// At returns the checkpointed tree whose root is ref; nil gives the empty tree.
func At[V any](ref *block.Ref) Tree[V] { return Tree[V]{ref: ref} }

// Ref returns the root block of a checkpointed tree, and nil for an empty or dirty one.
func (t Tree[V]) Ref() *block.Ref { return t.ref }

// Empty reports whether t has no keys.
func (t Tree[V]) Empty() bool { return t.node == nil && t.ref == nil }

// Dirty reports whether t has nodes that are not in any block.
func (t Tree[V]) Dirty() bool { return t.node != nil }

// Share notes that t is now held in two places, so that a copy of its root no longer takes the place of that root in memory.
// Whoever copies such a node passes that on to the nodes beneath it. Only Editor.Copying depends on it.
func (t Tree[V]) Share() {
	if t.node != nil {
		t.node.shared.Store(true)
	}
}

// Same reports whether t and u are certainly equal, without loading either.
func (t Tree[V]) Same(u Tree[V]) bool {
	return t == u || t.ref != nil && u.ref != nil && t.ref.Hash == u.ref.Hash
}

// node is a leaf, with a value for each key, or an inner node, with a child
// for each key. Child i holds the keys from keys[i] up to keys[i+1], except
// that the first child has no lower bound.
type node[V any] struct {
	keys         []Key
	values       []V
	children     []Tree[V]
	insertBuffer *insertBuffer[V] // of some nodes of height 1, which may then have more children than keys
	height       uint8            // 0 for a leaf
	ownsKeys     bool             // most edits leave the keys alone, so copies share them until one does not
	shared       atomic.Bool      // See Tree.Share.
	owner        Owner
	unknown      error                   // If it is set, the node has only a height, and a key if it stands for just one. See Unknown.
	checkpointed atomic.Pointer[Tree[V]] // lets a checkpoint write a node once, however many clones share it
}

func (n *node[V]) childFor(key string) int {
	i, found := search(n.keys[1:], key)
	if found {
		return i + 1
	}
	return i
}

// Reader reads trees of one Format from one Source.
type Reader[V any] struct {
	Format *Format[V]
	Source block.Source
}

func (r Reader[V]) load(t Tree[V]) (*node[V], error) {
	if t.node != nil {
		return t.node, t.node.unknown
	}
	v, err := r.Source.Load(t.ref, r.Format.decode)
	if err != nil {
		return nil, err
	}
	n, ok := v.(*node[V])
	if !ok {
		return nil, t.ref.Corrupt("not a node of this tree")
	}
	return n, n.unknown
}

// Get returns the value of key.
func (r Reader[V]) Get(t Tree[V], key string) (value V, found bool, err error) {
	for !t.Empty() {
		n, err := r.load(t)
		if err != nil {
			return value, false, err
		}
		if n.insertBuffer != nil {
			return r.getBuffered(n, key)
		}
		if n.height > 0 {
			t = n.children[n.childFor(key)]
			continue
		}
		if i, found := search(n.keys, key); found {
			return n.values[i], true, nil
		}
		break
	}
	return value, false, nil
}

// GetDirty is Get, but finds only what is in a dirty leaf. So it loads nothing.
func (t Tree[V]) GetDirty(key string) (value V, found bool) {
	n := t.node
	switch {
	case n == nil || n.unknown != nil:
		return value, false
	case n.insertBuffer != nil:
		for i := n.childFor(key); i < len(n.children); i = max(i+1, len(n.keys)) { // Few of them are dirty.
			if value, found = n.children[i].GetDirty(key); found {
				return value, true
			}
		}
		return n.insertBuffer.fresh.GetDirty(key)
	case n.height > 0:
		return n.children[n.childFor(key)].GetDirty(key)
	}
	i, found := search(n.keys, key)
	if !found {
		return value, false
	}
	return n.values[i], true
}

// Prefetch hints that the roots of these trees will be read soon.
func (r Reader[V]) Prefetch(trees []Tree[V]) {
	var refs []*block.Ref
	for _, t := range trees {
		if t.ref != nil {
			refs = append(refs, t.ref)
		}
	}
	if len(refs) > 0 {
		r.Source.Prefetch(refs, r.Format.decode)
	}
}

// Node is one node as a tracer sees it: a leaf's values, or an inner node's children.
type Node[V any] struct {
	Keys         []Key
	Values       []V
	Children     []Tree[V] // any beyond the last key are loose leaves, which may hold any key of the node's range
	Fingerprints []string  // of a checkpointed, buffered leaf parent: those of each child's keys, or empty
}

// Root returns the root node of a tree that is not empty. It must not be changed.
func (r Reader[V]) Root(t Tree[V]) (Node[V], error) {
	n, err := r.load(t)
	switch {
	case err != nil:
		return Node[V]{}, err
	case n.insertBuffer == nil:
		return Node[V]{n.keys, n.values, n.children, nil}, nil
	case t.Dirty():
		return Node[V]{Children: n.leaves()}, nil
	}
	return Node[V]{n.keys, nil, n.children, n.insertBuffer.fingerprints}, nil
}

// InMemory yields the nodes of t that are in no block. It loads nothing.
func (t Tree[V]) InMemory() iter.Seq[Node[V]] {
	return func(yield func(Node[V]) bool) {
		for left := []Tree[V]{t}; len(left) > 0; {
			next := left[len(left)-1]
			left = left[:len(left)-1]
			if !next.Dirty() {
				continue
			}
			node, _ := Reader[V]{}.Root(next) // An unknown node holds nothing.
			if !yield(node) {
				return
			}
			left = append(left, node.Children...)
		}
	}
}
