// Package retry holds what the loops that try again have in common: a pause
// that a context can cut short, and one rule for when to believe in damage.
package retry

import (
	"context"
	"errors"
	"time"

	"github.com/coppicefs/coppice/api"
)

// Sleep waits for d or until ctx ends, and reports whether ctx is still live.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 { // selecting on an expired timer can crash Go 1.26's race runtime in a synctest bubble
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// failoverSpan is longer than an election and a new committer's start take together.
const failoverSpan = 20 * time.Second

// ThroughFailover repeats a read for as long as a failover could be why it fails. That is no reason to give up a long job.
func ThroughFailover[T any](ctx context.Context, read func(context.Context) (T, error)) (T, error) {
	for start := time.Now(); ; {
		value, err := read(ctx)
		if !api.CodeOf(err).Transient() || time.Since(start) > failoverSpan || !Sleep(ctx, 250*time.Millisecond) {
			return value, err
		}
	}
}

// MaxDamaged is how many damaged copies of an object it takes to believe that
// the damage is in the store, and was not done on the way from it.
const MaxDamaged = 8

// Damage counts the damaged copies that one reader has had of one object.
type Damage int

// Doubt reports whether err is damage that another read may yet disprove.
func (d *Damage) Doubt(err error) bool {
	if !errors.Is(err, api.Code_CORRUPT) {
		return false
	}
	*d++
	return *d < MaxDamaged
}

// WhileDamaged repeats read until it gives anything but damage, or the damage is believed.
func WhileDamaged(read func() error) error {
	for damage := Damage(0); ; {
		if err := read(); !damage.Doubt(err) {
			return err
		}
	}
}
