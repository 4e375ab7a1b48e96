package clustertest

import (
	"fmt"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// All was saved when the lease ended, so nothing depended on it.
func TestAWriterOutlivesAWriteLeaseThatHeldNothing(t *testing.T) {
	t.Parallel()
	c, ctx := servertest.Start(t, 1, servertest.WithKeys(t)).Client(), t.Context()
	want := random(200_000)
	w := openWriter(t, c, "/f")
	ok(t, second(w.Append(want[:100_000])))
	ok(t, second(w.Sync()))
	ok(t, second(admin.Of(c).DropLeases(ctx, &admin.LeaseFilter{Token: "admin"})))

	ok(t, second(w.Append(want[100_000:])))
	var err error
	for range 3 {
		if _, err = w.Sync(); err == nil {
			wantFile(t, c, "/f", want)
			return
		}
	}
	t.Fatal("the Writer has all the bytes, and can never save them:", err)
}

// The lease ends after the chunk of a save that was refused is stored under it.
func TestAChunkThatIsStillInTheSpoolIsSentAgainUnderANewLease(t *testing.T) {
	t.Parallel()
	c, ctx := servertest.Start(t, 1, servertest.WithKeys(t)).Client(), t.Context()
	want := random(200_000)
	w := openWriter(t, c, "/run/f")
	ok(t, second(w.Append(want)))
	wantCode(t, second(w.Sync()), client.ErrNotFound)
	ok(t, second(admin.Of(c).DropLeases(ctx, &admin.LeaseFilter{Token: "admin"})))
	must(t)(c.Mkdir(ctx, "/run", client.MkdirOptions{}))
	ok(t, second(w.Sync()))
	wantFile(t, c, "/run/f", want)
}

func TestAPinThatMayExistIsNotReportedAsRefused(t *testing.T) {
	t.Parallel()
	var s saboteur
	c := dialWith(t, servertest.Start(t, 1), s.use)
	s.arm(false)
	wantCode(t, c.PinFor(t.Context(), 0, time.Hour), client.ErrUnknown)
}

// A small save takes a brief lease, of which a renewal may commit at any later time.
func TestAChunkThatHasLeftTheSpoolOutlastsALateRenewalOfABriefLease(t *testing.T) {
	t.Parallel()
	c, ctx := servertest.Start(t, 1).Client(), t.Context()
	leases := func() []*api.HeldLease {
		held, err := admin.Of(c).Leases(ctx, &admin.LeaseFilter{})
		ok(t, err)
		return held
	}
	want := random(9 << 20)
	w := openWriter(t, c, "/run/f")
	ok(t, second(w.Append(want[:200_000])))
	wantCode(t, second(w.Sync()), client.ErrNotFound)
	brief := conn.Lease{Conn: c.Internal().Conn, ID: new(api.Lease), Duration: conn.LeaseDuration}
	ok(t, second(fmt.Sscanf(leases()[0].GetId(), "%x-%x", &brief.ID.Version, &brief.ID.Nonce)))
	ok(t, second(w.Append(want[200_000:])))
	wantCode(t, second(w.Sync()), client.ErrNotFound)
	ok(t, brief.Renew(ctx))
	for _, lease := range leases() { // An hour passes.
		if time.Until(time.UnixMilli(lease.GetExpiresMs())) < time.Hour {
			ok(t, second(admin.Of(c).DropLeases(ctx, &admin.LeaseFilter{Id: lease.GetId()})))
		}
	}
	must(t)(c.Mkdir(ctx, "/run", client.MkdirOptions{}))
	ok(t, second(w.Sync()))
	wantFile(t, c, "/run/f", want)
}
