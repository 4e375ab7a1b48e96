package gc

// A collection brings the reference counts from the roots that were kept last time to those that are kept now:
//
//	add the new roots ─▶ read the Born ─▶ settle young objects ─▶ audit ─▶ drop the old roots ─▶ read the Dying
//
// Once no node is left in the Born queue, the table has all that a trace of the roots would find. From then on an
// object that is not in it is dead, if its write lease is settled (settle.go). The table is stored before anything is
// deleted, or the next collection would look for dying nodes in packs that have gone.
//
// A full bucket may have no room for a whole table. If it has no counts, they are made in memory and never stored.
// No node refers to an object with a higher number than its own, and the newest nodes are read first. So the counts
// above the head of the queue are final. Whenever memory is short, those objects are judged and their counts
// forgotten. What young nodes refer to must be remembered until then, and may go to a disk (spill.go).

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/counts"
)

// roundNodes is how many nodes are read at a time, at about 8 KB each.
var roundNodes = 2048

// count brings the table up to date, and begins to delete the dead chunks.
func (c *collection) count(ctx context.Context, k *kept) error {
	began := c.cfg.Now()
	roots, knownFrom, err := c.roots(ctx, k)
	if err != nil {
		return err
	}
	stale, err := c.table.AddRoots(roots)
	if err != nil {
		return err
	}
	c.table.Row.ChunksKnownFrom = knownFrom
	if err := c.adopt(ctx, k); err != nil {
		return err
	}
	if err := c.settle(ctx, k); err != nil {
		return err
	}
	// Under heavy load as much dies as is born, so the dying get at least as long as the born took.
	allowed := max(c.sweepFor, c.cfg.Now().Sub(began))
	if err := c.audit(ctx, k); err != nil {
		return err
	}
	if err := c.release(ctx, k, stale, c.timer(allowed)); err != nil {
		return err
	}
	c.noteDiscards(k)
	if err := c.crossCheck(ctx, roots); err != nil {
		return err
	}
	return c.beginFlush(ctx)
}

// adopt empties the Born queue. Nothing can be freed until it has, so it leaves no part to the next collection.
func (c *collection) adopt(ctx context.Context, k *kept) error {
	reader, limit := c.newNodeReader(), c.maxUnsaved
	for {
		queued, err := c.table.Queued(counts.Born, roundNodes)
		if err != nil || len(queued) == 0 {
			return err
		}
		if !c.scratch {
			err = c.flushIfDue(ctx)
		} else if final := queued[0].Pack.Number + 1; final < c.forgotten && c.table.Unsaved() > limit {
			err = c.freeFrom(ctx, k, final)
			limit = c.table.Unsaved() + c.maxUnsaved
		}
		if err != nil {
			return err
		}
		if err := c.spillIfLarge(); err != nil {
			return err
		}
		limit = min(limit, c.table.Unsaved()+c.maxUnsaved)
		nodes, err := reader.Read(ctx, queued)
		if block.Unreadable(err) {
			return errors.Join(err, c.rollBack(ctx))
		}
		if err != nil {
			return err
		}
		if err := c.table.Adopt(nodes); err != nil {
			return err
		}
		c.countRead(nodes)
	}
}

// release drops the roots that are no longer kept, and then works on the Dying queue until it is empty or the time is
// up. The newest nodes come first, so young garbage does not wait for a huge delete that an earlier collection began.
func (c *collection) release(ctx context.Context, k *kept, stale counts.References, timeIsUp func() bool) error {
	c.cfg.AtPoint(ctx, BeforeRelease)
	chunks, err := c.table.DropRoots(stale)
	if err != nil {
		return err
	}
	reader := c.newNodeReader()
	for round := 0; ; round++ {
		if err := c.listDead(k, chunks); err != nil {
			return err
		}
		queued, err := c.table.Queued(counts.Dying, roundNodes)
		if err != nil || len(queued) == 0 {
			return err
		}
		if round > 0 && c.Routine && timeIsUp() {
			c.behind = true
			return nil
		}
		if err := c.flushIfDue(ctx); err != nil {
			return err
		}
		nodes, err := reader.Read(ctx, queued)
		if block.Unreadable(err) { // Nothing else says what it referred to. This is how a discard voids the counts.
			return fmt.Errorf("%w: a node that is no longer kept is lost: %s", counts.ErrLost, err.Error())
		}
		if err != nil {
			return err
		}
		chunks, err = c.table.Release(nodes)
		if err != nil {
			return err
		}
		c.countRead(nodes)
	}
}

// listDead records those of some uncounted chunks that nothing can name again. The others are left for a listing to
// find.
func (c *collection) listDead(k *kept, chunks counts.References) error {
	chunks = slices.DeleteFunc(chunks, func(chunk block.Ref) bool {
		return chunk.Pack.Number < c.table.Row.GetChunksKnownFrom() || !k.settled(counts.LeaseOf(chunk.Pack))
	})
	version := c.table.Row.GetDeleted()
	if c.stores() {
		version = c.writeLease.version()
	}
	return c.table.ListDead(version, chunks)
}

// freeFrom frees the dead objects from a number on, and forgets the counts of the others. The table must be a scratch
// one.
func (c *collection) freeFrom(ctx context.Context, k *kept, first uint64) error {
	c.table.Row.PacksJudged, c.table.Row.ChunksJudged = first, first
	if err := c.settle(ctx, k); err != nil {
		return err
	}
	if err := c.flush(ctx); err != nil {
		return err
	}
	if _, err := c.judgePacks(ctx, k, first); err != nil {
		return err
	}
	if err := c.deleteDoomed(ctx, BeforeDelete); err != nil {
		return err
	}
	c.table.Row.PacksJudged, c.table.Row.ChunksJudged = 0, 0
	c.forgotten = first
	return c.table.Forget(first)
}

// flushIfDue bounds the memory of a long collection, and what is lost if it dies.
// In a full bucket only memory counts, since each table that is stored takes from the reserve.
func (c *collection) flushIfDue(ctx context.Context) error {
	overdue := !c.cfg.Full() && c.cfg.Now().Sub(c.flushed) >= c.saveEvery
	if !overdue && c.table.Unsaved() <= c.maxUnsaved {
		return nil
	}
	if err := c.flush(ctx); err != nil {
		return err
	}
	c.cfg.AtPoint(ctx, AfterProgress)
	return nil
}

func (c *collection) countRead(nodes []counts.Node) {
	c.report.TracedBlocks += uint64(len(nodes))
	for _, n := range nodes {
		c.report.TracedBytes += uint64(n.Length)
	}
	c.step(c.report.GetStep())
}
