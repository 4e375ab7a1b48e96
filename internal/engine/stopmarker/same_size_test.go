package stopmarker_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/engine/stopmarker"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// sameSize is a gateway whose page is as long as a marker.
type sameSize struct{ gateway }

func (g *sameSize) Head(ctx context.Context, key string) (objstore.Object, error) {
	if g.down() {
		return objstore.Object{Key: key, Size: int64(len(stopmarker.Content)), ETag: "5f3a-51", Modified: time.Now()}, nil
	}
	return g.Store.Head(ctx, key)
}

func (g *sameSize) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if g.down() {
		return make([]byte, len(stopmarker.Content)), nil
	}
	return g.Store.Get(ctx, key, r)
}

func TestAPageOfAMarkersSizeNeitherStopsAServerNorHidesAMarker(t *testing.T) {
	for _, pages := range []int64{1, 2, 3, 4, 100} {
		for _, outcome := range []error{nil, stopmarker.ErrStopped} {
			synctest.Test(t, func(t *testing.T) {
				store := &sameSize{gateway{Store: fakestore.NewInProcess(fakestore.Calm(), 1)}}
				store.pages.Store(pages)
				if outcome != nil {
					want(t, store.Put(t.Context(), key, []byte(stopmarker.Content)), nil)
				}
				want(t, stopmarker.NewWatcher(store, key).AllowPublish(t.Context()), outcome)
				if store.pages.Load() >= 0 {
					t.Errorf("the look ended before the store had answered, with %d pages", pages)
				}
			})
		}
	}
}

func TestAMarkerStopsAServerWhoseLooksHaveTimeForOnlyOneRequest(t *testing.T) {
	simulate(t, func(t *testing.T, w *stopmarker.Watcher, store *fakestore.InProcess) {
		want(t, store.Put(t.Context(), key, []byte(stopmarker.Content)), nil)
		slow := fakestore.Latency{P50: 1500 * time.Millisecond, P99: 1500 * time.Millisecond}
		store.SetFaults(fakestore.Faults{OtherTime: slow})
		ctx, cancel := context.WithTimeout(t.Context(), stopmarker.Lease)
		defer cancel()
		if !w.Run(ctx) {
			t.Error("the server goes on")
		}
	})
}

// unreadable shows an object to a HEAD, and fails each GET. With no error, that hangs.
type unreadable struct {
	objstore.Store
	err error
}

func (s unreadable) Get(ctx context.Context, _ string, _ objstore.Range) ([]byte, error) {
	if s.err != nil {
		return nil, s.err
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAMarkerThatCannotBeReadStopsAServer(t *testing.T) {
	for _, failure := range []error{objstore.ErrMissing, objstore.ErrRefused, errors.New("500"), nil} {
		t.Run(fmt.Sprint(failure), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := unreadable{fakestore.NewInProcess(fakestore.Calm(), 1), failure}
				want(t, store.Put(t.Context(), key, []byte(stopmarker.Content)), nil)
				ctx, cancel := context.WithTimeout(t.Context(), stopmarker.Lease)
				defer cancel()
				w := stopmarker.NewWatcher(store, key)
				if !w.Run(ctx) || !w.LastAnswer().IsZero() {
					t.Error("the server goes on")
				}
			})
		})
	}
}

func TestAMarkerThatOnlyAHeadShowsAllowsNoCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := lagging{unreadable{fakestore.NewInProcess(fakestore.Calm(), 1), objstore.ErrMissing}}
		want(t, store.Put(t.Context(), key, []byte(stopmarker.Content)), nil)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		want(t, stopmarker.NewWatcher(store, key).AllowPublish(ctx), context.DeadlineExceeded)
	})
}
