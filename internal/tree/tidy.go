package tree

import "slices"

// piles reports whether a twig with this many leaves is written with a pile.
// A smaller one is cheap to rewrite whole, and its prints would only take room.
func (f *Format[V]) piles(leaves int) bool { return f.Piles && leaves >= f.Fanout/2 }

// due reports whether t is a dirty twig whose pile has grown too high, or whose leaves too sparse.
func (f *Format[V]) due(t Tree[V]) bool {
	n := t.node
	if n == nil || n.pile == nil {
		return false
	}
	fresh, keys := appendLeaves(nil, n.pile.fresh), 0
	for i, leaf := range slices.Concat(n.children, fresh) {
		switch {
		case leaf.node != nil:
			keys += len(leaf.node.keys)
		case leaf.Empty():
		case n.pile.prints[i] == "":
			keys += f.Fanout
		default:
			keys += len(n.pile.prints[i]) / printSize
		}
	}
	// Twigs under an even load fill together. Each has a limit of its own, so that no one fold tidies them all.
	limit := f.Fanout/2 + int(checksum(n.keys[len(n.keys)-1].Text)%uint32(f.Fanout))
	leaves := len(n.children) + len(fresh)
	return leaves-len(n.keys) > limit || 4*keys < f.Fanout*max(leaves, f.Fanout/2)
}

// Tidies reports whether folding t will tidy it, or one of its children. That
// writes their leaves afresh, so it would be a waste to fold those beforehand.
func (f *Folder[V]) Tidies(t Tree[V]) bool {
	return f.Format.due(t) || t.node != nil && t.node.height == 2 && slices.ContainsFunc(t.node.children, f.Format.due)
}

// tidy returns a tree of full leaves, in order, with the keys of a piled twig. If one
// of its leaves cannot be had it returns the twig, and a later fold will try again.
func (f *Folder[V]) tidy(twig Tree[V]) Tree[V] {
	all, err := f.tidier().gather(twig.node.leaves())
	if err != nil {
		return twig
	}
	t := Tree[V]{node: all}
	f.Format.grow(&t, 0)
	return t
}

func (f *Folder[V]) tidier() Reader[V] {
	if f.Cold == nil {
		return f.Reader
	}
	return Reader[V]{f.Format, f.Cold}
}

// tidyChildren returns n, with those of its twigs that are due replaced by tidy ones.
// That may leave it overfull, until an edit next comes by.
func (f *Folder[V]) tidyChildren(n *node[V]) *node[V] {
	var due []int
	for i, child := range n.children {
		if f.Format.due(child) {
			f.tidier().Prefetch(child.node.children)
			due = append(due, i)
		}
	}
	if len(due) == 0 {
		return n
	}
	tidied := &node[V]{keys: n.keys, children: slices.Clone(n.children), height: n.height}
	for _, i := range due {
		tidied.children[i] = f.tidy(n.children[i])
	}
	tidied.level(0)
	return tidied
}

// settle returns a twig as it is to be written: the leaves of fresh loose, emptied ones gone, and every print current.
func (n *node[V]) settle() *node[V] {
	old := n.pile
	if old == nil {
		old = &pile[V]{prints: make([]string, len(n.children))}
	}
	twig := &node[V]{height: 1, pile: new(pile[V])}
	for i, leaf := range appendLeaves(slices.Clip(n.children), old.fresh) {
		if leaf.Empty() {
			continue
		}
		if i < len(n.keys) {
			twig.keys = append(twig.keys, n.keys[i])
		}
		if twig.children = append(twig.children, leaf); leaf.node != nil {
			twig.pile.prints = append(twig.pile.prints, Prints(leaf.node.keys))
		} else {
			twig.pile.prints = append(twig.pile.prints, old.prints[i])
		}
	}
	if len(twig.keys) == 0 {
		twig.keys = []Key{{}} // a first child has no bounds, so a loose leaf will do
	}
	return twig
}
