package backup_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
)

func TestAManifestOfALaterFormatIsTooNew(t *testing.T) {
	later := fmt.Appendf(nil, `{"lists": {"of another": "shape"}, "format": %d}`, commitlog.Format+1)
	if err := json.Unmarshal(later, new(backup.Manifest)); api.CodeOf(err) != api.Code_TOO_NEW {
		t.Errorf("it gives %v", err)
	}
}

func TestATreeThatAwaitsItsUpgradeIsNotBackedUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
		w.fill("/a")
		root := w.Register.Root()
		root.OldFormat = commitlog.Format - 1
		_, err := backup.NewCopier(w.Store, vault).Take(t.Context(), root, func(d *api.Damage) { t.Error(d) })
		if api.CodeOf(err) != api.Code_NEEDS_UPGRADE {
			t.Errorf("the backup gave %v", err)
		}
	})
}
