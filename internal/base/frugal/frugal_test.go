//go:build unix

package frugal

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAnIdleProcessRestsUntilItMovesBytes(t *testing.T) {
	const after = time.Millisecond
	outside := stirred
	defer func() { stirred = outside }()
	for _, c := range []struct {
		processors, bytes int
		before            float64
		want              time.Duration
	}{
		{1, stirBytes - 1, 0, restPause},
		{1, stirBytes, 0, after + busyPause},
		{1, 0, idle, busyPause},
		{2, 0, 0, idlePause},
	} {
		synctest.Test(t, func(t *testing.T) {
			stirred = make(chan struct{}, 1) // Simulated time waits for any channel from outside.
			moved.Store(0)
			time.AfterFunc(after, func() { Moved(c.bytes) })
			began := time.Now()
			s := sizer{processors: c.processors}
			busy := s.watch(c.before, func() time.Duration { return time.Since(began) })
			if took := time.Since(began); took != c.want || busy != 1 {
				t.Errorf("with %+v it took %v, and found %v busy", c, took, busy)
			}
		})
	}
}

func TestProcessorsFollowTheDemand(t *testing.T) {
	s := sizer{most: 32, processors: 1}
	for _, step := range []struct {
		demand      float64
		looks, want int
	}{{0.5, 100, 1}, {10, 2, 16}, {100, 1, 32}, {0, calmLooks, 32}, {1.2, 100, 2}, {0.5, 100, 1}} {
		for range step.looks {
			s.note(min(step.demand, float64(s.processors)), true)
		}
		if s.processors != step.want {
			t.Fatalf("after %+v it has %d", step, s.processors)
		}
	}
}

func TestSmallMessagesGetMoreProcessorsOnlyIfTheyKeepOneFull(t *testing.T) {
	s := sizer{most: 32, processors: 1}
	for range 100 {
		for _, busy := range []float64{1, 1, 0.4, 0.4} {
			s.note(busy, false)
			if s.processors != 1 {
				t.Fatalf("a burst has got it %d", s.processors)
			}
		}
	}
	for _, step := range []struct {
		demand float64
		want   int
	}{{2.5, 4}, {0.75, 1}} {
		for range 100 {
			cost := step.demand
			if s.processors > 1 {
				cost *= 1.25
			}
			s.note(min(cost, float64(s.processors)), false)
		}
		if s.processors != step.want {
			t.Fatalf("after %+v it has %d", step, s.processors)
		}
	}
}
