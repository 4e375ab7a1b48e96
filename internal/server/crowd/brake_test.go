package crowd

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
)

// The model is a server that gets through 10,000 requests a second, in the order in which they have begun.
func TestTheBrake(t *testing.T) {
	const each, span = 100 * time.Microsecond, 20 * time.Second
	for _, c := range []struct {
		name          string
		first, second int           // These are the requests that two tokens offer every 2 ms.
		distance      time.Duration // Every read takes this much longer.
		least, most   int           // These bound the first token's requests a second.
		wait          time.Duration // This bounds the backlog after the first seconds, unless it is 0.
	}{
		{"a token that is alone", 60, 0, 0, 29_000, 31_000, 0},
		{"two that are alike", 60, 40, 0, 29_000, 31_000, 0},
		{"a load that is borne", 18, 1, 0, 8900, 9100, sufferAt},
		{"a storm", 60, 1, 0, 5000, 10_000, 5 * sufferAt},
		{"a slow register", 18, 1, time.Second, 8900, 9100, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), span)
			defer cancel()
			cr, start := Crowd{Cores: 1}, time.Now()
			var mu sync.Mutex
			var idle time.Time
			var worst time.Duration
			add := func(requests int) time.Duration {
				mu.Lock()
				defer mu.Unlock()
				backlog := max(0, time.Until(idle))
				idle = time.Now().Add(backlog + time.Duration(requests)*each)
				if time.Since(start) > span/4 {
					worst = max(worst, backlog)
				}
				return backlog
			}
			offer := func(requests int) (sent int) {
				var m Meter
				for ; ctx.Err() == nil; sent += requests {
					add(requests)
					retry.Sleep(ctx, max(2*time.Millisecond, cr.Brake.Count(&m, requests)))
				}
				return sent
			}
			var all sync.WaitGroup
			read := func(ctx context.Context) { retry.Sleep(ctx, c.distance+add(0)) }
			all.Go(func() { cr.RunBrake(ctx, read, func() time.Duration { return c.distance }) })
			all.Go(func() { offer(c.second) })
			rate := offer(c.first) / int(span/time.Second)
			all.Wait()
			if rate < c.least || rate > c.most || c.wait > 0 && worst > c.wait {
				t.Errorf("%s: %d requests a second, and a backlog of up to %v", c.name, rate, worst)
			}
			t.Log(c.name, rate, worst)
		})
	}
}
