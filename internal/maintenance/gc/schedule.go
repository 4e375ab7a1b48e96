package gc

import (
	"context"
	"hash/fnv"

	"golang.org/x/time/rate"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

const (
	// idleCommits is how many commits may follow a collection before they are worth
	// one of their own. Without it, each collection's commits would call for the next.
	idleCommits = 16
	// quietBytesPerMs spaces the full traces of a quiet tree: one of 100 GiB has to wait 10 days.
	quietBytesPerMs = 128
)

// schedule says how far back one collection traces.
//
// What survives a collection becomes one generation, which is traced again once
// half its size has been written since. So generations grow geometrically, and the
// work for each byte written is logarithmic in the size of the tree. Deletes make
// garbage without writing, and for those see fullIsDue.
//
// Most files that die do so young, but the trash holds them for days. If they sank into a large generation
// meanwhile, they would stay until that is next due, and each generation would keep days of garbage. So
// the survivors that are young enough to be in the trash also become a generation of their own.
type schedule struct {
	from    uint64 // packs with a lower number are neither traced nor judged
	nursery uint64 // no collection has judged the packs from here on
	unripe  uint64 // packs from here on may well hold what the trash has yet to let go of
	chunks  *catalog.ChunkSweep
	next    *catalog.Schedule
}

// census measures what is kept, roughly: versions share most of what they hold, so the largest stands for all.
type census struct {
	entries, bytes uint64
	fingerprint    uint64 // changes when the roots do
}

func (k *kept) census() census {
	tree, trashed := k.horizon.Root.Totals(), k.trashAtHorizon()
	c := census{entries: tree.Files + tree.Dirs + trashed.Entries, bytes: tree.Bytes + trashed.Bytes}
	roots := codec.AppendUint(codec.AppendUint(nil, k.horizon.Root.Changed), c.entries)
	roots = codec.AppendUint(roots, k.trash.Discarded.Items)
	count := func(root *namespace.Entry, base, version uint64) {
		t := root.Totals()
		c.entries = max(c.entries, t.Files+t.Dirs)
		c.bytes = max(c.bytes, t.Bytes)
		roots = codec.AppendUint(codec.AppendUint(roots, base), version)
	}
	for _, held := range k.tails {
		count(held.checkpoint.Root, held.checkpoint.Number, held.last)
	}
	for _, v := range k.named {
		count(v.Root, v.Base, v.Number)
	}
	hash := fnv.New64a()
	hash.Write(roots)
	c.fingerprint = hash.Sum64()
	return c
}

func (c *collection) lastSchedule() (*catalog.Schedule, error) {
	row, err := catalog.Schedules.Get(c.catalog, "")
	if row.Value == nil {
		return new(catalog.Schedule), err
	}
	return row.Value, err
}

// changedSince reports whether the tree at the horizon is another than the last collection saw.
func (k *kept) changedSince(last *catalog.Schedule) bool {
	return k.horizon.Root.Changed > max(1, last.GetHorizon())
}

// fullIsDue reports whether to trace everything: at once if the census has fallen by
// a quarter, and for lesser losses when the tree is quiet, so that all garbage goes in the end.
func (c *collection) fullIsDue(k *kept, last *catalog.Schedule, now census) (bool, error) {
	// It would skip the chunks that a sweep of them all has passed. So what calls for it must still do so when that has ended.
	left, err := catalog.ChunkSweeps.Get(c.catalog, "")
	if err != nil || left.Value.GetFrom() == 0 && left.Value.GetNext() > 0 {
		return false, err
	}
	fallen := func(n, peak uint64) bool { return n < peak-peak/4 }
	if fallen(now.entries, last.GetPeakEntries()) || fallen(now.bytes, last.GetPeakBytes()) {
		return true, nil
	}
	// The census cannot see what was discarded from the middle of the trash. History has let go of it once the horizon has passed that.
	discarded := k.horizon.Trash.Discarded
	if discarded.Entries-last.GetFullDiscardedEntries() > now.entries/4 || discarded.Bytes-last.GetFullDiscardedBytes() > now.bytes/4 {
		return true, nil
	}
	if k.changedSince(last) || last.GetFullMs() == 0 {
		return false, nil
	}
	var size uint64
	for _, g := range last.GetGenerations() {
		size += g.GetSize()
	}
	if c.nowMs()-last.GetFullMs() < int64(size/quietBytesPerMs) {
		return false, nil
	}
	if now.fingerprint != last.GetFullFingerprint() || c.newestChunkMs > last.GetFullMs() {
		return true, nil
	}
	return c.sparedHaveSettled(k, last)
}

// due reports whether a routine collection has anything to gain.
func (c *collection) due(ctx context.Context, limit uint64) (bool, error) {
	if c.trashOverdue(c.nowMs()) >= 0 {
		return true, nil
	}
	if leases, _, err := c.overdue(""); err != nil || len(leases) > 0 {
		return true, err
	}
	if unfinished, err := catalog.UnfinishedTraces.Get(c.catalog, ""); err != nil || unfinished.Value != nil {
		return true, err
	}
	if unfinished, err := catalog.ChunkSweeps.Has(c.catalog, ""); err != nil || unfinished {
		return true, err
	}
	last, err := c.lastSchedule()
	if err != nil {
		return false, err
	}
	for _, g := range last.GetGenerations() {
		if g.GetSize() > 0 && outgrown(g) { // Its compaction is unfinished.
			return true, nil
		}
	}
	_, next, err := c.nextHorizon(limit)
	if err != nil {
		return false, err
	}
	k, err := c.keptFrom(next)
	if err != nil || k.changedSince(last) || next.Number > last.GetEnded()+idleCommits {
		return true, err
	}
	if err := c.lookForLateChunks(ctx, k); err != nil {
		return false, err
	}
	if full, err := c.fullIsDue(k, last, k.census()); err != nil || full {
		return true, err
	}
	return c.hasNewChunks(ctx, k, last)
}

func (c *collection) schedule(k *kept) (*schedule, error) {
	s, err := c.lastSchedule()
	if err != nil {
		return nil, err
	}
	now := k.census()
	sched := &schedule{from: s.GetHorizon() + 1, nursery: s.GetHorizon() + 1, unripe: k.unripe(), next: s}
	full, err := c.fullIsDue(k, s, now)
	if err != nil {
		return nil, err
	}
	if !c.Routine || full {
		s.Generations = nil
	} else if err := sched.includeOlder(c.catalog, k); err != nil {
		return nil, err
	}
	if len(s.GetGenerations()) == 0 {
		sched.from, s.PeakEntries, s.PeakBytes, s.FullMs, s.FullFingerprint = 0, 0, 0, c.nowMs(), now.fingerprint
		s.FullDiscardedEntries = k.horizon.Trash.Discarded.Entries
		s.FullDiscardedBytes = k.horizon.Trash.Discarded.Bytes
	}
	s.Horizon, s.CatalogSince = k.horizon.Number, k.horizon.CatalogSince
	s.PeakEntries, s.PeakBytes = max(s.GetPeakEntries(), now.entries), max(s.GetPeakBytes(), now.bytes)
	return sched, c.scheduleChunks(sched)
}

// outgrown reports whether enough has been written since a generation was traced for it to be due.
func outgrown(g *catalog.Generation) bool { return 2*g.GetWrittenSince() >= g.GetSize() }

// includeOlder takes in the oldest generation that is due, or that an unfinished trace began from, and all after it.
func (s *schedule) includeOlder(b catalog.Catalog, k *kept) error {
	written, err := writtenBetween(b, s.nursery, k.horizon.Number)
	if err != nil {
		return err
	}
	unfinished, err := catalog.UnfinishedTraces.Get(b, "")
	for i, g := range s.next.GetGenerations() {
		resumes := unfinished.Value != nil && unfinished.Value.GetFrom() == g.GetFrom()
		if g.WrittenSince += written; resumes || outgrown(g) {
			s.from, s.next.Generations = g.GetFrom(), s.next.GetGenerations()[:i]
			break
		}
	}
	return err
}

// unripe returns the version from which much that was written may still be in the trash. Files live for
// a while before they are deleted, so it reaches back half as far again as the trash does.
func (k *kept) unripe() uint64 {
	if k.trashAtHorizon().Items == 0 {
		return k.horizon.Number + 1
	}
	floor := k.trash.Floor.ID.Version
	return floor - min(floor, (k.horizon.Number-floor)/2)
}

// after returns the row for the next collection. A generation's size includes
// the younger one that is made with it, since a trace of the older takes in both.
// A generation whose compaction is unfinished is due again at once.
func (s *schedule) after(p *plan, compacted bool, version uint64) *catalog.Schedule {
	survivors := &catalog.Generation{From: s.from, Size: p.remaining}
	if !compacted {
		survivors.WrittenSince = p.remaining
	}
	s.next.Generations = append(s.next.Generations, survivors)
	if s.unripe > s.from && p.unripe > 0 && p.unripe <= p.remaining/2 {
		s.next.Generations = append(s.next.Generations, &catalog.Generation{From: s.unripe, Size: p.unripe})
	}
	s.next.Ended = version
	return s.next
}

// writtenBetween returns the bytes of the tree that checkpoints and external subtrees wrote in a span of versions.
func writtenBetween(b catalog.Catalog, first, last uint64) (bytes uint64, err error) {
	for pack, err := range catalog.Packs.Scan(b, catalog.Ascending(first)) {
		id, _ := block.ParsePackID(pack.Key)
		if err != nil || id.Number > last {
			return bytes, err
		}
		if id.Kind != block.Catalog && pack.Value.GetOldest() == 0 {
			bytes += pack.Value.GetSize()
		}
	}
	return bytes, nil
}

// keepUp raises the rate with that at which checkpoints have been written since the last collection.
// At a fixed rate, each collection under heavy load would take longer than the one before.
func (c *collection) keepUp(horizon *commitlog.Checkpoint) error {
	// A byte that survives is traced and copied more than once.
	const workPerByte = 5
	last := c.horizon
	if c.DryRun || last != nil && horizon.TimeMs <= last.TimeMs {
		return nil
	}
	if c.horizon = horizon; last == nil {
		return nil
	}
	written, err := writtenBetween(c.catalog, last.Number+1, horizon.Number)
	needed := workPerByte * float64(written) * 1000 / float64(horizon.TimeMs-last.TimeMs)
	c.bytes.SetLimit(rate.Limit(max(float64(c.cfg.Rate), needed)))
	return err
}
