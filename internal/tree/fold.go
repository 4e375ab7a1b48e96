package tree

import (
	"slices"
	"unsafe"

	"github.com/coppicefs/coppice/internal/block"
	"github.com/coppicefs/coppice/internal/wire"
)

// maxHeight is far beyond any real tree; it bounds what a forged block can claim.
const maxHeight = 64

// Format is the shape and encoding of one family of trees.
//
// A node is its height, its number of keys, the keys, and then the values or
// the children's refs. Keys come together because they compress better so.
type Format[V any] struct {
	Fanout int // the most keys in a node; readers accept any number
	decode block.Decoder
}

// NewFormat returns a Format whose leaves are read by decodeValues, which fills
// its slice and returns the bytes that it allocated.
func NewFormat[V any](fanout int, decodeValues func(*wire.Reader, []V) int) *Format[V] {
	return &Format[V]{Fanout: fanout, decode: func(data string) (any, int, error) {
		in := wire.NewReader(data)
		n := &node[V]{height: in.Byte()}
		n.keys = decodeKeys(in, n.height)
		weight := int(unsafe.Sizeof(*n)) + len(n.keys)*int(unsafe.Sizeof("")+unsafe.Sizeof(Tree[V]{}))
		if n.height == 0 {
			n.values = make([]V, len(n.keys))
			weight += decodeValues(in, n.values)
		} else {
			n.children = decodeChildren[V](in, len(n.keys))
			weight += len(n.keys) * int(unsafe.Sizeof(block.Ref{}))
		}
		return n, weight, in.Close()
	}}
}

func decodeKeys(in *wire.Reader, height uint8) []string {
	keys := make([]string, in.Count(2))
	for i := range keys {
		keys[i] = in.Text()
		if i > 0 && keys[i] <= keys[i-1] {
			in.Fail()
		}
	}
	if len(keys) == 0 || height > maxHeight {
		in.Fail()
	}
	return keys
}

func decodeChildren[V any](in *wire.Reader, n int) []Tree[V] {
	children, refs := make([]Tree[V], n), make([]block.Ref, n)
	for i := range children {
		refs[i].Decode(in)
		children[i].ref = &refs[i]
	}
	return children
}

// Folder writes dirty nodes out as blocks, children before parents.
// It changes no tree, so it can work on a frozen one while edits go on.
type Folder[V any] struct {
	Reader[V]
	Writer *block.Writer
	// Append encodes a value. It may call Fold, for a tree within the value.
	Append func(b []byte, value V) ([]byte, error)
	// Rewrite makes Fold write every node afresh, dirty or not.
	Rewrite bool

	spare [][]byte
}

// Fold returns the folded equal of t.
func (f *Folder[V]) Fold(t Tree[V]) (Tree[V], error) {
	for t.node != nil && t.node.height > 0 && len(t.node.children) == 1 {
		t = t.node.children[0]
	}
	return f.fold(t)
}

func (f *Folder[V]) fold(t Tree[V]) (Tree[V], error) {
	if t.Empty() || !t.Dirty() && !f.Rewrite {
		return t, nil
	}
	n, err := f.load(t)
	if err != nil {
		return t, err
	}
	ref := n.folded.Load()
	if ref == nil || !f.Writer.Wrote(ref) {
		if ref, err = f.write(n); err != nil {
			return t, err
		}
		n.folded.Store(ref)
	}
	return At[V](ref), nil
}

func (f *Folder[V]) write(n *node[V]) (*block.Ref, error) {
	keys, children := f.mergeSmall(n)
	if f.Rewrite {
		f.fetchLevels(children, min(int(n.height), rewriteLevels))
	}
	b := wire.AppendUint(append(f.buffer(), n.height), uint64(len(keys)))
	for i, key := range keys {
		if i == 0 && n.height > 0 {
			key = "" // it bounds nothing
		}
		b = wire.AppendString(b, key)
	}
	var err error
	for _, value := range n.values {
		if b, err = f.Append(b, value); err != nil {
			return nil, err
		}
	}
	for _, child := range children {
		if child, err = f.fold(child); err != nil {
			return nil, err
		}
		b = child.ref.Append(b)
	}
	f.spare = append(f.spare, b)
	return f.Writer.Add(b), nil
}

// rewriteLevels is how far a rewrite reads ahead. It is cold after a restart, and writes wait for it in the end.
const rewriteLevels = 3

// fetchLevels prefetches the top levels of these trees, each level at once.
func (r Reader[V]) fetchLevels(level []Tree[V], levels int) {
	for r.Prefetch(level); levels > 1; levels-- {
		var below []Tree[V]
		for _, t := range level {
			if n, err := r.load(t); err == nil { // the rewrite will meet any failure
				below = append(below, n.children...)
			}
		}
		level = below
		r.Prefetch(level)
	}
}

func (f *Folder[V]) buffer() []byte {
	if last := len(f.spare) - 1; last >= 0 {
		b := f.spare[last][:0]
		f.spare = f.spare[:last]
		return b
	}
	return nil
}

// mergeSmall returns the keys and children of n, with each dirty child that is
// under a quarter full joined to a neighbour where the two fit in one node.
func (f *Folder[V]) mergeSmall(n *node[V]) ([]string, []Tree[V]) {
	small := func(t Tree[V]) bool { return t.node != nil && len(t.node.keys)*4 <= f.Format.Fanout }
	keys, children := n.keys, n.children
	for i := 1; i < len(children); i++ {
		if !small(children[i-1]) && !small(children[i]) {
			continue
		}
		if joined := f.join(children[i-1], keys[i], children[i]); joined != nil {
			keys = slices.Concat(keys[:i], keys[i+1:])
			children = slices.Concat(children[:i-1], []Tree[V]{{node: joined}}, children[i+1:])
			i--
		}
	}
	return keys, children
}

// join returns two neighbours, which meet at key, as one node, or nil if they do not fit.
// One that cannot be read stays as it is: a damaged block must not fail every fold from then on.
func (f *Folder[V]) join(a Tree[V], key string, b Tree[V]) *node[V] {
	left, err := f.load(a)
	if err != nil {
		return nil
	}
	right, err := f.load(b)
	if err != nil || len(left.keys)+len(right.keys) > f.Format.Fanout {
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
