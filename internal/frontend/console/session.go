package console

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

const (
	homes           = "/s/"
	sessionLifetime = 12 * time.Hour
	maxSessions     = 1024
	// maxPerToken keeps one token from pushing everybody else out.
	maxPerToken = 16
	// maxVisits bounds the requests that one token has under way, in all its sessions.
	maxVisits = 32
)

// session is one signed-in browser. It lives in one server's memory.
type session struct {
	id, proof string // the cookie's value, and what every form must carry
	home      string // the path that its pages are under
	config    client.Config
	expiry    *time.Timer
	notice    atomic.Pointer[notice]  // for the next page
	refusal   atomic.Pointer[refusal] // This is the last change that a guard has stopped.
	grants    atomic.Pointer[rights]  // This is set with the client. A token's rights never change.

	mu     sync.Mutex
	client *client.Client // nil until a page needs one: the cluster's health is shown without
	ended  bool
}

func same(a, b string) bool { return subtle.ConstantTimeCompare([]byte(a), []byte(b)) == 1 }

func (s *session) proves(proof string) bool { return same(s.proof, proof) }

func (s *session) rights() rights {
	if known := s.grants.Load(); known != nil {
		return *known
	}
	return allRights
}

func (s *session) connect(ctx context.Context) (*client.Client, error) {
	s.mu.Lock()
	c := s.client
	s.mu.Unlock()
	if c != nil {
		return c, nil
	}
	c, err := client.Dial(ctx, s.config)
	if err != nil {
		return nil, err
	}
	if s.config.Token != "" {
		token, err := c.Whoami(ctx)
		if err != nil {
			_ = c.Close()
			return nil, err
		}
		s.grants.Store(new(rights(token.GetGrants())))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.ended:
		_ = c.Close()
		return nil, api.Errorf(client.ErrDenied, "", "the session has ended")
	case s.client != nil:
		_ = c.Close()
	default:
		s.client = c
	}
	return s.client, nil
}

func (s *session) close() {
	s.expiry.Stop()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ended = true; s.client != nil {
		_ = s.client.Close()
	}
}

// sessions are few enough to search one by one.
type sessions struct {
	mu     sync.Mutex
	all    []*session     // the oldest first
	visits map[string]int // These are counted by token, since they can outlast their session.
}

// enter counts a request of a token until leave is called.
func (t *sessions) enter(token string) (leave func(), err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.visits[token] >= maxVisits {
		return nil, api.Errorf(client.ErrOverloaded, "", "this token has %d pages and downloads under way already", maxVisits)
	}
	if t.visits == nil {
		t.visits = map[string]int{}
	}
	t.visits[token]++
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.visits[token]--
		if t.visits[token] == 0 {
			delete(t.visits, token)
		}
	}, nil
}

func (t *sessions) begin(config client.Config) *session {
	s := &session{id: rand.Text(), proof: rand.Text(), home: homes + rand.Text() + "/", config: config}
	t.mu.Lock()
	defer t.mu.Unlock()
	s.expiry = time.AfterFunc(sessionLifetime, func() { t.end(s) })
	own := slices.DeleteFunc(slices.Clone(t.all), func(o *session) bool { return !same(o.config.Token, config.Token) })
	if len(own) >= maxPerToken {
		t.drop(own[0])
	} else if len(t.all) >= maxSessions {
		t.drop(t.all[0])
	}
	t.all = append(t.all, s)
	return s
}

func (t *sessions) find(id string) *session {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := slices.IndexFunc(t.all, func(s *session) bool { return same(s.id, id) }); i >= 0 {
		return t.all[i]
	}
	return nil
}

func (t *sessions) end(s *session) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.drop(s)
}

func (t *sessions) endAll() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.all) > 0 {
		t.drop(t.all[0])
	}
}

func (t *sessions) drop(s *session) {
	if i := slices.Index(t.all, s); i >= 0 {
		t.all = slices.Delete(t.all, i, i+1)
		s.close()
	}
}
