// Package backup copies one version of a tree, with its named versions and trash, to another bucket, and back.
//
// Objects keep their keys, and a key has only one content. So all backups in one place share
// what they have in common, and a run that was cut short is resumed by skipping what is there.
//
// Invariants:
//   - A backup exists once its manifest does, which is written after all that it lists.
//   - A deleted object may linger, so one is skipped only if it shows once the store has settled.
//   - Nothing is copied unchecked, since no later run would replace it.
//   - Collection must be off while a backup is taken. If it is not, an object may
//     go missing, and the backup fails. It never succeeds with a hole in it.
//
// A backup ends with a commit of its own, which the source never sees. That moves the horizon up to the
// newest checkpoint and ends every lease, so the copy promises no history and no upload that it lacks.
package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/fsck"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	cacheBytes = 256 << 20
	// loadTimeout bounds the wait for the newest checkpoint and its tail.
	loadTimeout = 10 * time.Minute
)

// Take backs up the version at root's head, and tells found of any damage that prevents that.
func (c *Copier) Take(ctx context.Context, root commitlog.Root, found func(*api.Damage)) (*Manifest, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	log := commitlog.Log{BlockStore: blockstore.New(ctx, blockstore.Config{Layout: root.Tree, Store: c.from, Bulk: c.from, CacheBytes: cacheBytes})}
	state, closing, err := closedState(ctx, log, root.Head)
	if err != nil {
		return nil, fmt.Errorf("loading version %d: %w", root.Head.Number, err)
	}
	source := withObject{c.from, root.Tree.Pack(state.Head.Pack()), closing}
	m := &Manifest{
		ID:   fmt.Sprintf("%s-%08x", time.UnixMilli(state.TimeMs).UTC().Format("20060102T150405.000Z"), uint32(state.Head.Epoch.Nonce)),
		Root: commitlog.Root{Tree: root.Tree, Epoch: state.Head.Epoch, Head: state.Head}.Encode(),
		Tree: root.Tree, Version: root.Head.Number, TimeMs: state.TimeMs,
	}
	list := &listWriter{store: c.to, manifest: m}
	err = fsck.Inventory(ctx, source, log, state, func(ctx context.Context, key string, size uint64) error {
		if err := c.copyIfAbsent(ctx, source, root.Tree, item{key, size}); err != nil {
			return err
		}
		return list.add(ctx, item{key, size})
	}, found)
	if err != nil {
		return nil, err
	}
	if err := list.flush(ctx); err != nil {
		return nil, err
	}
	return m, m.write(ctx, c.to)
}

// closedState returns the state after a backup's own commit, which follows head, and the object of that commit.
func closedState(ctx context.Context, log commitlog.Log, head commitlog.ID) (*commitlog.State, []byte, error) {
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	state, err := log.StateAt(ctx, nil, head)
	if err != nil {
		return nil, nil, err
	}
	log.BlockStore.Guide(state.Number, state.Catalog, state.CatalogSince)
	c := &commitlog.Commit{
		ID: commitlog.ID{Number: head.Number + 1, Epoch: head.Epoch.Next()}, Parent: head, EpochStart: head.Number + 1,
		TimeMs: state.TimeMs, Checkpoint: state.Checkpoint,
	}
	c.Rows = []catalog.Change{
		commitlog.EpochRow(c),
		catalog.Settings.Set(catalog.HorizonKey, &catalog.Setting{Value: state.Checkpoint.Number}),
		catalog.Settings.Set(catalog.CollectionOffKey, &catalog.Setting{Value: 1}),
	}
	for lease, err := range catalog.Leases.Scan(log.Catalog(ctx, state), "") {
		if err != nil {
			return nil, nil, err
		}
		c.Rows = append(c.Rows, catalog.EndLease(lease)...)
	}
	canonical := c.Seal(0)
	state, err = log.Advance(ctx, state, []*commitlog.Commit{c})
	return state, commitlog.PackCommit(c.Hash, canonical), err
}

// withObject is a store in which Get finds one more object, always whole.
type withObject struct {
	objstore.Store
	key  string
	data []byte
}

func (s withObject) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if key == s.key {
		return s.data, nil
	}
	return s.Store.Get(ctx, key, r)
}

// Restore copies the objects of one backup, and returns the root for a new register.
func (c *Copier) Restore(ctx context.Context, m *Manifest) (commitlog.Root, error) {
	root, err := commitlog.DecodeRoot(m.Root)
	if err != nil {
		return commitlog.Root{}, err
	}
	g, copying := errgroup.WithContext(ctx)
	g.SetLimit(parallelCopies)
	err = m.eachItem(copying, c.from, func(it item) {
		g.Go(func() error { return c.copyIfAbsent(copying, c.from, m.Tree, it) })
	})
	if err := g.Wait(); err != nil {
		return commitlog.Root{}, err
	}
	if err != nil {
		return commitlog.Root{}, err
	}
	record := commitlog.EpochRecord{Epoch: root.Epoch, First: root.Head.Number}
	return root, c.to.Put(ctx, m.Tree.EpochRecord(root.Epoch.Number), record.Encode())
}

// Repair overwrites one object with its copy from the backups. It reports false if they have none.
func (c *Copier) Repair(ctx context.Context, key string) (bool, error) {
	object, err := c.from.Head(ctx, key)
	if errors.Is(err, objstore.ErrMissing) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	err = c.copy(ctx, c.from, treeOf(key), item{key, uint64(object.Size)})
	return err == nil, err
}
