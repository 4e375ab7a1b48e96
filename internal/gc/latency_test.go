package gc

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
)

var latency = flag.Bool("latency", false, "report write latency with and without collection")

// On the bubble's clock, this shows what collection costs writers in the store and in commits, and nothing of the CPU.
func TestWriteLatencyBesideCollection(t *testing.T) {
	if !*latency {
		t.Skip("it reports, and checks nothing: run it with -latency -v")
	}
	for _, collecting := range []bool{false, true} {
		bubble(t, options{1, foldEvery}, func(w *world) {
			if collecting {
				w.gc.cfg.Trash = history
				w.running()
			}
			took := w.writeFor(4 * time.Minute)
			t.Logf("%d collections: p50 %v, p99 %v", w.gc.Collections.Load(), took[len(took)/2], took[len(took)*99/100])
		})
	}
}

// writeFor makes 500 writes a second, to runs that are destroyed as they age, and returns their latencies in order.
func (w *world) writeFor(d time.Duration) []time.Duration {
	const gap, perRun = 2 * time.Millisecond, 1000
	took := make([]time.Duration, d/gap)
	var wg sync.WaitGroup
	for i := range took {
		run := i / perRun
		ops := []*api.Op{mkdir(fmt.Sprint("/", run)), w.put(fmt.Sprintf("/%d/%d", run, i))}
		wg.Go(func() {
			start := time.Now()
			w.do(ops...)
			took[i] = time.Since(start)
		})
		if i%perRun == 0 && run >= 20 && run%4 != 0 {
			wg.Go(func() { w.do(remove(fmt.Sprint("/", run-20))) })
		}
		time.Sleep(gap)
	}
	wg.Wait()
	slices.Sort(took)
	return took
}
