package btree

import (
	"slices"

	"github.com/coppicefs/coppice/internal/core/block"
)

// Loss is a damaged node, a Placeholder or, if it has no Ref, an Unknown one. Its keys were at least From, and less than Before unless that is empty.
type Loss struct {
	Ref          *block.Ref
	From, Before string
	Placeholder  *Placeholder
}

// A Rescuer is a Source that may yield blocks which the store has lost. Prune has those nodes written anew.
type Rescuer interface {
	// Rescued reports whether the block that has just been loaded is such a one.
	Rescued(*block.Ref) bool
}

// Prune returns t without its damaged nodes and all that is beneath them. It reads the whole tree, in memory
// that grows only with its height and the losses, and calls kept with each value that stays, in no order.
func (r Reader[V]) Prune(t Tree[V], kept func(V)) (Tree[V], []Loss, error) {
	p := pruner[V]{Reader: r, kept: kept}
	t, err := p.prune(t, "", "")
	return t, p.losses, err
}

type pruner[V any] struct {
	Reader[V]
	kept   func(V)
	losses []Loss
}

func (p *pruner[V]) prune(t Tree[V], from, before string) (Tree[V], error) {
	if t.Empty() {
		return t, nil
	}
	n, err := p.load(t)
	if stored := AsPlaceholder(err); stored != nil && !t.Dirty() {
		p.losses = append(p.losses, Loss{t.ref, stored.From, stored.Before, stored})
		return Tree[V]{}, nil
	}
	if err != nil && t.Dirty() && len(n.keys) == 1 {
		from = n.keys[0].Text
		before = from + "\x00"
	}
	if err != nil && (t.Dirty() || t.ref.Blamed(err)) {
		p.losses = append(p.losses, Loss{Ref: t.ref, From: from, Before: before})
		return Tree[V]{}, nil
	}
	if err != nil {
		return t, err
	}
	rescuer, ok := p.Source.(Rescuer)
	rescued := ok && t.node == nil && rescuer.Rescued(t.ref)
	for _, value := range n.values {
		p.kept(value)
	}
	if n.insertBuffer != nil {
		if _, err := p.prune(n.insertBuffer.fresh, from, before); err != nil { // It is all in memory, so nothing of it is lost.
			return t, err
		}
	}
	p.Prefetch(n.children)
	children := make([]Tree[V], len(n.children))
	for i, child := range n.children {
		childFrom, childBefore := n.boundsOf(i, from, before)
		children[i], err = p.prune(child, childFrom, childBefore)
		if err != nil {
			return t, err
		}
	}
	if rescued && n.height == 0 {
		return Tree[V]{node: &node[V]{keys: n.keys, values: slices.Clone(n.values)}}, nil
	}
	if !rescued && slices.Equal(children, n.children) {
		return t, nil
	}
	return n.withChildren(children), nil
}

// withChildren returns a tree like n with other children, of which any may be empty.
func (n *node[V]) withChildren(children []Tree[V]) Tree[V] {
	if old := n.insertBuffer; old != nil {
		// Here an empty leaf keeps its place, as after a delete.
		parent := &node[V]{keys: n.keys, children: children, height: 1, insertBuffer: &insertBuffer[V]{fingerprints: old.fingerprints, fresh: old.fresh}}
		if len(parent.leaves()) == 0 {
			return Tree[V]{}
		}
		return Tree[V]{node: parent}
	}
	parent := &node[V]{height: n.height}
	for i, child := range children {
		if !child.Empty() {
			parent.keys = append(parent.keys, n.keys[i])
			parent.children = append(parent.children, child)
		}
	}
	if len(parent.children) == 0 {
		return Tree[V]{}
	}
	return Tree[V]{node: parent}
}
