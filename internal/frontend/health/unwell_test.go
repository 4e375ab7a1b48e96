package health

import (
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client/admin"
)

func TestAllIsNotWellWhenOneOfFiveAnswersAndDoesNotVote(t *testing.T) {
	s := sound()
	s.membership.Members = append(s.membership.Members,
		&api.Member{Address: "d", Reachable: true, Votes: true}, &api.Member{Address: "e", Reachable: true})
	s.reports = append(s.reports, admin.Report{Address: "e", Status: &api.ServerStatus{Address: "e", Ready: true, Committer: "a", Version: 1000}})
	s.membership.Waiting = "e cannot write its disk"
	if found := Judge(s.reports, s.membership).Findings; len(found) != 1 || !strings.Contains(found[0].Problem, s.membership.Waiting) {
		t.Errorf("found %+v", found)
	}
}

// Such a server refuses every read and write. On a quiet tree it does not lag.
func TestAllIsNotWellWhenAFollowerIsCutOffFromTheMembers(t *testing.T) {
	s := sound()
	s.reports = append(s.reports, admin.Report{Address: "f", Status: &api.ServerStatus{Address: "f", Ready: true, Version: 1000}})
	c := Judge(s.reports, s.membership)
	if c.Whole() || len(c.Findings) != 1 || !strings.HasPrefix(c.Findings[0].Problem, "f ") {
		t.Errorf("whole: %v; found %+v", c.Whole(), c.Findings)
	}
}

func TestAllIsNotWellWhenAServerIsTooOldForTheTree(t *testing.T) {
	for _, format := range []uint32{0, 6} {
		s := sound()
		for _, r := range s.reports {
			r.Status.WritesFormat, r.Status.TreeFormat = 7, 7
		}
		s.reports[1].Status.WritesFormat, s.reports[1].Status.TreeFormat = format, format
		c := Judge(s.reports, s.membership)
		if c.Whole() || len(c.Findings) != 1 || !strings.HasPrefix(c.Findings[0].Problem, "b ") {
			t.Errorf("whole: %v; found %+v", c.Whole(), c.Findings)
		}
	}
}
