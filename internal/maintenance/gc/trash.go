package gc

import (
	"cmp"
	"context"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/counts"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/commit"
)

// checkpointWait is how long a collection waits for a checkpoint that lets go of trash. What that misses is left to
// the next.
const checkpointWait = commit.QuietCheckpointEvery + 10*time.Second

// trashOverdue returns how long ago the oldest item of the trash should have expired. If none should have, it is
// negative.
func (c *collection) trashOverdue(nowMs int64) time.Duration {
	if c.state.Trash.Empty() {
		return -1
	}
	return time.Duration(nowMs-c.state.Trash.Floor.TimeMs)*time.Millisecond - c.trashLifetime()
}

// tendTrash is the routine expiry of the trash. It commits nothing unless something is overdue.
func (g *Collector) tendTrash(ctx context.Context) error {
	c := &collection{Collector: g, report: new(api.Collection)}
	if on, err := c.lookIfOn(ctx); err != nil || !on {
		return err
	}
	if c.trashOverdue(c.nowMs()) < 0 {
		return nil
	}
	if c.trashOverdue(c.state.TimeMs) < 0 {
		// Only this server's clock says so. An empty commit tells the committer's time.
		if _, err := c.cfg.Commit(ctx, new(commit.Amendment)); err != nil {
			return err
		}
		if err := c.look(ctx); err != nil {
			return err
		}
	}
	return c.expireTrash(ctx)
}

// expireTrash ends, in one small commit, all the items that were overdue at the snapshot. It goes by the
// snapshot's time, which is the committer's, and needs no write lease: a late expiry is still right.
func (c *collection) expireTrash(ctx context.Context) error {
	if c.trashOverdue(c.nowMs()) < 0 {
		return nil
	}
	nowMs := c.state.TimeMs
	if c.DryRun {
		nowMs = c.nowMs()
	}
	old := c.state.Trash.Floor
	dueMs := nowMs - c.trashLifetime().Milliseconds()
	floor, err := c.trashReader(ctx).Cut(c.state.Trash, dueMs)
	if err != nil {
		return err
	}
	if floor == old || floor.ID.Before(old.ID) {
		return nil
	}
	expired := floor.Earlier.Minus(old.Earlier).Items
	c.report.ExpiredTrash += expired
	if c.DryRun {
		return nil
	}
	expiry := &commit.Amendment{
		Expect:     commit.RowsOf(append(c.stated.Rows(), expectOn...)...),
		Change:     commit.RowsOf(catalog.Settings.Set(catalog.TrashExpiredKey, &catalog.Setting{Value: uint64(dueMs)})),
		TrashFloor: floor.Append(nil),
	}
	if _, err := c.cfg.Commit(ctx, expiry); err != nil {
		return err
	}
	c.ExpiredTrash.Add(expired)
	return c.look(ctx)
}

// expireRestores removes the rows of restores that are older than all the trash, up to maxExpiries in a collection.
// Later restores remove a few each, which leaves those of the last large one.
func (c *collection) expireRestores(ctx context.Context) error {
	floor := c.state.Trash.Floor.ID.Version
	var expired []edit
	for row, err := range catalog.Restores.Scan(c.catalog, "") {
		if err != nil {
			return err
		}
		if catalog.Number(row.Key) >= floor || len(expired) == maxExpiries {
			break
		}
		if row.Value.GetVersion() < floor { // Nothing sets it again, since its item has expired.
			expired = append(expired, changing(catalog.Restores.Delete(row.Key)))
		}
	}
	return c.amend(ctx, expired...)
}

// awaitTrashCheckpoint lets a collection that a person asked for free what has just expired or been
// discarded, since it traces the newest checkpoint's trash. A routine one leaves that to the next.
func (c *collection) awaitTrashCheckpoint(ctx context.Context) error {
	stored, now := c.state.Checkpoint.Trash, c.state.Trash
	if c.Routine || c.DryRun || stored.Floor.Earlier == now.Floor.Earlier && stored.Discarded == now.Discarded {
		return nil
	}
	version := c.state.Number
	for start := time.Now(); c.state.Checkpoint.Number < version && time.Since(start) < checkpointWait; {
		if !retry.Sleep(ctx, showPause) {
			return ctx.Err()
		}
		if err := c.look(ctx); err != nil {
			return err
		}
		if stored := c.state.Checkpoint.Trash; stored.Floor == now.Floor && stored.Discarded == now.Discarded {
			break
		}
	}
	return nil
}

func (c *collection) trashReader(ctx context.Context) trash.Reader {
	return trash.NewReader(c.cfg.Log.BlockStore.Scan(ctx, catalogTimeout))
}

// formerTrash returns the nodes of the horizon's trash that have been replaced since, from a number on.
// They are kept, though not the items that have left them, and so they are not counted. They and the commits since are
// all that can rebuild a later trash, if its pack is lost. Nothing else needs them, so one that cannot be read is let
// go.
func (c *collection) formerTrash(ctx context.Context, k *kept, from uint64) (map[block.PackID][]*block.Ref, error) {
	var failure error
	uncounted := func(ref *block.Ref) bool {
		if ref.Pack.Number < from {
			return false
		}
		absent, err := c.table.Uncounted(counts.References{*ref})
		failure = cmp.Or(failure, err)
		return len(absent) > 0
	}
	former := map[block.PackID][]*block.Ref{}
	c.trashReader(ctx).OwnNodes(k.horizon.Trash, k.trash.Floor.ID, uncounted, func(ref *block.Ref) {
		former[ref.Pack] = append(former[ref.Pack], ref)
	})
	return former, cmp.Or(failure, ctx.Err())
}
