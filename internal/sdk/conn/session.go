package conn

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/framing"
)

const (
	// frameTarget is where a frame stops taking requests. With the largest
	// request on top it is still far below api.MaxFrame.
	frameTarget = 256 << 10
	// keptBuffer is the largest buffer that is kept for the next frame.
	keptBuffer = 8 << 10
	// requestsField is the number of Requests.requests.
	requestsField = 1
	// renewalSlots of api.MaxInFlight are kept for renewals and polls. They last through minutes without a commit.
	renewalSlots = 256
)

// session is one stream to one server, with a goroutine each way.
type session struct {
	link    *link
	address string
	token   string // This is what the link's TokenFile, if any, had when the session began.
	conn    *grpc.ClientConn
	stream  api.Tree_SessionClient
	ctx     context.Context // ends with the session
	cancel  context.CancelFunc

	framedAt atomic.Int64 // The last frame came then, in Unix nanoseconds.

	over    atomic.Bool
	version watermark // This is the newest that the server has said that it has.
	slackMs atomic.Uint32
	streaks streaks
	wake    chan struct{} // to the sender: there may be something to send
	doubted chan struct{} // to the link: look for another server

	mu      sync.Mutex
	queue   []*call           // not yet handed to the stream
	sent    map[uint64]flight // by id
	slots   int               // that sent takes of api.MaxInFlight
	polls   int               // among sent; they are answered late, so no frame waits for what follows them
	streams int               // other calls under way on conn
	failure *api.Error        // why the session ended
	pace    time.Duration     // between frames, as the server asks
	retired bool              // another has taken over
	health
}

// flight is a request that the server may have, and has not answered.
type flight struct {
	call  *call // nil once its caller has left
	slots int
	poll  bool
}

// dial opens a session, and waits for its hello.
func (l *link) dial(address string, wait time.Duration) (*session, *api.Error) {
	conn, err := l.config.Connect(address, grpc.WithPerRPCCredentials(&l.tree))
	if err != nil {
		return nil, api.Errorf(api.Code_INVALID, "", "%v", err)
	}
	s := &session{
		link: l, address: address, token: l.config.TokenFile.Token(), conn: conn, sent: map[uint64]flight{},
		wake: make(chan struct{}, 1), doubted: make(chan struct{}, 1),
	}
	s.ctx, s.cancel = context.WithCancel(l.ctx)
	deadline := newHelloDeadline(wait, s.cancel)
	err = s.sayHello(framing.WhenAnswered(s.ctx, deadline.extend))
	if !deadline.stop() {
		l.timedOut = true
		why := ""
		if errors.Is(err, framing.ErrNoPreface) {
			why = ": " + api.AsError(err).GetDetail()
		}
		err = api.Errorf(api.Code_UNAVAILABLE, "", "no hello within %v%s", wait, why)
	}
	if failure := api.AsError(err); failure != nil {
		if failure != errOtherTree {
			failure = s.excuse(failure)
		}
		s.end(failure)
		return nil, failure
	}
	go s.send()
	go s.receive()
	return s, nil
}

func (s *session) sayHello(ctx context.Context) (err error) {
	holder := s.link.holder.Load()
	s.stream, err = s.link.config.OpenSession(ctx, s.address, s.conn, holder.knock())
	busy := errors.Is(err, framing.ErrBusy)
	s.link.turnedAway = s.link.turnedAway || busy
	s.link.keptOut.Store(busy)
	if busy && holder != nil {
		holder.knocked.Store(new(time.Now()))
	}
	if errors.Is(err, framing.ErrNoPreface) {
		return err
	}
	if err != nil {
		return broken(err)
	}
	frame, err := s.stream.Recv()
	switch {
	case err != nil:
		return broken(err)
	case frame.GetHello().GetTree() == "":
		return errOldServer
	case !s.link.tree.admit(frame.GetHello()):
		return errOtherTree
	case frame.GetHello().GetDraining():
		return api.Errorf(api.Code_UNAVAILABLE, "", "it is about to stop")
	case s.token != s.link.config.TokenFile.Token():
		return api.Errorf(api.Code_UNAVAILABLE, "", "the token has changed meanwhile")
	}
	s.deliver(frame)
	return nil
}

// broken says why a stream ended. Unless the server turned us away, another may do.
func broken(err error) *api.Error {
	e := api.AsError(err)
	if e.Code == api.Code_DENIED {
		return e
	}
	return api.Errorf(api.Code_UNAVAILABLE, "", "%s", e.Detail)
}

func (s *session) usable() bool { return s != nil && !s.over.Load() }

// enqueue hands over a call, whose done is then signalled once, unless it is withdrawn.
func (s *session) enqueue(c *call) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil {
		c.finish(nil, s.failure)
		return
	}
	if c.request.GetPoll() != nil {
		s.expect(pollHeld)
	} else {
		s.expect(0)
	}
	at := len(s.queue)
	if c.renews() {
		at = 0
	}
	s.queue = slices.Insert(s.queue, at, c)
	signal(s.wake)
}

