package conn

import (
	"context"
	"errors"
	"io"
	"iter"
	"strconv"
	"strings"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
)

// Opener starts a streaming call. It is called again after each break, and
// must then ask for what comes after the last message yielded.
type Opener[T any] func(context.Context, api.TreeClient) (grpc.ServerStreamingClient[T], error)

// Resume yields the messages of a stream, over as many servers as it takes.
func Resume[T any](ctx context.Context, c *Conn, open Opener[T]) iter.Seq2[*T, error] {
	return ResumeUnless(ctx, c, open, func() bool { return false })
}

// ResumeUnless is Resume, but asks at each break whether to give up.
func ResumeUnless[T any](ctx context.Context, c *Conn, open Opener[T], stuck func() bool) iter.Seq2[*T, error] {
	return func(yield func(*T, error) bool) {
		var breaks failures
		for {
			var r reception[T]
			err := c.link.retry(ctx, func(attempt context.Context, s *session) *api.Error {
				failure := r.start(ctx, attempt, s, open)
				if !failure.GetCode().Transient() {
					c.Saw(r.endedAt())
				}
				return failure
			})
			if err != nil {
				yield(nil, err)
				return
			}
			failure := r.session.excuse(r.drain(yield))
			if failure == nil {
				return
			}
			if !failure.Code.Transient() || stuck() || !retry.Sleep(ctx, MaxFailoverBackoff) {
				yield(nil, GaveUp(ctx, failure))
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
func (r *reception[T]) start(ctx, attempt context.Context, s *session, open Opener[T]) *api.Error {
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

// endedAt returns the version of a stream that has ended with no message, and so was refused or empty. Otherwise it is 0.
func (r *reception[T]) endedAt() uint64 {
	if r.stream == nil || r.err == nil {
		return 0
	}
	version, _ := strconv.ParseUint(strings.Join(r.stream.Trailer().Get(api.VersionTrailer), " "), 10, 64)
	return version
}

func (r *reception[T]) drain(yield func(*T, error) bool) *api.Error {
	defer r.stop()
	for r.err == nil && yield(r.message, nil) {
		r.message, r.err = r.stream.Recv()
	}
	return r.failure()
}

func (r *reception[T]) failure() *api.Error {
	if errors.Is(r.err, io.EOF) {
		return nil
	}
	return api.AsError(r.err)
}
