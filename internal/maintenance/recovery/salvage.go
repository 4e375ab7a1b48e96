package recovery

// A member's disk may hold commits that the bucket lacks. A recovery stores them, and then searches as it always does.
// That is right even if the disk is old, or its last commits were never published: their committer could have
// stored them too.

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/stored"
)

// salvage returns the objects of the commits on some disks. It refuses a disk from before an era.
func salvage(tree block.Layout, era uint32, disks []register.Remains) (map[block.PackID][]byte, error) {
	packs := map[block.PackID][]byte{}
	for i, disk := range disks {
		root, err := commitlog.DecodeRoot(disk.Value)
		if err != nil {
			return nil, err
		}
		if root.Tree != tree {
			return nil, api.Errorf(api.Code_INVALID, "", "disk %d is of tree %s, and not of %s", i+1, root.Tree, tree)
		}
		if root.Epoch.Era() < era {
			return nil, api.Errorf(api.Code_INVALID, "", "disk %d is from before an earlier recovery or restore: give the one that its member had last", i+1)
		}
		for _, parcel := range disk.Parcels {
			id, pack, err := commitlog.OpenParcel(parcel)
			if err != nil {
				return nil, fmt.Errorf("disk %d: %w", i+1, err)
			}
			packs[id] = pack
		}
	}
	return packs, nil
}

// withSalvaged returns a store that shows some more commits. Unless this is a dry run, that is the bucket itself.
func (l bucketLog) withSalvaged(ctx context.Context, cfg Config, packs map[block.PackID][]byte) (objstore.Store, error) {
	if len(packs) == 0 {
		return l.store, nil
	}
	if cfg.DryRun {
		return overlay{l.store, l.tree, packs}, nil
	}
	cfg.Progress(fmt.Sprintf("storing the %d commits that the disks hold", len(packs)))
	for _, step := range []func(context.Context, block.PackID) error{
		func(ctx context.Context, id block.PackID) error {
			return blockstore.PutCopies(ctx, l.store, l.tree, id, packs[id])
		},
		func(ctx context.Context, id block.PackID) error {
			return l.awaitSalvaged(ctx, id, packs[id], cfg.Settle)
		},
	} {
		g, ctx := errgroup.WithContext(ctx)
		g.SetLimit(readAhead)
		for id := range packs {
			g.Go(func() error { return step(ctx, id) })
		}
		if err := g.Wait(); err != nil {
			return nil, err
		}
	}
	return l.store, nil
}

// awaitSalvaged returns once the store shows a commit that has been put. An old disk may hold one that was being
// collected, and that DELETE may land after the PUT. So a commit that does not show in time is put again.
func (l bucketLog) awaitSalvaged(ctx context.Context, id block.PackID, pack []byte, wait time.Duration) error {
	for ; ; wait *= 2 {
		_, err := stored.Reader{Store: l.store, Delay: wait}.Size(ctx, l.tree.Copies(id)...)
		if stored.VerdictOf(err) != stored.Lost || wait >= objstore.Patience/2 {
			return err
		}
		if err := blockstore.PutCopies(ctx, l.store, l.tree, id, pack); err != nil {
			return err
		}
	}
}

// overlay is a store in which Get and Head find some more commits, always whole.
type overlay struct {
	objstore.Store
	tree  block.Layout
	packs map[block.PackID][]byte
}

func (o overlay) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if id, ok := o.tree.ParsePack(key); ok && o.packs[id] != nil {
		return o.packs[id], nil
	}
	return o.Store.Get(ctx, key, r)
}

func (o overlay) Head(ctx context.Context, key string) (objstore.Object, error) {
	if id, ok := o.tree.ParsePack(key); ok && o.packs[id] != nil {
		return objstore.Object{Key: key, Size: int64(len(o.packs[id]))}, nil
	}
	return o.Store.Head(ctx, key)
}
