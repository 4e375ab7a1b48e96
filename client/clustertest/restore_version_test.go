package clustertest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestARestoreToAnExpiredVersionNamesWhatWasRenamed(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1, servertest.RealTick, func(_ int, cfg *server.NodeConfig) {
		cfg.History, cfg.Commit.CheckpointEvery = 200*time.Millisecond, 50*time.Millisecond
	})
	c, ctx := cluster.Client(), within(t, 5*time.Minute)
	whole := put(t, c, "/run/notes", "/run/report")
	must(t)(c.Move(ctx, "/run/report", "/run/report.txt", client.MoveOptions{}))
	put(t, c, "/run/later")
	for _, name := range []string{"notes", "report.txt", "later"} {
		must(t)(c.Remove(ctx, "/run/"+name, client.RemoveOptions{}))
	}
	expired := func() bool {
		for _, err := range c.Watch(ctx, "/run", whole) {
			return errors.Is(err, client.ErrExpired)
		}
		return false
	}
	for i := 0; !expired(); i++ {
		put(t, c, fmt.Sprint("/", i))
	}
	restored, err := c.RestorePath(ctx, "/run", client.RestoreOptions{From: whole})
	wantCode(t, err, client.ErrConflict)
	if restored.Items != 1 || len(restored.Left) != 1 || restored.Left[0].Path != "/run/report.txt" {
		t.Errorf("%d items came back, and these were left: %v", restored.Items, restored.Left)
	}
}
