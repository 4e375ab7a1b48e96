package clustertest

import (
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A watcher that has missed nothing goes on after its server restarts, even if the tree has been all but idle for longer than the history.
func TestAWatchOfAQuietTreeOutlivesItsServer(t *testing.T) {
	known.Bug(t)
	cluster := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) {
		cfg.History = time.Second
		cfg.Commit.CheckpointEvery = 100 * time.Millisecond
	})
	c, ctx := cluster.Client(), within(t, 100*time.Second)
	start, err := c.Mkdir(ctx, "/inbox", client.MkdirOptions{})
	ok(t, err)
	started, result := make(chan struct{}), make(chan error, 1)
	go func() {
		first := true
		for page, err := range c.WatchPages(ctx, "/inbox", start) {
			if first {
				first = false
				close(started)
			}
			if err != nil || len(page.GetEvents()) > 0 {
				result <- err
				return
			}
		}
	}()
	<-started
	elsewhere, err := c.Mkdir(ctx, "/elsewhere", client.MkdirOptions{})
	ok(t, err)
	for {
		_, err := c.At(start).Stat(ctx, "/")
		if err != nil {
			wantCode(t, err, client.ErrExpired)
			break
		}
		time.Sleep(50 * time.Millisecond)
	}
	now, err := c.Version(ctx)
	ok(t, err)
	t.Logf("the watch began at version %d, the last write was %d, and the tree is at %d", start, elsewhere, now)
	time.Sleep(2 * time.Second)

	cluster.Restart(0)
	_, err = c.Mkdir(ctx, "/inbox/new", client.MkdirOptions{})
	ok(t, err)
	if err := <-result; err != nil {
		t.Errorf("the watch ended: %v", err)
	}
}
