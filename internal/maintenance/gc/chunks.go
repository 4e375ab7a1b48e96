package gc

// Chunks have no rows in the catalog. The collector learns of them from a listing, and of their users from a trace.
//
// A commit can name a chunk in two ways only: under the write lease that it was uploaded with, while that is live,
// or by taking it from a kept version or the trash. So call a lease settled if it had been granted, and had ended,
// by the horizon. The catalog of the horizon's own checkpoint tells. A chunk of a settled lease is live only if it is
//   - reachable from the roots of a trace, which include all that later commits took from older versions; or
//   - named by a commit that a held version before the horizon replays.
// Once it is neither, nothing can name it again. So its delete needs no commit, and is right however late it comes.
//
// Keys sort by the number of their lease, and no node is older than the lease of a chunk in it. So a trace of the
// packs from some number on meets every user of the chunks from that number on, and those are one run of the listing:
//
//	lease numbers   ──────────┬──────────────┬──────────────┬──────────┬──────────▶
//	                older     │ first window │ next window  │ ...      │ not settled
//	                generations              └ needs a trace of its own └ the horizon
//
// A window holds as many marks as fit in memory. The catalog says how far the windows have come.
//
// An old tree has many windows. So a routine collection that has spent its time on them leaves the rest to the next.
// That one judges its own young chunks first, and then goes on with the old ones, up to where its own began.

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/extent"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

const (
	// Chunks share no prefix with commits, so they may be deleted faster, and several batches at a time.
	// This rate is 250 million a day. It rises with Options.Rate.
	chunkDeletesPerSecond = 3000
	parallelChunkDeletes  = 8
	// maxSpared bounds the leases that a schedule remembers having waited for.
	maxSpared = 64
	// quietListing is how many chunks are looked at to learn whether a quiet tree is worth a collection.
	quietListing = 1000
	// listingLag is how long a listing is expected to hide a new chunk at most.
	listingLag = time.Minute
	// tailStride is how many commits of a tail are in memory at a time.
	tailStride = 64
)

// settlement tells which write leases are settled.
type settlement struct {
	horizon uint64
	catalog catalog.Catalog // This is the horizon's.

	last        block.WriteLease // A listing has the chunks of one lease together, so the last answer is kept.
	lastSettled bool
}

func (c *collection) settlementAt(horizon *commitlog.Checkpoint) *settlement {
	return &settlement{horizon: horizon.Number, catalog: catalog.Open(c.catalog.Reader.Source, catalog.TreeAt(horizon.Catalog))}
}

func (s *settlement) settled(lease block.WriteLease) (bool, error) {
	if lease.Number > s.horizon {
		return false, nil
	}
	if lease != s.last {
		live, err := catalog.Leases.Has(s.catalog, lease.String())
		if err != nil {
			return false, err
		}
		s.last = lease
		s.lastSettled = !live
	}
	return s.lastSettled, nil
}

// scheduleChunks says from which lease on a collection judges chunks. A routine one takes up what another left unfinished.
func (c *collection) scheduleChunks(sched *schedule) error {
	sched.chunks = &catalog.ChunkSweep{From: sched.from, Next: sched.from}
	row, err := catalog.ChunkSweeps.Get(c.catalog, "")
	if err != nil {
		return err
	}
	if left := row.Value; left != nil && c.Routine && left.GetFrom() <= sched.from {
		sched.chunks = left
	}
	if sched.chunks.GetNext() > sched.from {
		// What is skipped was judged at an older horizon, so a quiet tree is still owed a full trace.
		sched.next.FullFingerprint = 0
	}
	sched.next.Spared = slices.DeleteFunc(sched.next.GetSpared(), func(lease string) bool { return catalog.Number(lease) >= sched.chunks.GetNext() })
	return nil
}

// newMarks returns empty marks for the chunks whose leases are numbered from first up to end.
func (c *collection) newMarks(first, end uint64) chunkMarks {
	return newChunkMarks(first, end, commitlog.Nonce(), c.maxMarks)
}

// sweepChunks deletes the dead chunks, and reports whether it has judged them all. Marks are those of the collection's own trace.
func (c *collection) sweepChunks(ctx context.Context, k *kept, sched *schedule, marks chunkMarks) (done bool, err error) {
	end := k.horizon.Number + 1
	if first := marks.first; sched.chunks.GetNext() < first {
		youngDone, err := c.sweepWindows(ctx, k, sched, &catalog.ChunkSweep{Next: first}, end, &marks)
		if err != nil {
			return false, err
		}
		if youngDone {
			end = first
		}
	}
	return c.sweepWindows(ctx, k, sched, sched.chunks, end, &marks)
}

