package clustertest

import (
	"path/filepath"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/durable/durabletest"
)

func TestKeptBytesSurviveAPowerCut(t *testing.T) {
	c := start(t)
	machine := durabletest.New(t)
	const dir = "spool/kept"
	w := c.NewWriter(t.Context(), "/f", 0, 0, client.WriterOptions{})
	defer w.Close()
	_, err := w.WriteAt([]byte("results"), 0)
	ok(t, err)
	kept, err := w.Keep(filepath.Join(machine.Dir, dir), client.Metadata{})
	ok(t, err)

	_, err = c.Resave(t.Context(), filepath.Join(machine.PowerCut(), dir, filepath.Base(kept)), "")
	ok(t, err)
	data, _, err := c.ReadFile(t.Context(), "/f")
	ok(t, err)
	if string(data) != "results" {
		t.Errorf("saved %q", data)
	}
}
