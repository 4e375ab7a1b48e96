package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
)

// A file only counts its writers. One that has no claim gives up its place by taking one off that count, so it
// must know whether it is counted: otherwise it takes the place of a writer who died, and a part passes for the whole.
//
// So when a write that changes a mark ends in ErrUnknown, the client goes on asking what became of it, as doubt.go describes.
// Its sequence stays awaited meanwhile, or the client's other writes would have the servers drop the outcome.
// The Mark makes no further change until it has the answer.

// inquiry is the error of such a write, and later its answer.
type inquiry struct {
	error
	write doubt
	done  chan struct{}
	// These are set when done is closed. If the outcome is forgotten, the write can at least not be applied any more.
	applied, forgotten bool
}

func (q *inquiry) Unwrap() error { return q.error }

func changesMark(op *api.Op) bool { return op.GetMark() != nil && !op.GetMark().GetAbandon() }

// inquire takes over the sequence of a write that has ended in doubt with err, if it changes a mark.
func (w *write) inquire(err error) error {
	const pause = time.Second
	if !slices.ContainsFunc(w.message.Ops, changesMark) {
		return err
	}
	c, sequences := w.client, w.sequences
	q := &inquiry{error: err, write: *doubt{}.identify(w), done: make(chan struct{})}
	w.message.Sequence = 0
	go func() {
		defer sequences.close(q.write.Sequence)
		d := q.write
		outcome, err := c.ask(c.link.ctx, &d)
		for err != nil {
			if !retry.Sleep(c.link.ctx, pause) {
				return
			}
			outcome, err = c.ask(c.link.ctx, &d)
		}
		q.applied = outcome != nil
		q.forgotten = d.forgotten
		close(q.done)
	}()
	return q
}

// unsureChange is a change of a mark that ended in ErrUnknown.
type unsureChange struct {
	*inquiry
	path    string // It is empty if the change named only the claim.
	finish  bool
	counted bool // The file counted the writer before.
}

// doubtChange notes a change that has ended with err, if it may have been applied.
func (m *Mark) doubtChange(err error, change unsureChange) {
	if q, ok := errors.AsType[*inquiry](err); ok {
		change.inquiry = q
		m.unsure = &change
	}
}

// settle waits until the Mark knows whether its file counts it.
func (m *Mark) settle(ctx context.Context) error {
	u := m.unsure
	if u == nil {
		return nil
	}
	c := m.client
	ctx, cancel := c.link.config.bound(ctx)
	defer cancel()
	select {
	case <-u.done:
	case <-c.link.ctx.Done():
		return errClosed()
	case <-ctx.Done():
		return gaveUp(ctx, api.Errorf(ErrUnavailable, u.path, "an earlier change of its mark is still unanswered"))
	}
	known := !u.forgotten
	if u.forgotten {
		var err error
		known, err = c.unchangedSince(ctx, u.path, u.write.Since)
		if err != nil {
			return err
		}
	}
	m.learn(known)
	return nil
}

// unchangedSince reports whether it is certain that the file at path, with its count of writers, is as it was at a version.
func (c *Client) unchangedSince(ctx context.Context, path string, since uint64) (bool, error) {
	now, err := c.Stat(ctx, path)
	if api.CodeOf(err).Transient() {
		return false, err
	}
	return err == nil && max(now.Changed, now.PathAttached) <= since, nil
}

// learn takes in the answer about the change in doubt. If that is not known, the writer takes nobody's place, and may leave its own behind.
func (m *Mark) learn(known bool) {
	u := m.unsure
	m.unsure = nil
	switch {
	case !known && (u.finish || !u.counted):
		m.Forget()
	case u.applied && u.finish:
		m.leaveLease()
		m.unclaimed = false
	case u.applied || !known:
		m.unclaimed = m.lease == nil
	case !u.counted || m.unclaimed:
		m.leaveLease() // It was taken for this change.
	}
}

// progress tells how the file counts the writer, without waiting.
func (m *Mark) progress(open bool) progress {
	u := m.unsure
	if u == nil {
		return progress{Open: open, Marked: m.Set()}
	}
	select {
	case <-u.done:
		if !u.forgotten {
			m.learn(true)
			return m.progress(open)
		}
	default:
	}
	p := progress{Open: open, Marked: u.counted}
	if u.counted == u.finish {
		d := u.write
		d.Path = rawName(u.path)
		d.Finishes = u.finish
		p.Change = &d
	}
	return p
}
