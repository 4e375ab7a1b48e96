package depot

import (
	"cmp"
	"context"
	"slices"

	"github.com/coppicefs/coppice/internal/block"
	"github.com/coppicefs/coppice/internal/objstore"
)

// A request costs as much time as a few megabytes do, so neighbours are read
// together with whatever lies between them.
const (
	maxGap  = 64 << 10
	maxSpan = 1 << 20
)

// placed is a block, and where it is now.
type placed struct {
	ref    *block.Ref
	pack   block.PackID
	offset uint32
}

func (p placed) end() uint32 { return p.offset + p.ref.Length }

func (s *source) Prefetch(refs []*block.Ref, decode block.Decoder) {
	d := s.depot
	if len(d.reads) > maxReads/2 {
		return // leave room for those who wait
	}
	var cold []*block.Ref
	for _, ref := range refs {
		if _, warm := d.cache.GetEntryQuietly(keyOf(ref)); warm || d.pack(ref.Pack) != nil {
			continue
		}
		if _, mine := d.join(flightKey{cacheKey: keyOf(ref)}); mine {
			cold = append(cold, ref)
		}
	}
	if len(cold) > 0 {
		go d.prefetch(cold, decode)
	}
}

func (d *Depot) prefetch(refs []*block.Ref, decode block.Decoder) {
	ctx, cancel := context.WithTimeout(d.life, flightTime)
	defer cancel()
	var blocks []placed
	for _, ref := range refs {
		if pack, offset, err := d.locate(ctx, ref); err == nil {
			blocks = append(blocks, placed{ref, pack, offset})
		} else {
			d.land(flightKey{cacheKey: keyOf(ref)}, nil, nil)
		}
	}
	slices.SortFunc(blocks, func(a, b placed) int {
		return cmp.Or(cmp.Compare(a.pack.Number, b.pack.Number), cmp.Compare(a.pack.Part, b.pack.Part), cmp.Compare(a.offset, b.offset))
	})
	for len(blocks) > 0 {
		n := 1
		for n < len(blocks) && blocks[n].pack == blocks[0].pack &&
			blocks[n].offset <= blocks[n-1].end()+maxGap && blocks[n].end()-blocks[0].offset <= maxSpan {
			n++
		}
		go d.readSpan(blocks[:n], decode)
		blocks = blocks[n:]
	}
}

// readSpan makes one try. What fails is left to Load, which knows how to wait and what to report.
func (d *Depot) readSpan(blocks []placed, decode block.Decoder) {
	ctx, cancel := context.WithTimeout(d.life, flightTime)
	defer cancel()
	start, end := blocks[0].offset, blocks[len(blocks)-1].end()
	d.BlockReads.Add(1)
	span, _ := d.get(ctx, blocks[0].pack, objstore.Range{Offset: int64(start), Length: int64(end - start)})
	for _, b := range blocks {
		var value any
		if data, err := b.ref.Open(span[min(len(span), int(b.offset-start)):], b.ref.Offset); err == nil {
			value, _ = d.admit(b.ref, data, decode, true)
		}
		d.land(flightKey{cacheKey: keyOf(b.ref)}, value, nil)
	}
}
