package server_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// heldArchive holds each listing at its second key, until it is told to go on.
type heldArchive struct {
	objstore.Store
	keys          []string
	reach         func()
	reached, goOn chan struct{}
}

func (a *heldArchive) List(ctx context.Context, prefix, after string) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		from, _ := slices.BinarySearch(a.keys, max(prefix, after+"\x00"))
		for i, key := range a.keys[from:] {
			if i == 1 {
				a.reach()
				select {
				case <-a.goOn:
				case <-ctx.Done():
					yield(objstore.Object{}, ctx.Err())
					return
				}
			}
			if !strings.HasPrefix(key, prefix) || !yield(objstore.Object{Key: key, Size: 1, ETag: fmt.Sprintf("%x", sha256.Sum256([]byte(key)))}, nil) {
				return
			}
		}
	}
}

// An import that is under way when the bucket fills must stop as other writers do, and leave the reserve's room for deletes.
func TestAnImportDoesNotUseUpTheReserveOfAFullBucket(t *testing.T) {
	t.Parallel()
	const patience = 3 * time.Minute // Without room, the waits below would never end.
	const reserve, largeBytes = 4 << 20, 16 << 20
	archive := &heldArchive{reached: make(chan struct{}), goOn: make(chan struct{})}
	archive.reach = sync.OnceFunc(func() { close(archive.reached) })
	for i := range 200_000 {
		archive.keys = append(archive.keys, fmt.Sprintf("%06d", i))
	}
	cluster := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) {
		cfg.History = time.Second
		cfg.Trash = time.Second
		cfg.Commit.CheckpointEvery = 200 * time.Millisecond
		cfg.BucketReserve = reserve
		cfg.OpenSource = servertest.Importing(archive)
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
	c, large := cluster.Client(), make([]byte, largeBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(large)
	_, err := c.Put(ctx, "/large", large, client.PutOptions{})
	must(t, err)

	conn, err := cluster.Config("").Connect(cluster.Addresses[0])
	must(t, err)
	defer conn.Close()
	importing, stopImport := context.WithCancel(ctx)
	defer stopImport()
	go func() {
		stream, err := api.NewImporterClient(conn).Import(importing, &api.ImportRequest{Bucket: "archive", Path: "/archive"})
		for err == nil {
			_, err = stream.Recv()
		}
	}()
	<-archive.reached

	if !within(patience, func() bool { return usage("reserve/") == reserve }) {
		t.Fatal("the reserve was not stored")
	}
	must(t, cluster.Store.Control.SetFaults(ctx, fakestore.Faults{Capacity: reserve + largeBytes}))
	first, giveUp := context.WithTimeout(ctx, 10*time.Second)
	_, _ = c.Mkdir(first, "/last", client.MkdirOptions{})
	giveUp()
	if !within(patience, func() bool { return full() && usage("reserve/") == 0 }) {
		t.Fatal("the bucket was not found to be full")
	}

	close(archive.goOn)
	time.Sleep(10 * time.Second)
	stopImport()
	imported, err := c.Stat(ctx, "/archive")
	must(t, err)
	if imported.GetFiles() > 0 {
		t.Errorf("%d files were added to the tree while the bucket was full", imported.GetFiles())
	}

	last, giveUp := context.WithTimeout(ctx, patience)
	defer giveUp()
	if _, err := c.Remove(last, "/large", client.RemoveOptions{}); err != nil {
		t.Fatalf("a delete in the full bucket: %v", err)
	}
	if !within(patience, func() bool { return !full() }) {
		t.Fatalf("the bucket is still full long after its large file was deleted, and holds %d MiB of chunks", usage("data/")>>20)
	}
}
