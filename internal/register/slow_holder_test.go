package register_test

import (
	"context"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/register/registertest"
)

// c is dead, and b is stopped on purpose just when a is busy for half a second. b must still be able to rejoin.
func TestACleanStopOutlastsAHolderThatIsSlowForAMoment(t *testing.T) {
	known.Bug(t)
	play(t, 3, func(s *scenario) {
		s.write("a")
		s.Crash("c")
		s.wantServing("a", "b")

		busy, cancel := context.WithTimeout(s.t.Context(), 500*time.Millisecond)
		defer cancel()
		s.Intercept(func(registertest.Call) { retry.Sleep(busy, time.Hour) })
		if err := s.Node("b").Retire(s.t.Context()); err != nil {
			s.t.Log("the stop counts as a crash:", err)
		}
		s.Crash("b")
		s.Intercept(nil)

		s.Boot("b")
		s.wantServing("a", "b")
	})
}
