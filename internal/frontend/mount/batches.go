//go:build linux

package mount

// A program may leave any number of directories half read. A stream from a server would buffer megabytes for each, so
// a listing asks for a batch at a time. The more listings are under way, the smaller their batches are.

import (
	"context"
	"iter"

	"github.com/coppicefs/coppice/client"
)

const (
	batchedEntries       = 1 << 15 // The listings that are under way divide this among them.
	leastBatch, maxBatch = 64, 1 << 13
)

// listInBatches lists a directory at the version of its sight. No request is open while it yields.
func (f *fileNames) listInBatches(ctx context.Context, dir sight) iter.Seq2[client.Info, error] {
	return func(yield func(client.Info, error) bool) {
		f.batching.Add(1)
		defer f.batching.Add(-1)
		for after := ""; ; {
			limit := min(max(batchedEntries/f.batching.Load(), leastBatch), maxBatch)
			var batch []client.Info
			o := client.ListOptions{After: after, Limit: uint64(limit)}
			for info, err := range f.Client.At(dir.version).List(ctx, dir.path, o) {
				if err != nil {
					yield(info, err)
					return
				}
				batch = append(batch, info)
			}
			for _, info := range batch {
				if !yield(info, nil) {
					return
				}
				after = info.GetName()
			}
			if int64(len(batch)) < limit {
				return
			}
		}
	}
}
