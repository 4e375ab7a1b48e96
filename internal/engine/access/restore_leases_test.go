package access_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/server"
)

// A server prepares a restore before the committer has looked at the sender's rights. That takes a
// write lease in the sender's name, whatever its limit, and stores a copy of the item in the bucket.
func TestADeniedRestoreTakesNoLease(t *testing.T) {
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
	leases, err := admin.Of(l.admin).Leases(l.Context(), &admin.LeaseFilter{Token: reader.name()})
	l.ok(err)
	if len(leases) > 0 {
		t.Errorf("a token that may write nowhere, with a limit of %d, holds %d write leases", limit, len(leases))
	}
}

// The leases that a server takes for a copy of what is not checkpointed yet count like the token's own.
func TestCopiesOfOldVersionsTakeNoLeasesBeyondTheLimit(t *testing.T) {
	const limit = 5
	l := newLab(t, func(_ int, cfg *server.NodeConfig) {
		cfg.TokenLimits, cfg.Commit.CheckpointEvery = access.Limits{Leases: limit}, time.Hour
	})
	at := &api.At{Which: &api.At_Number{Number: l.prepare("mkdir /own/d -p; put /own/d/f x")}}
	h := l.dial(l.credential("rw:/own", 0), 0)
	var copies []*api.Op
	for i := range 4 * limit {
		copies = append(copies, &api.Op{Op: &api.Op_Copy{Copy: &api.Copy{From: "/own/d", To: fmt.Sprint("/own/", i), At: at}}})
	}
	l.ok(failure(h.Apply(l.Context(), copies[0])))
	l.ok(failure(h.Apply(l.Context(), copies[1:]...))) // They share one lease.
	var refusal error
	for range limit + 1 { // Each is refused, and leaves its lease behind.
		refusal = failure(h.Apply(l.Context(), copies[0]))
	}
	l.atLimit(refusal, h.name(), "--token-leases")
}
