package register_test

import (
	"context"
	"slices"
	"strings"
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

// Three of the four would have to write. A blank node has never tried its disk, so it reports no error.
func TestANewcomerThatCannotWriteIsRefused(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.Crash("c")
		s.Boot("d")
		s.Disk("d").SetLatency(1000 * time.Hour)
		wantError(s.t, s.Node("a").Add(s.t.Context(), "d"), register.ErrUnavailable)
		s.write("a")
		s.Disk("d").SetLatency(time.Millisecond)
		s.Crash("d")
		s.Boot("d")
		check(s.t, s.Node("a").Add(s.t.Context(), "d"))
		check(s.t, s.Node("a").Remove(s.t.Context(), "c", false))
		s.wantWhole("a", "b", "d")
	})
}

// A client repeats a call that was unavailable, so it is the second refusal that the operator reads.
func TestANewcomerWithAFullDiskIsToldSo(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.Boot("d")
		s.Disk("d").SetFull(true)
		wantError(s.t, s.Node("a").Add(s.t.Context(), "d"), register.ErrUnavailable)
		err := s.Node("a").Add(s.t.Context(), "d")
		if wantError(s.t, err, register.ErrInvalid); !strings.Contains(err.Error(), "d cannot write its disk") {
			s.t.Errorf("the refusal says %q", err)
		}
		s.Disk("d").SetFull(false)
		s.pass(time.Second)
		check(s.t, s.Node("a").Add(s.t.Context(), "d"))
		s.wantWhole(machines[:4]...)
	})
}

func TestAPowerCutAfterANewcomersDiskWasTriedChangesNothing(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.Boot("d")
		s.Disk("b").SetLatency(1000 * time.Hour)
		s.Disk("c").SetLatency(1000 * time.Hour)
		ended := make(chan error)
		go func(leader *register.Node) { ended <- leader.Add(s.t.Context(), "d") }(s.Node("a"))
		s.pass(time.Second)
		if s.Disk("d").Image() == nil {
			s.t.Error("the newcomer has saved no promise")
		}
		s.Crash(machines...)
		<-ended
		for _, address := range machines[:4] {
			s.Disk(address).SetLatency(time.Millisecond)
			s.Boot(address)
		}
		s.wantWhole("a", "b", "c")
		check(s.t, s.Node("b").Add(s.t.Context(), "d"))
		s.wantWhole(machines[:4]...)
	})
}

// A member that has crashed is not trusted, so the next group needs the promise of the slow one too.
func TestAGroupFormsThoughAPromiseTakesLong(t *testing.T) {
	for _, sync := range []time.Duration{3 * time.Second, 15 * time.Second} {
		for _, crashed := range [][]string{{"a"}, {"c"}, {"a", "b", "c"}} {
			play(t, 3, func(s *scenario) {
				s.Disk("b").SetLatency(sync)
				s.write("a")
				s.Crash(crashed...)
				for _, address := range crashed {
					s.Boot(address)
				}
				s.pass(10 * sync)
				s.wantServing("a", "c")
			})
		}
	}
}

func TestAMemberWithAHungDiskDoesNotKeepTheLeaderFromResigning(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.Crash("b")
		s.Disk("b").SetLatency(1000 * time.Hour)
		s.Boot("b")
		stop := s.keepWriting("a")
		s.pass(10 * time.Second)
		stop()
		ctx, cancel := context.WithTimeout(s.t.Context(), 4*time.Second)
		defer cancel()
		check(s.t, s.Node("a").Resign(ctx))
	})
}

// Once it has joined it is trusted, so that it and one other suffice.
func TestAMemberWithASlowDiskRejoins(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.Crash("b")
		s.Disk("b").SetLatency(10 * time.Second)
		s.Boot("b")
		s.pass(time.Minute)
		s.Crash("c")
		s.Disk("b").SetLatency(time.Millisecond)
		s.pass(time.Minute)
		s.wantServing("a", "b")
	})
}

// The two that are left restart in turn. Whichever is running then must not throw the other's final record away for the hung one.
func TestAHungDiskKeepsNoRestartedMemberOut(t *testing.T) {
	for name, stop := range map[string]func(*scenario, string){
		"crash": func(s *scenario, address string) { s.Kill(address) }, "clean stop": (*scenario).restCleanly, "reboot": (*scenario).stopCleanly,
	} {
		for i, hung := range machines[:3] {
			t.Run(name+" "+hung, func(t *testing.T) {
				play(t, 3, func(s *scenario) {
					sound := slices.Delete(slices.Clone(machines[:3]), i, i+1)
					s.leadFrom(sound[0])
					s.Disk(hung).SetLatency(1000 * time.Hour)
					s.pass(10 * time.Second)
					for _, address := range slices.Concat(sound, sound) {
						stop(s, address)
						s.pass(10 * time.Second)
						s.Boot(address)
						s.pass(10 * time.Second)
						s.wantServing(sound...)
					}
				})
			})
		}
	}
}

// The holder's note takes longer than any call for the record waits.
func TestAHolderWithASlowDiskGivesARecordBack(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.Crash("c")
		s.wantServing("a", "b")
		s.stopCleanly("b")
		s.Disk("a").SetLatency(3 * time.Second)
		s.Boot("b")
		s.pass(20 * time.Second)
		s.Disk("a").SetLatency(time.Millisecond)
		if s.leader("b") == "" {
			t.Error("b has not rejoined")
		}
		s.wantServing("a", "b")
	})
}
