package replica

import (
	"context"
	"math"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// LastSeen returns the last version that had the file of a Ref with some birth, which v has not, and its path there.
// It fails as EXPIRED if the history does not reach back to the Ref, and as NOT_FOUND if the history does not tell.
func (r *Replica) LastSeen(ctx context.Context, v *commitlog.Version, ref *api.Ref, born uint64) (*api.FileAt, error) {
	select {
	case r.locator.searches <- struct{}{}:
		defer func() { <-r.locator.searches }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	reader := namespace.NewReader(r.log.BlockStore.Source(ctx))
	at := position{id: namespace.ID(ref.GetId()), path: ref.GetPath(), version: ref.GetVersion(), born: born}
	for at.version < v.Number {
		left, err := r.bisect(ctx, reader, &at, v)
		if err != nil {
			return nil, err
		}
		gone, err := r.followUntilGone(ctx, &at, left.Number)
		if err != nil {
			return nil, err
		}
		if gone {
			return &api.FileAt{Path: at.path, Version: at.version}, nil
		}
	}
	return nil, &api.Error{Code: api.Code_NOT_FOUND, Path: ref.GetPath()}
}

// followUntilGone takes at through the commits up to a version at least, but stops before one that displaces its entry.
func (r *Replica) followUntilGone(ctx context.Context, at *position, version uint64) (gone bool, err error) {
	feed := r.Feed("/", at.version)
	feed.searchAt = math.MaxUint64
	for at.version < version {
		commits, _, err := feed.Next(ctx)
		if err != nil {
			return false, err
		}
		for _, c := range commits {
			next, displaced := *at, false
			next.version = c.Number
			for i := range c.Changes {
				displaced = displaced || c.Changes[i].Displaces(next.path)
				next.path = c.Changes[i].Follow(next.path)
			}
			if displaced { // Only the tree tells what has kept its place in a task's draft, or in a mended directory.
				if there, err := r.isAt(ctx, &next); !there {
					return true, err
				}
			}
			*at = next
		}
	}
	return false, nil
}

func (r *Replica) isAt(ctx context.Context, at *position) (bool, error) {
	v, err := r.Resolve(ctx, &api.At{Which: &api.At_Number{Number: at.version}})
	if err != nil {
		return false, err
	}
	return at.isIn(namespace.NewReader(r.log.BlockStore.Source(ctx)), v.Root)
}
