package backup

import (
	"context"
	"hash/maphash"
	"slices"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	// keysPerPass bounds the keys that are in memory. More are judged in several passes, each of a share of the hashes.
	keysPerPass = 1 << 24
	deleteBatch = 250
)

// PruneOptions say what Prune keeps.
type PruneOptions struct {
	Keep   int           // It keeps so many of the newest backups, and at least one.
	Settle time.Duration // This must outlast the store's delays.
	DryRun bool
}

// Pruned is what Prune deleted, or would have.
type Pruned struct {
	Backups        []*Manifest
	Objects, Bytes uint64
}

// Prune deletes the older backups, and the objects that no other needs. It must not run beside a backup.
//
// It waits first, so that the listing shows every backup. It waits last, so that the next backup does
// not skip an object that has been deleted and still shows. It spares objects that are newer than
// the newest manifest, from which an unfinished backup will resume.
func Prune(ctx context.Context, store objstore.Store, o PruneOptions) (*Pruned, error) {
	if !retry.Sleep(ctx, o.Settle) {
		return nil, ctx.Err()
	}
	all, err := List(ctx, store)
	if err != nil {
		return nil, err
	}
	if len(all) == 0 {
		return nil, api.Errorf(api.Code_NOT_FOUND, "", "no finished backup is listed there")
	}
	first := max(0, len(all)-max(1, o.Keep))
	newest, err := store.Head(ctx, manifestPrefix+all[len(all)-1].ID)
	if err != nil {
		return nil, err
	}
	p := &pruner{store: store, dryRun: o.DryRun, kept: all[first:], cutoff: newest.Modified, seed: maphash.MakeSeed(), passes: 1}
	p.Backups = all[:first]
	for _, m := range p.Backups {
		if err := p.delete(ctx, []string{manifestPrefix + m.ID}); err != nil {
			return nil, err
		}
	}
	prefixes := []string{listPrefix}
	for _, m := range all {
		prefixes = append(prefixes, m.Tree.LogPrefix(), m.Tree.PackPrefix(), m.Tree.DataPrefix())
	}
	slices.Sort(prefixes)
	p.prefixes = slices.Compact(prefixes)
	var listed uint64
	for _, m := range p.kept {
		listed += m.Objects
	}
	p.passes += listed / keysPerPass
	for pass := range p.passes {
		if err := p.sweep(ctx, pass); err != nil {
			return nil, err
		}
	}
	if !o.DryRun && !retry.Sleep(ctx, o.Settle) {
		return nil, ctx.Err()
	}
	return &p.Pruned, nil
}

type pruner struct {
	Pruned
	store    objstore.Store
	dryRun   bool
	kept     []*Manifest
	cutoff   time.Time
	prefixes []string
	seed     maphash.Seed
	passes   uint64
}

// sweep deletes the unneeded objects whose hashes belong to one pass. If two keys share a hash, that only spares one.
func (p *pruner) sweep(ctx context.Context, pass uint64) error {
	needed := map[uint64]struct{}{}
	need := func(it item) {
		hash := maphash.String(p.seed, it.Key)
		if hash%p.passes == pass {
			needed[hash] = struct{}{}
		}
	}
	for _, m := range p.kept {
		for i := range m.Lists {
			need(item{Key: m.listKey(i)})
		}
		if err := m.eachItem(ctx, p.store, need); err != nil {
			return err
		}
	}
	var doomed []string
	for _, prefix := range p.prefixes {
		for object, err := range p.store.List(ctx, prefix, "") {
			if err != nil {
				return err
			}
			hash := maphash.String(p.seed, object.Key)
			_, isNeeded := needed[hash]
			if isNeeded || hash%p.passes != pass || object.Modified.After(p.cutoff) {
				continue
			}
			p.Objects++
			p.Bytes += uint64(object.Size)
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

func (p *pruner) delete(ctx context.Context, keys []string) error {
	if p.dryRun || len(keys) == 0 {
		return nil
	}
	return p.store.Delete(ctx, keys...)
}
