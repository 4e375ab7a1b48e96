//go:build unix

package frugal

import (
	"testing"
	"time"
)

// receiver uses a Spinner in simulated time.
type receiver struct {
	Spinner
	now, woke time.Time

	sleeps          int
	spinning, awake time.Duration // These are the sum of the spins, and the longest time between two sleeps.
}

func (r *receiver) receive(messages int, delay time.Duration) {
	r.sleeps, r.spinning = 0, 0
	for range messages {
		due := r.now.Add(delay)
		for r.now.Before(due) && r.Again(r.now) {
			r.now = r.now.Add(time.Microsecond)
			r.spinning += time.Microsecond
		}
		r.awake = max(r.awake, r.now.Sub(r.woke))
		if r.now.Before(due) {
			r.sleeps++
			r.now, r.woke = due, due
			r.Slept()
		}
		r.Found()
	}
}

func TestASpinnerSpinsOnlyWhileThatPays(t *testing.T) {
	const messages, soon, late = 10_000, 10 * time.Microsecond, time.Millisecond
	r := receiver{now: time.Unix(1, 0), woke: time.Unix(1, 0)}
	for range 2 {
		r.receive(messages, soon)
		if r.sleeps > messages/20 {
			t.Errorf("it slept for %d of %d messages that came soon", r.sleeps, messages)
		}
		r.receive(messages, late)
		if r.spinning > messages*time.Microsecond {
			t.Errorf("it spun for %v before %d messages that came late", r.spinning, messages)
		}
	}
	if r.awake > longestTurn+longestSpin {
		t.Errorf("it kept the processor for %v", r.awake)
	}
}
