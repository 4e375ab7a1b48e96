// Package outbox lets many goroutines send on one stream without waiting for
// it. Whatever piles up during one send goes out together in the next, so the
// cost of a frame is shared exactly when there is load.
package outbox

import (
	"context"
	"sync"
)

// frameBytes is the size at which a frame is full.
const frameBytes = 1 << 20

// Outbox is a queue with one reader. Its users bound it, by what they admit.
type Outbox[T any] struct {
	size  func(T) int
	ready chan struct{}
	mu    sync.Mutex
	items []T
}

// New returns an Outbox that measures items with size.
func New[T any](size func(T) int) *Outbox[T] {
	return &Outbox[T]{size: size, ready: make(chan struct{}, 1)}
}

// Put queues items. With none, it asks for an empty frame.
func (o *Outbox[T]) Put(items ...T) {
	o.mu.Lock()
	o.items = append(o.items, items...)
	o.mu.Unlock()
	select {
	case o.ready <- struct{}{}:
	default:
	}
}

// Drain calls send with each frame, which it may not keep, until send fails or ctx ends.
func (o *Outbox[T]) Drain(ctx context.Context, send func([]T) error) error {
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
func (o *Outbox[T]) frame(items []T) (n int) {
	if len(items) <= 1 {
		return len(items)
	}
	for bytes := 0; n < len(items) && bytes < frameBytes; n++ {
		bytes += o.size(items[n])
	}
	return n
}
