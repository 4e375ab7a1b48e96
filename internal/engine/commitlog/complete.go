package commitlog

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/segment"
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
	for len(ids) > 0 {
		run := ids[:runLength(ids)]
		ids = ids[len(run):]
		for which := range l.BlockStore.Layout.Copies(run[0].Pack()) {
			looks.Go(func() error {
				if !l.shows(ctx, run, which) {
					puts.Go(func() error { return l.storeAgain(ctx, run, which) })
				}
				return nil
			})
		}
	}
	return errors.Join(looks.Wait(), puts.Wait())
}

// runLength returns how many of some commits, from the first on, one object could hold.
func runLength(ids []ID) int {
	for _, s := range segment.Holding(ids[0].Pack()) {
		if s.First == ids[0].Pack() && len(ids) >= s.Count && ids[s.Count-1].Pack() == s.Commit(s.Count-1) {
			return s.Count
		}
	}
	return 1
}

// shows reports whether the store shows each of some commits under the first of its keys, or the second.
func (l Log) shows(ctx context.Context, run []ID, which int) bool {
	store := objstore.Limit(l.BlockStore.Bulk, lookTimeout)
	for _, id := range run {
		if _, err := store.Head(ctx, l.BlockStore.Layout.Copies(id.Pack())[which]); err != nil {
			return false
		}
	}
	return true
}

// storeAgain stores one copy of some consecutive commits, in as few objects as can hold them.
func (l Log) storeAgain(ctx context.Context, run []ID, which int) error {
	packs := make([][]byte, len(run))
	for i, id := range run {
		var err error
		packs[i], err = l.goodCopy(ctx, id, which)
		if err != nil && !block.Unreadable(err) {
			return err
		}
	}
	for id, object := range segment.Cover(run[0].Pack(), packs) {
		if err := l.BlockStore.Bulk.Put(ctx, id.Copies(l.BlockStore.Layout)[which], object); err != nil {
			return err
		}
	}
	return nil
}

// goodCopy returns the object of a commit, one of whose copies may be missing.
func (l Log) goodCopy(ctx context.Context, id ID, missing int) ([]byte, error) {
	blocks := l.BlockStore
	check := func(pack []byte) error {
		_, err := OpenCommit(id, pack)
		return err
	}
	if pack := blocks.Remembered(ctx, id.Pack()); check(pack) == nil {
		return pack, nil
	}
	reader := stored.Reader{Store: objstore.Limit(blocks.Bulk, blocks.MissingAfter), Delay: blocks.MissingAfter}
	keys := blocks.Layout.Copies(id.Pack())
	if missing == 0 {
		slices.Reverse(keys)
	}
	return reader.Read(ctx, stored.Object{Keys: keys, Check: check})
}
