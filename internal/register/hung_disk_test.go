package register_test

import (
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/register"
)

// Of the four that would be left, only two could write. Nobody has written since the disks hung.
func TestARemovalThatLeavesTooFewWorkingDisksIsRefused(t *testing.T) {
	play(t, 5, func(s *scenario) {
		s.Disk("d").SetLatency(1000 * time.Hour)
		s.Disk("e").SetLatency(1000 * time.Hour)
		wantError(s.t, s.Node("b").Remove(s.t.Context(), "c", false), register.ErrUnavailable)
		s.write("a")
		check(s.t, s.Node("b").Remove(s.t.Context(), "d", false))
		check(s.t, s.Node("b").Remove(s.t.Context(), "e", false))
		s.wantWhole("a", "b", "c")
	})
}

func TestASlowDiskDoesNotPreventARemoval(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.Disk("b").SetLatency(500 * time.Millisecond)
		check(s.t, s.Node("a").Remove(s.t.Context(), "c", true))
		s.wantWhole("a", "b")
	})
}
