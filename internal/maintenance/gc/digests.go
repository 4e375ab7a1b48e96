package gc

// A copy outlives its source, so compaction checks each live block that it copies against the block's hash.
// Reads that agree prove nothing: a bad gateway or a bad replica damages each of them alike.
//
// The hashes are in the refs, and the trace of a large tree cannot keep them all. So once the sparse packs
// are known, another trace gathers those of their blocks, for as many merges as fit in memory.

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

// maxDigests bounds the digests that one trace gathers, at 12 bytes each.
var maxDigests = 8 << 20

// digest is where a block was first written in its pack, and how its hash starts.
type digest struct {
	span
	hash uint32
}

func startOf(hash block.Hash) uint32 { return binary.LittleEndian.Uint32(hash[:]) }

func (d digest) matches(stored []byte) bool {
	hash, err := block.HashOf(stored)
	return err == nil && startOf(hash) == d.hash
}

// digests is the live blocks of some merges. When there are too many, it gives up the last merges, but never the first.
type digests struct {
	mu     sync.Mutex
	merges []*merge
	packs  map[block.PackID]*packDigests // It has an entry for each tenant of those merges.
	count  int
}

type packDigests struct {
	all    []digest
	unique int // There were so many when repeats were last removed. Clones meet one block many times.
}

func newDigests(merges []*merge) *digests {
	d := &digests{merges: merges, packs: map[block.PackID]*packDigests{}}
	for _, m := range merges {
		for t := range m.tenants {
			d.packs[t.id] = new(packDigests)
		}
	}
	return d
}

func (d *digests) add(ref *block.Ref) {
	d.mu.Lock()
	defer d.mu.Unlock()
	p := d.packs[ref.Pack]
	if p == nil {
		return
	}
	p.all = append(p.all, digest{spanOf(ref), startOf(ref.Hash)})
	d.count++
	if before := len(p.all); before > 2*p.unique {
		slices.SortFunc(p.all, func(a, b digest) int { return cmp.Compare(a.start, b.start) })
		p.all = slices.Compact(p.all)
		p.unique = len(p.all)
		d.count -= before - p.unique
	}
	for d.count > maxDigests && len(d.merges) > 1 {
		last := len(d.merges) - 1
		for t := range d.merges[last].tenants {
			d.count -= len(d.packs[t.id].all)
			delete(d.packs, t.id)
		}
		d.merges = d.merges[:last]
	}
}

// gatherDigests returns the digests for the first of some merges, which must be in order of age.
func (c *collection) gatherDigests(ctx context.Context, k *kept, merges []*merge) (*digests, error) {
	if err := c.look(ctx); err != nil { // Earlier merges have moved nodes.
		return nil, err
	}
	// A successor may have let go of blocks that the roots lead to, and they would seem damaged.
	if live, err := catalog.Leases.Has(c.catalog, c.writeLease.String()); err != nil || !live {
		return nil, cmp.Or(err, error(errRevoked))
	}
	d := newDigests(merges)
	t := newTracer(merges[0].sources[0].oldest(), c.fetchPack)
	t.meet = d.add
	if err := k.roots(c.catalog, c.trashReader(ctx), t.root); err != nil {
		return nil, err
	}
	if err := t.run(ctx, func() error { return nil }); err != nil {
		return nil, err
	}
	return d, c.markFormerTrash(ctx, k, t)
}
