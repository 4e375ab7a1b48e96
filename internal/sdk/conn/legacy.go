package conn

import (
	"context"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
)

// This file serves the marks and doubts of package client, and goes with them.

func (w *Write) inquire(err error) error {
	if w.Inquire == nil {
		return err
	}
	return w.Inquire(w, err)
}

// Borrow sends the write under another identity.
func (w *Write) Borrow(other *Conn) {
	w.Message.Client = other.id[:]
	w.Sequences = &other.sequences
}

// Close says that a sequence is no longer awaited.
func (s *Sequences) Close(sequence uint64) { s.close(sequence) }

// VoidAbandoned returns once no write of c's own identity that has ended in doubt can be applied any more.
func (c *Conn) VoidAbandoned(ctx context.Context) error {
	const pause = 10 * time.Millisecond
	abandoned := c.sequences.abandoned.Load()
	if abandoned == 0 || abandoned < c.sequences.voidBelow.Load() {
		return nil
	}
	ctx, cancel := Bound(ctx, c.link.config.Timeout)
	defer cancel()
	for c.sequences.awaitsBefore(abandoned + 1) {
		if !retry.Sleep(ctx, pause) {
			return GaveUp(ctx, api.Errorf(api.Code_UNAVAILABLE, "", "an earlier write is still under way"))
		}
	}
	outcome, err := c.Send(ctx, nil, api.RefusedOps()...)
	if outcome != nil {
		return nil
	}
	return err
}

// CurrentLease returns the claim lease, if there is one, and whether a lock is held under it.
func (c *Conn) CurrentLease() (lease *ClaimLease, locking bool) {
	c.claims.mu.Lock()
	defer c.claims.mu.Unlock()
	return c.claims.lease, c.claims.lease != nil && c.claims.lease.locks > 0
}

// Stood returns the last version that a lease is known to have lasted through.
func (c *Conn) Stood(lease *ClaimLease) (version uint64) {
	c.claims.locked(func() { version = lease.stood })
	return version
}

// RepairLater has repair called once, at the next renewal.
func (c *Conn) RepairLater(lease *ClaimLease, claim uint64, repair func(context.Context)) {
	c.claims.repairLater(lease, claim, repair)
}
