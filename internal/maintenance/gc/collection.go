package gc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/counts"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// collection is one run of the collector. A dry run takes the same steps, on a catalog of its own.
type collection struct {
	*Collector
	Request
	report     *api.Collection
	began      time.Time
	state      *commitlog.State  // the snapshot
	catalog    catalog.Catalog   // its catalog
	stated     catalog.Retention // as that has it
	writeLease *writeLease       // nil in a dry run
	doomed     []object          // condemned, and not yet deleted

	steps   []slog.Attr // These say how long each step has taken.
	stepped time.Time

	wouldDelete *recentKeys // in a dry run

	table     *counts.Table
	saved     *catalog.Counts // This is the table's row as the catalog has it.
	flushed   time.Time
	scratch   bool // The table was begun by this collection, and will not be stored.
	deletion  *chunkDeletion
	spill     spill
	forgotten uint64 // A scratch table no longer has the counts from this number on.

	discardedBy uint64 // No version from this checkpoint on has what was discarded before the horizon.
	bytesUntil  uint64 // The catalog's packs from before this version may have bytes of a file.

	nursery    uint64 // No collection has judged the packs from this number on.
	unfinished bool   // Some packs are to be judged again by the next collection.
	behind     bool   // Garbage is left to the next collection, for lack of time or memory.
}

var errOff = api.Errorf(api.Code_CONFLICT, "", "collection is turned off, by an operator or for a backup: 'coppice status' says which")

func (c *collection) run(ctx context.Context) error {
	ctx, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	defer c.spill.dropBefore(math.MaxUint64)
	switch on, err := c.lookIfOn(ctx); {
	case err != nil:
		return err
	case !on && c.Routine:
		return nil
	case !on && !c.DryRun:
		return errOff
	}
	if !c.DryRun && c.state.Root.Totals().Open > 0 {
		if err := c.abandonDeadTasks(ctx); err != nil {
			c.cfg.Logger.Warn("some dead tasks are left to the next collection", "error", err)
		}
	}
	row, err := c.storedCounts()
	if err != nil {
		return err
	}
	if row.GetMiscount() != "" && !c.Recount {
		return miscounted(row.GetMiscount())
	}
	limit := c.horizonLimit()
	if c.Routine {
		if busy, err := c.anotherIsAtWork(); busy || err != nil {
			return err
		}
		due, err := c.due(ctx, limit)
		if err == nil && !due {
			err = c.sweep(ctx) // It commits nothing, so that an idle tree stays idle.
		}
		switch {
		case errors.Is(err, errOvertaken) || err == errRevoked || err == errOff:
			return nil
		case errors.Is(err, counts.ErrLost):
			c.finding = &finding{row, err}
		case err != nil || !due:
			return err
		}
	}
	if !c.DryRun {
		if err := c.begin(ctx); err != nil {
			return err
		}
		defer c.writeLease.keepAlive(ctx, c.renewEvery, abandon)()
	}
	if err := c.collect(ctx, limit); err != nil {
		return fmt.Errorf("%s: %w", c.report.GetStep(), cmp.Or(context.Cause(ctx), err))
	}
	c.step("done")
	return nil
}

func (c *collection) collect(ctx context.Context, limit uint64) error {
	c.step("expiring")
	if err := c.expire(ctx); err != nil {
		return err
	}
	k, err := c.advanceHorizon(ctx, limit)
	if err != nil {
		return err
	}
	if err := c.keepUp(k.horizon); err != nil {
		return err
	}
	if err := k.readLeases(c.catalog.Reader.Source); err != nil {
		return err
	}
	last, err := c.lastSchedule()
	if err != nil {
		return err
	}
	c.discardedBy, err = c.firstWithoutDiscarded(k, last)
	if err != nil {
		return err
	}
	c.bytesUntil, err = c.bytesUntilNow()
	if err != nil {
		return err
	}
	c.report.Horizon = k.horizon.Number
	c.nursery = last.GetHorizon() + 1
	c.packCursor = cmp.Or(c.packCursor, last.GetPackCursor()) // This server may be new to the work.

	err = c.free(ctx, k)
	if errors.Is(err, counts.ErrLost) || errors.Is(err, errNoRoomForCounts) {
		err = c.freeAfresh(ctx, k, err)
	}
	if errors.Is(err, counts.ErrMiscount) {
		return c.stopDeletion(ctx, err)
	}
	if err != nil || c.DryRun {
		return err
	}
	if err := c.reportUnerased(ctx, k); err != nil {
		return err
	}
	c.cfg.AtPoint(ctx, BeforeFinish)
	done := changing(catalog.Schedules.Set("", c.nextSchedule(k, last)))
	if c.stores() {
		done.change = append(done.change, catalog.ReferenceCounts.Set("", c.table.Row))
	}
	return c.writeLease.finish(ctx, done)
}

