package gc

import (
	"cmp"
	"slices"

	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/counts"
)

// maxSpans bounds the pieces in the forwarding of one pack.
var maxSpans = 1024

// span is the bytes of a pack from start up to end.
type span struct{ start, end uint32 }

// spans are merged when they are in order and do not touch.
type spans []span

// liveSpans returns where some blocks of one pack are, merged.
func liveSpans(stripes []*counts.Stripe) (x spans) {
	for _, s := range stripes {
		for _, m := range s.Members {
			x = x.add(span{m.Offset, m.Offset + m.Length})
		}
	}
	return x.merge()
}

// add appends e, and may leave x unmerged. Checkpoints write depth first, so e often continues the last.
func (x spans) add(e span) spans {
	if n := len(x); n > 0 && x[n-1].end == e.start {
		x[n-1].end = e.end
		return x
	}
	return append(x, e)
}

func (x spans) merge() spans {
	slices.SortFunc(x, func(a, b span) int { return cmp.Compare(a.start, b.start) })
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

// coarsen closes the narrowest gaps of merged spans until at most limit are
// left. That keeps the room of some dead blocks, which is always safe.
func (x spans) coarsen(limit int) spans {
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

// piece is a span of a pack, and where it lies in the object that holds it now.
type piece struct {
	span
	at uint32
}

func (p piece) length() uint32 { return p.end - p.start }

func lengthOf(pieces []piece) (bytes uint64) {
	for _, p := range pieces {
		bytes += uint64(p.length())
	}
	return bytes
}

// pieces locates merged spans. Forward is nil for a pack that is still its own
// object; otherwise whatever it leaves out is gone already, and is dropped.
func (x spans) pieces(forward *catalog.Forward) (pieces []piece) {
	if forward == nil {
		for _, e := range x {
			pieces = append(pieces, piece{e, e.start})
		}
		return pieces
	}
	for i := 0; i < len(forward.GetFrom()) && len(x) > 0; {
		from := forward.GetFrom()[i]
		end := from + forward.GetLength()[i]
		if both := (span{max(from, x[0].start), min(end, x[0].end)}); both.start < both.end {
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
