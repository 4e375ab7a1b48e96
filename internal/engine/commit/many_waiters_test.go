package commit_test

import (
	"runtime"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// Workers each wait for a range of their own, behind one lock on the whole file. No other write
// commits while the committer grants them, so that work must not grow as the square of their number.
// It is counted in allocations, which a busy machine does not change.
func TestAnUnlockCostsInProportionToItsWaiters(t *testing.T) {
	known.Bug(t)
	cost := func(waiters uint64) (allocations uint64) {
		began := time.Now()
		simulate(t, func(t *testing.T, c *Cluster) {
			n := c.Lead("a", commit.Options{})
			n.Do("put /f")
			holder, workers := newClaimant(t, n, "one", 60), newClaimant(t, n, "two", 60)
			holder.want(api.Code_OK, lock(1, "/f", wholeFile))
			var calls []*Call
			for i := range waiters {
				calls = append(calls, workers.send(waitFor(i+1, "/f", &api.LockRange{First: 10 * i, Last: 10*i + 9, Exclusive: true})))
			}
			for _, call := range calls {
				call.Outcome()
			}

			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			holder.want(api.Code_OK, lock(1, ""))
			runtime.ReadMemStats(&after)
			allocations = after.Mallocs - before.Mallocs
		})
		t.Logf("%d waiters: %d allocations, %v", waiters, allocations, time.Since(began))
		return allocations
	}
	if few, many := cost(500), cost(4000); many > 24*few {
		t.Errorf("8 times as many waiters cost %d times as much", many/few)
	}
}
