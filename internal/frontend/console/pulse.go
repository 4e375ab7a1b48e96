package console

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/frontend/health"
)

const (
	minBeat = time.Second
	// maxBeat is the longest gap that a plot goes on after.
	maxBeat  = 30 * time.Second
	maxBeats = 150
)

// beat is what the whole cluster did between two surveys.
type beat struct {
	at          time.Time
	rates       map[string]float64 // of each counter, a second
	write, read histogram
}

// pulse is the last few minutes. It is fed by the visits of those who watch, as it has no token of its own.
type pulse struct {
	mu    sync.Mutex
	at    time.Time
	last  map[string]*api.ServerStatus
	beats []beat
}

// take adds a survey, and returns the beats so far.
func (p *pulse) take(now time.Time, servers []health.Server) []beat {
	p.mu.Lock()
	defer p.mu.Unlock()
	gap := now.Sub(p.at)
	if gap < minBeat {
		return slices.Clone(p.beats)
	}
	b, statuses := beat{at: now, rates: make(map[string]float64)}, make(map[string]*api.ServerStatus)
	for _, s := range servers {
		if s.Status != nil {
			statuses[s.Status.GetAddress()] = s.Status
		}
	}
	for address, after := range statuses {
		if before := p.last[address]; before != nil {
			b.add(before, after, gap)
		}
	}
	if p.beats = append(p.beats[max(len(p.beats)+1-maxBeats, 0):], b); gap > maxBeat {
		p.beats = nil
	}
	p.at, p.last = now, statuses
	return slices.Clone(p.beats)
}

func (b *beat) add(before, after *api.ServerStatus, gap time.Duration) {
	for name, total := range after.GetCounters() {
		b.rates[name] += rise(before.GetCounters()[name], total) / gap.Seconds()
	}
	b.write.add(before.GetWriteLatency(), after.GetWriteLatency())
	b.read.add(before.GetReadLatency(), after.GetReadLatency())
}

// rise takes a counter that has fallen for one whose server has restarted.
func rise(before, after uint64) float64 {
	if after < before {
		return float64(after)
	}
	return float64(after - before)
}

type histogram [len(api.LatencyBounds) + 1]float64

func (h *histogram) add(before, after *api.Latency) {
	if len(before.GetCounts()) == len(h) && len(after.GetCounts()) == len(h) { // another release may have other bounds
		for i := range h {
			h[i] += rise(before.GetCounts()[i], after.GetCounts()[i])
		}
	}
}

// quantile interpolates within a bucket, in milliseconds. Without samples it is NaN.
func (h histogram) quantile(q float64) float64 {
	rank, low := q*sum(h[:]), 0.0
	if rank == 0 {
		return math.NaN()
	}
	for i, bound := range api.LatencyBounds {
		high := bound.Seconds() * 1000
		if rank <= h[i] {
			return low + (high-low)*rank/h[i]
		}
		rank, low = rank-h[i], high
	}
	return low
}
