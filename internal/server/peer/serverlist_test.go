package peer

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestPacksReachEveryServerAndTheLeaderFeedsOnlyMembers(t *testing.T) {
	var servers []string
	for i := range 32 {
		servers = append(servers, fmt.Sprintf("s%02d", i))
	}
	members, leader := []string{"s00", "s07", "s31"}, "s07"
	fed := map[string]int{}
	for _, s := range servers {
		if s != leader {
			fed[feeder(s, leader, members, servers)]++
		}
		for at, hops := s, 0; at != leader; at, hops = feeder(at, leader, members, servers), hops+1 {
			if hops == 5 {
				t.Fatalf("%s is over five hops from the leader", s)
			}
		}
	}
	for s, n := range fed {
		if n > feedFanout || s == leader && n != 2 {
			t.Errorf("%s feeds %d servers", s, n)
		}
	}
}

func TestServerListKnowsWhoIsUnsteadyWhileThatRuns(t *testing.T) {
	r := NewServerList([]string{"a", "b"})
	for _, step := range []struct {
		report *Attendance
		want   []string
	}{
		{&Attendance{Address: "b", Serving: true, Unsteady: true}, []string{"b"}},
		{&Attendance{Address: "a", Serving: true, Unsteady: true}, []string{"a", "b"}},
		{&Attendance{Address: "b", Serving: true}, []string{"a"}},
		{&Attendance{Address: "a", Unsteady: true}, nil},
	} {
		before := r.Servers()
		r.hear(step.report)
		if !slices.Equal(r.Unsteady(), step.want) || r.Servers() == before {
			t.Errorf("after %v the unsteady are %q, and clients are told: %v", step.report, r.Unsteady(), r.Servers() != before)
		}
	}
}

func TestServerListDropsWhoLeavesOrFallsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewServerList([]string{"leaves", "silent", "stays"})
		r.hear(&Attendance{Address: "leaves"})
		for range absentAfter/attendEvery + 1 {
			time.Sleep(attendEvery)
			r.hear(&Attendance{Address: "stays", Serving: true})
			r.hear(&Attendance{Address: "joins", Serving: true})
		}
		if got := *r.Servers(); !slices.Equal(got, []string{"joins", "stays"}) {
			t.Errorf("the server list is %q", got)
		}
	})
}
