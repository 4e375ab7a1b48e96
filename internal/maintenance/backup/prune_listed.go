package backup

// A backup without an index can only be compared with a listing of the whole place. That takes one more pass for each
// keysPerPass objects, so it is done only while there is such a backup, or if an index is damaged.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// keysPerPass bounds the keys that are in memory. More are judged in several passes, each of a share of the hashes.
const keysPerPass = 1 << 24

// byListing is a method that reads all that the kept backups list, and all that the place has.
type byListing struct {
	*pruner
	seed   maphash.Seed
	passes uint64
}

func (p *pruner) byListing() *byListing {
	var listed uint64
	for _, m := range p.kept {
		listed += m.Objects
	}
	return &byListing{p, maphash.MakeSeed(), 1 + listed/keysPerPass}
}

func (p *byListing) check(ctx context.Context) error {
	if err := p.eachPass(ctx, p.checkPass); err != nil {
		return err
	}
	return p.eachPass(ctx, p.readPass)
}

func (p *byListing) sweep(ctx context.Context) error { return p.eachPass(ctx, p.sweepPass) }

func (p *byListing) eachPass(ctx context.Context, do func(context.Context, uint64) error) error {
	for pass := range p.passes {
		if err := do(ctx, pass); err != nil {
			return err
		}
	}
	return nil
}

// hashOf stands for an object's key in memory. If two keys share a hash, that only spares one.
func (p *byListing) hashOf(key string) uint64 { return maphash.String(p.seed, key) }

// eachKept calls use with the key and the size of each object of the kept backups that belongs to one pass.
func (p *byListing) eachKept(ctx context.Context, pass uint64, use func(m *Manifest, key string, size uint64)) error {
	for _, m := range p.kept {
		err := m.eachItem(ctx, p.store, "", func(it item) {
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

// checkPass fails unless the place has each object of one pass that a kept backup lists, at its size.
func (p *byListing) checkPass(ctx context.Context, pass uint64) error {
	unseen := map[uint64]uint64{}
	err := p.eachKept(ctx, pass, func(_ *Manifest, key string, size uint64) { unseen[p.hashOf(key)] = size })
	if err != nil {
		return err
	}
	for _, prefix := range append(p.objectPrefixes(), listPrefix) {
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

// readPass reads the objects of one pass that a kept backup has, unless all the backups that it replaces have them too.
func (p *byListing) readPass(ctx context.Context, pass uint64) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(parallelCopies)
	replaced, listedBy := 0, map[uint64]int{}
	for _, m := range p.all {
		kept := p.keeps(m)
		if kept && replaced == 0 {
			continue
		}
		err := m.eachItem(ctx, p.store, "", func(it item) {
			switch hash := p.hashOf(m.keyOf(it)); {
			case hash%p.passes != pass:
			case !kept && listedBy[hash] == replaced:
				listedBy[hash]++
			case kept && listedBy[hash] < replaced:
				g.Go(func() error { return p.wantSound(ctx, m, it) })
			}
		})
		if err != nil && (kept || !errors.Is(err, api.Code_CORRUPT)) { // A lost list of one that goes only makes more to read.
			return cmp.Or(g.Wait(), err)
		}
		replaced++
		if kept {
			replaced = 0
			clear(listedBy)
		}
	}
	return g.Wait()
}

// sweepPass deletes the unneeded objects whose hashes belong to one pass.
func (p *byListing) sweepPass(ctx context.Context, pass uint64) error {
	needed := map[uint64]struct{}{}
	err := p.eachKept(ctx, pass, func(_ *Manifest, key string, _ uint64) { needed[p.hashOf(key)] = struct{}{} })
	if err != nil {
		return err
	}
	for _, prefix := range p.objectPrefixes() {
		err := p.sweepUnder(ctx, prefix, func(object objstore.Object) bool {
			hash := p.hashOf(strings.TrimPrefix(object.Key, sumPrefix)) // A pack's hash stays as long as the pack.
			_, isNeeded := needed[hash]
			return isNeeded || hash%p.passes != pass
		})
		if err != nil {
			return err
		}
	}
	return nil
}
