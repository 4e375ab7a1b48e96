package commit_test

import (
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// The committer dies once it has announced a checkpoint, but before a pack of that has been fed to anybody.
// The other member has every commit, and so all that is in that pack.
func TestAFailoverDoesNotWaitForTheStoreToShowACheckpoint(t *testing.T) {
	known.Bug(t)
	simulate(t, func(t *testing.T, c *Cluster) {
		a, b := c.Lead("a", commit.Options{}), c.Start("b", commit.Options{})
		a.Do("mkdir /d; put /d/f")
		Checkpoint()
		show := hide(t, c, b.Replica.Current().Checkpoint.ReplyCache.Pack)
		a.Kill()
		c.Register.Lead("b")
		Pass(2 * time.Second)
		if b.Committer.Epochs.Load() == 0 {
			t.Error("nobody commits while the store hides the pack")
		}
		show()
		b.Do("put /d/g")
	})
}
