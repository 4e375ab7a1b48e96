//go:build linux

package fusedev

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"
)

const (
	// lockedLook is the time between looks at a thread that is dropping pages.
	lockedLook = 200 * time.Microsecond
	// A reader that has run for this many ticks of the clock has taken in its answer, and is doing something else.
	readerTicks = 2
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
	status, ticks := <-started, map[uint32]uint64{}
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
		if awaitsProcessor(drop.Readers, ticks) {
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

// awaitsProcessor reports whether one of some threads is runnable, and has hardly run since the first such look.
// It notes in first how long each had run then. A machine's load can stretch that time without bound, but not this count.
func awaitsProcessor(threads []uint32, first map[uint32]uint64) (waits bool) {
	const state, userTicks, systemTicks = 0, 11, 12 // These are fields of /proc/PID/stat, after the name.
	for _, thread := range threads {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/stat", thread)) // The thread may have ended.
		fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
		if len(fields) <= systemTicks || fields[state] != "R" {
			continue
		}
		user, _ := strconv.ParseUint(fields[userTicks], 10, 64)
		system, _ := strconv.ParseUint(fields[systemTicks], 10, 64)
		if _, seen := first[thread]; !seen {
			first[thread] = user + system
		}
		waits = waits || user+system < first[thread]+readerTicks
	}
	return waits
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
