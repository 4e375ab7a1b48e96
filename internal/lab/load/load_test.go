package load

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// scripted is a worker that only writes, and is told the time since the start.
type scripted struct {
	start time.Time
	step  func(now time.Duration) Outcome
}

func (scripted) Writes() bool { return true }

func (w scripted) Step(context.Context, bool) (Kind, Outcome) {
	return Create, w.step(time.Since(w.start))
}

// run offers 1,000 writes a second for a second of warm-up and ten more, on a fake clock.
func run(t *testing.T, step func(now time.Duration) Outcome) (r Result) {
	synctest.Test(t, func(t *testing.T) {
		s := Schedule{Rate: 1000, Start: time.Now(), WarmUp: time.Second, Duration: 10 * time.Second}
		workers := make([]Worker, 100)
		for i := range workers {
			workers[i] = scripted{s.Start, step}
		}
		r = Run(t.Context(), s, workers, func(Second) {})
	})
	if due := r.Writes + r.Failed + r.Unsent; due != 10_000 {
		t.Errorf("%d operations are accounted for, want 10000", due)
	}
	return r
}

func TestStallIsChargedToAllThatItHeldUp(t *testing.T) {
	r := run(t, func(now time.Duration) Outcome {
		if now >= 3*time.Second && now < 5*time.Second {
			time.Sleep(5*time.Second - now)
		}
		return Changed
	})
	// A closed loop would see 100 slow operations, one for each worker.
	if r.Late < 1700 || r.Late > 1800 || r.Write.P99 < 1800*time.Millisecond {
		t.Errorf("late %d, p99 %v; want about 1750 and 1.9s", r.Late, r.Write.P99)
	}
	if r.LongestGap < 2*time.Second || r.LongestGap > 2100*time.Millisecond {
		t.Errorf("longest gap %v, want 2s", r.LongestGap)
	}
}

func TestQuickFailuresAreLate(t *testing.T) {
	r := run(t, func(now time.Duration) Outcome {
		if now >= 10*time.Second {
			return Failed
		}
		return Changed
	})
	if r.Failed != 1000 || r.Late != 1000 || r.Write.P99 != Never || r.LongestGap < time.Second {
		t.Errorf("got %+v, want the last second failed, late and a gap", r)
	}
}

func TestBacklogIsNotThroughput(t *testing.T) {
	r := run(t, func(time.Duration) Outcome {
		time.Sleep(200 * time.Millisecond) // twice the time that a worker has
		return Changed
	})
	if r.Writes > 5000 || r.Unsent < 5000 || r.Late != 10_000 {
		t.Errorf("got %+v, want at most half answered and all late", r.Counts)
	}
}

func TestWarmUpIsNotMeasured(t *testing.T) {
	r := run(t, func(now time.Duration) Outcome {
		if now < time.Second {
			return Failed
		}
		return Changed
	})
	if r.Late != 0 || r.Creates != 10_000 {
		t.Errorf("got %+v, want none late", r.Counts)
	}
}

func TestEachHalfHasWhatWasDueInIt(t *testing.T) {
	r := run(t, func(now time.Duration) Outcome {
		if now >= 6*time.Second {
			time.Sleep(5 * time.Millisecond)
		}
		return Changed
	})
	if before, after := r.Halves[0].Write.P99, r.Halves[1].Write.P50; before > time.Millisecond || after < 5*time.Millisecond {
		t.Errorf("the first half's p99 is %v, and the second's median %v", before, after)
	}
}

// frozen is a worker whose own machine stands still from the third second to the fifth.
type frozen struct{ start time.Time }

func (frozen) Writes() bool { return true }

func (w frozen) Step(context.Context, bool) (Kind, Outcome) {
	if now := time.Since(w.start); now >= 3*time.Second {
		time.Sleep(5*time.Second - now)
	}
	return Create, Changed
}

func (w frozen) Excused(due time.Time) bool {
	return time.Since(w.start) >= 3*time.Second && due.Sub(w.start) < 5*time.Second
}

func TestOnlyWhatAFailedMachineHeldUpIsExcused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := Schedule{Rate: 10, Start: time.Now(), Duration: 10 * time.Second}
		r := Run(t.Context(), s, []Worker{frozen{s.Start}}, func(Second) {})
		if r.Excused != 20 || r.Writes != 80 || r.Late != 0 {
			t.Errorf("%d were excused, %d answered and %d late; want 20, 80 and 0", r.Excused, r.Writes, r.Late)
		}
	})
}

// Workers that manage half of their load spend the first tenth of the measured time on the warm-up's.
func TestWhatIsLeftOfTheWarmUpIsCarried(t *testing.T) {
	r := run(t, func(time.Duration) Outcome {
		time.Sleep(200 * time.Millisecond)
		return Changed
	})
	if r.Carried.Writes != 5000 || r.Writes > 4800 {
		t.Errorf("%d were carried and %d answered; want 5000, and under 4800", r.Carried.Writes, r.Writes)
	}
}

func TestAWarmUpAtAnotherRateLeavesNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := Schedule{Rate: 1, WarmUpRate: 100, Start: time.Now(), WarmUp: 5 * time.Second, Duration: 10 * time.Second}
		var early int
		w := scripted{s.Start, func(now time.Duration) Outcome {
			if now < s.WarmUp {
				early++
			}
			time.Sleep(100 * time.Millisecond)
			return Changed
		}}
		r := Run(t.Context(), s, []Worker{w}, func(Second) {})
		if early != 50 || r.Writes != 10 || r.Unsent != 0 || r.Write.P50 > Limit {
			t.Errorf("%d steps in the warm-up, and then %+v; want 50, and then 10 on time", early, r)
		}
	})
}
