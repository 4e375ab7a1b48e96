package peer

import (
	"context"
	"github.com/coppicefs/coppice/internal/base/stage"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/sendqueue"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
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
	out   *sendqueue.Queue[[]byte]
	watch func() (register.View, <-chan struct{})
	last  atomic.Uint64 // This is the id of the last request.

	mu      sync.Mutex
	view    register.View
	changed <-chan struct{}               // closed once view is out of date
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
	if req.GetWrite() != nil && stage.Pick() {
		t0, inner := time.Now(), done
		done = func(o *api.Outcome) { stage.Since("f.forward", t0); inner(o) }
	}
	req.Id = f.last.Add(1)
	encoded, err := proto.Marshal(req)
	f.mu.Lock()
	defer f.mu.Unlock()
	if err != nil || f.waiting == nil || !f.knowsLeader() {
		return false
	}
	f.waiting[req.GetId()] = done
	f.out.Put(encoded)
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
		out:     sendqueue.New(func(request []byte) int { return len(request) }),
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
		_ = f.out.Drain(ctx, func(frame [][]byte) error {
			err := stream.Send(&Forwarded{Requests: frame})
			if len(frame) > 1 && len(frame) < fullFrame {
				time.Sleep(max(fwdKnob, p.cfg.ServerList.Gap()))
			}
			return err
		})
	}()
	for {
		frame, err := stream.Recv()
		if err != nil {
			return err
		}
		if head, err := commitlog.DecodeID(frame.GetHead()); err == nil {
			p.cfg.Hear(head)
		}
		f.answer(frame.GetAnswers())
	}
}

func (f *forwarder) answer(answers []*Answer) {
	waiters := make([]func(*api.Outcome), len(answers))
	f.mu.Lock()
	for i, r := range answers {
		waiters[i] = f.waiting[r.GetId()]
		delete(f.waiting, r.GetId())
	}
	f.mu.Unlock()
	for i, done := range waiters {
		if done != nil {
			done(api.DecodePacked(answers[i].GetOutcome()))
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
