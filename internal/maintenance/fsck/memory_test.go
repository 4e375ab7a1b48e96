package fsck

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
)

func TestAResumedCheckSkipsOnlyWhatWasCheckedAsDeeply(t *testing.T) {
	pack := block.PackID{Number: 1, Kind: block.Bodies}
	for _, c := range []struct {
		before  *api.Landmark
		now     *api.CheckRequest
		skipped bool
	}{
		{&api.Landmark{}, &api.CheckRequest{}, true},
		{&api.Landmark{Data: true, Imports: true}, &api.CheckRequest{Imports: true}, true},
		{&api.Landmark{Imports: true}, &api.CheckRequest{Data: true}, false},
		{&api.Landmark{Data: true}, &api.CheckRequest{Imports: true}, false},
		{&api.Landmark{Copy: []byte("another")}, &api.CheckRequest{}, false},
	} {
		c.before.Pack = pack.String()
		c.now.Passed = []*api.Landmark{c.before}
		if _, skipped := newMemory(c.now, nil).landmarks.GetIfPresent(identity{pack: pack}); skipped != c.skipped {
			t.Errorf("%v: skipped is %v", c.now, skipped)
		}
	}
}
