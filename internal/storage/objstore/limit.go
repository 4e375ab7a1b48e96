package objstore

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
)

// Patience is how long a command waits for a request that does not move. It outlasts a short outage.
const Patience = 10 * time.Minute

// ErrUnanswered means that a request was given up. It says nothing about the object, which may well be there.
var ErrUnanswered = errors.New("the request was given up")

// unanswered is both ErrUnanswered and UNAVAILABLE.
type unanswered struct{ error }

func (e unanswered) Unwrap() []error { return []error{e.error, ErrUnanswered} }

// Unanswered returns the error for a request that has been given up.
func Unanswered(format string, args ...any) error {
	return unanswered{api.Errorf(api.Code_UNAVAILABLE, "", format, args...)}
}

type movedKey struct{}

// OnMove returns a context under which each attempt at a PUT or a GET tells moved which bytes of its body have just passed.
// Attempts may do so at the same time, and after their request has returned.
func OnMove(ctx context.Context, moved func(from, to int64)) context.Context {
	return context.WithValue(ctx, movedKey{}, func(from, to int64) {
		moved(from, to)
		Moved(ctx, from, to)
	})
}

// Moved is how a Store says which bytes of the body of the attempt under ctx have just passed.
func Moved(ctx context.Context, from, to int64) {
	if moved, ok := ctx.Value(movedKey{}).(func(from, to int64)); ok {
		moved(from, to)
	}
}

// OnStall returns a context for one request, and calls stalled if that does not move for the length of timeout.
// The same bytes count only a few times, or an object that always breaks off would be read for ever.
func OnStall(ctx context.Context, timeout time.Duration, stalled func()) (_ context.Context, stop func()) {
	var mu sync.Mutex
	var furthest, total int64
	stopped := false
	timer := time.AfterFunc(timeout, stalled)
	ctx = OnMove(ctx, func(from, to int64) {
		mu.Lock()
		defer mu.Unlock()
		total += to - from
		if !stopped && to > from && (to > furthest || total <= maxAttempts*furthest) {
			timer.Reset(timeout)
		}
		furthest = max(furthest, to)
	})
	return ctx, func() {
		mu.Lock()
		defer mu.Unlock()
		stopped = true
		timer.Stop()
	}
}

// Limit fails a request with ErrUnanswered once it has not moved for the length of timeout, repeats included.
// It goes around Retry, for a command that somebody waits for. A transfer that moves is never cut off.
func Limit(store Store, timeout time.Duration) Store { return limited{store, timeout} }

// FailWhenFull fails a PUT as OVER_QUOTA if the place with this name has no room. It goes inside Retry, which would otherwise wait for some.
func FailWhenFull(store Store, name string) Store { return failingWhenFull{store, name} }

type failingWhenFull struct {
	Store
	name string
}

func (f failingWhenFull) Put(ctx context.Context, key string, data []byte) error {
	err := f.Store.Put(ctx, key, data)
	if errors.Is(err, ErrFull) {
		return api.Errorf(api.Code_OVER_QUOTA, "", "%s is full (%v)", f.name, Refusal(err))
	}
	return err
}

type limited struct {
	store   Store
	timeout time.Duration
}

func (l limited) do(ctx context.Context, verb, key string, request func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	ctx, stop := OnStall(ctx, l.timeout, func() { cancel(ErrUnanswered) })
	defer stop()
	return l.explain(ctx, verb, key, request(ctx))
}

// explain drops the cause of a request that l has given up, since nobody has cancelled it.
func (l limited) explain(ctx context.Context, verb, key string, err error) error {
	if isFinal(err) || !errors.Is(context.Cause(ctx), ErrUnanswered) {
		return err
	}
	return Unanswered("the store has not served a %s of %s in %v: %s", verb, key, l.timeout, err.Error())
}

func (l limited) Put(ctx context.Context, key string, data []byte) error {
	return l.do(ctx, "PUT", key, func(ctx context.Context) error { return l.store.Put(ctx, key, data) })
}

func (l limited) Get(ctx context.Context, key string, r Range) (data []byte, err error) {
	err = l.do(ctx, "GET", key, func(ctx context.Context) error {
		data, err = l.store.Get(ctx, key, r)
		return err
	})
	return data, err
}

func (l limited) Head(ctx context.Context, key string) (object Object, err error) {
	err = l.do(ctx, "HEAD", key, func(ctx context.Context) error {
		object, err = l.store.Head(ctx, key)
		return err
	})
	return object, err
}

func (l limited) Delete(ctx context.Context, keys ...string) error {
	for batch := range slices.Chunk(keys, maxDelete) {
		if err := l.do(ctx, "delete", batch[0], func(ctx context.Context) error { return l.store.Delete(ctx, batch...) }); err != nil {
			return err
		}
	}
	return nil
}

// List does not count the time that its caller takes over a row.
func (l limited) List(ctx context.Context, prefix, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		timer := time.AfterFunc(l.timeout, func() { cancel(ErrUnanswered) })
		defer timer.Stop()
		for object, err := range l.store.List(ctx, prefix, after) {
			timer.Stop()
			if !yield(object, l.explain(ctx, "listing", prefix, err)) {
				return
			}
			timer.Reset(l.timeout)
		}
	}
}
