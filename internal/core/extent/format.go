package extent

import (
	"unsafe"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/codec"
)

const (
	// nodeTag starts every node. No node of a directory starts so, which lets the two share packs.
	nodeTag = 0xe0
	// maxHeight is far beyond any real tree. It bounds what a forged block can claim.
	maxHeight = 64
)

// IsNode reports whether a block from a pack of nodes belongs to a file rather than to a directory.
func IsNode(data string) bool { return data != "" && data[0] == nodeTag }

// AppendList encodes extents.
func AppendList(b []byte, list []Extent) []byte {
	b = codec.AppendUint(b, uint64(len(list)))
	for _, x := range list {
		b = codec.AppendUint(append(b, byte(x.Kind)), x.Size)
		switch x.Kind {
		case Inline:
			b = append(b, x.Data...)
		case Stored:
			b = x.Chunk.append(codec.AppendUint(b, x.Offset))
		case Foreign:
			b = codec.AppendString(codec.AppendUint(b, x.Offset), x.Data)
		}
	}
	return b
}

// DecodeList reads what AppendList wrote.
func DecodeList(in *codec.Reader) []Extent {
	list := make([]Extent, in.Count(2))
	var total uint64
	for i := range list {
		x := Extent{Kind: Kind(in.Byte()), Size: in.Uint()}
		room := uint64(api.MaxFile)
		switch x.Kind {
		case Hole:
		case Inline:
			x.Data = in.Take(x.Size)
		case Stored:
			x.Offset = in.Uint()
			x.Chunk = decodeChunk(in)
			room = min(room, x.Chunk.Size)
		case Foreign:
			x.Offset = in.Uint()
			x.Data = in.Text()
		default:
			in.Fail()
		}
		total += x.Size
		if x.Size == 0 || x.Size > room || x.Offset > room-x.Size || total > api.MaxFile {
			in.Fail()
		}
		list[i] = x
	}
	return list
}

func (c *Chunk) append(b []byte) []byte {
	b = codec.AppendFixed(codec.AppendUint(b, c.Lease.Number), c.Lease.Nonce)
	b = append(codec.AppendUint(b, c.Size), c.Hash[:]...)
	if api.IndexSize(c.Size) > 0 {
		b = append(b, c.Index[:]...)
	}
	return b
}

func decodeChunk(in *codec.Reader) *Chunk {
	c := &Chunk{Lease: block.WriteLease{Number: in.Uint(), Nonce: in.Fixed()}, Size: in.Uint()}
	copy(c.Hash[:], in.Take(uint64(len(c.Hash))))
	if api.IndexSize(c.Size) > 0 {
		copy(c.Index[:], in.Take(uint64(len(c.Index))))
	}
	return c
}

// Append encodes a tree that is not empty. Whatever is not in a block yet is included in place.
func (t Tree) Append(b []byte) []byte {
	if t.Ref != nil {
		return t.Ref.Append(codec.AppendUint(append(b, 0), t.Size))
	}
	b = append(b, nodeTag, t.Node.Height)
	if t.Node.Height == 0 {
		return AppendList(b, t.Node.Extents)
	}
	b = codec.AppendUint(b, uint64(len(t.Node.Children)))
	for _, child := range t.Node.Children {
		b = child.Append(b)
	}
	return b
}

// Decode reads what Tree.Append wrote.
func Decode(in *codec.Reader) Tree { return decode(in, maxHeight) }

// decode reads a tree whose root, if it is included in place, must be lower than limit.
func decode(in *codec.Reader, limit uint8) Tree {
	var t Tree
	switch in.Byte() {
	case 0:
		t = Tree{Size: in.Uint(), Ref: new(block.Ref)}
		t.Ref.Decode(in)
	case nodeTag:
		t = decodeNode(in, limit).Tree()
	}
	if t.Size == 0 || t.Size > api.MaxFile {
		in.Fail()
	}
	return t
}

func decodeNode(in *codec.Reader, limit uint8) *Node {
	n := &Node{Height: in.Byte()}
	if n.Height >= limit {
		in.Fail()
		return n
	}
	if n.Height == 0 {
		n.Extents = DecodeList(in)
		n.size = Length(n.Extents)
		return n
	}
	for range in.Count(4) {
		child := decode(in, n.Height)
		n.size += child.Size
		if child.Size == 0 || n.size > api.MaxFile {
			in.Fail()
			break
		}
		n.Children = append(n.Children, child)
	}
	return n
}

// DecodeBlock is the block.Decoder of nodes. Its value is a *Node.
func DecodeBlock(data string) (value any, weight int, err error) {
	const (
		perExtent = int(unsafe.Sizeof(Extent{}) + unsafe.Sizeof(Chunk{}))
		perChild  = int(unsafe.Sizeof(Tree{}) + unsafe.Sizeof(block.Ref{}))
	)
	in := codec.NewReader(data)
	n := Decode(in).Node
	if in.Close() != nil || n == nil {
		return nil, 0, codec.ErrMalformed
	}
	return n, int(unsafe.Sizeof(*n)) + len(n.Extents)*perExtent + len(n.Children)*perChild, nil
}

// Checkpoint writes out the nodes of t that are in memory, children first, and returns an equal tree that is all in blocks.
func Checkpoint(w *block.Writer, t Tree) Tree {
	n := t.Node
	if n == nil {
		return t
	}
	ref := n.checkpointed.Load()
	if ref == nil || !w.Wrote(ref) {
		flat := &Node{Height: n.Height, Extents: n.Extents, Children: make([]Tree, len(n.Children))}
		for i, child := range n.Children {
			flat.Children[i] = Checkpoint(w, child)
		}
		ref = w.Add(Tree{Node: flat}.Append(nil))
		n.checkpointed.Store(ref)
	}
	return Tree{Size: t.Size, Ref: ref}
}
