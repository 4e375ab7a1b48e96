package recovery

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/engine/stopmarker"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// maxEra leaves room above it for the era of the new register, and for looking past the end of that.
const maxEra = math.MaxUint32/commitlog.EraEpochs - 2

// currentEra returns the last era that a register can be in. Each recovery marks all
// eras before its own, so that is the first without a marker, unless the highest epoch is of a later one.
func (l bucketLog) currentEra(ctx context.Context, highest uint32) (uint32, error) {
	// A register runs on into the next era if it uses up its own.
	for era := uint32((uint64(highest) + epochsAhead) / commitlog.EraEpochs); era <= maxEra; era++ {
		marked, err := stopmarker.Exists(ctx, l.store, l.tree.StopMarker(era))
		if err != nil || !marked {
			return era, err
		}
	}
	return 0, api.Errorf(api.Code_CORRUPT, "", "the bucket has epoch %d, and there is no room above it", highest)
}

// stopEras leaves a marker for each era up to last. It returns how much longer the old
// servers may publish commits, and the store hide those, going by how long it hid the markers.
func (l bucketLog) stopEras(ctx context.Context, last uint32) (time.Duration, error) {
	var hidden time.Duration
	for era := range last + 1 {
		key := l.tree.StopMarker(era)
		marked, err := l.readsMarker(ctx, key)
		if err != nil {
			return 0, err
		}
		if marked {
			continue
		}
		err = l.store.Put(ctx, key, []byte(stopmarker.Content))
		if err != nil {
			return 0, err
		}
		stored := time.Now()
		err = l.awaitMarker(ctx, key)
		if err != nil {
			return 0, err
		}
		hidden = max(hidden, time.Since(stored))
	}
	return stopmarker.Lease + 2*hidden, nil
}

// readsMarker goes by the marker's content, so that no gateway's page can pass for it.
func (l bucketLog) readsMarker(ctx context.Context, key string) (bool, error) {
	data, err := l.store.Get(ctx, key, objstore.Range{})
	if errors.Is(err, objstore.ErrMissing) {
		return false, nil
	}
	return string(data) == stopmarker.Content, err
}

func (l bucketLog) awaitMarker(ctx context.Context, key string) error {
	for {
		shown, err := l.readsMarker(ctx, key)
		if shown || err != nil {
			return err
		}
		if !retry.Sleep(ctx, showPause) {
			return fmt.Errorf("the store does not show %s: %w", key, ctx.Err())
		}
	}
}
