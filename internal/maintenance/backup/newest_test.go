package backup_test

import (
	"testing"

	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// A last backup is taken, and restored at once. The listing may not show it yet.
func TestARestoreChoosesTheBackupThatHasJustFinished(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, _ []string) {
		for i := range 3 {
			w.Do("mkdir /later%d", i)
			last, _, err := w.take(vault)
			w.must(err)
			chosen, err := backup.NewCopier(vault, hostile()).Choose(w.t.Context(), "")
			w.must(err)
			if chosen.ID != last.ID {
				w.t.Errorf("it chose version %d, and version %d has been backed up", chosen.Version, last.Version)
			}
		}
	})
}
