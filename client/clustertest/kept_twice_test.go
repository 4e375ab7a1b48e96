package clustertest

import (
	"path/filepath"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/durable/durabletest"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// A mount keeps a file's changes anew after each save that fails.
func TestAppendsThatWereKeptTwiceBeforeAPowerCutAreMadeOnce(t *testing.T) {
	known.Bug(t)
	c := start(t)
	machine := durabletest.New(t)
	const dir = "spool/kept"
	w := c.NewWriter(t.Context(), "/log", 0, 0, client.WriterOptions{})
	defer w.Close()
	ok(t, second(w.Append([]byte("line\n"))))
	for range 2 {
		ok(t, second(w.Keep(filepath.Join(machine.Dir, dir), "/log", client.Metadata{})))
	}

	records, err := filepath.Glob(filepath.Join(machine.PowerCut(), dir, "*"+client.RecordSuffix))
	ok(t, err)
	for _, record := range records {
		_, _ = c.Resave(t.Context(), record, "") // All but one may be refused.
	}
	wantFile(t, c, "/log", []byte("line\n"))
}
