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
//   - Every write that can change the tree carries the lease's fence, from before a lock is granted
//     until the lock has been given up. If the lease ends meanwhile, all those writes fail.
//   - A write whose outcome is unknown raises the fence's generation.
//     So it cannot land after the next change of a lock.
//   - The fence names the last change of a lock. If a recovery has undone that, the lease counts as ended.
//   - A lock is released or weakened only once the writes that were on their way have ended, in one way or the other.
//   - A claim that the servers may hold and its owner does not is released in the background.
const (
	// claimLeaseDuration is how long locks and open files outlive a holder that dies or is cut off.
	claimLeaseDuration = 8 * time.Second
	renewEvery         = claimLeaseDuration / 5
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
	lost   int           // How many locks have been lost and not given up.

	lingering map[uint64]*Lock // By claim, these are the locks that may come to have a spare.
}

// ClaimLease is under the table's mutex.
type ClaimLease struct {
	id         *api.Lease
	generation uint64
	lockedIn   []uint64  // This is api.Fence.locked_in. It is replaced, and never changed in place.
	heard      time.Time // The committer has renewed it since then.
	claims     int       // How many locks and open files use it, including those on their way.
	locks      int       // How many of those are locks that hold something, or Fences.
	releases   uint64    // This counts the times that a lock has been released or weakened.
	joined     bool      // A claim has joined it since the last renewal was due, and may have left again.
	ended      bool
	repairs    map[uint64]func(context.Context) // By claim, what makes the servers agree with this client again.
	flights    map[chan struct{}]bool           // Each is closed when a write that was sent under a lock has ended.
}

// ErrLockLost is why the writes of a client that has lost a lock fail. It matches FENCED.
var ErrLockLost = api.Errorf(api.Code_FENCED, "",
	"this client was out of reach for too long, or a recovery undid a lock, and it can change nothing until it has given its locks up")

// Fenced reports whether the client knows that it has lost a lock which it has not given up yet.
func (c *Conn) Fenced() bool {
	if !c.claims.used.Load() {
		return false
	}
	c.claims.mu.Lock()
	defer c.claims.mu.Unlock()
	return c.claims.lost > 0
}

// needsFence reports whether op does more than look after a pin or a write lease.
func needsFence(op *api.Op) bool {
	return op.GetTakeLease() == nil && op.GetRenewLease() == nil && op.GetDropLease() == nil
}

type begunUnder struct{}

// BeginWrite is for a write that has to read or to upload before it can be sent. If a lock is held, the write is on its way
// from now on: a release waits for it, and it fails if the lock is lost. Make it with the context, and then call end.
func (c *Conn) BeginWrite(ctx context.Context) (_ context.Context, end func()) {
	if ctx.Value(begunUnder{}) != nil {
		return ctx, func() {}
	}
	var lease *ClaimLease
	c.claims.locked(func() {
		if held := c.claims.lease; held != nil && held.locks > 0 {
			lease = held
		}
		if c.claims.lost > 0 {
			lease = &ClaimLease{ended: true}
		}
	})
	if lease == nil {
		return ctx, func() {}
	}
	return context.WithValue(ctx, begunUnder{}, lease), c.claims.takeOff(lease)
}

// applyFenced is Do, for a client that may have a claim lease.
func (c *Conn) applyFenced(ctx context.Context, r Request) (*api.Outcome, error) {
	if lease, ok := ctx.Value(begunUnder{}).(*ClaimLease); ok {
		return c.sendUnder(ctx, lease, r)
	}
	for {
		c.claims.mu.Lock()
		lease, lost := c.claims.lease, c.claims.lost > 0
		locking := lease != nil && lease.locks > 0
		c.claims.mu.Unlock()
		leads := r.Queued != nil && !locking // If it were fenced and sent again, those that follow it would go first.
		switch {
		case lost && !r.Unfenced:
			return nil, ErrLockLost
		case lost || lease == nil || leads:
			repeats := r.Ticket.InDoubt()
			outcome, err := c.send(ctx, nil, r)
			if repeats && errors.Is(err, api.Code_FENCED) { // That is the outcome of an attempt which had a fence.
				continue
			}
			return outcome, err
		}
		outcome, err := c.sendUnder(ctx, lease, r)
		if (locking && !r.Unfenced) || !errors.Is(err, api.Code_FENCED) {
			return outcome, err
		}
	}
}

