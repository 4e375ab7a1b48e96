package register

import (
	"cmp"
	"context"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
)

// defaultTick suits machines that are a few milliseconds apart at most.
const defaultTick = 20 * time.Millisecond

// Every delay is a number of ticks. Elections count the ticks that a node has
// handled, not the time that has passed, so a starved process is slow to suspect others.
const (
	heartbeatTicks = 2
	// A follower that hears nothing for once to twice this long stands for election.
	electionTicks = 18
	// One that gets no other cue gives the leader up after this, which cuts off the random tail.
	silentTicks = electionTicks + 2
	// Followers that know the leader to be gone stand this far apart.
	staggerTicks = 3
	// The pause before asking again, whatever the question.
	retryTicks = 5
	// A read fails after this, for a leader may be heard and yet not hear.
	readTicks = 3 * electionTicks
	// A promise may wait for two writes to a slow disk.
	promiseTicks = 8 * electionTicks
	// One that no group can be formed without is waited for this long, while its node says that it is saving it.
	slowPromiseTicks = 100 * promiseTicks
	// A group with no leader for this long is replaced: its members may be unable to reach each other.
	deadlockTicks = 4 * electionTicks
	// How long a node that resigned leaves leadership to the others.
	resignedTicks = 250
)

// clock turns ticks into time.
type clock time.Duration

func newClock(tick time.Duration) clock { return clock(cmp.Or(tick, defaultTick)) }

func (c clock) ticks(n int) time.Duration { return time.Duration(c) * time.Duration(n) }

func (c clock) within(ctx context.Context, n int) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, c.ticks(n))
}

// sleep reports whether n ticks passed before ctx ended.
func (c clock) sleep(ctx context.Context, n int) bool {
	return retry.Sleep(ctx, c.ticks(n))
}
