package register_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/register"
)

func TestOneOfManyRacingSwapsWins(t *testing.T) {
	play(t, 3, func(s *scenario) {
		var won atomic.Int32
		var racers sync.WaitGroup
		for _, r := range []register.Register{s.Node("a"), s.Node("b"), s.Node("c"), s.Remote("x")} {
			racers.Go(func() {
				if err := r.Swap(s.t.Context(), []byte("0"), []byte("1")); err == nil {
					won.Add(1)
				} else if !errors.Is(err, register.ErrConflict) {
					s.t.Error(err)
				}
			})
		}
		if racers.Wait(); won.Load() != 1 {
			s.t.Fatalf("%d swaps won", won.Load())
		}
	})
}

func TestValuesAreBoundedAndMayBeEmpty(t *testing.T) {
	play(t, 1, func(s *scenario) {
		a, ctx := s.Node("a"), s.t.Context()
		wantError(s.t, a.Swap(ctx, []byte("0"), make([]byte, register.MaxValue+1)), register.ErrInvalid)
		check(s.t, a.Swap(ctx, []byte("0"), nil))
		if view, _ := a.Watch(); view.Value == nil || len(view.Value) > 0 {
			s.t.Fatalf("view %+v, want a value that is known and empty", view)
		}
		check(s.t, a.Swap(ctx, nil, nil))
		check(s.t, a.Swap(ctx, nil, make([]byte, register.MaxValue)))
	})
}

func TestWatchersSeeASwap(t *testing.T) {
	play(t, 3, func(s *scenario) {
		remote := s.Remote("x")
		s.write("a")
		for _, r := range []register.Register{s.Node("a"), s.Node("b"), s.Node("c"), remote} {
			view, changed := r.Watch()
			for ; string(view.Value) != "1"; view, changed = r.Watch() {
				<-changed
			}
			if view.Leader != "a" || view.Leading != (r == s.Node("a")) {
				s.t.Fatalf("view %+v", view)
			}
		}
	})
}

func TestWithoutAQuorumWritesAreRefusedAndNeverAppear(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.Separate("a", "b", "c")
		s.Separate("b", "c")
		s.wantWaiting("no quorum", "a", "b", "c")
		s.Heal()
		s.wantWhole("a", "b", "c")
	})
}

func TestASwapInFlightWhenTheQuorumGoesIsUnknown(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.Cut("b", "a")
		s.Cut("c", "a")
		wantError(s.t, s.swap(s.Node("a")), register.ErrUnknown)
		s.Heal()
		s.count++ // the others had it, so it does take effect
		s.wantWhole("a", "b", "c")
	})
}

func TestADeposedLeaderServesNoRead(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.Separate("a", "b", "c")
		s.pass(recovery)
		s.write("b")
		_, err := s.Node("a").Read(s.t.Context())
		wantError(s.t, err, register.ErrUnavailable)
	})
}

func TestAKilledLeaderIsReplacedBeforeAnyTimeout(t *testing.T) {
	play(t, 5, func(s *scenario) {
		s.Crash("a")
		s.pass(150 * time.Millisecond)
		s.write("e")
	})
}

func TestStalledDisksHoldUpOnlyWrites(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.Disk("a").SetLatency(time.Hour)
		s.write("a") // two disks of three are enough, even without the leader's
		s.Disk("b").SetLatency(time.Hour)
		ctx, cancel := context.WithTimeout(s.t.Context(), 5*time.Second)
		defer cancel()
		wantError(s.t, s.Node("a").Swap(ctx, []byte("1"), []byte("2")), register.ErrUnknown)
		for _, address := range machines[:3] {
			s.wantCurrent(s.Node(address))
			if s.leader(address) != "a" {
				s.t.Fatalf("%s lost its leader", address)
			}
		}
	})
}

func TestAMemberFarBehindCatchesUpFromASnapshot(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.Separate("c", "a", "b")
		for range 1500 {
			s.write("a")
		}
		s.Heal()
		s.wantWhole("a", "b", "c")
	})
}

func TestLeadershipDoesNotBounceBack(t *testing.T) {
	play(t, 3, func(s *scenario) {
		check(s.t, s.Node("a").Resign(s.t.Context()))
		second := s.leader("a")
		check(s.t, s.Node(second).Resign(s.t.Context()))
		third := s.leader(second)
		if second == "a" || third == "a" || third == second {
			s.t.Fatalf("leaders: a, %s, %s", second, third)
		}
		wantError(s.t, s.Node(third).Resign(s.t.Context()), register.ErrUnavailable)

		s.Crash(third) // those who resigned still lead rather than nobody
		s.pass(recovery)
		s.write("a")
	})
}

func TestAResignedNodeLeavesTheNextElectionToOthers(t *testing.T) {
	play(t, 3, func(s *scenario) {
		check(s.t, s.Node("a").Resign(s.t.Context()))
		s.write("a")
		s.pass(100 * time.Millisecond)
		s.Crash(s.leader("a"))
		s.pass(time.Second)
		if leader := s.leader("a"); leader == "a" || leader == "" {
			s.t.Fatalf("the leader is %q", leader)
		}
	})
}

func TestRemoteOutlivesItsLeaderAndItsSeeds(t *testing.T) {
	play(t, 3, func(s *scenario) {
		remote := s.Remote("x")
		check(s.t, s.swap(remote))
		s.Separate("a", "b", "c", "x")
		s.pass(time.Second)
		check(s.t, s.swap(remote))
		s.Heal()

		for _, address := range []string{"d", "e"} {
			s.Boot(address)
			check(s.t, remote.Add(s.t.Context(), address))
		}
		for _, address := range []string{"a", "b", "c"} {
			s.pass(time.Second)
			check(s.t, remote.Remove(s.t.Context(), address, true))
			s.Crash(address)
		}
		s.wantWhole("d", "e")
		s.wantCurrent(remote)
	})
}

func TestRemoteReadsThroughAFollowerWhenItMust(t *testing.T) {
	play(t, 3, func(s *scenario) {
		remote := s.Remote("x")
		s.wantCurrent(remote)
		s.Separate("x", "a")
		s.write("a")
		s.wantCurrent(remote)
	})
}

func TestAFollowerThatCannotBeHeardRefusesReads(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.Cut("c", "a")
		ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
		defer cancel()
		if _, err := s.Node("c").Read(ctx); !errors.Is(err, register.ErrUnavailable) || ctx.Err() != nil {
			s.t.Fatalf("got %v, want a refusal before the caller gives up", err)
		}
	})
}
