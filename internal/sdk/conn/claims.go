package conn

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
)

// All the locks and open files of one Conn are under one claim lease, which it takes when it first needs one.
//
// Invariants:
//   - Every write that can change the tree carries the lease's fence, from before a lock is granted until the lock has
//     been given up. If the lease ends meanwhile, the servers refuse them all. Which are sent again is told in holds.go.
//   - A write whose outcome is unknown raises the fence's generation.
//     So it cannot land after the next change of a lock.
//   - The fence names the last change of a lock. If a recovery has undone that, the lease counts as ended.
//   - A claim that the servers may hold and its owner does not is released in the background.
const (
	// claimLeaseDuration is how long locks and open files outlive a holder that dies or is cut off.
	claimLeaseDuration = 8 * time.Second
	renewEvery         = claimLeaseDuration / 5
	// trustFor is how long a renewal shows that the committer still has this client asked about its files.
	// That stops after leases.Term, which leaves a second for the next poll.
	trustFor = 3 * time.Second
	// idleRenewals is how many times in a row a lease with no claims is renewed before it is ended.
	idleRenewals = 5
)

// claimTable is what a Conn knows of its claims.
type claimTable struct {
	used    atomic.Bool // It spares the writes of most clients the mutex.
	numbers atomic.Uint64

	mu     sync.Mutex
	lease  *ClaimLease   // It is nil if there is none, or the last has ended.
	taking chan struct{} // It is closed when the lease that is being taken has been, or has not.

	// See holds.go.
	holds      map[*hold]bool
	standings  [lost + 1]int // This counts the holds, so that a write need not look at each.
	flights    map[*boundWrite]bool
	unanswered uint64        // This counts the attempts to resume a lock that have had no verdict.
	news       chan struct{} // Unless it is nil, it is closed after the next attempt.
	diminished uint64        // This counts the times that a lock has been lost, released or weakened.

	lingering map[uint64]*Lock // By claim, these are the locks that may come to have a spare.
}

// ClaimLease is under the table's mutex.
type ClaimLease struct {
	id         *api.Lease
	generation uint64
	lockedIn   []uint64  // This is api.Fence.locked_in. It is replaced, and never changed in place.
	heard      time.Time // The committer has renewed it since then.
	claims     int       // How many locks and open files use it, including those on their way.
	joined     bool      // A claim has joined it since the last renewal was due, and may have left again.
	ended      bool
	repairs    map[uint64]func(context.Context) // By claim, what makes the servers agree with this client again.
	over       chan struct{}                    // It is closed when ended is set.
}

// needsFence reports whether op does more than look after a pin or a write lease.
func needsFence(op *api.Op) bool {
	return op.GetTakeLease() == nil && op.GetRenewLease() == nil && op.GetDropLease() == nil
}

// sendUnder makes a write under a lease. It fails with FENCED only if the lease has ended.
func (c *Conn) sendUnder(ctx context.Context, lease *ClaimLease, r Request) (*api.Outcome, error) {
	for {
		fence := c.claims.fence(lease)
		if fence == nil {
			return nil, ErrLockLost
		}
		sent := time.Now()
		repeats := r.Ticket.InDoubt()
		outcome, err := c.send(ctx, fence, r)
		if errors.Is(err, api.Code_UNKNOWN) && len(r.Ops) > 0 {
			c.claims.locked(func() { lease.generation++ })
		}
		if err == nil && outcome.GetVersion() > 0 {
			c.claims.locked(func() {
				if sent.After(lease.heard) {
					lease.heard = sent
				}
			})
		}
		if err == nil && slices.ContainsFunc(r.Ops, func(op *api.Op) bool { return op.GetLock() != nil }) {
			c.claims.noteLockChange(lease, outcome.GetVersion(), fence.GetLockedIn())
		}
		if !errors.Is(err, api.Code_FENCED) {
			return outcome, err
		}
		// A repeat may have been given the outcome of its first attempt, which tells nothing of the present fence.
		if !repeats && c.claims.fence(lease).GetGeneration() <= fence.GetGeneration() {
			c.claims.locked(func() { c.claims.end(lease) })
			return outcome, ErrLockLost
		}
	}
}

