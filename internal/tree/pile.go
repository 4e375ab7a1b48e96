package tree

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/coppicefs/coppice/internal/wire"
)

// pile is what lets a twig, a node just above the leaves, take a new key without
// reading or rewriting any leaf. In a plain B+tree, keys scattered over a huge
// tree cost a leaf each, and at 100,000 a second every fold rewrites it all.
//
// Such a twig has a print of every key beneath it, by which it knows a new one.
// New keys gather in fresh, whose leaves the next fold adds to the twig's children.
// They are loose: they come after the children that have keys, and each may hold
// any key of the twig's range. When there are too many, a fold tidies the twig.
//
// A key is still in exactly one leaf, where it is changed or deleted. So nothing
// shadows anything, and whoever only wants every value can ignore all this.
//
// Edits leave the twig's keys and prints alone, and never split it. A leaf that
// they empty keeps its place until the next fold.
type pile[V any] struct {
	prints       []string // for each child, those of at least its keys; empty if unknown
	fresh        Tree[V]  // all dirty
	ownsChildren bool
	newcomer     string // the last key that no child had, since a Put follows each Slot

	tidied atomic.Pointer[node[V]] // lets a fold tidy a root once, however often it comes to it
}

const printSize = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum need not resist forgery: a collision costs one needless read.
func checksum(key string) uint32 { return crc32.Checksum(wire.View(key), castagnoli) }

// Prints returns what a twig records of a leaf with these keys.
func Prints(keys []Key) string {
	b := make([]byte, 0, printSize*len(keys))
	for _, key := range keys {
		b = binary.BigEndian.AppendUint32(b, checksum(key.Text))
	}
	return wire.Freeze(b)
}

// suspects yields the children of a piled twig that may hold key. For a new key there is hardly ever one.
func (n *node[V]) suspects(key string) iter.Seq[int] {
	return func(yield func(int) bool) {
		var mark [printSize]byte
		binary.BigEndian.PutUint32(mark[:], checksum(key))
		for i := n.childFor(key); i < len(n.children); i = max(i+1, len(n.keys)) {
			prints := n.pile.prints[i]
			if (prints == "" || strings.Contains(prints, string(mark[:]))) && !yield(i) {
				return
			}
		}
	}
}

// getPiled is Get, from a piled twig.
func (r Reader[V]) getPiled(n *node[V], key string) (value V, found bool, err error) {
	for i := range n.suspects(key) {
		if value, found, err = r.Get(n.children[i], key); found || err != nil {
			return value, found, err
		}
	}
	return r.Get(n.pile.fresh, key)
}

// holder returns the part of a thawed, piled twig that has key, or is to have it.
func (e *Editor[V]) holder(n *node[V], key string) (*Tree[V], error) {
	if key == n.pile.newcomer && key != "" {
		return &n.pile.fresh, nil
	}
	for i := range n.suspects(key) {
		if !n.pile.ownsChildren {
			n.children, n.pile.ownsChildren = slices.Clone(n.children), true
		}
		if slot, err := e.Slot(&n.children[i], key); slot != nil || err != nil {
			return &n.children[i], err
		}
	}
	n.pile.newcomer = key
	return &n.pile.fresh, nil
}

// deletePiled takes the twig's keys away with the last that is beneath it.
func (e *Editor[V]) deletePiled(n *node[V], key string) error {
	t, err := e.holder(n, key)
	if err != nil {
		return err
	}
	if err = e.Delete(t, key); t.Empty() && len(n.leaves()) == 0 {
		n.keys = nil
	}
	return err
}

// leaves returns all the leaves of a piled twig.
func (n *node[V]) leaves() []Tree[V] { return n.leavesFrom(0) }

func (n *node[V]) leavesFrom(child int) []Tree[V] {
	leaves := appendLeaves(slices.Clone(n.children[child:]), n.pile.fresh)
	return slices.DeleteFunc(leaves, Tree[V].Empty)
}

// appendLeaves takes a tree that is all dirty.
func appendLeaves[V any](leaves []Tree[V], t Tree[V]) []Tree[V] {
	if t.Empty() {
		return leaves
	}
	if t.node.height == 0 {
		return append(leaves, t)
	}
	for _, child := range t.node.children {
		leaves = appendLeaves(leaves, child)
	}
	return leaves
}

// untidy reports whether the children of n, taken in order, fail to give its keys in order.
func (n *node[V]) untidy() bool {
	return n.pile != nil && (len(n.children) > len(n.keys) || !n.pile.fresh.Empty() || slices.ContainsFunc(n.children, Tree[V].Empty))
}

// gather returns one leaf, of any size, with all that these hold.
func (r Reader[V]) gather(leaves []Tree[V]) (*node[V], error) {
	type pair struct {
		key   Key
		value *V
	}
	r.Prefetch(leaves)
	pairs := make([]pair, 0, len(leaves)*r.Format.Fanout)
	for _, t := range leaves {
		leaf, err := r.load(t)
		if err != nil {
			return nil, err
		}
		for i := range leaf.values {
			pairs = append(pairs, pair{leaf.keys[i], &leaf.values[i]})
		}
	}
	slices.SortFunc(pairs, func(a, b pair) int { return a.key.compare(b.key) })
	all := &node[V]{keys: make([]Key, len(pairs)), values: make([]V, len(pairs))}
	for i, p := range pairs {
		all.keys[i], all.values[i] = p.key, *p.value
	}
	return all, nil
}
