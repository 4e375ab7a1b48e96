package conn

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/lockranges"
)

// While one call of an owner waits at the servers, its others ask again at this interval.
const secondWaiterPause = 250 * time.Millisecond

// Lock is what one owner has locked of one file, as client.Lock describes. It is safe for concurrent use.
type Lock struct {
	conn   *Conn
	flock  bool
	number uint64
	waiter chan struct{} // It holds a token while a call waits. The servers keep one wait for each owner.

	mu        LongMutex            // It is held during a write, but not during a wait.
	lease     *ClaimLease          // It is nil unless the servers may know of the lock. It is changed as held is.
	held      []*api.LockRange     // Changing it takes the mutex of the client's claims as well.
	changes   uint64               // How many changes have been sent. Each ends the wait that the one before began.
	changedIn uint64               // The last of those that is known to have committed did so in this version.
	awaited   uint64               // A call is waiting for this change to be granted, unless it is 0.
	unsure    bool                 // The servers may have something other than held, or a wait.
	flights   map[*boundWrite]bool // The next change waits for these.

	// See spare.go. These are under mu.
	granted    []*api.LockRange // The last change that was committed had these ranges.
	generation uint64           // Its fence had at least this generation.
	spare      *spare           // Changing it takes the mutex of the client's claims as well.
	// These are under that mutex alone.
	lingers   bool
	contended time.Time
	givenUp   []*api.LockRange // See givenup.go.
	holding   *hold            // It is nil unless something is held.
}

// NewLock returns an owner that holds nothing. It costs no request.
func (c *Conn) NewLock(flock bool) *Lock {
	return &Lock{
		conn: c, flock: flock, number: c.claims.numbers.Add(1),
		waiter: make(chan struct{}, 1), flights: map[*boundWrite]bool{},
	}
}

// LockRequest names a range of a file, and says how to lock it.
type LockRequest struct {
	Base  *api.Ref // The path starts from this.
	Path  string
	Range *api.LockRange
	Wait  bool
	// Place, unless it is nil, is given the version in which a wait began. If it has one already, the wait goes on from there.
	Place *uint64
}

// Held returns the ranges that the owner has been granted and has not given up. They must not be changed.
// It never waits for a server.
func (l *Lock) Held() []*api.LockRange {
	l.conn.claims.mu.Lock()
	defer l.conn.claims.mu.Unlock()
	return l.kept()
}

// Acquire adds a range to what is held, or changes its mode. The file matters only if nothing is held yet.
func (l *Lock) Acquire(ctx context.Context, o LockRequest) error {
	if !o.Wait {
		return l.acquire(ctx, o)
	}
	for {
		select {
		case l.waiter <- struct{}{}:
			return l.queue(ctx, o)
		case <-ctx.Done():
			return GaveUp(ctx, api.Errorf(api.Code_UNAVAILABLE, o.Path, "the lock was not granted"))
		case <-time.After(secondWaiterPause):
		}
		err := l.acquire(ctx, LockRequest{Base: o.Base, Path: o.Path, Range: o.Range})
		outage := api.CodeOf(err).Transient() && ctx.Err() == nil && l.conn.link.ctx.Err() == nil
		if !outage && !errors.Is(err, api.Code_BUSY) {
			return err
		}
	}
}

// queue is Acquire for the call that has the token of waiter, which it gives back.
func (l *Lock) queue(ctx context.Context, o LockRequest) error {
	err := l.acquire(ctx, o)
	<-l.waiter
	if err != nil {
		l.conn.briefly(l.repair) // Leave the queue at once.
	}
	return err
}

func (l *Lock) acquire(ctx context.Context, o LockRequest) error {
	return l.resuming(ctx, func() error { return l.acquireOnce(ctx, o) }, nil)
}

