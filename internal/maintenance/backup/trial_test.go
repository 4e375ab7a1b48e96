package backup_test

import (
	"errors"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// A backup is restored as a trial, and the trial cluster gets a copy of the nightly script.
func TestATrialRestoreDoesNotPushOutTheBackupsOfTheRealTree(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, _ []string) {
		trial := w.restore(vault, "")
		w.fill("/results")
		_, _, err := w.take(vault)
		w.must(err)
		trial.fill("/trial")
		_, _, err = trial.take(vault)
		if !errors.Is(err, api.Code_EXISTS) {
			w.t.Errorf("the trial's backup gave %v", err)
		}
		Pass(time.Minute)
		_, err = w.prune(vault, 1)
		w.must(err)
		Pass(time.Minute)
		w.restore(vault, "").wantSound(w.Paths())

		own := hostile()
		for range 2 {
			trial.fill("/trial")
			_, _, err = trial.take(own)
			w.must(err)
			Pass(time.Minute)
		}
		_, err = w.prune(own, 1)
		w.must(err)
	})
}

func TestTwoRestoresOfOneBackupDoNotShareAPlace(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, _ []string) {
		trial, restored, place := w.restore(vault, ""), w.restore(vault, ""), hostile()
		for range 2 {
			restored.fill("/results")
			_, _, err := restored.take(place)
			w.must(err)
			Pass(time.Minute)
		}
		trial.fill("/trial")
		if _, _, err := trial.take(place); !errors.Is(err, api.Code_EXISTS) {
			w.t.Errorf("the trial's backup gave %v", err)
		}
	})
}

// Each of the two begins before the listing shows a backup of the other.
func TestAPruneRefusesAPlaceThatATreeSharesWithItsRestoredCopy(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, _ []string) {
		trial, own := w.restore(vault, ""), objstore.NewMemory()
		trial.fill("/trial")
		_, _, err := trial.take(own)
		w.must(err)
		for object, err := range own.List(w.t.Context(), "", "") {
			w.must(err)
			data, err := own.Get(w.t.Context(), object.Key, objstore.Range{})
			w.must(err)
			w.must(vault.Put(w.t.Context(), object.Key, data))
		}
		Pass(time.Minute)
		if _, err := w.prune(vault, 1); !errors.Is(err, api.Code_CONFLICT) {
			w.t.Errorf("the prune gave %v", err)
		}
	})
}
