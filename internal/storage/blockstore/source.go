package blockstore

import (
	"context"
	"errors"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// Resident returns a Source that never waits: it fails with block.ErrCold instead.
func (d *Store) Resident() block.Source { return residentSource{d, false} }

// Passing is Resident, for nodes that are about to be replaced by dirty ones, and so are not worth caching.
func (d *Store) Passing() block.Source { return residentSource{d, true} }

type residentSource struct {
	*Store
	editing bool
}

func (s residentSource) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	c, err := s.resident(ref, decode, !s.editing)
	if err != nil {
		return nil, err
	}
	if s.editing {
		s.noteEdit(ref, c)
	}
	return c.value, nil
}

func (residentSource) Prefetch([]*block.Ref, block.Decoder) {}

// Source returns a Source that waits for blocks until ctx ends.
func (d *Store) Source(ctx context.Context) block.Source { return &source{blockStore: d, ctx: ctx} }

// Editing is Source, for blocks that a commit is going to change.
func (d *Store) Editing(ctx context.Context) block.Source {
	return &source{blockStore: d, ctx: ctx, editing: true}
}

// Urgent is Editing, for blocks that the committer has just used: it asks a peer before the store.
func (d *Store) Urgent(ctx context.Context) block.Source {
	return &source{blockStore: d, ctx: ctx, editing: true, urgent: true}
}

type source struct {
	blockStore      *Store
	ctx             context.Context
	editing, urgent bool
	patience        time.Duration // After this time it begins no new search for a block. Zero means no limit.
}

func (s *source) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	c, err := s.await(ref, decode)
	if err != nil {
		return nil, err
	}
	if s.editing {
		s.blockStore.noteEdit(ref, c)
	}
	return c.value, nil
}

func (s *source) await(ref *block.Ref, decode block.Decoder) (*cached, error) {
	d, key := s.blockStore, flightKey{keyOf(ref), s.urgent}
	for began := time.Now(); ; {
		if c, err := d.resident(ref, decode, true); !errors.Is(err, block.ErrCold) {
			return c, err
		}
		if s.ctx.Err() != nil || d.lifetime.Err() != nil || d.givesUp(began) || s.patience > 0 && time.Since(began) >= s.patience {
			return nil, objstore.Unanswered("%s did not come from the store in time", ref)
		}
		f, mine := d.join(key)
		if mine {
			go d.fly(key, ref, decode)
		}
		select {
		case <-f.done:
			if f.block != nil {
				retry.Progressed(s.ctx)
			}
			// Another's failure may be that of another copy of the same bytes.
			if f.block != nil || f.err != nil && mine {
				return f.block, f.err
			}
			key.urgent = true // The store may never answer, so the next search begins with a peer.
		case <-s.ctx.Done():
		}
	}
}

// Prefetch does nothing: whoever reads enough to gain by it uses a Scan.
func (*source) Prefetch([]*block.Ref, block.Decoder) {}
