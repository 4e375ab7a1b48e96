package backup_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// repairHidden repairs a pack that the store hides for longer than a check waits, and fails the test if that changes it.
func (w *world) repairHidden(vault objstore.Store, key string) error {
	ctx := w.t.Context()
	before, err := w.Store.Get(ctx, key, objstore.Range{})
	w.must(err)
	w.must(EveryCopy(w.Store).Delete(ctx, key))
	Pass(time.Minute)
	findings := slices.DeleteFunc(w.damage(), func(d *api.Damage) bool { return d.GetObject() != key })
	w.must(w.Store.Put(ctx, key, before))
	Pass(time.Minute)

	_, outcome := backup.NewCopier(vault, hiding{w.Store, key}).Repair(ctx, key, findings...)
	Pass(time.Minute)
	after, err := w.Store.Get(ctx, key, objstore.Range{})
	w.must(err)
	if !bytes.Equal(after, before) {
		w.t.Errorf("the repair has changed the hidden pack, and now a check finds %v", w.damage())
	}
	w.must(EveryCopy(w.Store).Put(ctx, key, before))
	return outcome
}

// Compaction has put a file that is in the backup, and a newer one, into one pack.
func TestARepairDoesNotReplaceAHiddenPackByAPartOfIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
		w.fill("/a")
		w.collect()
		_, _, err := w.take(vault)
		w.must(err)
		w.fill("/b")
		w.collect()
		for i := range 19 {
			w.Do("rm /a/%03d; rm /b/%03d", i, i)
		}
		w.thin("/a", 0, 0, w.bodyOf("/a/019"))
		key, _ := w.placeOf(w.bodyOf("/a/019"))
		if other, _ := w.placeOf(w.bodyOf("/b/019")); other != key {
			t.Fatal("the files are in two packs")
		}
		if err := w.repairHidden(vault, key); !errors.Is(err, backup.ErrMayBeHidden) {
			t.Errorf("the repair gave %v", err)
		}

		// Now the pack is lost indeed, and the operator says so.
		w.must(w.Store.Delete(t.Context(), key))
		Pass(time.Minute)
		copier := backup.NewCopier(vault, w.Store)
		copier.AcceptLoss = true
		_, err = copier.Repair(t.Context(), key, w.damage()...)
		w.must(err)
		Pass(time.Minute)
		if found := w.damage(); len(found) != 1 || found[0].GetPath() != "/b/019" {
			t.Errorf("a check finds %v", found)
		}
	})
}

// The block that has rotted lies beneath another of the same pack, so the check has not come to it.
func TestARepairDoesNotReplaceAHiddenPackByARottenCopy(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, _ []string) {
		dir, err := w.Reader().Lookup(w.Latest().Checkpoint.Root, "/19")
		w.must(err)
		key, offset := w.placeOf(dir.Children.Ref())
		_, err = w.prune(vault, 1)
		w.must(err)
		w.must(w.repairHidden(vault, key))

		FlipBit(w.t, vault, key, offset)
		Pass(time.Minute)
		if err := w.repairHidden(vault, key); !errors.Is(err, backup.ErrMayBeHidden) {
			w.t.Errorf("the repair gave %v", err)
		}
	})
}
