package client

import (
	"context"
	"slices"
	"sync"

	"github.com/coppicefs/coppice/api"
)

// Apply commits operations of the wire contract as one transaction, and
// returns the version that applied or refused it. [Tx] builds them more easily.
func (c *Client) Apply(ctx context.Context, ops ...*api.Op) (uint64, error) {
	outcome, err := c.apply(ctx, ops)
	return outcome.GetVersion(), err
}

// apply returns the outcome of a transaction, or nil if none is known.
func (c *Client) apply(ctx context.Context, ops []*api.Op) (*api.Outcome, error) {
	return c.applyBy(ctx, c.send, ops)
}

// A sender makes one write, under a fence unless that is nil.
type sender func(ctx context.Context, fence *api.Fence, ops ...*api.Op) (*api.Outcome, error)

// applyBy gives a transaction the fence that it needs.
func (c *Client) applyBy(ctx context.Context, send sender, ops []*api.Op) (*api.Outcome, error) {
	if !c.claims.used.Load() || !slices.ContainsFunc(ops, needsFence) {
		return send(ctx, nil, ops...)
	}
	return c.applyFenced(ctx, send, ops)
}

// send is the sender that uses the client's own identity.
func (c *Client) send(ctx context.Context, fence *api.Fence, ops ...*api.Op) (*api.Outcome, error) {
	w := c.newWrite(fence, ops)
	return w.run(ctx)
}

func (c *Client) newWrite(fence *api.Fence, ops []*api.Op) write {
	return write{client: c, sequences: &c.sequences, message: &api.Write{Client: c.id[:], Ops: ops, Fence: fence}}
}

// run sends the write until it has an outcome, or no further attempt could tell more.
func (w *write) run(ctx context.Context) (*api.Outcome, error) {
	c := w.client
	w.call = c.link.spare.get()
	w.call.request.Request = &api.Request_Write{Write: w.message}
	defer c.link.spare.put(w.call)
	defer w.forget()

	err := c.link.retry(ctx, w.attempt)
	w.ended = err
	if w.final == nil && w.inDoubt && !w.question && w.lacksRight() {
		w.settle(ctx)
	}
	switch {
	case w.final != nil:
		c.seen.raise(w.final.Version)
		c.link.newest.raise(w.final.Version) // A server may answer a write before it shows that version.
		w.sequences.voidBelow.raise(w.message.Awaited)
		return w.final, asError(w.final.Error)
	case w.inDoubt:
		w.sequences.abandoned.raise(w.message.Sequence)
		// Not wrapped: a later attempt's "unavailable" must not match.
		return nil, w.inquire(gaveUp(ctx, api.Errorf(ErrUnknown, "", "the write was sent and may have been applied; last: %v", w.last)))
	}
	return nil, err
}

// lacksRight reports whether the last attempt was denied for what it does at some path. The token is then still good for a question.
func (w *write) lacksRight() bool {
	return w.last.GetCode() == ErrDenied && w.last.GetPath() != ""
}

// settle asks what became of the earlier attempts, as doubt.go describes. A denial says nothing of those.
func (w *write) settle(ctx context.Context) {
	d := doubt{}.identify(w)
	outcome, err := w.client.ask(ctx, d)
	w.final = outcome
	w.inDoubt = err != nil || d.forgotten
}

// write is the state of one transaction over all of its attempts.
type write struct {
	client    *Client
	call      *call
	message   *api.Write
	sequences *sequences // of the client that message names
	// numbered, if set, is called when the write has got its sequence, before it is sent.
	numbered func() error
	question bool // It only asks what became of another write.

	final     *api.Outcome
	inDoubt   bool   // some attempt may have been applied
	forgotten bool   // the servers no longer know whether it was
	last      *Error // the latest attempt's failure
	ended     error  // why no more attempts were made, if not for an answer
}

func (w *write) attempt(ctx context.Context, s *session) *Error {
	if w.message.Sequence == 0 {
		w.message.Since = s.link.newest.Load()
		w.message.Sequence, w.message.Awaited = w.sequences.open()
		if w.numbered != nil {
			if err := w.numbered(); err != nil {
				return api.Errorf(ErrInternal, "", "%v", err)
			}
		}
	}
	response, failure := s.exchange(ctx, w.call)
	if failure != nil {
		w.inDoubt = w.inDoubt || w.call.sent
		w.last = failure
		return failure
	}
	return w.judge(response)
}

// judge returns nil if no further attempt could tell more.
func (w *write) judge(response *api.Response) *Error {
	outcome := response.GetOutcome()
	if outcome.GetVersion() != 0 {
		w.final = outcome
		return nil
	}
	if w.last = outcome.GetError(); w.last == nil {
		w.last = response.GetError()
	}
	switch {
	case outcome.GetStale() && w.inDoubt:
		w.forgotten = true
		return nil
	case outcome.GetStale():
		w.forget() // nothing was applied: start again as a new write
		w.last = api.Errorf(ErrUnavailable, "", "the server is too far behind")
	case w.last == nil:
		w.inDoubt, w.last = true, errMalformed()
	case w.last.Code == ErrUnknown:
		w.inDoubt = true
	}
	return w.last
}

func (w *write) forget() {
	w.sequences.close(w.message.Sequence)
	w.message.Sequence = 0
}

// sequences numbers a client's writes, and knows the lowest that is still awaited.
type sequences struct {
	mu      sync.Mutex
	last    uint64
	awaited []uint64 // ascending

	abandoned watermark // This is the highest sequence that ended in ErrUnknown.
	voidBelow watermark // A commit has recorded that no lower sequence is awaited, so none can be applied any more.
}

func (s *sequences) open() (sequence, awaited uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last++
	s.awaited = append(s.awaited, s.last)
	return s.last, s.awaited[0]
}

// awaitsBefore reports whether a write with a lower sequence is under way.
func (s *sequences) awaitsBefore(sequence uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.awaited) > 0 && s.awaited[0] < sequence
}

func (s *sequences) close(sequence uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i, ok := slices.BinarySearch(s.awaited, sequence); ok {
		s.awaited = slices.Delete(s.awaited, i, i+1)
	}
}
