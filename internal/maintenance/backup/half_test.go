package backup_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/core/block"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// spoilSecondHalf flips a bit of the catalog's top block in the second half of one copy of its pack. It returns the keys of all the copies.
func (w *world) spoilSecondHalf(which int) []string {
	w.fill("/a")
	Checkpoint()
	w.stopCheckpoints()
	top := w.Latest().Checkpoint.Catalog
	keys := w.Register.Root().Tree.Copies(top.Pack)
	Pass(time.Minute)
	pack, err := w.Store.Get(w.t.Context(), keys[which], objstore.Range{})
	w.must(err)
	pack = bytes.Clone(pack)
	pack[(len(pack)-len(block.PackHeader))/2+int(top.Offset+top.Length/2)] ^= 1
	w.must(w.Store.Put(w.t.Context(), keys[which], pack))
	Pass(time.Minute)
	return keys
}

func TestACheckFindsDamageInTheSecondHalfOfACatalogPack(t *testing.T) {
	for which := range 2 {
		t.Run(fmt.Sprint("copy ", which), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
				w.wantOnlySpared(w.spoilSecondHalf(which)[which])
				paths := w.Paths()

				m, _, err := w.take(vault)
				w.must(err)
				w.repairAll(hostile())
				w.wantSound(paths)
				w.Kill()

				restored := w.restore(vault, m.ID)
				Pass(2 * time.Minute) // The store hides what was restored for a while.
				restored.repairAll(hostile())
				restored.wantSound(paths)
			})
		})
	}
}

func TestARepairMendsTheSecondHalfOfTheOnlyCopyFromItsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := start(t, hostile(), commitlog.NewRoot())
		keys := w.spoilSecondHalf(0)
		paths := w.Paths()
		w.must(w.Store.Delete(t.Context(), keys[1]))
		Pass(time.Minute)
		w.repairAll(hostile())
		w.wantSound(paths)
	})
}

// A block of the catalog is in four places. Any one of them is enough for a backup, and for a repair that has no backup.
func TestAnyGoodHalfMendsAPackOfTheCatalog(t *testing.T) {
	harms := []string{"first", "second", "both", "short", "missing"}
	for _, first := range harms {
		for _, spare := range harms {
			if gone := []string{"both", "missing"}; slices.Contains(gone, first) && slices.Contains(gone, spare) {
				continue
			}
			t.Run(first+"/"+spare, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					w, vault := withTail(t), hostile()
					paths := w.Paths()
					top := w.Latest().Checkpoint.Catalog
					keys := w.Register.Root().Tree.Copies(top.Pack)
					w.harmHalves(keys[0], first, top)
					w.harmHalves(keys[1], spare, top)
					Pass(time.Minute)
					for _, d := range w.damage() {
						if !d.GetSpared() || strings.Contains(d.GetDetail(), "its spare") {
							t.Errorf("a check reports {%v}", d)
						}
					}
					m, _, err := w.take(vault)
					w.must(err)
					w.repairAll(hostile())
					w.wantSound(paths)
					w.Kill()

					restored := w.restore(vault, m.ID)
					Pass(2 * time.Minute)
					restored.repairAll(hostile())
					restored.wantSound(paths)
				})
			})
		}
	}
}

func (w *world) harmHalves(key, harm string, ref *block.Ref) {
	pack, err := w.Store.Get(w.t.Context(), key, objstore.Range{})
	w.must(err)
	pack = bytes.Clone(pack)
	half, at := (len(pack)-len(block.PackHeader))/2, int(ref.Offset+ref.Length/2)
	switch harm {
	case "missing":
		w.must(w.Store.Delete(w.t.Context(), key))
		return
	case "short":
		pack = pack[:half+at]
	case "first":
		pack[at] ^= 1
	case "second":
		pack[half+at] ^= 1
	case "both":
		pack[at] ^= 1
		pack[half+at] ^= 1
	}
	w.must(w.Store.Put(w.t.Context(), key, pack))
}

// staleSize gives the size that one object had before it was mended.
type staleSize struct {
	objstore.Store
	key string
}

func (s staleSize) Head(ctx context.Context, key string) (objstore.Object, error) {
	object, err := s.Store.Head(ctx, key)
	if key == s.key {
		object.Size--
	}
	return object, err
}

func TestARepairGoesOnWhileTheOtherCopyHasNotSettled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := start(t, hostile(), commitlog.NewRoot())
		keys := w.spoilSecondHalf(0)
		repaired, err := backup.NewCopier(hostile(), staleSize{w.Store, keys[1]}).Repair(t.Context(), keys[0], w.damage()...)
		if err != nil || !repaired {
			t.Errorf("the repair gives %v, %v", repaired, err)
		}
	})
}
