package btree

import "slices"

// Unknown returns a tree whose keys are not known. Every read, edit or checkpoint that comes to it fails with why.
// It can be stored only as a Placeholder. No two are the Same, since they may stand for different keys.
func Unknown[V any](why error) Tree[V] { return unknown[V](0, why) }

func unknown[V any](height uint8, why error) Tree[V] {
	return Tree[V]{node: &node[V]{unknown: why, height: height}}
}

// Forget makes it unknown whether t has key, and with what value. It is for an edit of key that could not be made.
//
// It loads nothing, so call Slot first. If that failed at some node, all of that node becomes unknown.
// Otherwise only key does, and in a buffered leaf parent each leaf that may hold it and is not in memory.
func (e *Editor[V]) Forget(t *Tree[V], key string, why error) {
	if t.Empty() || t.Dirty() && t.node.unknown == nil && t.node.height == 0 {
		*t = Tree[V]{node: &node[V]{keys: []Key{{}}, children: []Tree[V]{*t}, height: 1, owner: e.owner}}
	}
	e.forget(t, key, 0, why)
}

// forget is Forget, for a tree that has this height if it cannot be read, and is no leaf if it can.
func (e *Editor[V]) forget(t *Tree[V], key string, height uint8, why error) {
	if t.node == nil || t.node.unknown != nil {
		*t = unknown[V](height, why)
		return
	}
	n, _ := e.thaw(t) // A dirty node needs no loading.
	if n.height > 1 {
		e.forget(&n.children[n.childFor(key)], key, n.height-1, why)
		return
	}
	if n.insertBuffer == nil { // Only a loose leaf can stand for one key, and not for a range.
		n.insertBuffer = &insertBuffer[V]{fingerprints: make([]string, len(n.children))}
	}
	e.forgetBuffered(n, key, why)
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
		only := &node[V]{unknown: why, keys: []Key{keyOf(key)}}
		n.children = append(n.children, Tree[V]{node: only})
		buffer.fingerprints = append(slices.Clip(buffer.fingerprints), Fingerprints(only.keys))
	}
}
