package register_test

import (
	"strings"
	"testing"
	"time"
)

// In each story c answers b, and is in the group, and yet writes would stop if b did.
func TestAMemberThatIsOfNoHelpToTheLeaderIsNotSaidToVote(t *testing.T) {
	for name, spoil := range map[string]func(*scenario){
		"it is cut off from the leader": func(s *scenario) { s.Separate("a", "c") },
		"it does not hear the leader":   func(s *scenario) { s.Cut("a", "c") },
		"the leader does not hear it":   func(s *scenario) { s.Cut("c", "a") },
		"its disk hangs": func(s *scenario) {
			s.Disk("c").SetLatency(1000 * time.Hour)
			s.write("a")
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(s *scenario) {
				spoil(s)
				s.pass(10 * time.Second)
				for range 50 {
					s.pass(100 * time.Millisecond)
					status := s.Node("b").Status(s.t.Context())
					if !status.Members[1].Votes || status.Members[2].Votes || !strings.HasPrefix(status.Waiting, "c ") {
						s.t.Fatalf("status %+v", status)
					}
				}
				s.Heal()
				s.Disk("c").SetLatency(time.Millisecond)
				s.Crash("c")
				s.Boot("c")
				s.wantWhole("a", "b", "c")
			})
		})
	}
}

func TestALeaderWhoseDiskHangsIsNotSaidToVote(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.Disk("a").SetLatency(1000 * time.Hour)
		s.write("a")
		s.pass(10 * time.Second)
		if status := s.Node("b").Status(s.t.Context()); status.Members[0].Votes || status.Waiting == "" {
			s.t.Fatalf("status %+v", status)
		}
	})
}

func TestAMemberWhoseDiskIsMerelySlowVotes(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.Disk("c").SetLatency(500 * time.Millisecond)
		defer s.keepWriting("a")()
		for range 10 {
			s.pass(time.Second)
			if status := s.Node("b").Status(s.t.Context()); status.Waiting != "" {
				s.t.Fatalf("status %+v", status)
			}
		}
	})
}

func TestStatusTellsOfADiskThatHangsWhileNothingIsWritten(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.pass(time.Minute)
		s.Disk("c").SetLatency(time.Minute)
		s.pass(10 * time.Second)
		if status := s.Node("a").Status(s.t.Context()); status.Members[2].Votes || !status.Members[1].Votes {
			s.t.Errorf("status %+v", status)
		}
		s.Disk("c").SetLatency(time.Millisecond)
		s.pass(time.Minute)
		s.wantWhole("a", "b", "c")
	})
}

func TestARemovedMemberDoesNotWaitToBeAdded(t *testing.T) {
	play(t, 4, func(s *scenario) {
		check(s.t, s.Node("a").Remove(s.t.Context(), "d", false))
		s.Boot("e")
		s.wantWhole("a", "b", "c")
		for address, want := range map[string]string{"d": "can be stopped", "e": "waits to be added"} {
			if status := s.Node(address).Status(s.t.Context()); !strings.Contains(status.Waiting, want) {
				s.t.Errorf("%s says %q", address, status.Waiting)
			}
		}
	})
}
