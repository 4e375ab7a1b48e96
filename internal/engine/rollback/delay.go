package rollback

// A look proves nothing while the store still hides the commits that old disks lack. Those were stored before this
// start. So once objects that were stored after it show, they most likely show too. This rests on time, as a recovery does.

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	// A store hides each object for a time of its own, so the slowest of several probes counts.
	probes    = 8
	showPause = 200 * time.Millisecond
	// assumedDelay is waited out if the store takes no probe, as when it is full. A request may stand still for as long.
	assumedDelay = 12 * time.Second
)

// awaitShown returns once the store should show all that it had taken before the call. It fails if the store cannot be read.
func awaitShown(ctx context.Context, once objstore.Store, root commitlog.Root) error {
	if root.OldFormat != 0 { // Servers store nothing in such a tree, not even a probe.
		retry.Sleep(ctx, assumedDelay)
		return ctx.Err()
	}
	store, began := impatient(objstore.FailWhenFull(once, ""), assumedDelay), time.Now()
	keys, hidden := make([]string, probes), make([]time.Duration, probes)
	all, probing := errgroup.WithContext(ctx)
	for i := range keys {
		keys[i] = objstore.NewProbeKey()
		all.Go(func() (err error) {
			hidden[i], err = probe(probing, store, keys[i])
			return err
		})
	}
	err := all.Wait()
	_ = impatient(once, firstTimeout).Delete(ctx, keys...) // A later check of the store deletes what is left.
	switch {
	case errors.Is(err, errNotTaken):
		retry.Sleep(ctx, assumedDelay-time.Since(began))
	case err != nil:
		return err
	default:
		retry.Sleep(ctx, slices.Max(hidden)/4) // An object may come and go before it shows for good.
	}
	return ctx.Err()
}

var errNotTaken = errors.New("the store has not taken a probe")

// probe stores an object, and returns for how long the store hid it.
func probe(ctx context.Context, store objstore.Store, key string) (time.Duration, error) {
	// Some stores hide an object longest if it was asked for too early, as a commit may have been.
	if _, err := store.Head(ctx, key); err != nil && !errors.Is(err, objstore.ErrMissing) {
		return 0, err
	}
	if err := store.Put(ctx, key, []byte("Coppice is timing this store's delay.\n")); err != nil {
		return 0, errors.Join(errNotTaken, err)
	}
	for stored := time.Now(); ; retry.Sleep(ctx, showPause) {
		if _, err := store.Head(ctx, key); !errors.Is(err, objstore.ErrMissing) || ctx.Err() != nil {
			return time.Since(stored), errors.Join(err, ctx.Err())
		}
	}
}
