package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/sendqueue"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/leases"
	"github.com/coppicefs/coppice/internal/engine/stopmarker"
	"github.com/coppicefs/coppice/internal/server/metrics"
)

// callBytes is about what a request holds beside its own bytes and those of a large answer.
const callBytes = 1 << 10

// stackBytes is about what a request holds beyond callBytes if it has a goroutine of its own.
const stackBytes = 6 << 10

// smallRequest is the size up to which a request has too few elements to be worth counting.
const smallRequest = 256

// session is one stream from one connection, on behalf of any number of clients.
type session struct {
	server     *Server
	tree       *core
	ctx        context.Context
	pass       *access.Pass
	memory     *access.Holding
	out        *sendqueue.Queue[*call]
	slots      *semaphore.Weighted
	open       atomic.Int32 // requests received and not yet answered, but for polls: no frame waits for those
	sayHello   atomic.Bool  // the next frame carries a hello
	serverList *[]string    // as of the last hello
	historyMs  uint64       // likewise
}

// call is one request, and then its response.
type call struct {
	session  *session
	slots    int64
	charged  int64 // These bytes count against the token until the answer is sent.
	sent     access.Sent
	began    metrics.Start
	response api.Response

	isPoll bool
	asked  bool           // The holders of the files that it reads have been asked about them.
	search *leases.Search // This has those whom its lookup has met so far.
}

func (c *call) finish() {
	if c.began.Sampled() {
		c.observe()
	}
	if c.response.GetOutcome() == nil {
		c.chargeAnswer()
	}
	c.session.pass.Note(cmp.Or(c.response.GetError(), c.response.GetOutcome().GetError()))
	c.session.out.Put(c)
}

// chargeAnswer replaces a large answer by a refusal if the token has no room for it, as when its client does not read.
func (c *call) chargeAnswer() {
	if c.session.memory == nil {
		return
	}
	size := int64(proto.Size(&c.response))
	if size <= callBytes {
		return
	}
	if refusal := c.charge(size); refusal != nil {
		c.response.Response = &api.Response_Error{Error: refusal}
	}
}

// charge counts more bytes against the token until the answer is sent, if it has room for them.
func (c *call) charge(size int64) *api.Error {
	if refusal := c.session.memory.Take(size); refusal != nil {
		return refusal
	}
	c.charged += size
	return nil
}

// spawn goes on with a request that may have to wait, unless the token has no room for that.
func (c *call) spawn(rest func()) {
	if refusal := c.charge(stackBytes); refusal != nil {
		c.fail(refusal)
		return
	}
	go rest()
}

// chargeAttrs charges for the map of an entry's attributes, which can take ten times their encoded size.
// It is called as an answer is built, because a token's answers are built side by side.
func (c *call) chargeAttrs(e *api.Entry) *api.Error {
	size := attrsBytes(e)
	if size == 0 {
		return nil
	}
	return c.charge(int64(size))
}

