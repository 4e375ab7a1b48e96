package gc

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

const tableWatchPause = time.Second

var errTableReplaced = errors.New("another collection has replaced the counts")

// watchTable abandons a collection that reads a table without a write lease, once another has replaced that table.
// The other deletes the old nodes, and a read of one would wait for it as for one that the store is slow to show.
func (c *collection) watchTable(ctx context.Context, row *catalog.Counts, abandon context.CancelCauseFunc) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for retry.Sleep(ctx, tableWatchPause) {
			if c.tableReplaced(ctx, row) {
				abandon(errTableReplaced)
				return
			}
		}
	})
	return func() {
		cancel()
		watcher.Wait()
	}
}

func (c *collection) tableReplaced(ctx context.Context, row *catalog.Counts) bool {
	latest, err := c.cfg.Latest(ctx)
	if err != nil {
		return false
	}
	stored, err := catalog.ReferenceCounts.Get(catalog.Open(c.cfg.Log.BlockStore.Scan(ctx, catalogTimeout), latest.Catalog), "")
	return err == nil && !bytes.Equal(stored.Value.GetRoot(), row.GetRoot())
}
