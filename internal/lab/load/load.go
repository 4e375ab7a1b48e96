// Package load drives workers in an open loop and measures how they fare.
//
// Every worker has a fixed schedule, and waits for each answer before it sends
// again. An operation is timed from when it was due, so a stall is charged to
// every operation that it held up, and not only to the one that met it.
package load

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
)

const (
	// Limit is the latency beyond which an operation is late.
	Limit = 250 * time.Millisecond
	// Never is the latency charged to an operation that got no answer.
	Never = time.Minute
	// timeout is how long answers are awaited once the run has ended.
	timeout = 20 * time.Second
)

// Kind is what an operation does.
type Kind uint8

// The kinds of operation. All but Read are writes.
const (
	Read Kind = iota
	Create
	Rename
	Mkdir
	kinds
)

// Outcome is how an operation ended.
type Outcome uint8

// The outcomes of an operation.
const (
	Failed   Outcome = iota // unavailable, overloaded or unknown
	Answered                // a read, or a write that was refused
	Changed                 // a write that changed the tree
)

// Worker is one client with work to do.
type Worker interface {
	// Writes draws whether the next operation is a write.
	Writes() bool
	// Step sends one operation and waits for its answer.
	Step(ctx context.Context, write bool) (Kind, Outcome)
}

// Excusable is a Worker whose own machine may fail.
type Excusable interface {
	// Excused reports whether the last step, which was due at some time, has met such a failure.
	// That step is then left out of the figures, and those that have come due meanwhile are dropped.
	Excused(due time.Time) bool
}

// Schedule says when operations are due.
type Schedule struct {
	Rate     float64       // operations a second, over all workers
	Start    time.Time     // of the warm-up
	WarmUp   time.Duration // what is due during it is sent and checked, but not measured
	Duration time.Duration
	Seed     uint64
	// WarmUpRate is the rate of the warm-up, unless it is 0. What is still unsent when that ends is then dropped.
	WarmUpRate float64
}

// From is when the measured time begins.
func (s Schedule) From() time.Time { return s.Start.Add(s.WarmUp) }

// Halfway is the middle of the measured time.
func (s Schedule) Halfway() time.Time { return s.From().Add(s.Duration / 2) }

// End is when the measured time ends.
func (s Schedule) End() time.Time { return s.From().Add(s.Duration) }

// Run drives the workers through the schedule, and calls each once a second.
// Workers 2n and 2n+1 are due at the same instants, so that they can be made to race.
func Run(ctx context.Context, s Schedule, workers []Worker, each func(Second)) Result {
	ctx, cancel := context.WithDeadline(ctx, s.End().Add(timeout))
	defer cancel()
	m := newMeter(s)
	periodAt := func(rate float64) time.Duration {
		return max(time.Duration(float64(len(workers))/rate*float64(time.Second)), 1)
	}
	period := periodAt(s.Rate)
	phases := rand.New(rand.NewPCG(s.Seed, 0))
	var running sync.WaitGroup
	var phase time.Duration
	for i, w := range workers {
		if i%2 == 0 {
			phase = time.Duration(phases.Int64N(int64(period) + 1))
		}
		first := phase
		running.Go(func() {
			if s.WarmUpRate > 0 {
				early := time.Duration(float64(first) * s.Rate / s.WarmUpRate)
				drive(ctx, w, m, m.shard(i), stretch{first: early, period: periodAt(s.WarmUpRate), end: m.from})
				first += m.from
			}
			drive(ctx, w, m, m.shard(i), stretch{first: first, period: period, end: m.end})
		})
	}
	for n := time.Second; n <= m.end && retry.Sleep(ctx, time.Until(s.Start.Add(n))); n += time.Second {
		each(m.second(n))
	}
	running.Wait()
	return m.result()
}

// stretch is a part of one worker's schedule, at one rate. Times are offsets from the start.
type stretch struct{ first, period, end time.Duration }

// drive keeps one worker to its schedule.
func drive(ctx context.Context, w Worker, m *meter, s *shard, st stretch) {
	// A context of its own, or all workers would contend for one channel's lock.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	excusable, _ := w.(Excusable)
	var excusedUntil time.Duration
	due := st.first
	for ; due < st.end && ctx.Err() == nil; due += st.period {
		if due < excusedUntil {
			m.excuse(due)
			continue
		}
		now := m.now()
		if now > st.end+Limit {
			break
		}
		if wait := due - now; wait < time.Second {
			time.Sleep(wait) // far cheaper than a wait that ctx can end
		} else if !retry.Sleep(ctx, wait) {
			return
		}
		kind, outcome := w.Step(ctx, w.Writes())
		if excusable != nil && excusable.Excused(m.start.Add(due)) {
			excusedUntil = m.now()
			m.excuse(due)
			continue
		}
		m.record(s, kind, outcome, due)
	}
	for ; due < st.end; due += st.period {
		m.unsent(s, w.Writes(), due)
	}
}

// EverySecond calls f once a second until end, and at once whenever it is behind.
func EverySecond(ctx context.Context, start, end time.Time, f func(context.Context)) {
	ctx, cancel := context.WithDeadline(ctx, end.Add(timeout))
	defer cancel()
	for due := start; due.Before(end) && time.Now().Before(end); due = due.Add(time.Second) {
		if !retry.Sleep(ctx, time.Until(due)) {
			return
		}
		f(ctx)
	}
}
