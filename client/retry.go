package client

import (
	"context"
	"math/rand/v2"
	"sync"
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

// backoff yields pauses that double, each drawn from the upper half of its range.
type backoff struct{ ceiling time.Duration }

func (b *backoff) next(most time.Duration) time.Duration {
	b.ceiling = min(max(2*b.ceiling, firstBackoff), most)
	return jitter(b.ceiling)
}

func jitter(most time.Duration) time.Duration { return most/2 + rand.N(most/2) }

// retry repeats an attempt until it succeeds, fails for good, or runs out of time.
func (l *link) retry(ctx context.Context, attempt func(context.Context, *session) *Error) error {
	ctx, cancel := l.config.bound(ctx)
	defer cancel()
	if ctx.Err() != nil {
		return gaveUp(ctx, api.Errorf(ErrUnavailable, "", "nothing was sent"))
	}
	var failures failures
	defer failures.end()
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
		if !failures.wait(ctx, s, failure.Code) {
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
	prober  *prober   // set if this request is its link's
}

// wait records a failure, pauses, and reports whether to try again.
func (f *failures) wait(ctx context.Context, s *session, code api.Code) bool {
	again := f.session == s
	f.count(s, code)
	var pause time.Duration
	var proberDone <-chan struct{}
	if again && code != ErrOverloaded && f.prober == nil {
		if proberDone = s.link.prober.volunteer(); proberDone == nil {
			f.prober = &s.link.prober
		}
	}
	switch {
	case code == ErrOverloaded:
		f.ceiling = max(f.ceiling, minOverloadBackoff)
		pause = f.next(maxOverloadBackoff)
	case proberDone == nil && time.Since(f.first) < failoverSpan:
		pause = f.next(maxFailoverBackoff)
	default:
		pause = jitter(maxOutageBackoff)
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
	if f.session != s || code == ErrOverloaded {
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
func (c *Client) Call(ctx context.Context, call func(context.Context, grpc.ClientConnInterface) error) error {
	return c.link.retry(ctx, func(ctx context.Context, s *session) *Error {
		defer s.attend()()
		failure := api.AsError(call(ctx, s.conn))
		s.judge(ctx, &s.streaks.calls, failure)
		return failure
	})
}
