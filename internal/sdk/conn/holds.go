package conn

// Nothing says which writes a lock is meant to protect, so it binds all of its client's. Not even their users tell them
// apart: root under "flock LOCK sudo" makes the calls of any other job of root's.
//
//	         its lease ends               the servers refuse
//	firm ─────────────────────▶ lapsed ─────────────────────▶ lost
//	  ▲                           │
//	  └───────────────────────────┘ a commit resumes it: see resume.go
//
// Invariants:
//   - A write that a hold binds is sent only under the lease of that hold, while it is firm. It waits while the hold
//     is lapsed, and fails once that is lost. A lost hold stays so.
//   - A write goes on under a new lease only if every lock that has bound it is still held, undiminished.
//   - No other owner is granted a range that has been released until the writes that it bound have ended.

import (
	"context"
	"errors"
	"maps"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/lockranges"
)

// standing is what is known of a hold. Of several, the highest counts.
type standing int

const (
	unbound standing = iota // There is no hold.
	firm                    // Its lease is not known to have ended.
	lapsed                  // Its lease has ended, and it may yet be resumed.
	lost
)

// hold is one lock, from its first range until it has none and its Fences are closed. It is under the table's mutex.
type hold struct {
	standing standing
	lease    *ClaimLease
	lock     *Lock // It is nil once the owner holds nothing.
	refs     int   // This counts the lock, and the Fences.
}

// boundWrite is a write that some hold binds. It is in flight until it has ended. It is under the table's mutex.
type boundWrite struct {
	lease    *ClaimLease // It was last sent under this, or would have been.
	outlived bool        // A lock that bound it has been lost or diminished.
	landed   chan struct{}
}

// ErrLockLost is why the writes of a client that has lost a lock fail. It matches FENCED.
var ErrLockLost = api.Errorf(api.Code_FENCED, "",
	"this client was out of reach for too long, or a recovery or a removal ended a lock, and it can change nothing until it has given its locks up")

// Fenced reports whether the client knows that it has lost a lock, and has not given that up yet.
func (c *Conn) Fenced() bool {
	if !c.claims.used.Load() {
		return false
	}
	c.claims.mu.Lock()
	defer c.claims.mu.Unlock()
	return c.claims.worstStanding() == lost
}

// The methods from here to await need the table's mutex.

func (t *claimTable) worstStanding() standing {
	for s := lost; s > unbound; s-- {
		if t.standings[s] > 0 {
			return s
		}
	}
	return unbound
}

// recount gives a hold another standing. One that is unbound is not counted.
func (t *claimTable) recount(h *hold, now standing) {
	if t.holds == nil {
		t.holds = map[*hold]bool{}
	}
	if h.standing != unbound {
		t.standings[h.standing]--
		delete(t.holds, h)
	}
	if h.standing == lapsed {
		t.tellWaiters()
	}
	h.standing = now
	if now != unbound {
		t.standings[now]++
		t.holds[h] = true
	}
}

func (t *claimTable) tellWaiters() {
	if t.news != nil {
		close(t.news)
		t.news = nil
	}
}

func (t *claimTable) lose(h *hold) {
	t.recount(h, lost)
	t.diminish()
}

// diminish notes that a hold no longer protects all that it did.
func (t *claimTable) diminish() {
	t.diminished++
	for f := range t.flights {
		f.outlived = true
	}
}

func (t *claimTable) unref(h *hold) {
	h.refs--
	if h.refs == 0 {
		t.recount(h, unbound)
	}
}

// setHeld is the one place where what an owner holds changes. It needs l.mu too.
func (l *Lock) setHeld(ranges []*api.LockRange) {
	t, h := &l.conn.claims, l.holding
	if h != nil && !lockranges.Covers(ranges, l.held) {
		t.diminish()
	}
	l.held = ranges
	switch {
	case h == nil && len(ranges) > 0:
		l.holding = &hold{lease: l.lease, lock: l, refs: 1}
		t.recount(l.holding, firm)
	case h != nil && len(ranges) == 0:
		l.holding, h.lock = nil, nil
		if h.standing == lapsed {
			t.lose(h)
		}
		t.unref(h)
	}
}

func (t *claimTable) takeOff() *boundWrite {
	if t.flights == nil {
		t.flights = map[*boundWrite]bool{}
	}
	f := &boundWrite{lease: t.lease, landed: make(chan struct{})}
	t.flights[f] = true
	return f
}

// await returns once check, which runs under the table's mutex, reports anything but lapsed. It fails if an attempt to
// resume a lock goes unanswered, as the caller's own request would have.
func (c *Conn) await(ctx context.Context, check func() standing) (standing, error) {
	t := &c.claims
	look := func() (now standing, unanswered uint64, news <-chan struct{}) {
		t.mu.Lock()
		defer t.mu.Unlock()
		now = check()
		if now == lapsed && t.news == nil {
			t.news = make(chan struct{})
		}
		return now, t.unanswered, t.news
	}
	now, before, news := look()
	if now != lapsed {
		return now, nil
	}
	ctx, cancel := Bound(ctx, c.Options().Timeout)
	defer cancel()
	for unanswered := before; unanswered == before && ctx.Err() == nil; {
		select {
		case <-news:
		case <-ctx.Done():
		}
		now, unanswered, news = look()
		if now != lapsed {
			return now, nil
		}
	}
	return lapsed, GaveUp(ctx, api.Errorf(api.Code_UNAVAILABLE, "", "a lock that has lapsed is yet to be resumed"))
}

