package server

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/framing"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/base/sockets"
	"github.com/coppicefs/coppice/internal/base/tasks"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/server/crowd"
	"github.com/coppicefs/coppice/internal/server/metrics"
)

const (
	// requestsPerTurn is how many requests a session begins before it lets others have the worker.
	requestsPerTurn = 32
	// frameBytes is the size at which a frame of answers is full.
	frameBytes = 1 << 20
	// tellWithin spreads the news of a change of the servers, which may come during a failover.
	tellWithin = time.Second
)

// session is one stream from one connection, on behalf of any number of clients.
//
// Its work is two tasks, one for each direction. Those of a framed stream run in the server's pool, in the lane of
// the session's token, and so do the lookups of any session. A stream of gRPC blocks, so its tasks run outside.
type session struct {
	server *Server
	tree   *core
	stream api.Tree_SessionServer
	ctx    context.Context
	end    context.CancelCauseFunc
	pass   *access.Pass
	memory *access.Holding
	user   *user
	family *family
	meter  crowd.Meter

	receiver, sender *tasks.Task

	slots    atomic.Int64 // The unanswered requests take this much of api.MaxInFlight.
	stalled  atomic.Bool  // The receiver waits for slots.
	open     atomic.Int32 // So many requests are unanswered, not counting those that are held.
	sayHello atomic.Bool  // The next frame carries a hello.

	// These belong to the receiver.
	incoming api.EncodedRequests // It has the requests of the last frame that have yet to begin.
	lookups  []quickLookup
	work     int       // So much has begun in this step.
	ordinary int       // So many of its requests are neither polls nor bulk work.
	loadedAt time.Time // This is when the last large transaction came.

	mu       sync.Mutex
	answered []*call
	due      bool // A frame is to be sent, even if it has no answer.
	gathers  int  // So many tasks will wake the sender once they have added all their answers.

	// These belong to the sender.
	sending    sync.Mutex // It is held during a step, since nothing may be sent once Session has returned.
	spare      []*call
	outgoing   api.Responses
	told       uint64    // This is the version of the last head that was sent.
	identity   string    // This is the tree's.
	serverList *[]string // These three are as of the last hello.
	historyMs  uint64
	horizon    uint64
}

