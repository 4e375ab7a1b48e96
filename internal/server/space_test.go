package server_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestAFullBucketCanBeEmptied(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3, servertest.RealTick, func(_ int, cfg *server.NodeConfig) {
		cfg.History = 200 * time.Millisecond
		cfg.Trash = 200 * time.Millisecond
		cfg.Commit.CheckpointEvery = 50 * time.Millisecond
		cfg.BucketReserve = 1 << 20
	})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	usage := func(prefix string) fakestore.Usage {
		u, err := cluster.Store.Control.Usage(ctx, cluster.Store.Config.Prefix+prefix)
		must(t, err)
		return u
	}
	awaitFull := func(full bool) {
		for i := range 3 {
			cluster.Await(i, func(s *api.ServerStatus) bool { return s.GetStore().GetFull() == full || ctx.Err() != nil })
		}
		must(t, ctx.Err())
	}
	c, large := cluster.Client(), make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(large)
	_, err := c.Put(ctx, "/large", large, client.PutOptions{})
	must(t, err)
	for usage("reserve/").Objects == 0 {
		time.Sleep(10 * time.Millisecond)
	}

	// There is not a byte of room without the reserve, even if the collector deletes all but the file.
	const reserveAndFile = 9 << 20
	must(t, cluster.Store.Control.SetFaults(ctx, fakestore.Faults{Capacity: reserveAndFile}))
	config := cluster.Config("")
	config.NoRetryOverloaded = true
	writer, err := client.Dial(ctx, config)
	must(t, err)
	defer writer.Close()
	for i := 0; !strings.Contains(fmt.Sprint(err), "the bucket is full"); i++ {
		_, err = writer.Mkdir(ctx, fmt.Sprint("/", i), client.MkdirOptions{})
		must(t, ctx.Err())
	}
	awaitFull(true)
	if _, err := c.Put(ctx, "/another", large, client.PutOptions{}); !errors.Is(err, client.ErrOverQuota) {
		t.Errorf("an upload to a full bucket gives %v", err)
	}

	_, err = c.Remove(ctx, "/large", client.RemoveOptions{})
	must(t, err)
	awaitFull(false)
	do(t, c, "put /afterwards")
	if reserve := usage("reserve/"); reserve.Objects == 0 {
		t.Error("the reserve is not back")
	}
}

// Workers upload straight to the store, so no PUT of a server's finds the bucket full.
func TestStatusTellsOfABucketThatIsTooFullForAChunk(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1, servertest.RealTick, func(int, *server.NodeConfig) {})
	c := cluster.Client()
	must(t, cluster.Store.Control.SetFaults(t.Context(), fakestore.Faults{Capacity: 1 << 20}))
	if _, err := c.Put(t.Context(), "/large", make([]byte, 2<<20), client.PutOptions{}); !errors.Is(err, client.ErrOverQuota) {
		t.Fatalf("the upload gives %v", err)
	}
	do(t, c, "put /small")
	if store := cluster.Status(0).GetStore(); !store.GetUploadFoundFull() {
		t.Errorf("the status is {%v}", store)
	}
}
