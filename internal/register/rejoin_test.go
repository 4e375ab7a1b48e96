package register_test

import (
	"fmt"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/register/registertest"
)

// Two of three nodes acknowledge a write. One of them returns with an older
// disk while the other is down. The two that are left agree on the old value,
// and are a majority, and are wrong.
func TestAnOldDiskAndALaggardWaitForTheThird(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.write("a")
		s.pass(time.Second)
		old := s.Disk("b").Image()
		s.Crash("c")
		s.write("a")

		s.Crash("a")
		s.restartOn("b", old)
		s.Boot("c")
		s.wantWaiting("waiting for a", "b", "c")

		s.Boot("a")
		s.wantWhole("a", "b", "c")
	})
}

// The same, but the laggard never stops: it is only cut off.
func TestAnOldDiskDoesNotJoinALaggardThatNeverStopped(t *testing.T) {
	play(t, 3, func(s *scenario) {
		old := s.Disk("b").Image()
		s.Separate("c", "a")
		s.write("a")

		s.Crash("a")
		s.restartOn("b", old)
		s.wantWaiting("waiting for a", "b", "c")

		s.Heal()
		s.Boot("a")
		s.wantWhole("a", "b", "c")
	})
}

func TestARejoinFailsNoWriteAndChangesNoLeader(t *testing.T) {
	for name, spoil := range map[string]func(old image) image{
		"old":     func(old image) image { return old },
		"empty":   func(image) image { return nil },
		"damaged": func(old image) image { return &registertest.Image{Record: old.Record[:len(old.Record)-3]} },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(s *scenario) {
				old := s.Disk("c").Image()
				var gaps atomic.Int32
				go s.countLeaderChanges("a", &gaps)
				go s.countLeaderChanges("b", &gaps)
				stop := s.keepWriting("b")
				s.pass(100 * time.Millisecond)
				s.restartOn("c", spoil(old))
				s.pass(time.Second)
				stop()
				if s.wantWhole("a", "b", "c"); gaps.Load() > 0 {
					s.t.Fatal("the leader changed")
				}
			})
		})
	}
}

func (s *scenario) countLeaderChanges(at string, count *atomic.Int32) {
	node := s.Node(at)
	for s.t.Context().Err() == nil {
		view, changed := node.Watch()
		if view.Leader != "a" {
			count.Add(1)
		}
		select {
		case <-changed:
		case <-s.t.Context().Done():
		}
	}
}

func TestColdStart(t *testing.T) {
	play(t, 5, func(s *scenario) {
		old := s.Disk("a").Image()
		s.Crash("d", "e")
		s.write("a")
		s.Crash("a", "b", "c")
		s.restartOn("a", old)
		s.Boot("d")
		s.Boot("e")
		s.wantWaiting("waiting for b, c", "a", "d", "e")

		s.Boot("b") // four of five are enough
		s.pass(recovery)
		s.write("e")
		s.Boot("c")
		s.wantWhole(machines...)
	})
}

func TestTwoEmptyDisksOfThreeAreNotGuessedAt(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.Crash("b", "c")
		s.restartOn("b", nil)
		s.restartOn("c", nil)
		s.wantWaiting("too many disks are empty", "a", "b", "c")
	})
}

// Each call of a rejoin is a fault point, at which any set of nodes may restart.
func TestRestartsAtEveryStepOfARejoin(t *testing.T) {
	const calls = 9 // a promise, its confirmation and an install, for each of three nodes
	for step := range int32(calls) {
		for _, victims := range []string{"a", "b", "c", "ab", "ac", "bc", "abc"} {
			t.Run(fmt.Sprint(step, victims), func(t *testing.T) {
				play(t, 3, func(s *scenario) {
					s.write("a")
					struck := s.atRejoinCall(step, func() {
						for _, address := range strings.Split(victims, "") {
							s.Crash(address)
							s.Boot(address)
						}
					})
					s.restartOn("c", nil)
					<-struck
					s.wantWhole("a", "b", "c")
				})
			})
		}
	}
}

// atRejoinCall strikes just before one of a's calls is handled, counting from its first promise.
func (s *scenario) atRejoinCall(step int32, strike func()) (struck <-chan struct{}) {
	return s.atCallFromPromise(1, step, strike)
}

// atCallFromPromise is atRejoinCall, with the steps counted from the nth request for a promise.
func (s *scenario) atCallFromPromise(nth, step int32, strike func()) (struck <-chan struct{}) {
	var promises, calls atomic.Int32
	done := make(chan struct{})
	s.Intercept(func(c registertest.Call) {
		if c.From == "a" && (calls.Load() > 0 || path.Base(c.Method) == "Promise" && promises.Add(1) >= nth) && calls.Add(1) == step+1 {
			strike()
			close(done)
		}
	})
	return done
}

