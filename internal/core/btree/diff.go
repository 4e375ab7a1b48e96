package btree

import (
	"slices"
	"strings"

	"github.com/coppicefs/coppice/internal/core/block"
)

// Pair is one key as two trees have it. A side that lacks it has the zero value.
type Pair[V any] struct {
	Key           string
	Before, After V
}

// Differ visits, in order, every key of two trees except those in the subtrees
// that they share. Its cost follows the change; the caller compares the values.
type Differ[V any] struct {
	reader        Reader[V]
	before, after frontier[V]
	prefix        string // Only the keys that start with this are visited.
}

// frontier is what is left of one tree, the next item last.
type frontier[V any] []item[V]

// item is a subtree not yet opened or, at height -1, one key.
type item[V any] struct {
	height int
	tree   Tree[V]
	key    string // of a subtree, a lower bound
	value  V
}

// Diff returns a Differ of two trees.
func (r Reader[V]) Diff(before, after Tree[V]) *Differ[V] {
	start := func(t Tree[V]) frontier[V] {
		if t.Empty() {
			return nil
		}
		return frontier[V]{{height: maxHeight + 1, tree: t}}
	}
	return &Differ[V]{reader: r, before: start(before), after: start(after)}
}

// DiffPrefix is Diff for the keys that start with a prefix. Its cost follows the change to those.
func (r Reader[V]) DiffPrefix(before, after Tree[V], prefix string) *Differ[V] {
	d := r.Diff(before, after)
	d.prefix = prefix
	return d
}

// Next returns the next key that may differ.
func (d *Differ[V]) Next() (pair Pair[V], ok bool, err error) {
	for len(d.before)+len(d.after) > 0 && err == nil {
		a, b := d.before.peek(), d.after.peek()
		switch {
		case a.height >= 0 && b.height >= 0 && a.tree.Same(b.tree):
			d.before.pop()
			d.after.pop()
		case a.height < 0 && d.before.leads(d.after):
			return Pair[V]{Key: a.key, Before: d.before.pop().value}, true, nil
		case b.height < 0 && d.after.leads(d.before):
			return Pair[V]{Key: b.key, After: d.after.pop().value}, true, nil
		case a.height >= 0 && a.height == b.height:
			err = d.open(&d.before, &d.after)
		case a.height > b.height:
			err = d.open(&d.before)
		case b.height >= 0:
			err = d.open(&d.after)
		default:
			return Pair[V]{a.key, d.before.pop().value, d.after.pop().value}, true, nil
		}
	}
	return pair, false, err
}

func (f frontier[V]) peek() item[V] {
	if len(f) == 0 {
		return item[V]{height: -1}
	}
	return f[len(f)-1]
}

// leads reports whether the next key of f comes before all that is left of the other side.
func (f frontier[V]) leads(other frontier[V]) bool {
	return len(f) > 0 && (len(other) == 0 || f.peek().key < other.peek().key)
}

func (f *frontier[V]) pop() item[V] {
	next := f.peek()
	*f = (*f)[:len(*f)-1]
	return next
}

// open replaces the next subtree of one side, or of both, with its parts.
func (d *Differ[V]) open(sides ...*frontier[V]) (err error) {
	nodes := make([]*node[V], len(sides))
	for i, f := range sides {
		if nodes[i], err = d.reader.load(f.pop().tree); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(nodes, (*node[V]).uncompacted) {
		err = d.gather(nodes)
	}
	for i := 0; i < len(sides) && err == nil; i++ {
		sides[i].push(nodes[i], d.prefix)
	}
	if err == nil && slices.ContainsFunc(nodes, func(n *node[V]) bool { return n.height > 0 }) {
		d.prefetch(nodes)
	}
	return err
}

// prefetch announces the children of nodes that were just opened, if just one side has them ahead of it.
func (d *Differ[V]) prefetch(nodes []*node[V]) {
	const left, right = 1, 2
	sides := map[block.Hash]int{}
	for side, f := range map[int]frontier[V]{left: d.before, right: d.after} {
		for _, next := range f {
			if ref := next.tree.ref; ref != nil {
				sides[ref.Hash] |= side
			}
		}
	}
	var differing []Tree[V]
	for _, n := range nodes {
		for _, child := range n.children {
			if child.ref != nil && (sides[child.ref.Hash] == left || sides[child.ref.Hash] == right) {
				differing = append(differing, child)
			}
		}
	}
	d.reader.Prefetch(differing)
}

// gather replaces uncompacted leaf parents with their keys, in order. Leaves that two of them share are left out.
func (d *Differ[V]) gather(nodes []*node[V]) (err error) {
	leaves := make([][]Tree[V], len(nodes))
	for i, n := range nodes {
		if n.insertBuffer != nil {
			leaves[i] = n.leaves()
		}
	}
	for i, own := range leaves {
		if own == nil {
			continue
		}
		differing := slices.DeleteFunc(slices.Clone(own), func(t Tree[V]) bool {
			return len(leaves) == 2 && slices.ContainsFunc(leaves[1-i], t.Same)
		})
		if nodes[i], err = d.reader.gather(differing); err != nil {
			return err
		}
	}
	return nil
}

// push adds those parts of a node that can have a key with a prefix.
func (f *frontier[V]) push(n *node[V], prefix string) {
	for i, value := range slices.Backward(n.values) {
		if strings.HasPrefix(n.keys[i].Text, prefix) {
			*f = append(*f, item[V]{height: -1, key: n.keys[i].Text, value: value})
		}
	}
	for i, child := range slices.Backward(n.children) {
		next := item[V]{height: int(n.height) - 1, tree: child}
		if i > 0 {
			next.key = n.keys[i].Text
		}
		endsBefore := i+1 < len(n.children) && n.keys[i+1].Text < prefix
		startsAfter := next.key > prefix && !strings.HasPrefix(next.key, prefix)
		if !endsBefore && !startsAfter {
			*f = append(*f, next)
		}
	}
}
