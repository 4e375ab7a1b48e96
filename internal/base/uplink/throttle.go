package uplink

// A store that throttles refuses PUTs at random, and commits are published in order. So if they go on at their usual
// cadence, each waits for the unluckiest retry before it, and writes are answered in bursts. Instead, each refusal
// spaces a lane's objects further apart, and time brings them together again. See journal/throttled-store.md.

import (
	"math"
	"time"
)

const (
	// Each refusal multiplies the spacing by spacingGrowth and adds spacingStep, up to maxSpacing.
	spacingGrowth, spacingStep, maxSpacing = 1.1, 2 * time.Millisecond, 250 * time.Millisecond
	// spacingMemory is the time in which the spacing falls to 1/e.
	spacingMemory = 4 * time.Second
	// A lane is throttled from this spacing on, which a stray refusal does not reach.
	throttledAt = 5 * time.Millisecond
)

// throttle is what a lane remembers of the store's requests to slow down.
type throttle struct {
	spacing time.Duration
	at      time.Time // The spacing is as of this time.
}

func (t throttle) now() time.Duration {
	return time.Duration(float64(t.spacing) * math.Exp(-float64(time.Since(t.at))/float64(spacingMemory)))
}

// Throttled says that the store has answered the attempt by asking for less. If it takes nothing at all, that is an
// outage, which says nothing about the rate that it will bear afterwards.
func (a Put) Throttled() {
	a.link.lock()
	defer a.link.mu.Unlock()
	n := &a.link.lanes[a.priority]
	if time.Since(n.lastDone) < memory {
		grown := time.Duration(float64(n.throttle.now())*spacingGrowth) + spacingStep
		n.throttle = throttle{min(grown, maxSpacing), time.Now()}
	}
}

// Spacing returns the time to leave between a lane's objects. It is 0 unless the store has been throttling the lane,
// and until it is 0 again no PUT of the lane should be hedged.
func (l *Link) Spacing(p Priority) time.Duration {
	l.lock()
	defer l.mu.Unlock()
	if spacing := l.lanes[p].throttle.now(); spacing >= throttledAt {
		return spacing
	}
	return 0
}
