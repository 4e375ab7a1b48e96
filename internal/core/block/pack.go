package block

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"

	"github.com/klauspost/compress/s2"

	"github.com/coppicefs/coppice/internal/core/codec"
)

// Kind says what a pack holds. Things that die at different times, or are
// read by different people, go in different packs.
type Kind byte

// The kinds of pack.
const (
	Nodes   Kind = 'n' // directories, and the extents of large files
	Bodies  Kind = 'b' // small files
	Catalog Kind = 'k' // never moved by compaction, since it says where the others went
	Counts  Kind = 't' // the collector's reference counts; the catalog has no row for such a pack
	Commit  Kind = 'c' // one commit; the pack's Part and Nonce are its epoch's
)

// copies is how often a pack of this kind holds each block. Every write and every start needs the catalog,
// and it is small, so its packs end with a spare copy of all their blocks.
func (k Kind) copies() int {
	if k == Catalog {
		return 2
	}
	return 1
}

// PackID names a pack. A block never refers to one with a higher Number.
type PackID struct {
	Number uint64 // the version that was checkpointed, or that granted the writer's write lease
	Nonce  uint64 // the epoch's or the write lease's, so that no two writers share a name
	Part   uint32
	Kind   Kind
}

func (p PackID) String() string {
	return fmt.Sprintf("%016x-%016x-%c%08x", p.Number, p.Nonce, p.Kind, p.Part)
}

// ParsePackID is the inverse of String.
func ParsePackID(s string) (p PackID, ok bool) {
	if len(s) != 16+1+16+1+1+8 {
		return PackID{}, false
	}
	p = PackID{Number: hexOrZero(s[:16]), Nonce: hexOrZero(s[17:33]), Kind: Kind(s[34]), Part: uint32(hexOrZero(s[35:]))}
	return p, p.String() == s
}

// hexOrZero is for a parser that checks its result by formatting it again.
func hexOrZero(digits string) uint64 {
	n, _ := strconv.ParseUint(digits, 16, 64)
	return n
}

// Append encodes p.
func (p PackID) Append(b []byte) []byte {
	b = codec.AppendFixed(codec.AppendUint(b, p.Number), p.Nonce)
	return codec.AppendUint(append(b, byte(p.Kind)), uint64(p.Part))
}

// DecodePackID reads what Append wrote.
func DecodePackID(in *codec.Reader) PackID {
	return PackID{Number: in.Uint(), Nonce: in.Fixed(), Kind: Kind(in.Byte()), Part: in.Uint32()}
}

// PackHeader starts every pack: a magic word and the format number.
const PackHeader = "coppice pack 1\n"

// PackSize is the size at which a Writer starts a new pack.
const PackSize = 4 << 20

// fullPack is PackSize, unless the simulation has shrunk it.
var fullPack = PackSize

// MaxBlock bounds what a compressed block expands to, and so what a forged one can make us allocate.
const MaxBlock = 256 << 20

// A stored block is one byte that names its compression, then the bytes.
const (
	plain byte = iota
	compressed
)

// Writer fills a series of packs with blocks.
type Writer struct {
	id      PackID
	pack    []byte
	scratch []byte
	emit    func(PackID, []byte)
}

// NewWriter returns a Writer that hands each finished pack to emit, starting with first.
func NewWriter(first PackID, emit func(PackID, []byte)) *Writer {
	return &Writer{id: first, emit: emit}
}

// Add stores a copy of data.
func (w *Writer) Add(data []byte) *Ref {
	if len(w.pack) == 0 {
		w.pack = append(w.pack, PackHeader...)
	}
	if need := len(data) + 1; cap(w.pack)-len(w.pack) < need {
		w.pack = slices.Grow(w.pack, max(need, min(3*len(w.pack), PackSize-len(w.pack)+PackSize/16)))
	}
	ref := &Ref{Hash: Sum(data), Pack: w.id, Offset: uint32(len(w.pack))}
	w.pack, w.scratch = Compress(w.pack, data, w.scratch)
	ref.Length = uint32(len(w.pack)) - ref.Offset
	if len(w.pack)*w.id.Kind.copies() >= fullPack {
		w.Flush()
	}
	return ref
}

// Wrote reports whether ref came from this Writer.
func (w *Writer) Wrote(ref *Ref) bool {
	return ref.Pack.Number == w.id.Number && ref.Pack.Nonce == w.id.Nonce && ref.Pack.Kind == w.id.Kind
}

// Flush finishes the current pack, if it holds anything.
func (w *Writer) Flush() {
	if len(w.pack) > 0 {
		spare := bytes.Repeat(w.pack[len(PackHeader):], w.id.Kind.copies()-1)
		pack := make([]byte, 0, len(w.pack)+len(spare)+crc32.Size)
		w.emit(w.id, Seal(w.id.Kind, append(append(pack, w.pack...), spare...)))
		w.pack = w.pack[:0]
		w.id.Part++
	}
}

// Compress appends the stored form of data to b. It returns scratch for reuse.
func Compress(b, data, scratch []byte) (out, reuse []byte) {
	if len(data) <= MaxBlock { // or nobody would expand it
		if scratch = s2.Encode(scratch[:cap(scratch)], data); len(scratch) < len(data) {
			return append(append(b, compressed), scratch...), scratch
		}
	}
	return append(append(b, plain), data...), scratch
}

// Expand returns the canonical form of a stored block, in memory of its own, if it has this hash.
func Expand(stored []byte, hash Hash) (string, error) {
	data, err := expand(stored)
	if err != nil {
		return "", err
	}
	if Sum(data) != hash {
		return "", errMismatch
	}
	return codec.Freeze(data), nil
}

// HashOf returns the hash of a stored block.
func HashOf(stored []byte) (Hash, error) {
	data, err := expand(stored)
	return Sum(data), err
}

var errMismatch = errors.New("the bytes do not match their hash")

func expand(stored []byte) ([]byte, error) {
	if len(stored) == 0 {
		return nil, codec.ErrMalformed
	}
	switch body := stored[1:]; stored[0] {
	case plain:
		return append([]byte(nil), body...), nil
	case compressed:
		if n, err := s2.DecodedLen(body); err != nil || n > MaxBlock {
			return nil, codec.ErrMalformed
		}
		return s2.Decode(nil, body)
	}
	return nil, fmt.Errorf("unknown compression %d: damaged, or from a newer Coppice", stored[0])
}

// OpenSpare takes the spare copy of a block of the catalog out of its whole pack, and checks it.
func (r *Ref) OpenSpare(pack []byte) (string, error) {
	blocks := max(len(pack)-len(PackHeader), 0) / 2
	return r.Open(pack[blocks:], 0)
}

// HalvesAgree reports whether a whole pack of the catalog has its header, and then the same bytes twice.
func HalvesAgree(pack []byte) bool {
	blocks, ok := bytes.CutPrefix(pack, []byte(PackHeader))
	return ok && bytes.Equal(blocks[:len(blocks)/2], blocks[len(blocks)/2:])
}

// Open takes the block out of bytes of its pack that start at offset from, and checks it.
func (r *Ref) Open(pack []byte, from uint32) (string, error) {
	if r.Offset < from || uint64(r.Offset-from)+uint64(r.Length) > uint64(len(pack)) {
		return "", r.Corrupt("the pack is too short")
	}
	data, err := Expand(pack[r.Offset-from:][:r.Length], r.Hash)
	if err != nil {
		return "", r.Corrupt(err)
	}
	return data, nil
}
