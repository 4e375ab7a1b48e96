package server_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestServersCollectByThemselves(t *testing.T) {
	cluster := servertest.Start(t, 3, servertest.RealTick, func(_ int, cfg *server.NodeConfig) {
		cfg.History, cfg.Trash, cfg.Commit.CheckpointEvery = 200*time.Millisecond, 200*time.Millisecond, 50*time.Millisecond
	})
	c, ctx, large := cluster.Client(), t.Context(), bytes.Repeat([]byte("ACGT"), api.MaxInline)
	wrote := func(version uint64, err error) uint64 {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return version
	}
	awaitUploads := func(n int64) {
		t.Helper()
		for {
			usage, err := cluster.Store.Control.Usage(ctx, cluster.Store.Config.Prefix+"data/")
			if wrote(0, err); usage.Objects == n {
				return
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
	wrote(c.Put(ctx, "/kept", large, client.PutOptions{}))
	wrote(c.NameVersion(ctx, "kept", 0))
	unnamed := wrote(c.Put(ctx, "/lost", large, client.PutOptions{}))
	wrote(c.Begin().Remove("/kept", client.RemoveOptions{SkipTrash: true}).Remove("/lost", client.RemoveOptions{}).Commit(ctx))
	awaitUploads(1)

	if _, err := c.At(unnamed).Stat(ctx, "/lost"); !errors.Is(err, api.Code_EXPIRED) {
		t.Errorf("a collected version gives %v", err)
	}
	cold := (cluster.Committer() + 1) % 3
	cluster.Restart(cold)
	reader := cluster.Client(cold)
	if data, _, err := reader.AtName("kept").ReadFile(ctx, "/kept"); err != nil || !bytes.Equal(data, large) {
		t.Errorf("the named version gives %d bytes: %v", len(data), err)
	}
	reader.Close()     // Its pin would otherwise have to expire.
	cluster.Kill(cold) // it may be the one on duty
	wrote(c.ReleaseVersion(ctx, "kept"))
	awaitUploads(0)
}
