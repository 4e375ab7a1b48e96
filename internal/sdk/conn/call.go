package conn

import (
	"cmp"
	"context"
	"errors"
	"github.com/coppicefs/coppice/internal/base/stage"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
)

const (
	// grace is how long a write that was sent may outlive its deadline: a late
	// answer is worth more than "outcome unknown".
	grace = 250 * time.Millisecond
	// keptRequest is the largest buffer that a spare call keeps.
	keptRequest = 2 << 10
)

// call is one request on a session. From enqueue until done is signalled, or
// until it is withdrawn, it belongs to the session.
type call struct {
	request api.Request
	encoded []byte
	done    chan struct{}

	sent     bool // the latest attempt was handed to a stream
	response *api.Response
	failure  *api.Error
}

// spareCalls recycles the calls of one link, with their channels and buffers.
type spareCalls struct {
	mu    sync.Mutex
	calls []*call
}

func (s *spareCalls) get() *call {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := len(s.calls)
	if n == 0 {
		return &call{done: make(chan struct{}, 1)}
	}
	c := s.calls[n-1]
	s.calls = s.calls[:n-1]
	return c
}

func (s *spareCalls) put(c *call) {
	c.request.Request, c.response, c.failure = nil, nil, nil
	if cap(c.encoded) > keptRequest {
		c.encoded = nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.calls) < api.MaxInFlight {
		s.calls = append(s.calls, c)
	}
}

// renews reports whether the request keeps a lease alive, and so must not wait for the answers to others.
func (c *call) renews() bool {
	w := c.request.GetWrite()
	return c.request.GetPoll() != nil || (w.GetFence() != nil && len(w.GetOps()) == 0)
}

func (c *call) finish(response *api.Response, failure *api.Error) {
	c.response, c.failure = response, failure
	c.done <- struct{}{}
}

// exchange makes one attempt. If it fails, c.sent tells whether the server may have it.
func (s *session) exchange(ctx context.Context, c *call) (*api.Response, *api.Error) {
	c.request.Id, c.sent = s.link.ids.Add(1), false
	var err error
	if c.encoded, err = (proto.MarshalOptions{}).MarshalAppend(c.encoded[:0], &c.request); err != nil {
		return nil, api.Errorf(api.Code_INVALID, "", "%v", err)
	}
	if len(c.encoded) > api.MaxWrite {
		return nil, api.Errorf(api.Code_INVALID, "", "the request is over %d bytes", api.MaxWrite)
	}
	if stage.Pick() && c.request.GetPoll() == nil {
		name := "x.read"
		if w := c.request.GetWrite(); w != nil {
			name = "x." + w.Kind()
		}
		defer stage.Since(name, time.Now())
	}
	s.enqueue(c)
	select {
	case <-c.done:
	case <-ctx.Done():
		s.withdraw(ctx, c)
	}
	s.judge(ctx, s.streakOf(&c.request), cmp.Or(c.failure, c.response.GetError(), c.response.GetOutcome().GetError()))
	return c.response, c.failure
}

// withdraw takes a call back from the session, once its context has ended.
func (s *session) withdraw(ctx context.Context, c *call) {
	s.mu.Lock()
	if i := slices.Index(s.queue, c); i >= 0 {
		s.queue = slices.Delete(s.queue, i, i+1)
		c.finish(nil, s.left())
		signal(s.wake) // a smaller one behind it may fit
	}
	s.mu.Unlock()
	if c.request.GetWrite() != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		select {
		case <-c.done:
			return
		case <-time.After(grace):
		}
	}
	s.mu.Lock()
	if f := s.sent[c.request.Id]; f.call == c {
		s.sent[c.request.Id] = flight{slots: f.slots, poll: f.poll}
		c.finish(nil, s.left())
	}
	s.mu.Unlock()
	<-c.done
}

// Ask sends a request that changes nothing until it is answered.
func (c *Conn) Ask(ctx context.Context, request *api.Request) (response *api.Response, err error) {
	call := c.link.spare.get()
	defer c.link.spare.put(call)
	call.request.Request = request.GetRequest()
	err = c.link.retry(ctx, func(ctx context.Context, s *session) (failure *api.Error) {
		response, failure = s.exchange(ctx, call)
		return cmp.Or(failure, response.GetError())
	})
	return response, err
}
