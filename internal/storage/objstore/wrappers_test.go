package objstore_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

var errBroken = errors.New("broken")

// scripted is a store whose nth Put does what the script says.
type scripted struct {
	objstore.Store
	puts   atomic.Int64
	script func(ctx context.Context, n int64) error
}

func (s *scripted) Put(ctx context.Context, _ string, _ []byte) error {
	return s.script(ctx, s.puts.Add(1))
}

func hedge(t *testing.T, store objstore.Store, cfg objstore.HedgeConfig) objstore.Store {
	hedged := objstore.Hedge(store, cfg)
	t.Cleanup(hedged.Close)
	return hedged
}

func TestHedgeOvertakesAStuckPutAndLetsItFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stuck := make(chan context.Context, 1)
		store := &scripted{script: func(ctx context.Context, n int64) error {
			if n == 1 {
				stuck <- ctx
				<-ctx.Done()
			}
			return ctx.Err()
		}}
		ctx, cancel := context.WithCancel(t.Context())
		err := hedge(t, store, objstore.HedgeConfig{}).Put(ctx, "k", nil)
		cancel()
		synctest.Wait()
		loser := <-stuck
		if err != nil || loser.Err() != nil {
			t.Errorf("Put gave %v, and the loser was left with %v", err, loser.Err())
		}
		<-loser.Done() // but not for ever
	})
}

func TestHedgeRepeatsOnlyWhatMayHelp(t *testing.T) {
	for failure, want := range map[error]int64{errBroken: 2, objstore.ErrThrottled: 1, objstore.ErrRefused: 1} {
		synctest.Test(t, func(t *testing.T) {
			store := &scripted{script: func(_ context.Context, n int64) error {
				return map[int64]error{1: failure}[n]
			}}
			began := time.Now()
			err := hedge(t, store, objstore.HedgeConfig{}).Put(t.Context(), "k", nil)
			if got := store.puts.Load(); got != want || (err == nil) != (want == 2) || time.Since(began) > 0 {
				t.Errorf("%v: %d attempts in %v gave %v", failure, got, time.Since(began), err)
			}
		})
	}
}

func TestHedgeBudgetBoundsTheLoadOnAFailingStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &scripted{script: func(context.Context, int64) error { return errBroken }}
		hedged := hedge(t, store, objstore.HedgeConfig{PutBudget: 0.5})
		for range 1000 {
			if err := hedged.Put(t.Context(), "k", nil); !errors.Is(err, errBroken) {
				t.Fatal(err)
			}
		}
		if got := store.puts.Load(); got < 1500 || got > 1564 {
			t.Errorf("1000 Puts made %d attempts, want 1.5 each and one burst", got)
		}
	})
}

func TestHedgeDelayFollowsTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := fakestore.NewInProcess(fakestore.Calm(), 1)
		meter := objstore.Meter(store)
		hedged := hedge(t, meter, objstore.HedgeConfig{GetQuantile: 0.9, GetBudget: 7})
		gets := func(n int) (attemptsEach float64) {
			before := meter.Stats().ByVerb[objstore.VerbGet].Requests
			for range n {
				_, _ = hedged.Get(t.Context(), "k", objstore.Range{Length: 1})
			}
			return float64(meter.Stats().ByVerb[objstore.VerbGet].Requests-before) / float64(n)
		}
		for _, faults := range []fakestore.Faults{fakestore.Hostile(), fakestore.Hostile().WithBrownout(), fakestore.Hostile()} {
			store.SetFaults(faults)
			gets(1000)
			if got := gets(3000); got < 1.08 || got > 1.13 {
				t.Errorf("slowdown %v: %.3f attempts for each Get, want about 1.1", faults.Slowdown, got)
			}
		}
	})
}

func TestRetryOutlastsAnOutageButNotItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := fakestore.NewInProcess(fakestore.Calm().WithOutage(), 1)
		time.AfterFunc(time.Minute, func() { store.SetFaults(fakestore.Calm()) })
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		if err := objstore.Retry(store).Put(ctx, "k", nil); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("during the outage: %v", err)
		}
		if err := objstore.Retry(store).Put(t.Context(), "k", nil); err != nil {
			t.Errorf("across its end: %v", err)
		}
		if got := store.Stats().ByVerb[objstore.VerbPut].Requests; got > 140 {
			t.Errorf("%d attempts in a minute: it does not back off", got)
		}
	})
}

func TestRetryResumesAListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := fakestore.NewInProcess(fakestore.Calm(), 1)
		for i := range 5500 {
			_ = store.Put(t.Context(), fmt.Sprintf("%04d", i), nil)
		}
		store.SetFaults(fakestore.Faults{ErrorRate: 0.7})
		n := 0
		for object, err := range objstore.Retry(store).List(t.Context(), "", "") {
			if err != nil || object.Key != fmt.Sprintf("%04d", n) {
				t.Fatalf("row %d is %q, %v", n, object.Key, err)
			}
			n++
		}
		if failed := store.Stats().ByVerb[objstore.VerbList].Errors; n != 5500 || failed == 0 {
			t.Errorf("%d rows across %d failures", n, failed)
		}
	})
}

func TestMeterCountsByVerbAndClass(t *testing.T) {
	ctx, store := t.Context(), fakestore.NewInProcess(fakestore.Calm(), 1)
	meter := objstore.Meter(store)
	_ = meter.Put(ctx, "log/1", make([]byte, 10))
	_, _ = meter.Get(ctx, "log/1", objstore.Range{Length: 4})
	_, _ = meter.Get(ctx, "log/2", objstore.Range{})
	before := meter.Stats()
	store.SetFaults(fakestore.Calm().WithOutage())
	_ = meter.Put(ctx, "packs/1", make([]byte, 5))

	got := meter.Stats()
	if got.ByVerb[objstore.VerbPut] != (objstore.Traffic{Requests: 2, Bytes: 15, Errors: 1}) ||
		got.ByClass["log"][objstore.VerbGet] != (objstore.Traffic{Requests: 2, Bytes: 4, Missing: 1}) ||
		got.LastPut.IsZero() || !got.LastSuccess.Equal(before.LastSuccess) || before.ByClass["packs"] != nil {
		t.Errorf("got %+v", got)
	}
}
