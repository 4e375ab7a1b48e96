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
)

// The newest backup's list of objects is damaged, so it cannot be restored. A prune has to read that list, and so finds out.
func TestAPruneThatCannotReadWhatItKeepsDeletesNothing(t *testing.T) {
	known.Bug(t)
	synctest.Test(t, func(t *testing.T) {
		w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
		w.fill("/monday")
		sound, _, err := w.take(vault)
		w.must(err)
		w.fill("/tuesday")
		broken, _, err := w.take(vault)
		w.must(err)
		Pass(time.Minute)
		FlipBit(t, vault, "backup-lists/"+broken.ID+"/00000000", 0)
		Pass(time.Minute)

		_, pruneErr := backup.Prune(t.Context(), vault, backup.PruneOptions{Keep: 1, Settle: time.Minute})
		Pass(time.Minute)
		left, err := backup.List(t.Context(), vault)
		w.must(err)
		if !slices.ContainsFunc(left, func(m *backup.Manifest) bool { return m.ID == sound.ID }) {
			t.Errorf("the prune gave %q, and has deleted the only backup that could be restored", pruneErr)
		}
	})
}
