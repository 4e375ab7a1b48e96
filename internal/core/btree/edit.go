package btree

import (
	"slices"
	"sync/atomic"
)

// Owner marks the nodes that one Editor has made since it last froze. A batch
// of edits copies each node once, and changes it in place from then on.
type Owner uint64

var owners atomic.Uint64

// Editor changes trees without disturbing those that it was given.
// If an edit fails, its tree holds the same keys and values as before.
type Editor[V any] struct {
	Reader[V]
	// Copying, if it is set, is shown each node that an edit is about to copy. Adds says that the copy is one more dirty
	// node, since the original is checkpointed or shared. Otherwise it only takes the place of an earlier copy.
	Copying func(original Node[V], adds bool)
	// Replaying says that the edits have been accepted already, so they need read only what they change. See heir.
	Replaying bool
	// KeepEmptied has Delete leave an emptied leaf in its place, so that its range never falls to a neighbour. See Sweeper.
	KeepEmptied bool
	owner       Owner
}

// NewEditor returns an Editor that owns nothing yet.
func NewEditor[V any](r Reader[V]) Editor[V] {
	return Editor[V]{Reader: r, owner: Owner(owners.Add(1))}
}

// Owner identifies what e may change in place. Callers can mark their values with it too.
func (e *Editor[V]) Owner() Owner { return e.owner }

// Freeze makes every tree edited so far immutable, and so safe to share.
func (e *Editor[V]) Freeze() { e.owner = Owner(owners.Add(1)) }

// thaw makes the root of t a node that e may change.
func (e *Editor[V]) thaw(t *Tree[V]) (*node[V], error) {
	if t.node != nil && t.node.owner == e.owner {
		return t.node, nil
	}
	old, err := e.load(*t)
	if err != nil {
		return nil, err
	}
	if e.Copying != nil {
		e.showCopy(old, t.Dirty())
	}
	n := &node[V]{keys: old.keys, height: old.height, owner: e.owner}
	switch {
	case n.height == 0:
		n.values = roomy(old.values)
	case old.insertBuffer != nil:
		n.children, n.insertBuffer = old.children, &insertBuffer[V]{fingerprints: old.insertBuffer.fingerprints, fresh: old.insertBuffer.fresh}
	default:
		n.children = roomy(old.children)
	}
	*t = Tree[V]{node: n}
	return n, nil
}

// showCopy tells Copying of a node.
func (e *Editor[V]) showCopy(n *node[V], dirty bool) {
	original := Node[V]{Keys: n.keys, Values: n.values, Children: n.children}
	if n.insertBuffer != nil {
		original.Fingerprints = n.insertBuffer.fingerprints
	}
	shared := n.shared.Load()
	if shared {
		for _, child := range n.children {
			child.Share()
		}
	}
	if shared && n.insertBuffer != nil {
		n.insertBuffer.fresh.Share()
	}
	e.Copying(original, shared || !dirty)
}

// roomy copies s with space for the one insertion that usually follows.
func roomy[T any](s []T) []T { return append(make([]T, 0, len(s)+1), s...) }

func (n *node[V]) ownKeys() []Key {
	if !n.ownsKeys {
		n.keys, n.ownsKeys = roomy(n.keys), true
	}
	return n.keys
}

// Slot returns where the value of key is kept, for the caller to change, or nil
// if there is none. The pointer is good until the next Put, Delete or Freeze.
// Either way the path to key is now in memory: a Put or Delete of it cannot fail.
func (e *Editor[V]) Slot(t *Tree[V], key string) (*V, error) {
	for !t.Empty() {
		n, err := e.thaw(t)
		switch {
		case err != nil:
			return nil, err
		case n.insertBuffer != nil:
			if t, err = e.holder(n, key); err != nil {
				return nil, err
			}
		case n.height > 0:
			t = &n.children[n.childFor(key)]
		default:
			if i, found := search(n.keys, key); found {
				return &n.values[i], nil
			}
			return nil, nil
		}
	}
	return nil, nil
}

