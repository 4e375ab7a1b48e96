package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// Writing a range twice does no harm, but appending twice does. So a save with
// appends that ends in ErrUnknown is not sent again until its outcome is known.
//
// The reply cache has that outcome, under the write's client id and sequence,
// for as long as that client does not say that it has stopped waiting. Such a save
// therefore borrows an identity that no other write is using, and one that ends in
// doubt is never used again. To learn the outcome, the same identity is sent with an
// operation that is always refused. The answer is the save's outcome, if it has one.
// If not, the refusal takes its place, and the save can never be applied. An admin of "/" may ask in another token's name.
//
// Outcomes are forgotten after a while, and the save can then never be applied. The file's stamps, or
// the history, may still show that it was not. If not, the doubt is unsettled. The appends then go into no
// file that might have them already, but the file as the Writer shows it can be put anywhere as a whole.
//
// Any other write that ends in ErrUnknown may still be on its way too, and must not land on top of a
// later save. That save may have another identity, so the client first makes such writes void.
// Resave runs in another process, so the Writer notes which save that was, as its stray, and Keep records it.

// doubt identifies a save that may have been applied. Keep writes it to disk.
type doubt struct {
	Path     rawName `json:"path"`
	Token    string  `json:"token"` // The public id. Under another token, the same client id is another client.
	Client   []byte  `json:"client"`
	Sequence uint64  `json:"sequence"`
	Awaited  uint64  `json:"awaited"`
	Since    uint64  `json:"since"`
	Finishes bool    `json:"finishes,omitempty"` // The save takes its writer off the file's count.
	AtPath   bool    `json:"at_path,omitempty"`  // It could be applied only while its file was at Path.
	// Kept, if it is set, names a former record of the changes. The save is any that is made from that, and has only a path.
	Kept rawName `json:"kept,omitempty"`

	forgotten bool  // The reply cache cannot tell.
	unsettled error // If it is set, it says why nothing could tell when the doubt was last looked into.
}

func (d *doubt) sameWrite(other *doubt) bool {
	return other != nil && d.Sequence == other.Sequence && bytes.Equal(d.Client, other.Client)
}

const maxSpareIdentities = 256

// spareIdentities are forks that have no write under way or in doubt.
type spareIdentities struct {
	mu    sync.Mutex
	forks []*Client
}

func (s *spareIdentities) get(c *Client) *Client {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := len(s.forks) - 1
	if last < 0 {
		return c.Fork()
	}
	fork := s.forks[last]
	s.forks = s.forks[:last]
	return fork
}

func (s *spareIdentities) put(fork *Client) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.forks) < maxSpareIdentities {
		s.forks = append(s.forks, fork)
	}
}

func (c Config) tokenID() string {
	id, _, _ := strings.Cut(c.Token, ":")
	return id
}

// identify returns d with the identity of a write that has got its sequence.
func (d doubt) identify(c *Client, w *conn.Write) *doubt {
	d.Token = c.config.tokenID()
	d.Client = w.Message.Client
	d.Sequence = w.Message.Sequence
	d.Awaited = w.Message.Awaited
	d.Since = w.Message.Since
	return &d
}

// sendOverwrites is the sender of a save with no appends. If that ends in ErrUnknown, it leaves a stray.
func (w *Writer) sendOverwrites(ctx context.Context, d doubt, fence *api.Fence, ops []*api.Op) (*api.Outcome, error) {
	earlier := w.stray
	save := w.client.conn.NewWrite(fence, ops)
	save.Inquire = w.client.inquire
	save.Numbered = func() error {
		w.setStray(d.identify(w.client, &save))
		return nil
	}
	outcome, err := save.Run(ctx)
	if err != nil && (outcome != nil || !save.InDoubt) {
		w.setStray(earlier)
	}
	return outcome, err
}

func (w *Writer) setStray(d *doubt) {
	w.stray = d
	if w.kept != nil {
		w.kept.record.Stray = d
		_ = w.kept.record.write(w.kept.name) // A full disk must not stop the save that would make room on it.
	}
}

// sendAppends is the sender of a save with appends. If that ends in ErrUnknown, it leaves a doubt.
func (w *Writer) sendAppends(ctx context.Context, d doubt, fence *api.Fence, ops []*api.Op) (*api.Outcome, error) {
	c := w.client
	fork := c.identities.get(c)
	save := c.conn.NewWrite(fence, ops)
	save.Borrow(fork.conn)
	earlier := slices.Clip(w.doubts)
	save.Inquire = w.client.inquire
	save.Numbered = func() error {
		w.doubts = append(earlier, d.identify(w.client, &save))
		return w.kept.noteDoubts(w.doubts)
	}
	outcome, err := save.Run(ctx)
	if outcome == nil && save.InDoubt {
		return nil, err
	}
	c.identities.put(fork)
	if err != nil {
		w.setDoubts(earlier)
	}
	return outcome, err
}

// setDoubts is for when a save is known not to have been applied.
func (w *Writer) setDoubts(left []*doubt) {
	w.doubts = left
	_ = w.kept.noteDoubts(left) // A doubt that stays in the record only makes Resave more careful.
}

