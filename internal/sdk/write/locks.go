package write

// A file loses its locks when it is removed. So a save that may depend on a lock does not follow its file back from the
// trash until the handle's caller has seen to those locks. See api.Sent.

import (
	"context"
	"errors"

	"github.com/coppicefs/coppice/api"
)

// Locks has the fields of api.Sent with these names.
type Locks struct{ Locked, UnderLock bool }

// relocked is the result of Options.Relock.
type relocked struct {
	Locks
	at []byte // The locks are on the file with this id. It is nil if they could not be moved.
}

func (h *Handle) describeLocks(r request, sent *api.Sent) {
	var locks Locks
	switch {
	case r.relocked != nil:
		locks, sent.LocksAt = r.relocked.Locks, r.relocked.at
	case h.options.Locks != nil:
		locks = h.options.Locks()
		sent.Asks = locks != Locks{}
	}
	sent.Locked, sent.UnderLock = locks.Locked, locks.UnderLock
}

// commitWithLocks is commit, and once more if the file has been restored without its locks.
func (h *Handle) commitWithLocks(ctx context.Context, r request) (*api.Patch, *api.Outcome, error) {
	patch, outcome, err := h.commit(ctx, r)
	restored := outcome.GetReturned()
	if restored == nil || !errors.Is(err, api.Code_BUSY) || !patch.Save.GetSent().GetAsks() {
		return patch, outcome, err
	}
	locks, moved, err := h.options.Relock(ctx, restored)
	if err != nil {
		return patch, nil, err
	}
	r.relocked, r.repeats = &relocked{Locks: locks}, nil
	if moved {
		r.relocked.at = restored.GetId()
	}
	return h.commit(ctx, r)
}
