package btree

// Cursor visits a tree in key order, in memory that grows only with the tree's height, and with one insert buffer.
type Cursor[V any] struct {
	reader     Reader[V]
	start      Tree[V] // until the first call of Next
	from       string
	path       []step[V]
	loose      step[V] // what is in the insert buffer of the leaf parent on the path, gathered
	prefetcher prefetcher[V]
	err        error

	// ReadAhead makes the cursor prefetch the nodes that it will come to.
	ReadAhead bool
}

type step[V any] struct {
	node *node[V]
	next int
}

// Seek returns a Cursor on the keys of t from this one on.
func (r Reader[V]) Seek(t Tree[V], from string) *Cursor[V] {
	return &Cursor[V]{reader: r, start: t, from: from}
}

// Next returns the next key and value. When ok is false, see Err.
func (c *Cursor[V]) Next() (key string, value V, ok bool) {
	if start := c.start; !start.Empty() {
		c.start = Tree[V]{}
		c.enter(start)
	}
	for len(c.path) > 0 && c.err == nil {
		top := &c.path[len(c.path)-1]
		n, i := top.node, top.next
		if loose := &c.loose; loose.precedes(top) {
			loose.next++
			return loose.node.keys[loose.next-1].Text, loose.node.values[loose.next-1], true
		}
		top.next++
		switch {
		case i >= len(n.keys):
			c.path = c.path[:len(c.path)-1]
		case n.height > 0:
			c.enter(n.children[i])
		default:
			return n.keys[i].Text, n.values[i], true
		}
	}
	return "", value, false
}

// precedes reports whether the next loose key comes before what is next in a leaf, or is all that is left of its leaf parent.
func (s *step[V]) precedes(top *step[V]) bool {
	if s.node == nil || s.next == len(s.node.keys) {
		return false
	}
	if top.next >= len(top.node.keys) {
		return top.node.height > 0
	}
	return top.node.height == 0 && s.node.keys[s.next].compare(top.node.keys[top.next]) < 0
}

// Err returns what stopped the cursor, or nil if it came to the end.
func (c *Cursor[V]) Err() error { return c.err }

func (c *Cursor[V]) enter(t Tree[V]) {
	if t.Empty() {
		return
	}
	n, err := c.reader.load(t)
	if err != nil {
		c.err = err
		return
	}
	var first int
	if n.height == 0 {
		first, _ = search(n.keys, c.from)
	} else {
		first = n.childFor(c.from)
		if c.ReadAhead {
			c.readAhead(n, first)
		}
	}
	c.path = append(c.path, step[V]{n, first})
	if n.insertBuffer != nil {
		if c.loose.node, c.err = c.reader.gather(n.leavesFrom(len(n.keys))); c.err == nil {
			c.loose.next, _ = search(c.loose.node.keys, c.from)
		}
	}
}
