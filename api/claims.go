package api

import (
	"cmp"
	"math"
	"time"
)

// Limits on locks.
const (
	MaxClaimLease    = time.Minute
	MaxClaims        = 4096  // under one lease; one more is refused as OVER_QUOTA
	MaxClaimsPerFile = 16384 // holders and waiters together; likewise
	MaxLockRanges    = 256   // that one owner holds of one file
	MaxClaimDepth    = 256   // elements in the path by which a file is claimed
)

// ByPath is set in Lock.claim by an owner whose writes name a path. If another client removes the file, or moves
// something over it, the lease of such a holder ends. One that only waits finds out by AwaitLock.in_tree.
const ByPath = 1 << 63

// LastByte is the end of a lock that covers a file however long it grows.
const LastByte = math.MaxUint64

// Blocking returns the first of held that is in the way of any of wanted, or nil. Both must be in order.
func Blocking(held, wanted []*LockRange) *LockRange {
	for len(held) > 0 && len(wanted) > 0 {
		h, w := held[0], wanted[0]
		overlap := h.GetFirst() <= w.GetLast() && w.GetFirst() <= h.GetLast()
		switch {
		case overlap && (h.GetExclusive() || w.GetExclusive()):
			return h
		case h.GetLast() < w.GetLast():
			held = held[1:]
		default:
			wanted = wanted[1:]
		}
	}
	return nil
}

// AnyExclusive reports whether any of the ranges is exclusive.
func AnyExclusive(ranges []*LockRange) bool {
	for _, r := range ranges {
		if r.GetExclusive() {
			return true
		}
	}
	return false
}

// Progress says in words who is writing a file, or that it is unfinished. For a whole file it is empty.
func (e *Entry) Progress() string {
	switch w := e.GetWriter(); {
	case w != nil:
		return "being written by " + cmp.Or(w.GetWho(), "a client") + " on " + w.GetMachine()
	case e.GetUnfinished():
		return "unfinished"
	}
	return ""
}
