package transfer

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// A proxy may take many chunks at once, and pass them all on side by side over a thin link. Then each seems to
// have stalled, and if all were sent again together, so they would again. So uploads that have stalled take turns.
// One waits for its turn only while others are being stored in theirs, so an outage does not make a queue.

// turnBytes may be sent again at once. At leastSpeed, they take about stallAfter.
const turnBytes = 2 << 20

// turns is the queue of uploads that have stalled.
type turns struct {
	bytes  *semaphore.Weighted
	stored atomic.Uint64 // This many have been stored in their turn.
}

// turn is the right to one attempt. The zero turn is for an attempt that goes without one.
type turn struct {
	of     *turns
	weight int64
}

// await also returns how much of the wait was spent while others were being stored.
func (q *turns) await(ctx context.Context, t Request) (_ turn, queued time.Duration) {
	weight := min(t.Size, turnBytes)
	for {
		began, stored := time.Now(), q.stored.Load()
		wait, cancel := context.WithTimeout(ctx, t.stall())
		err := q.bytes.Acquire(wait, weight)
		cancel()
		moving := q.stored.Load() != stored
		if moving {
			queued += time.Since(began)
		}
		if err == nil {
			return turn{q, weight}, queued
		}
		if !moving || ctx.Err() != nil {
			return turn{}, queued
		}
	}
}

func (t turn) end(stored bool) {
	if t.of == nil {
		return
	}
	if stored {
		t.of.stored.Add(1)
	}
	t.of.bytes.Release(t.weight)
}
