package s3api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/lobby"
)

// recheckEvery is how often the servers are asked about a token that has requests under way.
// A stalled body reaches no server, so nothing else would tell that its token has ended.
const recheckEvery = 2 * time.Second

// callers keeps each token to its share of the endpoint, and ends the requests of one that is revoked or has expired.
type callers struct {
	lifetime    context.Context
	keys        Keyring
	maxRequests int // of one token

	mu   sync.Mutex
	busy map[string]*caller // by access key
	kept map[string]int     // These count the connections that each token was the first to use.
}

// caller is a token with requests under way.
type caller struct {
	requests map[*io.Closer]bool // These are their connections.
	weight   int                 // This is what they count for together.
	recheck  *time.Timer
	ended    bool // The last check found that its token has ended.
}

func newCallers(lifetime context.Context, config Config) *callers {
	return &callers{
		lifetime: lifetime, keys: config.Keys, maxRequests: cmp.Or(config.TokenRequests, DefaultTokenRequests),
		busy: map[string]*caller{}, kept: map[string]int{},
	}
}

// enter counts a request as so many, until leave is called. A token's only request may have any weight.
func (cs *callers) enter(accessKey string, conn io.Closer, weight int) (leave func(), err error) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c := cs.busy[accessKey]
	if c == nil {
		c = &caller{requests: map[*io.Closer]bool{}}
		c.recheck = time.AfterFunc(recheckEvery, func() { cs.check(accessKey, c) })
		cs.busy[accessKey] = c
	}
	if c.weight > 0 && c.weight+weight > cs.maxRequests {
		return nil, slowDown(fmt.Sprintf("This token is at its limit of %d requests under way (--token-requests).", cs.maxRequests))
	}
	c.requests[&conn] = true
	c.weight += weight
	return func() {
		cs.mu.Lock()
		defer cs.mu.Unlock()
		delete(c.requests, &conn)
		c.weight -= weight
		if len(c.requests) == 0 && cs.busy[accessKey] == c {
			c.recheck.Stop()
			delete(cs.busy, accessKey)
		}
	}, nil
}

// keep admits a connection from the lobby, and reports whether it may stay open after its request.
// A token may keep as many as it may have requests, so idle ones cannot fill the endpoint.
func (cs *callers) keep(accessKey string, local net.Addr) bool {
	lobby.AdmitFor(local, func(io.Closer) lobby.Owner {
		cs.mu.Lock()
		defer cs.mu.Unlock()
		if cs.kept[accessKey] >= cs.maxRequests {
			return nil
		}
		cs.kept[accessKey]++
		return keeper{cs, accessKey}
	})
	lobby.Admit(local)
	return lobby.OwnerOf(local) != nil
}

// keeper is the token that a connection counts against.
type keeper struct {
	callers   *callers
	accessKey string
}

func (k keeper) Closed() {
	cs := k.callers
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.kept[k.accessKey]--
	if cs.kept[k.accessKey] == 0 {
		delete(cs.kept, k.accessKey)
	}
}

// check closes the connections of a caller whose token has ended.
func (cs *callers) check(accessKey string, c *caller) {
	ended := errors.Is(cs.askServers(accessKey), client.ErrDenied)
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if len(c.requests) == 0 {
		return
	}
	c.recheck.Reset(recheckEvery)
	if !c.ended { // A request that is not stalled gets one more period, in which to be denied properly.
		c.ended = ended
		return
	}
	for conn := range c.requests {
		go (*conn).Close() // Under TLS it waits for a peer that does not read.
	}
}

func (cs *callers) askServers(accessKey string) error {
	const timeout = time.Minute
	ctx, cancel := context.WithTimeout(cs.lifetime, timeout)
	defer cancel()
	tree, release, err := cs.keys.Client(ctx, accessKey)
	if err != nil {
		return err
	}
	defer release()
	_, err = tree.Whoami(ctx)
	return err
}
