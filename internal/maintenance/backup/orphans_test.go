package backup_test

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
)

func TestABackupOutlastsTheLossOfItsManifest(t *testing.T) {
	for name, c := range map[string]struct{ backups, lost int }{"only": {1, 0}, "newest": {2, 1}, "older": {2, 0}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
				var ids []string
				paths := map[string][]string{}
				for _, dir := range []string{"/monday", "/tuesday"}[:c.backups] {
					w.fill(dir)
					m, _, err := w.take(vault)
					w.must(err)
					ids = append(ids, m.ID)
					paths[m.ID] = w.Paths()
				}
				w.Kill()
				wantRestored := func(asked, want string) {
					t.Helper()
					store := hostile()
					copier := backup.NewCopier(vault, store)
					m, err := copier.Choose(t.Context(), asked)
					w.must(err)
					w.must(copier.WantKept(t.Context(), m))
					root, err := copier.Restore(t.Context(), m)
					w.must(err)
					restored := start(t, store, root)
					restored.wantSound(paths[want])
					restored.Kill()
				}
				lost := ids[c.lost]
				Pass(time.Minute)
				w.must(vault.Delete(t.Context(), "backups/"+lost))
				Pass(time.Minute)
				wantRestored("", ids[len(ids)-1])
				wantRestored(lost, lost)

				reader := backup.NewCopier(vault, nil)
				orphan, err := reader.Choose(t.Context(), lost)
				w.must(err)
				pruned, err := backup.Prune(t.Context(), vault, backup.PruneOptions{Keep: 1, Settle: time.Minute})
				if c.backups == 1 {
					if !errors.Is(err, api.Code_NOT_FOUND) {
						t.Errorf("the prune gave %v", err)
					}
					wantRestored("", lost)
					return
				}
				w.must(err)
				if !slices.Equal(pruned.Orphans, []string{lost}) {
					t.Errorf("the prune says that it gave up %q, and not %s", pruned.Orphans, lost)
				}
				if err := reader.WantKept(t.Context(), orphan); !errors.Is(err, api.Code_EXPIRED) {
					t.Errorf("after the prune, a reader of that backup is told %v", err)
				}
				wantRestored("", ids[1-c.lost])
			})
		})
	}
}
