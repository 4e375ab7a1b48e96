package backup

// A backup starts from the index of the newest one, its base, and does only what the difference calls for:
//
//	deletes are held │ walk the tree, but for what the base has counted; copy the new chunks and commits
//	                 │ count the new nodes, and uncount the dead ones, which gives the dead chunks (count.go)
//	                 │ compare the two catalogs, which gives the new and the dead packs; copy the new (packs.go)
//	deletes go on    │ scrub a share of the older objects (scrub.go); write the index and the manifest
//
// With no base the same steps start from an empty index. That is a full backup. It is what follows any doubt: a base
// that is incomplete or cannot be read, a recovery, or a loss that the scrub cannot make good.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/counts"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/fsck"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

var (
	// ErrReleasedTooSoon says that a backup could not get an old object after Release.
	// A Full one without Release can tell whether that is damage.
	ErrReleasedTooSoon = errors.New("the backups lack an old object, and the tree does not have it now")

	errNoBase = errors.New("the last backup cannot be built on")
)

// base is the backup that a new one starts from.
type base struct {
	*index
	store         objstore.Store
	catalog       catalog.Catalog
	checkpoint    uint64
	flawedCatalog bool // It lacks a good copy of some pack of the catalog.
}

// taking is one try at a backup. It is the fsck.Taker of its own walk.
type taking struct {
	*Copier
	source   objstore.Store // This is the tree's store, with the backup's own commit.
	log      commitlog.Log
	state    *commitlog.State
	catalog  catalog.Catalog
	manifest *Manifest
	found    func(*api.Damage)

	last   *Manifest // This is the newest backup, or nil.
	base   *base     // It is nil in a full backup.
	index  *indexWriter
	copied time.Time // All that is new had been stored by then.

	mu      sync.Mutex
	roots   counts.References
	doubted map[string]bool // The blocks in these copies of packs have not been found sound.
	relied  sync.Map        // Its keys are the copies in which they have been.
	flawed  sync.Map        // Its keys are the doubted ones, and the copies in which the walk has found a flaw.
}

// run makes the backup, but for its manifest.
func (t *taking) run(ctx context.Context) error {
	if err := t.start(ctx); err != nil {
		return err
	}
	m := t.manifest
	var commits []string
	if err := t.index.each(block.AllLogs, func(it item) { commits = append(commits, it.Key) }); err != nil {
		return err
	}
	if err := t.index.remove(ctx, commits); err != nil {
		return err
	}
	var err error
	m.Imported, err = fsck.Inventory(ctx, t.source, t.log, t.state, t, t.report)
	if err != nil {
		return err
	}
	if t.base != nil {
		m.Imported = t.index.head.Imported
	}
	if err := t.index.apply(ctx); err != nil {
		return err
	}
	t.copied = time.Now()
	if err := t.Confirm(); err != nil {
		return err
	}
	if t.Release != nil {
		t.Release()
	}
	if err := t.scrub(ctx); err != nil {
		return err
	}
	return t.index.finish(ctx)
}

func (t *taking) report(d *api.Damage) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !d.GetSpared() {
		t.manifest.Damaged++
	}
	t.found(d)
}

// start chooses the base, and opens the new index.
func (t *taking) start(ctx context.Context) (err error) {
	src := newIndexSource(ctx, t.to)
	var head indexHead
	if t.last != nil && t.last.Indexed {
		last, err := src.open(t.last)
		switch {
		case errors.Is(err, api.Code_CORRUPT):
		case err != nil:
			return err
		case t.Full || !last.head.Counted || t.last.Damaged > 0 || t.last.Version > t.manifest.Version:
			head.Scrub, head.Unsound = last.head.Scrub, last.head.Unsound
		default:
			if err := t.buildOn(ctx, last); err != nil {
				return err
			}
			head = last.head
			head.Counted, head.Flawed, head.Scrub = false, nil, maps.Clone(head.Scrub)
		}
	}
	t.Full = t.base == nil
	t.index, err = newIndexWriter(src, head, t.manifest)
	return err
}

