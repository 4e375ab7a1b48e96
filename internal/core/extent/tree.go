package extent

import (
	"iter"
	"sync/atomic"

	"github.com/coppicefs/coppice/internal/core/block"
)

// Tree is a sequence of extents. Its root is either in memory or in a block. The zero Tree is empty.
type Tree struct {
	Size uint64
	Node *Node
	Ref  *block.Ref
}

// Node is a leaf, which has extents, or an inner node, which has children. Nobody may change it.
type Node struct {
	Height   uint8 // A leaf's is 0.
	Extents  []Extent
	Children []Tree

	size         uint64
	checkpointed atomic.Pointer[block.Ref] // A checkpoint writes a node once, however many clones share it.
}

// Tree returns the tree whose root is n.
func (n *Node) Tree() Tree { return Tree{Size: n.size, Node: n} }

// Walk visits the part of t that is in memory: its extents, and the subtrees that are in blocks.
func (t Tree) Walk(extent func(Extent), stored func(Tree)) {
	if t.Ref != nil {
		stored(t)
	}
	if t.Node == nil {
		return
	}
	for _, x := range t.Node.Extents {
		extent(x)
	}
	for _, child := range t.Node.Children {
		child.Walk(extent, stored)
	}
}

// Reader reads trees from one Source, and derives new ones from them.
type Reader struct {
	Source block.Source
	Fanout int // This is the number of children of a full node, and at least 4. Readers accept any number.
}

// Root returns the root node of a tree that is not empty.
func (r Reader) Root(t Tree) (*Node, error) {
	if t.Node != nil {
		return t.Node, nil
	}
	value, err := r.Source.Load(t.Ref, DecodeBlock)
	if err != nil {
		return nil, err
	}
	n, ok := value.(*Node)
	if !ok || n.size != t.Size {
		return nil, t.Ref.Corrupt("it is not the list of extents that its parent describes")
	}
	return n, nil
}

// Range yields the extents that make up the bytes of t from start up to end. The first and last are cut to fit.
func (r Reader) Range(t Tree, start, end uint64) iter.Seq2[Extent, error] {
	return func(yield func(Extent, error) bool) { r.scan(t, start, min(end, t.Size), yield) }
}

// scan reports whether its caller should go on.
func (r Reader) scan(t Tree, start, end uint64, yield func(Extent, error) bool) bool {
	if start >= end {
		return true
	}
	n, err := r.Root(t)
	if err != nil {
		yield(Extent{}, err)
		return false
	}
	var at uint64
	for _, x := range n.Extents {
		from, to := overlap(start, end, at, x.Size)
		if from < to && !yield(x.slice(from, to), nil) {
			return false
		}
		at += x.Size
	}
	for _, child := range n.Children {
		from, to := overlap(start, end, at, child.Size)
		if !r.scan(child, from, to, yield) {
			return false
		}
		at += child.Size
	}
	return true
}

// overlap returns the part of a range that lies within an item of some size at an offset, counted from the item's start.
func overlap(start, end, at, size uint64) (from, to uint64) {
	return min(max(start, at)-at, size), min(max(end, at)-at, size)
}
