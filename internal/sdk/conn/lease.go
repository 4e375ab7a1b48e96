package conn

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
)

const (
	// LeaseDuration is how long a pin or write lease outlives a holder that dies or is cut off.
	LeaseDuration = 2 * time.Minute
	// pinAfter is how long a read may last before it pins its version, unless the history is very short.
	pinAfter      = 3 * time.Second
	pinFreshAfter = 15 * time.Minute
	// dropWait bounds the wait for a drop that only saves the lease from expiring.
	dropWait = time.Second
)

// Lease is a pin or a write lease.
type Lease struct {
	Conn     *Conn
	ID       *api.Lease
	Duration time.Duration // It lasts this long from each renewal.
}

// TakeLease completes a request for a lease, and makes it.
func (c *Conn) TakeLease(ctx context.Context, take *api.TakeLease, duration time.Duration) (Lease, error) {
	take.Nonce = rand.Uint64()
	take.Seconds = Seconds(duration)
	outcome, err := c.Apply(ctx, &api.Op{Op: &api.Op_TakeLease{TakeLease: take}})
	if api.CodeOf(err) == api.Code_UNKNOWN {
		// A lease that nobody knows of just expires: to the caller, nothing happened.
		err = GaveUp(ctx, api.Errorf(api.Code_UNAVAILABLE, "", "a request for a lease went unanswered"))
	}
	return Lease{Conn: c, ID: &api.Lease{Version: outcome.GetVersion(), Nonce: take.Nonce}, Duration: duration}, err
}

// ParseLease takes up a lease by its String. It costs no request, so the lease may have expired.
func (c *Conn) ParseLease(text string, duration time.Duration) (Lease, error) {
	l := Lease{Conn: c, ID: &api.Lease{}, Duration: duration}
	if _, err := fmt.Sscanf(text, "%d-%x", &l.ID.Version, &l.ID.Nonce); err != nil || l.String() != text {
		return l, api.Errorf(api.Code_INVALID, "", "%q is not a write lease", text)
	}
	return l, nil
}

// String names the lease, for any process.
func (l Lease) String() string { return fmt.Sprintf("%d-%016x", l.ID.Version, l.ID.Nonce) }

// Seconds returns the duration of a lease as the wire has it.
func Seconds(d time.Duration) uint32 {
	return uint32((min(max(d, time.Second), api.MaxLease) + time.Second - 1) / time.Second)
}

// Renew makes the lease last for its duration from now.
func (l Lease) Renew(ctx context.Context) error {
	renew := &api.RenewLease{Lease: l.ID, Seconds: Seconds(l.Duration)}
	_, err := l.Conn.Apply(ctx, &api.Op{Op: &api.Op_RenewLease{RenewLease: renew}})
	return err
}

// Drop gives the lease up.
func (l Lease) Drop(ctx context.Context) error {
	_, err := l.Conn.Apply(ctx, &api.Op{Op: &api.Op_DropLease{DropLease: &api.DropLease{Lease: l.ID}}})
	return err
}

// Abandon drops the lease if that can be done soon. Otherwise it expires.
func (l Lease) Abandon() {
	ctx, cancel := context.WithTimeout(l.Conn.Context(), dropWait)
	defer cancel()
	_ = l.Drop(ctx)
}

// Keep renews the lease until it is stopped, lost, or the link closes.
// Whoever uses a lost lease learns of it from EXPIRED.
func (l Lease) Keep() (stop func()) {
	ctx, cancel := context.WithCancel(l.Conn.Context())
	go l.renewUntilLost(ctx)
	return cancel
}

// KeepPin is Keep for a pin, which it takes again if it has expired while the client was paused or cut off.
// One that ends sooner was dropped on purpose. Stop returns the lease that holds the version by then.
func (l Lease) KeepPin(version uint64) (stop func() Lease) {
	ctx, cancel := context.WithCancel(l.Conn.Context())
	var mu sync.Mutex
	replace := func(next Lease) bool {
		mu.Lock()
		defer mu.Unlock()
		if ctx.Err() != nil {
			return false
		}
		l = next
		return true
	}
	go func() {
		for l.renewUntilLost(ctx) > l.Duration/2 {
			next, err := l.Conn.pinWhile(ctx, version)
			if err != nil {
				return
			}
			if !replace(next) {
				next.Abandon()
				return
			}
		}
	}()
	return func() Lease {
		mu.Lock()
		defer mu.Unlock()
		cancel()
		return l
	}
}

