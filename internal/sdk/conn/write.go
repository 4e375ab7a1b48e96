package conn

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/coppicefs/coppice/api"
)

// Apply commits operations as one transaction. It returns the outcome, or nil if none is known.
func (c *Conn) Apply(ctx context.Context, ops ...*api.Op) (*api.Outcome, error) {
	return c.ApplyBy(ctx, c.Send, ops)
}

// Describe is Apply, and the outcome also has the entry that the last operation left.
func (c *Conn) Describe(ctx context.Context, ops ...*api.Op) (*api.Outcome, error) {
	return c.Do(ctx, Request{Ops: ops, Describe: true})
}

// Request is a transaction, and how to send it.
type Request struct {
	Ops      []*api.Op
	Describe bool    // The outcome is to have the entry that the last operation left.
	Ticket   *Ticket // If it is set, it is the write's identity.
	// Queued, if it is set, makes the later writes of the Conn wait for this one. It is called as soon as they do.
	Queued func()
}

// Ticket is an identity for just one write. If that ends as UNKNOWN, it can be made again with the same Ticket,
// and is still applied at most once. After any outcome the Ticket is as new. The zero Ticket is ready for use.
type Ticket struct {
	client          []byte
	since, sequence uint64
	inDoubt         bool
	forgotten       bool
}

// Forgotten reports whether the servers can no longer tell what became of the write. It will never be applied now.
func (t *Ticket) Forgotten() bool { return t != nil && t.forgotten }

// Do is Apply for a Request.
func (c *Conn) Do(ctx context.Context, r Request) (*api.Outcome, error) {
	return c.ApplyBy(ctx, func(ctx context.Context, fence *api.Fence, _ ...*api.Op) (*api.Outcome, error) {
		w := c.NewWrite(fence, r.Ops)
		w.Message.Describe = r.Describe
		w.queued = r.Queued
		if r.Ticket != nil {
			return w.runWith(ctx, r.Ticket)
		}
		return w.Run(ctx)
	}, r.Ops)
}

// runWith is Run under a ticket.
func (w *Write) runWith(ctx context.Context, t *Ticket) (*api.Outcome, error) {
	w.Sequences = new(Sequences)
	if t.inDoubt {
		w.InDoubt = true
		w.Message.Since, w.Message.Sequence, w.Message.Awaited = t.since, t.sequence, t.sequence
	} else {
		t.client = make([]byte, api.ClientSize)
		_, _ = rand.Read(t.client) // It never fails.
	}
	w.Message.Client = t.client
	w.Numbered = func() error {
		t.since, t.sequence = w.Message.Since, w.Message.Sequence
		return nil
	}
	outcome, err := w.Run(ctx)
	t.inDoubt = outcome == nil && w.InDoubt
	t.forgotten = w.Forgotten
	return outcome, err
}

// A Sender makes one write, under a fence unless that is nil.
type Sender func(ctx context.Context, fence *api.Fence, ops ...*api.Op) (*api.Outcome, error)

// ApplyBy gives a transaction the fence that it needs.
func (c *Conn) ApplyBy(ctx context.Context, send Sender, ops []*api.Op) (*api.Outcome, error) {
	if !c.claims.used.Load() || !slices.ContainsFunc(ops, needsFence) {
		return send(ctx, nil, ops...)
	}
	return c.applyFenced(ctx, send, ops)
}

// Send is the Sender that uses the client's own identity.
func (c *Conn) Send(ctx context.Context, fence *api.Fence, ops ...*api.Op) (*api.Outcome, error) {
	w := c.NewWrite(fence, ops)
	return w.Run(ctx)
}

func (c *Conn) NewWrite(fence *api.Fence, ops []*api.Op) Write {
	return Write{conn: c, Sequences: &c.sequences, Message: &api.Write{Client: c.id[:], Ops: ops, Fence: fence}}
}

// Run sends the write until it has an outcome, or no further attempt could tell more.
func (w *Write) Run(ctx context.Context) (*api.Outcome, error) {
	c := w.conn
	w.Message.ReadLease = ReadLeaseOf(ctx)
	w.call = c.link.spare.get()
	w.call.request.Request = &api.Request_Write{Write: w.Message}
	defer c.link.spare.put(w.call)
	defer w.forget()
	if w.queued != nil {
		w.leader = w.Sequences.lead()
		defer w.Sequences.resign(w.leader)
	} else if slices.ContainsFunc(w.Message.Ops, needsFence) {
		w.after = w.Sequences.leading()
	}

	err := c.link.retry(ctx, w.attempt)
	w.Ended = err
	if w.final == nil && w.InDoubt && !w.Question && w.lacksRight() {
		w.settle(ctx)
	}
	switch {
	case w.final != nil:
		c.seen.raise(w.final.Version)
		c.link.newest.raise(w.final.Version) // A server may answer a write before it shows that version.
		w.Sequences.voidBelow.raise(w.Message.Awaited)
		return w.final, Err(w.final.Error)
	case w.InDoubt:
		w.Sequences.abandoned.raise(w.Message.Sequence)
		// Not wrapped: a later attempt's "unavailable" must not match.
		return nil, w.inquire(GaveUp(ctx, api.Errorf(api.Code_UNKNOWN, "", "the write was sent and may have been applied; last: %v", w.last)))
	}
	return nil, err
}

// lacksRight reports whether the last attempt was denied for what it does at some path. The token is then still good for a question.
func (w *Write) lacksRight() bool {
	return w.last.GetCode() == api.Code_DENIED && w.last.GetPath() != ""
}

