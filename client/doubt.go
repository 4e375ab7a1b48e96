package client

import (
	"context"
	"math"
	"strings"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
)

// Writing a range twice does no harm, but appending twice does. So a save with
// appends that ends in ErrUnknown is not sent again until its outcome is known.
//
// The reply cache has that outcome, under the write's client id and sequence,
// for as long as that client does not say that it has stopped waiting. Such a save
// therefore borrows an identity that no other write is using, and one that ends in
// doubt is never used again. To learn the outcome, the same identity is sent with an
// operation that is always refused. The answer is the save's outcome, if it has one.
// If not, the refusal takes its place, and the save can never be applied.
//
// Any other write that ends in ErrUnknown may still be on its way too, and must not land on top of a
// later save. That save may have another identity, so the client first makes such writes void.

// doubt identifies a save that may have been applied. Keep writes it to disk.
type doubt struct {
	Path     string `json:"path"`
	Token    string `json:"token"` // The public id. Under another token, the same client id is another client.
	Client   []byte `json:"client"`
	Sequence uint64 `json:"sequence"`
	Since    uint64 `json:"since"`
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

// sendAppends is the sender of a save with appends. If that ends in ErrUnknown, it leaves a doubt.
func (w *Writer) sendAppends(ctx context.Context, path string, fence *api.Fence, ops []*api.Op) (*api.Outcome, error) {
	c := w.client
	fork := c.identities.get(c)
	save := c.newWrite(fence, ops)
	save.message.Client = fork.id[:]
	save.sequences = &fork.sequences
	var d *doubt
	save.numbered = func() error {
		d = &doubt{Path: path, Token: c.link.config.tokenID(), Client: fork.id[:], Sequence: save.message.Sequence, Since: save.message.Since}
		return w.kept.noteDoubt(d)
	}
	outcome, err := save.run(ctx)
	if outcome == nil && save.inDoubt {
		w.doubt = d
	} else {
		c.identities.put(fork)
	}
	return outcome, err
}

// refusedOps are those of a write that changes nothing, and still gets an outcome.
func (c *Client) refusedOps() []*api.Op { return c.Begin().IfSame("/", math.MaxInt64).ops }

// voidAbandoned returns once no write of c's own identity that has ended in ErrUnknown can be applied any more.
func (c *Client) voidAbandoned(ctx context.Context) error {
	const pause = 10 * time.Millisecond
	abandoned := c.sequences.abandoned.Load()
	if abandoned == 0 || abandoned < c.sequences.voidBelow.Load() {
		return nil
	}
	// Older writes are about to reach their own time limits.
	for c.sequences.awaitsBefore(abandoned + 1) {
		if !retry.Sleep(ctx, pause) {
			return gaveUp(ctx, api.Errorf(ErrUnavailable, "", "an earlier write is still under way"))
		}
	}
	outcome, err := c.send(ctx, nil, c.refusedOps()...)
	if outcome != nil {
		return nil
	}
	return err
}

// resolve returns the outcome of a save that was applied, or nil if it was not and never will be.
func (c *Client) resolve(ctx context.Context, d *doubt) (*api.Outcome, error) {
	if d.Token != c.link.config.tokenID() {
		// Even if the file has not changed, the save may be on its way, and only its own token can stop it.
		return nil, api.Errorf(ErrUnknown, d.Path, "an earlier save may append these bytes, or have done so: only its token, %q, can tell", d.Token)
	}
	w := c.newWrite(nil, c.refusedOps())
	w.message.Client = d.Client
	w.message.Sequence = d.Sequence
	w.message.Awaited = d.Sequence
	w.message.Since = d.Since
	w.sequences = new(sequences)
	w.inDoubt = true
	outcome, err := w.run(ctx)
	switch {
	case err == nil:
		return outcome, nil
	case outcome != nil:
		return nil, nil
	case !w.forgotten:
		return nil, err
	}
	// The reply cache cannot tell. But a save that was applied has changed the file.
	info, err := c.Stat(ctx, d.Path)
	if err != nil && !Absent(err) {
		return nil, api.Errorf(ErrUnknown, d.Path, "an earlier save may have been applied: %v", err)
	}
	if err == nil && max(info.Changed, info.PathAttached) <= d.Since {
		return nil, nil
	}
	return nil, api.Errorf(ErrUnknown, d.Path, "an earlier save may have appended these bytes, and its outcome is forgotten: look at the file")
}
