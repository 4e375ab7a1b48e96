package btree

import "slices"

// Fork is the root of a tree that is being edited in parts. Each of its children
// is for now a tree of its own, which one goroutine may edit as it likes.
type Fork[V any] struct {
	tree *Tree[V]
	node *node[V]
}

// Fork opens t, if its root has inner nodes for children, and is in memory or can be loaded.
// Until Join, the tree can be edited only through its parts, though Get works throughout.
func (e *Editor[V]) Fork(t *Tree[V]) (Fork[V], bool) {
	if t.Empty() {
		return Fork[V]{}, false
	}
	n, err := e.thaw(t)
	return Fork[V]{t, n}, err == nil && n.height > 1
}

// Part returns the part in which key belongs.
func (f Fork[V]) Part(key string) *Tree[V] { return &f.node.children[f.node.childFor(key)] }

// Join makes one tree of the parts again, however they have grown or shrunk.
func (e *Editor[V]) Join(f Fork[V]) {
	if f.node.level(e.owner); len(f.node.keys) == 0 {
		*f.tree = Tree[V]{}
		return
	}
	e.Format.grow(f.tree, e.owner)
}

// level drops the children of n that are empty, and brings the others to the right height.
// One that is not at it must be dirty, down to that height.
func (n *node[V]) level(owner Owner) {
	for i := 0; i < len(n.children); {
		switch t := n.children[i]; {
		case t.Empty():
			n.keys, n.children = slices.Delete(n.ownKeys(), i, i+1), slices.Delete(n.children, i, i+1)
		case t.node == nil || t.node.height == n.height-1:
			i++
		case t.node.height < n.height:
			n.children[i].node = &node[V]{keys: []Key{{}}, children: []Tree[V]{t}, height: t.node.height + 1, owner: owner}
		default:
			n.keys = slices.Insert(n.ownKeys(), i+1, t.node.keys[1:]...)
			n.children = slices.Replace(n.children, i, i+1, t.node.children...)
		}
	}
}

// grow cuts the dirty root of t, however overfull, into even nodes under as many new levels as that takes.
func (f *Format[V]) grow(t *Tree[V], owner Owner) {
	for n := t.node; len(n.keys) > f.Fanout; n = t.node {
		parts := (len(n.keys) + f.Fanout - 1) / f.Fanout
		t.node = &node[V]{height: n.height + 1, ownsKeys: true, owner: owner}
		for i := range parts {
			from, to := i*len(n.keys)/parts, (i+1)*len(n.keys)/parts
			part := &node[V]{keys: n.keys[from:to], height: n.height, owner: owner}
			if n.height == 0 {
				part.values = slices.Clone(n.values[from:to])
			} else {
				part.children = slices.Clone(n.children[from:to])
			}
			t.node.keys, t.node.children = append(t.node.keys, n.keys[from]), append(t.node.children, Tree[V]{node: part})
		}
		t.node.keys[0] = Key{}
	}
}
