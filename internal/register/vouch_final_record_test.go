package register_test

import (
	"path"
	"strconv"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/register/registertest"
)

// b stops cleanly and leaves its record with a, which is then cut off. An operator vouches, truly, for b's
// disk, and b and c go on writing. Later b's disk is lost, and c is down when a comes back.
// The record that a still holds is out of date, so a and b must wait for c.
func TestAFinalRecordIsVoidOnceItsNodeHasBeenVouchedFor(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.write("a")
		s.stopCleanly("b")
		s.Separate("a", "b", "c")
		s.Boot("b")
		s.pass(10 * time.Second)
		if s.vouch("b") != nil {
			return // To refuse is safe too.
		}
		s.wantServing("b", "c")

		s.Crash("b", "c")
		s.Disk("b").Restore(nil)
		s.pass(time.Minute)
		// The calls that were made into the cut are lost, as they are when no connection can be made.
		s.Intercept(func(registertest.Call) { retry.Sleep(s.t.Context(), time.Hour) })
		s.Heal()
		s.pass(time.Second)
		s.Intercept(nil)
		s.Boot("b")
		s.pass(10 * time.Second)
		for _, address := range []string{"a", "b"} {
			value, err := s.Node(address).Read(s.t.Context())
			if err == nil && string(value) != strconv.Itoa(s.count) {
				s.t.Errorf("%s reads %q, though %d was acknowledged", address, value, s.count)
			}
		}
	})
}

// The same story can have a happy end: the holder is dead, and the operator says so.
func TestAnOperatorVouchesForANodeWhoseHolderHasStopped(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.write("a")
		s.Kill("c") // So a is the only holder.
		s.stopCleanly("b")
		s.Crash("a")
		s.Boot("b")
		s.Boot("c")
		s.wantWaiting("coppice member vouch b", "b", "c")
		wantError(s.t, s.vouch("b"), register.ErrUnavailable)
		wantError(s.t, register.Vouch(s.t.Context(), s.Start("second operator").Dial, "b", "c"), register.ErrUnavailable)
		check(s.t, register.Vouch(s.t.Context(), s.Start("third operator").Dial, "b", "a"))
		s.wantServing("b", "c")
	})
}

// Here the holder hears of the operator's word and of nothing else, so it never promises.
func TestAHolderVoidsTheRecordOfANodeThatIsVouchedFor(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.write("a")
		s.stopCleanly("b")
		s.Separate("a", "c")
		lost := func(c registertest.Call) {
			if c.To == "a" && path.Base(c.Method) != "Void" || c.From == "a" {
				retry.Sleep(s.t.Context(), time.Hour)
			}
		}
		s.Intercept(lost)
		s.Boot("b")
		s.pass(10 * time.Second)
		check(s.t, s.vouch("b"))
		s.wantServing("b", "c")

		s.Crash("b", "c")
		s.Heal()
		s.pass(time.Second)
		s.Intercept(nil)
		s.restartOn("b", nil)
		s.wantWaiting("waiting for c", "a", "b")
	})
}
