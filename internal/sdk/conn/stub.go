package conn

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"

	"github.com/coppicefs/coppice/api"
)

// Stub is what another process needs to void the write of a Ticket. It holds no secret.
type Stub struct {
	Client   []byte `json:"client"`
	Sequence uint64 `json:"sequence"`
	Since    uint64 `json:"since"` // The write was first sent after this version.
	Token    string `json:"token"` // This is a digest of the token that sent it.
}

func tokenDigest(token string) string {
	sum := sha256.Sum256([]byte("stub " + token))
	return hex.EncodeToString(sum[:8])
}

// Stub returns nil unless the write is in doubt.
func (t *Ticket) Stub() *Stub {
	if t == nil || t.inDoubt == nil {
		return nil
	}
	m := t.inDoubt
	return &Stub{Client: m.Client, Sequence: m.Sequence, Since: m.Since, Token: tokenDigest(t.token)}
}

// NewTicket returns a Ticket that has a Stub before it is used, as if its write had been sent already.
func (c *Conn) NewTicket(ctx context.Context) (*Ticket, error) {
	t := &Ticket{inDoubt: &api.Write{Client: make([]byte, api.ClientSize), Sequence: 1, Awaited: 1}}
	_, _ = rand.Read(t.inDoubt.Client) // It never fails.
	return t, c.link.retry(ctx, func(ctx context.Context, s *session) (failure *api.Error) {
		t.token = s.token
		t.inDoubt.Since, failure = s.freshVersion(ctx)
		return failure
	})
}

// Void reports whether it has made sure that a write will never be applied, unless it has been.
// The write of another token cannot be stopped, but servers refuse it once it is older than the outcomes they remember.
func (c *Conn) Void(ctx context.Context, stub Stub) (bool, error) {
	t, err := c.NewTicket(ctx)
	if err != nil {
		return false, err
	}
	m, own := t.inDoubt, tokenDigest(t.token) == stub.Token
	m.Since = stub.Since
	if own {
		m.Client, m.Sequence, m.Awaited = stub.Client, stub.Sequence, stub.Sequence
	}
	outcome, err := c.send(ctx, nil, Request{Ops: api.RefusedOps(), Ticket: t})
	switch {
	case t.Forgotten():
		return true, nil
	case outcome != nil:
		return own, nil
	}
	return false, err
}
