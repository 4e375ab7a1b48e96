package commit_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/claims"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

// newMount returns a claimant whose locks leave traces.
func newMount(t *testing.T, n *Node) *claimant {
	take := &api.TakeClaimLease{Nonce: 1, Seconds: 8, Polls: true}
	version := n.DoOps(&api.Op{Op: &api.Op_TakeClaimLease{TakeClaimLease: take}})
	return &claimant{t, n, &api.Fence{Lease: &api.Lease{Version: version, Nonce: 1}}}
}

func (c *claimant) resume(claim uint64, ranges ...*api.LockRange) *api.Op {
	op := lock(claim, "", ranges...)
	op.GetLock().Resumes = c.fence
	return op
}

// keepAlive lets time pass, in which only some claimants renew their leases.
func keepAlive(length time.Duration, live ...*claimant) {
	for range length / time.Second {
		Pass(time.Second)
		for _, c := range live {
			c.want(api.Code_OK)
		}
	}
}

func TestALostLockIsResumedUnlessSomethingCameBetween(t *testing.T) {
	firstTen, later := &api.LockRange{Last: 9, Exclusive: true}, &api.LockRange{First: 10, Last: 19, Exclusive: true}
	borrow := func(r *api.LockRange) func(_, other *claimant) {
		return func(_, other *claimant) { other.want(api.Code_OK, lock(1, "/d/f", r), lock(1, "")) }
	}
	change := func(ops string) func(_, other *claimant) {
		return func(_, other *claimant) { other.node.Do("%s", ops) }
	}
	for name, story := range map[string]struct {
		held, wanted  *api.LockRange
		before, after func(holder, other *claimant) // These come before the lease ends, and after.
		want          api.Code
	}{
		"nothing":                  {held: wholeFile},
		"a change of another file": {held: wholeFile, after: change("put /d/g")},
		"a lock of other bytes":    {held: firstTen, after: borrow(later)},
		"another shared lock":      {held: sharedFile, after: borrow(sharedFile)},
		"a change while it held":   {held: wholeFile, before: change("put /d/f new -replace")},
		"a removal while it held":  {held: wholeFile, before: change("rm /d/f")},
		"a move above it":          {held: wholeFile, after: change("mv /d /e; mv /e /d")},
		"a failover": {held: wholeFile, after: func(holder, other *claimant) {
			other.node.Kill()
			holder.node = nil
		}},

		"a shared lock":     {held: wholeFile, after: borrow(sharedFile), want: api.Code_CONFLICT},
		"an exclusive lock": {held: sharedFile, after: borrow(later), want: api.Code_CONFLICT},
		"a waiter": {held: firstTen, want: api.Code_CONFLICT,
			before: func(_, other *claimant) { other.want(api.Code_OK, waitFor(1, "/d/f", sharedFile)) },
			after:  func(_, other *claimant) { other.want(api.Code_OK, lock(1, "")) }},
		"a rewrite":       {held: wholeFile, after: change("put /d/f new -replace"), want: api.Code_CONFLICT},
		"a removal":       {held: wholeFile, after: change("rm /d/f; put /d/f"), want: api.Code_CONFLICT},
		"a move and back": {held: wholeFile, after: change("mv /d/f /e; mv /e /d/f"), want: api.Code_CONFLICT},
		"a restore above it": {held: wholeFile, want: api.Code_CONFLICT,
			before: change("cp /d /old; put /d/f new -replace"), after: change("cp /old /d -replace -force")},
		"too long":           {held: wholeFile, after: func(_, _ *claimant) { Pass(11 * time.Minute) }, want: api.Code_CONFLICT},
		"an operator's drop": {held: wholeFile, before: func(holder, _ *claimant) { holder.end() }, want: api.Code_CONFLICT},
		"more than it held":  {held: firstTen, wanted: wholeFile, want: api.Code_CONFLICT},
		"a stronger mode":    {held: sharedFile, wanted: wholeFile, want: api.Code_CONFLICT},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *Cluster) {
				n := c.Lead("a", commit.Options{})
				n.Do("mkdir /d; put /d/f")
				holder, other := newMount(t, n), newClaimant(t, n, "other", 8)
				holder.want(api.Code_OK, lock(1, "/d/f", story.held))
				if story.before != nil {
					story.before(holder, other)
				}
				keepAlive(10*time.Second, other)
				if story.after != nil {
					story.after(holder, other)
				}
				if holder.node == nil {
					n = c.Lead("b", commit.Options{})
					holder.node = n
				}
				again := newMount(t, n)
				if story.wanted == nil {
					story.wanted = story.held
				}
				for range 2 {
					again.want(story.want, holder.resume(1, story.wanted))
				}
				holder.want(api.Code_FENCED, optest.Ops("put /late")...)
				locked, err := claims.IsLocked(catalogOf(t, n), "/d/f")
				if want := story.want == api.Code_OK && name != "a removal while it held"; err != nil || locked != want {
					t.Errorf("the file is locked: %v, %v", locked, err)
				}
				Pass(11 * time.Minute)
				wantNoClaims(t, n)
			})
		})
	}
}

