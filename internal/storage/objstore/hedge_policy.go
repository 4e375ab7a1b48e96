package objstore

import (
	"math"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A typical store. These give the first delay, and how it grows within a
	// size class; what is observed corrects them.
	typicalLatency        = 40 * time.Millisecond
	typicalBytesPerSecond = 100 << 20

	// learningRate moves an estimate tenfold within a few hundred requests.
	learningRate = 0.04
	maxDelay     = 10 * time.Second
	// maxTokens is the largest burst of repeats that savings can pay for.
	maxTokens = 64

	unknownSize = -1 // of a Get to the end of an object
	sizeClasses = 6
)

// A hedgePolicy decides when a request of one verb is repeated, and whether it may be.
//
// It tracks a latency quantile q without keeping samples: the delay grows by
// a step of q when a request outlasts it, and shrinks by a step of 1-q when
// not, which balances where a share q of requests finish in time. A histogram
// would need the latencies of attempts that we never wait for.
type hedgePolicy struct {
	quantile float64
	budget   float64
	minDelay time.Duration
	refusing atomic.Bool // The store has asked for less, and no request has succeeded since.

	mu     sync.Mutex
	tokens float64
	scale  [sizeClasses]float64 // the delay, as a multiple of the typical time
}

func newHedgePolicy(quantile, budget float64, minDelay time.Duration) *hedgePolicy {
	p := &hedgePolicy{quantile: quantile, budget: budget, minDelay: minDelay, tokens: maxTokens}
	for class := range p.scale {
		p.scale[class] = 1
	}
	return p
}

// begin credits the budget for a new request, and returns its delay.
func (p *hedgePolicy) begin(size int64) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.tokens = min(p.tokens+p.budget, maxTokens)
	return max(time.Duration(p.scale[sizeClass(size)]*typicalTime(size)), p.minDelay)
}

// observe learns whether a request outlasted its delay.
func (p *hedgePolicy) observe(size int64, late bool) {
	step := p.quantile - 1
	if late {
		step = p.quantile
	}
	typical := typicalTime(size)
	p.mu.Lock()
	defer p.mu.Unlock()
	scale := &p.scale[sizeClass(size)]
	*scale = min(max(*scale*math.Exp(learningRate*step), float64(p.minDelay)/typical), float64(maxDelay)/typical)
}

// spend reports whether the budget has room for a repeat, and takes it.
func (p *hedgePolicy) spend() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.tokens < 1 {
		return false
	}
	p.tokens--
	return true
}

// typicalTime is in nanoseconds.
func typicalTime(size int64) float64 {
	return float64(typicalLatency) + float64(max(size, 0))/typicalBytesPerSecond*float64(time.Second)
}

// sizeClass parts sizes at 256 KiB, 1 MiB, 4 MiB and 16 MiB. Unknown sizes have the last class.
func sizeClass(size int64) int {
	if size < 0 {
		return sizeClasses - 1
	}
	return min((bits.Len64(uint64(size)>>18)+1)/2, sizeClasses-2)
}
