package client

import (
	"context"
	"errors"
	"io"
	"iter"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
)

// opener starts a streaming call. It is called again after each break, and
// must then ask for what comes after the last message yielded.
type opener[T any] func(context.Context, api.TreeClient) (grpc.ServerStreamingClient[T], error)

// resume yields the messages of a stream, over as many servers as it takes.
func resume[T any](ctx context.Context, l *link, open opener[T]) iter.Seq2[*T, error] {
	return resumeUnless(ctx, l, open, func() bool { return false })
}

// resumeUnless is resume, but asks at each break whether to give up.
func resumeUnless[T any](ctx context.Context, l *link, open opener[T], stuck func() bool) iter.Seq2[*T, error] {
	return func(yield func(*T, error) bool) {
		var breaks failures
		for {
			var r reception[T]
			err := l.retry(ctx, func(attempt context.Context, s *session) *Error {
				return r.start(ctx, attempt, s, open)
			})
			if err != nil {
				yield(nil, err)
				return
			}
			failure := r.drain(yield)
			if failure == nil {
				return
			}
			if !failure.Code.Transient() || stuck() || !retry.Sleep(ctx, maxFailoverBackoff) {
				yield(nil, gaveUp(ctx, failure))
				return
			}
			breaks.count(r.session, failure.Code) // A server may manage each first message, and nothing more.
		}
	}
}

// reception is a stream on one server, one message ahead of its reader.
type reception[T any] struct {
	session *session
	stream  grpc.ServerStreamingClient[T]
	message *T
	err     error
	stop    func()
}

// start waits for the first message. The attempt's context bounds only that wait.
func (r *reception[T]) start(ctx, attempt context.Context, s *session, open opener[T]) *Error {
	ctx, cancel := context.WithCancel(ctx)
	r.session = s
	done := s.attend()
	r.stop = func() { cancel(); done() }
	defer context.AfterFunc(attempt, cancel)()
	if r.stream, r.err = open(ctx, api.NewTreeClient(s.conn)); r.err == nil {
		r.message, r.err = r.stream.Recv()
	}
	failure := r.failure()
	s.judge(attempt, &s.streaks.calls, failure)
	if failure != nil {
		r.stop()
	}
	return failure
}

func (r *reception[T]) drain(yield func(*T, error) bool) *Error {
	defer r.stop()
	for r.err == nil && yield(r.message, nil) {
		r.message, r.err = r.stream.Recv()
	}
	return r.failure()
}

func (r *reception[T]) failure() *Error {
	if errors.Is(r.err, io.EOF) {
		return nil
	}
	return api.AsError(r.err)
}

// flatten yields the items of each message in turn.
func flatten[M, T any](messages iter.Seq2[M, error], items func(M) []T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for message, err := range messages {
			if err != nil {
				var none T
				yield(none, err)
				return
			}
			for _, item := range items(message) {
				if !yield(item, nil) {
					return
				}
			}
		}
	}
}