func (t *claimTable) locked(change func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	change()
}

// fence returns nil if the lease is known to have ended.
func (t *claimTable) fence(lease *ClaimLease) *api.Fence {
	t.mu.Lock()
	defer t.mu.Unlock()
	if lease.ended {
		return nil
	}
	return &api.Fence{Lease: lease.id, Generation: lease.generation, LockedIn: lease.lockedIn}
}

// noteLockChange has later fences name a version in which a lock changed. The versions that were checked by then
// come before it in the log, so it stands for them.
func (t *claimTable) noteLockChange(lease *ClaimLease, version uint64, checked []uint64) {
	if version == 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	covered := func(v uint64) bool { return v == version || v < version && slices.Contains(checked, v) }
	lease.lockedIn = append(slices.DeleteFunc(slices.Clone(lease.lockedIn), covered), version)
}

// end notes that a lease has ended, and with it its locks. The mutex must be held.
func (t *claimTable) end(lease *ClaimLease) {
	if lease.ended {
		return
	}
	lease.ended = true
	close(lease.over)
	t.lease = nil
	for _, h := range slices.Collect(maps.Keys(t.holds)) {
		switch {
		case h.standing != firm:
		case h.lock != nil && h.lock.conn.polls.Load():
			t.recount(h, lapsed)
			go h.lock.resume(h)
		default:
			t.lose(h)
		}
	}
}

// JoinLease returns the lease for a new claim, which it counts. The claim must leave it again.
func (c *Conn) JoinLease(ctx context.Context) (*ClaimLease, error) {
	if err := c.awaitUnfenced(ctx); err != nil {
		return nil, err
	}
	return c.joinLease(ctx)
}

// joinLease is JoinLease, whatever has become of any lock.
func (c *Conn) joinLease(ctx context.Context) (*ClaimLease, error) {
	t := &c.claims
	t.used.Store(true)
	// Without this bound, all who wait would take their turn at timing out.
	waiting, cancel := Bound(ctx, c.Options().Timeout)
	defer cancel()
	for {
		t.mu.Lock()
		lease, taking := t.lease, t.taking
		switch {
		case lease != nil:
			lease.claims++
			lease.joined = true
			t.mu.Unlock()
			return lease, nil
		case taking == nil:
			t.taking = make(chan struct{})
			t.mu.Unlock()
			return c.takeClaimLease(ctx)
		}
		t.mu.Unlock()
		select {
		case <-taking:
		case <-waiting.Done():
			return nil, GaveUp(ctx, api.Errorf(api.Code_UNAVAILABLE, "", "nothing was sent"))
		}
	}
}

// LeaveLease undoes a JoinLease.
func (c *Conn) LeaveLease(lease *ClaimLease) { c.claims.locked(func() { lease.claims-- }) }

// Ended reports whether a lease is known to have ended.
func (c *Conn) Ended(lease *ClaimLease) bool { return c.claims.fence(lease) == nil }

// AskAbout brings Ended up to date, by asking a server.
func (c *Conn) AskAbout(ctx context.Context, lease *ClaimLease) error {
	switch _, err := c.sendUnder(ctx, lease, Request{}); {
	case errors.Is(err, api.Code_FENCED):
		return nil
	case errors.Is(err, api.Code_UNKNOWN):
		return GaveUp(ctx, api.Errorf(api.Code_UNAVAILABLE, "", "a question about a lease went unanswered"))
	default:
		return err
	}
}

// Lasts reports whether a lease has time left. It asks a server, unless one has renewed the lease lately.
func (c *Conn) Lasts(ctx context.Context, lease *ClaimLease) (bool, error) {
	var heard time.Time
	c.claims.locked(func() { heard = lease.heard })
	// The monotonic clock stops during a suspend.
	if max(time.Since(heard), time.Since(heard.Round(0))) > trustFor {
		if err := c.AskAbout(ctx, lease); err != nil {
			return false, err
		}
	}
	return !c.Ended(lease), nil
}

