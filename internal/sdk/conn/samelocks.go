package conn

// A transaction is built from what was read under a lock. If it ends in doubt, its caller repeats it to learn the
// outcome. That must not apply it once the lock has been lost or released, over the work of the next holder.

import (
	"context"

	"github.com/coppicefs/coppice/api"
)

// ErrLockGone is the refusal of such a repeat.
var ErrLockGone = api.Errorf(api.Code_FENCED, "", "the write was not applied, and a lock that it was sent under has ended")

// HeldLocks stands for the locks that a Conn held at some time. It is zero if there were none.
type HeldLocks struct {
	any        bool
	diminished uint64
}

func (t *claimTable) held() HeldLocks {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.holds) == 0 {
		return HeldLocks{}
	}
	return HeldLocks{true, t.diminished}
}

// HeldLocks returns those that the client holds now.
func (c *Conn) HeldLocks() HeldLocks { return c.claims.held() }

// StillHolds reports false if any of some locks may have been lost or released.
func (c *Conn) StillHolds(locks HeldLocks) bool {
	return !locks.any || locks == c.claims.held()
}

func (c *Conn) applyUnderSameLocks(ctx context.Context, r Request) (*api.Outcome, error) {
	locks, repeats := r.Ticket.locks, r.Ticket.InDoubt()
	if !repeats {
		locks = c.claims.held()
	}
	defer func() { r.Ticket.locks = locks }()
	if !repeats || c.StillHolds(locks) {
		return c.applyFenced(ctx, r)
	}
	r.Ops = api.RefusedOps() // See write.settle.
	outcome, err := c.send(ctx, nil, r)
	if outcome.GetError() != nil {
		return &api.Outcome{Version: outcome.GetVersion(), Error: ErrLockGone}, ErrLockGone
	}
	return outcome, err
}
