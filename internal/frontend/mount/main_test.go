//go:build linux

package mount

import (
	"flag"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"syscall"
	"testing"
	"time"
)

// TestMain keeps Go's garbage collector away from forks.
//
// These tests serve their own mounts. A forked child closes the descriptors that it inherited, and
// waits for this process to answer. Until then the forking thread cannot be stopped. If the
// collector stops all the other threads meanwhile, nobody answers, and the process hangs for good.
func TestMain(m *testing.M) {
	debug.SetGCPercent(-1)
	go collectBetweenForks()
	_ = flag.Set("test.parallel", "12") // The tests mostly wait. The command line can still set it.
	os.Exit(m.Run())
}

// collectBetweenForks collects whenever the heap has doubled, as the runtime would.
func collectBetweenForks() {
	const minHeap = 256 << 20
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	for range time.Tick(20 * time.Millisecond) {
		metrics.Read(samples)
		live, used := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		if used > max(2*live, minHeap) {
			syscall.ForkLock.RLock()
			runtime.GC()
			syscall.ForkLock.RUnlock()
		}
	}
}
