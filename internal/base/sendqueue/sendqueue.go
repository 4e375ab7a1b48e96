// Package sendqueue lets many goroutines send on one stream without waiting for
// it. Whatever accumulates during one send goes out together in the next, so the
// cost of a frame is shared exactly when there is load.
package sendqueue

import (
	"context"
	"sync"
)

// frameBytes is the size at which a frame is full.
const frameBytes = 1 << 20

// Queue holds items for one reader. It has no bound of its own: its users limit what they add.
type Queue[T any] struct {
	size  func(T) int
	ready chan struct{}
	mu    sync.Mutex
	items []T
}

// New returns a Queue that measures items with size.
func New[T any](size func(T) int) *Queue[T] {
	return &Queue[T]{size: size, ready: make(chan struct{}, 1)}
}

// Put queues items. With none, it asks for an empty frame.
func (o *Queue[T]) Put(items ...T) {
	o.mu.Lock()
	o.items = append(o.items, items...)
	o.mu.Unlock()
	select {
	case o.ready <- struct{}{}:
	default:
	}
}

// Drain calls send with each frame, which it may not keep, until send fails or ctx ends.
func (o *Queue[T]) Drain(ctx context.Context, send func([]T) error) error {
	var taken []T
	for done := ctx.Done(); ; clear(taken) {
		select {
		case <-o.ready:
		case <-done:
			return context.Cause(ctx)
		}
		o.mu.Lock()
		taken, o.items = o.items, taken[:0]
		o.mu.Unlock()
		for rest, first := taken, true; first || len(rest) > 0; first = false {
			n := o.frame(rest)
			if err := send(rest[:n]); err != nil {
				return err
			}
			rest = rest[n:]
		}
	}
}

// frame returns how many of items go in one frame.
func (o *Queue[T]) frame(items []T) (n int) {
	if len(items) <= 1 {
		return len(items)
	}
	for bytes := 0; n < len(items) && bytes < frameBytes; n++ {
		bytes += o.size(items[n])
	}
	return n
}
