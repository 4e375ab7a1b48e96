// Package heap sets up the Go heap for a process that holds gigabytes of small, linked objects.
// GOGC or GOMEMLIMIT, if set, win.
//
// Walking a tree misses the TLB at nearly every step, and in a virtual machine
// that costs more than the cache miss that follows. The runtime has no setting
// for huge pages, but it does reuse address space: so the heap to be is made as one
// untouched slice, the kernel is advised on that, and it is let go.
package heap

import (
	"context"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/retry"
)

// Budget keeps the process under limit bytes, for as long as what is live leaves room to work in.
func Budget(limit int64) {
	if setByUser() {
		return
	}
	debug.SetGCPercent(150)
	hugeRegion(limit - limit/16)
	runtime.GC()
	debug.SetMemoryLimit(limit)
	go yield(limit)
}

// Reserve takes limit bytes now, and keeps them. A virtual machine may take seconds
// to find each gigabyte that is touched for the first time, which is too late under load.
// It goes with CollectEarly.
func Reserve(limit int64) {
	if setByUser() {
		return
	}
	debug.SetGCPercent(-1) // or the runtime would give back what it does not need yet
	touch(hugeRegion(limit - limit/16))
	runtime.GC()
	debug.SetMemoryLimit(limit)
}

func setByUser() bool { return os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" }

// yield raises the limit while the live heap is too near it. A fixed one would have the runtime
// collect without pause just when a server is behind, and so holds the most and can least spare the time.
func yield(limit int64) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for now := limit; ; time.Sleep(100 * time.Millisecond) {
		metrics.Read(live)
		if next := max(limit, int64(live[0].Value.Uint64())*3/2); next != now {
			now = next
			debug.SetMemoryLimit(now)
		}
	}
}

// CollectEarly starts each collection of a reserved heap while there is still room, until ctx ends.
// Left to itself the runtime starts at the limit, and then makes every goroutine
// that allocates stop and help, which requests feel as a pause of the whole process.
//
// It starts earlier still if lull, which may be nil, says that little is live and little else going on.
func CollectEarly(ctx context.Context, lull func() bool) {
	if setByUser() {
		return
	}
	limit := float64(debug.SetMemoryLimit(-1))
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}}
	for retry.Sleep(ctx, 100*time.Millisecond) {
		metrics.Read(samples)
		used, live := float64(samples[0].Value.Uint64()), float64(samples[1].Value.Uint64())
		filled := (used - live) / (limit - live)
		// Servers have their lulls together. Those on one machine had better not all collect at once.
		if filled > 0.8 || filled > 0.45 && lull != nil && lull() && rand.N(3) == 0 {
			runtime.GC()
		}
	}
}

func touch(region []byte) {
	var wg sync.WaitGroup
	for part := range slices.Chunk(region, len(region)/8+1) {
		wg.Go(func() {
			for i := 0; i < len(part); i += os.Getpagesize() {
				part[i] = 1
			}
		})
	}
	wg.Wait()
}
