package metrics

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
)

// sampleEvery is how many requests there are to each that is timed. The
// others pay for one random number, and touch no memory that cores share.
const sampleEvery = 16

// origin is before every Start, so that none is zero.
var origin = time.Now().Add(-time.Second)

// Start is when a request arrived, or zero if it is not in the sample.
type Start time.Duration

// Sample is called as a request arrives.
func Sample() Start {
	if rand.Uint32()%sampleEvery != 0 {
		return 0
	}
	return Start(time.Since(origin))
}

// Sampled reports whether the request is to be observed.
func (s Start) Sampled() bool { return s != 0 }

// Latency is a histogram. The zero value is ready, and it is safe for concurrent use.
type Latency struct {
	counts [len(api.LatencyBounds) + 1]atomic.Uint64
	sumUs  atomic.Uint64
}

// Observe is called as a sampled request is answered.
func (l *Latency) Observe(began Start) { l.add(time.Since(origin) - time.Duration(began)) }

func (l *Latency) add(took time.Duration) {
	bucket, _ := slices.BinarySearch(api.LatencyBounds[:], took)
	l.counts[bucket].Add(1)
	l.sumUs.Add(uint64(took.Microseconds()))
}

// Describe returns the histogram as it is now.
func (l *Latency) Describe() *api.Latency {
	described := &api.Latency{Counts: make([]uint64, len(l.counts)), SumUs: l.sumUs.Load()}
	for i := range l.counts {
		described.Counts[i] = l.counts[i].Load()
	}
	return described
}
