// Package backup copies one version of a tree, with its named versions and trash, to another bucket, and back.
//
// Objects keep their keys, and a key has only one content. So all backups in one place share
// what they have in common, and a run that was cut short is resumed by skipping what is there.
//
// Invariants:
//   - A backup exists once its manifest does, which is written after all that it lists, unless a prune has given it up.
//     A restore does without the manifest if its spare is there: see orphans.go.
//   - A deleted object may linger, so one is skipped only if it shows once the store has settled.
//   - Nothing is copied under its own key unchecked, since no later run would replace it.
//     A pack that may have a damaged block is set aside, under a key that belongs to one backup.
//   - Damage costs only what needs the damaged object. The manifest counts it, so that a prune does not rely on that backup.
//   - Collection must be held off while the tree is walked, and the manifest is written only if that is confirmed: see take.go.
//   - The place has shown every object of a backup, unless that is Quick: see listing.go. Only a scrub finds one that has rotted.
//   - A prune reads each object that a backup needs and that those which it replaces could do without.
//   - A prune deletes what a backup under way has copied or skipped only after making that backup fail: see overlap.go.
//   - Nothing is written or deleted before the place has been looked at: see place.go.
//
// A backup ends with a commit of its own, which the source never sees. That moves the horizon up to the
// newest checkpoint and ends every lease, so the copy promises no history and no upload that it lacks.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/counts"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/engine/stopmarker"
	"github.com/coppicefs/coppice/internal/maintenance/fsck"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	cacheBytes = 256 << 20
	// maxStalls bounds the attempts to load the newest checkpoint and its tail, each of which ends only if it stalls.
	maxStalls = int(objstore.Patience / fsck.DefaultTimeout)
)

