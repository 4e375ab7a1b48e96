package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/counts"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	deleteBatch = 250
	// So many batches are deleted side by side, after one look for backups.
	parallelDeletes = 8
)

// PruneOptions say what Prune keeps.
type PruneOptions struct {
	Keep   int           // It keeps so many of the newest backups of a sound tree, and at least one, and all that follow them.
	Settle time.Duration // This must outlast the store's delays.
	DryRun bool
	// choose, if set, returns the backups to keep in place of Keep. The newest must be among them.
	choose func(all []*Manifest) []*Manifest
	yields bool // The prune heeds the signs of live backups and of readers: see alive.go.
}

// Pruned is what Prune deleted, or would have.
type Pruned struct {
	Backups        []*Manifest
	Orphans        []string // It has given up these too, which lacked only their manifest.
	Objects, Bytes uint64
}

// Prune deletes the older backups, and the objects that no other needs. It makes a backup that is under way fail, and fails itself if one begins later.
//
// It deletes nothing unless the place has the backups of only one tree, and the backup that takes the place of a
// deleted one has a sound copy of each object that the deleted one could do without.
//
// It waits first, so that the listing shows every backup. It waits last, so that the next backup does
// not skip an object that has been deleted and still shows. It spares objects that are newer than
// the newest manifest, from which an unfinished backup will resume.
func Prune(ctx context.Context, store objstore.Store, o PruneOptions) (*Pruned, error) {
	if !retry.Sleep(ctx, o.Settle) {
		return nil, ctx.Err()
	}
	return pruneSettled(ctx, store, o)
}

func pruneSettled(ctx context.Context, store objstore.Store, o PruneOptions) (*Pruned, error) {
	all, err := List(ctx, store)
	if err != nil {
		return nil, err
	}
	if len(all) == 0 {
		return nil, api.Errorf(api.Code_NOT_FOUND, "", "no finished backup is listed there")
	}
	if i := slices.IndexFunc(all, func(m *Manifest) bool { return !m.sameTree(all[0]) }); i >= 0 {
		return nil, api.Errorf(api.Code_CONFLICT, "", "that place has backups of two trees, %s and %s, so nothing was deleted: give each a place of its own",
			all[0].treeName(), all[i].treeName())
	}
	p := &pruner{
		store: store, dryRun: o.DryRun, yields: o.yields, all: all, kept: all[firstKept(all, max(1, o.Keep)):],
		source: newIndexSource(ctx, store), memory: semaphore.NewWeighted(bytesInFlight),
		marker: fmt.Sprintf("%s%016x", pruningPrefix, commitlog.Nonce()),
	}
	if o.choose != nil {
		p.kept = o.choose(all)
	}
	pruned, err := p.run(ctx, o)
	err = asDamage(err)
	if errors.Is(err, api.Code_CORRUPT) || errors.Is(err, objstore.ErrMissing) {
		return nil, cmp.Or(p.wantKept(ctx, o.Settle), err)
	}
	return pruned, err
}

// wantKept fails if another prune has deleted a backup that this one keeps. What is missing of that is no damage.
func (p *pruner) wantKept(ctx context.Context, settle time.Duration) error {
	if !retry.Sleep(ctx, settle) {
		return ctx.Err()
	}
	finished, err := finishedIDs(ctx, p.store)
	if err != nil {
		return err
	}
	if !p.keptAreAmong(finished) {
		return api.Errorf(api.Code_CONFLICT, "", "another prune has deleted a backup that this one would keep, so this one has stopped")
	}
	return nil
}

func (p *pruner) keptAreAmong(ids []string) bool {
	return !slices.ContainsFunc(p.kept, func(m *Manifest) bool { return !slices.Contains(ids, m.ID) })
}

func (p *pruner) run(ctx context.Context, o PruneOptions) (*Pruned, error) {
	newest, err := patient(p.store).Head(ctx, manifestPrefix+p.all[len(p.all)-1].ID)
	if err != nil {
		return nil, err
	}
	p.cutoff = newest.Modified
	if p.yields {
		if err := p.keepThoseRead(ctx); err != nil {
			return nil, err
		}
	}
	method, err := p.plan(ctx)
	if err != nil {
		return nil, fmt.Errorf("nothing was deleted: %w", asDamage(err))
	}
	p.Orphans, err = sparesExcept(ctx, p.store, func(id string) bool { return !p.isUnjudged(id) })
	if err != nil {
		return nil, err
	}
	stopped, err := p.begin(ctx, o.Settle)
	if err != nil {
		return nil, err
	}
	if stopped {
		// One may yet finish, for as long as its marker lingers. Then it must be kept, so everything is judged again.
		// The prune's own marker stays until that manifest must show, so that other prunes wait for it too.
		if err := p.end(ctx, 2*o.Settle); err != nil {
			return nil, err
		}
		return pruneSettled(ctx, p.store, o)
	}
	if err := p.giveUp(ctx); err != nil {
		return nil, err
	}
	p.Backups = slices.DeleteFunc(slices.Clone(p.all), p.keeps)
	for _, m := range p.Backups {
		if err := p.delete(ctx, []string{manifestPrefix + m.ID}); err != nil {
			return nil, err
		}
	}
	if err := method.sweep(ctx); err != nil {
		return nil, err
	}
	if err := p.sweepIndexes(ctx); err != nil {
		return nil, err
	}
	if err := p.delete(ctx, p.doomed); err != nil {
		return nil, err
	}
	if err := p.end(ctx, o.Settle); err != nil {
		return nil, err
	}
	return &p.Pruned, nil
}

