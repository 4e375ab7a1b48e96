package gc

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

const (
	// maxUploads bounds the uploads that one collection judges, at 32 bytes each.
	// If there are more, the next collection that reaches as far back takes up from there.
	maxUploads = 8 << 20
	// parallelLists is how many uploads are listed at a time.
	parallelLists = 32
)

// upload is the chunks of one large file.
type upload struct {
	writeLease block.WriteLease
	size       uint64
	live       bool
}

// uploads are in order of write lease.
type uploads []upload

func (u uploads) mark(t block.WriteLease) {
	i, found := slices.BinarySearchFunc(u, t, func(u upload, t block.WriteLease) int {
		return cmp.Or(cmp.Compare(u.writeLease.Number, t.Number), cmp.Compare(u.writeLease.Nonce, t.Nonce))
	})
	if found {
		u[i].live = true
	}
}

// uploadsToJudge returns uploads that are dead unless the trace meets them. No node
// is older than the write lease of a file in it, so a trace from there on meets all that do.
func (c *collection) uploadsToJudge(k *kept, from uint64) (all uploads, err error) {
	start := catalog.Ascending(from)
	cursor := catalog.Uploads.Key(start)
	start = max(start, c.cursors[cursor])
	c.setCursor(cursor, "")
	for row, err := range catalog.Uploads.Scan(c.catalog, start) {
		writeLease, ok := block.ParseWriteLease(row.Key)
		if err != nil || writeLease.Number > k.horizon.Number {
			return all, err
		}
		if len(all) == maxUploads {
			c.setCursor(cursor, row.Key)
			break
		}
		open, err := catalog.Leases.Has(c.catalog, row.Key)
		if err != nil {
			return nil, err
		}
		if ok && !open && !k.replaysAny(writeLease.Number+1, row.Value.GetAdded()) {
			all = append(all, upload{writeLease: writeLease, size: row.Value.GetSize()})
		}
	}
	return all, nil
}

// chunksOf lists the objects of uploads. Any that the listing does not show yet are left to the sweep.
func (c *collection) chunksOf(ctx context.Context, dead []upload) ([]object, error) {
	blockStore, found := c.cfg.Log.BlockStore, make([][]object, len(dead))
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(parallelLists)
	for i, u := range dead {
		g.Go(func() error {
			for o, err := range blockStore.Bulk.List(ctx, blockStore.Layout.Upload(u.writeLease), "") {
				if err != nil {
					return err
				}
				found[i] = append(found[i], object{o.Key, uint64(o.Size)})
			}
			return nil
		})
	}
	err := g.Wait()
	return slices.Concat(found...), err
}
