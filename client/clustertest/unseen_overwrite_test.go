package clustertest

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// liveOrTrashed reports whether a text is in the file at path, or in an item of the trash that was there.
func liveOrTrashed(t *testing.T, c *client.Client, path, text string) bool {
	paths := []string{path}
	for item, err := range c.ListTrash(t.Context(), client.TrashOptions{Path: path}) {
		if err == nil {
			paths = append(paths, fmt.Sprint(path, " restored ", len(paths)))
			_, err = c.RestoreTrash(t.Context(), item.GetId(), paths[len(paths)-1])
		}
		if err != nil {
			t.Error(err)
		}
	}
	for _, path := range paths {
		if data, _, _ := c.ReadFile(t.Context(), path); strings.Contains(string(data), text) {
			return true
		}
	}
	return false
}

func TestASaveElsewhereSendsWhatItOverwritesToTheTrash(t *testing.T) {
	c, ctx := start(t), t.Context()
	must(t)(c.Put(ctx, "/rescued", []byte("months of work"), client.PutOptions{}))
	must(t)(c.Put(ctx, "/f", nil, client.PutOptions{}))
	w := openWriter(t, c, "/f")
	ok(t, second(w.WriteAt([]byte("other results!"), 0)))
	must(t)(c.Remove(ctx, "/f", client.RemoveOptions{}))
	wantCode(t, second(w.Sync()), client.ErrNotFound)

	saved, err := w.SaveTo(c.Begin(), "/rescued", client.SaveOptions{Create: true})
	if !liveOrTrashed(t, c, "/rescued", "months of work") {
		t.Fatalf("a file that the Writer never saw was overwritten, and is not in the trash: %+v, %v", saved, err)
	}
}

// The batches are large, so that the append mostly follows the replacement in one version.
func TestAnAppendInTheVersionOfAReplacingSaveIsNotOverwrittenUnseen(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) { cfg.Commit.Cadence = 300 * time.Millisecond })
	c, ctx := cluster.Client(), t.Context()
	race := func(path string) {
		first := c.NewWriter(ctx, path, 0, 0, client.WriterOptions{})
		defer first.Close()
		rival := c.NewWriter(ctx, path, 0, 0, client.WriterOptions{})
		defer rival.Close()
		_, _ = first.WriteAt([]byte("one "), 0)
		_, _ = rival.Append([]byte("precious"))
		appended := make(chan error, 1)
		time.AfterFunc(10*time.Millisecond, func() { appended <- second(rival.Sync()) })
		_, err := first.SaveTo(c.Begin(), path, client.SaveOptions{Replace: true, Trash: true})
		if <-appended != nil || err != nil {
			return
		}
		_, _ = first.WriteAt([]byte("two three"), 4)
		saved, err := first.Sync()
		if !liveOrTrashed(t, c, path, "precious") {
			t.Errorf("an acknowledged append is neither in the file nor in the trash, after the save %+v, %v", saved, err)
		}
	}
	var races sync.WaitGroup
	for i := range 20 {
		races.Go(func() { race(fmt.Sprint("/", i)) })
		time.Sleep(40 * time.Millisecond)
	}
	races.Wait()
}
