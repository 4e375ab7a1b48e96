//go:build unix

package frugal

import "testing"

func TestProcessorsFollowTheDemand(t *testing.T) {
	s := sizer{most: 32, processors: 1}
	for _, step := range []struct {
		demand      float64
		looks, want int
	}{{0.5, 100, 1}, {10, 2, 16}, {100, 1, 32}, {0, calmLooks, 32}, {1.2, 100, 2}, {0.5, 100, 1}} {
		for range step.looks {
			s.note(min(step.demand, float64(s.processors)))
		}
		if s.processors != step.want {
			t.Fatalf("after %+v it has %d", step, s.processors)
		}
	}
}
