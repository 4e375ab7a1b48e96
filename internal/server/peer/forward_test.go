package peer

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/register"
)

func TestNothingIsForwardedOnceTheLeaderIsGivenUp(t *testing.T) {
	view, changed := register.View{Leader: "a"}, make(chan struct{})
	f := newForwarder(func() (register.View, <-chan struct{}) { return view, changed })
	var p Peers
	p.forward.Store(f)
	var before, after api.Code
	p.Forward(&commit.Request{}, func(o *api.Outcome) { before = o.GetError().GetCode() })

	close(changed)
	view, changed = register.View{}, make(chan struct{})
	p.Forward(&commit.Request{}, func(o *api.Outcome) { after = o.GetError().GetCode() })
	f.abandon()
	if before != api.Code_UNKNOWN || after != api.Code_UNAVAILABLE {
		t.Errorf("the write before ended as %v, and the one after as %v", before, after)
	}
}
