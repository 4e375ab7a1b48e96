package client

import (
	"context"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
)

const (
	firstBackoff = 5 * time.Millisecond
	// During a failover, retries come often enough to notice its end at once.
	// After failoverSpan it is an outage, and they thin out.
	maxFailoverBackoff = 50 * time.Millisecond
	failoverSpan       = 3 * time.Second
	maxOutageBackoff   = 250 * time.Millisecond
	maxDialBackoff     = 250 * time.Millisecond
	minOverloadBackoff = 50 * time.Millisecond
	maxOverloadBackoff = 2 * time.Second

	// A server that fails one request for this long, which is longer than a
	// failover takes, may be cut off from the others.
	shunAfter = time.Second
	// No retry starts this near the deadline, where it could only turn "did
	// not happen" into "outcome unknown".
	deadlineMargin = 20 * time.Millisecond
)

// backoff yields pauses that double, each drawn from the upper half of its range.
type backoff struct{ ceiling time.Duration }

func (b *backoff) next(most time.Duration) time.Duration {
	b.ceiling = min(max(2*b.ceiling, firstBackoff), most)
	return b.ceiling/2 + rand.N(b.ceiling/2)
}

// sleep reports whether d passed before the context ended.
func sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// retry repeats an attempt until it succeeds, fails for good, or runs out of time.
func (l *link) retry(ctx context.Context, attempt func(context.Context, *session) *Error) error {
	ctx, cancel := l.config.bound(ctx)
	defer cancel()
	if ctx.Err() != nil {
		return gaveUp(ctx, api.Errorf(ErrUnavailable, "", "nothing was sent"))
	}
	var failures failures
	for {
		s, failure := l.session(ctx)
		if failure != nil {
			return gaveUp(ctx, failure)
		}
		if failure = attempt(ctx, s); failure == nil {
			return nil
		}
		if !failure.Code.Transient() || failure.Code == ErrOverloaded && l.config.NoRetryOverloaded {
			return failure
		}
		pause := failures.add(s, failure.Code)
		if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) < pause+deadlineMargin {
			<-ctx.Done()
		}
		if !sleep(ctx, pause) {
			return gaveUp(ctx, failure)
		}
	}
}

// failures is the history of one request's attempts.
type failures struct {
	backoff
	first   time.Time
	session *session  // of the latest
	since   time.Time // when that session first failed
}

// add records a failure, and returns the pause before the next attempt.
func (f *failures) add(s *session, code api.Code) time.Duration {
	now := time.Now()
	if f.first.IsZero() {
		f.first = now
	}
	if f.session != s || code == ErrOverloaded {
		f.session, f.since = s, now
	}
	if now.Sub(f.since) > shunAfter && len(s.link.known()) > 1 {
		s.shun()
	}
	switch {
	case code == ErrOverloaded:
		f.ceiling = max(f.ceiling, minOverloadBackoff)
		return f.next(maxOverloadBackoff)
	case now.Sub(f.first) < failoverSpan:
		return f.next(maxFailoverBackoff)
	}
	return f.next(maxOutageBackoff)
}

// Call runs any gRPC call on the client's connection, again and again while it
// fails as unavailable, overloaded or unknown. It must be safe to repeat.
func (c *Client) Call(ctx context.Context, call func(context.Context, grpc.ClientConnInterface) error) error {
	return c.link.retry(ctx, func(ctx context.Context, s *session) *Error {
		defer s.attend()()
		return api.AsError(call(ctx, s.conn))
	})
}
