package register

import (
	"strconv"
	"testing"

	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

func TestWhichAnswersCoverTheMembers(t *testing.T) {
	// A letter for each member: trusted, restarted, empty, or absent.
	kinds := map[rune]*pb.Report{'t': {Trusted: true}, 'r': {Record: &pb.Record{Tip: &pb.Tip{}}}, 'e': {}}
	for letters, want := range map[string]bool{
		"r": true, "e": false,
		"rr": true, "re": true, "t-": false,
		"tt-": true, "tr-": false, "rr-": false, "te-": false, "rrr": true, "rre": true, "tee": false,
		"ttt--": true, "ttr--": false, "rrrr-": true, "rrre-": true, "rrree": true, "ttee-": false,
	} {
		r, members := make(roll), []string(nil)
		for i, letter := range letters {
			members = append(members, strconv.Itoa(i))
			r[members[i]] = kinds[letter]
		}
		if got := r.covers(members); got != want {
			t.Errorf("%s: %v, want %v", letters, got, want)
		}
	}
}

func TestWhoseWordBearsAMemoOut(t *testing.T) {
	old, next := []string{"a", "b", "c"}, []string{"b", "d", "e"}
	report := func(ballot uint64, members, successors []string, known *pb.Admissions) *pb.Report {
		tip := &pb.Tip{Ballot: ballot, Members: members, State: &pb.State{Successors: successors}}
		return &pb.Report{Record: &pb.Record{Promised: 9, Tip: tip, Admissions: known}}
	}
	none, later := new(pb.Admissions), admitting(2, "b")
	for name, c := range map[string]struct {
		others roll
		want   bool
	}{
		"nobody else":                         {roll{}, false},
		"a member of a later group":           {roll{"a": report(3, old, nil, none)}, true},
		"one that knows of an admission":      {roll{"a": report(3, old, nil, later)}, false},
		"one of an earlier release":           {roll{"a": report(1, old, nil, nil)}, false},
		"one with an empty disk":              {roll{"a": {}}, false},
		"a laggard, against the newest":       {roll{"a": report(1, old, nil, none), "c": report(3, old, nil, later)}, false},
		"one that has handed the value on":    {roll{"a": report(2, old, next, none)}, false},
		"the same, and one of its successors": {roll{"a": report(2, old, next, none), "d": {}}, true},
		"one of the new members":              {roll{"d": report(3, next, nil, none)}, true},
	} {
		c.others["b"] = report(1, old, nil, none)
		if got := c.others.bearsOut("b"); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}
