package clustertest

import (
	"bytes"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A job that writes to many places of its output goes on after that has been removed, and all of it comes back from the trash.
func TestARemovedFileTakesAnyNumberOfScatteredWrites(t *testing.T) {
	known.Bug(t)
	c, ctx := servertest.Start(t, 1).Client(), t.Context()
	_, err := c.Put(ctx, "/out", []byte("head"), client.PutOptions{})
	ok(t, err)
	w, err := c.OpenWriter(ctx, "/out", client.WriterOptions{Spool: t.TempDir()})
	ok(t, err)
	defer w.Close()
	_, err = c.Remove(ctx, "/out", client.RemoveOptions{Trash: true})
	ok(t, err)
	ok(t, w.Orphan())

	const records, stride = 20_000, 16
	want := make([]byte, (records+1)*stride)
	copy(want, "head")
	for i := 1; i <= records; i++ {
		record := []byte("a record")
		if _, err := w.WriteAt(record, int64(i*stride+stride-len(record))); err != nil {
			t.Fatalf("write %d of %d: %v", i, records, err)
		}
		copy(want[i*stride+stride-len(record):], record)
	}
	_, err = w.SaveToTrash("/out", client.Metadata{})
	ok(t, err)
	_, err = c.RestorePath(ctx, "/out", client.RestoreOptions{})
	ok(t, err)
	got, _, err := c.ReadFile(ctx, "/out")
	if err != nil || !bytes.Equal(got, want) {
		t.Errorf("%d bytes came back (%v), which are not the %d that were written", len(got), err, len(want))
	}
}
