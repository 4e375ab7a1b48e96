package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
)

const (
	// leaseDuration is how long a pin or write lease outlives a holder that dies or is cut off.
	leaseDuration = 2 * time.Minute
	// pinAfter is how long a read may last before it pins its version, unless the history is very short.
	pinAfter = 3 * time.Second
	// dropWait bounds the wait for a drop that only saves the lease from expiring.
	dropWait = time.Second
)

// lease is a pin or a write lease.
type lease struct {
	client   *Client
	id       *api.Lease
	duration time.Duration
}

func (c *Client) takeLease(ctx context.Context, take *api.TakeLease, duration time.Duration) (lease, error) {
	take.Nonce, take.Seconds = rand.Uint64(), seconds(duration)
	version, err := c.Apply(ctx, &api.Op{Op: &api.Op_TakeLease{TakeLease: take}})
	if api.CodeOf(err) == ErrUnknown {
		// A lease that nobody knows of just expires: to the caller, nothing happened.
		err = gaveUp(ctx, api.Errorf(ErrUnavailable, "", "a request for a lease went unanswered"))
	}
	return lease{client: c, id: &api.Lease{Version: version, Nonce: take.Nonce}, duration: duration}, err
}

func seconds(d time.Duration) uint32 {
	return uint32((min(max(d, time.Second), api.MaxLease) + time.Second - 1) / time.Second)
}

func (l lease) renew(ctx context.Context) error {
	_, err := l.client.Apply(ctx, &api.Op{Op: &api.Op_RenewLease{RenewLease: &api.RenewLease{Lease: l.id, Seconds: seconds(l.duration)}}})
	return err
}

func (l lease) drop(ctx context.Context) error {
	_, err := l.client.Apply(ctx, &api.Op{Op: &api.Op_DropLease{DropLease: &api.DropLease{Lease: l.id}}})
	return err
}

// abandon drops the lease if that can be done soon, also after the context has ended.
func (l lease) abandon(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), dropWait)
	defer cancel()
	_ = l.drop(ctx)
}

// keep renews the lease until it is stopped, lost, or the client closes.
// Whoever uses a lost lease learns of it from ErrExpired.
func (l lease) keep() (stop func()) {
	ctx, cancel := context.WithCancel(l.client.link.ctx)
	go func() {
		for retry.Sleep(ctx, max(l.duration, time.Second)/4) {
			// Any other failure may pass, such as that of a file of certificates which is being replaced.
			if err := l.renew(ctx); errors.Is(err, ErrExpired) {
				return
			}
		}
	}()
	return cancel
}

// Pin keeps one version readable until it is released, or its process ends.
type Pin struct {
	View
	version uint64
	lease   lease
	stop    func()
}

// Pin holds a version (0 for the tree as it is now), and renews the hold in the background.
func (c *Client) Pin(ctx context.Context, version uint64) (*Pin, error) {
	l, err := c.takeLease(ctx, &api.TakeLease{Pin: true, Version: version}, leaseDuration)
	if err != nil {
		return nil, err
	}
	if version == 0 {
		version = l.id.Version
	}
	return &Pin{View: c.At(version), version: version, lease: l, stop: l.keep()}, nil
}

// PinFor holds a version for the given duration, up to api.MaxLease, whatever becomes of this process.
func (c *Client) PinFor(ctx context.Context, version uint64, duration time.Duration) error {
	take := &api.TakeLease{Pin: true, Version: version, Nonce: rand.Uint64(), Seconds: seconds(duration)}
	_, err := c.Apply(ctx, &api.Op{Op: &api.Op_TakeLease{TakeLease: take}}) // Unlike other leases, this one matters although nobody knows its id.
	return err
}

// Number returns the version that is pinned.
func (p *Pin) Number() uint64 { return p.version }

// Release lets the version go. If that fails, the pin expires by itself.
func (p *Pin) Release(ctx context.Context) error {
	p.stop()
	return p.lease.drop(ctx)
}

// Hold is a pin for reads that are mostly brief: it returns the view's version,
// and spends a write on pinning it only if release has not been called within
// a few seconds. Should that write fail, the version may expire.
func (v View) Hold(ctx context.Context) (held View, release func(), err error) {
	version, err := v.Version(ctx)
	if err != nil {
		return View{}, nil, err
	}
	return v.client.At(version), v.client.pinLater(version), nil
}

// pinDelay leaves a pin most of the history in which to be committed.
func (l *link) pinDelay() time.Duration {
	const share = 4
	ms := l.historyMs.Load()
	if ms == 0 || ms/share >= uint64(pinAfter.Milliseconds()) {
		return pinAfter
	}
	return time.Duration(ms) * time.Millisecond / share
}

func (c *Client) pinLater(version uint64) (release func()) {
	wanted, cancel := context.WithCancel(context.Background())
	pinned, done := make(chan struct{}), make(chan struct{})
	timer := time.AfterFunc(c.link.pinDelay(), func() {
		defer close(done)
		if pin := c.pinWhile(wanted, version); pin != nil {
			close(pinned)
			select {
			case <-wanted.Done():
			case <-c.link.ctx.Done():
			}
			ctx, cancel := context.WithTimeout(c.link.ctx, leaseDuration)
			defer cancel()
			_ = pin.Release(ctx) // Otherwise it expires.
		}
	})
	return sync.OnceFunc(func() {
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
}

// pinWhile tries for as long as a pin is wanted and might be had. A try that is under way goes on, since a pin that nobody knows of cannot be dropped.
func (c *Client) pinWhile(wanted context.Context, version uint64) *Pin {
	for {
		try, cancel := context.WithTimeout(c.link.ctx, leaseDuration)
		pin, err := c.link.pinner.Pin(try, version)
		cancel()
		if !api.CodeOf(err).Transient() || c.link.ctx.Err() != nil || !retry.Sleep(wanted, time.Second) {
			return pin
		}
	}
}
