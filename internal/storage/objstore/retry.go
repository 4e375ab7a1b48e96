package objstore

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	firstBackoff = 20 * time.Millisecond
	maxBackoff   = time.Second
	// firstStall is how long a request that is not hedged may go unanswered before it is sent again.
	firstStall = 3 * time.Second
	// maxDoubts is how many refusals in a row that might have passed make one that does not. They take about 4 s.
	maxDoubts = 11
)

// Retry repeats each request that fails for a passing reason until its context
// ends. ErrMissing is an answer and is not retried: only the caller knows
// whether to wait for the key or to look elsewhere.
func Retry(store Store) Store { return retrying{store} }

type retrying struct{ store Store }

func (r retrying) Put(ctx context.Context, key string, data []byte) error {
	ctx = withPayload(ctx, data)
	return retry(ctx, func() error { return r.store.Put(ctx, key, data) })
}

func (r retrying) Get(ctx context.Context, key string, part Range) (data []byte, err error) {
	err = retry(ctx, func() error {
		data, err = r.store.Get(ctx, key, part)
		return err
	})
	return data, err
}

func (r retrying) Head(ctx context.Context, key string) (object Object, err error) {
	err = retryStalled(ctx, func(ctx context.Context, _ *watchdog) error {
		object, err = r.store.Head(ctx, key)
		return err
	})
	return object, err
}

func (r retrying) Delete(ctx context.Context, keys ...string) error {
	// Batch by batch, or a delete large enough to be throttled would never get to its end.
	for batch := range slices.Chunk(keys, maxDelete) {
		if err := retryStalled(ctx, func(ctx context.Context, _ *watchdog) error { return r.store.Delete(ctx, batch...) }); err != nil {
			return err
		}
	}
	return nil
}

// List resumes a failed listing after the last key that it yielded.
func (r retrying) List(ctx context.Context, prefix, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		last := after
		err := retryStalled(ctx, func(ctx context.Context, dog *watchdog) error {
			for object, err := range r.store.List(ctx, prefix, last) {
				if dog.Stop(); err != nil || !yield(object, nil) {
					return err
				}
				last = object.Key
				dog.Reset(dog.timeout)
			}
			return nil
		})
		if err != nil {
			yield(Object{}, err)
		}
	}
}

var errStalled = errors.New("the store did not answer")

type watchdog struct {
	*time.Timer
	timeout time.Duration
}

// retryStalled is retry, and also gives up on an attempt when its watchdog fires.
// It waits twice as long each time, in case the whole store is slow.
func retryStalled(ctx context.Context, attempt func(context.Context, *watchdog) error) error {
	dog := &watchdog{timeout: firstStall}
	return retry(ctx, func() error {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		dog.Timer = time.AfterFunc(dog.timeout, func() { cancel(errStalled) })
		defer dog.Stop()
		err := attempt(ctx, dog)
		if err != nil && errors.Is(context.Cause(ctx), errStalled) {
			dog.timeout *= 2
			return errStalled
		}
		return err
	})
}

func retry(ctx context.Context, attempt func() error) error {
	doubts := 0
	for backoff := firstBackoff; ; backoff = min(2*backoff, maxBackoff) {
		err := attempt()
		if isFinal(err) {
			return err
		}
		doubts++
		if !errors.Is(err, errDoubtful) {
			doubts = 0
		}
		if doubts == maxDoubts {
			return fmt.Errorf("%w %d times: %w", ErrRefused, doubts, err)
		}
		select {
		case <-time.After(backoff/2 + rand.N(backoff/2)):
		case <-ctx.Done():
			return fmt.Errorf("%w; the last attempt: %w", ctx.Err(), err)
		}
	}
}
