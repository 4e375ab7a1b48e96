package commit

import (
	"context"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

// A write lease or a pin is renewed by a commit, so it must not run while nobody can commit. The log cannot tell
// such a time from one in which nobody wanted to. The committer can, and adds it up in catalog.Downtime.
//
// Downtime is when writes wait and none is published, when this process stands still, and all the time between
// two epochs. The last of these may include idle time, which delays the end of a lease by no more than its term.
//
// Each commit adds what is known before any of its writes is applied. So a collector that judged by less
// finds the row changed.
const (
	downtimeTick = time.Second
	minDowntime  = 5 * time.Second // A shorter delay is not counted.
)

// downtime measures the time that the catalog does not count yet.
type downtime struct {
	mu      sync.Mutex
	upTo    time.Time // The time before this has been judged.
	pending time.Duration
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
	}
	if gap >= minDowntime || working {
		d.upTo = now
	}
}

// add changes the pending downtime, and returns it.
func (d *downtime) add(more time.Duration) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.pending += more
	return d.pending
}

// measureDowntime runs for one epoch.
func (seq *sequencer) measureDowntime(ctx context.Context) {
	var before uint64
	for ok := true; ok; ok = retry.Sleep(ctx, downtimeTick) {
		published := max(seq.published.Load(), seq.root.Head.Number)
		idle := published == seq.head.Load().Number && seq.queue.idle()
		seq.downtime.observe(idle || published != before)
		before = published
	}
}

// recordDowntime adds to the catalog's count. If that cannot be read now, it is left to a later commit.
func (b *batch) recordDowntime() error {
	d := &b.sequencer.downtime
	d.observe(false)
	pending := d.add(0)
	if pending == 0 {
		return nil
	}
	total, err := b.draft.Catalog().Downtime()
	if err != nil {
		return nil //nolint:nilerr // The collector cannot read the row either, and so ends no lease.
	}
	d.add(-pending)
	b.housekeeping = true
	return b.draft.Set((total + catalog.Downtime(pending.Milliseconds())).Row())
}
