package recovery_test

import (
	"testing"

	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/maintenance/recovery"
)

func TestAnEarlierRootIsAdmittedOnlyIfItHasRebuiltWhatIsLost(t *testing.T) {
	for _, lostFirst := range []bool{true, false} {
		simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
			n := c.Lead("a", commit.Options{})
			n.Do("put /first")
			Checkpoint()
			n.Do("put /second")
			Checkpoint()
			top := n.Latest().Checkpoint.Root.Children.Ref().Pack
			n.Kill()
			if lostFirst {
				c.Lose(top)
			}
			plan, err := recovery.Survey(t.Context(), recovery.Config{Store: c.Store, AcceptLoss: true})
			must(t, err)
			root, err := plan.Root(t.Context(), c.Store)
			must(t, err)

			c.Lose(top)
			plan, err = recovery.Survey(t.Context(), recovery.Config{Store: c.Store, AcceptLoss: true, DryRun: true})
			must(t, err)
			admitted, err := plan.Admits(t.Context(), c.Store, root)
			must(t, err)
			if admitted != lostFirst {
				t.Fatalf("lost before the first run: %t; admitted: %t", lostFirst, admitted)
			}
			if admitted {
				wantPaths(t, At(t, c.Store, root).Lead("new", commit.Options{}), "/first", "/second")
			}
		})
	}
}
