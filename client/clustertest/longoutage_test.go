package clustertest

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// The cluster goes down under the first save of a new file, which is never applied. Somebody comes to
// the kept bytes later than outcomes are remembered. Most of them are in the store, and not in the kept file.
func TestAKeptFileCanBeSavedLongAfterTheOutage(t *testing.T) {
	known.Bug(t)
	const memory = time.Second
	var down atomic.Bool
	reached := make(chan struct{}, 100)
	cluster := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) {
		cfg.Commit.Memory, cfg.Commit.CheckpointEvery = memory, 100*time.Millisecond
		cfg.Commit.AtPoint = func(ctx context.Context, _ commit.Point) {
			if down.Load() {
				reached <- struct{}{}
				<-ctx.Done()
			}
		}
	})
	c, ctx := cluster.Client(), within(t, 100*time.Second)
	writing, giveUp := context.WithCancel(ctx)
	defer giveUp()
	w, err := c.OpenWriter(writing, "/sorted.bam", client.WriterOptions{Create: true, Spool: t.TempDir()})
	ok(t, err)
	want := random(8<<20 + 1000)
	_, err = w.Write(want)
	ok(t, err)
	_, err = w.Keep(t.TempDir(), "/sorted.bam", client.Metadata{}) // This waits for the upload.
	ok(t, err)

	down.Store(true)
	go func() {
		<-reached
		time.Sleep(time.Second)
		giveUp()
	}()
	_, err = w.Sync()
	wantCode(t, err, client.ErrUnknown)
	kept, err := w.Keep(t.TempDir(), "/sorted.bam", client.Metadata{})
	ok(t, err)
	ok(t, w.Close())
	cluster.Kill(0)
	down.Store(false)
	cluster.Restart(0)

	c = cluster.Client()
	for end := time.Now().Add(5 * memory); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		_, err := cluster.Client().Put(ctx, "/other", nil, client.PutOptions{Replace: true})
		ok(t, err)
	}
	if _, err := c.Stat(ctx, "/sorted.bam"); !client.Absent(err) {
		t.Skipf("the save was applied after all: %v", err)
	}
	saved, err := c.Resave(ctx, kept, "")
	if err != nil {
		t.Log("to its own path:", err)
		saved, err = c.Resave(ctx, kept, "/rescued.bam")
	}
	if err != nil {
		t.Fatal("to a new path:", err)
	}
	if got, _, err := c.ReadFile(ctx, saved.Path); err != nil || !bytes.Equal(got, want) {
		t.Errorf("%d bytes were saved (%v), want %d", len(got), err, len(want))
	}
}
