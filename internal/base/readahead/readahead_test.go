package readahead

import (
	"context"
	"errors"
	"iter"
	"testing"
	"testing/synctest"
)

// counter counts up until its context ends, and then fails.
type counter struct {
	made  int
	ended bool
}

func (c *counter) count(ctx context.Context) iter.Seq2[int, error] {
	return func(yield func(int, error) bool) {
		defer func() { c.ended = true }()
		for ; ctx.Err() == nil; c.made++ {
			if !yield(c.made, nil) {
				return
			}
		}
		yield(0, ctx.Err())
	}
}

func TestItRunsOnlySoFarAheadAndEndsWithTheLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c counter
		for n := range By(t.Context(), 3, c.count) {
			if synctest.Wait(); c.made != n+4 {
				t.Errorf("%d were made while %d was in use", c.made, n)
			}
			if n == 10 {
				break
			}
		}
		if !c.ended {
			t.Error("the producer outlives the loop")
		}
	})
}

func TestAnEndedContextLosesNothing(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var last error
	want := 0
	for n, err := range By(ctx, 3, new(counter).count) {
		if last = err; err == nil && n != want {
			t.Fatalf("got %d, want %d", n, want)
		}
		want++
		cancel()
	}
	if !errors.Is(last, context.Canceled) {
		t.Errorf("the sequence seemed complete: %v", last)
	}
}
