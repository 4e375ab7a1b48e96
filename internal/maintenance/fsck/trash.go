package fsck

import (
	"cmp"
	"context"
	"errors"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/counts"
	"github.com/coppicefs/coppice/internal/core/trash"
)

// checkTrash checks the trash's own tree, and the items that were in blocks when the check began.
// Later items are made of the live tree and the commits since.
func (c *check) checkTrash(ctx context.Context) error {
	// At the newest version every run is a root, so this reads nothing.
	var roots counts.References
	if err := trash.NewReader(c.Catalog).Roots(c.state.Checkpoint.Trash, c.state.Number, roots.AddEntry); err != nil {
		return err
	}
	c.taker.Roots(roots)
	t := c.tasks()
	for from := (trash.ID{}); from != trash.Newest; {
		page := c.readTrash(ctx, from)
		if page.err != nil {
			// Only the newest checkpoint's tree is sure to be kept, so it is damage only if that has the same trouble.
			w := &walk{c, ctx, "the trash", func(catalog.Catalog) (bool, error) {
				again := c.readTrash(ctx, from).err
				return again != nil && again.Error() == page.err.Error(), nil
			}}
			err := w.judge("", page.err)
			if errors.Is(err, released{w}) {
				continue
			}
			if t.fail(err) != nil {
				break
			}
		}
		for _, item := range page.items {
			if !t.start(func() error { return c.checkTrashed(ctx, item) }) {
				return t.wait()
			}
		}
		from = page.next
	}
	return t.wait()
}

// trashPage is some items, and where the next page starts. Err is set if the node after them could not be read.
type trashPage struct {
	items []trash.Item
	next  trash.ID
	err   error
}

// readTrash reads a page from the store. It uses the newest checkpoint, since a long check outlives any one.
func (c *check) readTrash(ctx context.Context, from trash.ID) trashPage {
	page := trashPage{next: trash.Newest}
	stored := c.Replica.Current().Checkpoint.Trash.Open()
	want := trash.Range{From: from, To: trash.ID{Version: c.state.Base + 1}}
	for item, err := range trash.NewReader(passingSource{source{c, ctx}}).Scan(stored, want) {
		if errors.Is(err, errPassedOver) {
			continue
		}
		if err != nil || len(page.items) == 16*scanPage {
			page.next = item.ID
			page.err = err
			break
		}
		page.items = append(page.items, item)
	}
	return page
}

func (c *check) checkTrashed(ctx context.Context, item trash.Item) error {
	w := &walk{c, ctx, "the trash, as " + item.ID.String(), func(catalog.Catalog) (bool, error) {
		now, err := trash.NewReader(c.Catalog).Get(c.Replica.Current().Trash, item.ID)
		return now.Entry != nil, err
	}}
	if api.CheckPath(item.Path) != nil {
		return unlessReleased(w.judge("", damaged("it has the path %.255q", item.Path)))
	}
	return unlessReleased(w.entry(trailOf(item.Path), item.Entry, c.state.Base))
}

var errPassedOver = errors.New("the taker of the inventory has the block")

// passingSource fails for the blocks that the taker has, so that a scan goes on after them.
type passingSource struct{ source }

func (s passingSource) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	if has, err := s.taker.HasBlock(ref); has || err != nil {
		return nil, cmp.Or(err, errPassedOver)
	}
	return s.source.Load(ref, decode)
}
