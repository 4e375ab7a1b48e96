package counts

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/codec"
)

// stripeBytes is the part of a pack whose blocks share a row. It is part of the stored format.
const stripeBytes = 16 << 10

// Stripe is one row of counts: the blocks that start in one part of a pack, or else a single chunk.
//
// A block takes two or three bytes in it. Their hashes would take ten times that, so it has only their sum.
// That is enough to check a copy of the blocks without finding the nodes that refer to them.
type Stripe struct {
	Pack    block.PackID
	Members []Member // They are in order of offset.
	Sum     uint64   // This is the sum of the Digest of each member.

	key string
}

// Member is one object of a Stripe. A chunk has no offset or length.
type Member struct {
	Offset, Length uint32
	count          uint64 // It is zero for a node in the Dying queue.
}

// Digest is what a block adds to the Sum of its Stripe.
func Digest(hash block.Hash) uint64 { return binary.LittleEndian.Uint64(hash[:]) }

func (s *Stripe) ofChunk() bool { return strings.HasPrefix(s.key, chunkSection) }

func (s *Stripe) find(offset uint32) (index int, found bool) {
	return slices.BinarySearchFunc(s.Members, offset, func(m Member, o uint32) int { return cmp.Compare(m.Offset, o) })
}

// encode writes the sum, and then for each member the gap before it, its length, and its count unless that is one.
func (s *Stripe) encode() string {
	if s.ofChunk() {
		return string(codec.AppendUint(nil, s.Members[0].count))
	}
	b := codec.AppendFixed(make([]byte, 0, 8+3*len(s.Members)), s.Sum)
	var end uint32
	for _, m := range s.Members {
		head := uint64(m.Offset-end) << 1
		if m.count != 1 {
			head++
		}
		b = codec.AppendUint(codec.AppendUint(b, head), uint64(m.Length))
		if m.count != 1 {
			b = codec.AppendUint(b, m.count)
		}
		end = m.Offset + m.Length
	}
	return codec.Freeze(b)
}

func decodeStripe(r row) (*Stripe, error) {
	s, in := &Stripe{key: r.key}, codec.NewReader(r.value)
	if s.ofChunk() {
		s.Members = []Member{{count: in.Uint()}}
		return s, finish(in)
	}
	s.Pack = decodePack(codec.NewReader(r.key[len(blockSection):]))
	s.Sum = in.Fixed()
	s.Members = make([]Member, 0, len(r.value)/2)
	var end uint32
	for in.More() {
		head := in.Uint()
		m := Member{Offset: end + uint32(head>>1), Length: in.Uint32(), count: 1}
		if head&1 != 0 {
			m.count = in.Uint()
		}
		s.Members = append(s.Members, m)
		end = m.Offset + m.Length
	}
	return s, finish(in)
}

func decodeStripes(rows []row) ([]*Stripe, error) {
	stripes := make([]*Stripe, len(rows))
	for i, r := range rows {
		s, err := decodeStripe(r)
		if err != nil {
			return nil, err
		}
		stripes[i] = s
	}
	return stripes, nil
}

// stripe returns the row with this key, which has no members if there is none.
func (t *Table) stripe(key string) (*Stripe, error) {
	value, found, err := t.rows.Get(t.tree, key)
	if !found {
		return &Stripe{key: key}, err
	}
	return decodeStripe(row{key, value})
}

func (t *Table) putStripe(s *Stripe) error {
	if len(s.Members) == 0 {
		return t.rows.Delete(&t.tree, s.key)
	}
	return t.rows.Put(&t.tree, s.key, s.encode())
}

// Stripes returns the blocks of a pack that are in the table, in order.
func (t *Table) Stripes(id block.PackID) ([]*Stripe, error) {
	prefix := packKey(blockSection, id)
	rows, err := t.page(prefix, after(prefix), math.MaxInt)
	if err != nil {
		return nil, err
	}
	return decodeStripes(rows)
}

// PrefetchStripes hints that the Stripes of these packs will be asked for.
func (t *Table) PrefetchStripes(packs []block.PackID) error {
	keys := make([]string, len(packs))
	for i, id := range packs {
		keys[i] = packKey(blockSection, id)
	}
	slices.Sort(keys)
	return t.prefetch(keys)
}

func packKey(section string, id block.PackID) string { return string(appendPack([]byte(section), id)) }
