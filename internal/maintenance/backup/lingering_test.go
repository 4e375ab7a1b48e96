package backup_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// withFirstBackup runs a test on a tree that has been backed up, once the stores show all that they hold.
func withFirstBackup(t *testing.T, test func(w *world, vault objstore.Store, chunks []string)) {
	synctest.Test(t, func(t *testing.T) {
		w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
		var chunks []string
		for i := range 20 {
			chunks = append(chunks, w.fill(fmt.Sprint("/", i)))
		}
		w.collect()
		_, _, err := w.take(vault)
		w.must(err)
		Pass(2 * time.Minute)
		test(w, vault, chunks)
	})
}

// wipe deletes all that is in a place. The hostile store goes on showing it to some readers for up to 10 s.
func (w *world) wipe(place objstore.Store) {
	var keys []string
	for object, err := range place.List(w.t.Context(), "", "") {
		w.must(err)
		keys = append(keys, object.Key)
	}
	w.must(place.Delete(w.t.Context(), keys...))
}

func (w *world) countMissing(place objstore.Store, keys []string) (missing int) {
	Pass(2 * time.Minute)
	for _, key := range keys {
		if !has(w.t, place, key) {
			missing++
		}
	}
	return missing
}

func TestABackupIntoAPlaceThatWasJustEmptiedHasNoHoles(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, chunks []string) {
		w.wipe(vault)
		Pass(2 * time.Second)
		_, copier, err := w.take(vault)
		w.must(err)
		if missing := w.countMissing(vault, chunks); missing > 0 {
			w.t.Errorf("the backup succeeded, saying that %d objects were there already, and lacks %d of the %d chunks", copier.Skipped.Load(), missing, len(chunks))
		}
	})
}

func TestARestoreIntoAPlaceThatWasJustEmptiedHasNoHoles(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, chunks []string) {
		m, err := backup.Open(w.t.Context(), vault, "")
		w.must(err)
		w.Kill()
		w.wipe(w.Store)
		Pass(2 * time.Second)
		copier := backup.NewCopier(vault, w.Store)
		_, err = copier.Restore(w.t.Context(), m)
		w.must(err)
		if missing := w.countMissing(w.Store, chunks); missing > 0 {
			w.t.Errorf("the restore succeeded, saying that %d objects were there already, and lacks %d of the %d chunks", copier.Skipped.Load(), missing, len(chunks))
		}
	})
}
