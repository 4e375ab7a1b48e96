package backup_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// Nothing reads a backup again, so its objects can rot unnoticed. A repair may then fail, but must leave what was sound.
func TestARepairFromADamagedBackupDestroysNothing(t *testing.T) {
	for _, damage := range []string{"cut short", "another block flipped"} {
		t.Run(damage, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { repairFromDamaged(t, damage) }) })
	}
}

func repairFromDamaged(t *testing.T, damage string) {
	w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
	w.fill("/a")
	w.collect()
	_, _, err := w.take(vault)
	w.must(err)
	Pass(time.Minute)

	root := w.Latest().Checkpoint.Root
	last, err := w.Reader().Lookup(root, "/a/019")
	w.must(err)
	first, err := w.Reader().Lookup(root, "/a/000")
	w.must(err)
	key := w.Register.Root().Tree.Pack(last.Body.Pack)
	w.Flip(last.Body)
	if damage == "cut short" {
		data, err := vault.Get(t.Context(), key, objstore.Range{})
		w.must(err)
		w.must(vault.Put(t.Context(), key, data[:first.Body.Offset]))
	} else {
		FlipBit(t, vault, key, int(first.Body.Offset+first.Body.Length-1))
	}
	Pass(time.Minute)

	damagedPaths := func() (paths []string) {
		for _, d := range w.damage() {
			paths = append(paths, d.GetPath())
		}
		slices.Sort(paths)
		return slices.Compact(paths)
	}
	before := damagedPaths()
	_, err = backup.NewCopier(vault, w.Store).Repair(t.Context(), key, w.damage()...)
	Pass(time.Minute)
	if after := damagedPaths(); damage == "another block flipped" && len(after) > 0 {
		t.Errorf("the backup has the damaged block, and %v are still damaged", after)
	}
	spoilt := slices.DeleteFunc(damagedPaths(), func(path string) bool { return slices.Contains(before, path) })
	if len(spoilt) > 0 {
		t.Errorf("the repair of %v gave %v, and now %d files that were sound are lost: %v", before, err, len(spoilt), spoilt)
	}
}

// The backup has the block in its first pack, or in one that compaction wrote. The tree has it in a later one.
func TestARepairFindsABlockThatCompactionHasMoved(t *testing.T) {
	for _, movedBefore := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
			w.fill("/a")
			w.collect()
			body := w.bodyOf("/a/019")
			if movedBefore {
				w.thin("/a", 0, 14, body)
			}
			_, _, err := w.take(vault)
			w.must(err)
			if movedBefore {
				w.thin("/a", 14, 19, body)
			} else {
				w.thin("/a", 0, 19, body)
			}
			key, offset := w.placeOf(body)
			FlipBit(t, w.Store, key, offset)
			Pass(time.Minute)
			if len(w.damage()) == 0 {
				t.Fatal("the damage was not found")
			}
			w.repairAll(vault)
			w.wantSound(w.Paths())
		})
	}
}

func TestARepairBringsBackAMissingPack(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, _ []string) {
		nodes, _ := w.placeOf(w.Latest().Checkpoint.Root.Children.Ref())
		bodies, _ := w.placeOf(w.bodyOf("/3/019"))
		w.must(w.Store.Delete(w.t.Context(), nodes, bodies))
		Pass(time.Minute)
		w.repairAll(vault)
		w.wantSound(w.Paths())
	})
}

func TestARepairDoesNotTakeAHiddenPackForEmpty(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, _ []string) {
		body := w.bodyOf("/3/019")
		key, _ := w.placeOf(body)
		w.Flip(body)
		Pass(time.Minute)
		if wrote, err := backup.NewCopier(vault, hiding{w.Store, key}).Repair(w.t.Context(), key, w.damage()...); wrote || err == nil {
			w.t.Errorf("the repair gave %v and %v", wrote, err)
		}
	})
}
