package commitlog

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/segment"
)

// These bound what Aside fetches in all, and at once.
const (
	maxAsideCommits = 1024
	maxAsideBytes   = 64 << 20
	asideReads      = 8
)

var errTooFarAside = api.Errorf(api.Code_UNAVAILABLE, "", "this server is too far behind")

// Aside builds a version after s, on the way to a head that nobody has confirmed to this server.
// It takes the commits straight from the store, so that the block store never misses one that was only made up.
func (l Log) Aside(ctx context.Context, store objstore.Store, s *State, head ID, number uint64) (*Version, error) {
	if number <= s.Number || number > head.Number || number-s.Number > maxAsideCommits {
		return nil, errTooFarAside
	}
	fetch := l.straightFrom(segment.Unpack(store))
	last, err := confirmedFrom(ctx, fetch, head.Epoch, number, min(head.Number, s.Number+maxAsideCommits))
	if err != nil {
		return nil, err
	}
	commits, err := ancestry(ctx, fetch, s.Number, last)
	if err != nil {
		return nil, err
	}
	commits = slices.DeleteFunc(commits, func(c *Commit) bool { return c.Number > number })
	if len(commits) == 0 || commits[len(commits)-1].Number != number || commits[0].Parent != s.Head {
		return nil, api.Errorf(api.Code_UNAVAILABLE, "", "version %d does not follow from this server's", number)
	}
	start := &State{Version: s.Version, Checkpoint: last.Checkpoint} // A version has no catalog.
	built, err := l.advance(ctx, l.BlockStore.Scan(ctx, scanTimeout), start, commits, replayOptions{})
	if err != nil {
		return nil, err
	}
	return new(built.Version), nil
}

// confirmedFrom returns a commit of an epoch, from version first to last. The epoch must have confirmed a commit at last or
// later, and so all of its own before that. The bucket may lack the newest of those, but it has the epoch's first.
func confirmedFrom(ctx context.Context, fetch commitSource, epoch Epoch, first, last uint64) (*Commit, error) {
	c, err := fetch(ctx, ID{Number: first, Epoch: epoch})
	if err != nil && last > first {
		c, err = fetch(ctx, ID{Number: last, Epoch: epoch})
	}
	for number := first + 1; err != nil && number < last && ctx.Err() == nil; number++ {
		c, err = fetch(ctx, ID{Number: number, Epoch: epoch})
	}
	return c, err
}

// straightFrom returns a source of commits for one call of Aside.
func (l Log) straightFrom(store objstore.Store) commitSource {
	var fetched atomic.Int64
	turns := make(chan struct{}, asideReads)
	return func(ctx context.Context, id ID) (*Commit, error) {
		turns <- struct{}{}
		defer func() { <-turns }()
		for _, key := range l.BlockStore.Layout.Copies(id.Pack()) {
			pack, err := store.Get(ctx, key, objstore.Range{})
			if err != nil {
				continue
			}
			if fetched.Add(int64(len(pack))) > maxAsideBytes {
				return nil, errTooFarAside
			}
			if c, err := openCommitBy(decodeCommit, id, pack); err == nil {
				return c, nil
			}
		}
		return nil, api.Errorf(api.Code_UNAVAILABLE, "", "the store does not show commit %d", id.Number)
	}
}
