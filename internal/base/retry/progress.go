package retry

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

// ErrStalled is the cause with which a context from WhileProgressing ends.
var ErrStalled = errors.New("it has stopped making progress")

type progressKey struct{}

// progress is when the work under a context last moved on.
type progress struct {
	began time.Time
	last  atomic.Int64 // This is a time.Duration since began.
}

// WhileProgressing returns a context that ends once Progressed has not been called with it for the length of timeout.
// It is the timeout for work of any size: long work is never cut short for being long.
func WhileProgressing(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	p := &progress{began: time.Now()}
	ctx, cancel := context.WithCancelCause(context.WithValue(ctx, progressKey{}, p))
	go func() {
		for left := timeout; left > 0 && Sleep(ctx, left); {
			left = time.Duration(p.last.Load()) + timeout - time.Since(p.began)
		}
		cancel(ErrStalled)
	}()
	return ctx, func() { cancel(nil) }
}

// Progressed says that the work under ctx has moved on. It does nothing unless ctx comes from WhileProgressing.
func Progressed(ctx context.Context) {
	if p, ok := ctx.Value(progressKey{}).(*progress); ok {
		p.last.Store(int64(time.Since(p.began)))
	}
}
