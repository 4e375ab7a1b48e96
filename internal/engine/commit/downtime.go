package commit

import (
	"context"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// A write lease or a pin is renewed by a commit, so it must not run while nobody can commit. The log cannot tell
// such a time from one in which nobody wanted to. The committer can, and adds it up in catalog.Downtime.
//
// Downtime is when writes wait and none is published, when a full tail refuses them, when this process stands still, and all the time between
// two epochs. The last of these may include idle time, which delays the end of a lease by no more than its term.
//
// Each commit adds what is known before any of its writes is applied. So a collector that judged by less
// finds the row changed.
//
// Nor does downtime count against the minute in which a move is a recent arrival. A move that waits through an outage
// is dated before it, and only the committer can know that until it has made one more commit.
const (
	downtimeTick = time.Second
	minDowntime  = 5 * time.Second // A shorter delay is not counted.
)

// downtime measures the time that the catalog does not count yet.
type downtime struct {
	mu      sync.Mutex
	upTo    time.Time // The time before this has been judged.
	pending time.Duration
	ended   time.Time // The pending time ended then.
}

// observe judges the time up to now. Working says that a write could have been committed just now.
func (d *downtime) observe(working bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now().Round(0) // The monotonic clock may stand still while the machine sleeps.
	if d.upTo.IsZero() {
		d.upTo = now
	}
	gap := now.Sub(d.upTo)
	if gap >= minDowntime {
		d.pending += gap
		d.ended = now
	}
	if gap >= minDowntime || working {
		d.upTo = now
	}
}

// add counts downtime that has just ended.
func (d *downtime) add(more time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.pending += more
	d.ended = time.Now().Round(0)
}

// unrecorded returns the pending downtime, and how long ago it ended.
func (d *downtime) unrecorded() (pending, ago time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.pending, max(time.Since(d.ended), 0)
}

// recorded takes off what the catalog now counts.
func (d *downtime) recorded(counted time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.pending -= counted
}

// measureDowntime runs for one epoch.
func (seq *sequencer) measureDowntime(ctx context.Context) {
	var before uint64
	for ok := true; ok; ok = retry.Sleep(ctx, downtimeTick) {
		published := max(seq.published.Load(), seq.root.Head.Number)
		idle := published == seq.head.Load().Number && seq.queue.idle()
		seq.downtime.observe(seq.cfg.tailHasRoom(seq.head.Load()) && (idle || published != before))
		before = published
	}
}

// recordDowntime adds to the catalog's count. If that cannot be read now, it is left to a later commit.
func (b *batch) recordDowntime() error {
	d := &b.sequencer.downtime
	d.observe(false)
	pending, ago := d.unrecorded()
	if pending == 0 {
		return nil
	}
	head := b.sequencer.head.Load()
	if !b.sequencer.cfg.tailHasRoom(head) && b.commit.Checkpoint.Number == head.Checkpoint.Number {
		return nil // A commit for this alone would take the tail beyond its bound.
	}
	total, err := b.draft.Catalog().Downtime()
	if err != nil {
		return nil //nolint:nilerr // The collector cannot read the row either, and so ends no lease.
	}
	last, err := b.draft.Catalog().LastOutage()
	if err != nil {
		return nil //nolint:nilerr // Nor can a guard read it, and so none passes.
	}
	d.recorded(pending)
	b.housekeeping = true
	total += catalog.Downtime(pending.Milliseconds())
	last = last.Then(catalog.Outage{EndMs: b.commit.TimeMs - ago.Milliseconds(), LengthMs: pending.Milliseconds()})
	return b.draft.Set(append(last.Rows(), total.Row())...)
}

// checkSettled is the part of a guard that goes by the time.
func (tx transaction) checkSettled(guard *api.Guard) error {
	if !guard.GetSettled() {
		return nil
	}
	from, err := tx.recentFromS(0)
	if err != nil {
		return err
	}
	return tx.tree.CheckSettled(guard.GetPath(), from)
}

// checkRecent is the part of a removal's look that goes by the time.
func (tx transaction) checkRecent(remove *api.Remove) error {
	recent := remove.GetLook().GetRecent()
	if recent == nil {
		return nil
	}
	arrived, err := tx.tree.LastArrival(remove.GetPath(), recent)
	if err != nil || arrived == 0 {
		return err
	}
	from, err := tx.recentFromS(recent.GetEarlierMs())
	if err != nil || arrived < from {
		return err
	}
	return api.Errorf(api.Code_BUSY, remove.GetPath(), "it has just been moved there; read it first, or wait for a minute")
}

// recentFromS returns the Unix time from which a move counts as a recent arrival, or did so some milliseconds ago.
func (tx transaction) recentFromS(agoMs uint64) (int64, error) {
	last, err := tx.draft.Catalog().LastOutage()
	return last.RecentFromMs(tx.commit.TimeMs-int64(min(agoMs, uint64(tx.commit.TimeMs)))) / 1000, err
}

// recentOutage returns the length of the last outage, if that has ended within the time for which outcomes are remembered.
// No client could ask for one meanwhile, so it does not count towards their age.
func (seq *sequencer) recentOutage(head *commitlog.State) time.Duration {
	last, err := catalog.Open(seq.cfg.Log.BlockStore.Resident(), head.Catalog).LastOutage()
	if err != nil { // Its rows are not worth waiting for. The cache keeps within its bytes all the same.
		return time.Duration(head.TimeMs) * time.Millisecond
	}
	if head.TimeMs-last.EndMs > seq.cfg.Memory.Milliseconds() {
		return 0
	}
	return time.Duration(last.LengthMs) * time.Millisecond
}
