package conn

import (
	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/lockranges"
)

// sequenceGap is more writes than a client can make after it has told its Identity.
const sequenceGap = 1 << 24

// Identity is what the servers know a client by. Another process with the same token can go on with it.
type Identity struct {
	Client     [api.ClientSize]byte
	Sequence   uint64
	LastClaim  uint64
	Lease      *api.Lease // It is nil if the client has no claim lease.
	Generation uint64
	LockedIn   []uint64
}

// Identity reports false unless just so many locks and open files use the claim lease, and no lock has been lost.
// Any other user, such as a wait that is being withdrawn, has yet to end.
func (c *Conn) Identity(claims int) (_ Identity, settled bool) {
	id := Identity{Client: c.id, LastClaim: c.claims.numbers.Load()}
	c.sequences.mu.Lock()
	id.Sequence = c.sequences.last + sequenceGap
	c.sequences.mu.Unlock()

	t := &c.claims
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.lease != nil {
		id.Lease, id.Generation = t.lease.id, t.lease.generation+sequenceGap
		id.LockedIn = t.lease.lockedIn
		claims -= t.lease.claims
	}
	for h := range t.holds {
		if h.standing != firm || h.lock == nil || h.refs > 1 {
			return id, false
		}
	}
	return id, claims == 0 && t.taking == nil
}

// Assume is for a Conn that has neither written nor polled. From then on the servers may refuse the writes of the
// client whose Identity it was.
func (c *Conn) Assume(id Identity) {
	c.id = id.Client
	c.sequences.last = id.Sequence
	t := &c.claims
	t.numbers.Store(id.LastClaim)
	t.locked(func() { t.lingering = map[uint64]*Lock{} })
	if id.Lease == nil {
		return
	}
	t.used.Store(true)
	t.locked(func() {
		c.startClaimLease(id.Lease)
		t.lease.generation = id.Generation
		t.lease.lockedIn = id.LockedIn
	})
}

// Rejoin is JoinLease for a claim that has come with an Identity. It returns nil if that had no lease.
func (c *Conn) Rejoin() (lease *ClaimLease) {
	c.claims.locked(func() {
		lease = c.claims.lease
		if lease != nil {
			lease.claims++
		}
	})
	return lease
}

// Settled reports whether the servers are known to have just what the owner holds.
func (l *Lock) Settled() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.unsure && l.spare == nil && lockranges.Equal(l.Held(), l.held)
}

// AssumeLock returns a lingering lock that has come with an Identity.
func (c *Conn) AssumeLock(flock bool, claim uint64, held []*api.LockRange) *Lock {
	l := c.NewLingeringLock(flock)
	l.number = claim
	if len(held) == 0 {
		return l
	}
	t := &c.claims
	t.mu.Lock()
	defer t.mu.Unlock()
	l.lease = t.lease
	if l.lease == nil {
		l.lease = &ClaimLease{ended: true} // It has ended since, so the lock counts as lost.
	}
	l.granted = held
	l.setHeld(held)
	t.lingering[claim] = l
	l.lease.claims++
	if l.lease.ended {
		t.lose(l.holding)
	}
	return l
}
