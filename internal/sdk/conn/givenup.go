package conn

// A release may run out of time while another call of its owner has the lock's mutex. Its range then counts as given
// up, and the next to have the mutex takes it out of what is held. So no later Acquire is undone by it.

import (
	"context"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/lockranges"
)

// enter takes l.mu, unless the context ends or the client's timeout passes first.
func (l *Lock) enter(ctx context.Context) error {
	ctx, cancel := Bound(ctx, l.conn.Options().Timeout)
	defer cancel()
	if l.mu.LockWithin(ctx) != nil {
		return GaveUp(ctx, api.Errorf(api.Code_UNAVAILABLE, "", "another call of this lock is waiting for a server"))
	}
	l.forgetGivenUp()
	return nil
}

// giveUp has a range released in the background.
func (l *Lock) giveUp(r *api.LockRange) {
	var first bool
	l.conn.claims.locked(func() {
		first = l.givenUp == nil
		l.givenUp = lockranges.With(l.givenUp, r)
	})
	if first {
		l.conn.briefly(l.repair)
	}
}

// kept returns what is held and not given up. It needs the mutex of the client's claims.
func (l *Lock) kept() []*api.LockRange {
	rest := l.held
	for _, r := range l.givenUp {
		rest = lockranges.Without(rest, r)
	}
	return rest
}

// forgetGivenUp reports whether the owner holds less for it. It needs l.mu, and must be followed by afterCall.
func (l *Lock) forgetGivenUp() bool {
	t := &l.conn.claims
	t.mu.Lock()
	defer t.mu.Unlock()
	rest := l.kept()
	l.givenUp = nil
	if lockranges.Equal(rest, l.held) {
		return false
	}
	l.setHeld(rest)
	l.unsure = true
	l.changes++ // A wait that is granted now would bring the range back.
	return true
}
