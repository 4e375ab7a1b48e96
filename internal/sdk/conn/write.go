package conn

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/coppicefs/coppice/api"
)

// Request is a transaction, and how to send it.
type Request struct {
	Ops      []*api.Op
	Describe bool    // The outcome is to have the entry that the last operation left.
	Ticket   *Ticket // If it is set, it is the write's identity.
	// InSequence has a new Ticket take the Conn's next sequence, as a write without one does. That costs the servers
	// nothing, but they forget the outcome once the Conn has gone on to a later write.
	InSequence bool
	// Queued, if it is set, makes the later writes of the Conn wait for this one. It is called as soon as they do.
	Queued func()
	// Unfenced says that the write changes nothing that a lock may protect, so it is made even if one has been lost.
	Unfenced bool
	// UnderSameLocks says that a repeat by the Ticket is applied only if the locks that were held at first still are.
	// If not, it gets the first outcome, or fails as FENCED.
	UnderSameLocks bool

	upkeep  bool   // The write is none of the caller's, and goes under the link's own identity.
	instead func() // If it is set, the write is tentative, and this is done if it fails.
}

// Ticket is an identity for just one write. If that ends as UNKNOWN, it can be made again with the same Ticket,
// and is still applied at most once. After any outcome the Ticket is as new. The zero Ticket is ready for use.
type Ticket struct {
	inDoubt   *api.Write
	token     string
	forgotten bool
	locks     HeldLocks
}

// Forgotten reports whether the servers can no longer tell what became of the write. It will never be applied now.
func (t *Ticket) Forgotten() bool { return t != nil && t.forgotten }

// InDoubt reports whether an attempt may have been applied.
func (t *Ticket) InDoubt() bool { return t != nil && t.inDoubt != nil }

// Apply commits operations as one transaction. It returns the outcome, or nil if none is known.
func (c *Conn) Apply(ctx context.Context, ops ...*api.Op) (*api.Outcome, error) {
	return c.Do(ctx, Request{Ops: ops})
}

// Describe is Apply, and the outcome also has the entry that the last operation left.
func (c *Conn) Describe(ctx context.Context, ops ...*api.Op) (*api.Outcome, error) {
	return c.Do(ctx, Request{Ops: ops, Describe: true})
}

// Do is Apply for a Request.
func (c *Conn) Do(ctx context.Context, r Request) (*api.Outcome, error) {
	if !c.claims.used.Load() || !slices.ContainsFunc(r.Ops, needsFence) {
		return c.send(ctx, nil, r)
	}
	if r.UnderSameLocks {
		return c.applyUnderSameLocks(ctx, r)
	}
	return c.applyFenced(ctx, r)
}

// write is the state of one transaction over all of its attempts.
type write struct {
	link      *link
	message   *api.Write
	sequences *sequences // These are of the client that the message names.
	leader    *leader    // It is set if later writes wait for this one.
	after     []*leader  // This one waits for these.

	datedAt   time.Time // The message got its Since then.
	final     *api.Outcome
	inDoubt   bool       // Some attempt may have been applied.
	token     string     // It is that of the last attempt's session.
	forgotten bool       // The servers no longer know whether it was.
	last      *api.Error // This is why the latest attempt failed.
}

// send makes one write, under a fence unless that is nil.
func (c *Conn) send(ctx context.Context, fence *api.Fence, r Request) (*api.Outcome, error) {
	if r.upkeep {
		c = c.link.upkeeper
	}
	m := &api.Write{Client: c.id[:], Ops: r.Ops, Fence: fence, Describe: r.Describe, ReadLease: ReadLeaseOf(ctx)}
	m.Origin = originOf(ctx)
	w := write{link: c.link, message: m, sequences: &c.sequences}
	if r.Ticket != nil {
		defer w.update(r.Ticket)
	}
	switch {
	case r.Ticket.InDoubt() || r.Ticket != nil && !r.InSequence:
		w.use(r.Ticket)
	case r.Queued != nil:
		w.leader = c.sequences.lead(r.Queued)
		defer c.sequences.resign(w.leader)
		w.number() // Others can follow it even before there is a session.
	case slices.ContainsFunc(r.Ops, needsFence):
		w.after = c.sequences.leading()
	}
	defer func() { w.sequences.close(m.Sequence) }()

	m.Tentative = r.instead != nil
	err := w.run(ctx)
	if r.instead != nil && (w.final == nil || w.final.Error != nil) {
		w.replace(ctx, r.instead)
		return nil, err
	}
	// A token that lacks a right at some path is still good for a question.
	if w.final == nil && w.inDoubt && w.last.GetCode() == api.Code_DENIED && w.last.GetPath() != "" {
		w.settle(ctx)
	}
	switch {
	case w.final != nil:
		c.unstored.add(r.Ops, w.final)
		c.seen.raise(w.final.Version)
		c.link.newest.raise(w.final.Version) // A server may answer a write before it shows that version.
		return w.final, Err(w.final.Error)
	case w.inDoubt:
		// The last failure is not wrapped, since its "unavailable" must not match.
		const text = "the write was sent and may have been applied; last: %v"
		return nil, GaveUp(ctx, api.Errorf(api.Code_UNKNOWN, "", text, w.last))
	}
	return nil, err
}

