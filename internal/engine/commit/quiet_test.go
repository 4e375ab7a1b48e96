package commit_test

import (
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

func TestATreeThatIsAlwaysALittleBusyWritesFewCheckpoints(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{CheckpointEvery: 4 * time.Second})
		writes := 0
		checkpointsIn := func(seconds int) uint64 {
			before := n.Committer.Checkpoints.Load()
			for end := time.Now().Add(time.Duration(seconds) * time.Second); time.Now().Before(end); writes++ {
				n.Do("mkdir /%d", writes)
				Pass(time.Second)
			}
			return n.Committer.Checkpoints.Load() - before
		}
		atFirst := checkpointsIn(200)
		checkpointsIn(600)
		later := checkpointsIn(200)
		Pass(time.Hour)
		rested := checkpointsIn(200)
		if atFirst < 39 || later < 9 || later > 11 || rested < 39 {
			t.Errorf("200 s had %d checkpoints at first, %d later, and %d after a rest", atFirst, later, rested)
		}
	})
}
