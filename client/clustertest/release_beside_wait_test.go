package clustertest

import (
	"context"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// Each owner waits for the other's byte. That is no deadlock, since one of them has given its own up, with a Release that failed.
func TestAFailedReleaseIsMadeGoodWhileItsOwnerWaits(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"before the wait", "during the wait"} {
		t.Run(when, func(t *testing.T) {
			t.Parallel()
			cluster, ctx := servertest.Start(t, 1), within(t, 2*time.Minute)
			seen := &lateGrant{waiting: make(chan struct{}), release: true}
			c := dialWith(t, cluster, seen.use)
			put(t, c, "/f")
			owner, rival := c.NewLock(client.Fcntl), cluster.Client().NewLock(client.Fcntl)
			ok(t, owner.Acquire(ctx, "/f", client.LockOptions{Offset: 0, Length: 1}))
			ok(t, owner.Acquire(ctx, "/f", client.LockOptions{Offset: 9, Length: 1}))
			ok(t, rival.Acquire(ctx, "/f", client.LockOptions{Offset: 1, Length: 1}))
			failToRelease := func() {
				ended, cancel := context.WithCancel(ctx)
				cancel()
				if owner.Release(ended, 0, 1) == nil {
					t.Fatal("the release was meant to fail")
				}
			}

			if when == "before the wait" {
				failToRelease()
			}
			granted := make(chan error, 1)
			go func() { granted <- owner.Acquire(ctx, "/f", client.LockOptions{Offset: 1, Length: 1, Wait: true}) }()
			if when == "during the wait" {
				select {
				case <-seen.waiting:
				case err := <-granted:
					t.Fatal("the wait has ended:", err)
				}
				failToRelease()
			}
			ok(t, rival.Acquire(ctx, "/f", client.LockOptions{Offset: 0, Length: 1, Wait: true}))
			ok(t, rival.Close(ctx))
			ok(t, <-granted)
		})
	}
}
