package btree

import "slices"

// Unknown returns a tree whose keys are not known. Every read, edit or checkpoint that comes to it fails with why.
// It exists in memory only. No two are the Same, since they may stand for different keys.
func Unknown[V any](why error) Tree[V] { return unknown[V](0, why) }

func unknown[V any](height uint8, why error) Tree[V] {
	return Tree[V]{node: &node[V]{unknown: why, height: height}}
}

// Forget makes it unknown whether t has key, and with what value. It is for an edit of key that could not be made.
//
// It loads nothing, so call Slot first. If that failed at some node, all of that node becomes unknown.
// Otherwise only key does, and in a buffered leaf parent each leaf that may hold it and is not in memory.
func (e *Editor[V]) Forget(t *Tree[V], key string, why error) { e.forget(t, key, 0, why) }

// forget is Forget, for a tree that has this height if it cannot be read.
func (e *Editor[V]) forget(t *Tree[V], key string, height uint8, why error) {
	if t.node == nil || t.node.unknown != nil {
		*t = unknown[V](height, why)
		return
	}
	n, _ := e.thaw(t) // A dirty node needs no loading.
	switch {
	case n.insertBuffer != nil:
		e.forgetBuffered(n, key, why)
	case n.height > 0:
		e.forget(&n.children[n.childFor(key)], key, n.height-1, why)
		n.level(e.owner)
	default:
		*t = Tree[V]{node: e.cutOut(n, key, why)}
	}
}

// cutOut returns a parent for the keys of a leaf that are below key, an unknown leaf in the place of key, and those above.
func (e *Editor[V]) cutOut(leaf *node[V], key string, why error) *node[V] {
	part := func(from, to int) Tree[V] {
		if from == to {
			return Tree[V]{}
		}
		return Tree[V]{node: &node[V]{keys: leaf.keys[from:to], values: slices.Clone(leaf.values[from:to]), owner: e.owner}}
	}
	next := key + "\x00"
	below, _ := search(leaf.keys, key)
	above, _ := search(leaf.keys, next)
	parent := &node[V]{
		keys:     []Key{{}, keyOf(key), keyOf(next)},
		children: []Tree[V]{part(0, below), unknown[V](0, why), part(above, len(leaf.keys))},
		height:   1, ownsKeys: true, owner: e.owner,
	}
	parent.level(e.owner)
	return parent
}

// forgetBuffered leaves no trace of key in a buffered leaf parent, and sends every search for it to an unknown leaf.
func (e *Editor[V]) forgetBuffered(n *node[V], key string, why error) {
	buffer := n.insertBuffer
	n.children = slices.Clone(n.children)
	buffer.ownsChildren = true
	buffer.newcomer = ""
	_ = e.Delete(&buffer.fresh, key) // It is all in memory.
	hidden := false
	for i := range n.suspects(key, n.childFor(key)) {
		switch leaf := &n.children[i]; {
		case leaf.Empty():
		case leaf.Dirty() && leaf.node.unknown == nil:
			_ = e.Delete(leaf, key) // Its other keys stay known.
		default:
			*leaf = unknown[V](0, why)
			hidden = true
		}
	}
	if !hidden {
		n.children = append(n.children, unknown[V](0, why))
		buffer.fingerprints = append(slices.Clip(buffer.fingerprints), Fingerprints([]Key{keyOf(key)}))
	}
}
