package recovery

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// lateDeletes is a store in which whatever is put before some time is deleted before it shows.
type lateDeletes struct {
	objstore.Store
	until time.Time
}

func (s lateDeletes) Put(ctx context.Context, key string, data []byte) error {
	if time.Now().Before(s.until) {
		return nil
	}
	return s.Store.Put(ctx, key, data)
}

func TestASalvagedCommitIsPutAgainAfterALateDelete(t *testing.T) {
	for name, c := range map[string]struct {
		deletesFor time.Duration
		shows      bool
	}{
		"one late delete": {time.Second, true},
		"it never shows":  {time.Hour, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := fakestore.NewInProcess(fakestore.Calm(), 1)
				log := bucketLog{lateDeletes{store, time.Now().Add(c.deletesFor)}, "4cf1760132a00240"}
				id := commitlog.ID{Number: 328, Epoch: commitlog.Epoch{Number: 1, Nonce: 2}}.Pack()
				_, err := log.withSalvaged(t.Context(), Config{}.withDefaults(), map[block.PackID][]byte{id: []byte("a commit")})
				_, missing := store.Head(t.Context(), log.tree.Copies(id)[0])
				if (err == nil) != c.shows || (missing == nil) != c.shows {
					t.Errorf("the salvage gave %v, and a look at the commit %v", err, missing)
				}
			})
		})
	}
}