func (w *write) use(t *Ticket) {
	m := w.message
	if !bytes.Equal(t.inDoubt.GetClient(), m.Client) {
		w.sequences = new(sequences)
	}
	if first := t.inDoubt; first != nil {
		w.inDoubt, w.token = true, t.token
		m.Client, m.Since, m.Sequence, m.Awaited = first.Client, first.Since, first.Sequence, first.Awaited
		return
	}
	m.Client = make([]byte, api.ClientSize)
	_, _ = rand.Read(m.Client) // It never fails.
}

func (w *write) update(t *Ticket) {
	*t = Ticket{}
	if w.final == nil && w.inDoubt {
		*t = Ticket{inDoubt: w.message, token: w.token, forgotten: w.forgotten}
	}
}

// run sends the write until it has an outcome, or no further attempt could tell more.
func (w *write) run(ctx context.Context) error {
	call := w.link.spare.get()
	defer w.link.spare.put(call)
	call.request.Request = &api.Request_Write{Write: w.message}
	return w.link.retry(ctx, func(ctx context.Context, s *session) *api.Error { return w.attempt(ctx, s, call) })
}

// settle asks what became of the earlier attempts, of which a denial says nothing. It sends the same sequence with an
// operation that is always refused. The answer is the outcome of the write if it has one. If not, the refusal takes
// its place, and the write can never be applied.
func (w *write) settle(ctx context.Context) {
	m := w.message
	w.message = &api.Write{Client: m.Client, Sequence: m.Sequence, Awaited: m.Awaited, Since: m.Since}
	w.message.Ops = api.RefusedOps()
	_ = w.run(ctx) // Without an outcome, the write stays in doubt.
	if w.final.GetError() != nil {
		w.final = nil
		w.inDoubt = false
	}
}

func (w *write) attempt(ctx context.Context, s *session, call *call) *api.Error {
	if w.inDoubt && w.token != s.token {
		w.forgotten = true
		return nil
	}
	w.token = s.token
	m := w.message
	if m.Sequence == 0 {
		w.number()
	}
	if !w.inDoubt && time.Since(w.datedAt) > redateAfter { // No attempt so far can be applied, so this one counts as the first.
		since, failure := s.freshVersion(ctx)
		if failure != nil {
			return failure
		}
		m.Since, w.datedAt = since, time.Now()
	}
	m.After = follow(ctx, w.after, m.Sequence)
	if len(w.after) > 0 && ctx.Err() != nil {
		return api.Errorf(api.Code_UNAVAILABLE, "", "the files that were closed before have yet to be finished")
	}
	response, failure := s.exchange(ctx, call)
	if failure != nil {
		w.inDoubt = w.inDoubt || call.sent
		w.last = failure
		return failure
	}
	if outcome := response.GetOutcome(); outcome.GetVersion() != 0 {
		if failure := s.excuse(outcome.Error); failure != outcome.Error { // The committer has seen a revocation first.
			w.inDoubt = false
			w.renumber()
			return failure
		}
	}
	return w.judge(response)
}

func (w *write) number() {
	m := w.message
	m.Sequence, m.Awaited = w.sequences.open()
	w.leader.announce(m.Sequence)
}

// renumber makes the next attempt a new write. Nothing of this one must have been applied.
func (w *write) renumber() {
	w.sequences.close(w.message.Sequence)
	w.message.Sequence, w.datedAt = 0, time.Time{}
}

// judge returns nil if no further attempt could tell more.
func (w *write) judge(response *api.Response) *api.Error {
	outcome := response.GetOutcome()
	if outcome.GetVersion() != 0 {
		w.final = outcome
		return nil
	}
	w.last = cmp.Or(outcome.GetError(), response.GetError())
	switch {
	case outcome.GetStale() && w.inDoubt:
		w.forgotten = true
		return nil
	case outcome.GetStale(): // Nothing was applied, so it starts again as a new write.
		w.renumber()
		w.last = api.Errorf(api.Code_UNAVAILABLE, "", "the server is too far behind")
	case w.last == nil:
		w.inDoubt = true
		w.last = Malformed()
	case w.last.Code == api.Code_UNKNOWN:
		w.inDoubt = true
	}
	return w.last
}
