package gc

import (
	"cmp"
	"slices"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

// maxExtents bounds what is remembered of one pack, in a trace and in its forwarding.
const maxExtents = 1024

// extent is the bytes of a pack from start up to end.
type extent struct{ start, end uint32 }

func extentOf(ref *block.Ref) extent { return extent{ref.Offset, ref.Offset + ref.Length} }

// extents are merged when they are in order and do not touch.
type extents []extent

// add appends e, and may leave x unmerged. Checkpoints write depth first, so e often continues the last.
func (x extents) add(e extent) extents {
	if n := len(x); n > 0 && x[n-1].end == e.start {
		x[n-1].end = e.end
		return x
	}
	return append(x, e)
}

func (x extents) merge() extents {
	slices.SortFunc(x, func(a, b extent) int { return cmp.Compare(a.start, b.start) })
	out := x[:0]
	for _, e := range x {
		if n := len(out); n > 0 && e.start <= out[n-1].end {
			out[n-1].end = max(out[n-1].end, e.end)
		} else {
			out = append(out, e)
		}
	}
	return out
}

// coarsen closes the narrowest gaps of merged extents until at most limit are
// left. That keeps some dead bytes, which is always safe.
func (x extents) coarsen(limit int) extents {
	excess := len(x) - limit
	if excess <= 0 {
		return x
	}
	gaps := make([]uint32, len(x)-1)
	for i := range gaps {
		gaps[i] = x[i+1].start - x[i].end
	}
	slices.Sort(gaps)
	widest := gaps[excess-1]
	narrower, _ := slices.BinarySearch(gaps, widest)
	out, ties := x[:1], excess-narrower
	for _, e := range x[1:] {
		last := &out[len(out)-1]
		switch gap := e.start - last.end; {
		case gap < widest:
			last.end = e.end
		case gap == widest && ties > 0:
			last.end, ties = e.end, ties-1
		default:
			out = append(out, e)
		}
	}
	return out
}

// covers reports whether merged extents hold the byte at offset.
func (x extents) covers(offset uint32) bool {
	i, exact := slices.BinarySearchFunc(x, offset, func(e extent, o uint32) int { return cmp.Compare(e.start, o) })
	return exact || i > 0 && offset < x[i-1].end
}

// piece is an extent of a pack, and where it lies in the object that holds it now.
type piece struct {
	extent
	at uint32
}

func (p piece) length() uint32 { return p.end - p.start }

// pieces locates merged extents. Forward is nil for a pack that is still its own
// object; otherwise whatever it leaves out is gone already, and is dropped.
func (x extents) pieces(forward *catalog.Forward) (pieces []piece) {
	if forward == nil {
		for _, e := range x {
			pieces = append(pieces, piece{e, e.start})
		}
		return pieces
	}
	for i := 0; i < len(forward.GetFrom()) && len(x) > 0; {
		from := forward.GetFrom()[i]
		end := from + forward.GetLength()[i]
		if both := (extent{max(from, x[0].start), min(end, x[0].end)}); both.start < both.end {
			pieces = append(pieces, piece{both, forward.GetTo()[i] + both.start - from})
		}
		if end <= x[0].end {
			i++
		} else {
			x = x[1:]
		}
	}
	return pieces
}
