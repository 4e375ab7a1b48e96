package retry

import (
	"math/rand/v2"
	"time"
)

// FirstBackoff is the ceiling of a zero Backoff's first pause.
const FirstBackoff = 5 * time.Millisecond

// Backoff yields pauses that double, each drawn from the upper half of its range.
type Backoff struct {
	Ceiling time.Duration // The last pause was at most this long.
}

// Next returns the next pause, which is no longer than most.
func (b *Backoff) Next(most time.Duration) time.Duration {
	b.Ceiling = min(max(2*b.Ceiling, FirstBackoff), most)
	return Jitter(b.Ceiling)
}

// Jitter returns a random pause between most and half of it.
func Jitter(most time.Duration) time.Duration { return most/2 + rand.N(most/2) }
