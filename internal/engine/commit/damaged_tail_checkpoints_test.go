package commit_test

import (
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// While nobody puts the block back or discards it, the tail grows until writes are refused.
func TestADamagedBlockThatTheTailChangesDoesNotStopCheckpoints(t *testing.T) {
	known.Bug(t)
	simulate(t, func(t *testing.T, c *Cluster) {
		damageTail(t, c)
		b := c.Lead("b", commit.Options{})
		Pass(time.Minute)
		version := b.Do("put /sound/g")
		Pass(10 * time.Minute)
		if s := b.Latest(); s.Checkpoint.Number < version {
			t.Errorf("a write elsewhere is in no checkpoint: {%v}", b.Committer.DescribeCheckpoints(s))
		}
	})
}
