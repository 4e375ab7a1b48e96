package clustertest

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestAnOpenFileOutlastsAHistoryThatEndsBeforeItsPin(t *testing.T) {
	known.Bug(t)
	cluster := servertest.Start(t, 1, servertest.RealTick, func(_ int, cfg *server.NodeConfig) {
		cfg.History, cfg.Commit.CheckpointEvery = 200*time.Millisecond, 50*time.Millisecond
	})
	c, ctx := cluster.Client(), t.Context()
	must(t)(c.Put(ctx, "/f", random(1<<20), client.PutOptions{}))
	f, err := c.Open(ctx, "/f")
	ok(t, err)
	defer f.Close()
	for i := range 25 {
		must(t)(c.Mkdir(ctx, fmt.Sprint("/", i), client.MkdirOptions{}))
		time.Sleep(100 * time.Millisecond)
	}
	ok(t, second(io.Copy(io.Discard, f)))
}
