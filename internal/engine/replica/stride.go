package replica

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

const (
	// parallelFetches is how many commits one Feed asks for at a time.
	parallelFetches = 128
	// fetchBytes is what a Feed is charged for a commit that it has asked for.
	fetchBytes = 256 << 10
	// maxDecoders bounds the commits that all Feeds decode at once. Only then is it known what to charge for one.
	maxDecoders = 8
)

// Budget is the memory of whoever a Feed reads for.
type Budget interface {
	// TakePiece charges for about so many bytes, and returns how many. A piece that is needed may go nearer to the limit.
	TakePiece(bytes int64, needed bool) (int64, error)
	Release(bytes int64)
}

type unlimited struct{}

func (unlimited) TakePiece(int64, bool) (int64, error) { return 0, nil }
func (unlimited) Release(int64)                        {}

var errNoRoom = errors.New("the feed has no room to read further ahead")

// readStride returns a stride of stored commits from the feed's position. It needs only the
// first, and ends early once it has about strideBytes, or half of its time is gone, or it has no more room.
func (f *Feed) readStride(ctx context.Context, s *commitlog.State) ([]*commitlog.Commit, error) {
	began := time.Now()
	deadline, limited := ctx.Deadline()
	b := f.replica.log.Catalog(ctx, s)
	gaps, err := b.Gaps()
	if err != nil {
		return nil, err
	}
	var versions []uint64
	for v := gaps.Next(f.at); v <= s.Number && uint64(len(versions)) < f.stride; v = gaps.Next(v) {
		versions = append(versions, v)
	}
	commits := make([]*commitlog.Commit, len(versions))
	var size atomic.Int64
	var full atomic.Bool
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(parallelFetches)
	for i := range commits {
		late := limited && time.Since(began) > time.Until(deadline)
		if i > 0 && (late || size.Load() >= strideBytes || full.Load() || ctx.Err() != nil) {
			break
		}
		charged, err := f.Memory.TakePiece(fetchBytes, i == 0)
		if err != nil && i == 0 {
			return nil, err
		}
		if err != nil {
			break
		}
		g.Go(func() error {
			defer f.Memory.Release(charged)
			id, err := commitlog.IDAt(b, versions[i])
			if err != nil {
				return err
			}
			commits[i], err = f.read(ctx, id, i == 0)
			if errors.Is(err, errNoRoom) {
				full.Store(true)
				return nil
			}
			if err != nil {
				return err
			}
			size.Add(int64(commits[i].Size))
			return nil
		})
	}
	if err := g.Wait(); err != nil {
		return nil, err
	}
	if missing := slices.Index(commits, nil); missing >= 0 {
		commits = commits[:missing]
	}
	for i := 1; i < len(commits); i++ {
		if c := commits[i]; c.Parent != commits[i-1].ID {
			return nil, api.Errorf(api.Code_CORRUPT, "", "commit %d is not the parent of %d", commits[i-1].Number,
				c.Number)
		}
	}
	return commits, nil
}

// read is Log.Commit, and charges for the result. If there is no room for a commit that is not needed, it returns errNoRoom.
func (f *Feed) read(ctx context.Context, id commitlog.ID, needed bool) (c *commitlog.Commit, err error) {
	var refusal error
	err = f.replica.log.BlockStore.Pack(ctx, id.Pack(), func(pack []byte) (err error) {
		var charged int64
		charged, refusal = f.Memory.TakePiece(int64(len(pack)), needed)
		if refusal != nil {
			return nil // Nothing is wrong with this copy.
		}
		defer f.Memory.Release(charged)
		f.replica.decoders <- struct{}{}
		defer func() { <-f.replica.decoders }()
		c, err = commitlog.OpenCommit(id, pack)
		if err != nil {
			return err
		}
		_, refusal = f.Memory.TakePiece(int64(c.DecodedSize()), needed)
		return nil
	})
	switch {
	case err != nil:
		return nil, err
	case refusal != nil && needed:
		return nil, refusal
	case refusal != nil:
		return nil, errNoRoom
	}
	return c, nil
}
