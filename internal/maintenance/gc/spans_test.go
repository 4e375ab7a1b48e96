package gc

import (
	"slices"
	"testing"

	"github.com/coppicefs/coppice/internal/core/catalog"
)

// spansOf reads pairs of bytes as a start and a length.
func spansOf(data []byte) (x spans) {
	for ; len(data) >= 2; data = data[2:] {
		x = x.add(span{uint32(data[0]), uint32(data[0]) + 1 + uint32(data[1]%8)})
	}
	return x
}

// No live byte is lost by coarsening, and each is copied from where the forwarding has it.
func FuzzExtents(f *testing.F) {
	f.Add([]byte{9, 1, 0, 3, 20, 2, 30, 0, 4, 1, 40, 7}, []byte{0, 7, 8, 3, 21, 7, 42, 1}, uint8(2))
	f.Fuzz(func(t *testing.T, marked, forwarded []byte, limit uint8) {
		x, present := spansOf(marked).merge().coarsen(1+int(limit)), spansOf(forwarded).merge()
		if len(x) > 1+int(limit) {
			t.Fatalf("%d spans are left", len(x))
		}
		forward, place := new(catalog.Forward), map[uint32]uint32{}
		for _, e := range present {
			forward.From, forward.Length = append(forward.From, e.start), append(forward.Length, e.end-e.start)
			forward.To = append(forward.To, uint32(len(place)))
			for b := e.start; b < e.end; b++ {
				place[b] = uint32(len(place))
			}
		}
		pieces := x.pieces(forward)
		for _, e := range spansOf(marked) {
			for b := e.start; b < e.end; b++ {
				want, there := place[b]
				i := slices.IndexFunc(pieces, func(p piece) bool { return p.start <= b && b < p.end })
				covered := slices.ContainsFunc(x, func(s span) bool { return s.start <= b && b < s.end })
				if !covered || there != (i >= 0) || there && pieces[i].at+b-pieces[i].start != want {
					t.Fatalf("byte %d is lost or misplaced in %v", b, pieces)
				}
			}
		}
	})
}