// Take backs up the version at root's head. It tells found of any damage, and backs up the rest.
// If something was lost to damage, it returns both the manifest and an error that is CORRUPT.
func (c *Copier) Take(ctx context.Context, root commitlog.Root, found func(*api.Damage)) (*Manifest, error) {
	if root.OldFormat != 0 {
		const why = "the tree is in format %d, and its release could not use a place with a backup of format %d: " +
			"take the backup with that release, or run 'coppice upgrade' first"
		return nil, api.Errorf(api.Code_NEEDS_UPGRADE, "", why, root.OldFormat, commitlog.Format)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := c.claimForBackups(ctx, root.Tree); err != nil {
		return nil, err
	}
	log := openLog(ctx, c.from, root.Tree)
	state, closing, err := closedState(ctx, log, root.Head)
	if err != nil {
		return nil, fmt.Errorf("loading version %d: %w", root.Head.Number, err)
	}
	source := withObject{c.from, root.Tree.Copies(state.Head.Pack()), closing.object}
	m := &Manifest{
		Format: commitlog.Format,
		ID:     fmt.Sprintf("%s-%08x", time.UnixMilli(state.TimeMs).UTC().Format("20060102T150405.000Z"), uint32(state.Head.Epoch.Nonce)),
		Root:   commitlog.Root{Tree: root.Tree, Epoch: state.Head.Epoch, Head: state.Head}.Encode(),
		Tree:   root.Tree, Version: root.Head.Number, TimeMs: state.TimeMs, Followed: c.Followed,
		RestoredFrom: closing.restoredFrom, RestoreID: closing.restoreID,
	}
	if err := c.wantOwnBackups(ctx, m); err != nil {
		return nil, err
	}
	if err := c.begin(ctx, m); err != nil {
		return nil, err
	}
	go c.showAlive(ctx, m.ID)
	last, err := Open(ctx, c.to, "")
	if errors.Is(err, api.Code_NOT_FOUND) || errors.Is(err, api.Code_CORRUPT) || err == nil && !m.sameTree(last) {
		last, err = nil, nil
	}
	if err != nil {
		return nil, err
	}
	c.onPack = c.saveSum
	blank := *m
	try := func() error {
		*m = blank
		t := &taking{
			Copier: c, source: source, log: log, state: state, manifest: m, found: found, last: last,
			catalog: catalog.Open(log.BlockStore.Scan(ctx, fsck.DefaultTimeout), state.Catalog), doubted: map[string]bool{},
		}
		return t.run(ctx)
	}
	err = try()
	if ctx.Err() == nil && (errors.Is(err, errNoBase) || errors.Is(err, counts.ErrLost)) {
		c.Full = true
		err = try()
	}
	if err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	if err := c.finish(ctx, m); err != nil {
		return nil, err
	}
	c.Inherited = m.Objects - min(m.Objects, c.Objects.Load())
	if m.Damaged > 0 {
		return m, api.Errorf(api.Code_CORRUPT, "", "the tree is damaged in %d places: the backup has all the rest", m.Damaged)
	}
	return m, nil
}

func openLog(ctx context.Context, store objstore.Store, tree block.Layout) commitlog.Log {
	store = patient(store)
	cfg := blockstore.Config{Layout: tree, Store: store, Bulk: store, CacheBytes: cacheBytes, GiveUpAfter: objstore.Patience}
	return commitlog.Log{BlockStore: blockstore.New(ctx, cfg)}
}

// load returns the state at head, as a server that starts would build it. It skips the changes that need a damaged or missing block.
// The backup has their commits, so a restored tree is whole once it has that block.
func load(ctx context.Context, log commitlog.Log, head commitlog.ID) (*commitlog.State, error) {
	loader := &commitlog.Loader{Log: log, PastDamage: true}
	for stalls := 1; ; stalls++ {
		// The attempt that first misses a pack waits for it. A later one goes on without.
		attempt, cancel := retry.WhileProgressing(ctx, fsck.DefaultTimeout)
		state, err := loader.StateAt(objstore.OnMove(attempt, func(_, _ int64) { retry.Progressed(attempt) }), nil, head)
		stalled := errors.Is(context.Cause(attempt), retry.ErrStalled)
		cancel()
		if err == nil || !stalled || stalls == maxStalls || ctx.Err() != nil {
			return state, err
		}
	}
}

// closingCommit is a backup's own commit, and what that hides of the tree.
type closingCommit struct {
	object       []byte
	restoredFrom uint64 // This is the tree's own catalog.RestoredFromKey, which it replaces.
	restoreID    uint64
}

// closedState returns the state after a backup's own commit, which follows head.
func closedState(ctx context.Context, log commitlog.Log, head commitlog.ID) (*commitlog.State, *closingCommit, error) {
	state, err := load(ctx, log, head)
	if err != nil {
		return nil, nil, err
	}
	log.BlockStore.Guide(state.Number, state.Catalog, state.CatalogSince)
	from, err := catalog.Settings.Get(log.Catalog(ctx, state), catalog.RestoredFromKey)
	if err != nil {
		return nil, nil, err
	}
	restoreID, err := log.Catalog(ctx, state).RestoreID()
	if err != nil {
		return nil, nil, err
	}
	c := &commitlog.Commit{
		ID: commitlog.ID{Number: head.Number + 1, Epoch: head.Epoch.Next()}, Parent: head, EpochStart: head.Number + 1,
		TimeMs: state.TimeMs, Checkpoint: state.Checkpoint,
	}
	c.Rows = []catalog.Change{
		commitlog.EpochRow(c),
		catalog.Settings.Set(catalog.HorizonKey, &catalog.Setting{Value: state.Checkpoint.Number}),
		catalog.Settings.Set(catalog.CollectionOffKey, &catalog.Setting{Value: 1}),
		catalog.Settings.Set(catalog.RestoredFromKey, &catalog.Setting{Value: c.Epoch.Nonce}),
		catalog.Backups.Delete(catalog.SingleBackups), catalog.Backups.Delete(catalog.FollowedBackups),
		catalog.Settings.Delete(catalog.BackedUpKey), catalog.Settings.Delete(catalog.FollowedKey),
	}
	for lease, err := range catalog.Leases.Scan(log.Catalog(ctx, state), "") {
		if err != nil {
			return nil, nil, err
		}
		c.Rows = append(c.Rows, catalog.EndLease(lease)...)
	}
	canonical := c.Seal(0)
	state, err = log.Advance(ctx, state, []*commitlog.Commit{c})
	return state, &closingCommit{commitlog.PackCommit(c.Hash, canonical), from.Value.GetValue(), restoreID}, err
}

// withObject is a store in which Get finds one more object, under each of its keys and always whole.
type withObject struct {
	objstore.Store
	keys []string
	data []byte
}

func (s withObject) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if slices.Contains(s.keys, key) {
		return s.data, nil
	}
	return s.Store.Get(ctx, key, r)
}

