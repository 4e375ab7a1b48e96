package commit_test

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

func TestAStreamOfColdWritesIsSoonNoLongerParked(t *testing.T) {
	const wave = 200
	simulate(t, func(t *testing.T, c *Cluster) {
		var ops []*api.Op
		for i := range 2 * wave {
			ops = append(ops, optest.Ops("mkdir -p /runs/%d; put /runs/%[1]d/old%[1]d", i)...)
		}
		c.Lead("first", commit.Options{}).DoOps(ops...)
		Checkpoint()

		n := c.Lead("second", commit.Options{})
		parked := func(from int) uint64 {
			before := n.Committer.Parked.Load()
			var calls []*Call
			for i := range wave {
				calls = append(calls, n.Send(Write("put /runs/%d/new", from+i)))
			}
			for _, call := range calls {
				wantCode(t, call, api.Code_OK)
			}
			return n.Committer.Parked.Load() - before
		}
		if first, second := parked(0), parked(wave); first == 0 || second != 0 {
			t.Errorf("%d writes of the first wave were parked, and %d of the second", first, second)
		}
		wantCode(t, n.Send(Write("put /runs/absent/new")), api.Code_NOT_FOUND)
		wantPathsUnder(t, n, "/runs", 4*wave)
	})
}
