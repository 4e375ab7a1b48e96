package client

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// Pin keeps one version readable until it is released, or its process ends.
type Pin struct {
	View
	version  uint64
	stop     func() conn.Lease
	released atomic.Bool
}

// Pin holds a version (0 for the tree as it is now), and renews the hold in the background.
// It fails with ErrExpired unless all of the version is still kept. To hold what a directory's name keeps, use View.Hold.
func (c *Client) Pin(ctx context.Context, version uint64) (*Pin, error) {
	l, err := c.conn.TakeLease(ctx, &api.TakeLease{Pin: true, Whole: true, Version: version}, conn.LeaseDuration)
	if err != nil {
		return nil, err
	}
	if version == 0 {
		version = l.ID.Version
	}
	return &Pin{View: c.At(version), version: version, stop: l.KeepPin(version)}, nil
}

// PinFor is Pin for the given duration, up to api.MaxLease, whatever becomes of this process.
func (c *Client) PinFor(ctx context.Context, version uint64, duration time.Duration) error {
	take := &api.TakeLease{Pin: true, Whole: true, Version: version, Nonce: rand.Uint64(), Seconds: conn.Seconds(duration)}
	// Unlike other leases, this one matters although nobody knows its id.
	_, err := c.Apply(ctx, &api.Op{Op: &api.Op_TakeLease{TakeLease: take}})
	return err
}

// Number returns the version that is pinned.
func (p *Pin) Number() uint64 { return p.version }

// Release lets the version go, once the client's files that are open in it have been closed.
// If that fails, the pin expires by itself.
func (p *Pin) Release(ctx context.Context) error {
	if p.released.Swap(true) {
		return nil
	}
	return p.client.conn.ReleasePin(ctx, p.version, p.stop)
}

// Hold is a pin for reads that are mostly brief: it returns the view's version,
// and spends a write on pinning it only if release has not been called within
// a few seconds. Should that write fail, the version may expire.
func (v View) Hold(ctx context.Context) (held View, release func(), err error) {
	version, err := v.Version(ctx)
	if err != nil {
		return View{}, nil, err
	}
	return v.client.At(version), v.client.conn.PinLater(version), nil
}