// sendUnder makes a write under a lease. It fails with FENCED only if the lease has ended.
func (c *Conn) sendUnder(ctx context.Context, lease *ClaimLease, r Request) (*api.Outcome, error) {
	if slices.ContainsFunc(r.Ops, changesData) {
		landed := c.claims.takeOff(lease)
		defer landed()
	}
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

// changesData reports whether op is one that a lock may be meant to protect.
func changesData(op *api.Op) bool { return op.GetLock() == nil && op.GetGuard() == nil }

// takeOff notes a write that is about to be sent, if a lock is held. Call landed when it has ended.
func (t *claimTable) takeOff(lease *ClaimLease) (landed func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if lease.locks == 0 {
		return func() {}
	}
	flight := make(chan struct{})
	lease.flights[flight] = true
	return func() {
		t.locked(func() { delete(lease.flights, flight) })
		close(flight)
	}
}

// awaitFlights waits for the writes that are on their way now. Each then has an outcome, or has raised the generation.
// Raising it at once would be quicker, but would fail the writes of all who share the client.
func (t *claimTable) awaitFlights(ctx context.Context, lease *ClaimLease) error {
	var flights []chan struct{}
	t.locked(func() {
		flights = slices.Collect(maps.Keys(lease.flights))
		lease.releases++
	})
	for _, flight := range flights {
		select {
		case <-flight:
		case <-ctx.Done():
			return GaveUp(ctx, api.Errorf(api.Code_UNAVAILABLE, "",
				"a write that was sent under the lock is still on its way"))
		}
	}
	return nil
}

// Fence keeps a client's writes under the lease of a lock that it no longer holds. If the lease ends, they
// fail with FENCED until the Fence is closed. It is for a caller who has work left that was done under
// the lock, and whose Release may go unanswered. It is not safe for concurrent use.
type Fence struct {
	conn  *Conn
	lease *ClaimLease // It is nil if there is nothing to keep.
}

// Fence returns a Fence for what the owner holds now. Close it.
func (l *Lock) Fence() *Fence {
	t := &l.conn.claims
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(l.kept()) == 0 {
		return &Fence{}
	}
	l.lease.claims++
	t.countLock(l.lease, +1)
	return &Fence{conn: l.conn, lease: l.lease}
}

// Check asks a server. It returns nil if the lease has lasted until now, and FENCED if it has not.
func (f *Fence) Check(ctx context.Context) error {
	if f.lease == nil {
		return nil
	}
	_, err := f.conn.sendUnder(ctx, f.lease, Request{})
	return err
}

// Close lets the client write again, whatever has become of the lease.
func (f *Fence) Close() {
	if f.lease == nil {
		return
	}
	t := &f.conn.claims
	t.mu.Lock()
	defer t.mu.Unlock()
	f.lease.claims--
	t.countLock(f.lease, -1)
	f.lease = nil
}

// countLock changes the number of locks under a lease. The mutex must be held.
func (t *claimTable) countLock(lease *ClaimLease, delta int) {
	lease.locks += delta
	if lease.ended {
		t.lost += delta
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
	t.lost += lease.locks
	t.lease = nil
}

// JoinLease returns the lease for a new claim, which it counts. The claim must leave it again.
func (c *Conn) JoinLease(ctx context.Context) (*ClaimLease, error) {
	t := &c.claims
	t.used.Store(true)
	for {
		t.mu.Lock()
		lease, taking, lost := t.lease, t.taking, t.lost > 0
		switch {
		case lost:
			t.mu.Unlock()
			return nil, ErrLockLost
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
		case <-ctx.Done():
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
	if max(time.Since(heard), time.Since(heard.Round(0))) > claimLeaseDuration/2 {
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
	c.claims.lease = &ClaimLease{id: id, repairs: map[uint64]func(context.Context){}, flights: map[chan struct{}]bool{}}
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
		if lease.claims > 0 || lease.joined || len(repairs) > 0 {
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
