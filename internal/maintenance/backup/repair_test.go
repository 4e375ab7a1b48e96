package backup_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// Nothing reads a backup again, so its objects can rot unnoticed. A repair may then fail, but must leave what was sound.
func TestARepairFromADamagedBackupDestroysNothing(t *testing.T) {
	known.Bug(t)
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
	_, err = backup.NewCopier(vault, w.Store).Repair(t.Context(), key)
	Pass(time.Minute)
	spoilt := slices.DeleteFunc(damagedPaths(), func(path string) bool { return slices.Contains(before, path) })
	if len(spoilt) > 0 {
		t.Errorf("the repair of %v gave %v, and now %d files that were sound are lost: %v", before, err, len(spoilt), spoilt)
	}
}
