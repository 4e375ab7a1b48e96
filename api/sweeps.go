package api

import "time"

const (
	// SweepSlots bounds the sweeps of one token.
	SweepSlots = 1 << 16
	// SweepNoteEvery is how long an endpoint may go on with a sweep before it says so again.
	SweepNoteEvery = time.Second
)

// Check refuses a note that is malformed.
func (n *NoteSweep) Check() error {
	if n.GetSlot() >= SweepSlots || len(n.GetTaking().GetQueue()) > IDSize || len(n.GetRead().GetId()) > IDSize {
		return Errorf(Code_INVALID, "", "a sweep needs a slot below %d, and ids of up to %d bytes", SweepSlots, IDSize)
	}
	return nil
}

// Op returns the operation that makes a note.
func (n *NoteSweep) Op() *Op { return &Op{Op: &Op_NoteSweep{NoteSweep: n}} }

// IsWithin reports whether another refusal takes in every move that r does.
func (r *Refusal) IsWithin(other *Refusal) bool {
	return other.GetAfter() <= r.GetAfter() && r.GetUntil() <= other.GetUntil()
}
