package conn

// A lock that lingers stays with its client when its owner releases it, so that taking it again needs no commit.
// What the servers have beyond what the owner holds is spare:
//
//	l.granted  |=========== exclusive ===========|     as the catalog has it
//	l.held          |-- shared --|                     as the owner has it
//
// Invariants:
//   - A spare range is in nobody's way. A server that meets one has this client asked, and Yield returns only once the
//     servers have no more than is held. The lock then does not linger for a while.
//   - Yield waits for no other client. So a lock that has a spare sends nothing that would have another asked.
//   - A change that is not committed still asks a server whether the lease lasts, so no answer rests on a clock.
//   - A release is committed if a write has been left in doubt, since only a commit makes that void.
//   - The release of a lock that is only shared does not wait for the writes on their way. Its spare stands for it.

import (
	"context"
	"errors"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/lockranges"
)

const (
	// spareFor is how long a spare lasts unused. That bounds what a client which dies keeps from others.
	spareFor = 2 * time.Second
	// ContendedFor is how long a lock does not linger after it has met another. Waiters have its holder asked more often.
	ContendedFor = 10 * time.Second
	// These keep spares far from the limits on ranges and claims.
	maxSpareRanges, maxSpareClaims = 16, 1024
	trimPause                      = 100 * time.Millisecond
)

// spare stands for the time in which the servers may have more of a lock than its owner holds.
type spare struct {
	trim *time.Timer
	gone chan struct{}
}

// NewLingeringLock is NewLock for a client that polls, and passes the claims of each question to Yield.
// All its requests must be for one file.
func (c *Conn) NewLingeringLock(flock bool) *Lock {
	l := c.NewLock(flock)
	l.lingers = true
	return l
}

// Claim returns the number by which questions name the lock.
func (l *Lock) Claim() uint64 { return l.number }

// Yield returns once the servers have no more of some claims than their owners hold.
func (c *Conn) Yield(ctx context.Context, claims ...uint64) error {
	var spares []*spare
	c.claims.locked(func() {
		for _, claim := range claims {
			if l := c.claims.lingering[claim]; l != nil {
				spares = append(spares, l.contend())
			}
		}
	})
	return awaitSpares(ctx, spares...)
}

// YieldAll is Yield for every claim.
func (c *Conn) YieldAll(ctx context.Context) error {
	var spares []*spare
	c.claims.locked(func() {
		for _, l := range c.claims.lingering {
			spares = append(spares, l.contend())
		}
	})
	return awaitSpares(ctx, spares...)
}

// StopLingering is Yield for this lock, and for good.
func (l *Lock) StopLingering(ctx context.Context) error {
	var s *spare
	l.conn.claims.locked(func() {
		l.lingers = false
		s = l.contend()
	})
	ctx, cancel := Bound(ctx, l.conn.Options().Timeout)
	defer cancel()
	return awaitSpares(ctx, s)
}

// contend notes that another wants the lock. It returns the spare, if any, which is being given back now.
// It needs the mutex of the client's claims, as mayLinger and dropSpare do.
func (l *Lock) contend() *spare {
	l.contended = time.Now()
	if l.spare != nil {
		l.spare.trim.Reset(0)
	}
	return l.spare
}

func awaitSpares(ctx context.Context, spares ...*spare) error {
	for _, s := range spares {
		if s == nil {
			continue
		}
		select {
		case <-s.gone:
		case <-ctx.Done():
			return GaveUp(ctx, api.Errorf(api.Code_UNAVAILABLE, "", "a lock has yet to be given back"))
		}
	}
	return nil
}

func (l *Lock) mayLinger() bool {
	calm := time.Since(l.contended) > ContendedFor && l.lease.claims <= maxSpareClaims
	return l.lingers && calm && !l.unsure && l.generation == l.lease.generation && len(l.granted) <= maxSpareRanges
}

func (l *Lock) dropSpare() {
	if l.spare != nil {
		l.spare.trim.Stop()
		close(l.spare.gone)
		l.spare = nil
	}
}

// linger starts or extends the time of a spare, if the lock may have one. Like the rest of this file it needs l.mu.
func (l *Lock) linger() bool {
	l.conn.claims.mu.Lock()
	defer l.conn.claims.mu.Unlock()
	switch {
	case !l.mayLinger():
		return false
	case l.spare == nil:
		l.spare = &spare{trim: time.AfterFunc(spareFor, l.trim), gone: make(chan struct{})}
	default:
		l.spare.trim.Reset(spareFor)
	}
	return true
}

// confirm fails unless the lease has lasted until now. It is a read.
func (l *Lock) confirm(ctx context.Context) error {
	_, err := l.ask(ctx, l.lease, false)
	return err
}

// takeFromSpare gets ranges for a lock that has a spare. If it reports false with no error, the spare is gone.
func (l *Lock) takeFromSpare(ctx context.Context, ranges []*api.LockRange) (granted bool, err error) {
	if l.linger() {
		all := l.granted
		for _, r := range ranges {
			all = lockranges.Strongest(all, r)
		}
		if lockranges.Equal(all, l.granted) {
			err = l.confirm(ctx)
		} else {
			err = l.send(ctx, &api.Lock{Ranges: all, HasSpare: true}, nil)
		}
		if !errors.Is(err, api.Code_BUSY) && !errors.Is(err, api.Code_DENIED) && !errors.Is(err, api.Code_OVER_QUOTA) {
			return err == nil, err
		}
	}
	return false, l.send(ctx, &api.Lock{Ranges: l.held}, nil)
}

// trim gives the spare back.
func (l *Lock) trim() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.spare == nil {
		return
	}
	defer l.afterCall()
	ctx, cancel := context.WithTimeout(l.conn.Context(), claimLeaseDuration) // The owner's next call waits for this.
	defer cancel()
	if l.send(ctx, &api.Lock{Ranges: l.held}, nil) != nil && l.conn.Context().Err() == nil {
		l.spare.trim.Reset(trimPause)
	}
}
