package commit

import (
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
)

// A write may name earlier ones of its client that it must follow: see api.Write.After. A mount uses that to keep
// "mv out final" or "touch done" behind the finish of a file, without waiting for that finish's answer.

const (
	afterTimeout = time.Second
	afterRecheck = 5 * time.Millisecond
)

// fillInOrder applies the requests that follow no other, and then those that do. Both kinds are done side by side.
func (b *batch) fillInOrder(requests []*pending) {
	var followers []*pending
	leaders := requests[:0]
	for _, p := range requests {
		if b.isEarly(p) {
			followers = append(followers, p)
		} else {
			leaders = append(leaders, p)
		}
	}
	b.fill(leaders)
	if len(followers) == 0 {
		return
	}
	b.remember()
	var due []*pending
	for _, p := range followers {
		if b.isEarly(p) {
			b.parkEarly(p)
		} else {
			due = append(due, p)
		}
	}
	b.fill(due)
}

// isEarly reports whether a write that p must follow has no outcome yet.
func (b *batch) isEarly(p *pending) bool {
	if !p.follows {
		return false
	}
	w := p.GetWrite()
	for _, sequence := range w.GetAfter() {
		if sequence >= w.GetAwaited() && !b.sequencer.replyCache.Settled(p.who, p.id.client, sequence) {
			known, _ := b.sequencer.replyCache.Recall(p.who, w)
			return !known.GetStale() && known.GetVersion() == 0 // A repeat needs only its answer.
		}
	}
	return false
}

// parkEarly sets p aside for a moment. What it follows may be on its way, or parked, or lost.
func (b *batch) parkEarly(p *pending) {
	if p.earlySince.IsZero() {
		p.earlySince = time.Now()
	}
	if time.Since(p.earlySince) > afterTimeout {
		p.fail(api.Errorf(api.Code_UNAVAILABLE, "", "a write that this one must follow has not been committed yet"))
		return
	}
	ctx := b.ctx
	b.sequencer.parkUntil(ctx, p, func() *api.Error {
		retry.Sleep(ctx, afterRecheck)
		return nil
	})
}
