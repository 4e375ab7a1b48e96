package commitlog

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/stored"
)

// SecondCopyDue is how long after a commit's first copy its second is stored, on a sound link.
const SecondCopyDue = 2 * time.Second

const (
	// So many commits are looked for at a time, and so many are stored again. A commit can be large.
	parallelLooks, parallelCompletions = 128, 8
	// lookTimeout is how long to wait for an answer about a copy. Storing it again does no harm.
	lookTimeout = 5 * time.Second
)

// IDsOf returns the IDs of some commits.
func IDsOf(commits []*Commit) (ids []ID) {
	for _, c := range commits {
		ids = append(ids, c.ID)
	}
	return ids
}

// CompleteCopies stores each copy of these commits that the store does not show,
// since a crash may have come between the two.
// It passes over a commit of which no good copy is left, since only a checkpoint can make up for that.
func (l Log) CompleteCopies(ctx context.Context, ids []ID) error {
	var looks, puts errgroup.Group
	looks.SetLimit(parallelLooks)
	puts.SetLimit(parallelCompletions)
	for _, id := range ids {
		for _, key := range l.BlockStore.Layout.Copies(id.Pack()) {
			looks.Go(func() error {
				if _, err := objstore.Limit(l.BlockStore.Bulk, lookTimeout).Head(ctx, key); err != nil {
					puts.Go(func() error { return l.storeAgain(ctx, id, key) })
				}
				return nil
			})
		}
	}
	return errors.Join(looks.Wait(), puts.Wait())
}

func (l Log) storeAgain(ctx context.Context, id ID, key string) error {
	blocks := l.BlockStore
	check := func(pack []byte) error {
		_, err := OpenCommit(id, pack)
		return err
	}
	pack := blocks.Remembered(ctx, id.Pack())
	if check(pack) != nil {
		var err error
		reader := stored.Reader{Store: objstore.Limit(blocks.Bulk, blocks.MissingAfter), Delay: blocks.MissingAfter}
		keys := blocks.Layout.Copies(id.Pack())
		if keys[0] == key {
			slices.Reverse(keys)
		}
		pack, err = reader.Read(ctx, stored.Object{Keys: keys, Check: check})
		if block.Unreadable(err) {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return blocks.Bulk.Put(ctx, key, pack)
}
