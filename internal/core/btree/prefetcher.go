package btree

import "slices"

// A prefetcher is at most this many leaf parents ahead of its cursor, and this many stored bytes of leaves:
// enough to outlast a slow request, and no more than a Source should be asked to hold.
const (
	maxLead      = 32
	maxLeadBytes = 7 << 20
)

// prefetcher goes ahead of a Cursor, one level above the leaves, and prefetches them.
// A failure stops it short. The cursor will meet that again, and report it.
type prefetcher[V any] struct {
	path  []step[V]
	lead  int   // starts at none, as the cursor's reader may want only a few keys
	ahead []int // the bytes of each leaf parent's leaves
	bytes int   // and their sum
}

// readAhead is called as the cursor enters n, an inner node.
func (c *Cursor[V]) readAhead(n *node[V], first int) {
	s := &c.prefetcher
	// Even if the prefetcher has: should the Source have let them go, they would come one by one.
	c.reader.Prefetch(n.children[first:])
	switch {
	case n.height > 1:
		return
	case len(s.ahead) > 0:
		s.bytes, s.ahead = s.bytes-s.ahead[0], s.ahead[1:]
	default:
		s.path = slices.Clone(c.path)
	}
	for len(s.ahead) < s.lead && s.bytes < maxLeadBytes && s.advance(c.reader) {
	}
	if s.lead > 0 {
		c.reader.remind(c.path)
		c.reader.remind(s.path)
	}
	s.lead = min(2*s.lead+1, maxLead)
}

// advance prefetches the leaves of the next leaf parent, if there is one.
func (s *prefetcher[V]) advance(r Reader[V]) bool {
	for len(s.path) > 0 {
		top := &s.path[len(s.path)-1]
		if top.next == len(top.node.children) {
			s.path = s.path[:len(s.path)-1]
			continue
		}
		n, err := r.load(top.node.children[top.next])
		if err != nil {
			return false
		}
		top.next++
		if r.Prefetch(n.children); n.height <= 1 {
			size := storedSize(n.children)
			s.bytes, s.ahead = s.bytes+size, append(s.ahead, size)
			return true
		}
		s.path = append(s.path, step[V]{node: n})
	}
	return false
}

func storedSize[V any](trees []Tree[V]) (bytes int) {
	for _, t := range trees {
		if t.ref != nil {
			bytes += int(t.ref.Length)
		}
	}
	return bytes
}

// remind prefetches what is still to come along a path. It is a long way from one
// high node to the next, and a Source does not keep for ever what it was told once.
func (r Reader[V]) remind(path []step[V]) {
	for _, s := range path {
		r.Prefetch(s.node.children[s.next:])
	}
}
