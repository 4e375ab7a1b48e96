package commit

// On a cold tree nearly every write would be tried in one batch, parked, and tried again in the next. All of a batch would then
// go to the disk at once, and the loop would wait behind them for a core. So while writes keep needing blocks, each is looked up as it
// arrives, and queued afterwards. To the rest of the committer that is only a delay on the network. See journal/cold-trees.md.

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// A write that has needed a block earns this many lookups for later ones.
	lookupsPerMiss = 8
	// Credit is spent only above leastCredit, so that a few misses start nothing. It stops growing at mostCredit.
	leastCredit, mostCredit = 512, 4096
	// These bound what waits outside the queue. Any other write is queued at once.
	maxAhead, maxAheadSize = 2048, 16 << 10
	aheadTimeout           = time.Second
)

// lookAhead decides which writes are looked up before they queue.
type lookAhead struct {
	sequencer atomic.Pointer[sequencer] // It is nil between epochs.
	credit    atomic.Int64
	running   atomic.Int64
}

func (a *lookAhead) noteMiss() {
	if a.credit.Load() < mostCredit {
		a.credit.Add(lookupsPerMiss)
	}
}

// start reports whether it has taken p. If so it queues p later.
func (a *lookAhead) start(p *pending) bool {
	seq := a.sequencer.Load()
	if a.credit.Load() <= leastCredit || seq == nil || !p.plan.OneStep || p.size > maxAheadSize || a.running.Load() >= maxAhead {
		return false
	}
	a.credit.Add(-1)
	a.running.Add(1)
	go func() {
		defer a.running.Add(-1)
		ctx, cancel := context.WithTimeout(seq.cfg.Log.BlockStore.Lifetime(), aheadTimeout)
		defer cancel()
		if seq.lookUp(ctx, p) {
			a.noteMiss()
		}
		seq.enqueue(p)
	}()
	return true
}
