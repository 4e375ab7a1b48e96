package conn

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
)

const (
	// LeaseDuration is how long a pin or write lease outlives a holder that dies or is cut off.
	LeaseDuration = 2 * time.Minute
	// dropWait bounds the wait for a drop that only saves the lease from expiring.
	dropWait = time.Second
)

// Lease is a pin or a write lease.
type Lease struct {
	Conn     *Conn
	ID       *api.Lease
	Duration time.Duration // It lasts this long from each renewal.

	token string // The token file, if there is one, had given this when the lease was asked for.
}

// TakeLease completes a request for a lease, and makes it.
func (c *Conn) TakeLease(ctx context.Context, take *api.TakeLease, duration time.Duration) (Lease, error) {
	take.Nonce = rand.Uint64()
	take.Seconds = Seconds(duration)
	token := c.Options().TokenFile.Token()
	outcome, err := c.Apply(ctx, &api.Op{Op: &api.Op_TakeLease{TakeLease: take}})
	if api.CodeOf(err) == api.Code_UNKNOWN {
		// A lease that nobody knows of just expires: to the caller, nothing happened.
		err = GaveUp(ctx, api.Errorf(api.Code_UNAVAILABLE, "", "a request for a lease went unanswered"))
	}
	id := &api.Lease{Version: outcome.GetVersion(), Nonce: take.Nonce}
	return Lease{Conn: c, ID: id, Duration: duration, token: token}, err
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

// renewUntilLost reports whether the lease has lapsed: it has expired while the client was paused or cut off, or it
// was an earlier token's. Otherwise the context has ended, or the lease was dropped on purpose.
func (l Lease) renewUntilLost(ctx context.Context) (lapsed bool) {
	l.Conn = l.Conn.link.upkeeper
	renewed := time.Now()
	for retry.Sleep(ctx, max(l.Duration, time.Second)/4) {
		sent := time.Now()
		err := l.Renew(ctx)
		// Any other failure may pass, such as that of a file of certificates which is being replaced.
		if errors.Is(err, api.Code_EXPIRED) {
			idle := max(time.Since(renewed), time.Since(renewed.Round(0))) // The monotonic clock stops during a suspend.
			return idle > l.Duration/2 || l.token != l.Conn.Options().TokenFile.Token()
		}
		if err == nil {
			renewed = sent
		}
	}
	return false
}