// sweepWindows takes a sweep up to end, a window at a time, and reports whether it has got there.
// The catalog records only the sweep of the schedule, which ends by taking in whatever a younger one has left.
func (c *collection) sweepWindows(ctx context.Context, k *kept, sched *schedule, sweep *catalog.ChunkSweep, end uint64, marks *chunkMarks) (done bool, err error) {
	began := c.cfg.Now()
	gaps, err := c.catalog.Gaps()
	if err != nil {
		return false, err
	}
	for sweep.GetNext() < end {
		if next := sweep.GetNext(); next >= marks.end && gaps.Skips(next) { // No lease of a gap has a live chunk.
			*marks = chunkMarks{first: next, end: min(end, gaps.Next(next))}
		}
		if sweep.GetNext() < marks.first || sweep.GetNext() >= marks.end {
			yield := c.Routine && c.cfg.Now().Sub(began) > c.sweepFor
			if err := c.saveChunkSweep(ctx, sched); err != nil || yield {
				return false, err
			}
			*marks = chunkMarks{} // The old ones need not stay in memory beside the new.
			t := newTracer(sweep.GetNext(), c.fetchPack)
			t.chunks = c.newMarks(sweep.GetNext(), end)
			if err := c.traceChunks(ctx, k, t); err != nil {
				return false, err
			}
			*marks = t.chunks
		}
		if err := c.sweepWindow(ctx, k, sched, sweep, marks); err != nil {
			return false, err
		}
	}
	return true, nil
}

func (c *collection) traceChunks(ctx context.Context, k *kept, t *tracer) error {
	if err := k.roots(c.catalog, c.trashReader(ctx), t.root); err != nil {
		return err
	}
	err := t.run(ctx, func() error { return nil })
	c.report.TracedBlocks += t.blocks
	c.report.TracedBytes += t.bytes
	return err
}

// saveChunkSweep records how far a sweep has come, and which leases it has spared on the way.
// The collection that ends the sweep removes its row.
func (c *collection) saveChunkSweep(ctx context.Context, sched *schedule) error {
	last, err := c.lastSchedule()
	if err != nil {
		return err
	}
	last.Spared = sched.next.GetSpared()
	if err := c.amend(ctx, changing(catalog.ChunkSweeps.Set("", sched.chunks), catalog.Schedules.Set("", last))); err != nil {
		return err
	}
	c.cfg.AtPoint(ctx, AfterChunkProgress)
	return nil
}

// markTails marks the chunks that the commits of the tails name. It returns the lease number from which that is
// complete. A commit that cannot be read may name any chunk as old as itself, but must not stop the collection of newer ones.
func (c *collection) markTails(ctx context.Context, k *kept, marks *chunkMarks) (complete uint64) {
	gaps, err := c.catalog.Gaps()
	if err != nil {
		return marks.end
	}
	for _, t := range slices.Backward(k.tails) {
		for last := t.last; last > t.checkpoint.Number && last >= marks.first; last = gaps.AtOrBefore(last - min(last, tailStride)) {
			after := max(t.checkpoint.Number, last-min(last, tailStride))
			if err := c.markCommits(ctx, after, last, marks); err != nil {
				c.cfg.Logger.Warn("keeping older chunks: the commits of a held version cannot be read", "version", t.last, "error", err)
				return last + 1
			}
		}
	}
	return 0
}

func (c *collection) markCommits(ctx context.Context, after, last uint64, marks *chunkMarks) error {
	ctx, cancel := context.WithTimeout(ctx, showTimeout)
	defer cancel()
	commits, err := c.cfg.Log.Between(ctx, c.state, after, last)
	if err != nil {
		return err
	}
	mark := func(x extent.Extent) {
		if x.Kind == extent.Stored {
			marks.add(chunkID{x.Chunk.Lease, x.Chunk.Hash})
		}
	}
	for _, commit := range commits {
		for _, change := range commit.Changes {
			if change.Entry != nil {
				// Extents that are in blocks came from another version, and are among the roots as an external subtree.
				change.Entry.Extents().Walk(mark, func(extent.Tree) {})
			}
			for _, edit := range change.Edits {
				for _, x := range edit.Extents {
					mark(x)
				}
			}
		}
	}
	return nil
}

