package backup_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/maintenance/recovery"
)

// A restore of the newest backup copies its objects and is cut short before the members have the tree. The operator then
// chooses an older one. That may be refused. If it is not, what the first left behind must not mislead a later recovery.
func TestAnAbandonedRestoreMisleadsNoRecovery(t *testing.T) {
	known.Bug(t)
	synctest.Test(t, func(t *testing.T) {
		w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
		w.fill("/monday")
		older, _, err := w.take(vault)
		w.must(err)
		for range 3 { // The servers are restarted in turn.
			w.Kill()
			w.Node = w.Lead("a", commit.Options{})
			w.fill("/tuesday")
		}
		newer, _, err := w.take(vault)
		w.must(err)
		w.Kill()
		Pass(time.Minute)

		place := hostile()
		_, err = backup.NewCopier(vault, place).Restore(t.Context(), newer)
		w.must(err)
		Pass(time.Minute)
		root, err := backup.NewCopier(vault, place).Restore(t.Context(), older)
		if err != nil {
			t.Log("the second restore was refused:", err)
			return
		}
		restored := start(t, place, root)
		restored.Do("put /acknowledged")
		want := restored.Paths()
		restored.Kill()

		plan, err := recovery.Survey(t.Context(), recovery.Config{Store: place})
		if err != nil {
			t.Log("the recovery was refused:", err)
			return
		}
		root, err = plan.Root(t.Context(), place)
		w.must(err)
		if got := start(t, place, root).Paths(); !slices.Equal(got, want) {
			t.Errorf("the recovery reported %d things missing, and its tree has /acknowledged: %v, /tuesday: %v",
				plan.Damaged, slices.Contains(got, "/acknowledged"), slices.Contains(got, "/tuesday"))
		}
	})
}