func (l *Lock) acquireOnce(ctx context.Context, o LockRequest) error {
	if ctx.Err() != nil || l.mu.LockWithin(ctx) != nil {
		return GaveUp(ctx, api.Errorf(api.Code_UNAVAILABLE, o.Path, "nothing was sent"))
	}
	defer l.mu.Unlock()
	defer l.afterCall()
	l.forgetGivenUp()
	for {
		granted, err := l.request(ctx, o)
		released := l.forgetGivenUp()
		if released && err == nil && !lockranges.Equal(l.held, lockranges.With(l.held, o.Range)) {
			continue // A release that returned meanwhile must not undo this call.
		}
		if errors.Is(err, api.Code_FENCED) && len(l.held) == 0 && !l.conn.Fenced() {
			l.unsure = false
			l.afterCall()
			continue // The lease ended while nothing depended on it.
		}
		if granted || err != nil {
			return err
		}
	}
}

// request asks for a range once. It is neither granted nor refused if another call has ended its wait,
// or if the owner goes by path and the file has left the tree meanwhile.
func (l *Lock) request(ctx context.Context, o LockRequest) (granted bool, err error) {
	if len(l.held) == 0 {
		if err := l.conn.awaitUnfenced(ctx); err != nil {
			return false, err
		}
	}
	if l.lease == nil {
		lease, err := l.conn.joinLease(ctx)
		if err != nil {
			return false, err
		}
		l.conn.claims.locked(func() { l.lease = lease })
		l.conn.claims.enrol(l)
	}
	if len(l.held) > 0 {
		o.Base, o.Path = nil, ""
	}
	// The servers must never have less than the owner believes.
	// So it first gets all that it lacks, which may fail or wait, and only then gives anything up.
	wanted := lockranges.With(l.held, o.Range)
	both := lockranges.Strongest(l.held, o.Range)
	weakens := !lockranges.Equal(both, wanted)
	if !weakens || !lockranges.Equal(both, l.held) {
		granted, err := l.obtain(ctx, both, o)
		if !granted {
			return false, err
		}
	}
	if !weakens {
		return true, l.hold(wanted)
	}
	err = l.set(ctx, wanted)
	if err != nil && !errors.Is(err, api.Code_UNKNOWN) {
		l.unsure = true
		return false, err
	}
	return true, errors.Join(err, l.hold(wanted))
}

// obtain asks for at least all that is held, and waits if the request says so.
func (l *Lock) obtain(ctx context.Context, ranges []*api.LockRange, o LockRequest) (granted bool, err error) {
	place := cmp.Or(o.Place, new(uint64))
	op := &api.Lock{Path: o.Path, Ranges: ranges, Wait: o.Wait, WaitedSince: *place}
	if l.needsRepair() || l.unsure && len(l.held) == 0 {
		// The servers may still have the owner on another file, or with more than it holds. It would
		// keep that while it waits, or give it up ahead of the writes that are on their way.
		if err := l.set(ctx, l.held); err != nil {
			return false, err
		}
	}
	if l.spare != nil {
		if granted, err := l.takeFromSpare(ctx, op.GetRanges()); granted || err != nil {
			return granted, err
		}
	}
	if err := l.send(ctx, op, o.Base); err != nil {
		return false, err
	}
	if !op.GetWait() {
		return true, nil
	}
	*place = cmp.Or(*place, l.changedIn)
	lease, changes := l.lease, l.changes
	inTree := l.number&api.ByPath != 0 && len(l.held) == 0
	l.awaited = changes
	l.mu.Unlock()
	err = l.await(ctx, lease, inTree)
	l.mu.Lock()
	l.awaited = 0
	l.conn.claims.locked(func() { l.contend() }) // Others may have queued behind it, and no waiter is asked.
	if l.changes != changes || inTree && errors.Is(err, api.Code_NOT_FOUND) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	l.unsure = false
	return true, nil
}

