package commit

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
)

// A write may name earlier ones of its client that it must follow: see api.Write.After. A mount uses that to keep
// "mv out final" or "touch done" behind the finish of a file, without waiting for that finish's answer.

const (
	afterTimeout = time.Second
	// afterRecheck is for a write that follows one which its client gives up, and which so is never answered.
	afterRecheck = 250 * time.Millisecond
	// maxRounds is the longest chain of writes that follow each other in one commit.
	maxRounds = 4
)

// fillInOrder applies the requests that follow no other, then those that follow only these, and so on.
// Each kind is done side by side.
func (b *batch) fillInOrder(requests []*pending) {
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

// isEarly reports whether a write that p must follow has no outcome yet, and notes the last such in p.
func (b *batch) isEarly(p *pending) bool {
	if len(p.after) == 0 {
		return false
	}
	settled := b.sequencer.replyCache.Settled(p.who, p.id.client)
	for _, sequence := range slices.Backward(p.after) {
		if sequence < p.awaited || settled.Has(sequence) {
			continue
		}
		if q := b.taken[writeID{p.id.client, sequence}]; q != nil && q.who == p.who && q.settledIn == b.commit {
			continue
		}
		p.leader = sequence
		known, _ := b.sequencer.replyCache.Recall(p.who, p.GetWrite())
		return !known.GetStale() && known.GetVersion() == 0 // A repeat needs only its answer.
	}
	return false
}

// parkEarly sets requests aside. What they follow may be on its way, or parked, or lost.
func (b *batch) parkEarly(requests []*pending) {
	now := time.Now()
	for _, p := range requests {
		if p.earlySince.IsZero() {
			p.earlySince = now
		}
		if now.Sub(p.earlySince) >= afterTimeout {
			p.fail(api.Errorf(api.Code_UNAVAILABLE, "", "a write that this one must follow has not been committed yet"))
		} else {
			b.sequencer.parkForLeader(b.ctx, p)
		}
	}
}

// followers holds requests until the write that they follow is answered. One late finish holds up all its mount's
// writes, so there may be tens of thousands. In the queue they would fill every batch, and keep those finishes out.
type followers struct {
	mu sync.Mutex
	of map[writeID]*following
}

// following is the requests that wait for one write.
type following struct {
	requests []*pending
	wake     context.CancelFunc
}

func (seq *sequencer) parkForLeader(ctx context.Context, p *pending) {
	seq.Parked.Add(1)
	f, leader := &seq.followers, writeID{p.id.client, p.leader}
	f.mu.Lock()
	defer f.mu.Unlock()
	if group := f.of[leader]; group != nil {
		group.requests = append(group.requests, p)
		return
	}
	ctx, wake := context.WithTimeout(ctx, afterRecheck)
	group := &following{requests: []*pending{p}, wake: wake}
	f.of[leader] = group
	seq.tasks.Go(func() {
		<-ctx.Done()
		f.mu.Lock()
		delete(f.of, leader)
		f.mu.Unlock()
		seq.queue.giveBack(group.requests...)
	})
}

// wake sends those that follow some requests back to the queue.
func (f *followers) wake(answered []*pending) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.of) == 0 {
		return
	}
	for _, p := range answered {
		if group := f.of[p.id]; group != nil {
			group.wake()
		}
	}
}