// Session implements api.TreeServer.
func (s *Server) Session(stream api.Tree_SessionServer) error {
	t, err := s.ready()
	if err != nil {
		return err
	}
	if f := s.fitness.Load(); f.denied() {
		return f.refusal()
	}
	identity, err := t.identify(stream.Context())
	if err != nil {
		return err
	}
	s.crowd.Sessions.Add(1)
	defer s.crowd.Sessions.Add(-1)
	ctx, end := context.WithCancelCause(stream.Context())
	defer end(nil)
	se := &session{server: s, tree: t, stream: stream, ctx: ctx, end: end, pass: access.From(ctx), identity: identity}
	se.user, se.memory = s.users.join(se.pass.Name()), se.pass.NewHolding()
	se.family = t.counter.familyOf(se.pass)
	defer s.users.leave(se.pass.Name())
	defer se.memory.Close()
	defer s.pacer.watch(&se.open)()
	changed := s.serverList.Changes()
	se.start()
	defer context.AfterFunc(s.draining, se.sendHello)()

	se.tellOfServers(changed)
	se.sending.Lock()
	defer se.sending.Unlock()
	if err := context.Cause(ctx); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// tellOfServers has a frame sent soon after each change of the servers, until the session ends. An idle client gets no other.
func (se *session) tellOfServers(changed <-chan struct{}) {
	for {
		select {
		case <-changed:
		case <-se.ctx.Done():
			return
		}
		retry.Sleep(se.ctx, rand.N(tellWithin))
		changed = se.server.serverList.Changes()
		se.queue(nil)
	}
}

func (se *session) start() {
	var started atomic.Bool
	ready := func() {
		if started.Load() {
			se.receiver.Wake()
		}
	}
	var lane *tasks.Lane
	if se.server.poller.Adopt(framing.Socket(se.ctx), ready) {
		lane = &se.user.lane
	}
	se.receiver, se.sender = se.server.pool.NewTask(lane, se.receive), se.server.pool.NewTask(lane, se.send)
	se.sendHello()
	started.Store(true)
	se.receiver.Wake()
}

// receive is a step of the receiver.
func (se *session) receive() (rest time.Duration) {
	err := se.beginSome()
	se.awaitReadIndex()
	switch {
	case err == nil:
		se.receiver.Wake()
	case !errors.Is(err, sockets.ErrNoInput) && !errors.Is(err, errNoSlots):
		se.end(err)
	}
	return se.chargeStep()
}

// errNoSlots stops the reading until answers have been sent, which pushes back on this connection alone.
var errNoSlots = errors.New("the session has too many requests under way")

func (se *session) beginSome() error {
	if err := se.ctx.Err(); err != nil {
		return err
	}
	for range requestsPerTurn {
		next := se.beginRequest
		if len(se.incoming.GetRequests()) == 0 {
			next = se.readFrame
		}
		if err := next(); err != nil {
			return err
		}
	}
	return nil
}

func (se *session) readFrame() error {
	se.awaitReadIndex() // The read may block.
	se.incoming.Reset() // It is no longer charged for.
	if err := se.stream.RecvMsg(&se.incoming); err != nil {
		return err
	}
	n := len(se.incoming.GetRequests())
	if n == 0 {
		se.queue(nil)
	}
	se.open.Add(int32(n))
	se.server.pacer.requests.Add(int64(n))
	se.pass.CountRequests(n)
	return nil
}

func (se *session) beginRequest() error {
	req := se.incoming.GetRequests()[0]
	slots := int64(api.Slots(len(req)))
	if se.slots.Load()+slots > api.MaxInFlight {
		se.stalled.Store(true)
		if se.slots.Load()+slots > api.MaxInFlight { // The sender may have missed the flag.
			return errNoSlots
		}
	}
	se.incoming.Requests[0] = nil // The frame may be kept for longer than this request is charged.
	se.incoming.Requests = se.incoming.GetRequests()[1:]
	c := &call{session: se, began: metrics.Sample()}
	return c.begin(req)
}

// queue has an answer sent. With nil, it asks for a frame that may be empty.
func (se *session) queue(c *call) {
	se.mu.Lock()
	if c != nil {
		se.answered = append(se.answered, c)
	}
	wakes := !se.due && se.gathers == 0
	se.due = true
	se.mu.Unlock()
	if wakes {
		se.sender.Wake()
	}
}

// gather puts all the answers that are queued during a call of answer, which must not block, in one frame.
func (se *session) gather(answer func()) {
	se.mu.Lock()
	se.gathers++
	se.mu.Unlock()
	answer()
	se.mu.Lock()
	se.gathers--
	se.mu.Unlock()
	se.sender.Wake()
}

func (se *session) sendHello() {
	se.sayHello.Store(true)
	se.queue(nil)
}

// send is a step of the sender.
func (se *session) send() (rest time.Duration) {
	se.sending.Lock()
	defer se.sending.Unlock()
	se.mu.Lock()
	calls, due := se.answered, se.due
	se.answered, se.spare, se.due = se.spare, calls[:0], false
	se.mu.Unlock()
	if !due {
		return 0
	}
	defer clear(calls)
	for left := calls; due && se.ctx.Err() == nil; due = len(left) > 0 {
		frame := left[:frameLength(left)]
		left = left[len(frame):]
		if err := se.sendFrame(frame); err != nil {
			se.end(err)
		}
	}
	return api.Rest(se.pace(), len(calls), int(se.open.Load()))
}

// pace spares those who add little to the server's load.
func (se *session) pace() time.Duration {
	if se.server.storms.Tokens.Bystander(&se.user.meter) {
		return 0
	}
	return se.server.pacer.pace()
}

// frameLength returns how many answers go in one frame.
func frameLength(calls []*call) (n int) {
	const fewOutcomes = 8 // So many fit a frame whatever their size, and are not worth measuring.
	for bytes := 0; n < len(calls) && bytes < frameBytes; n++ {
		if c := calls[n]; c.size == 0 && (len(calls) > fewOutcomes || c.held) {
			c.size = proto.Size(&c.response)
		}
		bytes += calls[n].size
	}
	return n
}

func (se *session) sendFrame(calls []*call) error {
	frame := &se.outgoing
	frame.Responses, frame.Hello, frame.Version = frame.Responses[:0], nil, se.tree.replica.Current().Number
	frame.PaceMs = uint32(se.pace().Milliseconds())
	frame.SlackMs = uint32(se.server.crowd.Slack().Milliseconds())
	if se.user.meter.Slowed() || se.meter.Slowed() { // Its pings wait with its requests.
		frame.SlackMs = uint32(api.MaxSlack.Milliseconds())
	}
	serverList, history := se.server.serverList.Servers(), se.server.history(se.tree)
	if se.sayHello.Swap(false) || serverList != se.serverList || history.ms != se.historyMs || history.horizon != se.horizon {
		se.serverList, se.historyMs, se.horizon = serverList, history.ms, history.horizon
		frame.Hello = se.server.hello()
		frame.Hello.Restored = se.tree.restored.Load()
		frame.Hello.Tree = string(se.tree.id)
		frame.Hello.Identity = se.identity
		frame.Hello.HistoryMs = history.ms
		frame.Hello.Horizon = history.horizon
	}
	frame.Head = nil
	if head := se.tree.replica.Confirmed(); head.Number > se.told && len(calls) > 0 {
		frame.Head = &api.Head{Version: head.Number, Commit: head.Encode()}
		se.told = head.Number
	}
	var slots, charged int64
	for _, c := range calls {
		frame.Responses = append(frame.Responses, &c.response)
		slots += c.slots
		charged += c.charged
		if !c.held {
			se.open.Add(-1)
		}
	}
	err := se.stream.Send(frame)
	clear(frame.Responses)
	se.memory.Release(charged)
	se.slots.Add(-slots)
	if se.stalled.Swap(false) {
		se.receiver.Wake()
	}
	return err
}
