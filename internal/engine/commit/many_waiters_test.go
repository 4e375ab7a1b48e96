package commit_test

import (
	"runtime"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

// Workers each wait for a range of their own, behind one lock on the whole file. No other write
// commits while the committer grants them, so that work must not grow as the square of their number.
// It is counted in allocations, which a busy machine does not change.
func TestAnUnlockCostsInProportionToItsWaiters(t *testing.T) {
	cost := func(waiters uint64) (allocations uint64) {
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
			for i := range waiters {
				if workers.waiting(i + 1) {
					t.Fatalf("waiter %d was not granted", i)
				}
			}
		})
		t.Logf("%d waiters: %d allocations", waiters, allocations)
		return allocations
	}
	if few, many := cost(500), cost(4000); many > 24*few {
		t.Errorf("8 times as many waiters cost %d times as much", many/few)
	}
}

// Each waiter holds the range that the one before it wants, and gives that up when it is granted. So they are granted from last to first.
func TestAnUnlockCostsInProportionToAChainOfGrants(t *testing.T) {
	cost := func(waiters uint64) (bytes uint64) {
		simulate(t, func(t *testing.T, c *Cluster) {
			n := c.Lead("a", commit.Options{})
			n.Do("put /f")
			owners := newClaimant(t, n, "one", 60)
			only := func(i uint64) *api.LockRange { return &api.LockRange{First: i, Last: i, Exclusive: true} }
			for i := range waiters + 1 {
				owners.want(api.Code_OK, lock(i, "/f", only(i)))
			}
			for i := range waiters {
				owners.want(api.Code_OK, waitFor(i, "/f", only(i+1)))
			}
			bytes = allocatedBy(func() { owners.want(api.Code_OK, lock(waiters, "")) })
			checkLocks(t, n)
			if owners.waiting(0) {
				t.Error("the first waiter was not granted")
			}
		})
		return bytes
	}
	if few, many := cost(75), cost(600); many > 24*few {
		t.Errorf("8 times as many waiters cost %d times as much", many/few)
	}
}

// Machines die while their readers share a lock for which writers wait. The end of a lease cannot be refused, and no other write commits meanwhile.
func TestTheEndOfALeaseLooksAtEachWaiterOnce(t *testing.T) {
	const machines, each, waiters = 16, 64, 1000
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{CheckpointEvery: time.Hour})
		n.Do("put /f")
		for range machines {
			var shares []*api.Op
			for i := range uint64(each) {
				shares = append(shares, lock(i, "/f", sharedFile))
			}
			newClaimant(t, n, "dead", 10).want(api.Code_OK, shares...)
		}
		writers := newClaimant(t, n, "alive", 60)
		var waits []*api.Op
		for i := range uint64(waiters) {
			waits = append(waits, waitFor(i, "/f", &api.LockRange{First: i, Last: i, Exclusive: true}))
		}
		writers.want(api.Code_OK, waits...)

		bytes := allocatedBy(func() { Pass(20 * time.Second) })
		if bytes > 100<<20 {
			t.Errorf("the end of the leases allocated %d MiB", bytes>>20)
		}
		checkLocks(t, n)
		for i := range uint64(waiters) {
			if writers.waiting(i) {
				t.Fatalf("waiter %d was not granted", i)
			}
		}
	})
}

// Each waiter wants many ranges, so that even one look at them all is costly. The ends of many leases must not all be in one commit.
func TestCostlyEndsOfLeasesAreSpreadOverCommits(t *testing.T) {
	const machines, waiters = 48, 600
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{CheckpointEvery: time.Hour})
		n.Do("put /f")
		var ends []*api.Op
		for range machines {
			reader := newClaimant(t, n, "dead", 60)
			reader.want(api.Code_OK, lock(1, "/f", sharedFile))
			ends = append(ends, &api.Op{Op: &api.Op_EndClaimLease{EndClaimLease: &api.EndClaimLease{Lease: reader.fence.GetLease()}}})
		}
		var ranges []*api.LockRange
		for i := range uint64(api.MaxLockRanges) {
			ranges = append(ranges, &api.LockRange{First: 2 * i, Last: 2 * i, Exclusive: true})
		}
		writers := newClaimant(t, n, "alive", 60)
		for i := range uint64(waiters) {
			writers.want(api.Code_OK, waitFor(i, "/f", ranges...))
		}

		writes := 0
		for ; writers.waiting(0) && writes < machines; writes++ {
			n.DoOps(ends...)
		}
		if writes < 2 || writers.waiting(0) {
			t.Errorf("after %d writes, the first waiter still waits: %v", writes, writers.waiting(0))
		}
		checkLocks(t, n)
	})
}
