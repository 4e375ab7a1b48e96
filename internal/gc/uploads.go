package gc

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/internal/block"
	"github.com/coppicefs/coppice/internal/books"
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
	ticket block.Ticket
	size   uint64
	live   bool
}

// uploads are in order of ticket.
type uploads []upload

func (u uploads) mark(t block.Ticket) {
	i, found := slices.BinarySearchFunc(u, t, func(u upload, t block.Ticket) int {
		return cmp.Or(cmp.Compare(u.ticket.Number, t.Number), cmp.Compare(u.ticket.Nonce, t.Nonce))
	})
	if found {
		u[i].live = true
	}
}

// uploadsToJudge returns uploads that are dead unless the trace meets them. No node
// is older than the ticket of a file in it, so a trace from there on meets all that do.
func (c *collection) uploadsToJudge(k *kept, from uint64) (all uploads, err error) {
	start := books.Ascending(from)
	cursor := books.Uploads.Key(start)
	start = max(start, c.cursors[cursor])
	c.setCursor(cursor, "")
	for row, err := range books.Uploads.Scan(c.books, start) {
		ticket, ok := block.ParseTicket(row.Key)
		if err != nil || ticket.Number > k.horizon.Number {
			return all, err
		}
		if len(all) == maxUploads {
			c.setCursor(cursor, row.Key)
			break
		}
		if ok && !k.replays(row.Value.GetAdded()) {
			all = append(all, upload{ticket: ticket, size: row.Value.GetSize()})
		}
	}
	return all, nil
}

// chunksOf lists the objects of uploads. Any that the listing does not show yet are left to the sweep.
func (c *collection) chunksOf(ctx context.Context, dead []upload) ([]object, error) {
	depot, found := c.cfg.Log.Depot, make([][]object, len(dead))
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(parallelLists)
	for i, u := range dead {
		g.Go(func() error {
			for o, err := range depot.Bulk.List(ctx, depot.Layout.Upload(u.ticket), "") {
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
