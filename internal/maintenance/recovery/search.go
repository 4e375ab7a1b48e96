package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	// readAhead is how many commits are read at a time.
	readAhead = 32
	showPause = 250 * time.Millisecond
)

// header is what the search needs of a commit.
type header struct {
	commitlog.ID
	parent     commitlog.ID
	epochStart uint64
	timeMs     int64
	checkpoint *commitlog.Checkpoint
	recovery   bool
}

// search goes down the listing from its newest commit.
type search struct {
	store   objstore.Store
	log     *listing
	timeout time.Duration
	headers map[block.PackID]*header // nil for a damaged commit

	stranded  int
	confirmed uint64 // a version that the stranded commits prove to have been published
}

// newest returns the last commit of the highest epoch that is linked, without a gap, to the checkpoint that it names.
func (s *search) newest(ctx context.Context) (*header, error) {
	for _, epoch := range slices.Backward(s.log.epochs) {
		for _, r := range slices.Backward(s.log.runs[epoch]) {
			for number := r.last; number >= max(r.first, 1); number-- {
				if h, err := s.try(ctx, commitlog.ID{Number: number, Epoch: epoch}); h != nil || err != nil {
					return h, err
				}
			}
		}
	}
	return nil, api.Errorf(api.Code_CORRUPT, "", "no version can be rebuilt from the %d commits in the bucket", s.stranded)
}

// try returns the header of id if a tree can carry on from there.
func (s *search) try(ctx context.Context, id commitlog.ID) (*header, error) {
	h, err := s.header(ctx, id)
	if err != nil || h != nil && h.recovery {
		// It may be from an attempt that failed, while the tree went on in a lower
		// epoch. If it did become the root, it has no write and any successor is found first.
		return nil, err
	}
	if h == nil {
		// Nothing says that this one was not acknowledged.
		s.stranded, s.confirmed = s.stranded+1, max(s.confirmed, id.Number)
		return nil, nil
	}
	if ok, err := s.unbroken(ctx, h); ok || err != nil {
		return h, err
	}
	s.stranded++
	s.confirmed = max(s.confirmed, h.epochStart-1, h.Number-min(h.Number, commit.MaxUnpublished))
	return nil, nil
}

func (s *search) unbroken(ctx context.Context, head *header) (bool, error) {
	for h := head; h.parent.Number > head.checkpoint.Number; {
		parent, err := s.header(ctx, h.parent)
		if err != nil || parent == nil || parent.ID != h.parent {
			return false, err
		}
		h = parent
	}
	return true, nil
}

// header returns nil for a commit that is not listed, or is damaged.
func (s *search) header(ctx context.Context, id commitlog.ID) (*header, error) {
	if h, ok := s.headers[id.Pack()]; ok || !s.log.has(id) {
		return h, nil
	}
	var ids []commitlog.ID
	for next := commitlog.IDOf(id.Pack()); len(ids) < readAhead && s.log.has(next); next.Number-- {
		ids = append(ids, next)
	}
	headers := make([]*header, len(ids))
	g, ctx := errgroup.WithContext(ctx)
	for i, id := range ids {
		g.Go(func() (err error) {
			headers[i], err = s.read(ctx, id)
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return nil, err
	}
	for i, id := range ids {
		s.headers[id.Pack()] = headers[i]
	}
	return headers[0], nil
}

func (s *search) read(ctx context.Context, id commitlog.ID) (*header, error) {
	ctx, cancel := context.WithTimeout(ctx, max(s.timeout, DefaultSettle))
	defer cancel()
	for range retry.MaxDamaged {
		pack, err := getShown(ctx, s.store, s.log.tree.Pack(id.Pack()))
		if err != nil {
			return nil, err
		}
		if c, err := commitlog.OpenCommit(id, pack); err == nil {
			return &header{c.ID, c.Parent, c.EpochStart, c.TimeMs, c.Checkpoint, madeByRecovery(c)}, nil
		}
	}
	return nil, nil
}

// getShown reads an object that is known to have been stored.
func getShown(ctx context.Context, store objstore.Store, key string) ([]byte, error) {
	for {
		data, err := store.Get(ctx, key, objstore.Range{})
		if !errors.Is(err, objstore.ErrMissing) {
			return data, err
		}
		if !retry.Sleep(ctx, showPause) {
			return nil, fmt.Errorf("the store does not show %s: %w", key, ctx.Err())
		}
	}
}
