package server_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/maintenance/gc"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// Deleting every other small file leaves packs that are half dead. What lives in them is more than the reserve,
// so a collection that copies it all before it deletes any takes the room that was kept for emptying the bucket.
func TestCompactionDoesNotUseUpTheReserveOfAFullBucket(t *testing.T) {
	t.Parallel()
	const patience = 3 * time.Minute // Without room, the waits below would never end.
	const (
		reserve          = 16 << 20
		files, fileBytes = 1600, 60 << 10
		largeBytes       = 40 << 20
	)
	var copying atomic.Bool
	cluster := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) {
		cfg.History = time.Second
		cfg.Trash = time.Second
		cfg.Commit.CheckpointEvery = 200 * time.Millisecond
		cfg.BucketReserve = reserve
		cfg.Collect.AtPoint = func(_ context.Context, p gc.Point) {
			if p == gc.BeforeCopy {
				copying.Store(true)
			}
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute)
	defer cancel()
	usage := func(prefix string) int64 {
		u, err := cluster.Store.Control.Usage(ctx, cluster.Store.Config.Prefix+prefix)
		must(t, err)
		return u.Bytes
	}
	within := func(limit time.Duration, done func() bool) bool {
		for start := time.Now(); !done(); time.Sleep(50 * time.Millisecond) {
			if time.Since(start) > limit {
				return false
			}
		}
		return true
	}
	full := func() bool { return cluster.Status(0).GetStore().GetFull() }
	random := rand.NewChaCha8([32]byte{})
	noise := func(size int) []byte {
		data := make([]byte, size)
		_, _ = random.Read(data)
		return data
	}

	c := cluster.Client()
	_, err := c.Put(ctx, "/large", noise(largeBytes), client.PutOptions{})
	must(t, err)
	var puts, removes []*api.Op
	for i := range files {
		path := fmt.Sprintf("/%04d", i)
		puts = append(puts, &api.Op{Op: &api.Op_Put{Put: &api.Put{Path: path, Content: &api.Put_Data{Data: noise(fileBytes)}}}})
		if i%2 == 0 {
			removes = append(removes, &api.Op{Op: &api.Op_Remove{Remove: &api.Remove{Path: path, SkipTrash: true}}})
		}
		if len(puts) == 32 {
			_, err = c.Apply(ctx, puts...)
			must(t, err)
			puts = nil
		}
	}
	if !within(patience, func() bool { return usage("reserve/") == reserve && usage("log/") < 256<<10 }) {
		t.Fatal("the bucket did not come to rest")
	}

	// Nothing is being written, so the reserve is far more than what is on its way.
	must(t, cluster.Store.Control.SetFaults(ctx, fakestore.Faults{Capacity: usage("") - 1<<20}))
	first, giveUp := context.WithTimeout(ctx, 10*time.Second)
	_, _ = c.Mkdir(first, "/last", client.MkdirOptions{})
	giveUp()
	if !within(patience, full) {
		t.Fatal("the bucket was not found to be full")
	}

	copying.Store(false)
	_, err = c.Apply(ctx, removes...)
	must(t, err)
	within(15*time.Second, copying.Load)
	time.Sleep(3 * time.Second)

	// This alone frees more than twice the reserve.
	last, giveUp := context.WithTimeout(ctx, patience)
	defer giveUp()
	if _, err := c.Remove(last, "/large", client.RemoveOptions{}); err != nil {
		t.Fatalf("a delete in the full bucket: %v", err)
	}
	if !within(patience, func() bool { return !full() }) {
		t.Fatalf("the bucket is still full long after two thirds of the tree were deleted: it holds %d MiB of chunks that no file has, and %d MiB of packs for %d MiB of files",
			usage("data/")>>20, usage("packs/")>>20, files/2*fileBytes>>20)
	}
}
