package register

// A read takes one round trip, and trusts no clock. The reader asks the leader for its committed state and,
// at the same time, the other members for their group and term. The state is current if
//
//   - the leader has committed an entry of its own term, and so has all that earlier terms and groups committed, and
//   - a quorum of its members served in that group, in no later term, at some moment after the read began.
//
// A later leader needs the votes of a quorum, and a later group the promises of one. No incarnation goes back on
// either, and one that restarts is in no group. So neither existed when the read began, whatever the order of the answers.
//
// Questions are numbered. An answer serves every read that began before its question was asked, so only
// each member's last answer is kept, and a question that is lost is made good by any later one.
//
// A member can also relay a read: it makes the whole of it, which takes longer. That is for a reader that
// reaches too few members, and for members of a release that knows no questions.
//
// model/reads.pml is a model of these rules.

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/coppicefs/coppice/internal/base/planted"
	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

// maxUnanswered bounds the questions that wait for a member that has stalled.
const maxUnanswered = 16

// canvass is one reader's questions to the members, and their answers.
type canvass struct {
	peers *peers
	alive context.Context
	heard func() // It is called after each answer, with no lock held.
	tasks sync.WaitGroup

	mu    sync.Mutex
	lines map[string]*line // It is nil once the canvass is closed.
}

// line is a reader's dealings with one member. The canvass's lock guards it.
type line struct {
	address string
	close   context.CancelFunc
	older   bool // The member is of a release that knows no questions.

	toAsk, toRelay wish
	standing       *pb.Standing // This is its last answer.
	relayed        *pb.View     // This is the last read that it relayed.
	relayedFor     uint64       // That read began after this question.
}

// wish is the newest question that a goroutine should send.
type wish struct {
	question uint64
	wake     chan struct{}
}

func (w *wish) set(question uint64) {
	w.question = max(w.question, question)
	w.nudge()
}

func (w *wish) nudge() {
	select {
	case w.wake <- struct{}{}:
	default:
	}
}

