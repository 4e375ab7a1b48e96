package btree

import (
	"unsafe"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/codec"
)

const (
	// maxHeight is far beyond any real tree; it bounds what a forged block can claim.
	maxHeight = 64
	// bufferedLeafParent stands in place of the height of a leaf parent with an insert buffer.
	bufferedLeafParent = 0x81
)

// Format is the shape and encoding of one family of trees.
//
// A node is its height, its number of keys, the keys, and then the values or
// the children's refs. Keys come together because they compress better so.
// A buffered leaf parent has its number of loose leaves before the refs, and its fingerprints after them.
// An inner node ends with each child's count, unless all of those are 0.
type Format[V any] struct {
	Fanout  int  // the keys in a full node; readers accept any number
	Buffers bool // whether large leaf parents are given an insert buffer; readers accept either
	// Count, if set, gives each value a number. Inner nodes store the sums, so that a search can pass the rest by.
	Count  func(V) uint64
	decode block.Decoder
}

// NewFormat returns a Format whose leaves are read by decodeValues, which fills
// its slice and returns the bytes that it allocated.
func NewFormat[V any](fanout int, decodeValues func(*codec.Reader, []V) int) *Format[V] {
	return &Format[V]{Fanout: fanout, decode: func(data string) (any, int, error) {
		in := codec.NewReader(data)
		n := &node[V]{height: in.Byte()}
		if n.height == placeholderTag {
			return &node[V]{unknown: decodePlaceholder(in)}, int(unsafe.Sizeof(*n)), in.Close()
		}
		n.keys = decodeKeys(in)
		weight := int(unsafe.Sizeof(*n)) + len(n.keys)*int(unsafe.Sizeof(Key{})+unsafe.Sizeof(Tree[V]{}))
		switch {
		case n.height == 0:
			n.values = make([]V, len(n.keys))
			weight += decodeValues(in, n.values)
		case n.height == bufferedLeafParent:
			n.height, n.children = 1, decodeChildren[V](in, len(n.keys)+in.Count(block.MinRefSize))
			n.insertBuffer = &insertBuffer[V]{fingerprints: make([]string, len(n.children))}
			for i := range n.children {
				n.insertBuffer.fingerprints[i] = in.Text()
			}
			weight += len(n.children) * int(unsafe.Sizeof(""))
		case n.height <= maxHeight:
			n.children = decodeChildren[V](in, len(n.keys))
		default:
			in.Fail()
		}
		if in.More() {
			for i := range n.children {
				n.children[i].count = in.Uint()
			}
		}
		return n, weight + len(n.children)*int(unsafe.Sizeof(block.Ref{})), in.Close()
	}}
}

func decodeKeys(in *codec.Reader) []Key {
	keys := make([]Key, in.Count(2))
	for i := range keys {
		keys[i] = keyOf(in.Text())
		if i > 0 && keys[i].compare(keys[i-1]) <= 0 {
			in.Fail()
		}
	}
	if len(keys) == 0 {
		in.Fail()
	}
	return keys
}

func decodeChildren[V any](in *codec.Reader, n int) []Tree[V] {
	children, refs := make([]Tree[V], n), make([]block.Ref, n)
	for i := range children {
		refs[i].Decode(in)
		children[i].ref = &refs[i]
	}
	return children
}

// appendHead encodes all of n that comes before its values or its children.
func (n *node[V]) appendHead(b []byte) []byte {
	height := n.height
	if n.insertBuffer != nil {
		height = bufferedLeafParent
	}
	b = codec.AppendUint(append(b, height), uint64(len(n.keys)))
	for i, key := range n.keys {
		if i == 0 && n.height > 0 {
			key = Key{} // it bounds nothing
		}
		b = codec.AppendString(b, key.Text)
	}
	if n.insertBuffer != nil {
		b = codec.AppendUint(b, uint64(len(n.children)-len(n.keys)))
	}
	return b
}

// appendFingerprints encodes what comes after them.
func (n *node[V]) appendFingerprints(b []byte) []byte {
	if n.insertBuffer != nil {
		for _, fingerprints := range n.insertBuffer.fingerprints {
			b = codec.AppendString(b, fingerprints)
		}
	}
	return b
}
