package bench

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/load"
)

// storeAfter starts a store, and returns its counters after some PUTs.
func storeAfter(t *testing.T, puts int) *fakestore.Stats {
	time.Sleep(time.Second)
	store := fakestore.NewInProcess(fakestore.Calm(), 1)
	for range puts {
		if err := store.Put(t.Context(), "log/1", nil); err != nil {
			t.Fatal(err)
		}
	}
	return new(store.Stats())
}

func TestARestartedStoreGivesNoFigures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r Report
		g := &gauges{first: meters{store: storeAfter(t, 5), storeCPU: time.Minute}, last: meters{store: storeAfter(t, 2), storeCPU: time.Second}}
		if r.measure(time.Second, load.Result{}, g); r.StorePutsPerS != nil || r.StoreCPUUSPerOp != nil {
			t.Errorf("figures across a restart: %+v", r)
		}
		g.first = meters{store: &fakestore.Stats{Since: g.last.store.Since}}
		if r.measure(time.Second, load.Result{}, g); r.StorePutsPerS == nil || *r.StorePutsPerS != 2 {
			t.Errorf("without a restart: %+v", r)
		}
	})
}
