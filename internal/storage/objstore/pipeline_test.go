package objstore_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// A pipeline is a simulated committer: it cuts a commit at a fixed cadence, and
// publishes commits in order. Only the store and a 2 ms swing take any time.
type pipeline struct {
	cadence time.Duration
	size    int64
	hedge   *objstore.HedgeConfig
}

type pipelineResult struct {
	p50, p99, p999 time.Duration
	putsPerSecond  float64
}

// sized makes each Put cost the time of its bytes without moving them.
type sized struct{ objstore.Store }

func (s sized) Put(ctx context.Context, key string, data []byte) error {
	time.Sleep(time.Duration(int64(len(data)) * int64(time.Second) / fakestore.Hostile().BytesPerSecond))
	return s.Store.Put(ctx, key, nil)
}

func (p pipeline) simulate(t *testing.T, length time.Duration) (result pipelineResult) {
	synctest.Test(t, func(t *testing.T) {
		meter := objstore.Meter(sized{fakestore.NewInProcess(fakestore.Hostile(), 1)})
		var store objstore.Store = meter
		if p.hedge != nil {
			hedged := objstore.Hedge(meter, *p.hedge)
			defer hedged.Close()
			store = hedged
		}
		waits := p.waits(p.store(t, objstore.Retry(store), int(length/p.cadence)))
		time.Sleep(5 * time.Second) // the losers are counted when they end
		puts := meter.Stats().ByVerb[objstore.VerbPut].Requests
		n := len(waits)
		result = pipelineResult{waits[n/2], waits[n*99/100], waits[n*999/1000], float64(puts) / length.Seconds()}
	})
	return result
}

// store returns how long after the start each commit was stored.
func (p pipeline) store(t *testing.T, store objstore.Store, commits int) []time.Duration {
	start, data := time.Now(), make([]byte, p.size)
	stored := make([]time.Duration, commits)
	var puts sync.WaitGroup
	for i := range stored {
		time.Sleep(p.cadence)
		puts.Go(func() {
			if err := store.Put(t.Context(), fmt.Sprint("log/", i), data); err != nil {
				t.Error(err)
			}
			stored[i] = time.Since(start)
		})
	}
	puts.Wait()
	return stored
}

// waits returns, sorted, how long evenly arriving writes wait for their answer.
func (p pipeline) waits(stored []time.Duration) (waits []time.Duration) {
	const swing, writesPerCommit = 2 * time.Millisecond, 10
	var published time.Duration
	for i, at := range stored {
		published = max(published, at+swing)
		for w := range writesPerCommit {
			arrived := p.cadence*time.Duration(i) + p.cadence*time.Duration(2*w+1)/(2*writesPerCommit)
			waits = append(waits, published-arrived)
		}
	}
	slices.Sort(waits)
	return waits
}

// The clock is simulated, so this says nothing of the machine's speed.
func TestDefaultHedgingTamesAnOrderedPipeline(t *testing.T) {
	p := pipeline{cadence: 15 * time.Millisecond, size: 512 << 10}
	if got := p.simulate(t, 2*time.Minute); got.p99 < 500*time.Millisecond {
		t.Errorf("without hedging: %+v, so the store is not hostile", got)
	}
	p.hedge = &objstore.HedgeConfig{}
	if got := p.simulate(t, 2*time.Minute); got.p50 > 75*time.Millisecond || got.p99 > 150*time.Millisecond || got.putsPerSecond > 170 {
		t.Errorf("with hedging: %+v", got)
	}
}