// ID returns the name of the lease on the wire.
func (l *ClaimLease) ID() *api.Lease { return l.id }

func (c *Conn) takeClaimLease(ctx context.Context) (*ClaimLease, error) {
	machine, _ := os.Hostname() // It is only for people.
	take := &api.TakeClaimLease{Nonce: rand.Uint64(), Seconds: Seconds(claimLeaseDuration), Machine: machine}
	take.Polls = c.polls.Load()
	op := &api.Op{Op: &api.Op_TakeClaimLease{TakeClaimLease: take}}
	sent := time.Now()
	outcome, err := c.send(ctx, nil, Request{Ops: []*api.Op{op}})

	t := &c.claims
	t.mu.Lock()
	defer t.mu.Unlock()
	close(t.taking)
	t.taking = nil
	if errors.Is(err, api.Code_UNKNOWN) {
		return nil, GaveUp(ctx, api.Errorf(api.Code_UNAVAILABLE, "", "a request for a lease went unanswered"))
	}
	if err != nil {
		return nil, err
	}
	c.startClaimLease(&api.Lease{Version: outcome.GetVersion(), Nonce: take.GetNonce()})
	t.lease.claims, t.lease.heard = 1, sent
	return t.lease, nil
}

// startClaimLease makes a lease the client's, and keeps it alive. The mutex of the claims must be held.
func (c *Conn) startClaimLease(id *api.Lease) {
	c.claims.lease = &ClaimLease{id: id, repairs: map[uint64]func(context.Context){}, over: make(chan struct{})}
	c.link.renews.Store(true)
	go c.keepClaimLease(c.claims.lease)
}

// keepClaimLease renews a lease until it has ended or been idle for a while, or the client closes.
func (c *Conn) keepClaimLease(lease *ClaimLease) {
	t, k := &c.claims, &knocker{conn: c, lease: lease.id}
	defer c.link.holder.CompareAndSwap(k, nil)
	for idle := 0; retry.Sleep(c.link.ctx, renewEvery); {
		t.mu.Lock()
		ended, heard, repairs := lease.ended, lease.heard, lease.repairs
		lease.repairs = map[uint64]func(context.Context){}
		idle++
		if lease.claims > 0 || lease.joined || len(repairs) > 0 || len(t.holds) > 0 {
			idle = 0
		}
		lease.joined = false
		if idle > idleRenewals {
			t.end(lease)
		}
		t.mu.Unlock()

		switch {
		case ended:
			return
		case idle > idleRenewals:
			// If this fails, the lease expires.
			op := &api.Op{Op: &api.Op_EndClaimLease{EndClaimLease: &api.EndClaimLease{Lease: lease.id}}}
			_, _ = c.send(c.link.ctx, nil, Request{Ops: []*api.Op{op}, upkeep: true})
			return
		}
		// A renewal counts when it arrives, so the next must not wait for the answer to this one.
		if time.Since(heard) > renewEvery/4 { // Any write is one.
			c.briefly(func(ctx context.Context) {
				_, err := c.sendUnder(ctx, lease, Request{upkeep: true})
				k.denied.Store(errors.Is(err, api.Code_DENIED))
			})
		}
		k.tick(heard)
		for _, repair := range repairs {
			c.briefly(repair)
		}
	}
}

// briefly runs a task in the background, for no longer than a claim lease lasts.
func (c *Conn) briefly(task func(context.Context)) {
	go func() {
		ctx, cancel := context.WithTimeout(c.link.ctx, claimLeaseDuration)
		defer cancel()
		task(ctx)
	}()
}

// repairLater has repair called once, at the next renewal.
func (t *claimTable) repairLater(lease *ClaimLease, claim uint64, repair func(context.Context)) {
	t.locked(func() { lease.repairs[claim] = repair })
}

// enrol lets Yield find a lock that has joined a lease.
func (t *claimTable) enrol(l *Lock) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !l.lingers {
		return
	}
	if t.lingering == nil {
		t.lingering = map[uint64]*Lock{}
	}
	t.lingering[l.number] = l
}
