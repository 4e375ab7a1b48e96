package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	// keysPerPass bounds the keys that are in memory. More are judged in several passes, each of a share of the hashes.
	keysPerPass = 1 << 24
	deleteBatch = 250
)

// PruneOptions say what Prune keeps.
type PruneOptions struct {
	Keep   int           // It keeps so many of the newest backups of a sound tree, and at least one, and all that follow them.
	Settle time.Duration // This must outlast the store's delays.
	DryRun bool
}

// Pruned is what Prune deleted, or would have.
type Pruned struct {
	Backups        []*Manifest
	Objects, Bytes uint64
}

// Prune deletes the older backups, and the objects that no other needs. It makes a backup that is under way fail, and fails itself if one begins later.
//
// It deletes nothing unless the place has the backups of only one tree, and every object of those that it keeps.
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
	tree := all[0].Tree
	if i := slices.IndexFunc(all, func(m *Manifest) bool { return !m.sameTree(all[0]) }); i >= 0 {
		return nil, api.Errorf(api.Code_CONFLICT, "", "that place has backups of two trees, %s and %s, so nothing was deleted: give each a place of its own",
			all[0].treeName(), all[i].treeName())
	}
	p := &pruner{
		store: store, dryRun: o.DryRun, all: all, kept: all[firstKept(all, max(1, o.Keep)):], seed: maphash.MakeSeed(),
		prefixes: []string{listPrefix, sumPrefix, tree.DataPrefix(), tree.LogPrefix(), tree.PackPrefix()},
		marker:   fmt.Sprintf("%s%016x", pruningPrefix, commitlog.Nonce()),
	}
	pruned, err := p.run(ctx, o)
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
	var listed uint64
	for _, m := range p.kept {
		listed += m.Objects
	}
	p.passes = 1 + listed/keysPerPass
	for pass := range p.passes {
		if err := p.check(ctx, pass); err != nil {
			return nil, fmt.Errorf("nothing was deleted: %w", err)
		}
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
	p.Backups = p.all[:len(p.all)-len(p.kept)]
	for _, m := range p.Backups {
		if err := p.delete(ctx, []string{manifestPrefix + m.ID}); err != nil {
			return nil, err
		}
	}
	for pass := range p.passes {
		if err := p.sweep(ctx, pass); err != nil {
			return nil, err
		}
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
	store    objstore.Store
	dryRun   bool
	marker   string
	all      []*Manifest
	kept     []*Manifest
	cutoff   time.Time
	prefixes []string
	seed     maphash.Seed
	passes   uint64
}

// hashOf stands for an object's key in memory. If two keys share a hash, that only spares one.
func (p *pruner) hashOf(key string) uint64 { return maphash.String(p.seed, key) }

// eachKept calls use with the key and the size of each object of the kept backups that belongs to one pass.
func (p *pruner) eachKept(ctx context.Context, pass uint64, use func(m *Manifest, key string, size uint64)) error {
	for _, m := range p.kept {
		err := m.eachItem(ctx, p.store, func(it item) {
			if key := m.keyOf(it); p.hashOf(key)%p.passes == pass {
				use(m, key, it.Size)
			}
		})
		if err != nil {
			return fmt.Errorf("backup %s cannot be restored: %w", m.ID, err)
		}
	}
	return nil
}

// check fails unless the place has each object of one pass that a kept backup lists, at its size.
func (p *pruner) check(ctx context.Context, pass uint64) error {
	unseen := map[uint64]uint64{}
	err := p.eachKept(ctx, pass, func(_ *Manifest, key string, size uint64) { unseen[p.hashOf(key)] = size })
	if err != nil {
		return err
	}
	for _, prefix := range p.prefixes {
		for object, err := range patient(p.store).List(ctx, prefix, "") {
			if err != nil {
				return err
			}
			if hash := p.hashOf(object.Key); unseen[hash] == uint64(object.Size) {
				delete(unseen, hash)
			}
		}
	}
	if len(unseen) == 0 {
		return nil
	}
	// The listing may lag, so each of the rest is asked for by name.
	var failure error
	err = p.eachKept(ctx, pass, func(m *Manifest, key string, size uint64) {
		if _, doubted := unseen[p.hashOf(key)]; doubted && failure == nil {
			failure = p.want(ctx, m, key, size)
		}
	})
	return cmp.Or(failure, err)
}

func (p *pruner) want(ctx context.Context, m *Manifest, key string, size uint64) error {
	found, shown, err := head(ctx, p.store, key)
	if err != nil || shown && found == size {
		return err
	}
	return api.Errorf(api.Code_CORRUPT, "", "backup %s cannot be restored: %s is missing, or has the wrong size", m.ID, key)
}

// sweep deletes the unneeded objects whose hashes belong to one pass.
func (p *pruner) sweep(ctx context.Context, pass uint64) error {
	needed := map[uint64]struct{}{}
	for _, m := range p.kept {
		for i := range m.Lists {
			needed[p.hashOf(m.listKey(i))] = struct{}{}
		}
	}
	err := p.eachKept(ctx, pass, func(_ *Manifest, key string, _ uint64) { needed[p.hashOf(key)] = struct{}{} })
	if err != nil {
		return err
	}
	var doomed []string
	for _, prefix := range p.prefixes {
		for object, err := range patient(p.store).List(ctx, prefix, "") {
			if err != nil {
				return err
			}
			hash := p.hashOf(strings.TrimPrefix(object.Key, sumPrefix)) // A pack's hash stays as long as the pack.
			_, isNeeded := needed[hash]
			if isNeeded || hash%p.passes != pass || object.Modified.After(p.cutoff) {
				continue
			}
			if prefix != sumPrefix {
				p.Objects++
				p.Bytes += uint64(object.Size)
			}
			doomed = append(doomed, object.Key)
			if len(doomed) < deleteBatch {
				continue
			}
			if err := p.delete(ctx, doomed); err != nil {
				return err
			}
			doomed = nil
		}
	}
	return p.delete(ctx, doomed)
}