// Settle finds out what became of saves with appends that ended in ErrUnknown, as the next save would.
// It returns the one that was applied, if any was. Later changes lie over that.
func (w *Writer) Settle() (Saved, error) {
	err := w.resolveNewDoubts()
	return w.late, err
}

// resolveDoubts finds out what became of the saves that ended in ErrUnknown. If it succeeds, those that are left are unsettled.
func (w *Writer) resolveDoubts() error {
	var left []*doubt
	for _, d := range w.doubts {
		outcome, err := w.resolve(d)
		if err != nil {
			return err
		}
		if outcome != nil {
			w.late = w.saved(string(d.Path), outcome)
			return nil
		}
		if d.unsettled != nil {
			left = append(left, d)
		}
	}
	if len(left) < len(w.doubts) {
		w.setDoubts(left)
	}
	return nil
}

func (w *Writer) resolve(d *doubt) (*api.Outcome, error) {
	if d.Kept != "" {
		return nil, w.client.withdraw(w.ctx, d, append(slices.Clip(w.doubts), w.stray))
	}
	return w.client.resolve(w.ctx, d)
}

// resolveNewDoubts is resolveDoubts for a Writer that is saved only as a whole, and so can live with unsettled ones.
func (w *Writer) resolveNewDoubts() error {
	if slices.ContainsFunc(w.doubts, func(d *doubt) bool { return d.unsettled == nil }) {
		return w.resolveDoubts()
	}
	return nil
}

// resolve returns the outcome of a save that was applied. Otherwise it was not and never will be, unless d is now unsettled.
func (c *Client) resolve(ctx context.Context, d *doubt) (*api.Outcome, error) {
	path := string(d.Path)
	if !d.forgotten {
		outcome, err := c.ask(ctx, d)
		switch {
		case errors.Is(err, ErrDenied) && d.Token != c.config.tokenID():
			// Even if the file has not changed, the save may be on its way.
			d.unsettled = api.Errorf(ErrUnknown, path, "an earlier save may have been applied, or may yet be: only its token, %q, or an admin of / can tell", d.Token)
			return nil, nil
		case err != nil:
			return nil, conn.GaveUp(ctx, api.Errorf(ErrUnknown, path, "an earlier save may have been applied: %v", err))
		case !d.forgotten:
			d.unsettled = nil
			return outcome, nil
		}
	}
	untouched, err := c.untouchedSince(ctx, path, d.Since)
	if api.CodeOf(err).Transient() {
		return nil, api.Errorf(ErrUnknown, path, "an earlier save may have been applied: %v", err)
	}
	d.unsettled = nil
	if !untouched {
		d.unsettled = api.Errorf(ErrUnknown, path, "an earlier save may have appended these bytes, and its outcome is forgotten: look at the file")
	}
	return nil, nil
}

// ask is resolve as far as the reply cache can tell: if it cannot, d is now forgotten. An error says why it could not be asked.
func (c *Client) ask(ctx context.Context, d *doubt) (*api.Outcome, error) {
	w := c.conn.NewWrite(nil, api.RefusedOps())
	w.Message.Client = d.Client
	w.Message.Sequence = d.Sequence
	w.Message.Awaited = d.Awaited
	w.Message.Since = d.Since
	w.Message.OfToken = c.otherToken(d)
	w.Sequences = new(conn.Sequences)
	w.Question = true
	w.InDoubt = true
	outcome, err := w.Run(ctx)
	d.forgotten = w.Forgotten
	switch {
	case err == nil:
		return outcome, nil
	case outcome != nil || w.Forgotten:
		return nil, nil
	}
	return nil, w.Ended
}

// otherToken returns the id of the token that sent d, unless that is c's own.
func (c *Client) otherToken(d *doubt) string {
	if d.Token == c.config.tokenID() {
		return ""
	}
	return cmp.Or(d.Token, "none")
}

// untouchedSince reports whether it is certain that no file was made or patched at path after a version.
func (c *Client) untouchedSince(ctx context.Context, path string, since uint64) (bool, error) {
	now, err := c.statInFull(ctx, path)
	switch {
	case err != nil && !Absent(err):
		return false, err
	case err == nil && max(now.Changed, now.PathAttached) <= since:
		return true, nil
	case since == 0: // A watch would take this for now.
		return false, nil
	}
	writes := func(e *Event) bool {
		return e.GetPath() == path && (e.GetType() == api.Event_PUT || e.GetType() == api.Event_PATCH)
	}
	for page, err := range c.WatchPages(ctx, path, since) {
		if err != nil || slices.ContainsFunc(page.GetEvents(), writes) {
			return false, err
		}
		if page.GetThrough() >= now.Version {
			break
		}
	}
	return true, nil
}

func (c *Client) legacySend(ctx context.Context, fence *api.Fence, ops ...*api.Op) (*api.Outcome, error) {
	w := c.conn.NewWrite(fence, ops)
	w.Inquire = c.inquire
	return w.Run(ctx)
}
