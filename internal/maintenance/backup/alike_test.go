package backup_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/maintenance/fsck"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// unseen hides one object from every read.
type unseen struct {
	objstore.Store
	key string
}

func (s unseen) Head(ctx context.Context, key string) (objstore.Object, error) {
	return hiding(s).Head(ctx, key)
}

func (s unseen) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if key == s.key {
		return nil, objstore.ErrMissing
	}
	return s.Store.Get(ctx, key, r)
}

// twoBlocks returns the keys of a pack of the catalog, and two blocks in it that a check reads.
func (w *world) twoBlocks() (keys []string, a, b *block.Ref) {
	keys = w.Register.Root().Tree.Copies(w.Latest().Checkpoint.Catalog.Pack)
	var refs []*block.Ref
	w.must(w.check(w.t.Context(), unseen{w.Store, keys[1]}, func(d *api.Damage) { refs = append(refs, fsck.BlockOf(d)) }))
	if len(refs) < 2 {
		w.t.Fatalf("the pack has the blocks %v", refs)
	}
	return keys, refs[0], refs[len(refs)-1]
}

// repairOne repairs one object by those findings that blame it.
func (w *world) repairOne(store objstore.Store, key string, found []*api.Damage) error {
	found = slices.DeleteFunc(slices.Clone(found), func(d *api.Damage) bool { return d.GetObject() != key })
	_, err := backup.NewCopier(hostile(), store).Repair(w.t.Context(), key, found...)
	Pass(time.Minute)
	return err
}

// Each copy has the last good bytes of one block, and its halves agree.
func TestARepairKeepsABlockThatTheOtherCopyHasLostInBothHalves(t *testing.T) {
	for first := range 2 {
		t.Run(fmt.Sprint("copy ", first), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := withTail(t)
				paths := w.Paths()
				keys, a, b := w.twoBlocks()
				w.harmHalves(keys[0], "both", a)
				w.harmHalves(keys[1], "both", b)
				Pass(time.Minute)
				found := w.damage()
				w.must(w.repairOne(w.Store, keys[first], found))
				w.must(w.repairOne(w.Store, keys[1-first], found))
				w.wantSound(paths)
			})
		})
	}
}

func TestARepairKeepsAHiddenCopyOfABlockThatTheOtherHasLostInBothHalves(t *testing.T) {
	for hidden := range 2 {
		t.Run(fmt.Sprint("copy ", hidden), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := withTail(t)
				paths := w.Paths()
				keys, _, b := w.twoBlocks()
				w.harmHalves(keys[1-hidden], "both", b)
				Pass(time.Minute)
				store := unseen{w.Store, keys[hidden]}
				var found []*api.Damage
				w.must(w.check(t.Context(), store, func(d *api.Damage) { found = append(found, d) }))
				if err := w.repairOne(store, keys[hidden], found); !errors.Is(err, backup.ErrMayBeHidden) {
					w.must(err)
				}
				w.repairAll(hostile())
				w.wantSound(paths)
			})
		})
	}
}
