package stopmarker_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/stopmarker"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
)

const key = "marker"

// simulate gives a test a Watcher that has looked once. Unless it is Run, it is as if its process were paused.
func simulate(t *testing.T, test func(*testing.T, *stopmarker.Watcher, *fakestore.InProcess)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		store := fakestore.NewInProcess(fakestore.Calm(), 1)
		w := stopmarker.NewWatcher(store, key)
		want(t, w.AllowPublish(t.Context()), nil)
		test(t, w, store)
	})
}

func want(t *testing.T, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestOrdinaryCommitsWaitForNoLook(t *testing.T) {
	simulate(t, func(t *testing.T, w *stopmarker.Watcher, store *fakestore.InProcess) {
		store.SetFaults(fakestore.Faults{OtherTime: fakestore.Latency{P50: time.Second, P99: time.Second}})
		go w.Run(t.Context())
		over, cancel := context.WithCancel(t.Context())
		cancel()
		for range 1000 {
			time.Sleep(100 * time.Millisecond)
			want(t, w.AllowPublish(over), nil)
		}
	})
}

func TestAServerThatWakesLooksFirstAndNeverForgets(t *testing.T) {
	simulate(t, func(t *testing.T, w *stopmarker.Watcher, store *fakestore.InProcess) {
		want(t, store.Put(t.Context(), key, nil), nil)
		time.Sleep(stopmarker.Lease + time.Millisecond)
		want(t, w.AllowPublish(t.Context()), stopmarker.ErrStopped)
		want(t, store.Delete(t.Context(), key), nil)
		want(t, w.AllowPublish(t.Context()), stopmarker.ErrStopped)
		want(t, w.GuardDeletes(store).Delete(t.Context(), "pack"), stopmarker.ErrStopped)
	})
}

func TestALookThatFailsAllowsNothing(t *testing.T) {
	simulate(t, func(t *testing.T, w *stopmarker.Watcher, store *fakestore.InProcess) {
		store.SetFaults(fakestore.Calm().WithOutage())
		go w.Run(t.Context())
		time.Sleep(stopmarker.Lease + time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		want(t, w.AllowPublish(ctx), context.DeadlineExceeded)
	})
}

func TestEachDeleteFollowsALook(t *testing.T) {
	simulate(t, func(t *testing.T, w *stopmarker.Watcher, store *fakestore.InProcess) {
		for _, pack := range []string{"packs/1", "packs/2"} {
			want(t, store.Put(t.Context(), pack, nil), nil)
		}
		want(t, w.GuardDeletes(store).Delete(t.Context(), "packs/1"), nil)
		want(t, store.Put(t.Context(), key, nil), nil)
		want(t, w.GuardDeletes(store).Delete(t.Context(), "packs/2"), stopmarker.ErrStopped)
		if left := store.Usage("packs/").Objects; left != 1 {
			t.Errorf("%d packs are left", left)
		}
	})
}

func TestReadsOutlastAnOutageButNotAPause(t *testing.T) {
	simulate(t, func(t *testing.T, w *stopmarker.Watcher, store *fakestore.InProcess) {
		register := w.GuardReads(committest.New(t, store).Register.As("a"))
		store.SetFaults(fakestore.Calm().WithOutage())
		time.Sleep(time.Minute)
		_, err := register.Read(t.Context())
		want(t, err, nil)

		store.SetFaults(fakestore.Calm())
		want(t, store.Put(t.Context(), key, nil), nil)
		time.Sleep(time.Minute)
		_, err = register.Read(t.Context())
		want(t, err, stopmarker.ErrStopped)
	})
}

func TestAServerThatWasFrozenWithItsClocksLooksFirst(t *testing.T) {
	simulate(t, func(t *testing.T, w *stopmarker.Watcher, store *fakestore.InProcess) {
		want(t, store.Put(t.Context(), key, nil), nil)
		time.Sleep(time.Millisecond)
		w.LastLeap = time.Now
		want(t, w.AllowPublish(t.Context()), stopmarker.ErrStopped)
	})
}
