// Package heap sets up the Go heap for a process that holds gigabytes of small, linked objects.
package heap

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"time"
)

// Budget keeps the heap under limit bytes as far as it can, and asks for it to
// be backed by huge pages. GOGC or GOMEMLIMIT, if set, win.
//
// Walking a tree misses the TLB at nearly every step, and in a virtual machine
// that costs more than the cache miss that follows. The runtime has no setting
// for huge pages, but it does reuse address space: so make the budget one
// untouched slice, advise the kernel on that, and let it go.
//
// A virtual machine may also take seconds to find each gigabyte that is touched
// for the first time. With reserve that is done now, and the memory is kept.
func Budget(limit int64, reserve bool) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	percent := 150
	if reserve {
		percent = -1 // or the runtime would give back what it does not need yet
	}
	debug.SetGCPercent(percent)
	if region := hugeRegion(limit - limit/16); reserve {
		touch(region)
	}
	runtime.GC()
	debug.SetMemoryLimit(limit)
	if reserve {
		go collectEarly(uint64(limit))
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