func (c *call) fail(err error) {
	c.response.Response = &api.Response_Error{Error: api.AsError(err)}
	c.finish()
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
	s.sessions.Add(1)
	defer s.sessions.Add(-1)
	ctx, end := context.WithCancelCause(stream.Context())
	defer end(nil)
	se := &session{
		server: s, tree: t, ctx: ctx, pass: access.From(ctx), slots: semaphore.NewWeighted(api.MaxInFlight),
		out: sendqueue.New(func(c *call) int { return proto.Size(&c.response) }),
	}
	se.memory = se.pass.NewHolding()
	defer se.memory.Close()
	go func() { end(se.receive(stream)) }()
	se.sendHello()
	defer context.AfterFunc(s.draining, se.sendHello)()

	var frame api.Responses
	err = se.out.Drain(ctx, func(calls []*call) error { return se.send(stream, &frame, calls) })
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (se *session) sendHello() {
	se.sayHello.Store(true)
	se.out.Put()
}

func (se *session) send(stream api.Tree_SessionServer, frame *api.Responses, calls []*call) error {
	frame.Responses, frame.Hello, frame.Version = frame.Responses[:0], nil, se.tree.replica.Current().Number
	serverList, historyMs := se.server.serverList.Servers(), se.server.historyMs(se.tree)
	if se.sayHello.Swap(false) || serverList != se.serverList || historyMs != se.historyMs {
		se.serverList, se.historyMs = serverList, historyMs
		frame.Hello = se.server.hello()
		frame.Hello.Tree = string(se.tree.id)
		frame.Hello.HistoryMs = historyMs
	}
	var slots, charged int64
	for _, c := range calls {
		frame.Responses, slots = append(frame.Responses, &c.response), slots+c.slots
		charged += c.charged
		if c.isPoll {
			se.open.Add(1)
		}
	}
	pace := se.server.pacer.pace()
	frame.PaceMs = uint32(pace.Milliseconds())
	others := se.open.Add(-int32(len(calls)))
	err := stream.Send(frame)
	se.memory.Release(charged)
	se.slots.Release(slots)
	clear(frame.Responses)
	time.Sleep(api.Rest(pace, len(calls), int(others)))
	return err
}

// receive stops reading while the session's slots are taken, which pushes back on this connection alone.
func (se *session) receive(stream api.Tree_SessionServer) error {
	for {
		frame, err := stream.Recv()
		if err != nil {
			return err
		}
		if len(frame.GetRequests()) == 0 {
			se.out.Put()
		}
		se.open.Add(int32(len(frame.GetRequests())))
		se.server.pacer.requests.Add(int64(len(frame.GetRequests())))
		se.pass.CountRequests(len(frame.GetRequests()))
		for i, req := range frame.GetRequests() {
			frame.Requests[i] = nil // The frame may have to wait here for longer than this request is charged.
			size := proto.Size(req)
			c := &call{session: se, slots: int64(api.SlotsFor(req, size)), began: metrics.Sample()}
			c.response.Id = req.GetId()
			if !se.slots.TryAcquire(c.slots) {
				if err := se.slots.Acquire(se.ctx, c.slots); err != nil {
					return err
				}
			}
			if err := c.begin(req, size); err != nil {
				return err
			}
		}
	}
}

// begin charges the token for a request, and starts on it. An error ends the session: even refusals have piled up.
func (c *call) begin(req *api.Request, size int) error {
	c.charged = callBytes + int64(size)
	if size > smallRequest && c.session.memory != nil {
		decoded := elementBytes * int64(elementsOf(req.ProtoReflect()))
		access.TakeOut(c.session.ctx, decoded)
		c.charged += decoded
	}
	refusal := c.session.memory.Take(c.charged)
	if refusal == nil {
		c.dispatch(req, size)
		return nil
	}
	c.charged = callBytes
	if err := c.session.memory.Force(c.charged); err != nil {
		return err
	}
	c.fail(refusal)
	return nil
}

func (c *call) dispatch(req *api.Request, size int) {
	if c.session.tree.marker.Stopped() {
		c.fail(stopmarker.ErrStopped)
		return
	}
	if denial := c.session.pass.Request(c.session.ctx, req); denial != nil {
		c.fail(denial)
		return
	}
	switch r := req.GetRequest().(type) {
	case *api.Request_Write:
		c.write(r.Write, size)
	case *api.Request_Stat:
		c.stat(r.Stat)
	case *api.Request_Read:
		c.read(r.Read)
	case *api.Request_Poll:
		c.isPoll = true
		c.session.open.Add(-1)
		c.poll(r.Poll)
	case *api.Request_AwaitLock:
		c.answerLock(func(ctx context.Context) (*api.LockState, error) { return c.session.awaitLock(ctx, r.AwaitLock) })
	case *api.Request_TestLock:
		c.answerLock(func(ctx context.Context) (*api.LockState, error) { return c.session.testLock(ctx, r.TestLock) })
	default:
		c.fail(api.Errorf(api.Code_INVALID, "", "the request is empty, or from a newer client"))
	}
}
