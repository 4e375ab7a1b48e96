package clustertest

import (
	"bytes"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// The trash does not count against a quota, so a full directory does not keep a removed file's output out of it.
func TestASaveToTheTrashNeedsNoRoomInTheQuota(t *testing.T) {
	known.Bug(t)
	c, ctx := servertest.Start(t, 1).Client(), t.Context()
	_, err := c.Put(ctx, "/project/run/out", []byte("head"), client.PutOptions{Parents: true})
	ok(t, err)
	_, err = c.SetQuota(ctx, "/project", client.Quota{Bytes: 100_000})
	ok(t, err)
	w, err := c.OpenWriter(ctx, "/project/run/out", client.WriterOptions{Spool: t.TempDir()})
	ok(t, err)
	defer w.Close()
	_, err = c.RemoveAll(ctx, "/project/run", client.Guarded{Force: true})
	ok(t, err)
	_, err = c.Put(ctx, "/project/next", random(60_000), client.PutOptions{})
	ok(t, err)

	rest := random(50_000)
	_, err = w.Write(rest)
	ok(t, err)
	_, err = w.SaveToTrash("/project/run/out", client.Metadata{})
	ok(t, err)
	_, err = c.RestorePath(ctx, "/project/run/out", client.RestoreOptions{To: "/rescued"})
	ok(t, err)
	if got, _, err := c.ReadFile(ctx, "/rescued"); err != nil || !bytes.Equal(got, append([]byte("head"), rest...)) {
		t.Errorf("%d bytes came back (%v)", len(got), err)
	}
}
