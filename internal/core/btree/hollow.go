package btree

import "slices"

// Sweeper drops the nodes that an Editor with KeepEmptied has left without keys. It loads nothing, and changes no node.
// Such a tree may only be edited, and read by Get, until it has been swept.
type Sweeper[V any] struct {
	// Visit is called with the values of each dirty leaf, once, however many trees share it.
	Visit func(V)
	swept map[*node[V]]Tree[V]
}

// Sweep returns the equal of t in which every node holds a key. If that is so already, it returns t.
func (s *Sweeper[V]) Sweep(t Tree[V]) Tree[V] {
	n := t.node
	if n == nil || n.unknown != nil {
		return t
	}
	if done, ok := s.swept[n]; ok {
		return done
	}
	for _, value := range n.values {
		s.Visit(value)
	}
	children := slices.Clone(n.children)
	for i := range children {
		children[i] = s.Sweep(children[i])
	}
	changed := !slices.Equal(children, n.children)
	parent := n
	if old := n.insertBuffer; old != nil {
		parent = &node[V]{keys: n.keys, insertBuffer: &insertBuffer[V]{fingerprints: old.fingerprints, fresh: s.Sweep(old.fresh)}}
		changed = changed || parent.insertBuffer.fresh != old.fresh
	}
	if changed || len(n.keys) == 0 {
		t = parent.withChildren(children)
	}
	if n.shared.Load() {
		t.Share()
	}
	if s.swept == nil {
		s.swept = map[*node[V]]Tree[V]{}
	}
	s.swept[n] = t
	return t
}
