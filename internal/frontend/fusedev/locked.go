//go:build linux

package fusedev

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"
)

const (
	// lockedLook is the time between looks at a thread that is dropping pages.
	lockedLook = 200 * time.Microsecond
	// A reader that stays runnable for maxReaderLag has long had its answer, and is doing something else.
	maxReaderLag = time.Second
)

// Drop is a range of a node's pages that the handler of a WRITE wants dropped.
type Drop struct {
	Node           uint64
	Offset, Length int64
	// Copied, unless it is nil, is what the WRITE has copied to this range. Any page that it has locked has those bytes.
	Copied []byte
	// Readers are threads that may have had old bytes of these pages.
	Readers []uint32
}

// DropUnlessLocked is InodeNotify for the handler of a WRITE, which may have one of the pages locked until its answer.
// It returns nil once they are dropped. If it meets such a page, it returns a channel that is closed when they have been.
//
// The kernel does not tell which page a WRITE has locked. The thread that drops them has met it if it sleeps, has not
// woken once the READs and write-backs have been answered, and is not waiting for a program that lacks a processor.
// Such a program has a page with old bytes locked, or has yet to take in the answer to its READ.
func (d *Device) DropUnlessLocked(ctx context.Context, drop Drop) (later <-chan struct{}) {
	started, done := make(chan string, 1), make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		thread, _ := os.Readlink("/proc/thread-self")
		started <- "/proc/" + thread + "/status"
		d.InodeNotify(drop.Node, drop.Offset, drop.Length)
	}()
	status, began := <-started, time.Now()
	for {
		select {
		case <-done:
			return nil
		case <-time.After(lockedLook):
		}
		before, asleep := sleepOf(status)
		if !asleep {
			continue
		}
		ofNode := func(t transfer) bool { return t.node == drop.Node }
		if d.drainOnce(ctx, []uint64{drop.Node}) != nil || d.awaitTransfers(ctx, ofNode) != nil {
			return done
		}
		if time.Since(began) < maxReaderLag && slices.ContainsFunc(drop.Readers, isRunnable) {
			continue
		}
		if d.differs(ctx, drop.Node, drop.Offset, drop.Copied) {
			continue
		}
		if after, asleep := sleepOf(status); asleep && after == before {
			return done
		}
	}
}

func isRunnable(thread uint32) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", thread)) // The thread may have ended.
	return bytes.Contains(status, []byte("\nState:\tR"))
}

// differs reports whether the kernel has a page of a node with other bytes than some.
func (d *Device) differs(ctx context.Context, node uint64, offset int64, want []byte) bool {
	page := os.Getpagesize()
	for len(want) > 0 {
		got, err := d.retrieve(ctx, node, offset, len(want))
		if err != nil {
			return false
		}
		if !bytes.HasPrefix(want, got) {
			return true
		}
		passed := max(len(got), page-int(offset%int64(page)))
		offset += int64(passed)
		want = want[min(passed, len(want)):]
	}
	return false
}

// sleepOf reports whether a thread is in an uninterruptible sleep, and how often it has gone to sleep.
// A thread that /proc does not show counts as asleep, so that nobody waits for it for good.
func sleepOf(status string) (count string, asleep bool) {
	text, err := os.ReadFile(status)
	_, count, _ = strings.Cut(string(text), "\nvoluntary_ctxt_switches:")
	count, _, _ = strings.Cut(count, "\n")
	return count, err != nil || strings.Contains(string(text), "\nState:\tD")
}
