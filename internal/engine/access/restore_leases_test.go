package access_test

import (
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server"
)

// A server prepares a restore before the committer has looked at the sender's rights. That takes a
// write lease in the sender's name, whatever its limit, and stores a copy of the item in the bucket.
func TestADeniedRestoreTakesNoLease(t *testing.T) {
	known.Bug(t)
	const limit = 5
	l := newLab(t, func(_ int, cfg *server.NodeConfig) {
		cfg.TokenLimits, cfg.Commit.CheckpointEvery = access.Limits{Leases: limit}, time.Hour
	})
	l.prepare("mkdir /other; put /other/f x")
	l.prepare("rm /other -r -force")
	restore := &api.Op{Op: &api.Op_RestoreTrash{RestoreTrash: &api.RestoreTrash{Id: l.trashID("/other")}}}
	reader := l.holder("r:/own")
	for range 10 {
		if _, err := reader.Apply(l.Context(), restore, restore, restore, restore, restore, restore); err == nil {
			t.Fatal("it has restored another's item")
		}
	}
	leases, err := l.admin.Leases(l.Context(), &client.LeaseFilter{Token: reader.name()})
	l.ok(err)
	if len(leases) > limit {
		t.Errorf("a token that may write nowhere, with a limit of %d, holds %d write leases", limit, len(leases))
	}
}
