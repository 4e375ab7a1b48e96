//go:build linux

package fusedev

import (
	"context"
	"os"
	"runtime"
	"strings"
	"time"
)

// lockedLook is the time between looks at a thread that is dropping pages.
const lockedLook = 200 * time.Microsecond

// DropUnlessLocked is InodeNotify for the handler of a WRITE, which may have one of those pages locked until its answer.
// It reports false if it meets such a page. That one and the rest are then dropped later.
//
// The kernel does not tell which pages a WRITE has locked. But the only other waits of a notification are for READs and
// write-backs. So if its thread sleeps, and has not woken once those have been answered, it is waiting for a WRITE.
func (d *Device) DropUnlessLocked(ctx context.Context, node uint64, offset, length int64) bool {
	started, done := make(chan string, 1), make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		thread, _ := os.Readlink("/proc/thread-self")
		started <- "/proc/" + thread + "/status"
		d.InodeNotify(node, offset, length)
	}()
	status := <-started
	for {
		select {
		case <-done:
			return true
		case <-time.After(lockedLook):
		}
		before, asleep := sleepOf(status)
		if !asleep {
			continue
		}
		if d.drainOnce(ctx, []uint64{node}) != nil || d.awaitTransfers(ctx, func(t transfer) bool { return t.node == node }) != nil {
			return false
		}
		if after, asleep := sleepOf(status); asleep && after == before {
			return false
		}
	}
}

// sleepOf reports whether a thread is in an uninterruptible sleep, and how often it has gone to sleep.
// A thread that /proc does not show counts as asleep, so that nobody waits for it for good.
func sleepOf(status string) (count string, asleep bool) {
	text, err := os.ReadFile(status)
	_, count, _ = strings.Cut(string(text), "\nvoluntary_ctxt_switches:")
	count, _, _ = strings.Cut(count, "\n")
	return count, err != nil || strings.Contains(string(text), "\nState:\tD")
}