func (s *session) send() {
	var frame api.Requests
	var buffer []byte
	for {
		select {
		case <-s.wake:
		case <-s.ctx.Done():
			return
		}
		var due bool
		var rest time.Duration
		if buffer, rest, due = s.fill(buffer[:0]); !due {
			continue
		}
		// Callers encode their own requests, so that nothing of theirs is read
		// after they have left. As unknown fields, those bytes go out as they are.
		frame.ProtoReflect().SetUnknown(buffer)
		if s.stream.Send(&frame) != nil {
			return // receive learns why
		}
		if cap(buffer) > keptBuffer {
			buffer = nil
			frame.Reset()
		}
		time.Sleep(rest)
	}
}

// fill makes a frame of the waiting requests, and says how long to rest after it, and whether to send it.
func (s *session) fill(frame []byte) (_ []byte, rest time.Duration, due bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pingDue {
		s.pingDue = false
		signal(s.wake)
		return frame, 0, true
	}
	n := 0
	for ; n < len(s.queue) && len(frame) < frameTarget; n++ {
		c := s.queue[n]
		slots := api.SlotsFor(&c.request, len(c.encoded))
		room := api.MaxInFlight
		if s.link.renews.Load() && !c.renews() {
			room -= renewalSlots
		}
		if s.slots+slots > room {
			break // the server would stop reading, pings too, and seem dead
		}
		poll := c.request.GetPoll() != nil
		if poll {
			s.polls++
		}
		c.sent, s.sent[c.request.Id], s.slots = true, flight{c, slots, poll}, s.slots+slots
		frame = protowire.AppendTag(frame, requestsField, protowire.BytesType)
		frame = protowire.AppendBytes(frame, c.encoded)
	}
	clear(s.queue[:n])
	if n == len(s.queue) {
		s.queue = s.queue[:0]
	} else if s.queue = s.queue[n:]; n > 0 {
		signal(s.wake)
	}
	return frame, api.Rest(s.pace, n, max(0, len(s.sent)-n-s.polls)), n > 0
}

func (s *session) receive() {
	var frame api.Responses
	for {
		if err := s.stream.RecvMsg(&frame); err != nil {
			e := broken(err)
			s.end(api.Errorf(e.Code, "", "lost server %s: %s", s.address, e.Detail))
			return
		}
		s.deliver(&frame)
		s.endIfSpent()
	}
}

func (s *session) deliver(frame *api.Responses) {
	s.version.raise(frame.Version)
	s.link.hear(frame.Head)
	s.link.newest.raise(frame.Version)
	if frame.Hello != nil {
		s.link.learnHistory(frame.Hello.HistoryMs)
		s.link.horizon.raise(frame.Hello.Horizon)
		s.link.learn(s, frame.Hello)
	}
	if frame.GetHello().GetDraining() {
		s.shun()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hear()
	s.slackMs.Store(frame.SlackMs)
	s.pace = time.Duration(frame.PaceMs) * time.Millisecond
	for _, response := range frame.Responses {
		f := s.sent[response.Id]
		if f.call != nil {
			f.call.finish(response, nil)
		}
		if f.poll {
			s.polls--
		}
		s.slots -= f.slots
		delete(s.sent, response.Id)
	}
	if len(s.queue) > 0 {
		signal(s.wake) // they may have been waiting for room
	}
}

// retire lets a session that has been replaced finish its requests, if it can.
func (s *session) retire() {
	if s == nil {
		return
	}
	s.mu.Lock()
	s.retired = true
	s.mu.Unlock()
	s.endIfSpent()
	time.AfterFunc(retirement, func() { s.end(s.left()) })
}

func (s *session) endIfSpent() {
	s.mu.Lock()
	spent := s.retired && (s.silent || len(s.queue)+len(s.sent) == 0)
	s.mu.Unlock()
	if spent {
		s.end(s.left())
	}
}

func (s *session) left() *api.Error {
	return api.Errorf(api.Code_UNAVAILABLE, "", "server %s did not answer", s.address)
}

// end fails every call of the session and closes its connection.
func (s *session) end(failure *api.Error) {
	if s == nil || s.over.Swap(true) {
		return
	}
	s.mu.Lock()
	s.failure = failure
	for _, c := range s.queue {
		c.finish(nil, failure)
	}
	for _, f := range s.sent {
		if f.call != nil {
			f.call.finish(nil, failure)
		}
	}
	s.queue, s.sent = nil, nil
	s.mu.Unlock()
	s.cancel()
	_ = s.conn.Close()
}

// signal wakes whoever waits on a channel with room for one, now or later.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
