package commit

// A request that arrives just after the loop has taken the queue would wait for the next commit, and then for the whole of
// that to be applied. Under load that takes half a cadence. So a batch goes back to the queue for what has come meanwhile:
//
//	one pass:      |──────── apply ────────|seal          |──────── apply ────────|seal
//	three passes:  |──── apply ────|───|─|seal            |──── apply ────|───|─|seal
//
// Commits are as far apart as before, but each holds nearly all that has arrived by its seal. The price is that a commit's
// time may be earlier than the arrival of one of its writes, by up to a cadence. See journal/where-a-commit-waits.md.

import (
	"time"

	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// maxPasses is how often a batch takes from the queue.
const maxPasses = 3

// fillFromQueue applies the queued requests. It goes back for small ones while the batch has room, and until a deadline.
func (b *batch) fillFromQueue(head *commitlog.State, deadline time.Time) {
	seq := b.sequencer
	ops, bytes := seq.cfg.MaxBatch, maxBatchBytes
	requests := seq.queue.take(ops)
	b.taken = make(map[writeID]*pending, len(requests))
	for pass := 1; len(requests) > 0; pass++ {
		for _, p := range requests {
			ops -= p.count
			bytes -= p.size
		}
		b.fillInOrder(seq.admit(head, requests))
		if pass == maxPasses || ops <= 0 || bytes <= 0 || !time.Now().Before(deadline) {
			return
		}
		requests = seq.queue.takeSmall(ops, bytes)
	}
}
