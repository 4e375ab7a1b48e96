// Package readahead runs a sequence on a goroutine of its own, so that making one item and using the last take a core each.
package readahead

import (
	"context"
	"iter"
)

// By yields what produce does, which runs up to n items ahead. When the loop ends,
// so does produce's context, and the loop waits for it to return.
func By[T any](ctx context.Context, n int, produce func(context.Context) iter.Seq2[T, error]) iter.Seq2[T, error] {
	type item struct {
		value T
		err   error
	}
	return func(yield func(T, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		items, stop := make(chan item, n), make(chan struct{})
		go func() {
			defer close(items)
			for value, err := range produce(ctx) {
				select {
				case items <- item{value, err}:
				case <-stop: // not ctx: an item that is dropped must not look like the end
					return
				}
			}
		}()
		defer func() {
			close(stop)
			cancel()
			for range items { //nolint:revive // until it is closed
			}
		}()
		for i := range items {
			if !yield(i.value, i.err) {
				return
			}
		}
	}
}
