package blockstore

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// maxMissed is a generation of Store.missed.
const maxMissed = 4096

// noteMissed records that the store has not shown a block of this pack.
func (d *Store) noteMissed(pack block.PackID) {
	first, _ := d.missed.get(pack)
	if first.IsZero() {
		first = time.Now()
	}
	d.missed.put(pack, first, 1)
}

// noteShown records that it has, so that an earlier miss no longer counts.
func (d *Store) noteShown(pack block.PackID) {
	if first, _ := d.missed.get(pack); !first.IsZero() {
		d.missed.put(pack, time.Time{}, 1)
	}
}

// Impatient is a Source that fails with block.ErrMissing, rather than wait, if a block of the tree has long been missing and no server has it.
// The store may still be hiding it, so the caller must ask again some day, and give nothing up.
type Impatient struct {
	block.Source
	blockStore *Store
	ctx        context.Context

	mu      sync.Mutex
	missing map[block.Ref]bool
}

// Impatient returns an Impatient that reads through src. It serves one piece of work, since it asks only once for a block that is missing.
func (d *Store) Impatient(ctx context.Context, src block.Source) *Impatient {
	return &Impatient{Source: src, blockStore: d, ctx: ctx, missing: map[block.Ref]bool{}}
}

// Load implements block.Source.
func (s *Impatient) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	s.mu.Lock()
	missing := s.missing[*ref]
	s.mu.Unlock()
	if !missing && !s.blockStore.longMissing(s.ctx, ref) {
		return s.Source.Load(ref, decode)
	}
	retry.Progressed(s.ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.missing[*ref] = true
	return nil, ref.Missing()
}

// Missing returns the blocks that s has not waited for.
func (s *Impatient) Missing() []block.Ref {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.missing))
}

// longMissing reports whether a block's pack was missed long ago, and the block is still nowhere.
func (d *Store) longMissing(ctx context.Context, ref *block.Ref) bool {
	first, _ := d.missed.get(ref.Pack)
	if first.IsZero() || time.Since(first) < d.MissingAfter || ref.Pack.Kind == block.Catalog || ctx.Err() != nil {
		return false
	}
	if _, ok := d.Rescue(ctx, ref); ok {
		return false
	}
	_, err := d.readBlock(ctx, ref)
	return errors.Is(err, objstore.ErrMissing)
}
