package tree

import "slices"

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
}

// frontier is what is left of one tree, the next item last.
type frontier[V any] []item[V]

// item is a subtree not yet opened or, at height -1, one key.
type item[V any] struct {
	height int
	tree   Tree[V]
	key    string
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

// Next returns the next key that may differ.
func (d *Differ[V]) Next() (pair Pair[V], ok bool, err error) {
	for len(d.before)+len(d.after) > 0 && err == nil {
		a, b := d.before.peek(), d.after.peek()
		switch {
		case a.height >= 0 && b.height >= 0 && a.tree.Same(b.tree):
			d.before.pop()
			d.after.pop()
		case a.height >= 0 && a.height >= b.height:
			err = d.before.open(d.reader)
		case b.height >= 0:
			err = d.after.open(d.reader)
		case len(d.after) == 0 || len(d.before) > 0 && a.key < b.key:
			return Pair[V]{Key: a.key, Before: d.before.pop().value}, true, nil
		case len(d.before) == 0 || b.key < a.key:
			return Pair[V]{Key: b.key, After: d.after.pop().value}, true, nil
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

func (f *frontier[V]) pop() item[V] {
	next := f.peek()
	*f = (*f)[:len(*f)-1]
	return next
}

// open replaces the next subtree with its parts.
func (f *frontier[V]) open(r Reader[V]) error {
	n, err := r.load(f.pop().tree)
	if err != nil {
		return err
	}
	for i, value := range slices.Backward(n.values) {
		*f = append(*f, item[V]{height: -1, key: n.keys[i], value: value})
	}
	for _, child := range slices.Backward(n.children) {
		*f = append(*f, item[V]{height: int(n.height) - 1, tree: child})
	}
	return nil
}
