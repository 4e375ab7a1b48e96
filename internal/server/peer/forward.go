package peer

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/sendqueue"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/register"
)

// Writes that come faster than they can be sent one by one gather for forwardGap or more, which is little
// beside their wait for a commit. After a frame of fullFrame writes there is no more to gain.
const (
	forwardGap = 2 * time.Millisecond
	fullFrame  = 256
)

// forwarder is one stream to the committer, and the writes that wait on it.
type forwarder struct {
	out   *sendqueue.Queue[*commit.Request]
	watch func() (register.View, <-chan struct{})

	mu      sync.Mutex
	view    register.View
	changed <-chan struct{} // closed once view is out of date
	last    uint64
	waiting map[uint64]func(*api.Outcome) // nil once the stream has broken
}

// Forward sends a request to the committer. Done is called exactly once, and must not wait.
// Nothing is sent twice from here: clients retry, since they must be able to anyway.
func (p *Peers) Forward(req *commit.Request, done func(*api.Outcome)) {
	if f := p.forward.Load(); f == nil || !f.send(req, done) {
		done(&api.Outcome{Error: api.Errorf(api.Code_UNAVAILABLE, "", "there is no committer: an election is under way, or the register has no quorum")})
	}
}

func (f *forwarder) send(req *commit.Request, done func(*api.Outcome)) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.waiting == nil || !f.knowsLeader() {
		return false
	}
	f.last++
	req.Id, f.waiting[f.last] = f.last, done
	f.out.Put(req)
	return true
}

// knowsLeader turns false a moment before the stream is ended. A write that took the
// stream in between would end as "unknown", though it could have been refused for certain.
func (f *forwarder) knowsLeader() bool {
	select {
	case <-f.changed:
		f.view, f.changed = f.watch()
	default:
	}
	return f.view.Leader != ""
}

func newForwarder(watch func() (register.View, <-chan struct{})) *forwarder {
	f := &forwarder{
		out:     sendqueue.New(func(r *commit.Request) int { return proto.Size(r) }),
		watch:   watch,
		waiting: map[uint64]func(*api.Outcome){},
	}
	f.view, f.changed = watch()
	return f
}

func (p *Peers) runForwarder(ctx context.Context, committer PeerClient) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := committer.Forward(ctx)
	if err != nil {
		return err
	}
	if _, err := stream.Recv(); err != nil {
		return err
	}
	f := newForwarder(p.cfg.Register.Watch)
	p.forward.Store(f)
	defer f.abandon()
	defer p.forward.Store(nil)
	go func() {
		defer cancel()
		_ = f.out.Drain(ctx, func(frame []*commit.Request) error {
			err := stream.Send(&Forwarded{Requests: frame})
			if len(frame) > 1 && len(frame) < fullFrame {
				time.Sleep(max(forwardGap, p.cfg.ServerList.Gap()))
			}
			return err
		})
	}()
	for {
		frame, err := stream.Recv()
		if err != nil {
			return err
		}
		f.answer(frame.GetResponses())
	}
}

func (f *forwarder) answer(responses []*api.Response) {
	waiters := make([]func(*api.Outcome), len(responses))
	f.mu.Lock()
	for i, r := range responses {
		waiters[i] = f.waiting[r.GetId()]
		delete(f.waiting, r.GetId())
	}
	f.mu.Unlock()
	for i, done := range waiters {
		if done != nil {
			done(responses[i].GetOutcome())
		}
	}
}

func (f *forwarder) abandon() {
	f.mu.Lock()
	waiting := f.waiting
	f.waiting = nil
	f.mu.Unlock()
	unknown := &api.Outcome{Error: api.Errorf(api.Code_UNKNOWN, "", "the committer was lost before it answered")}
	for _, done := range waiting {
		done(unknown)
	}
}
