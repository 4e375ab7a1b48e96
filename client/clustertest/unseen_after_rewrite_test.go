package clustertest

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// One writer saves a small file whole, and another's append lands just behind that, in the same commit. When the
// first writes on, it overwrites bytes that it has never seen, so the former file must go to the trash.
func TestAnAppendInTheCommitOfARewriteIsNotOverwrittenWithoutATrace(t *testing.T) {
	known.Bug(t)
	ctx := t.Context()
	cluster := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) { cfg.Commit.Cadence = 500 * time.Millisecond })
	a, b, other := cluster.Client(), cluster.Client(), cluster.Client()
	for round := range 5 {
		path := fmt.Sprint("/log", round)
		if _, err := other.Put(ctx, path, nil, client.PutOptions{}); err != nil {
			t.Fatal(err)
		}
		w := a.NewWriter(ctx, path, 0, 0, client.WriterOptions{Spool: t.TempDir()})
		defer w.Close()
		if _, err := w.WriteAt([]byte("first"), 0); err != nil {
			t.Fatal(err)
		}
		var both sync.WaitGroup
		var saveErr, appendErr error
		both.Go(func() { _, saveErr = w.SaveTo(a.Begin(), path, client.SaveOptions{Replace: true, Trash: true}) })
		both.Go(func() {
			time.Sleep(100 * time.Millisecond)
			edit := &api.Edit{Append: true, Content: &api.Edit_Data{Data: []byte("OTHER")}}
			_, appendErr = b.Begin().Patch(&api.Patch{Path: path, Edits: []*api.Edit{edit}}).Commit(ctx)
		})
		both.Wait()
		if saveErr != nil || appendErr != nil {
			t.Fatal(saveErr, appendErr)
		}
		before, _, err := a.ReadFile(ctx, path)
		if err != nil {
			t.Fatal(err)
		}

		if _, err := w.WriteAt([]byte("later"), 5); err != nil {
			t.Fatal(err)
		}
		saved, err := w.Sync()
		if err != nil {
			continue // A refusal loses nothing.
		}
		after, _, err := a.ReadFile(ctx, path)
		if err != nil {
			t.Fatal(err)
		}
		if strings.Contains(string(before), "OTHER") && !strings.Contains(string(after), "OTHER") && !saved.Trashed {
			t.Errorf("%s went from %q to %q, and nothing went to the trash: %+v", path, before, after, saved)
		}
	}
}
