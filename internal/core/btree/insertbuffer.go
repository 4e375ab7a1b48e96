package btree

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/coppicefs/coppice/internal/core/codec"
)

// insertBuffer lets a leaf parent, a node just above the leaves, take a new key without
// reading or rewriting any leaf. In a plain B+tree, keys scattered over a huge
// tree cost a leaf each, and at 100,000 a second every checkpoint rewrites it all.
//
// A buffered leaf parent has a fingerprint of every key beneath it, by which it knows a new one.
// New keys gather in fresh, whose leaves the next checkpoint adds to the leaf parent's children.
// They are loose: they come after the children that have keys, and each may hold
// any key of the leaf parent's range. When there are too many, a checkpoint compacts the leaf parent.
//
// A key is still in exactly one leaf, where it is changed or deleted. So nothing
// shadows anything, and whoever only wants every value can ignore all this.
//
// Edits leave the leaf parent's keys and fingerprints alone, and never split it. A leaf that
// they empty keeps its place until the next checkpoint.
type insertBuffer[V any] struct {
	fingerprints []string // for each child, those of at least its keys; empty if unknown
	fresh        Tree[V]  // all dirty
	ownsChildren bool
	newcomer     string // the last key that no child had, since a Put follows each Slot

	compacted atomic.Pointer[node[V]] // lets a checkpoint compact a root once, however often it comes to it
}

const fingerprintSize = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum need not resist forgery: a collision costs one needless read.
func checksum(key string) uint32 { return crc32.Checksum(codec.View(key), castagnoli) }

// Fingerprints returns what a leaf parent records of a leaf with these keys.
func Fingerprints(keys []Key) string {
	b := make([]byte, 0, fingerprintSize*len(keys))
	for _, key := range keys {
		b = binary.BigEndian.AppendUint32(b, checksum(key.Text))
	}
	return codec.Freeze(b)
}

// suspects yields the children of a buffered leaf parent that may hold key. For a new key there is hardly ever one.
// Ordered is the one child that is not loose to be considered.
func (n *node[V]) suspects(key string, ordered int) iter.Seq[int] {
	return func(yield func(int) bool) {
		var mark [fingerprintSize]byte
		binary.BigEndian.PutUint32(mark[:], checksum(key))
		for i := ordered; i < len(n.children); i = max(i+1, len(n.keys)) {
			fingerprints := n.insertBuffer.fingerprints[i]
			if (fingerprints == "" || strings.Contains(fingerprints, string(mark[:]))) && !yield(i) {
				return
			}
		}
	}
}

// heir returns the child that will have the range of this one after the next checkpoint, which drops the leaves that are empty.
// An edit is replayed on that checkpoint, and looks in the heir then. So it must now: if that is damaged, the edit could not be replayed.
func (n *node[V]) heir(child int) int {
	for i := child; i >= 0; i-- {
		if !n.children[i].Empty() {
			return i
		}
	}
	for i := child + 1; i < len(n.keys); i++ {
		if !n.children[i].Empty() {
			return i
		}
	}
	return child
}

// getBuffered is Get, from a buffered leaf parent.
func (r Reader[V]) getBuffered(n *node[V], key string) (value V, found bool, err error) {
	for i := range n.suspects(key, n.childFor(key)) {
		if value, found, err = r.Get(n.children[i], key); found || err != nil {
			return value, found, err
		}
	}
	return r.Get(n.insertBuffer.fresh, key)
}

// holder returns the part of a thawed, buffered leaf parent that has key, or is to have it.
func (e *Editor[V]) holder(n *node[V], key string) (*Tree[V], error) {
	if key == n.insertBuffer.newcomer && key != "" {
		return &n.insertBuffer.fresh, nil
	}
	ordered := n.childFor(key)
	if !e.Replaying {
		ordered = n.heir(ordered)
	}
	for i := range n.suspects(key, ordered) {
		if !n.insertBuffer.ownsChildren {
			n.children, n.insertBuffer.ownsChildren = slices.Clone(n.children), true
		}
		if slot, err := e.Slot(&n.children[i], key); slot != nil || err != nil {
			return &n.children[i], err
		}
	}
	n.insertBuffer.newcomer = key
	return &n.insertBuffer.fresh, nil
}

// deleteBuffered takes the leaf parent's keys away with the last that is beneath it.
func (e *Editor[V]) deleteBuffered(n *node[V], key string) error {
	t, err := e.holder(n, key)
	if err != nil {
		return err
	}
	if err = e.Delete(t, key); t.Empty() && len(n.leaves()) == 0 {
		n.keys = nil
	}
	return err
}

// leaves returns all the leaves of a buffered leaf parent.
func (n *node[V]) leaves() []Tree[V] { return n.leavesFrom(0) }

func (n *node[V]) leavesFrom(child int) []Tree[V] {
	leaves := appendLeaves(slices.Clone(n.children[child:]), n.insertBuffer.fresh)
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

// uncompacted reports whether the children of n, taken in order, fail to give its keys in order.
func (n *node[V]) uncompacted() bool {
	return n.insertBuffer != nil && (len(n.children) > len(n.keys) || !n.insertBuffer.fresh.Empty() || slices.ContainsFunc(n.children, Tree[V].Empty))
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
