package register_test

import (
	"strings"
	"testing"
	"time"
)

func TestASlowLeaderGivesWayOnlyToAFasterMember(t *testing.T) {
	const far = 20 * time.Millisecond
	for name, c := range map[string]struct {
		members int
		far     []string
		lasts   time.Duration
		leaders string // One of these leads in the end.
	}{
		"the leader is far":          {3, []string{"a"}, time.Minute, "bc"},
		"it is far for a moment":     {3, []string{"a"}, 4 * time.Second, "a"},
		"a follower is far":          {3, []string{"c"}, time.Minute, "a"},
		"all are far":                {3, []string{"a", "b", "c"}, time.Minute, "a"},
		"the near ones are too few":  {5, []string{"a", "b", "c"}, time.Minute, "a"},
		"the near ones are a quorum": {5, []string{"a", "b"}, time.Minute, "cde"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, c.members, func(s *scenario) {
				for _, address := range c.far {
					s.SetDistance(address, far)
				}
				s.pass(c.lasts)
				for _, address := range c.far {
					s.SetDistance(address, 0)
				}
				s.pass(20 * time.Second)
				status := s.Node("b").Status(s.t.Context())
				gaveWay := status.Members[0].GaveWay != ""
				if !strings.Contains(c.leaders, status.Leader) || gaveWay != (status.Leader != "a") {
					s.t.Fatalf("status %+v, want one of %q to lead", status, c.leaders)
				}
				s.wantWhole(machines[:c.members]...)
			})
		})
	}
}

func TestTheLeadDoesNotGoRoundIfWhoeverLeadsIsSlow(t *testing.T) {
	play(t, 3, func(s *scenario) {
		moves := 0
		for leader, end := "a", time.Now().Add(4*time.Minute); time.Now().Before(end); s.pass(time.Second) {
			if now := s.leader("a"); now != leader && now != "" {
				s.SetDistance(leader, 0)
				leader = now
				moves++
			}
			s.SetDistance(leader, 20*time.Millisecond)
		}
		if moves != 2 {
			s.t.Errorf("the lead moved %d times, want each member to be tried once", moves)
		}
	})
}

func TestStatusHasTheTimesOfRoundTripsAndSyncs(t *testing.T) {
	play(t, 3, func(s *scenario) {
		s.SetDistance("c", 20*time.Millisecond)
		s.Disk("b").SetLatency(300 * time.Millisecond)
		defer s.keepWriting("a")()
		s.pass(20 * time.Second)
		m := s.Node("a").Status(s.t.Context()).Members
		const fast = 5 * time.Millisecond
		if m[0].RoundTrip > fast || m[0].Sync > fast || m[1].Sync < 2*fast || m[2].RoundTrip < 40*time.Millisecond {
			s.t.Errorf("members %+v", m)
		}
	})
}
