package gc

// The table of counts is stored in packs of its own, and one row of the catalog names its root. It can always be made
// again from the tree. So it has one copy, no backup takes it, and it is thrown away whenever it is in doubt.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/counts"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

var errNoRoomForCounts = api.Errorf(api.Code_OVER_QUOTA, "", "the bucket is too full to store the reference counts")

// storedCounts returns the row that describes the table, or nil if the tree has no counts.
// A recovery or a restore voids them, since it may withdraw checkpoints and packs that they have counted.
func (c *collection) storedCounts() (*catalog.Counts, error) {
	row, err := catalog.ReferenceCounts.Get(c.catalog, "")
	if err != nil {
		return nil, err
	}
	gaps, err := c.catalog.Gaps()
	if err != nil || gaps.Newest() > row.Value.GetBegun() {
		return nil, err
	}
	return row.Value, nil
}

// openTable takes up the counts where the last collection left them, or begins new ones.
func (c *collection) openTable(ctx context.Context) error {
	row, err := c.storedCounts()
	if err != nil {
		return err
	}
	if c.Recount {
		row = nil
	}
	c.saved = row
	if row.GetMiscount() != "" { // It was found just before this collection took its lease.
		return miscounted(row.GetMiscount())
	}
	if c.finding.holdsFor(row) {
		return c.finding.err
	}
	c.scratch = row.GetPacksJudged() == 0 && (c.DryRun || c.cfg.Full())
	if row == nil || c.scratch {
		row, err = c.beginTable(ctx)
		if err != nil {
			return err
		}
	}
	c.saved = row
	c.flushed = c.cfg.Now()
	c.forgotten = math.MaxUint64
	c.report.From = row.GetPacksJudged()
	c.table, err = counts.Open(c.tableSource(ctx), row)
	return err
}

// beginTable commits an empty table, and deletes any other.
func (c *collection) beginTable(ctx context.Context) (*catalog.Counts, error) {
	if c.DryRun {
		return new(catalog.Counts), nil
	}
	number := c.writeLease.Number
	row := &catalog.Counts{Begun: number, Since: number, AuditedMs: c.nowMs()}
	if err := c.amend(ctx, changing(append(catalog.TraceRows(), catalog.ReferenceCounts.Set("", row))...)); err != nil {
		return nil, err
	}
	return row, c.deleteTablePacks(ctx, 0, number)
}

// stores reports whether this collection stores its table.
func (c *collection) stores() bool { return !c.DryRun && !c.scratch }

// saveTable stores the table, and commits its row.
func (c *collection) saveTable(ctx context.Context) error {
	if !c.stores() {
		return c.spillIfLarge()
	}
	if err := c.storeTable(ctx); err != nil {
		return err
	}
	if err := c.amend(ctx, changing(catalog.ReferenceCounts.Set("", c.table.Row))); err != nil {
		return err
	}
	c.saved = proto.CloneOf(c.table.Row)
	return nil
}

// storeTable stores what has changed in the table. Its row may be committed afterwards.
func (c *collection) storeTable(ctx context.Context) error {
	if c.table.Unsaved() > 0 {
		c.table.Row.Written = c.writeLease.Number
	}
	puts, putting := errgroup.WithContext(ctx)
	puts.SetLimit(parallelMerges)
	w := block.NewWriter(c.writeLease.nextPack(block.Counts), func(id block.PackID, pack []byte) {
		c.writeLease.parts = id.Part + 1
		c.cfg.Log.BlockStore.Keep(id, pack)
		puts.Go(func() error { return c.putPack(putting, id, pack) })
	})
	err := c.table.Write(w, c.writeLease.Number)
	w.Flush()
	err = errors.Join(err, puts.Wait())
	if errors.Is(err, errNoRoom) {
		return errNoRoomForCounts
	}
	if err != nil {
		return err
	}
	born, err := c.table.Queued(counts.Born, 1)
	if err != nil {
		return err
	}
	c.table.Row.Before = nil
	if len(born) > 0 {
		c.table.Row.Before = c.saved.LastWhole()
	}
	c.cfg.AtPoint(ctx, BeforeCounts)
	return nil
}

// rollBack gives up a stored Born queue that leads to a node which cannot be read.
// Otherwise it would still stop collections after the tree had let go of that node.
func (c *collection) rollBack(ctx context.Context) error {
	before := c.saved.GetBefore()
	if before == nil || !c.stores() {
		return nil
	}
	if err := c.amend(ctx, changing(catalog.ReferenceCounts.Set("", before))); err != nil {
		return err
	}
	return c.deleteTablePacks(ctx, before.GetWritten()+1, c.writeLease.Number+1)
}

// deleteTablePacks deletes the listed packs of counts from one number up to another.
func (c *collection) deleteTablePacks(ctx context.Context, first, end uint64) error {
	layout := c.cfg.Log.BlockStore.Layout
	_, err := c.sweepUnder(ctx, layout.CountsPrefix(), "", math.MaxInt, func(key string) (verdict, error) {
		switch id, ok := layout.ParsePack(key); {
		case !ok || id.Kind != block.Counts || id.Number < first:
			return keep, nil
		case id.Number < end:
			return drop, nil
		}
		return keepRest, nil
	})
	return err
}

// tableSource reads the table's nodes through the block store. If that fails it asks the store itself, to learn
// whether the node is lost.
type tableSource struct {
	block.Source
	ctx context.Context
	c   *collection
}

func (c *collection) tableSource(ctx context.Context) block.Source {
	return tableSource{c.cfg.Log.BlockStore.Scan(ctx, catalogTimeout), ctx, c}
}

func (s tableSource) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	if isSpilled(ref) {
		return s.c.spill.load(ref, decode)
	}
	if value, err := s.Source.Load(ref, decode); err == nil {
		return value, nil
	}
	var data string
	err := retry.WhileDamaged(func() error {
		stored, err := s.c.get(s.ctx, ref.Pack, objstore.Range{Offset: int64(ref.Offset), Length: int64(ref.Length)})
		if err != nil {
			return err
		}
		data, err = ref.Open(stored, ref.Offset)
		return err
	})
	if block.Unreadable(err) || errors.Is(err, objstore.ErrRange) {
		return nil, fmt.Errorf("%w: %s", counts.ErrLost, err.Error())
	}
	if err != nil {
		return nil, err
	}
	return ref.Parse(data, decode)
}

func (s tableSource) Prefetch(refs []*block.Ref, decode block.Decoder) {
	s.Source.Prefetch(slices.DeleteFunc(slices.Clone(refs), isSpilled), decode)
}
