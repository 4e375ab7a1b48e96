package commitlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/codec"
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
	b = codec.AppendUint(append(b, o.Client[:]...), o.Sequence)
	return appendRefusal(codec.AppendUint(b, o.Sequence-o.Awaited), o.Refusal)
}

func (o *Outcome) decode(in *codec.Reader) {
	copy(o.Client[:], in.Take(api.ClientSize))
	o.Sequence = in.Uint()
	o.Awaited, o.Refusal = o.Sequence-in.Uint(), decodeRefusal(in)
}

func appendRefusal(b []byte, e *api.Error) []byte {
	if b = append(b, byte(e.GetCode())); e == nil {
		return b
	}
	return codec.AppendString(codec.AppendString(codec.AppendString(b, e.GetOp()), e.GetPath()), e.GetDetail())
}

func decodeRefusal(in *codec.Reader) *api.Error {
	code := api.Code(in.Byte())
	if code == api.Code_OK {
		return nil
	}
	return &api.Error{Code: code, Op: in.Text(), Path: in.Text(), Detail: in.Text()}
}

// ReplyCache remembers the outcomes that clients may still ask for again, which is
// what makes a write apply exactly once. It is part of the catalog, but only a
// committer needs it, and never as of an older commit: so it is a plain map,
// written whole at each checkpoint and rebuilt from that and the tail at a takeover.
type ReplyCache struct {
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

// maxAnswers bounds what one client can make the reply cache hold.
const maxAnswers = 16 * api.MaxInFlight

func (c *client) find(sequence uint64) (int, bool) {
	return slices.BinarySearchFunc(c.answers, sequence, func(a answer, s uint64) int { return cmp.Compare(a.sequence, s) })
}

// Recall returns the answer for a write that must not be applied now, or nil for a new one.
func (l *ReplyCache) Recall(w *api.Write) *api.Outcome {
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
func (l *ReplyCache) Record(c *Commit, o Outcome) {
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
func (l *ReplyCache) Snapshot(forgetBeforeMs int64) []byte {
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
		b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, c.awaited), uint64(c.seenMs)), uint64(len(c.answers)))
		for _, a := range c.answers {
			b = appendRefusal(codec.AppendUint(codec.AppendUint(b, a.sequence-c.awaited), a.version), a.refusal)
		}
	}
	return codec.AppendUint(append(b, 0), l.floor)
}

func decodeReplyCache(data string) (*ReplyCache, error) {
	in, l := codec.NewReader(data), &ReplyCache{clients: map[ClientID]*client{}}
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

// ReadReplyCache returns the reply cache that cp wrote.
func (cp *Checkpoint) ReadReplyCache(src block.Source) (*ReplyCache, error) {
	if cp.ReplyCache == nil {
		return &ReplyCache{clients: map[ClientID]*client{}}, nil
	}
	data, err := block.Bytes(src, cp.ReplyCache)
	if err != nil {
		return nil, err
	}
	replyCache, err := decodeReplyCache(data)
	if err != nil {
		return nil, cp.ReplyCache.Corrupt(err)
	}
	return replyCache, nil
}

// ReplyCache returns the reply cache as of s.
func (l Log) ReplyCache(ctx context.Context, s *State) (*ReplyCache, error) {
	replyCache, err := s.Checkpoint.ReadReplyCache(l.BlockStore.Urgent(ctx))
	if errors.Is(err, api.Code_CORRUPT) {
		// Forgetting is always safe. Without a reply cache nobody could commit again.
		replyCache = &ReplyCache{clients: map[ClientID]*client{}, floor: s.Checkpoint.Number}
	} else if err != nil {
		// A missing one is not forgotten: it may only be late, and its pack holds catalog blocks as well.
		return nil, fmt.Errorf("nobody can commit without the reply cache in %s: %w", l.BlockStore.Layout.Pack(s.Checkpoint.ReplyCache.Pack), err)
	}
	for _, c := range s.Since(s.Checkpoint.Number) {
		for _, o := range c.Outcomes {
			replyCache.Record(c, o)
		}
	}
	return replyCache, nil
}
