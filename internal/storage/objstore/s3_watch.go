package objstore

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

var errSilent = fmt.Errorf("%w: %w", errStalled, context.DeadlineExceeded)

// watch returns a context that ends once a request's body has not moved for requestTimeout. On a thin link the whole may take longer.
func watch(ctx context.Context) (_ context.Context, dog *watchdog, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	dog = &watchdog{Timer: time.AfterFunc(requestTimeout, func() { cancel(errSilent) }), timeout: requestTimeout}
	return ctx, dog, func() {
		dog.Stop()
		cancel(nil)
	}
}

// watchedBody puts a watchdog off with each read, and says how far it has Moved.
type watchedBody struct {
	io.Reader
	ctx  context.Context
	dog  *watchdog
	read atomic.Int64
}

func (b *watchedBody) Read(p []byte) (int, error) {
	b.dog.Reset(b.dog.timeout)
	n, err := b.Reader.Read(p)
	to := b.read.Add(int64(n))
	Moved(b.ctx, to-int64(n), to)
	return n, err
}