func TestAMountResumesHundredsOfLocks(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		holder := newMount(t, n)
		var locks, resumes []*api.Op
		for i := range uint64(300) {
			locks = append(locks, optest.Ops("put /%d", i)[0], lock(i, fmt.Sprint("/", i), wholeFile))
			resumes = append(resumes, holder.resume(i, wholeFile))
		}
		holder.want(api.Code_OK, locks...)
		newMount(t, n).want(api.Code_CONFLICT, resumes[0]) // Its lease is live.
		Pass(10 * time.Second)
		again := newMount(t, n)
		again.want(api.Code_OK, resumes...)
		again.end()
		Pass(2 * time.Second)
		wantNoClaims(t, n)
	})
}

func TestALockPassesOverAWaiterWhileThatIsSilent(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		n.Do("put /f")
		holder, silent, live := newClaimant(t, n, "one", 8), newClaimant(t, n, "two", 8), newClaimant(t, n, "three", 8)
		holder.want(api.Code_OK, lock(1, "/f", wholeFile))
		silent.want(api.Code_OK, waitFor(1, "/f", wholeFile))
		live.want(api.Code_OK, waitFor(1, "/f", wholeFile))
		keepAlive(5*time.Second, holder, live)
		holder.want(api.Code_OK, lock(1, ""))
		if !silent.waiting(1) || live.waiting(1) {
			t.Error("the lock has not gone to the waiter that is alive")
		}
		live.want(api.Code_OK, lock(1, ""))
		keepAlive(2*time.Second, silent)
		if silent.waiting(1) {
			t.Error("the waiter has come back, and has not been granted a lock that is free")
		}
	})
}

func TestAWaiterThatWasSilentIsGrantedHoweverShortTheEpochs(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		n.Do("put /f")
		holder, silent := newClaimant(t, n, "one", 8), newClaimant(t, n, "two", 8)
		holder.want(api.Code_OK, lock(1, "/f", wholeFile))
		silent.want(api.Code_OK, waitFor(1, "/f", wholeFile))
		keepAlive(5*time.Second, holder)
		holder.want(api.Code_OK, lock(1, ""))
		n.Kill()
		silent.node = c.Lead("b", commit.Options{})
		silent.want(api.Code_OK)
		if silent.waiting(1) {
			t.Error("a renewal has left the waiter behind a lock that is free")
		}
	})
}

func TestAHolderThatWasHeardAgainHasItsWholeLeaseAfterAFailover(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		n.Do("put /f")
		holder := newClaimant(t, n, "one", 8)
		holder.want(api.Code_OK, lock(1, "/f", wholeFile))
		Pass(6 * time.Second)
		keepAlive(2*time.Second, holder)
		n.Kill()
		holder.node = c.Lead("b", commit.Options{})
		Pass(11 * time.Second)
		holder.want(api.Code_OK)
	})
}
