// Package memlimit sets up the Go heap for a process that holds gigabytes of small, linked objects.
// GOGC or GOMEMLIMIT, if set, win.
//
// Walking a tree misses the TLB at nearly every step, and in a virtual machine
// that costs more than the cache miss that follows. The runtime has no setting
// for huge pages, but it does reuse address space: so the heap to be is made as one
// untouched slice, the kernel is advised on that, and it is let go.
package memlimit

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"time"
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
func Reserve(limit int64) {
	if setByUser() {
		return
	}
	debug.SetGCPercent(-1) // or the runtime would give back what it does not need yet
	touch(hugeRegion(limit - limit/16))
	runtime.GC()
	debug.SetMemoryLimit(limit)
	go collectEarly(uint64(limit))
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

// collectEarly starts each collection while there is still plenty of room. Left
// to itself the runtime starts at the limit, and then makes every goroutine that
// allocates stop and help, which requests feel as a pause of the whole process.
func collectEarly(limit uint64) {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}}
	for range time.Tick(100 * time.Millisecond) {
		metrics.Read(samples)
		if used, live := samples[0].Value.Uint64(), samples[1].Value.Uint64(); used > (live+2*limit)/3 {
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
