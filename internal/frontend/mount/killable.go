//go:build linux

package mount

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// killCheckEvery is how often a request that waits for the servers asks whether its caller has been killed.
const killCheckEvery = 200 * time.Millisecond

// untilKilled returns a context for a request that changes nothing, which ends if a signal kills the calling thread.
// The request must call answered when it is over.
//
// A signal that the caller handles ends nothing, since few programs expect EINTR from stat or open.
// The kernel tells only of the first signal, so from then on the thread is polled.
func (f *fileSystem) untilKilled(interrupt <-chan struct{}, thread uint32) (ctx context.Context, answered func()) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(f.ctx))
	over := make(chan struct{})
	timer := time.AfterFunc(killCheckEvery, func() {
		select {
		case <-over:
			return
		case <-interrupt:
		}
		for !beingKilled(thread) {
			select {
			case <-over:
				return
			case <-time.After(killCheckEvery):
			}
		}
		cancel()
	})
	return ctx, func() {
		timer.Stop()
		close(over)
	}
}

// lockWithin takes n's mu, which a save holds while it waits for the servers, unless ctx ends first.
func (n *node) lockWithin(ctx context.Context) error {
	if n.mu.TryLock() {
		return nil
	}
	taken := make(chan struct{})
	go func() {
		n.mu.Lock()
		select {
		case taken <- struct{}{}:
		case <-ctx.Done():
			n.mu.Unlock()
		}
	}()
	select {
	case <-taken:
		return nil
	case <-ctx.Done():
		return syscall.EINTR
	}
}

// unlessInterrupted returns what work does, or returns early if ctx ends. The work then goes on unheard, so it must not be what grants or releases a lock.
func unlessInterrupted[T any](ctx context.Context, work func() (T, error)) (T, error) {
	var result, none T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = work()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// beingKilled relies on Linux making SIGKILL pending in every thread of a process that a signal is ending without a core dump.
func beingKilled(thread uint32) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", thread))
	_, rest, _ := strings.Cut(string(status), "\nSigPnd:\t")
	mask, _, _ := strings.Cut(rest, "\n")
	pending, _ := strconv.ParseUint(mask, 16, 64)
	return pending&(1<<(syscall.SIGKILL-1)) != 0
}