// sweepWindow judges the listed chunks from where a sweep has come up to the end of a window.
func (c *collection) sweepWindow(ctx context.Context, k *kept, sched *schedule, sweep *catalog.ChunkSweep, marks *chunkMarks) error {
	c.cfg.AtPoint(ctx, BeforeChunks)
	leases := c.settlementAt(k.horizon)
	complete := c.markTails(ctx, k, marks)
	blockStore, saved := c.cfg.Log.BlockStore, c.cfg.Now()
	lister := chunkLister{blockStore.Bulk, blockStore.Layout}
	var dead []object
	for o, err := range lister.list(ctx, max(sweep.GetNext(), complete), marks.end) {
		if err != nil {
			return err
		}
		lease, hash, ok := blockStore.Layout.ParseChunk(o.Key)
		if !ok {
			continue
		}
		switch settled, err := leases.settled(lease); {
		case err != nil:
			return err
		case !settled:
			sched.spare(lease)
		case marks.has(chunkID{lease, hash}):
			c.report.LiveBytes += uint64(o.Size)
		default:
			dead = append(dead, object{o.Key, uint64(o.Size)})
		}
		saveDue := c.cfg.Now().Sub(saved) >= c.saveEvery
		if len(dead) == parallelChunkDeletes*deleteBatch || saveDue {
			if err := c.deleteChunks(ctx, dead); err != nil {
				return err
			}
			dead = nil
		}
		if saveDue {
			sweep.Next = lease.Number
			if err := c.saveChunkSweep(ctx, sched); err != nil {
				return err
			}
			saved = c.cfg.Now()
		}
	}
	sweep.Next = marks.end
	return c.deleteChunks(ctx, dead)
}

// spare notes a lease whose chunks could not be judged yet.
func (s *schedule) spare(lease block.WriteLease) {
	if spared := s.next.GetSpared(); len(spared) < maxSpared && !slices.Contains(spared, lease.String()) {
		s.next.Spared = append(spared, lease.String())
	}
}

func (c *collection) deleteChunks(ctx context.Context, dead []object) error {
	g, deleting := errgroup.WithContext(ctx)
	for batch := range slices.Chunk(dead, deleteBatch) {
		g.Go(func() error { return c.deleteBatch(deleting, c.chunkDeletes, batch) })
	}
	if err := g.Wait(); err != nil {
		return err
	}
	c.report.DeadChunks += c.countDeleted(dead)
	return nil
}

// sparedHaveSettled reports whether an earlier collection passed over chunks that could be judged now.
func (c *collection) sparedHaveSettled(k *kept, last *catalog.Schedule) (bool, error) {
	leases := c.settlementAt(k.horizon)
	for _, key := range last.GetSpared() {
		lease, _ := block.ParseWriteLease(key)
		if settled, err := leases.settled(lease); err != nil || settled {
			return settled, err
		}
	}
	return false, nil
}

// hasNewChunks reports whether there are chunks that could be judged now, and are too young for any collection to have done so.
// An abandoned upload changes no version, so nothing else would call for a collection of a quiet tree.
func (c *collection) hasNewChunks(ctx context.Context, k *kept, last *catalog.Schedule) (bool, error) {
	if k.horizon.Number <= last.GetHorizon() {
		return false, nil
	}
	blockStore, leases, listed := c.cfg.Log.BlockStore, c.settlementAt(k.horizon), 0
	for o, err := range blockStore.Bulk.List(ctx, blockStore.Layout.DataPrefix(), blockStore.Layout.BeforeChunks(last.GetHorizon()+1)) {
		if err != nil {
			return false, err
		}
		lease, _, _ := blockStore.Layout.ParseChunk(o.Key)
		listed++
		if lease.Number > k.horizon.Number {
			break
		}
		if settled, err := leases.settled(lease); err != nil || settled || listed == quietListing {
			return true, err
		}
	}
	return false, nil
}

// lookForLateChunks goes a little further round all the chunks, for any that the last full trace may not have listed:
// a listing lags, and a slow PUT can land after its key was deleted. Times only steer the schedule here.
func (c *collection) lookForLateChunks(ctx context.Context, k *kept) error {
	blockStore, leases, listed := c.cfg.Log.BlockStore, c.settlementAt(k.horizon), 0
	after := c.chunkCursor
	c.chunkCursor = ""
	for o, err := range blockStore.Bulk.List(ctx, blockStore.Layout.DataPrefix(), after) {
		if err != nil {
			return err
		}
		lease, _, _ := blockStore.Layout.ParseChunk(o.Key)
		if shownMs := o.Modified.Add(listingLag).UnixMilli(); c.newestChunkMs < shownMs && shownMs <= c.nowMs() {
			settled, err := leases.settled(lease)
			if err != nil {
				return err
			}
			if settled {
				c.newestChunkMs = shownMs
			}
		}
		listed++
		if listed == quietListing {
			c.chunkCursor = o.Key
			break
		}
	}
	return nil
}
