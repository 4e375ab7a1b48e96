// Package heap sets up the Go heap for a process that holds gigabytes of small, linked objects.
package heap

import (
	"os"
	"runtime"
	"runtime/debug"
)

// Budget lets the heap grow towards limit bytes before it is collected often,
// and asks for it to be backed by huge pages. GOGC or GOMEMLIMIT, if set, win.
//
// Walking a tree misses the TLB at nearly every step, and in a virtual machine
// a miss costs more than the cache miss that follows it. The runtime has no
// setting for huge pages, but it does reuse address space: so reserve the
// budget as one untouched slice, advise the kernel on that, and let it go.
func Budget(limit int64) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	adviseHuge(limit)
	runtime.GC()
	debug.SetGCPercent(200)
	debug.SetMemoryLimit(limit)
}