// A node promises, and then forgets that by restarting on an old disk, before
// the coordinator has the other promises. Its promise must not count.
func TestAForgottenPromiseFormsNoGroup(t *testing.T) {
	play(t, 3, func(s *scenario) {
		old := s.Disk("b").Image()
		s.Crash("a", "b", "c")
		release := make(chan struct{})
		var installs atomic.Int32
		s.Intercept(func(c registertest.Call) {
			switch method := path.Base(c.Method); {
			case method == "Promise" && c.To == "c":
				<-release
			case method == "Install":
				installs.Add(1)
			}
		})
		for _, address := range machines[:3] {
			s.Boot(address)
		}
		s.pass(time.Second)
		s.Crash("b")
		s.Disk("b").Restore(old)
		close(release)
		if s.wantWaiting("waiting for b", "a", "c"); installs.Load() > 0 {
			s.t.Fatal("a group was formed")
		}
		s.Boot("b")
		s.wantWhole("a", "b", "c")
	})
}

func TestANodeWithAFullDiskStepsAside(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.Disk("a").SetFull(true)
		_ = s.swap(s.Node("a"))
		s.count = 1 // the followers have it, whatever the leader could tell
		s.pass(recovery)
		s.write("b")
		if status := s.Node("b").Status(s.t.Context()); !strings.Contains(status.Waiting, "a cannot write its disk") {
			s.t.Fatalf("status %+v", status)
		}

		s.Disk("b").SetFull(true)
		if s.swap(s.Node("c")) == nil {
			s.t.Fatal("a write was acknowledged with one disk of three")
		}
		s.wantWaiting("no quorum", "a", "b", "c")
		s.Disk("a").SetFull(false)
		s.Disk("b").SetFull(false)
		s.count++ // it was unknown, and is in the newest log
		s.wantWhole("a", "b", "c")
	})
}

func TestNodesThatAreSlowToAnswerStillFormAGroup(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.Intercept(func(registertest.Call) { retry.Sleep(s.t.Context(), 500*time.Millisecond) })
		s.restartOn("b", s.Disk("b").Image())
		s.restartOn("c", s.Disk("c").Image())
		s.pass(20 * time.Second)
		s.write("a")
	})
}

func TestTheLineageChangesOnlyWhenAGroupRestsOnDisks(t *testing.T) {
	play(t, 3, func(s *scenario) {
		remote := s.Remote("follower")
		lineage := func() uint64 {
			s.wantWhole("a", "b", "c")
			s.wantCurrent(remote)
			outside, _ := remote.Watch()
			for _, address := range machines[:3] {
				if view, _ := s.Node(address).Watch(); view.Lineage != outside.Lineage {
					s.t.Errorf("%s has another lineage than the follower", address)
				}
			}
			return outside.Lineage
		}
		for _, crashed := range [][]string{{"a"}, {"b"}, {"c"}, {"a", "b"}, {"b", "c"}, {"a", "b", "c"}} {
			before := lineage()
			s.Crash(crashed...)
			s.pass(recovery)
			for _, address := range crashed {
				s.Boot(address)
			}
			if changed := lineage() != before; changed != (len(crashed) > 1) {
				s.t.Errorf("after a crash of %v, the lineage has changed: %v", crashed, changed)
			}
		}
	})
}

func TestAMemberThatCannotReadTheValueVotesAndNeverLeads(t *testing.T) {
	play(t, 3, func(s *scenario) {
		newer := register.Formats{Newest: 1, Reads: func(_ uint32, value []byte) bool { return string(value) == "0" }}
		s.Formats = map[string]register.Formats{"b": newer, "c": newer}
		restart := func(addresses ...string) {
			s.Crash(addresses...)
			s.pass(recovery)
			for _, address := range addresses {
				s.Boot(address)
			}
			s.pass(10 * time.Second)
		}
		restart("b")
		restart("c")
		if s.leader("b") != "a" {
			s.t.Fatal("it has lost the lead while it could read the value")
		}
		s.write("b")
		s.pass(10 * time.Second)
		for i := range 30 {
			leader := s.leader("b")
			if leader == "a" || leader == "" {
				s.t.Fatalf("after %d changes, %q leads", i, leader)
			}
			s.wantWhole("a", "b", "c")
			switch i % 3 {
			case 0:
				check(s.t, s.Node(leader).Resign(s.t.Context()))
				s.pass(recovery)
			case 1:
				restart(leader)
			case 2:
				restart("a", "b", "c")
			}
		}
	})
}
