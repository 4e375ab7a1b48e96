package conn

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
)

const (
	// During a failover, retries come often enough to notice its end at once.
	// After failoverSpan it is an outage, and they thin out.
	MaxFailoverBackoff = 50 * time.Millisecond
	failoverSpan       = 3 * time.Second
	maxOutageBackoff   = 250 * time.Millisecond
	maxDialBackoff     = 500 * time.Millisecond
	minOverloadBackoff = 50 * time.Millisecond
	maxOverloadBackoff = 2 * time.Second

	// A server that fails one request for this long, which is longer than a
	// failover takes, may be cut off from the others.
	shunAfter = time.Second
	// No retry starts this near the deadline, where it could only turn "did
	// not happen" into "outcome unknown".
	deadlineMargin = 20 * time.Millisecond
)

// retry repeats an attempt until it succeeds, fails for good, or runs out of time.
func (l *link) retry(ctx context.Context, attempt func(context.Context, *session) *api.Error) error {
	ctx, cancel := Bound(ctx, l.config.Timeout)
	defer cancel()
	if ctx.Err() != nil {
		return GaveUp(ctx, api.Errorf(api.Code_UNAVAILABLE, "", "nothing was sent"))
	}
	var failures failures
	defer failures.end()
	for {
		s, failure := l.session(ctx)
		if failure != nil {
			return GaveUp(ctx, failure)
		}
		if failure = attempt(ctx, s); failure == nil {
			return nil
		}
		failure = s.excuse(failure)
		if !failure.Code.Transient() || failure.Code == api.Code_OVERLOADED && l.config.NoRetryOverloaded {
			return failure
		}
		if behind := failures.staysBehind(ctx, s); behind != nil {
			return behind
		}
		if failure.GetBucketFull() {
			l.full.Store(failure)
			if failures.outlast(ctx) {
				return failure
			}
		}
		if !failures.wait(ctx, s, failure.Code) {
			return GaveUp(ctx, failure)
		}
	}
}

type roomWaitKey struct{}

// WaitingForRoom returns a context whose requests give up on a full bucket after some time.
func WaitingForRoom(ctx context.Context, d time.Duration) context.Context {
	return context.WithValue(ctx, roomWaitKey{}, d)
}

// AwaitOthers runs a wait for other requests of the client. Under WaitingForRoom it too gives up on a full bucket.
func (c *Conn) AwaitOthers(ctx context.Context, wait func(context.Context) error) error {
	d, bounded := ctx.Value(roomWaitKey{}).(time.Duration)
	if !bounded {
		return wait(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	before := c.link.full.Load()
	go func() {
		for retry.Sleep(ctx, d) {
			if refusal := c.link.full.Load(); refusal != before {
				cancel(refusal)
			}
		}
	}()
	err := wait(ctx)
	if cause := context.Cause(ctx); err != nil && cause != nil && api.AsError(cause).GetBucketFull() {
		return cause
	}
	return err
}

// outlast reports whether the request has been failing for as long as WaitingForRoom allows.
func (f *failures) outlast(ctx context.Context) bool {
	d, bounded := ctx.Value(roomWaitKey{}).(time.Duration)
	return bounded && !f.first.IsZero() && time.Since(f.first) >= d
}

// failures is the history of one request's attempts.
type failures struct {
	retry.Backoff
	first   time.Time
	session *session  // of the latest
	since   time.Time // when that session first failed
	prober  *prober   // set if this request is its link's

	behindSince time.Time // Every server that has failed a lagging read since then has lacked its version.
}

// wait records a failure, pauses, and reports whether to try again.
func (f *failures) wait(ctx context.Context, s *session, code api.Code) bool {
	again := f.session == s
	f.count(s, code)
	var pause time.Duration
	var proberDone <-chan struct{}
	if again && code != api.Code_OVERLOADED && f.prober == nil {
		if proberDone = s.link.prober.volunteer(); proberDone == nil {
			f.prober = &s.link.prober
		}
	}
	switch {
	case code == api.Code_OVERLOADED:
		f.Ceiling = max(f.Ceiling, minOverloadBackoff)
		pause = f.Next(maxOverloadBackoff)
	case proberDone == nil && time.Since(f.first) < failoverSpan:
		pause = f.Next(MaxFailoverBackoff)
	default:
		pause = retry.Jitter(maxOutageBackoff)
	}
	if slack := s.slack(); slack > pause && s.usable() {
		pause = max(pause, retry.Jitter(slack))
	}
	select {
	case <-time.After(pause):
	case <-proberDone:
	case <-ctx.Done():
	}
	if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) < deadlineMargin {
		<-ctx.Done()
	}
	return ctx.Err() == nil
}

// count notes a failure, and shuns the session if it has been failing this request for too long.
func (f *failures) count(s *session, code api.Code) {
	now := time.Now()
	if f.first.IsZero() {
		f.first = now
	}
	if f.session != s || code == api.Code_OVERLOADED {
		f.session, f.since = s, now
	}
	if now.Sub(f.since) > shunAfter && len(s.link.known()) > 1 {
		s.shun()
	}
}

func (f *failures) end() {
	if f.prober != nil {
		f.prober.back()
	}
}

// prober lets one request of a link retry often, and has the others retry
// seldom, or as soon as that one is done. A failover stops every write at
// once: if all retried often, they would take the CPU that it needs.
type prober struct {
	mu   sync.Mutex
	done chan struct{} // nil while there is no prober
}

// volunteer returns nil if the caller is now the prober, and must call back.
// Otherwise the channel closes when the prober is done.
func (p *prober) volunteer() <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	done := p.done
	if done == nil {
		p.done = make(chan struct{})
	}
	return done
}

func (p *prober) back() {
	p.mu.Lock()
	defer p.mu.Unlock()
	close(p.done)
	p.done = nil
}

// Call runs any gRPC call on the client's connection, again and again while it
// fails as unavailable, overloaded or unknown. It must be safe to repeat.
func (c *Conn) Call(ctx context.Context, call func(context.Context, grpc.ClientConnInterface) error) error {
	return c.link.retry(ctx, func(ctx context.Context, s *session) *api.Error { return s.call(ctx, call) })
}

// call makes one attempt.
func (s *session) call(ctx context.Context, call func(context.Context, grpc.ClientConnInterface) error) *api.Error {
	defer s.attend()()
	failure := api.AsError(call(ctx, s.conn))
	s.judge(ctx, &s.streaks.calls, failure)
	return failure
}
