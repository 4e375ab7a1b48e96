package server_test

import (
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// The follower stores what is restored, and the committer looks in it for each locked file. A request for each directory would take too long.
func TestARestoreThroughAFollowerIsFetchedInWholePacks(t *testing.T) {
	t.Parallel()
	const samples = 100
	cluster := servertest.Start(t, 3, checkpointNever)
	c, committer := cluster.Client(), cluster.Committer()
	var ops []*api.Op
	for i := range samples {
		ops = append(ops, optest.Ops("mkdir -p /run/%d/a/b; put /run/%[1]d/a/b/f %[1]d", i)...)
	}
	version, err := c.Apply(t.Context(), ops...)
	if err != nil {
		t.Fatal(err)
	}
	var locks errgroup.Group
	for i := range samples {
		locks.Go(func() error {
			return c.NewLock(client.Flock).Acquire(t.Context(), fmt.Sprint("/run/", i, "/a/b/f"), client.LockOptions{})
		})
	}
	if err := locks.Wait(); err != nil {
		t.Fatal(err)
	}

	follower := cluster.Client((committer + 1) % 3)
	if _, err := follower.Restore(t.Context(), follower.At(version), "/run", client.Guarded{Force: true}); err != nil {
		t.Fatal(err)
	}
	counters := cluster.Status(committer).GetCounters()
	if reads := counters["block_reads"] + counters["peer_reads"]; reads >= samples/2 {
		t.Errorf("the committer asked for %d blocks one by one", reads)
	}
	if err := follower.NewLock(client.Flock).Acquire(t.Context(), "/run/7/a/b/f", client.LockOptions{}); api.CodeOf(err) != api.Code_BUSY {
		t.Errorf("a rival for one of the locks got %v", err)
	}
}