// await reports whether there was a nudge before ctx ended.
func (w *wish) await(ctx context.Context) bool {
	select {
	case <-w.wake:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

func newCanvass(alive context.Context, p *peers, heard func()) *canvass {
	return &canvass{peers: p, alive: alive, heard: heard, lines: make(map[string]*line)}
}

// close waits for the canvass's goroutines. Its context must have ended.
func (c *canvass) close() {
	c.mu.Lock()
	c.lines = nil
	c.mu.Unlock()
	c.tasks.Wait()
}

// keep drops the lines to all but some nodes.
func (c *canvass) keep(addresses []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for address, l := range c.lines {
		if !slices.Contains(addresses, address) {
			l.close()
			delete(c.lines, address)
		}
	}
}

// ask puts a question to some members, and does not wait.
func (c *canvass) ask(question uint64, addresses ...string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lines == nil {
		return
	}
	for _, address := range addresses {
		l := c.lineTo(address)
		l.toAsk.set(question)
		if l.older {
			l.toRelay.set(question)
		}
	}
}

// relay has a member make a whole read in answer to a question, and does not wait.
func (c *canvass) relay(question uint64, address string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lines != nil {
		c.lineTo(address).toRelay.set(question)
	}
}

func (c *canvass) lineTo(address string) *line {
	if l := c.lines[address]; l != nil {
		return l
	}
	ctx, cancel := context.WithCancel(c.alive)
	l := &line{address: address, close: cancel}
	l.toAsk.wake, l.toRelay.wake = make(chan struct{}, 1), make(chan struct{}, 1)
	c.lines[address] = l
	c.tasks.Go(func() { c.keepAsking(ctx, l) })
	c.tasks.Go(func() { c.keepRelaying(ctx, l) })
	return l
}

// proof returns a view whose state was current at some moment after a question was asked, or nil if the answers
// so far prove none. A member that reads gives its own standing as of now, and any other reader nil.
func (c *canvass) proof(question uint64, own *pb.Standing) (view *pb.View, relayed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	standings := append(make([]*pb.Standing, 0, maxMembers+1), own)
	for _, l := range c.lines {
		if l.standing.GetQuestion() >= question {
			standings = append(standings, l.standing)
		}
		if l.relayedFor >= question {
			view = l.relayed
		}
	}
	for _, s := range standings {
		if s.GetView() != nil && upheld(s, standings) {
			return s.GetView(), false
		}
	}
	return view, view != nil
}

// upheld reports whether a quorum stands in a leader's group, and in no later term. It
// counts seats, since one node may be reached by two names.
func upheld(leader *pb.Standing, standings []*pb.Standing) bool {
	seats := make([]uint64, 0, maxMembers)
	for _, s := range standings {
		notLater := s.GetTerm() <= leader.GetTerm() || planted.On(planted.IgnoreTerms)
		if s.GetSeat() != 0 && s.GetGroup() == leader.GetGroup() && notLater && !slices.Contains(seats, s.GetSeat()) {
			seats = append(seats, s.GetSeat())
		}
	}
	return len(seats) >= quorum(leader.GetView().GetMembers())
}

// declined reports whether a member has answered a question, and not as a leader.
func (c *canvass) declined(question uint64, address string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.lines[address]
	return l != nil && l.standing.GetQuestion() >= question && l.standing.GetView() == nil
}

// keepAsking keeps a stream to the member for as long as there are questions.
func (c *canvass) keepAsking(ctx context.Context, l *line) {
	for failures := 0; l.toAsk.await(ctx); {
		answered, err := c.stream(ctx, l)
		c.mu.Lock()
		l.older = status.Code(err) == codes.Unimplemented
		if l.older {
			l.toRelay.set(l.toAsk.question)
		}
		owed := !l.older && l.toAsk.question > l.standing.GetQuestion()
		c.mu.Unlock()
		if answered {
			failures = 0
		}
		failures++
		if owed && failures <= 2 { // As for a link, the first failures may only show that the connection was dead.
			l.toAsk.nudge()
		} else {
			c.peers.clock.sleep(ctx, heartbeatTicks)
		}
	}
}

// stream takes the answers on one stream until it breaks. It reports whether there were any.
func (c *canvass) stream(ctx context.Context, l *line) (answered bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	var sender sync.WaitGroup
	defer sender.Wait()
	defer cancel()
	stream, err := c.peers.client(l.address).Canvass(ctx)
	if err != nil {
		return false, err
	}
	unanswered := make(chan struct{}, maxUnanswered)
	sender.Go(func() { c.send(ctx, l, stream, unanswered) })
	for {
		standing, err := stream.Recv()
		if err != nil {
			return answered, err
		}
		answered = true
		select {
		case <-unanswered:
		default:
		}
		c.mu.Lock()
		l.standing, l.older = standing, false
		c.mu.Unlock()
		c.heard()
	}
}

// send sends the newest question now, and again at each nudge.
func (c *canvass) send(ctx context.Context, l *line, stream pb.Register_CanvassClient, unanswered chan<- struct{}) {
	for again := true; again; again = l.toAsk.await(ctx) {
		select {
		case unanswered <- struct{}{}:
		case <-ctx.Done():
			return
		}
		c.mu.Lock()
		question := l.toAsk.question
		c.mu.Unlock()
		if stream.Send(&pb.Question{Number: question}) != nil {
			return
		}
	}
}

// keepRelaying has the member make one read at a time, each for the newest question.
func (c *canvass) keepRelaying(ctx context.Context, l *line) {
	for l.toRelay.await(ctx) {
		c.mu.Lock()
		question, done := l.toRelay.question, l.relayedFor
		c.mu.Unlock()
		if question == done {
			continue
		}
		view, err := c.peers.read(ctx, l.address)
		if err != nil || view.GetState() == nil {
			continue
		}
		c.mu.Lock()
		l.relayed, l.relayedFor = view, question
		c.mu.Unlock()
		c.heard()
	}
}