// renewUntilLost returns for how long the lease had not been renewed when it was lost, or 0 if the context ends first.
func (l Lease) renewUntilLost(ctx context.Context) time.Duration {
	l.Conn = l.Conn.link.upkeeper
	renewed := time.Now()
	for retry.Sleep(ctx, max(l.Duration, time.Second)/4) {
		sent := time.Now()
		err := l.Renew(ctx)
		// Any other failure may pass, such as that of a file of certificates which is being replaced.
		if errors.Is(err, api.Code_EXPIRED) {
			return max(time.Since(renewed), time.Since(renewed.Round(0))) // The monotonic clock stops during a suspend.
		}
		if err == nil {
			renewed = sent
		}
	}
	return 0
}

// History returns for how long the servers keep every version, or 0 if they have not said.
func (c *Conn) History() time.Duration {
	return time.Duration(c.link.historyMs.Load()) * time.Millisecond
}

// pinDelay returns a delay of up to most, which leaves a pin most of the history in which to be committed.
func (l *link) pinDelay(most time.Duration) time.Duration {
	const share = 4
	ms := l.historyMs.Load()
	if ms == 0 {
		return pinAfter
	}
	return time.Duration(min(ms, uint64(share*most.Milliseconds()))) * time.Millisecond / share
}

// PinLater pins a version, unless release is called within a few seconds. Should that fail, the version may expire.
// If the history no longer keeps the version, it is pinned before PinLater returns: see oldpins.go.
func (c *Conn) PinLater(version uint64) (release func()) {
	if version < c.link.horizon.Load() {
		return c.pinOld(version)
	}
	return c.pinAfter(c.link.pinDelay(pinAfter), version).release
}

// PinFresh is PinLater for a version that was the newest just now. The history keeps that, so the pin can wait longer.
// Release it once, which never waits.
func (c *Conn) PinFresh(version uint64) (release func()) {
	released := make(chan struct{})
	timer := time.AfterFunc(c.link.pinDelay(pinFreshAfter), func() {
		defer c.pinAfter(0, version).release()
		select {
		case <-released:
		case <-c.link.ctx.Done():
		}
	})
	return func() {
		timer.Stop()
		close(released)
	}
}

// readPin is a pin that is taken and kept in the background.
type readPin struct {
	pinned, done <-chan struct{} // These are closed once it is held, and once it has been refused or dropped.
	release      func()
}

func (c *Conn) pinAfter(delay time.Duration, version uint64) *readPin {
	wanted, cancel := context.WithCancel(context.Background())
	pinned, done := make(chan struct{}), make(chan struct{})
	timer := time.AfterFunc(delay, func() {
		defer close(done)
		pin, err := c.pinWhile(wanted, version)
		if err != nil {
			return
		}
		close(pinned)
		stop := pin.KeepPin(version)
		select {
		case <-wanted.Done():
		case <-c.link.ctx.Done():
		}
		pin = stop()
		ctx, cancel := context.WithTimeout(c.link.ctx, LeaseDuration)
		defer cancel()
		_ = pin.Drop(ctx) // Otherwise it expires.
	})
	release := sync.OnceFunc(func() {
		cancel()
		timer.Stop()
		select {
		case <-pinned:
		default:
			return
		}
		select {
		case <-done:
		case <-time.After(dropWait): // The drop goes on by itself.
		}
	})
	return &readPin{pinned, done, release}
}

// pinWhile tries for as long as a pin is wanted and might be had.
// A try that is under way goes on, since a pin that nobody knows of cannot be dropped.
func (c *Conn) pinWhile(wanted context.Context, version uint64) (Lease, error) {
	for {
		try, cancel := context.WithTimeout(c.link.ctx, LeaseDuration)
		pin, err := c.link.upkeeper.TakeLease(try, &api.TakeLease{Pin: true, Version: version}, LeaseDuration)
		cancel()
		if !api.CodeOf(err).Transient() || c.link.ctx.Err() != nil || !retry.Sleep(wanted, time.Second) {
			return pin, err
		}
	}
}