// free brings the counts up to date, deletes what is dead, and compacts what is sparse.
func (c *collection) free(ctx context.Context, k *kept) error {
	defer func() { _ = c.endFlush() }() // Deletes are under way here only after another error.
	c.step("tracing")
	c.cfg.AtPoint(ctx, BeforeTrace)
	if err := c.openTable(ctx); err != nil {
		return err
	}
	if err := c.count(ctx, k); err != nil {
		return err
	}

	c.step("deleting")
	c.cfg.AtPoint(ctx, BeforeCondemn)
	if err := c.condemnHistory(ctx, k); err != nil {
		return err
	}
	sparse, err := c.judgePacks(ctx, k, 0)
	if err != nil {
		return err
	}
	if err := c.deleteDoomed(ctx, BeforeDelete); err != nil {
		return err
	}

	c.step("sweeping")
	if err := c.sweep(ctx); err != nil {
		return err
	}

	// This comes last: copies wait for the store to show them, and that is where a collection is most often cut short.
	c.step("compacting")
	if err := c.compact(ctx, sparse); err != nil {
		return err
	}
	if err := c.endFlush(); err != nil || !c.stores() {
		return err
	}
	return c.storeTable(ctx)
}

// freeAfresh is free, after the table has been lost or has found no room.
func (c *collection) freeAfresh(ctx context.Context, k *kept, why error) error {
	c.cfg.Logger.Warn("counting the whole tree again", "error", why)
	if errors.Is(why, errNoRoomForCounts) { // Even the commit that voids the table needs room.
		if err := c.deleteTablePacks(ctx, 0, c.writeLease.Number+1); err != nil {
			return err
		}
	}
	if err := c.look(ctx); err != nil { // Packs may have been moved.
		return err
	}
	c.Recount = true
	again, err := c.keptFrom(k.horizon)
	if err != nil {
		return err
	}
	again.live = k.live
	return c.free(ctx, again)
}

// step tells whoever is watching how far the collection has come.
func (c *collection) step(name string) {
	if last := c.report.GetStep(); name != last {
		if last != "" {
			c.steps = append(c.steps, slog.Duration(last, time.Since(c.stepped).Round(time.Millisecond)))
		}
		c.stepped = time.Now()
	}
	c.report.Step = name
	if c.Progress != nil {
		c.Progress(proto.CloneOf(c.report))
	}
}

// look takes a new snapshot. It waits out a failover, which is no reason to lose a trace.
func (c *collection) look(ctx context.Context) error {
	if c.DryRun && c.state != nil {
		return nil
	}
	s, err := retry.ThroughFailover(ctx, c.cfg.Latest)
	if err != nil {
		return err
	}
	c.state = s
	c.catalog = catalog.Open(c.cfg.Log.BlockStore.Scan(ctx, catalogTimeout), s.Catalog)
	c.clockMu.Lock()
	c.clock.See(s.TimeMs)
	c.clockMu.Unlock()
	c.stated, err = c.catalog.Retention()
	return err
}

// lookIfOn takes a new snapshot, and reports whether collection is turned on there, and no backup holds it off.
func (c *collection) lookIfOn(ctx context.Context) (bool, error) {
	if err := c.look(ctx); err != nil {
		return false, err
	}
	if err := c.endSilentBackups(ctx, catalog.SingleBackups); err != nil {
		return false, err
	}
	for _, row := range expectOn {
		_, found, err := c.catalog.Reader.Get(c.catalog.Tree, row.Key)
		if err != nil || found {
			return false, err
		}
	}
	return true, nil
}

// nowMs is the committer's time once there is a write lease: it set the times that are compared with it.
func (c *collection) nowMs() int64 {
	if c.writeLease != nil {
		return c.state.TimeMs
	}
	c.clockMu.Lock()
	defer c.clockMu.Unlock()
	return c.clock.Ms(c.cfg.Now())
}

// An edit is rows that must change in one commit, if others are as expected.
type edit struct {
	expect, change []catalog.Change
}

func changing(rows ...catalog.Change) edit { return edit{change: rows} }

// maxAmendment is the size, in bytes and in rows, up to which edits share a commit. Clients' writes wait in the same
// one.
var (
	maxAmendment     = 64 << 10
	maxAmendmentRows = 512
)

// amend commits edits, in order.
func (c *collection) amend(ctx context.Context, edits ...edit) error {
	for len(edits) > 0 {
		var all edit
		for size := 0; len(edits) > 0 && size < maxAmendment && len(all.change) < maxAmendmentRows; edits = edits[1:] {
			all.expect, all.change = append(all.expect, edits[0].expect...), append(all.change, edits[0].change...)
			for _, row := range edits[0].change {
				size += len(row.Key) + len(row.Row.Value)
			}
		}
		var err error
		if c.DryRun {
			err = c.pretend(all.change)
		} else {
			err = c.writeLease.commit(ctx, all)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *collection) pretend(changes []catalog.Change) (err error) {
	rows := btree.NewEditor(c.catalog.Reader)
	for _, change := range changes {
		if change.Delete {
			err = rows.Delete(&c.catalog.Tree, change.Key)
		} else {
			err = rows.Put(&c.catalog.Tree, change.Key, change.Row)
		}
		if err != nil {
			break
		}
	}
	return err
}
