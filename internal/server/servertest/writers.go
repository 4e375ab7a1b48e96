package servertest

import (
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/sdk/write"
)

// OpenFile opens a file for writing, as a mount does. Nobody knows of that before its first save.
func OpenFile(t testing.TB, c *client.Client, path string) *write.Handle {
	t.Helper()
	info, err := c.Stat(t.Context(), path)
	if err != nil {
		t.Fatal(err)
	}
	file := write.Target{Path: path, Version: info.Version, Entry: info.Entry}
	h := c.Internal().Files.Open(file, write.Options{Settle: true, Spool: t.TempDir()})
	t.Cleanup(h.Close)
	return h
}

// LiveWriter makes c a live writer of a file, which is then unfinished.
func LiveWriter(t testing.TB, c *client.Client, path string) *write.Handle {
	t.Helper()
	h := OpenFile(t, c, path)
	if _, err := h.Save(t.Context(), write.SaveOptions{}); err != nil {
		t.Fatal(err)
	}
	return h
}

// DeadWriter leaves a file unfinished, as a writer that has died does.
func DeadWriter(t testing.TB, c *client.Client, path string) {
	t.Helper()
	if err := OpenFile(t, c, path).Abandon(t.Context()); err != nil {
		t.Fatal(err)
	}
}
