package gc

import (
	"encoding/binary"
	"slices"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/codec"
)

const (
	// maxMarks bounds the chunks that one trace marks, at 8 bytes each.
	maxMarks = 16 << 20
	// A mark is the place of a chunk's write lease in the window, followed by so many bits of a hash.
	markHashBits = 30
	maxWindow    = 1 << (64 - markHashBits)
)

// chunkID is what a chunk's key is made of.
type chunkID struct {
	lease block.WriteLease
	hash  block.Hash
}

// chunkMarks is the live chunks that a trace has met, of those whose write leases are numbered from
// first up to end. That range is its window. When there are too many marks, the window shrinks from the end.
//
// Two chunks whose leases have the same number may share a mark, which keeps a dead one.
// Each trace has another salt, so that a later one tells them apart.
type chunkMarks struct {
	first, end uint64
	salt       uint64
	limit      int
	marks      []uint64
	sorted     int // So many of the marks were in order, and without repeats, when that was last seen to.
}

func newChunkMarks(first, end, salt uint64, limit int) chunkMarks {
	return chunkMarks{first: first, end: min(end, first+maxWindow), salt: salt, limit: limit}
}

func (m *chunkMarks) markOf(id chunkID) uint64 {
	const odd = 0x9e3779b97f4a7c15 // The high bits of a product with this depend on all the bits of the other factor.
	mixed := ((id.lease.Nonce^m.salt)*odd ^ binary.LittleEndian.Uint64(id.hash[:])) * (m.salt*odd | 1)
	return (id.lease.Number-m.first)<<markHashBits | mixed>>(64-markHashBits)
}

func (m *chunkMarks) add(id chunkID) {
	if id.lease.Number < m.first || id.lease.Number >= m.end {
		return
	}
	m.marks = append(m.marks, m.markOf(id))
	if len(m.marks) >= max(m.limit, m.sorted+m.limit/4) {
		m.shrink()
	}
}

// shrink makes room for more marks. The window keeps at least one number, however many chunks that has.
func (m *chunkMarks) shrink() {
	m.sort()
	keep := m.limit * 3 / 4
	if len(m.marks) <= keep {
		return
	}
	width := max(1, m.marks[keep]>>markHashBits)
	m.end = m.first + width
	m.sorted, _ = slices.BinarySearch(m.marks, width<<markHashBits)
	m.marks = m.marks[:m.sorted]
}

func (m *chunkMarks) sort() {
	if m.sorted < len(m.marks) {
		slices.Sort(m.marks)
		m.marks = slices.Compact(m.marks)
		m.sorted = len(m.marks)
	}
}

// has reports whether a chunk within the window may have been met.
func (m *chunkMarks) has(id chunkID) bool {
	m.sort()
	_, found := slices.BinarySearch(m.marks, m.markOf(id))
	return found
}

func (m *chunkMarks) append(b []byte) []byte {
	m.sort()
	b = codec.AppendUint(codec.AppendUint(b, m.first), m.end)
	b = codec.AppendUint(codec.AppendFixed(b, m.salt), uint64(len(m.marks)))
	var last uint64
	for _, mark := range m.marks {
		b = codec.AppendUint(b, mark-last)
		last = mark
	}
	return b
}

func (m *chunkMarks) decode(in *codec.Reader) {
	m.first = in.Uint()
	m.end = in.Uint()
	m.salt = in.Fixed()
	m.marks = make([]uint64, in.Count(1))
	var last uint64
	for i := range m.marks {
		m.marks[i] = last + in.Uint()
		if i > 0 && m.marks[i] <= last {
			in.Fail()
		}
		last = m.marks[i]
	}
	m.sorted = len(m.marks)
}
