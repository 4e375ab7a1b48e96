package s3api

import (
	"context"
	"strings"
	"sync"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// maxIdleTokens bounds the secrets and connections that are kept for callers with no request under way.
const maxIdleTokens = 1024

// Tokens is the Keyring of a cluster: an access key is a token's id. Each
// caller gets a connection with its own token, so the servers check its rights,
// and refuse it once it is revoked. A secret never changes, so it may be kept.
//
// The endpoint's own token serves only to learn secrets, which takes the admin
// right on "/". With any other token, the endpoint serves that token alone.
type Tokens struct {
	config client.Config
	own    *client.Client
	limit  int

	mu      sync.Mutex
	holders map[string]*holder
}

type holder struct {
	secret string
	users  int // guarded by Tokens.mu

	dial   sync.Mutex
	client *client.Client
}

// NewTokens takes a client that was dialled with the config.
func NewTokens(config client.Config, own *client.Client) *Tokens {
	return &Tokens{config: config, own: own, limit: maxIdleTokens, holders: map[string]*holder{}}
}

// Secret implements Keyring.
func (t *Tokens) Secret(ctx context.Context, id string) (string, error) {
	if ownID, secret, _ := strings.Cut(t.config.Token, ":"); id == ownID && secret != "" {
		return secret, nil
	}
	t.mu.Lock()
	h := t.holders[id]
	t.mu.Unlock()
	if h != nil {
		return h.secret, nil
	}
	if t.config.TokenFile != "" { // The endpoint's own token may have been changed.
		file, _ := conn.OpenTokenFile(t.config.TokenFile) // If that fails, it has no token.
		if ownID, secret, _ := strings.Cut(file.Token(), ":"); id == ownID && secret != "" {
			return secret, nil
		}
	}
	credential, err := admin.Of(t.own).RevealToken(ctx, id)
	return credential.GetSecret(), err
}

// Client implements Keyring.
func (t *Tokens) Client(ctx context.Context, id string) (*client.Client, func(), error) {
	secret, err := t.Secret(ctx, id)
	if err != nil {
		return nil, nil, err
	}
	h := t.hold(id, secret)
	h.dial.Lock()
	if h.client == nil {
		config := t.config
		config.Servers = t.own.Internal().Conn.ServersToDial() // The members may have been replaced since the start.
		config.Token = id + ":" + secret
		h.client, err = client.Dial(ctx, config)
	}
	c := h.client
	h.dial.Unlock()
	if err != nil {
		t.release(h)
		return nil, nil, err
	}
	return c, func() { t.release(h) }, nil
}

func (t *Tokens) hold(id, secret string) *holder {
	t.mu.Lock()
	defer t.mu.Unlock()
	h := t.holders[id]
	if h == nil {
		t.shrink(t.limit - 1)
		h = &holder{secret: secret}
		t.holders[id] = h
	}
	h.users++
	return h
}

func (t *Tokens) release(h *holder) {
	t.mu.Lock()
	defer t.mu.Unlock()
	h.users--
}

// shrink forgets idle holders, at random, until only so many are left.
func (t *Tokens) shrink(to int) {
	for id, h := range t.holders {
		if len(t.holders) <= to {
			return
		}
		if h.users > 0 {
			continue
		}
		if delete(t.holders, id); h.client != nil {
			_ = h.client.Close() // never fails
		}
	}
}

// Close ends the connections that no request is using.
func (t *Tokens) Close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.shrink(0)
}