// send sends a change of the lock, and notes whether the servers are now known to agree with this client.
// Any other operations come first, in the same write.
func (l *Lock) send(ctx context.Context, op *api.Lock, base *api.Ref, first ...*api.Op) error {
	if err := l.awaitFlights(ctx); err != nil {
		return err
	}
	op.Claim = l.number
	op.Flock = l.flock
	ops := append(first, &api.Op{Base: base, Op: &api.Op_Lock{Lock: op}})
	generation := l.conn.claims.fence(l.lease).GetGeneration()
	outcome, err := l.conn.sendUnder(ctx, l.lease, Request{Ops: ops})
	if err == nil || errors.Is(err, api.Code_UNKNOWN) {
		l.changes++
		l.unsure = err != nil || op.GetWait()
	}
	switch {
	case errors.Is(err, api.Code_BUSY):
		l.conn.claims.locked(func() { l.contend() })
	case err == nil:
		l.granted, l.generation, l.changedIn = op.GetRanges(), generation, outcome.GetVersion()
		if !op.GetHasSpare() {
			l.conn.claims.locked(l.dropSpare)
		}
	}
	return err
}

// MoveTo has the owner hold its ranges of another file instead. If it is refused, they stay where they are.
// The lock must have stopped lingering.
func (l *Lock) MoveTo(ctx context.Context, file *api.Ref) error {
	return l.resuming(ctx, func() error { return l.moveOnce(ctx, file) }, nil)
}

func (l *Lock) moveOnce(ctx context.Context, file *api.Ref) error {
	if err := l.enter(ctx); err != nil {
		return err
	}
	defer l.mu.Unlock()
	defer l.afterCall()
	if len(l.held) == 0 {
		return nil
	}
	release := &api.Op{Op: &api.Op_Lock{Lock: &api.Lock{Claim: l.number, Flock: l.flock}}}
	return l.send(ctx, &api.Lock{Path: "/", Ranges: l.held}, file, release)
}

// ask returns the owner's state once it no longer waits, or after a few seconds.
func (l *Lock) ask(ctx context.Context, lease *ClaimLease, inTree bool) (*api.LockState, error) {
	state, err := l.conn.askLock(ctx, &api.Request{
		Request: &api.Request_AwaitLock{AwaitLock: &api.AwaitLock{Lease: lease.id, Claim: l.number, InTree: inTree}},
	})
	if errors.Is(err, api.Code_FENCED) {
		l.conn.claims.locked(func() { l.conn.claims.end(lease) })
		return nil, ErrLockLost
	}
	return state, err
}

// await returns once the owner no longer waits, because it has been granted the lock or has changed it.
func (l *Lock) await(ctx context.Context, lease *ClaimLease, inTree bool) error {
	for {
		state, err := l.ask(ctx, lease, inTree)
		// A wait outlasts an outage: Config.Timeout bounds only one answer.
		outage := api.CodeOf(err).Transient() && ctx.Err() == nil && l.conn.link.ctx.Err() == nil
		if !outage && !state.GetWaiting() {
			l.conn.claims.noteLockChange(lease, state.GetVersion(), nil)
			return err
		}
		if outage {
			// A short Timeout ends a wait on a good server too.
			// This is answered at once by one that is not behind, and counts against any other.
			_, _ = l.conn.askLock(ctx, &api.Request{Request: &api.Request_Stat{Stat: new(api.Stat)}})
		}
	}
}

func (c *Conn) askLock(ctx context.Context, request *api.Request) (*api.LockState, error) {
	response, err := c.Ask(ctx, request)
	if err != nil {
		return nil, err
	}
	state := response.GetLockState()
	if state == nil {
		return nil, Malformed()
	}
	c.seen.raise(state.GetVersion())
	return state, nil
}

// hold records what the owner holds. It cannot come to hold a lock under a lease that is known to have ended.
func (l *Lock) hold(ranges []*api.LockRange) error {
	t := &l.conn.claims
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(ranges) > 0 && l.lease.ended {
		return ErrLockLost
	}
	l.setHeld(ranges)
	return nil
}

// set has the servers replace what the owner holds with ranges, which are all held already. A lock that lingers
// keeps the rest as a spare.
func (l *Lock) set(ctx context.Context, ranges []*api.LockRange) error {
	l.noteFlights()
	// A spare that is only shared goes to nobody who could be in the way of those writes, so the wait is left to send.
	if api.AnyExclusive(l.granted) {
		if err := l.awaitFlights(ctx); err != nil {
			return err
		}
	}
	if l.linger() {
		return l.confirm(ctx)
	}
	return l.send(ctx, &api.Lock{Ranges: ranges}, nil)
}

