package stopmarker_test

import (
	"context"
	"errors"
	"iter"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/engine/stopmarker"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const page = "<html>Down for maintenance</html>"

// gateway answers so many requests with a page that it serves from a file.
type gateway struct {
	objstore.Store
	pages atomic.Int64
}

func (g *gateway) down() bool { return g.pages.Add(-1) >= 0 }

func (g *gateway) Head(ctx context.Context, key string) (objstore.Object, error) {
	if g.down() {
		return objstore.Object{Key: key, Size: int64(len(page)), ETag: "5f3a-21", Modified: time.Now()}, nil
	}
	return g.Store.Head(ctx, key)
}

func (g *gateway) List(ctx context.Context, prefix, after string) iter.Seq2[objstore.Object, error] {
	if g.down() {
		return func(yield func(objstore.Object, error) bool) { yield(objstore.Object{}, errors.New("not a listing")) }
	}
	return g.Store.List(ctx, prefix, after)
}

func TestAGatewaysPageStopsNoServer(t *testing.T) {
	for _, pages := range []int64{1, 2, 3, 100} {
		synctest.Test(t, func(t *testing.T) {
			store := &gateway{Store: fakestore.NewInProcess(fakestore.Calm(), 1)}
			store.pages.Store(pages)
			w := stopmarker.NewWatcher(store, key)
			want(t, w.AllowPublish(t.Context()), nil)
			if store.pages.Load() >= 0 {
				t.Errorf("a commit was allowed before the store had answered, with %d pages", pages)
			}
		})
	}
}

// lagging lists nothing yet.
type lagging struct{ objstore.Store }

func (lagging) List(context.Context, string, string) iter.Seq2[objstore.Object, error] {
	return func(func(objstore.Object, error) bool) {}
}

func TestAMarkerStopsAServerBeforeItIsListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := lagging{fakestore.NewInProcess(fakestore.Calm(), 1)}
		want(t, store.Put(t.Context(), key, []byte(stopmarker.Content)), nil)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		want(t, stopmarker.NewWatcher(store, key).AllowPublish(ctx), stopmarker.ErrStopped)
	})
}
