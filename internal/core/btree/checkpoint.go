package btree

import (
	"slices"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/codec"
)

// Checkpointer writes dirty nodes out as blocks, children before parents.
// It changes no tree, so it can work on a frozen one while edits go on.
type Checkpointer[V any] struct {
	Reader[V]
	Writer *block.Writer
	// Append encodes a value. It may call Checkpoint, for a tree within the value.
	Append func(b []byte, value V) ([]byte, error)
	// Cold, unless nil, is where compaction reads. It needs many leaves that no edit has, so it is worth some waiting.
	Cold block.Source
	// Placeholders has what to write for an Unknown node. Any other fails the checkpoint.
	Placeholders map[Tree[V]]*Placeholder

	spare   [][]byte
	written int // This counts the bytes of the nodes so far.
}

// Checkpoint writes out the dirty nodes of t, and returns an equal tree that depends on blocks alone.
func (f *Checkpointer[V]) Checkpoint(t Tree[V]) (Tree[V], error) {
	for t.node != nil && t.node.insertBuffer == nil && len(t.node.children) == 1 {
		t = t.node.children[0]
	}
	if f.Format.due(t) {
		if t.node.insertBuffer.compacted.Load() == nil {
			t.node.insertBuffer.compacted.CompareAndSwap(nil, f.compact(t).node)
		}
		t = Tree[V]{node: t.node.insertBuffer.compacted.Load()}
	}
	return f.checkpoint(t)
}

func (f *Checkpointer[V]) checkpoint(t Tree[V]) (Tree[V], error) {
	n := t.node
	if n == nil {
		return t, nil
	}
	if p := f.Placeholders[t]; p != nil {
		// Its count is not known, so no search may pass it by.
		return Tree[V]{ref: f.Writer.Add(p.append(nil)), count: 1}, nil
	}
	if n.unknown != nil {
		return t, n.unknown
	}
	if done := n.checkpointed.Load(); done != nil && f.Writer.Wrote(done.ref) {
		return *done, nil
	}
	done, err := f.write(n)
	if err != nil {
		return t, err
	}
	n.checkpointed.Store(done)
	return *done, nil
}

func (f *Checkpointer[V]) write(n *node[V]) (*Tree[V], error) {
	n = f.shape(n)
	b := n.appendHead(f.buffer())
	var sum uint64
	var counts []byte
	var err error
	for _, value := range n.values {
		if b, err = f.Append(b, value); err != nil {
			return nil, err
		}
		if f.Format.Count != nil {
			sum += f.Format.Count(value)
		}
	}
	for _, child := range n.children {
		if child, err = f.checkpoint(child); err != nil {
			return nil, err
		}
		b = child.ref.Append(b)
		counts = codec.AppendUint(counts, child.count)
		sum += child.count
	}
	b = n.appendFingerprints(b)
	if sum != 0 {
		b = append(b, counts...)
	}
	f.spare = append(f.spare, b)
	f.written += len(b)
	return &Tree[V]{ref: f.Writer.Add(b), count: sum}, nil
}

// shape returns the node to write for n: edits leave to the checkpoint whatever needs more than their own path.
func (f *Checkpointer[V]) shape(n *node[V]) *node[V] {
	if n.height == 2 {
		n = f.compactChildren(n)
	}
	if n.insertBuffer == nil {
		n = f.mergeSmall(n)
	}
	if n.insertBuffer != nil || n.height == 1 && f.Format.buffers(len(n.children)) {
		n = n.finalize()
	}
	return n
}

func (f *Checkpointer[V]) buffer() []byte {
	if last := len(f.spare) - 1; last >= 0 {
		b := f.spare[last][:0]
		f.spare = f.spare[:last]
		return b
	}
	return nil
}

// mergeSmall returns n, with each dirty child that is under a quarter full
// joined to a neighbour where the two fit in one node.
func (f *Checkpointer[V]) mergeSmall(n *node[V]) *node[V] {
	small := func(t Tree[V]) bool { return t.node != nil && len(t.node.keys)*4 <= f.Format.Fanout }
	for i := 1; i < len(n.children); i++ {
		if !small(n.children[i-1]) && !small(n.children[i]) {
			continue
		}
		if joined := f.join(n.children[i-1], n.keys[i], n.children[i]); joined != nil {
			n = &node[V]{
				keys:     slices.Concat(n.keys[:i], n.keys[i+1:]),
				children: slices.Concat(n.children[:i-1], []Tree[V]{{node: joined}}, n.children[i+1:]),
				height:   n.height,
			}
			i--
		}
	}
	return n
}

// join returns two neighbours, which meet at key, as one node, or nil if they do not fit.
// One that cannot be read stays as it is: a damaged block must not fail every checkpoint from then on.
func (f *Checkpointer[V]) join(a Tree[V], key Key, b Tree[V]) *node[V] {
	left, err := f.load(a)
	if err != nil {
		return nil
	}
	right, err := f.load(b)
	if err != nil || left.insertBuffer != nil || right.insertBuffer != nil || len(left.keys)+len(right.keys) > f.Format.Fanout {
		return nil
	}
	n := &node[V]{
		keys:     slices.Concat(left.keys, right.keys),
		values:   slices.Concat(left.values, right.values),
		children: slices.Concat(left.children, right.children),
		height:   left.height,
	}
	if n.height > 0 {
		n.keys[len(left.keys)] = key
	}
	return n
}
