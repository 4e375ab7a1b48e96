package commit

// A commit's two copies race, and the first to be stored lets it be published. The other is then owed:
//
//	sealed ─▶ first copy ─▶ swing ─▶ answers
//	       └────────────────────▶ second copy ─▶ a checkpoint may pass it
//
// Invariants:
//   - Every commit up to an announced checkpoint has had both its copies. So a new committer, and a recovery, need look
//     only at the tail.
//   - Nothing here comes before an epoch's first commit, and the work outlasts the epoch. Otherwise two committers that
//     depose each other would each start it again, and never commit.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/base/planted"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/base/uplink"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/segment"
)

const (
	// maxDoubledBytes is the largest commit that has a key put twice at once: see journal/three-puts.md.
	maxDoubledBytes = 256 << 10
	// crowded is how many writes must wait for a commit for both its keys to be: see journal/where-a-commit-waits.md.
	crowded = 32
	// slowAfter is how long a copy may be owed before commits come more slowly.
	slowAfter = commitlog.SecondCopyDue / 2
	// copyPause is the time between tries at copies that the store has refused.
	copyPause = 250 * time.Millisecond
	// reportCopyAfter is how long a checkpoint waits for a copy before an operator is told.
	reportCopyAfter = time.Minute
)

// owedCopy is work that some commits need before they have both their copies.
type owedCopy struct {
	number uint64    // This is the first of those commits.
	since  time.Time // This is when its first copy was stored. It is zero if an earlier committer did that.
	done   chan struct{}
}

// owedCopies is what a Committer owes.
type owedCopies struct {
	lifetime context.Context // It is that of Run.
	tasks    sync.WaitGroup
	known    uint64 // Each published commit up to this one has both copies, or is in all. One epoch uses it at a time.

	mu  sync.Mutex
	all []*owedCopy // The oldest is first.
}

// begin prepares for a Run. Its end is to be called once ctx has ended.
func (o *owedCopies) begin(ctx context.Context) (end func()) {
	o.lifetime, o.known = ctx, 0
	return o.tasks.Wait
}

// owe repeats pay, in the background, until that succeeds.
func (o *owedCopies) owe(number uint64, since time.Time, pay func(context.Context) error) {
	owed := &owedCopy{number, since, make(chan struct{})}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.all = append(o.all, owed)
	o.tasks.Go(func() {
		for o.lifetime.Err() == nil {
			if err := pay(o.lifetime); err == nil {
				break
			}
			retry.Sleep(o.lifetime, copyPause)
		}
		o.mu.Lock()
		defer o.mu.Unlock()
		o.all = slices.DeleteFunc(o.all, func(other *owedCopy) bool { return other == owed })
		close(owed.done)
	})
}

// oldest returns the oldest that passes a test, or nil.
func (o *owedCopies) oldest(test func(*owedCopy) bool) *owedCopy {
	o.mu.Lock()
	defer o.mu.Unlock()
	if i := slices.IndexFunc(o.all, test); i >= 0 {
		return o.all[i]
	}
	return nil
}

// AwaitCopies returns once this committer owes no copy of any commit up to a version.
func (c *Committer) AwaitCopies(ctx context.Context, version uint64) error {
	for ctx.Err() == nil {
		owed := c.owed.oldest(func(owed *owedCopy) bool { return owed.number <= version })
		if owed == nil {
			break
		}
		select {
		case <-owed.done:
		case <-time.After(reportCopyAfter):
			c.checkpointFailed(fmt.Errorf("the store does not take the second copy of commit %d", owed.number))
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// copiesPause returns how much longer the next commit must wait because second copies have fallen behind.
// The time between commits doubles for as long as one copy stays owed.
func (seq *sequencer) copiesPause() time.Duration {
	owed := seq.owed.oldest(func(owed *owedCopy) bool { return !owed.since.IsZero() })
	if owed == nil || seq.lastCommit.IsZero() {
		return 0
	}
	return min(seq.lastCommit.Sub(owed.since)-slowAfter, maxPause) - time.Since(seq.lastCommit)
}

// inheritCopies sees to the commits of the tail that other committers have made.
func (seq *sequencer) inheritCopies(head *commitlog.State) {
	ids := commitlog.IDsOf(head.Since(max(head.Checkpoint.Number, seq.owed.known)))
	seq.owed.known = seq.root.Stored()
	// Those that the register carries are left to inheritBacklog.
	ids = slices.DeleteFunc(ids, func(id commitlog.ID) bool { return id.Number > seq.root.Stored() })
	if len(ids) > 0 {
		c := seq.Committer // The work outlasts the epoch, and must not hold on to it.
		c.owed.owe(ids[0].Number, time.Time{}, func(ctx context.Context) error { return c.completeTail(ctx, ids) })
	}
}

// completeTail completes the copies of those of some commits that no announced checkpoint has passed, and gives up once
// one passes another. Its maker has seen to that commit, which may now be collected, and would be looked for in vain.
func (c *Committer) completeTail(ctx context.Context, ids []commitlog.ID) error {
	s, err := c.cfg.Replica.AtLeast(ctx, 0)
	if err != nil {
		return err
	}
	first := slices.IndexFunc(ids, func(id commitlog.ID) bool { return id.Number > s.Checkpoint.Number })
	if first < 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.owed.tasks.Go(func() {
		defer cancel()
		for s.Checkpoint.Number < ids[first].Number {
			s, err = c.cfg.Replica.AtLeast(ctx, s.Number+1)
			if err != nil {
				return
			}
		}
	})
	return c.cfg.Log.CompleteCopies(ctx, ids[first:])
}

// doubledKeys returns how many of a commit's two keys are put twice at once. Each further PUT in the race shortens the
// wait of all the commit's writes, so it is made where it costs few bytes, and few PUTs for each write.
func doubledKeys(bytes, writes int) int {
	switch {
	case bytes > maxDoubledBytes:
		return 0
	case writes < crowded:
		return 1
	}
	return 2
}

// raceCopies returns once either copy of a commit, or of a segment, is stored. It owes the other from then on.
// So many of the keys are doubled.
func (c *Committer) raceCopies(ctx context.Context, id segment.ID, pack []byte, doubled int) error {
	if planted.On(planted.StoreNothing) {
		return nil
	}
	type result struct {
		key string
		err error
	}
	keys := id.Copies(c.cfg.Log.BlockStore.Layout)
	results := make(chan result, len(keys))
	for i, key := range keys {
		ctx := ctx
		if i < doubled {
			ctx = objstore.HedgeAtOnce(ctx)
		}
		c.owed.tasks.Go(func() { results <- result{key, c.putWhileMoving(ctx, key, pack)} })
	}
	first := <-results
	if first.err != nil {
		second := <-results
		if second.err != nil {
			return first.err
		}
		results <- first
	}
	var loser *result
	c.owed.owe(id.First.Number, time.Now(), func(ctx context.Context) error {
		if loser == nil {
			loser = new(<-results)
			return loser.err
		}
		return c.putWhileMoving(ctx, loser.key, pack)
	})
	return nil
}

// putWhileMoving stores an object that somebody waits for. It gives up if the store takes none for StoreTimeout.
func (c *Committer) putWhileMoving(ctx context.Context, key string, data []byte) error {
	blocks := c.cfg.Log.BlockStore
	ctx, cancel := blocks.Link.WhileMoving(ctx, uplink.Urgent, c.cfg.StoreTimeout)
	defer cancel()
	err := blocks.Store.Put(ctx, key, data)
	if errors.Is(err, context.Canceled) && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