// settle asks what became of the earlier attempts, of which a denial says nothing. It sends the same sequence with an
// operation that is always refused. The answer is the outcome of the write if it has one. If not, the refusal takes
// its place, and the write can never be applied.
func (w *Write) settle(ctx context.Context) {
	question := &api.Write{
		Client: w.Message.Client, Sequence: w.Message.Sequence, Awaited: w.Message.Awaited, Since: w.Message.Since,
		Ops: api.RefusedOps(),
	}
	asking := Write{conn: w.conn, Message: question, Sequences: new(Sequences), Question: true, InDoubt: true}
	outcome, err := asking.Run(ctx)
	w.InDoubt = outcome == nil
	if err == nil {
		w.final = outcome
	}
}

// Write is the state of one transaction over all of its attempts.
type Write struct {
	conn      *Conn
	call      *call
	Message   *api.Write
	Sequences *Sequences // of the client that message names
	// numbered, if set, is called when the write has got its sequence, before it is sent.
	Numbered func() error
	Inquire  func(*Write, error) error
	Question bool // It only asks what became of another write.

	queued func()
	leader *leader // It is set if later writes wait for this one.
	after  []*leader

	final     *api.Outcome
	InDoubt   bool       // some attempt may have been applied
	Forgotten bool       // the servers no longer know whether it was
	last      *api.Error // the latest attempt's failure
	Ended     error      // why no more attempts were made, if not for an answer
}

func (w *Write) attempt(ctx context.Context, s *session) *api.Error {
	if w.Message.Sequence == 0 {
		w.Message.Since = s.link.newest.Load()
		w.Message.Sequence, w.Message.Awaited = w.Sequences.open()
		if w.Numbered != nil {
			if err := w.Numbered(); err != nil {
				return api.Errorf(api.Code_INTERNAL, "", "%v", err)
			}
		}
	}
	if w.leader != nil {
		w.leader.sequence.Store(w.Message.Sequence)
		w.queued()
	}
	w.Message.After = follow(ctx, w.after, w.Message.Sequence)
	if ctx.Err() != nil && len(w.after) > 0 {
		return api.Errorf(api.Code_UNAVAILABLE, "", "the files that were closed before have yet to be finished")
	}
	response, failure := s.exchange(ctx, w.call)
	if failure != nil {
		w.InDoubt = w.InDoubt || w.call.sent
		w.last = failure
		return failure
	}
	return w.judge(response)
}

// judge returns nil if no further attempt could tell more.
func (w *Write) judge(response *api.Response) *api.Error {
	outcome := response.GetOutcome()
	if outcome.GetVersion() != 0 {
		w.final = outcome
		return nil
	}
	if w.last = outcome.GetError(); w.last == nil {
		w.last = response.GetError()
	}
	switch {
	case outcome.GetStale() && w.InDoubt:
		w.Forgotten = true
		return nil
	case outcome.GetStale():
		w.forget() // nothing was applied: start again as a new write
		w.last = api.Errorf(api.Code_UNAVAILABLE, "", "the server is too far behind")
	case w.last == nil:
		w.InDoubt, w.last = true, Malformed()
	case w.last.Code == api.Code_UNKNOWN:
		w.InDoubt = true
	}
	return w.last
}

func (w *Write) forget() {
	w.Sequences.close(w.Message.Sequence)
	w.Message.Sequence = 0
}

// Sequences numbers a client's writes, and knows the lowest that is still awaited.
type Sequences struct {
	mu      sync.Mutex
	last    uint64
	awaited []uint64  // ascending
	leaders []*leader // It is replaced, and never changed in place.

	abandoned watermark // This is the highest sequence that ended in UNKNOWN.
	voidBelow watermark // A commit has recorded that no lower sequence is awaited, so none can be applied any more.
}

func (s *Sequences) open() (sequence, awaited uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last++
	s.awaited = append(s.awaited, s.last)
	return s.last, s.awaited[0]
}

// awaitsBefore reports whether a write with a lower sequence is under way.
func (s *Sequences) awaitsBefore(sequence uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.awaited) > 0 && s.awaited[0] < sequence
}

func (s *Sequences) close(sequence uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i, ok := slices.BinarySearch(s.awaited, sequence); ok {
		s.awaited = slices.Delete(s.awaited, i, i+1)
	}
}

// leader is a write that later ones are to follow.
type leader struct {
	sequence atomic.Uint64 // It is 0 until the write has been numbered, and once it has ended.
	done     chan struct{}
}

func (s *Sequences) lead() *leader {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := &leader{done: make(chan struct{})}
	s.leaders = append(slices.Clip(s.leaders), l)
	return l
}

func (s *Sequences) resign(l *leader) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leaders = slices.DeleteFunc(slices.Clone(s.leaders), func(other *leader) bool { return other == l })
	l.sequence.Store(0)
	close(l.done)
}

func (s *Sequences) leading() []*leader {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.leaders
}

// follow returns the After of a write. If there are more leaders than that can name, it waits for the first.
func follow(ctx context.Context, leaders []*leader, own uint64) (after []uint64) {
	for i, l := range leaders {
		if len(leaders)-i > api.MaxAfter {
			select {
			case <-l.done:
			case <-ctx.Done():
			}
		}
		if sequence := l.sequence.Load(); sequence != 0 && sequence < own {
			after = append(after, sequence)
		}
	}
	return after
}
