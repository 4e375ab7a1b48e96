package clustertest

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// The reply cache can forget a save whose commit is not published yet. The file then shows
// no change, and yet the save will land. So the Writer must not conclude that it never will.
func TestAnAppendWhoseOutcomeIsForgottenBeforeItsSwingLandsOnce(t *testing.T) {
	known.Bug(t)
	t.Parallel()
	var stalled atomic.Bool
	resume := make(chan struct{})
	release := sync.OnceFunc(func() { close(resume) })
	defer release()
	cluster := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) {
		cfg.Commit.MaxReplyBytes = 40_000 // One token's share is the outcomes of some 45 clients.
		cfg.Commit.AtPoint = func(ctx context.Context, p commit.Point) {
			if p == commit.BeforeSwing && stalled.Load() {
				select {
				case <-resume:
				case <-ctx.Done():
				}
			}
		}
	})
	ctx, others := t.Context(), cluster.Client()
	if _, err := others.Put(ctx, "/log", nil, client.PutOptions{}); err != nil {
		t.Fatal(err)
	}
	config := cluster.Config("")
	config.Timeout = 2 * time.Second
	c, err := client.Dial(ctx, config)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	w, err := c.OpenWriter(ctx, "/log", client.WriterOptions{})
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	if _, err := w.Append([]byte("once\n")); err != nil {
		t.Fatal(err)
	}

	stalled.Store(true)
	if _, err := w.Sync(); !errors.Is(err, client.ErrUnknown) {
		t.Fatalf("the save was meant to end in doubt, and got %v", err)
	}
	var crowd sync.WaitGroup
	for i := range 200 {
		crowd.Go(func() { _, _ = others.Fork().Mkdir(ctx, fmt.Sprint("/", i), client.MkdirOptions{}) })
	}
	for range 2 {
		if _, err := w.Sync(); err == nil {
			t.Fatal("a save succeeded while nothing could be published")
		}
	}
	release()
	crowd.Wait()

	_, err = w.Sync() // It may say that it cannot tell.
	got, _, readErr := others.ReadFile(ctx, "/log")
	if readErr != nil || string(got) != "once\n" {
		t.Errorf("after one append and a Sync that returned %v, the file holds %q (%v)", err, got, readErr)
	}
}
