package server

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/server/peer"
)

// closeEnoughMs is how far a server's own clock may be from the agreed time and still stand for it.
// That keeps the time smooth, though the store tells it only to the second.
const closeEnoughMs = 2000

// plainlyWrongMs is how far it may be from that time and still end tokens.
const plainlyWrongMs = 5 * 60 * 1000

// clock tells the time of day that dates commits, and so decides what has expired.
//
// No single clock may be trusted with that: one that is a year ahead would empty the
// trash for good, and one that is behind would date new trash as old. So every few
// seconds the server takes the median of its own clock, the other members' and the store's.
//
// Invariants:
//   - Between two votes the time advances by the monotonic clock alone.
//   - After the first vote, no one witness moves it. If the witnesses are even in number,
//     the time so far is one more, and a lone witness is ignored.
//   - The server commits nothing before the first vote. If its clock and the store's disagree, that vote waits for another member, if it has any.
//
// The newest commit's time is no witness. After a week in which nothing was
// committed it is a week behind, and looks the same as a clock that is a week ahead.
type clock struct {
	own    func() time.Time // this machine's clock, which may be wrong
	agreed atomic.Pointer[agreement]
}

// agreement is the result of a vote. Times are in milliseconds, since a Duration cannot hold every error.
type agreement struct {
	unixMs    int64
	at        time.Time // only its monotonic reading is used
	ownLeadMs int64     // This machine's clock was so far ahead.
}

// Now returns the agreed time, or before the first vote this machine's.
func (c *clock) Now() time.Time {
	a := c.agreed.Load()
	if a == nil {
		return c.own()
	}
	return time.UnixMilli(a.unixMs).Add(time.Since(a.at))
}

// forTokens returns the time by which tokens are made and end. That is this machine's, which needs
// no vote and follows a correction at once, unless the last vote found it plainly wrong.
func (c *clock) forTokens() time.Time {
	if a := c.agreed.Load(); a != nil && max(a.ownLeadMs, -a.ownLeadMs) > plainlyWrongMs {
		return c.Now()
	}
	return c.own()
}

var errClockInDoubt = api.Errorf(api.Code_UNAVAILABLE, "", "this server has yet to compare its clock with the others")

// checkNoLeap fails if that time has leapt since the last vote.
func (c *clock) checkNoLeap() error {
	if lead := c.forTokens().UnixMilli() - c.Now().UnixMilli(); max(lead, -lead) > plainlyWrongMs {
		return errClockInDoubt
	}
	return nil
}

// checkVouched is checkNoLeap, and also fails before the first vote.
func (c *clock) checkVouched() error {
	if c.agreed.Load() == nil {
		return errClockInDoubt
	}
	return c.checkNoLeap()
}

func (c *clock) aheadMs() int64 { return c.own().UnixMilli() - c.Now().UnixMilli() }

// needsAThird reports whether a first vote between this machine and the store would rest on the store's word alone.
func (c *clock) needsAThird(local func() time.Time, store *int64) bool {
	const disagreementMs = 30_000 // A slow answer does not make the store's date seem so far off.
	if store == nil || c.agreed.Load() != nil {
		return false
	}
	apart := c.own().UnixMilli() - local().UnixMilli() - *store
	return max(apart, -apart) > disagreementMs
}

// vote sets the time. Each witness is given by how far it is ahead of local. The store's is nil if unknown.
func (c *clock) vote(local func() time.Time, members []int64, store *int64) {
	// In this order, a pause between two lines can only make the result early, which the next vote mends.
	ownMs := c.own().UnixMilli()
	sofarMs := c.Now().UnixMilli()
	localMs := local().UnixMilli()
	at := time.Now()
	own, sofar := ownMs-localMs, sofarMs-localMs

	others := slices.Clone(members)
	if store != nil {
		others = append(others, *store)
	}
	witnesses := append([]int64{own}, others...)
	switch voted := c.agreed.Load() != nil; {
	case voted && len(others) == 0:
		witnesses = []int64{sofar}
	case len(witnesses)%2 == 1:
	case voted:
		witnesses = append(witnesses, sofar)
	case store != nil:
		// With no time so far, the store breaks the tie: it is many machines, and somebody else sets them.
		witnesses = append(witnesses, *store)
	}
	slices.Sort(witnesses)
	median := witnesses[(len(witnesses)-1)/2]

	// Another witness must be close too, or a clock that runs fast would lead the time away in small steps.
	nearOwn := func(lead int64) bool { return max(own-lead, lead-own) <= closeEnoughMs }
	if nearOwn(median) && slices.ContainsFunc(others, nearOwn) {
		median = own
	}
	c.agreed.Store(&agreement{unixMs: localMs + median, at: at, ownLeadMs: own - median})
}

// steady returns a clock that cannot be set, to compare the witnesses with.
func steady() func() time.Time {
	start := time.Now()
	return func() time.Time { return start.Round(0).Add(time.Since(start)) }
}

func (s *Server) readClock() *peer.ClockReading {
	return &peer.ClockReading{Address: s.cfg.Address, UnixMs: s.clock.own().UnixMilli(), LacksStore: s.lacksStore()}
}
