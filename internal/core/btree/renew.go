package btree

import "github.com/coppicefs/coppice/internal/core/block"

// DirtyNodes returns how many nodes a checkpoint of t would write. The tree must have no insert buffers.
func (t Tree[V]) DirtyNodes() int {
	if t.node == nil {
		return 0
	}
	count := 1
	for _, child := range t.node.children {
		count += child.DirtyNodes()
	}
	return count
}

// Renewal is a pass over a tree that makes its old nodes dirty, a few at a time, so that checkpoints move them to new packs.
// The tree may be edited between the steps, and must have no insert buffers.
//
// The invariant is that a node in a pack from before Start holds no key below Next. Edits keep that true, since they change no stored node.
type Renewal struct {
	Start uint64 // Nodes in packs with a lower number are old.
	Next  string
}

// Renew takes a pass on by about budget leaves, and reports whether t has no old node left.
// At a node that cannot be read it stops, and keeps what it has done.
func (e *Editor[V]) Renew(t *Tree[V], pass *Renewal, budget int) (done bool) {
	return t.Empty() || e.renew(t, pass, &budget)
}

func (e *Editor[V]) renew(t *Tree[V], pass *Renewal, budget *int) (done bool) {
	n, err := e.thaw(t)
	if err != nil {
		return false
	}
	if n.height > 0 {
		// A leaf that is new already can be passed by. An inner node that is new may have old ones beneath it.
		wanted := func(child Tree[V]) bool {
			return n.height > 1 || child.ref != nil && child.ref.Pack.Number < pass.Start
		}
		first := n.childFor(pass.Next)
		e.prefetchWanted(n, first, *budget, wanted)
		for i := first; i < len(n.children); i++ {
			if i > first {
				pass.Next = n.keys[i].Text
			}
			if wanted(n.children[i]) && (*budget <= 0 || !e.renew(&n.children[i], pass, budget)) {
				return false
			}
		}
	}
	*budget--
	return true
}

// prefetchWanted prefetches those children of n, from first on, that a budget of leaves is likely to reach.
func (e *Editor[V]) prefetchWanted(n *node[V], first, budget int, wanted func(Tree[V]) bool) {
	for range n.height - 1 {
		budget = budget/e.Format.Fanout + 1
	}
	var refs []*block.Ref
	for _, child := range n.children[first:] {
		if len(refs) < budget && child.ref != nil && wanted(child) {
			refs = append(refs, child.ref)
		}
	}
	e.Source.Prefetch(refs, e.Format.decode)
}