// Choose opens the backup to restore, as openAny does, once the listing must show one that has only just finished.
// It returns once the store must show all that backup's objects, so one that is missing then is lost.
// Until ctx ends, it asks a follower to keep that backup.
func (c *Copier) Choose(ctx context.Context, id string) (*Manifest, error) {
	settled, err := finishedIDs(ctx, c.from)
	if err != nil {
		return nil, err
	}
	if !retry.Sleep(ctx, c.Settle) {
		return nil, ctx.Err()
	}
	m, err := openAny(ctx, c.from, id)
	if id != "" && errors.Is(err, api.Code_CORRUPT) {
		_, shown, failure := head(ctx, c.from, manifestPrefix+id)
		if failure == nil && !shown {
			return nil, api.Errorf(api.Code_NOT_FOUND, "", "no backup there has the ID %q", id)
		}
	}
	if err != nil {
		return nil, err
	}
	if m.Followed {
		go c.showRead(ctx, m.ID)
	}
	if !slices.Contains(settled, m.ID) && !retry.Sleep(ctx, c.Settle) {
		return nil, ctx.Err()
	}
	return m, nil
}

// Restore copies the objects of one backup, and returns the root with which it has started a new register.
//
// That starts a new era, as after a recovery. So the servers that the backup came from stop if they ever share a place with these objects.
func (c *Copier) Restore(ctx context.Context, m *Manifest) (commitlog.Root, error) {
	root, err := commitlog.DecodeRoot(m.Root)
	if err != nil {
		return commitlog.Root{}, err
	}
	if err := c.claimForRestore(ctx, m, root); err != nil {
		return commitlog.Root{}, err
	}
	c.onPack = c.checkSum
	closing := m.Tree.Copies(root.Head.Pack())
	copies, copying := errgroup.WithContext(ctx)
	copies.SetLimit(parallelCopies)
	err = c.eachNeeded(copying, m, "", func(it item) {
		if !slices.Contains(closing, it.Key) {
			copies.Go(func() error { return c.restore(copying, m, it) })
		}
	})
	if err := cmp.Or(copies.Wait(), err); err != nil {
		return commitlog.Root{}, err
	}
	for _, key := range stopMarkers(root) {
		if err := put(ctx, c.to, key, []byte(stopmarker.Content)); err != nil {
			return commitlog.Root{}, err
		}
	}
	return c.handOver(ctx, root)
}

// stopMarkers returns the keys that stop every register up to the one that a backup was taken from.
func stopMarkers(root commitlog.Root) (keys []string) {
	for era := range root.Epoch.Era() + 1 {
		keys = append(keys, root.Tree.StopMarker(era))
	}
	return keys
}

// restore copies one object, from the backup's other copy of it if need be.
func (c *Copier) restore(ctx context.Context, m *Manifest, it item) error {
	own := renamed{c.from, m.keyOf(it)}
	damage := c.copyIfAbsent(ctx, own, m.Tree, it)
	unanswered := errors.Is(damage, objstore.ErrUnanswered)
	if !unanswered && !errors.Is(damage, api.Code_CORRUPT) {
		return damage
	}
	for _, key := range copiesOf(it.Key) {
		if key == it.Key {
			continue
		}
		// A copy that was set aside is never taken: it may be flawed, and has no sum.
		if err := c.copy(ctx, renamed{c.from, key}, m.Tree, item{Key: it.Key, Size: it.Size}, it.Key); !errors.Is(err, api.Code_CORRUPT) {
			return err
		}
	}
	if unanswered {
		return damage
	}
	if err := c.Lost(damage); err != nil || !errors.Is(damage, errRotten) {
		return err
	}
	it.Aside = true // It is copied without its sum, for the sake of its other blocks.
	return c.copy(ctx, own, m.Tree, it, it.Key)
}

// renamed is a store in which Get finds one object, whatever key it is given.
type renamed struct {
	objstore.Store
	key string
}

func (s renamed) Get(ctx context.Context, _ string, r objstore.Range) ([]byte, error) {
	return s.Store.Get(ctx, s.key, r)
}
