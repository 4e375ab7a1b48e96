package clustertest

import (
	"errors"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/sdk/write"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A client that only has files open sends its writes under their lease, and holds no lock.
// A save is refused because that lease has ended, and the answer is lost.
func TestARepeatIsNotToldOfALockThatItNeverHeld(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1), t.Context()
	var link mishapLink
	c, operator := dialWith(t, cluster, link.use), admin.Of(cluster.Client())
	must(t)(c.Put(ctx, "/log", nil, client.PutOptions{}))
	info, err := c.Stat(ctx, "/log")
	ok(t, err)
	file := write.Target{Path: "/log", Version: info.Version, Entry: info.Entry}
	h := c.Internal().Files.Open(file, write.Options{Settle: true, Spool: t.TempDir()})
	defer h.Close()
	lease, err := c.Internal().Conn.JoinLease(ctx)
	ok(t, err)
	ok(t, second(h.Append(ctx, []byte("line\n"))))
	saveInDoubt := func(m mishap) {
		t.Helper()
		link.arm(m)
		defer link.arm(noMishap)
		if _, err := h.Save(ctx, finishing); !errors.Is(err, client.ErrUnknown) {
			t.Fatalf("a save with mishap %d gave %v, want an unknown outcome", m, err)
		}
	}

	saveInDoubt(lostWrite) // Its repeats share an identity.
	leases, err := operator.Leases(ctx, &admin.LeaseFilter{})
	ok(t, err)
	for _, each := range leases {
		ok(t, second(operator.DropLeases(ctx, &admin.LeaseFilter{Id: each.GetId()})))
	}
	saveInDoubt(lostAnswer)
	ok(t, c.Internal().Conn.AskAbout(ctx, lease))

	ok(t, second(h.Save(ctx, finishing)))
	if data, _, err := c.ReadFile(ctx, "/log"); err != nil || string(data) != "line\n" {
		t.Fatalf("the file has %q, %v", data, err)
	}
}
