package gc

import (
	"cmp"
	"context"
	"hash/fnv"
	"time"

	"golang.org/x/time/rate"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/counts"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// idleCommits is how many commits may follow a collection before they are worth
// one of their own. Without it, each collection's commits would call for the next.
const idleCommits = 16

// fingerprint changes when what is kept does, but not when a checkpoint merely records the collector's own commits.
func (k *kept) fingerprint() uint64 {
	var b []byte
	add := func(numbers ...uint64) {
		for _, n := range numbers {
			b = codec.AppendUint(b, n)
		}
	}
	add(k.horizon.Root.Changed, k.horizon.Trash.End.Earlier.Items, k.horizon.Trash.Discarded.Items)
	add(k.trash.Floor.Earlier.Items, k.trash.Discarded.Items)
	for _, held := range k.tails {
		add(held.checkpoint.Number, held.last)
	}
	for _, v := range k.named {
		add(v.Base, v.Number)
	}
	hash := fnv.New64a()
	hash.Write(b)
	return hash.Sum64()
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

// due reports whether a routine collection has anything to gain.
func (c *collection) due(ctx context.Context, limit uint64) (bool, error) {
	if c.trashOverdue(c.nowMs()) >= 0 {
		return true, nil
	}
	if leases, _, err := c.overdue(""); err != nil || len(leases) > 0 {
		return true, err
	}
	last, err := c.lastSchedule()
	if err != nil {
		return false, err
	}
	row, err := c.storedCounts()
	if err != nil {
		return false, err
	}
	collected := last.GetHorizon() > 0
	uncounted := row.GetPacksJudged() == 0 && (collected || row != nil)
	mustAudit := row.GetAuditFailure() == "" && (auditing(row) || row.GetSearchDue() && c.auditIsDue(row))
	if last.GetUnfinished() || !c.cfg.Full() && (uncounted || mustAudit) {
		return true, nil
	}
	_, next, err := c.nextHorizon(limit)
	if err != nil {
		return false, err
	}
	k, err := c.keptFrom(next)
	if err != nil {
		return false, err
	}
	if k.changedSince(last) || next.Number > last.GetEnded()+idleCommits || collected && k.fingerprint() != last.GetFingerprint() {
		return true, nil
	}
	if err := k.readLeases(c.catalog.Reader.Source); err != nil {
		return false, err
	}
	table, err := counts.Open(c.tableSource(ctx), cmp.Or(row, new(catalog.Counts)))
	if err != nil {
		return false, err
	}
	return c.hasUnjudged(ctx, k, table, last.GetHorizon()+1)
}

// nextSchedule returns the row that a collection leaves for the next.
func (c *collection) nextSchedule(k *kept, last *catalog.Schedule) *catalog.Schedule {
	next := &catalog.Schedule{
		Horizon: k.horizon.Number, CatalogSince: k.horizon.CatalogSince, Ended: c.writeLease.version(),
		PackCursor: c.packCursor, Fingerprint: k.fingerprint(), Unfinished: c.unfinished || c.behind,
		Discards: k.horizon.Trash.Discarded.Items, DiscardedBy: c.discardedBy, BytesUntil: c.bytesUntil,
	}
	if c.behind {
		next.BehindSinceMs = cmp.Or(last.GetBehindSinceMs(), c.nowMs())
	}
	return next
}

// timer returns a function that reports whether so much time has passed.
func (c *collection) timer(allowed time.Duration) (timeIsUp func() bool) {
	began := c.cfg.Now()
	return func() bool { return c.cfg.Now().Sub(began) > allowed }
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
