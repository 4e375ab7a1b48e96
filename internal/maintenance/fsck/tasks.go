package fsck

import (
	"context"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
)

// tasks runs functions side by side while the check has goroutines to spare, and
// otherwise on the caller's. So tasks may start tasks, and never wait for a slot.
type tasks struct {
	slots chan struct{}
	wg    sync.WaitGroup
	mu    sync.Mutex
	err   error
}

func (c *check) tasks() *tasks { return &tasks{slots: c.slots} }

// start runs task unless an earlier one has failed, and reports whether it did.
func (t *tasks) start(task func() error) bool {
	if t.fail(nil) != nil {
		return false
	}
	select {
	case t.slots <- struct{}{}:
		t.wg.Go(func() {
			defer func() { <-t.slots }()
			_ = t.fail(task())
		})
	default:
		_ = t.fail(task())
	}
	return true
}

// fail returns the first error, which may be this one.
func (t *tasks) fail(err error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.err == nil {
		t.err = err
	}
	return t.err
}

// wait returns the first error, once all tasks have ended.
func (t *tasks) wait() error {
	t.wg.Wait()
	return t.fail(nil)
}

// every calls do at intervals until stop is called.
func every(ctx context.Context, interval time.Duration, do func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	wg.Go(func() {
		for retry.Sleep(ctx, interval) {
			do(ctx)
		}
	})
	return func() {
		cancel()
		wg.Wait()
	}
}

// pause waits before something is asked for again, and reports whether the check goes on.
func pause(ctx context.Context) bool { return retry.Sleep(ctx, 250*time.Millisecond) }
