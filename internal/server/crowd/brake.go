package crowd

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
)

// Tokens take turns in a server's queues, but one of them can still fill the processors with commits and their replay,
// for which every user's reads wait. So a token that makes nearly all the requests is read more slowly while others
// suffer. A token that is alone is never slowed, and neither is one that makes under stormRate requests a second.
const (
	stormRate  = 1000 // This is for each core. A storm may be slowed to half of it.
	stormShare = 4    // A storm is over this many times all the other tokens' requests.
	brakeEvery = 50 * time.Millisecond
	// Others are taken to suffer while a read waits this long for the newest version.
	sufferAt = 20 * time.Millisecond
	// othersMemory is how long after its last request another token counts as present.
	othersMemory = 2 * time.Second
	stormMemory  = time.Second // A storm is over once it has paused for so long.
	// The storm's rate is multiplied by one of these each time.
	slower, faster = 0.75, 1.02
)

// Meter is what a Brake knows of one token. Its zero value is ready for use.
type Meter struct {
	requests atomic.Int64 // So many have begun since the last look.
	interval atomic.Int64 // This is the least time between requests, on average, or 0.

	mu   sync.Mutex
	free time.Time // The requests so far have used up the time until then.
}

// Brake slows down the token that makes a storm.
type Brake struct {
	storm atomic.Pointer[Meter] // It is nil unless other tokens are present too.

	mu     sync.Mutex
	active []*Meter // These have made requests since the last look.
}

// Count notes that a session has begun some requests, and returns how long it must wait before it begins more.
func (b *Brake) Count(m *Meter, requests int) time.Duration {
	if requests == 0 {
		return 0
	}
	if m.requests.Add(int64(requests)) == int64(requests) {
		b.mu.Lock()
		b.active = append(b.active, m)
		b.mu.Unlock()
	}
	interval := time.Duration(m.interval.Load())
	if interval == 0 {
		return 0
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	wait := max(0, time.Until(m.free)) + time.Duration(requests)*interval
	m.free = time.Now().Add(wait)
	return wait
}

// Slowed reports whether the token's requests are being held back.
func (m *Meter) Slowed() bool { return m.interval.Load() != 0 }

// Bystander reports whether another token than this one makes a storm.
func (b *Brake) Bystander(m *Meter) bool {
	storm := b.storm.Load()
	return storm != nil && storm != m
}

// busiest returns the token that has made the most requests since the last call, their number, and that of the rest.
func (b *Brake) busiest() (top *Meter, most, rest int64) {
	b.mu.Lock()
	active := b.active
	b.active = nil
	b.mu.Unlock()
	for _, m := range active {
		n := m.requests.Swap(0)
		rest += min(n, most)
		if n > most {
			top, most = m, n
		}
	}
	return top, most, rest
}

// RunBrake works the brake until ctx ends. Read must wait as a linearizable read does,
// and distance is how much of that no load can explain.
func (c *Crowd) RunBrake(ctx context.Context, read func(context.Context), distance func() time.Duration) {
	b, least := &c.Brake, float64(stormRate*c.Cores)
	var others, stormed time.Time // These are when there were last requests of several tokens, and last a storm.
	var wait time.Duration
	var rate, limit float64 // These are the storm's, in requests a second. A limit of 0 is none.
	for last := time.Now(); retry.Sleep(ctx, brakeEvery); {
		top, most, rest := b.busiest()
		topRate, restRate := float64(most)/time.Since(last).Seconds(), float64(rest)/time.Since(last).Seconds()
		last = time.Now()
		if rest > 0 {
			others = last
		}
		storm := b.storm.Load()
		dominates := most > stormShare*rest && time.Since(others) < othersMemory
		if dominates && (storm == nil && topRate > least || storm == top && topRate > least/4) {
			storm, stormed, rate = top, last, topRate
			b.storm.Store(storm)
		}
		if storm == nil {
			continue
		}
		if time.Since(stormed) > stormMemory {
			storm.interval.Store(0)
			b.storm.Store(nil)
			wait, limit = 0, 0
			continue
		}

		probe, cancel := context.WithTimeout(ctx, distance()+3*sufferAt)
		read(probe)
		cancel()
		wait = (wait + time.Since(last) - distance()) / 2
		limit *= faster
		if wait > sufferAt {
			limit = max(least/2, 2*stormShare*restRate, min(rate, cmp.Or(limit, rate))*slower)
		} else if limit > 4*rate {
			limit = 0
		}
		var interval float64
		if limit > 0 {
			interval = float64(time.Second) / limit
		}
		storm.interval.Store(int64(interval))
	}
}
