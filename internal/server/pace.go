package server

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
)

// A frame costs more CPU than the request in it, so a busy server has each
// session leave a gap between frames, in which its requests and answers gather.
// The gap grows from nothing at easyRate to api.MaxPace at busyRate.
const (
	easyRate = 2000 // These are requests a second for each core.
	busyRate = 6000
	// A few busy sessions fill their frames sooner, so the gap is no longer than it takes to keep them to frameRate.
	frameRate = 3000
	leastCap  = 2 * time.Millisecond
	// mostCores is about all that one server can keep busy.
	mostCores = 12
	// paceEvery is how often the rate is taken.
	paceEvery = 250 * time.Millisecond
)

// pacer sets the gap from the rate of requests. It does not look at latency, which the gap itself adds to.
type pacer struct {
	requests atomic.Int64
	gap      atomic.Int64
}

func (p *pacer) pace() time.Duration { return time.Duration(p.gap.Load()) }

// pollGap is the time between two looks at the sockets.
func (p *pacer) pollGap() time.Duration { return min(p.pace(), time.Millisecond) }

func (p *pacer) run(ctx context.Context, sessions *atomic.Int64) {
	ticker := time.NewTicker(paceEvery)
	defer ticker.Stop()
	for last := time.Now(); ; {
		select {
		case <-ticker.C:
			now, cores := time.Now(), float64(usefulCores())
			rate := float64(p.requests.Swap(0)) / now.Sub(last).Seconds()
			p.gap.Store(int64(paceAt(rate/cores, float64(sessions.Load())/cores)))
			last = now
		case <-ctx.Done():
			return
		}
	}
}

func usefulCores() int { return min(runtime.GOMAXPROCS(0), mostCores) }

// paceAt takes the requests a second, and the sessions, for each core.
func paceAt(rate, sessions float64) time.Duration {
	busy := (rate - easyRate) / (busyRate - easyRate)
	gap := time.Duration(min(max(busy, 0), 1) * float64(api.MaxPace))
	enough := time.Duration(sessions / frameRate * float64(time.Second))
	return min(gap, max(enough, leastCap)).Truncate(time.Millisecond)
}
