package counts

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/extent"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// Every object is described by a block.Ref. A chunk's has its write lease in place of a pack, with this kind.
const chunkKind block.Kind = 'd'

// Chunk returns the object for a chunk. The size serves only for reports.
func Chunk(lease block.WriteLease, hash block.Hash, size uint64) block.Ref {
	return block.Ref{Hash: hash, Pack: lease.Pack(chunkKind), Length: uint32(min(size, math.MaxUint32))}
}

// LeaseOf returns the write lease that a chunk or a pack was stored under. A checkpoint's is one that was never live.
func LeaseOf(id block.PackID) block.WriteLease {
	return block.WriteLease{Number: id.Number, Nonce: id.Nonce}
}

// IsChunk reports whether an object is a chunk, and not a block.
func IsChunk(object *block.Ref) bool { return object.Pack.Kind == chunkKind }

func describe(object *block.Ref) string {
	if IsChunk(object) {
		return fmt.Sprintf("chunk %s/%s", LeaseOf(object.Pack), object.Hash)
	}
	return object.String()
}

func appendPack(b []byte, id block.PackID) []byte {
	b = codec.AppendFixed(appendNumber(b, id.Number), id.Nonce)
	return binary.BigEndian.AppendUint32(append(b, byte(id.Kind)), ^id.Part)
}

// decodePack reads what appendPack wrote.
func decodePack(in *codec.Reader) block.PackID {
	return block.PackID{Number: ^in.Fixed(), Nonce: in.Fixed(), Kind: block.Kind(in.Byte()), Part: ^decodeFixed32(in)}
}

func decodeFixed32(in *codec.Reader) (n uint32) {
	for range 4 {
		n = n<<8 | uint32(in.Byte())
	}
	return n
}

// appendRowKey appends the key of the row that has an object's count.
//
// Two chunks whose leases have one number may share a fingerprint, and so a count. Neither is dead until both are,
// which is safe. The first to lose its references is then left for a listing to find.
func appendRowKey(b []byte, object *block.Ref) []byte {
	if IsChunk(object) {
		b = appendNumber(append(b, chunkSection...), object.Pack.Number)
		return codec.AppendFixed(b, Digest(object.Hash)^object.Pack.Nonce)
	}
	b = appendPack(append(b, blockSection...), object.Pack)
	return binary.BigEndian.AppendUint32(b, object.Offset/stripeBytes)
}

// keyIn returns an object's own key, after a prefix.
func keyIn(prefix string, object *block.Ref) string {
	b := appendRowKey(append(make([]byte, 0, 48), prefix...), object)
	return string(binary.BigEndian.AppendUint32(b, object.Offset))
}

// References is a list of objects, with one element for each reference.
type References []block.Ref

// AddEntry adds what a checkpointed entry refers to.
func (r *References) AddEntry(e *namespace.Entry) {
	if ref := e.Children.Ref(); ref != nil {
		*r = append(*r, *ref)
	}
	if e.Form == namespace.Large {
		r.addExtents(e.Extents())
	} else if e.Body != nil {
		*r = append(*r, *e.Body)
	}
}

// AddExtent adds an extent's chunk, if it has one.
func (r *References) AddExtent(x extent.Extent) {
	if x.Kind == extent.Stored {
		*r = append(*r, Chunk(x.Chunk.Lease, x.Chunk.Hash, x.Chunk.ObjectSize()))
	}
}

func (r *References) addExtents(t extent.Tree) {
	t.Walk(r.AddExtent, func(stored extent.Tree) { *r = append(*r, *stored.Ref) })
}

// Node is a node of a directory, of the trash or of a file's extents, and all that it refers to.
type Node struct {
	block.Ref
	References References
	// Imports counts its references to objects outside the tree, and ImportedBytes the bytes that those stand for.
	Imports, ImportedBytes uint64
}

func (n *Node) addImport(size uint64) {
	n.Imports++
	n.ImportedBytes += size
}

func (n *Node) addImports(t extent.Tree) {
	t.Walk(func(x extent.Extent) {
		if x.Kind == extent.Foreign {
			n.addImport(x.Size)
		}
	}, func(extent.Tree) {})
}

// ParseNode decodes the bytes of a node, which have been checked against its hash.
func ParseNode(ref block.Ref, data string) (Node, error) {
	n := Node{Ref: ref}
	if extent.IsNode(data) {
		value, err := ref.Parse(data, extent.DecodeBlock)
		if extents, ok := value.(*extent.Node); ok {
			n.References.addExtents(extents.Tree())
			n.addImports(extents.Tree())
		}
		return n, err
	}
	decoded, err := namespace.NewReader(loaded(data)).Root(btree.At[*namespace.Entry](&ref))
	if btree.AsPlaceholder(err) != nil {
		return n, nil // A named version keeps what it stands for.
	}
	if err != nil {
		return n, err
	}
	n.References = make(References, 0, len(decoded.Children)+len(decoded.Values))
	for _, child := range decoded.Children {
		n.References = append(n.References, *child.Ref())
	}
	for _, e := range decoded.Values {
		n.References.AddEntry(e)
		if e.Form == namespace.Foreign {
			n.addImport(e.Size)
		}
		if e.Form == namespace.Large {
			n.addImports(e.Extents())
		}
	}
	return n, nil
}

// loaded is a block.Source of one block, which has been checked already.
type loaded string

func (l loaded) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	return ref.Parse(string(l), decode)
}

func (loaded) Prefetch([]*block.Ref, block.Decoder) {}
