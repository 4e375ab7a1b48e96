package conn

// A mount's lock leaves a trace at the servers when its lease ends. Once the mount hears of that end, it takes the lock
// back under a new lease, by a commit that is refused if anything has come between: see core/claims/traces.go.
// No caller can give that attempt up, so a lock is never left in doubt. Those who wait for it can.

import (
	"context"
	"errors"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
)

const resumePause = 100 * time.Millisecond

// resume makes a lapsed hold firm or lost.
func (l *Lock) resume(h *hold) {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.afterCall()
	t, ctx := &l.conn.claims, WithoutTimeout(l.conn.Context())
	for {
		var old *api.Fence
		t.locked(func() {
			if h.standing == lapsed {
				old = &api.Fence{Lease: h.lease.id, LockedIn: h.lease.lockedIn}
			}
		})
		if old == nil {
			return
		}
		err := l.takeBack(ctx, h, old)
		if api.CodeOf(err).Transient() {
			t.locked(func() {
				t.unanswered++
				t.tellWaiters()
			})
		}
		mayPass := errors.Is(err, api.Code_FENCED) || api.CodeOf(err).Transient()
		if err != nil && (!mayPass || !retry.Sleep(ctx, resumePause)) {
			t.locked(func() { t.lose(h) })
		}
	}
}

// takeBack makes one attempt. The hold stays lapsed if the new lease has ended too.
func (l *Lock) takeBack(ctx context.Context, h *hold, old *api.Fence) error {
	t := &l.conn.claims
	lease, err := l.conn.joinLease(ctx)
	if err != nil {
		return err
	}
	generation := t.fence(lease).GetGeneration()
	op := &api.Lock{Claim: l.number, Flock: l.flock, Ranges: l.held, Resumes: old}
	_, err = l.conn.sendUnder(ctx, lease, Request{Ops: []*api.Op{{Op: &api.Op_Lock{Lock: op}}}})
	if err != nil {
		l.conn.LeaveLease(lease)
		return err
	}
	l.granted, l.generation, l.unsure = l.held, generation, false
	l.changes++ // Any wait has ended with the old lease.

	t.mu.Lock()
	defer t.mu.Unlock()
	l.dropSpare()
	l.lease, h.lease = lease, lease
	if !lease.ended {
		t.recount(h, firm)
	}
	return nil
}

// resuming makes a call of the lock, and makes it again if it has met the end of a lease from which the lock is resumed.
// If it gives up waiting for that, it calls gaveUp, unless that is nil.
func (l *Lock) resuming(ctx context.Context, call func() error, gaveUp func()) error {
	for {
		var before *ClaimLease
		var h *hold
		l.conn.claims.locked(func() { before = l.lease })
		err := call()
		l.conn.claims.locked(func() { h = l.holding })
		if h == nil || !errors.Is(err, api.Code_FENCED) {
			return err
		}
		lease, failure := l.conn.awaitFirm(ctx, h)
		switch {
		case errors.Is(failure, api.Code_FENCED), failure == nil && lease == before:
			return err
		case failure != nil:
			if gaveUp != nil {
				gaveUp()
			}
			return failure
		}
	}
}
