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
	// maxRounds is the longest chain of writes that follow each other in one commit.
	maxRounds = 4
)

// fillInOrder applies the requests that follow no other, then those that follow only these, and so on.
// Each kind is done side by side.
func (b *batch) fillInOrder(requests []*pending) {
	b.taken = make(map[writeID]*pending, len(requests))
	for range maxRounds {
		var early []*pending
		due := requests[:0]
		for _, p := range requests {
			if b.isEarly(p) {
				early = append(early, p)
			} else {
				due = append(due, p)
			}
		}
		requests = early
		if len(due) == 0 {
			break
		}
		b.fill(due)
	}
	b.parkEarly(requests)
}

// isEarly reports whether a write that p must follow has no outcome yet.
func (b *batch) isEarly(p *pending) bool {
	if len(p.after) == 0 {
		return false
	}
	settled := b.sequencer.replyCache.Settled(p.who, p.id.client)
	for _, sequence := range p.after {
		if sequence < p.awaited || settled.Has(sequence) {
			continue
		}
		if q := b.taken[writeID{p.id.client, sequence}]; q != nil && q.who == p.who && q.settledIn == b.commit {
			continue
		}
		known, _ := b.sequencer.replyCache.Recall(p.who, p.GetWrite())
		return !known.GetStale() && known.GetVersion() == 0 // A repeat needs only its answer.
	}
	return false
}

// parkEarly sets requests aside for a moment. What they follow may be on its way, or parked, or lost.
// One late finish holds up all its mount's writes, so there may be thousands. They go back together.
func (b *batch) parkEarly(requests []*pending) {
	var early []*pending
	now := time.Now()
	for _, p := range requests {
		if p.earlySince.IsZero() {
			p.earlySince = now
		}
		if now.Sub(p.earlySince) > afterTimeout {
			p.fail(api.Errorf(api.Code_UNAVAILABLE, "", "a write that this one must follow has not been committed yet"))
		} else {
			early = append(early, p)
		}
	}
	if len(early) == 0 {
		return
	}
	ctx, seq := b.ctx, b.sequencer
	seq.Parked.Add(uint64(len(early)))
	seq.tasks.Go(func() {
		retry.Sleep(ctx, afterRecheck)
		seq.queue.giveBack(early...)
	})
}
