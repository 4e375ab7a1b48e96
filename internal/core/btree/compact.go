package btree

import "slices"

// compactUntil is how many bytes a Checkpointer may have written, and still compact. No write has been charged for the
// leaves that a compaction writes again, and one small write to each clone of a large directory could ask for them all.
const compactUntil = 256 << 20

// minLoose is the fewest loose leaves that the smallest leaf parent takes before it is compacted.
const minLoose = 4

// buffers reports whether a leaf parent with this many leaves is written with an insert buffer.
func (f *Format[V]) buffers(leaves int) bool { return f.Buffers && leaves >= 2 }

// due reports whether t is a dirty leaf parent whose insert buffer has grown too large, or whose leaves are too sparse.
func (f *Format[V]) due(t Tree[V]) bool {
	n := t.node
	if n == nil || n.insertBuffer == nil {
		return false
	}
	fresh, keys := appendLeaves(nil, n.insertBuffer.fresh), 0
	for i, leaf := range slices.Concat(n.children, fresh) {
		switch {
		case leaf.node != nil:
			keys += len(leaf.node.keys)
		case leaf.Empty():
		case n.insertBuffer.fingerprints[i] == "":
			keys += f.Fanout
		default:
			keys += len(n.insertBuffer.fingerprints[i]) / fingerprintSize
		}
	}
	// Leaf parents under an even load fill together. Each has its own limit, so that no one checkpoint compacts them all.
	stagger := int(checksum(n.keys[len(n.keys)-1].Text) % uint32(f.Fanout))
	leaves := len(n.children) + len(fresh)
	if ordered := len(n.keys); ordered < f.Fanout/2 {
		// The loose leaves of a small directory have a key or two each, so they do not count as sparse.
		return leaves-ordered > ordered+minLoose+stagger%(2*minLoose) || 8*keys < f.Fanout*ordered
	}
	limit := f.Fanout/2 + stagger
	return leaves-len(n.keys) > limit || 4*keys < f.Fanout*max(leaves, f.Fanout/2)
}

// WillCompact reports whether checkpointing t will compact it, or one of its children. That
// writes their leaves afresh, so it would be a waste to write those out beforehand.
func (f *Checkpointer[V]) WillCompact(t Tree[V]) bool {
	return f.Format.due(t) || t.node != nil && t.node.height == 2 && slices.ContainsFunc(t.node.children, f.Format.due)
}

// compact returns a tree of full leaves, in order, with the keys of a buffered leaf parent. If one
// of its leaves cannot be had, or f has written enough, it returns the leaf parent, and a later checkpoint will try again.
func (f *Checkpointer[V]) compact(leafParent Tree[V]) Tree[V] {
	if f.written > compactUntil {
		return leafParent
	}
	all, err := f.compactor().gather(leafParent.node.leaves())
	if err != nil {
		return leafParent
	}
	t := Tree[V]{node: all}
	f.Format.grow(&t, 0)
	return t
}

func (f *Checkpointer[V]) compactor() Reader[V] {
	if f.Cold == nil {
		return f.Reader
	}
	return Reader[V]{f.Format, f.Cold}
}

// compactChildren returns n, with those of its leaf parents that are due replaced by compacted ones.
// That may leave it overfull, until an edit next comes by.
func (f *Checkpointer[V]) compactChildren(n *node[V]) *node[V] {
	var due []int
	for i, child := range n.children {
		if f.Format.due(child) {
			f.compactor().Prefetch(child.node.children)
			due = append(due, i)
		}
	}
	if len(due) == 0 {
		return n
	}
	compacted := &node[V]{keys: n.keys, children: slices.Clone(n.children), height: n.height}
	for _, i := range due {
		compacted.children[i] = f.compact(n.children[i])
	}
	compacted.level(0)
	return compacted
}

// finalize returns a leaf parent as it is to be written: the leaves of fresh are loose,
// emptied leaves are gone, and every fingerprint is current.
func (n *node[V]) finalize() *node[V] {
	old := n.insertBuffer
	if old == nil {
		old = &insertBuffer[V]{fingerprints: make([]string, len(n.children))}
	}
	leafParent := &node[V]{height: 1, insertBuffer: new(insertBuffer[V])}
	for i, leaf := range appendLeaves(slices.Clip(n.children), old.fresh) {
		if leaf.Empty() {
			continue
		}
		if i < len(n.keys) {
			leafParent.keys = append(leafParent.keys, n.keys[i])
		}
		if leafParent.children = append(leafParent.children, leaf); leaf.node != nil && leaf.node.unknown == nil {
			leafParent.insertBuffer.fingerprints = append(leafParent.insertBuffer.fingerprints, Fingerprints(leaf.node.keys))
		} else {
			leafParent.insertBuffer.fingerprints = append(leafParent.insertBuffer.fingerprints, old.fingerprints[i])
		}
	}
	if len(leafParent.keys) == 0 {
		leafParent.keys = []Key{{}} // a first child has no bounds, so a loose leaf will do
	}
	return leafParent
}
