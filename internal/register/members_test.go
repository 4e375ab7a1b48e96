package register_test

import (
	"context"
	"path"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/register/registertest"
)

func TestOnlyInitMakesARegister(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &scenario{Cluster: registertest.NewCluster(t, 1, "a", "b", "c"), t: t}
		s.wantWaiting("waiting for init", "a", "b", "c")
		check(t, s.Init([]byte("0")))
		check(t, s.Init([]byte("0")))
		wantError(t, s.Init([]byte("other")), register.ErrExists)
		s.Boot("d")
		wantError(t, register.Init(t.Context(), s.Start("x").Dial, []string{"c", "d"}, []byte("0")), register.ErrExists)
		s.wantWhole("a", "b", "c")
		wantError(t, s.Init([]byte("0")), register.ErrExists)
	})
}

func TestAnInterruptedInitIsFinishedByTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &scenario{Cluster: registertest.NewCluster(t, 1, "a", "b", "c"), t: t}
		ctx, interrupt := context.WithCancel(t.Context())
		s.Intercept(func(c registertest.Call) {
			if path.Base(c.Method) == "Found" {
				interrupt()
			}
		})
		wantError(t, register.Init(ctx, s.Start("x").Dial, machines[:3], []byte("0")), context.Canceled)
		s.wantWaiting("", "a", "b", "c")
		wantError(t, s.Init([]byte("other")), register.ErrExists)
		s.wantWhole("a", "b", "c")
	})
}

// The last member promises a ballot before it has the first record. So it knows the register, and not its members.
func TestInitWaitsWhileOnlyAMemberWithoutTheFirstRecordAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &scenario{Cluster: registertest.NewCluster(t, 1, "a", "b", "c"), t: t}
		var founded atomic.Bool
		prompt, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		s.Intercept(func(c registertest.Call) {
			method := path.Base(c.Method)
			if method == "Found" && c.To == "c" {
				founded.Store(true)
				<-prompt.Done()
			}
			if method == "Install" || founded.Load() && c.From == "operator" && c.To != "c" {
				<-prompt.Done()
			}
		})
		check(t, register.Init(t.Context(), s.Start("operator").Dial, machines[:3], []byte("0")))
		s.wantWhole("a", "b", "c")
	})
}

// The repeat has seen its own value. Then one roll call goes unanswered, and the value moves on.
func TestARepeatedInitKnowsItsRegisterAfterASilence(t *testing.T) {
	play(t, 3, func(s *scenario) {
		var silent atomic.Bool
		over := make(chan struct{})
		s.Intercept(func(c registertest.Call) {
			if c.From == "repeat" && (path.Base(c.Method) == "Read" || silent.Load()) {
				silent.Store(true)
				<-over
			}
		})
		ended, value := make(chan error), []byte(strconv.Itoa(s.count))
		go func() { ended <- register.Init(s.t.Context(), s.Start("repeat").Dial, machines[:3], value) }()
		s.pass(time.Minute)
		s.write("a")
		close(over)
		check(s.t, <-ended)
	})
}

func TestANodeOfAnotherRegisterIsNeverTakenIn(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.Boot("d")
		check(s.t, register.Init(s.t.Context(), s.Start("x").Dial, []string{"d"}, []byte("theirs")))
		wantError(s.t, s.Node("a").Add(s.t.Context(), "d"), register.ErrInvalid)

		s.restartOn("c", s.Disk("d").Image())
		s.pass(recovery)
		s.write("a")
		if status := s.Node("a").Status(s.t.Context()); status.Members[2].Votes {
			s.t.Fatalf("status %+v", status)
		}
		_, err := s.Node("c").Read(s.t.Context())
		wantError(s.t, err, register.ErrUnavailable)
	})
}

func TestGrowingFromOneToFiveFailsNoWrite(t *testing.T) {
	play(t, 1, func(s *scenario) {
		stop := s.keepWriting("a")
		for _, address := range machines[1:] {
			s.Boot(address)
			check(s.t, s.Node("a").Add(s.t.Context(), address))
			check(s.t, s.Node("a").Add(s.t.Context(), address))
		}
		stop()
		s.wantWhole(machines...)
	})
}

func TestReplacingADeadMember(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.Crash("c")
		wantError(s.t, s.Node("b").Add(s.t.Context(), "d"), register.ErrInvalid)
		wantError(s.t, s.Node("b").Remove(s.t.Context(), "a", true), register.ErrUnavailable)
		s.Boot("d")
		check(s.t, s.Node("b").Add(s.t.Context(), "d"))
		check(s.t, s.Node("b").Remove(s.t.Context(), "c", false))
		s.wantWhole("a", "b", "d")

		s.Boot("c") // with a disk that says it is a member
		s.wantWaiting("c is not a member", "c")
		s.wantWhole("a", "b", "d")
	})
}

func TestOnlyForceLeavesFewerThanThree(t *testing.T) {
	play(t, 3, func(s *scenario) {
		wantError(s.t, s.Node("b").Remove(s.t.Context(), "c", false), register.ErrInvalid)
		s.wantWhole("a", "b", "c")
	})
}

func TestTheLeaderCanBeRemovedButNotTheLastMember(t *testing.T) {
	play(t, 3, func(s *scenario) {
		check(s.t, s.Node("c").Remove(s.t.Context(), "a", true))
		s.pass(time.Second)
		check(s.t, s.Node("b").Remove(s.t.Context(), "b", true))
		s.wantWhole("c")
		s.wantWaiting("is not a member", "a", "b")
		wantError(s.t, s.Node("c").Remove(s.t.Context(), "c", true), register.ErrInvalid)
	})
}

func TestAPowerCutAtEveryStepOfAChangeOfMembers(t *testing.T) {
	for step := range int32(12) {
		play(t, 3, func(s *scenario) {
			s.write("a")
			s.Boot("d")
			// The first promise only tries the newcomer's disk. By the second, the change is decided.
			struck := s.atCallFromPromise(2, step, func() { s.Crash(machines...) })
			_ = s.Node("a").Add(s.t.Context(), "d")
			<-struck
			for _, address := range machines[:4] {
				s.Boot(address)
			}
			s.wantWhole(machines[:4]...)
		})
	}
}

// A server swings the root as soon as it leads, which is before Init has seen the register at work.
func TestInitSucceedsThoughTheValueMovesOnAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &scenario{Cluster: registertest.NewCluster(t, 1, "a", "b", "c"), t: t}
		swapped := make(chan struct{})
		go func() {
			defer close(swapped)
			for view, changed := s.Node("a").Watch(); view.Leader == ""; view, changed = s.Node("a").Watch() {
				<-changed
			}
			if err := s.swap(s.Node("a")); err != nil {
				t.Error(err)
			}
		}()
		s.Intercept(func(c registertest.Call) {
			if c.From == "operator" && s.leader("a") != "" {
				<-swapped
			}
		})
		check(t, s.Init([]byte("0")))
		<-swapped
	})
}