// afterCall runs after each call. It leaves the lease if the lock no longer needs one, or arranges a repair if it
// needs that.
func (l *Lock) afterCall() {
	if l.spare != nil && l.conn.Ended(l.lease) {
		l.conn.claims.locked(l.dropSpare)
	}
	switch {
	case l.lease == nil:
	case l.unsure:
		l.conn.claims.repairLater(l.lease, l.number, l.repair)
	case len(l.held) == 0 && l.spare == nil:
		l.conn.claims.locked(func() { delete(l.conn.claims.lingering, l.number) })
		l.conn.LeaveLease(l.lease)
		l.conn.claims.locked(func() { l.lease = nil })
		l.changes++ // A wait under that lease has ended too.
	}
}

// needsRepair reports whether the servers may have anything but what is held, and the wait of a call that is still
// waiting.
func (l *Lock) needsRepair() bool { return l.unsure && l.awaited != l.changes }

// repair ends a wait that nobody is interested in, and takes back a change whose outcome is unknown.
// A call that has been waiting since before such a change then asks again.
func (l *Lock) repair(ctx context.Context) {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.afterCall()
	l.forgetGivenUp()
	if !l.needsRepair() {
		return
	}
	if err := l.set(ctx, l.held); errors.Is(err, api.Code_BUSY) {
		// The servers have less than was held, and another owner has the rest. Let the lease lapse, and so be fenced.
		l.conn.claims.locked(func() { l.conn.claims.end(l.lease) })
	}
}

// Release gives up a range, once the writes that are on their way have ended.
func (l *Lock) Release(ctx context.Context, r *api.LockRange) error {
	return l.resuming(ctx, func() error { return l.releaseOnce(ctx, r) }, func() { l.giveUp(r) })
}

func (l *Lock) releaseOnce(ctx context.Context, r *api.LockRange) error {
	if err := l.enter(ctx); err != nil {
		l.giveUp(r)
		return err
	}
	defer l.mu.Unlock()
	defer l.afterCall()
	if len(l.held) == 0 {
		return nil
	}
	return l.release(ctx, lockranges.Without(l.held, r))
}

func (l *Lock) release(ctx context.Context, rest []*api.LockRange) error {
	err := l.set(ctx, rest)
	if errors.Is(err, api.Code_FENCED) || errors.Is(err, api.Code_OVER_QUOTA) {
		return err
	}
	if err != nil {
		l.unsure = true
		l.changes++ // A wait that is granted now would bring the range back.
	}
	return errors.Join(err, l.hold(rest))
}

// Close gives up all that is held, whatever it returns.
func (l *Lock) Close(ctx context.Context) error {
	if err := l.enter(ctx); err != nil {
		l.giveUp(&api.LockRange{Last: api.LastByte})
		return err
	}
	defer l.mu.Unlock()
	defer l.afterCall()
	if len(l.held) == 0 {
		return nil
	}
	err := l.release(ctx, nil)
	if errors.Is(err, api.Code_FENCED) {
		l.unsure = false
		_ = l.hold(nil) // Holding nothing cannot fail.
	}
	return err
}

// Test returns another owner that is in the way of a range of the file at path, and what it holds there.
// Both are nil if there is none.
func (l *Lock) Test(ctx context.Context, o LockRequest) (*api.Holder, *api.LockRange, error) {
	lock := &api.Lock{Claim: l.number, Path: o.Path, Flock: l.flock, Ranges: []*api.LockRange{o.Range}}
	test := &api.TestLock{Base: o.Base, Lock: lock}
	l.conn.claims.locked(func() {
		if l.lease != nil {
			test.Lease = l.lease.id
		}
	})
	state, err := l.conn.askLock(ctx, &api.Request{Request: &api.Request_TestLock{TestLock: test}})
	return state.GetBlocker(), state.GetBlockedBy(), err
}