// firstKept returns the index of the oldest backup that stays. One of a damaged tree does not count.
func firstKept(all []*Manifest, keep int) int {
	for i, m := range slices.Backward(all) {
		if m.Damaged == 0 {
			keep--
		}
		if keep == 0 {
			return i
		}
	}
	return 0
}

type pruner struct {
	Pruned
	store   objstore.Store
	dryRun  bool
	yields  bool
	marker  string
	all     []*Manifest
	kept    []*Manifest
	cutoff  time.Time
	source  *indexSource
	memory  *semaphore.Weighted
	indexes []*index // These are of the kept backups that have one, the newest first.
	doomed  []string
}

// method is a way to find the objects that no kept backup needs.
type method interface {
	// check fails if a kept backup lacks an object.
	check(context.Context) error
	// sweep dooms the packs, their sums, the commits and the chunks that are not needed.
	sweep(context.Context) error
}

// plan chooses the method, and checks what is kept.
func (p *pruner) plan(ctx context.Context) (method, error) {
	for _, m := range slices.Backward(p.kept) {
		if !m.Indexed {
			continue
		}
		x, err := p.source.open(m)
		if err != nil {
			return nil, fmt.Errorf("backup %s cannot be restored: %w", m.ID, err)
		}
		p.indexes = append(p.indexes, x)
	}
	if !slices.ContainsFunc(p.all, func(m *Manifest) bool { return !m.Indexed }) {
		quick := &byIndex{pruner: p}
		if err := quick.check(ctx); !errors.Is(err, counts.ErrLost) {
			return quick, err
		}
	}
	slow := p.byListing()
	return slow, slow.check(ctx)
}

func (p *pruner) keeps(m *Manifest) bool { return slices.Contains(p.kept, m) }

func (p *pruner) objectPrefixes() []string {
	tree := p.all[0].Tree
	return []string{sumPrefix, tree.DataPrefix(), tree.LogPrefix(), tree.PackPrefix()}
}

func (p *pruner) want(ctx context.Context, m *Manifest, key string, size uint64) error {
	found, shown, err := head(ctx, p.store, key)
	if err != nil || shown && found == size {
		return err
	}
	const why = "backup %s cannot be restored: %s is missing, or has the wrong size; 'backup --full' may replace it"
	return api.Errorf(api.Code_CORRUPT, "", why, m.ID, key)
}

// wantSound fails unless the place has a sound copy of an object. A restore takes whichever that is.
func (p *pruner) wantSound(ctx context.Context, m *Manifest, it item) error {
	damage := p.wantSoundCopy(ctx, m, it)
	if !errors.Is(damage, api.Code_CORRUPT) {
		return damage
	}
	for _, key := range copiesOf(it.Key) {
		if key == it.Key {
			continue
		}
		var listed []item // Only a copy that the backup lists outlasts the prune.
		if err := m.eachItem(ctx, p.store, key, func(it item) { listed = append(listed, it) }); err != nil {
			return err
		}
		if other := (item{Key: key, Size: it.Size}); slices.Contains(listed, other) {
			return p.wantSoundCopy(ctx, m, other)
		}
	}
	return damage
}

// wantSoundCopy is want, but also reads the object.
func (p *pruner) wantSoundCopy(ctx context.Context, m *Manifest, it item) error {
	if err := p.want(ctx, m, m.keyOf(it), it.Size); err != nil || it.Aside {
		return err
	}
	if err := verify(ctx, p.store, p.memory, it); err != nil {
		return fmt.Errorf("backup %s cannot be restored: %w", m.ID, err)
	}
	return nil
}

// sweepIndexes dooms the lists, the readers' signs and the packs of indexes that no kept backup has.
func (p *pruner) sweepIndexes(ctx context.Context) error {
	for _, prefix := range []string{listPrefix, readPrefix} {
		err := p.sweepUnder(ctx, prefix, func(object objstore.Object) bool {
			id, _, _ := strings.Cut(strings.TrimPrefix(object.Key, prefix), "/")
			return slices.ContainsFunc(p.kept, func(m *Manifest) bool { return m.ID == id })
		})
		if err != nil {
			return err
		}
	}
	return p.sweepUnder(ctx, indexPrefix, func(object objstore.Object) bool {
		return slices.ContainsFunc(p.indexes, func(x *index) bool { return x.usesPack(object.Key) })
	})
}

// sweepUnder dooms all under a prefix that is not needed, and is no newer than the newest manifest.
func (p *pruner) sweepUnder(ctx context.Context, prefix string, needed func(objstore.Object) bool) error {
	for object, err := range patient(p.store).List(ctx, prefix, "") {
		if err != nil {
			return err
		}
		if needed(object) || object.Modified.After(p.cutoff) {
			continue
		}
		if err := p.doom(ctx, item{Key: object.Key, Size: uint64(object.Size)}); err != nil {
			return err
		}
	}
	return nil
}

// doom counts an object, and deletes it once there are enough.
func (p *pruner) doom(ctx context.Context, it item) error {
	if !strings.HasPrefix(it.Key, sumPrefix) {
		p.Objects++
		p.Bytes += it.Size
	}
	p.doomed = append(p.doomed, it.Key)
	if len(p.doomed) < parallelDeletes*deleteBatch {
		return nil
	}
	doomed := p.doomed
	p.doomed = nil
	return p.delete(ctx, doomed)
}
