package backup_test

import (
	"testing"
	"testing/synctest"
	"time"

	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// A listing comes from an index, which may keep a key whose object has gone.
func TestABackupCopiesAgainAnOldChunkThatItsPlaceOnlyLists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		place := fakestore.NewInProcess(fakestore.Calm(), 1)
		w, vault := start(t, hostile(), commitlog.NewRoot()), objstore.Retry(place)
		chunk := w.fill("/a")
		w.endUploads(vault)
		place.SetFaults(fakestore.Faults{ListLag: 1000 * time.Hour})
		w.must(vault.Delete(t.Context(), chunk))
		Pass(time.Minute)
		m, err := w.takeReleasing(w.Store, vault, func() {})
		w.must(err)
		w.restore(vault, m.ID).wantSound(w.Paths())
	})
}
