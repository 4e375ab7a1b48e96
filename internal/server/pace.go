package server

import (
	"context"
	"runtime"
	"sync"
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
	// A read index costs as much as tens of requests. So those are spaced by a millisecond, and frames by half of one,
	// for each gatherPer requests under way. Fewer clients than that would be slowed by more than they gain.
	gatherPer  = 128
	mostGather = 4 * time.Millisecond
	// mostCores is about all that one server can keep busy.
	mostCores = 12
	// paceEvery is how often the rate is taken.
	paceEvery = 250 * time.Millisecond
)

// pacer sets the gap from the rate of requests. It does not look at latency, which the gap itself adds to.
type pacer struct {
	requests    atomic.Int64
	gap, gather atomic.Int64

	mu   sync.Mutex
	open map[*atomic.Int32]bool // For each session, this has the count of its requests under way.
}

// watch counts a session's requests under way, until it has ended.
func (p *pacer) watch(open *atomic.Int32) (ended func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.open == nil {
		p.open = map[*atomic.Int32]bool{}
	}
	p.open[open] = true
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.open, open)
	}
}

func (p *pacer) count() (sessions, underWay int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for open := range p.open {
		underWay += int(open.Load())
	}
	return len(p.open), underWay
}

// gatherFor is the least time between two requests for the read index.
func (p *pacer) gatherFor() time.Duration { return time.Duration(p.gather.Load()) }

func (p *pacer) pace() time.Duration { return time.Duration(p.gap.Load()) }

// pollGap is the time between two looks at the sockets.
func (p *pacer) pollGap() time.Duration { return min(p.pace(), time.Millisecond) }

func (p *pacer) run(ctx context.Context) {
	ticker := time.NewTicker(paceEvery)
	defer ticker.Stop()
	for last := time.Now(); ; {
		select {
		case <-ticker.C:
			now, cores := time.Now(), float64(usefulCores())
			rate := float64(p.requests.Swap(0)) / now.Sub(last).Seconds()
			sessions, underWay := p.count()
			gather := min(time.Duration(underWay/gatherPer)*time.Millisecond, mostGather)
			p.gather.Store(int64(gather))
			p.gap.Store(int64(max(paceAt(rate/cores, float64(sessions)/cores), (gather / 2).Truncate(time.Millisecond))))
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
	return min(gap, enough).Truncate(time.Millisecond)
}
