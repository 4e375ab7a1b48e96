package peer

// Every write waits for the committer's PUT, so a slow path from that one server to the store slows the whole cluster.
// The others make almost no PUTs that it could compare its own with. So when a commit is late, the committer has every
// member time the same small requests at the same moment, and gives the lead to one that is much faster.
// If the store is slow for all, none is, and nothing moves. See journal/slow-store-path.md.

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
)

const (
	// A commit that has waited for lateCommit starts a comparison.
	lateCommit, lateCommitCheck = 200 * time.Millisecond, 100 * time.Millisecond
	// TouchLimit is the time of a member that the store has not answered by then.
	TouchLimit = 1500 * time.Millisecond
	// The committer is slow if it takes slowPathFactor times as long as another member, and slowPathBy longer.
	slowPathFactor, slowPathBy = 4, 100 * time.Millisecond
	// It must be slow in every comparison for slowPathFor, and in slowPathRounds at least.
	slowPathFor, slowPathRounds = 2 * time.Second, 3
	// comparePause follows each run of comparisons.
	comparePause = 2 * time.Second
)

// PathJudge decides when a committer gives way for its path to the store.
type PathJudge struct {
	Self    string
	Waiting func() time.Duration                // The oldest unpublished commit has waited so long.
	Heirs   func(context.Context) []string      // These could take the lead.
	Touch   func(context.Context, string) error // It returns once the store has answered a member.
	Timed   func(own time.Duration)
	GiveWay func(ctx context.Context, heir, why string)
}

// Run judges until ctx ends.
func (j PathJudge) Run(ctx context.Context) {
	for retry.Sleep(ctx, lateCommitCheck) {
		if j.Waiting() < lateCommit {
			continue
		}
		if heir, why := j.findFaster(ctx); heir != "" {
			j.GiveWay(ctx, heir, why)
		}
		retry.Sleep(ctx, comparePause)
	}
}

// findFaster returns a member that should commit in this one's place, and why. Otherwise it returns nothing.
func (j PathJudge) findFaster(ctx context.Context) (heir, why string) {
	heirs := j.Heirs(ctx)
	for began, round := time.Now(), 1; ctx.Err() == nil; round++ {
		own, fastest, best := j.compare(ctx, heirs)
		j.Timed(own)
		if own < max(slowPathFactor*best, best+slowPathBy) {
			break
		}
		if round >= slowPathRounds && time.Since(began) >= slowPathFor {
			return fastest, fmt.Sprintf("its path to the store was slow: a small request took %v or more, and that of %s %v",
				own.Round(time.Millisecond), fastest, best.Round(time.Millisecond))
		}
	}
	return "", ""
}

// compare times this server and the others at once. Their times include the call to them, so a committer that is
// merely short of processors finds them as slow as itself.
func (j PathJudge) compare(ctx context.Context, others []string) (own time.Duration, fastest string, best time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, TouchLimit)
	defer cancel()
	began := time.Now()
	timeOf := func(address string) time.Duration {
		if j.Touch(ctx, address) != nil {
			return TouchLimit
		}
		return time.Since(began)
	}
	times := make([]time.Duration, len(others))
	var calls sync.WaitGroup
	for i, address := range others {
		calls.Go(func() { times[i] = timeOf(address) })
	}
	own = timeOf(j.Self)
	calls.Wait()
	best = TouchLimit
	for i, took := range times {
		if took < best {
			fastest, best = others[i], took
		}
	}
	return own, fastest, best
}