// buildOn makes the last backup the base.
func (t *taking) buildOn(ctx context.Context, last *index) error {
	gaps, err := t.catalog.Gaps()
	if err != nil || gaps.Newest() > t.last.Version { // A recovery may have withdrawn what the base has.
		return unlessUnanswered(err)
	}
	store := finished{t.to, t.last}
	log, state, err := t.last.load(ctx, store)
	if err != nil {
		return unlessUnanswered(err)
	}
	if state.Damage != nil {
		return errNoBase
	}
	former := catalog.Open(log.BlockStore.Scan(ctx, fsck.DefaultTimeout), state.Catalog)
	// Old packs get their second copies with no change to their rows.
	wasSingle, err := former.MayBeSingle(block.PackID{})
	if err != nil {
		return unlessUnanswered(err)
	}
	if single, err := t.catalog.MayBeSingle(block.PackID{}); err != nil || single != wasSingle {
		return unlessUnanswered(err)
	}
	flawed := slices.ContainsFunc(last.head.Flawed, func(name string) bool {
		id, _ := block.ParsePackID(name)
		return id.Kind == block.Catalog
	})
	t.base = &base{last, store, former, state.Checkpoint.Number, flawed}
	t.manifest.Objects, t.manifest.Bytes = t.last.Objects, t.last.Bytes
	return nil
}

// unlessUnanswered returns errNoBase, unless a store has not answered. A full backup would only wait for that again.
func unlessUnanswered(err error) error {
	if errors.Is(err, objstore.ErrUnanswered) {
		return err
	}
	return fmt.Errorf("%w: %v", errNoBase, err) //nolint:errorlint // Damage to the base is none to the tree.
}

// HasBlock implements fsck.Taker.
func (t *taking) HasBlock(ref *block.Ref) (bool, error) {
	if t.base == nil {
		return false, nil
	}
	if ref.Pack.Kind == block.Catalog { // Those are not counted, but a node that a checkpoint drops never comes back.
		return ref.Pack.Number <= t.base.checkpoint && !t.base.flawedCatalog, nil
	}
	return t.base.Has(ref)
}

// HasChunk implements fsck.Taker.
func (t *taking) HasChunk(chunk fsck.Object) (bool, error) {
	if t.base == nil {
		return false, nil
	}
	value, err := t.base.Note(chunk.Key)
	return value == item{Size: chunk.Size}.note().Value, err
}

// Roots implements fsck.Taker.
func (t *taking) Roots(roots counts.References) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.roots = append(t.roots, roots...)
}

// Visit implements fsck.Taker.
func (t *taking) Visit(ctx context.Context, object fsck.Object) error {
	if object.Flawed || t.doubted[object.Key] {
		return t.saveFlawed(ctx, object)
	}
	it := item{Key: object.Key, Size: object.Size}
	if err := t.copyIfAbsent(ctx, t.source, t.manifest.Tree, it); err != nil {
		return err
	}
	return t.index.add(ctx, it)
}

// saveFlawed lists the copy of a flawed pack that an earlier backup made, or else sets aside what is left of the pack.
func (t *taking) saveFlawed(ctx context.Context, pack fsck.Object) error {
	t.flawed.Store(pack.Key, true)
	it := item{Key: pack.Key, Size: pack.Size}
	there, err := t.has(ctx, it)
	if err != nil {
		return err
	}
	if there {
		t.Skipped.Add(1)
		return t.index.add(ctx, it)
	}
	if _, relied := t.relied.Load(pack.Key); relied && pack.Missing {
		return errNoBase // The walk has passed over its blocks, so only a full backup can say what is lost.
	}
	t.noteFlawed(pack.Key)
	if pack.Missing {
		return nil
	}
	it = item{Key: pack.Key, Size: pack.Found, Aside: true}
	if err := t.copy(ctx, t.from, t.manifest.Tree, it, t.manifest.keyOf(it)); err != nil {
		return err
	}
	return t.index.add(ctx, it)
}

// noteFlawed has the next backup try a pack again. If there are too many such, that is a full one.
func (t *taking) noteFlawed(key string) {
	const maxFlawed = 4096
	id, _ := t.manifest.Tree.ParsePack(key)
	t.mu.Lock()
	defer t.mu.Unlock()
	switch head := &t.index.head; {
	case len(head.Flawed) == maxFlawed:
		head.Counted = false
	case !slices.Contains(head.Flawed, id.String()):
		head.Flawed = append(head.Flawed, id.String())
	}
}
