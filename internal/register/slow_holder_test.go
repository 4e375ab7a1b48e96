package register_test

import (
	"context"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/register/registertest"
)

// c is dead, and b is stopped on purpose just when a is busy for a moment. b must still be able to rejoin.
func TestACleanStopOutlastsAHolderThatIsSlowForAMoment(t *testing.T) {
	for _, moment := range []time.Duration{500 * time.Millisecond, 2 * time.Second, 4 * time.Second} {
		play(t, 3, func(s *scenario) {
			s.write("a")
			s.Crash("c")
			s.wantServing("a", "b")

			busy, cancel := context.WithTimeout(s.t.Context(), moment)
			defer cancel()
			s.Intercept(func(registertest.Call) { retry.Sleep(busy, time.Hour) })
			stopping, cancel := context.WithTimeout(s.t.Context(), 5*time.Second) // A server allows this long.
			defer cancel()
			if err := s.Node("b").Retire(stopping); err != nil {
				s.t.Errorf("after a pause of %v, the stop counts as a crash: %v", moment, err)
			}
			s.Crash("b")
			s.Intercept(nil)

			s.Boot("b")
			s.wantServing("a", "b")
		})
	}
}
