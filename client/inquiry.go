package client

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// A file only counts its writers. One that has no claim gives up its place by taking one off that count, so it
// must know whether it is counted: otherwise it takes the place of a writer who died, and a part passes for the whole.
//
// So when a write that changes a mark ends in ErrUnknown, the client goes on asking what became of it, as doubt.go describes.
// Its sequence stays awaited meanwhile, or the client's other writes would have the servers drop the outcome.
// The Mark makes no further change until it has the answer. If the servers have forgotten that, it is looked for in the file's history.
//
// A file that is kept before then may be resaved long after the servers have dropped the outcome. So the answer is appended
// to its record. That needs no lock, and if it is lost, Resave is only more careful.

// inquiry is the error of such a write, and later its answer.
type inquiry struct {
	error
	sent doubt

	done      chan struct{} // The fields below may be used once it is closed.
	applied   uint64        // This version applied the write, unless it is 0.
	forgotten bool          // Nobody knows any more whether one did, but none will.
	failure   error         // This kept the servers from being asked.

	answer atomic.Pointer[markAnswer]
	kept   atomic.Pointer[string] // The record of this kept file names the write.
}

// markAnswer may follow a record, and says what became of its progress's Change.
type markAnswer struct {
	Change  doubt  `json:"change"`
	Applied uint64 `json:"applied"`
}

// tellRecord appends the answer to the record, once there are both.
func (q *inquiry) tellRecord() {
	answer, kept := q.answer.Load(), q.kept.Load()
	if answer == nil || kept == nil {
		return
	}
	file, err := os.OpenFile(*kept+RecordSuffix, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return
	}
	defer file.Close()
	_ = json.NewEncoder(file).Encode(answer)
}

// ask makes one attempt to get the answer.
func (q *inquiry) ask(ctx context.Context, c *Client) {
	d := q.sent
	outcome, err := c.ask(ctx, &d)
	q.applied = outcome.GetVersion()
	q.forgotten = d.forgotten
	q.failure = err
	if err == nil && !d.forgotten {
		q.answer.Store(&markAnswer{Change: q.sent, Applied: q.applied})
		q.tellRecord()
	}
}

func (q *inquiry) Unwrap() error { return q.error }

func changesMark(op *api.Op) bool { return op.GetMark() != nil && !op.GetMark().GetAbandon() }

// inquire takes over the sequence of a write that has ended in doubt with err, if it changes a mark.
func (c *Client) inquire(w *conn.Write, err error) error {
	const pause = time.Second
	if !slices.ContainsFunc(w.Message.Ops, changesMark) {
		return err
	}
	sequences := w.Sequences
	sent := *doubt{}.identify(c, w)
	q := &inquiry{error: err, done: make(chan struct{}), sent: sent}
	w.Message.Sequence = 0
	go func() {
		defer sequences.Close(sent.Sequence)
		defer close(q.done)
		q.ask(c.conn.Context(), c)
		for api.CodeOf(q.failure).Transient() && retry.Sleep(c.conn.Context(), pause) {
			q.ask(c.conn.Context(), c)
		}
	}()
	return q
}

// unsureChange is a change of a mark that ended in ErrUnknown.
type unsureChange struct {
	*inquiry
	path    string // It is empty if the change named only the claim.
	atPath  bool   // See doubt.
	finish  bool
	counted bool // The file counted the writer before.
}

func (u *unsureChange) doubt() *doubt {
	d := u.sent
	d.Path = rawName(u.path)
	d.AtPath = u.atPath
	d.Finishes = u.finish
	return &d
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
	ctx, cancel := conn.Bound(ctx, c.config.Timeout)
	defer cancel()
	unanswered := api.Errorf(ErrUnavailable, u.path, "an earlier change of its mark is still unanswered")
	select {
	case <-u.done:
	case <-ctx.Done():
		return conn.GaveUp(ctx, unanswered)
	}
	if u.failure != nil {
		u.ask(ctx, c)
	}
	if errors.Is(u.failure, ErrUnknown) { // The caller would take that for the outcome of its next change.
		return unanswered
	}
	if u.failure != nil {
		return u.failure
	}
	known := !u.forgotten
	if u.forgotten {
		var err error
		u.applied, known, err = c.searchHistory(ctx, u.doubt(), m.since)
		if err != nil {
			return err
		}
	}
	m.learn(known)
	return nil
}

// searchHistory is for a change of a mark whose outcome has been forgotten. It returns the version that applied it, or 0 if none did.
// Each change of a file's count is an update in the history, and its commit names the write that made it.
//
// A finish that names only its claim may have gone to a file that has moved away. So the file at
// the path tells of that one only if it has been there ever since markedSince, when the mark was set. No other can have come later in that version.
func (c *Client) searchHistory(ctx context.Context, d *doubt, markedSince uint64) (applied uint64, known bool, err error) {
	path := string(d.Path)
	now, err := c.statInFull(ctx, path)
	if err != nil && !Absent(err) || d.Since == 0 { // A watch would take 0 for now.
		return 0, false, ifTransient(err)
	}
	stayed := err == nil && now.PathAttached <= d.Since && (d.AtPath || now.PathAttached <= markedSince)
	if stayed && now.Changed <= d.Since {
		return 0, true, nil
	}
	known = stayed || d.AtPath
	mayCount := func(e *Event) bool { return e.GetPath() == path && e.GetType() != api.Event_PATCH }
	sought := &api.WriteID{Client: d.Client, Sequence: d.Sequence, OfToken: c.otherToken(d)}
	for page, err := range c.watchPages(ctx, path, d.Since, sought) {
		if err != nil {
			return 0, false, ifTransient(err)
		}
		if page.GetApplied() {
			return page.GetThrough(), true, nil
		}
		if !page.GetSearched() && slices.ContainsFunc(page.GetEvents(), mayCount) {
			known = false
		}
		if page.GetThrough() >= now.Version {
			break
		}
	}
	return 0, known, nil
}

func ifTransient(err error) error {
	if api.CodeOf(err).Transient() {
		return err
	}
	return nil
}

// learn takes in the answer about the change in doubt. If that is not known, the writer takes nobody's place, and may leave its own behind.
func (m *Mark) learn(known bool) {
	u := m.unsure
	m.unsure = nil
	switch {
	case !known && (u.finish || !u.counted):
		m.Forget()
	case u.applied != 0 && u.finish:
		m.leaveLease()
		m.unclaimed = false
	case u.applied != 0 || !known:
		m.unclaimed = m.lease == nil
		if !u.counted || m.astray {
			m.since = u.applied
		}
		if u.applied != 0 {
			m.noteSet(markedAt{u.path, u.applied}, false)
			m.astray = false
		}
	case !u.counted || m.unclaimed:
		m.leaveLease() // It was taken for this change.
	}
}

// progress tells how the file counts the writer, without waiting.
func (m *Mark) progress(open bool) progress {
	u := m.unsure
	if u == nil {
		return progress{Open: open, Marked: m.Set() && !m.astray, Since: m.since, Last: m.last.version, Held: m.heldUntil()}
	}
	select {
	case <-u.done:
		if u.failure == nil && !u.forgotten {
			m.learn(true)
			p := m.progress(open)
			if u.counted && u.finish {
				p.Until = u.applied
			}
			return p
		}
	default:
	}
	p := progress{Open: open, Marked: u.counted && !m.astray, Since: m.since, Last: m.last.version, Held: m.heldUntil()}
	if u.counted == u.finish {
		p.Change = u.doubt()
		p.inquiry = u.inquiry
	}
	return p
}
