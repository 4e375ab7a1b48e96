package commit

// A reader who asks for a time must get what readers saw then, and not a commit that was waiting for the store.
// So a swing that is late says so in the root, which has room for one delay, and the next commit copies that to the catalog.

import (
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/core/catalog"
)

// minDelay is the least that is recorded, and the least time between two records.
const minDelay = time.Second

// unrecordedDelays has those that the catalog may lack.
type unrecordedDelays struct {
	mu     sync.Mutex
	list   []catalog.Delay
	urgent chan struct{} // It is signalled when the root no longer has them all.
}

func (u *unrecordedDelays) add(d catalog.Delay) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.list = append(u.list[max(0, len(u.list)-MaxUnpublished):], d)
	if len(u.list) > 1 {
		signal(u.urgent)
	}
}

// delayOf returns the delay for the root that publishes some flights now.
func (p *publisher) delayOf(flights []*flight) catalog.Delay {
	last := p.swungTo.Delay
	// A commit with no writes does not count, or on a slow store each record would cause another.
	first := slices.IndexFunc(flights, func(f *flight) bool { return len(f.answers) > 0 })
	if first < 0 {
		return last
	}
	f := flights[first]
	nowMs := min(p.cfg.Now().UnixMilli(), f.timeMs+time.Since(f.dated).Milliseconds()) // The clock may have jumped ahead.
	if nowMs-max(f.timeMs, last.UntilMs) < minDelay.Milliseconds() {
		return last
	}
	return catalog.Delay{First: f.id.Number, UntilMs: nowMs}
}

// recordDelays leaves them to a later commit if the catalog cannot be read now.
func (b *batch) recordDelays() error {
	u := &b.sequencer.delays
	u.mu.Lock()
	list := u.list
	u.list = nil
	u.mu.Unlock()
	if len(list) == 0 {
		return nil
	}
	rows, err := b.draft.Catalog().RecordDelays(list)
	if err != nil {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.list = append(list, u.list...)
		return nil //nolint:nilerr // No write needs these rows.
	}
	b.housekeeping = b.housekeeping || len(rows) > 0
	return b.draft.Set(rows...)
}
