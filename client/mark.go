package client

import (
	"context"
	"errors"
	"sync"

	"github.com/coppicefs/coppice/api"
)

// Mark tells others that a file is being written, and follows it when it is moved. While it lasts, the
// file's entry is Unfinished and has a Writer, and another client's RemoveAll or replacement of the file
// fails with [ErrBusy] unless it is forced. This client's own Put of the file keeps the mark.
//
// If the client dies, closes, or is out of reach for some seconds, the mark is lost, and the file
// stays Unfinished, with no Writer. So does any copy or version that was taken while it was marked.
type Mark struct {
	client *Client
	lease  *claimLease
	number uint64
	left   sync.Once
}

// MarkOptions adjusts a mark.
type MarkOptions struct {
	// Resume takes the place of the file's dead writers, such as a mark that this
	// client has lost. Without it, a file that they left unfinished stays so.
	Resume bool
	// Before, if not nil, is committed in the same transaction, ahead of the mark. It can create or guard the file.
	Before *Tx
}

// Mark marks a file, and returns the version that did so or refused to.
func (c *Client) Mark(ctx context.Context, path string, o MarkOptions) (*Mark, uint64, error) {
	for {
		lease, err := c.joinLease(ctx)
		if err != nil {
			return nil, 0, err
		}
		m := &Mark{client: c, lease: lease, number: c.claims.numbers.Add(1)}
		ops := append(o.Before.operations(), &api.Op{Op: &api.Op_Mark{Mark: &api.Mark{Claim: m.number, Path: path, Resume: o.Resume}}})
		locking := false
		c.claims.locked(func() { locking = lease.locks > 0 })
		outcome, err := c.sendUnder(ctx, lease, ops...)
		if err == nil {
			return m, outcome.GetVersion(), nil
		}
		if errors.Is(err, ErrUnknown) {
			c.claims.repairLater(lease, m.number, m.abandon)
		}
		c.claims.leave(lease)
		if locking || !errors.Is(err, ErrFenced) {
			return nil, outcome.GetVersion(), err
		}
	}
}

// Lost reports whether the client knows that the mark has ended with its lease.
func (m *Mark) Lost() (lost bool) {
	m.client.claims.locked(func() { lost = m.lease.ended })
	return lost
}

// Finish ends the mark, and says that this writer's work is whole. If before is not nil, it is
// committed in the same transaction. If the mark was lost, Finish fails with [ErrFenced]: mark the file again,
// with Resume. After any other failure the mark may remain, so call Finish again, or Abandon.
func (m *Mark) Finish(ctx context.Context, before *Tx) (uint64, error) {
	version, err := m.end(ctx, &api.Mark{Claim: m.number, Finish: true}, before)
	if err == nil {
		m.left.Do(func() { m.client.claims.leave(m.lease) })
	}
	return version, err
}

// Abandon ends the mark, and leaves the file unfinished. If that cannot be done now, it is done in the background.
func (m *Mark) Abandon(ctx context.Context) {
	m.abandon(ctx)
	m.left.Do(func() { m.client.claims.leave(m.lease) })
}

func (m *Mark) abandon(ctx context.Context) {
	_, err := m.end(ctx, &api.Mark{Claim: m.number, Finish: true, Abandon: true}, nil)
	if api.CodeOf(err).Transient() {
		m.client.claims.repairLater(m.lease, m.number, m.abandon)
	}
}

func (m *Mark) end(ctx context.Context, op *api.Mark, before *Tx) (uint64, error) {
	outcome, err := m.client.sendUnder(ctx, m.lease, append(before.operations(), &api.Op{Op: &api.Op_Mark{Mark: op}})...)
	return outcome.GetVersion(), err
}

// operations returns a slice that may be appended to. A nil Tx has none.
func (t *Tx) operations() []*api.Op {
	if t == nil {
		return nil
	}
	return t.ops[:len(t.ops):len(t.ops)]
}

// DeclareWhole says that a file which dead writers have left unfinished is whole as it is. It stays unfinished while a live one has it marked.
func (c *Client) DeclareWhole(ctx context.Context, path string) (uint64, error) {
	m, version, err := c.Mark(ctx, path, MarkOptions{Resume: true})
	if err != nil {
		return version, err
	}
	version, err = m.Finish(ctx, nil)
	if err != nil {
		m.Abandon(ctx)
	}
	return version, err
}
