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
	easyRate = 2000 // requests a second for each core
	busyRate = 6000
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

func (p *pacer) run(ctx context.Context) {
	ticker := time.NewTicker(paceEvery)
	defer ticker.Stop()
	for last := time.Now(); ; {
		select {
		case <-ticker.C:
			now := time.Now()
			rate := float64(p.requests.Swap(0)) / now.Sub(last).Seconds() / float64(min(runtime.GOMAXPROCS(0), mostCores))
			p.gap.Store(int64(paceAt(rate)))
			last = now
		case <-ctx.Done():
			return
		}
	}
}

func paceAt(rate float64) time.Duration {
	busy := (rate - easyRate) / (busyRate - easyRate)
	return time.Duration(min(max(busy, 0), 1) * float64(api.MaxPace)).Truncate(time.Millisecond)
}