// awaitUnfenced fails unless the client may write.
func (c *Conn) awaitUnfenced(ctx context.Context) error {
	now, err := c.await(ctx, c.claims.worstStanding)
	if now == lost {
		return ErrLockLost
	}
	return err
}

// awaitFirm returns the lease of a hold, unless that is lost.
func (c *Conn) awaitFirm(ctx context.Context, h *hold) (lease *ClaimLease, err error) {
	now, err := c.await(ctx, func() standing {
		lease = h.lease
		return h.standing
	})
	if err == nil && now != firm {
		return nil, ErrLockLost
	}
	return lease, err
}

// land does nothing for nil.
func (t *claimTable) land(f *boundWrite) {
	if f != nil {
		t.locked(func() { delete(t.flights, f) })
		close(f.landed)
	}
}

type flightKey struct{}

// BeginWrite is for a write that has to read or to upload before it can be sent. If a lock is held, the write is on its way
// from now on: a release waits for it, and it fails if the lock is lost. Make it with the context, and then call end.
func (c *Conn) BeginWrite(ctx context.Context) (_ context.Context, end func()) {
	if ctx.Value(flightKey{}) != nil {
		return ctx, func() {}
	}
	t := &c.claims
	t.mu.Lock()
	defer t.mu.Unlock()
	now := t.worstStanding()
	if now == unbound {
		return ctx, func() {}
	}
	f := t.takeOff()
	if now == lost {
		f.lease, f.outlived = nil, true
	}
	return context.WithValue(ctx, flightKey{}, f), func() { t.land(f) }
}

// applyFenced is Do, for a client that may have a claim lease.
func (c *Conn) applyFenced(ctx context.Context, r Request) (*api.Outcome, error) {
	t := &c.claims
	f, begun := ctx.Value(flightKey{}).(*boundWrite)
	if !begun {
		defer func() { t.land(f) }()
	}
	var refusal *api.Outcome
	for {
		var lease *ClaimLease
		now, err := c.await(ctx, func() standing {
			now := t.worstStanding()
			if f == nil && (now == firm || now == lapsed) {
				f = t.takeOff()
			}
			if f != nil && f.outlived && (f.lease == nil || f.lease.ended) {
				return lost
			}
			lease = t.lease
			if f != nil && now != lapsed && !f.outlived {
				f.lease = lease
			}
			return now
		})
		switch {
		case err != nil && r.Ticket.InDoubt():
			return nil, GaveUp(ctx, api.Errorf(api.Code_UNKNOWN, "", "the write may have been applied; last: %v", err))
		case err != nil:
			return nil, err
		case now == lost && !r.Unfenced:
			return refusal, ErrLockLost
		}

		leads := r.Queued != nil && f == nil // If it were fenced and sent again, those that follow it would go first.
		if now == lost || lease == nil || leads {
			repeats := r.Ticket.InDoubt()
			outcome, err := c.send(ctx, nil, r)
			if repeats && errors.Is(err, api.Code_FENCED) { // That is the outcome of an attempt which had a fence.
				continue
			}
			return outcome, err
		}
		refusal, err = c.sendUnder(ctx, lease, r)
		if !errors.Is(err, api.Code_FENCED) {
			return refusal, err
		}
	}
}

// noteFlights has the lock's next change at the servers wait for the writes that it binds now. It needs l.mu.
func (l *Lock) noteFlights() {
	t := &l.conn.claims
	t.mu.Lock()
	defer t.mu.Unlock()
	t.diminished++
	maps.DeleteFunc(l.flights, func(f *boundWrite, _ bool) bool { return !t.flights[f] })
	for f := range t.flights {
		l.flights[f] = true
	}
}

// awaitFlights waits for the writes that have been noted. Each then has an outcome, or has raised the generation.
// Raising it at once would be quicker, but would fail the writes of all who share the client. It needs l.mu.
func (l *Lock) awaitFlights(ctx context.Context) error {
	for f := range l.flights {
		select {
		case <-f.landed:
			delete(l.flights, f)
		case <-l.lease.over: // The write may be waiting for the lock to be resumed, which takes l.mu.
			return ErrLockLost
		case <-ctx.Done():
			return GaveUp(ctx, api.Errorf(api.Code_UNAVAILABLE, "",
				"a write that was sent under the lock is still on its way"))
		}
	}
	return nil
}

// Fence keeps a client's writes under the lease of a lock that is no longer held. If the lease ends, they
// fail with FENCED until the Fence is closed. It is for a caller who has work left that was done under
// the lock, and whose Release may go unanswered. It is not safe for concurrent use.
type Fence struct {
	conn *Conn
	hold *hold // It is nil if there is nothing to keep.
}

// Fence returns a Fence for what the owner holds now. Close it.
func (l *Lock) Fence() *Fence {
	t := &l.conn.claims
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(l.kept()) == 0 {
		return &Fence{}
	}
	l.holding.refs++
	return &Fence{conn: l.conn, hold: l.holding}
}

// Check asks a server. It returns nil if the lock has lasted until now or its release, and FENCED if it may not have.
func (f *Fence) Check(ctx context.Context) error {
	if f.hold == nil {
		return nil
	}
	for {
		lease, err := f.conn.awaitFirm(ctx, f.hold)
		if err != nil {
			return err
		}
		if _, err := f.conn.sendUnder(ctx, lease, Request{}); !errors.Is(err, api.Code_FENCED) {
			return err
		}
	}
}

// Close lets the client write again, whatever has become of the lease.
func (f *Fence) Close() {
	if f.hold != nil {
		f.conn.claims.locked(func() { f.conn.claims.unref(f.hold) })
		f.hold = nil
	}
}
