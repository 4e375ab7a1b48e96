package register

import (
	"fmt"
	"testing"

	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

func TestWhichAnswersProveARead(t *testing.T) {
	leader := &pb.Standing{Question: 5, Group: 9, Seat: 1, Term: 3, View: &pb.View{Members: three}}
	for name, c := range map[string]struct {
		other  *pb.Standing
		proves bool
	}{
		"the same term":             {&pb.Standing{Question: 5, Group: 9, Seat: 2, Term: 3}, true},
		"an earlier term":           {&pb.Standing{Question: 5, Group: 9, Seat: 2, Term: 2}, true},
		"a later question":          {&pb.Standing{Question: 6, Group: 9, Seat: 2, Term: 3}, true},
		"a later term":              {&pb.Standing{Question: 5, Group: 9, Seat: 2, Term: 4}, false},
		"an earlier question":       {&pb.Standing{Question: 4, Group: 9, Seat: 2, Term: 3}, false},
		"another group":             {&pb.Standing{Question: 5, Group: 8, Seat: 2, Term: 3}, false},
		"no group":                  {&pb.Standing{Question: 5}, false},
		"the leader, by other name": {leader, false},
		"no answer":                 {nil, false},
	} {
		canvass := newCanvass(t.Context(), nil, nil)
		for i, standing := range []*pb.Standing{leader, c.other} {
			canvass.lines[fmt.Sprint(i)] = &line{standing: standing}
		}
		if view, _ := canvass.proof(5, nil); (view != nil) != c.proves {
			t.Errorf("with %s, the proof is %v", name, view)
		}
	}
}

func TestOnlyALeaderThatHasCommittedInItsTermTellsItsState(t *testing.T) {
	n := openAlone(t, someRecord())
	configuration := someConfiguration()
	configuration.Members = []string{"a"}
	must(n.join(configuration))
	n.update(func() {
		if !n.group.leading() || n.standing().GetView() != nil {
			t.Errorf("a leader whose first entry is on no disk stands at %v", n.standing())
		}
	})
	must(n.writeRecord())
	n.update(func() {
		if n.standing().GetView() == nil {
			t.Error("a leader that has committed tells no state")
		}
	})
}
