package backup_test

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/core/block"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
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
