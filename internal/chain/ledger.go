package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/block"
	"github.com/coppicefs/coppice/internal/wire"
)

// ClientID names a client. Its first write registers it.
type ClientID [api.ClientSize]byte

// Outcome records that a commit applied, or refused, one write.
type Outcome struct {
	Client   ClientID
	Sequence uint64
	Awaited  uint64
	Refusal  *api.Error
}

func (o *Outcome) append(b []byte) []byte {
	b = wire.AppendUint(append(b, o.Client[:]...), o.Sequence)
	return appendRefusal(wire.AppendUint(b, o.Sequence-o.Awaited), o.Refusal)
}

func (o *Outcome) decode(in *wire.Reader) {
	copy(o.Client[:], in.Take(api.ClientSize))
	o.Sequence = in.Uint()
	o.Awaited, o.Refusal = o.Sequence-in.Uint(), decodeRefusal(in)
}

func appendRefusal(b []byte, e *api.Error) []byte {
	if b = append(b, byte(e.GetCode())); e == nil {
		return b
	}
	return wire.AppendString(wire.AppendString(wire.AppendString(b, e.GetOp()), e.GetPath()), e.GetDetail())
}

func decodeRefusal(in *wire.Reader) *api.Error {
	code := api.Code(in.Byte())
	if code == api.Code_OK {
		return nil
	}
	return &api.Error{Code: code, Op: in.Text(), Path: in.Text(), Detail: in.Text()}
}

// Ledger remembers the outcomes that clients may still ask for again, which is
// what makes a write apply exactly once. It is part of the books, but only a
// committer needs it, and never as of an older commit: so it is a plain map,
// written whole at each fold and rebuilt from that and the tail at a takeover.
type Ledger struct {
	clients map[ClientID]*client
	floor   uint64 // the newest version whose outcome was forgotten by expiry
}

type client struct {
	awaited uint64
	seenMs  int64
	answers []answer // in order of sequence
}

type answer struct {
	sequence, version uint64
	refusal           *api.Error
}

// maxAnswers bounds what one client can make the ledger hold.
const maxAnswers = 16 * api.MaxInFlight

func (c *client) find(sequence uint64) (int, bool) {
	return slices.BinarySearchFunc(c.answers, sequence, func(a answer, s uint64) int { return cmp.Compare(a.sequence, s) })
}

// Recall returns the answer for a write that must not be applied now, or nil for a new one.
func (l *Ledger) Recall(w *api.Write) *api.Outcome {
	if c := l.clients[ClientID(w.GetClient())]; c != nil {
		if i, ok := c.find(w.GetSequence()); ok {
			return &api.Outcome{Version: c.answers[i].version, Error: c.answers[i].refusal}
		}
		if w.GetSequence() < c.awaited {
			return &api.Outcome{Error: api.Errorf(api.Code_UNKNOWN, "", "the client said that it no longer waits for this write")}
		}
		if needed, _ := c.find(w.GetAwaited()); len(c.answers)-needed >= maxAnswers {
			return &api.Outcome{Error: api.Errorf(api.Code_OVERLOADED, "", "the client waits for too many writes")}
		}
	}
	// Any earlier attempt landed after w.Since. If nothing that new has been forgotten, there was none.
	if w.GetSince() < l.floor {
		return &api.Outcome{Stale: true, Error: api.Errorf(api.Code_UNKNOWN, "", "outcomes from before version %d are forgotten", l.floor)}
	}
	return nil
}

// Record notes an outcome of c.
func (l *Ledger) Record(c *Commit, o Outcome) {
	cl := l.clients[o.Client]
	if cl == nil {
		cl = new(client)
		l.clients[o.Client] = cl
	}
	cl.awaited, cl.seenMs = max(cl.awaited, o.Awaited), c.TimeMs
	done, _ := cl.find(cl.awaited)
	cl.answers = slices.Delete(cl.answers, 0, done)
	i, _ := cl.find(o.Sequence)
	cl.answers = slices.Insert(cl.answers, i, answer{o.Sequence, c.Number, o.Refusal})
}

// Snapshot forgets the clients that have been silent since before a time, and encodes the rest.
func (l *Ledger) Snapshot(forgetBeforeMs int64) []byte {
	b := make([]byte, 0, 40*len(l.clients)+16)
	for id, c := range l.clients {
		if c.seenMs < forgetBeforeMs {
			for _, a := range c.answers {
				l.floor = max(l.floor, a.version)
			}
			delete(l.clients, id)
			continue
		}
		b = append(append(b, 1), id[:]...)
		b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, c.awaited), uint64(c.seenMs)), uint64(len(c.answers)))
		for _, a := range c.answers {
			b = appendRefusal(wire.AppendUint(wire.AppendUint(b, a.sequence-c.awaited), a.version), a.refusal)
		}
	}
	return wire.AppendUint(append(b, 0), l.floor)
}

func decodeLedger(data string) (*Ledger, error) {
	in, l := wire.NewReader(data), &Ledger{clients: map[ClientID]*client{}}
	for in.Byte() != 0 {
		var id ClientID
		copy(id[:], in.Take(api.ClientSize))
		c := &client{awaited: in.Uint(), seenMs: int64(in.Uint()), answers: make([]answer, in.Count(3))}
		for i := range c.answers {
			c.answers[i] = answer{c.awaited + in.Uint(), in.Uint(), decodeRefusal(in)}
		}
		l.clients[id] = c
	}
	l.floor = in.Uint()
	return l, in.Close()
}

// ReadLedger returns the ledger that f wrote.
func (f *Fold) ReadLedger(src block.Source) (*Ledger, error) {
	if f.Ledger == nil {
		return &Ledger{clients: map[ClientID]*client{}}, nil
	}
	data, err := block.Bytes(src, f.Ledger)
	if err != nil {
		return nil, err
	}
	ledger, err := decodeLedger(data)
	if err != nil {
		return nil, f.Ledger.Corrupt(err)
	}
	return ledger, nil
}

// Ledger returns the ledger as of s.
func (l Log) Ledger(ctx context.Context, s *State) (*Ledger, error) {
	ledger, err := s.Fold.ReadLedger(l.Depot.Urgent(ctx))
	if errors.Is(err, api.Code_CORRUPT) {
		// Forgetting is always safe. Without a ledger nobody could commit again.
		ledger = &Ledger{clients: map[ClientID]*client{}, floor: s.Fold.Number}
	} else if err != nil {
		// A missing one is not forgotten: it may only be late, and its pack holds books as well.
		return nil, fmt.Errorf("nobody can commit without the ledger in %s: %w", l.Depot.Layout.Pack(s.Fold.Ledger.Pack), err)
	}
	for _, c := range s.Since(s.Fold.Number) {
		for _, o := range c.Outcomes {
			ledger.Record(c, o)
		}
	}
	return ledger, nil
}