// Put sets the value of key.
func (e *Editor[V]) Put(t *Tree[V], key string, value V) error {
	if t.Empty() {
		t.node = &node[V]{keys: []Key{keyOf(key)}, values: []V{value}, ownsKeys: true, owner: e.owner}
		return nil
	}
	right, err := e.put(t, key, value, true)
	if right != nil {
		*t = Tree[V]{node: &node[V]{
			keys:     []Key{{}, right.keys[0]},
			children: []Tree[V]{*t, {node: right}},
			height:   right.height + 1, ownsKeys: true, owner: e.owner,
		}}
	}
	return err
}

// put returns the new right half, if the root of t had to split.
// Last says that t is the end of the whole tree.
func (e *Editor[V]) put(t *Tree[V], key string, value V, last bool) (*node[V], error) {
	n, err := e.thaw(t)
	if err != nil {
		return nil, err
	}
	if n.height == 0 {
		i, found := search(n.keys, key)
		if found {
			n.values[i] = value
			return nil, nil
		}
		n.keys, n.values = slices.Insert(n.ownKeys(), i, keyOf(key)), slices.Insert(n.values, i, value)
		return e.split(n, last && i == len(n.keys)-1), nil
	}
	if n.insertBuffer != nil {
		if t, err = e.holder(n, key); err != nil {
			return nil, err
		}
		return nil, e.Put(t, key, value)
	}
	i := n.childFor(key)
	last = last && i == len(n.keys)-1
	right, err := e.put(&n.children[i], key, value, last)
	if right == nil {
		return e.split(n, false), err // a checkpoint may have left it overfull
	}
	n.keys = slices.Insert(n.ownKeys(), i+1, right.keys[0])
	n.children = slices.Insert(n.children, i+1, Tree[V]{node: right})
	return e.split(n, last), err
}

// split halves an overfull node. When keys are being appended in order it
// leaves the node full instead, since nothing more will land there.
func (e *Editor[V]) split(n *node[V], appending bool) *node[V] {
	if len(n.keys) <= e.Format.Fanout {
		return nil
	}
	at := len(n.keys) / 2
	if appending {
		at = len(n.keys) - 1
	}
	right := &node[V]{keys: roomy(n.keys[at:]), height: n.height, ownsKeys: true, owner: e.owner}
	n.keys = n.keys[:at]
	if n.height == 0 {
		right.values = roomy(n.values[at:])
		n.values = slices.Delete(n.values, at, len(n.values)) // This clears them, so that n does not keep them once they are replaced.
	} else {
		right.children = roomy(n.children[at:])
		n.children = slices.Delete(n.children, at, len(n.children))
	}
	return right
}

// Delete removes key, if it is there.
func (e *Editor[V]) Delete(t *Tree[V], key string) error {
	if t.Empty() {
		return nil
	}
	n, err := e.thaw(t)
	if err != nil {
		return err
	}
	switch {
	case n.height == 0:
		if i, found := search(n.keys, key); found {
			n.keys, n.values = slices.Delete(n.ownKeys(), i, i+1), slices.Delete(n.values, i, i+1)
		}
	case n.insertBuffer != nil:
		err = e.deleteBuffered(n, key)
	default:
		i := n.childFor(key)
		if err = e.Delete(&n.children[i], key); n.children[i].Empty() {
			n.keys, n.children = slices.Delete(n.ownKeys(), i, i+1), slices.Delete(n.children, i, i+1)
		}
	}
	if len(n.keys) == 0 && !e.KeepEmptied {
		*t = Tree[V]{}
	}
	return err
}

// DeleteBefore removes every key that is lower than key, from a tree that has no insert buffers.
// It loads only the path to key, and drops the subtrees to the left of that unread.
func (e *Editor[V]) DeleteBefore(t *Tree[V], key string) error {
	if t.Empty() {
		return nil
	}
	n, err := e.thaw(t)
	if err != nil {
		return err
	}
	var gone int
	if n.height == 0 {
		gone, _ = search(n.keys, key)
		n.values = slices.Delete(n.values, 0, gone)
	} else {
		gone = n.childFor(key)
		err = e.DeleteBefore(&n.children[gone], key)
		if n.children[gone].Empty() {
			gone++
		}
		n.children = slices.Delete(n.children, 0, gone)
	}
	n.keys = slices.Delete(n.ownKeys(), 0, gone)
	if len(n.keys) == 0 {
		*t = Tree[V]{}
	}
	return err
}
