package btree

import (
	"errors"
	"iter"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/codec"
)

// placeholderTag stands in place of a node's height.
const placeholderTag = 0x82

// Placeholder is an Unknown node as it is stored. It says where the keys that it stands for can be looked up, if the
// block that a replay lacked comes back. It is also the error of every read or edit that comes to it.
type Placeholder struct {
	Version      uint64 // A replay of the log up to this version has the keys.
	Path         string // There they are in the tree at this path.
	From, Before string // They are at least From, and less than Before unless that is empty.
}

func (p *Placeholder) Error() string { return p.Unwrap().Error() }

// Unwrap names no path, since the tree may have been moved out of a place that its reader may not know of.
func (p *Placeholder) Unwrap() error {
	return api.Errorf(api.Code_CORRUPT, "", "what was written here up to version %d needed a damaged or missing block", p.Version)
}

// Overlaps reports whether a loss may be of keys that p stands for.
func (p *Placeholder) Overlaps(l Loss) bool {
	return (p.Before == "" || l.From < p.Before) && (l.Before == "" || p.From < l.Before)
}

// AsPlaceholder returns the Placeholder that has caused an error, or nil.
func AsPlaceholder(err error) *Placeholder {
	p, _ := errors.AsType[*Placeholder](err)
	return p
}

func (p *Placeholder) append(b []byte) []byte {
	b = codec.AppendString(codec.AppendUint(append(b, placeholderTag), p.Version), p.Path)
	return codec.AppendString(codec.AppendString(b, p.From), p.Before)
}

func decodePlaceholder(in *codec.Reader) *Placeholder {
	return &Placeholder{Version: in.Uint(), Path: in.Text(), From: in.Text(), Before: in.Text()}
}

// DirtyNode is a leaf, or an Unknown node, that is in no block.
type DirtyNode[V any] struct {
	Node[V]
	Tree         Tree[V]
	Unknown      bool
	From, Before string // These bound its keys, as in a Placeholder.
}

// DirtyLeaves yields those of t. It loads nothing.
func (t Tree[V]) DirtyLeaves() iter.Seq[DirtyNode[V]] {
	return func(yield func(DirtyNode[V]) bool) { t.dirtyLeaves("", "", yield) }
}

func (t Tree[V]) dirtyLeaves(from, before string, yield func(DirtyNode[V]) bool) bool {
	n := t.node
	if n == nil {
		return true
	}
	if n.unknown != nil && len(n.keys) == 1 {
		from, before = n.keys[0].Text, n.keys[0].Text+"\x00"
	}
	if n.unknown != nil || n.height == 0 {
		return yield(DirtyNode[V]{Node[V]{Keys: n.keys, Values: n.values}, t, n.unknown != nil, from, before})
	}
	for i, child := range n.children {
		childFrom, childBefore := n.boundsOf(i, from, before)
		if !child.dirtyLeaves(childFrom, childBefore, yield) {
			return false
		}
	}
	return n.insertBuffer == nil || n.insertBuffer.fresh.dirtyLeaves(from, before, yield)
}

// boundsOf returns the bounds of a child's keys, given those of n. Those are all that is known of a loose leaf.
func (n *node[V]) boundsOf(child int, from, before string) (string, string) {
	if child > 0 && child < len(n.keys) {
		from = n.keys[child].Text
	}
	if child+1 < len(n.keys) {
		before = n.keys[child+1].Text
	}
	return from, before
}
