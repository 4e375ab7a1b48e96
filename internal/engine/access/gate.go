package access

import (
	"context"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/lobby"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

const (
	maxPasses = 1 << 16
	// diagnosticTimeout is how long a diagnostic call waits for the catalog.
	diagnosticTimeout = 250 * time.Millisecond
	// keyHolder is the name of whoever calls with the servers' own key. No token can have it.
	keyHolder = "the key holder"
)

// Tree is where a Gate finds the tokens.
type Tree interface {
	// Current returns the newest state here, which every answer so far is from or
	// older than. It is nil until there is one, and never again.
	Current() *commitlog.State
	// Latest returns a state that holds every acknowledged write.
	Latest(context.Context) (*commitlog.State, error)
	Catalog(context.Context, *commitlog.State) catalog.Catalog
}

// Gate authorizes the calls of one gRPC server.
type Gate struct {
	keys *Keys
	tree Tree
	now  func() time.Time

	mu     sync.Mutex
	passes map[string]*Pass // by id
}

// NewGate returns a Gate for the tokens of a tree.
func NewGate(keys *Keys, tree Tree, now func() time.Time) *Gate {
	return &Gate{keys: keys, tree: tree, now: now, passes: map[string]*Pass{}}
}

// ServerOptions put the gate before all of a server's services.
func (g *Gate) ServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{grpc.InTapHandle(g.tap), grpc.ChainUnaryInterceptor(g.unary), grpc.ChainStreamInterceptor(g.Stream)}
}

// tap turns a stranger, or a token that has ended, away on its headers. An
// interceptor alone would let it send 64 MiB for each call first.
func (g *Gate) tap(ctx context.Context, info *tap.Info) (context.Context, error) {
	id, denial := g.identify(ctx, info.FullMethodName)
	if denial == nil && id != keyHolder {
		hurried, cancel := context.WithCancel(ctx)
		cancel() // the whole connection waits for a tap, so what is not in memory is left to authorize
		_, denial = g.livePass(hurried, id)
	}
	if denial.GetCode() == api.Code_DENIED {
		return ctx, status.Error(codes.PermissionDenied, denial.GetDetail())
	}
	admit(ctx)
	return ctx, nil
}

// admit lets the connection of a call out of the lobby.
func admit(ctx context.Context) {
	if p, ok := peer.FromContext(ctx); ok {
		lobby.Admit(p.LocalAddr)
	}
}

func (g *Gate) unary(ctx context.Context, req any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	p, denial := g.authorize(ctx, info.FullMethod, req)
	if denial != nil {
		return nil, denial
	}
	return handle(context.WithValue(ctx, passKey{}, p), req)
}

// Stream is the gate as an interceptor.
func (g *Gate) Stream(service any, s grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	p, denial := g.authorize(s.Context(), info.FullMethod, nil)
	if denial != nil {
		return denial
	}
	admit(s.Context()) // a framed stream has passed no tap
	if betweenServers(info.FullMethod) {
		return handle(service, s)
	}
	return handle(service, &guardedStream{s, context.WithValue(s.Context(), passKey{}, p), p, info.FullMethod})
}

var keyHolderPass = &Pass{rights: rights{almighty("", keyHolder)}}

// identify returns the id of the token whose secret the caller has, or keyHolder. It never waits.
func (g *Gate) identify(ctx context.Context, method string) (string, *api.Error) {
	bearer := bearerOf(ctx)
	switch {
	case g.keys.fromServer(ctx, bearer):
		return keyHolder, nil
	case betweenServers(method):
		return "", api.Errorf(api.Code_DENIED, "", "only a server with this cluster's keys may call that")
	case bearer == "":
		return "", api.Errorf(api.Code_DENIED, "", "no token was given")
	}
	if id, genuine := g.keys.verify(bearer); genuine {
		return id, nil
	}
	return "", errNoSuchToken
}

func (g *Gate) authorize(ctx context.Context, method string, req any) (*Pass, *api.Error) {
	id, err := g.identify(ctx, method)
	switch {
	case err != nil:
		return nil, err
	case id == keyHolder:
		return keyHolderPass, nil
	case diagnostic(method):
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, diagnosticTimeout)
		defer cancel()
	}
	p, err := g.livePass(ctx, id)
	switch {
	case err == nil:
		return p, p.call(method, req)
	case err.GetCode() != api.Code_DENIED && diagnostic(method):
		return new(Pass), nil // the token is genuine, and nothing here can say more
	}
	return nil, err
}

func (g *Gate) livePass(ctx context.Context, id string) (*Pass, *api.Error) {
	p, err := g.pass(ctx, id)
	if err != nil {
		return nil, err
	}
	return p, p.live(ctx)
}

var errNoSuchToken = api.Errorf(api.Code_DENIED, "", "that is not a token of this tree")

func bearerOf(ctx context.Context) string {
	if values := metadata.ValueFromIncomingContext(ctx, "authorization"); len(values) == 1 {
		return strings.TrimPrefix(values[0], "Bearer ")
	}
	return ""
}

// pass returns the Pass for an id whose secret has been verified.
func (g *Gate) pass(ctx context.Context, id string) (*Pass, *api.Error) {
	g.mu.Lock()
	p := g.passes[id]
	g.mu.Unlock()
	if p != nil {
		return p, nil
	}
	token, err := g.find(ctx, api.TokenName(id))
	switch {
	case err != nil:
		return nil, unreadable(err)
	case token.GetId() != id:
		return nil, errNoSuchToken
	}
	p = &Pass{rights: rights{token}, gate: g, mask: g.keys.clientMask(id)}
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.passes) >= maxPasses {
		clear(g.passes)
	}
	g.passes[id] = p
	return p, nil
}

// find needs a quorum only for a token that may be newer than what this server has.
func (g *Gate) find(ctx context.Context, name string) (*api.Token, error) {
	state := g.tree.Current()
	if state == nil {
		return nil, api.Errorf(api.Code_UNAVAILABLE, "", "this server has not loaded the tree yet")
	}
	token, err := g.keys.Find(g.tree.Catalog(ctx, state), name)
	if token != nil || err != nil {
		return token, err
	}
	if state, err = g.tree.Latest(ctx); err != nil {
		return nil, err
	}
	return g.keys.Find(g.tree.Catalog(ctx, state), name)
}

// unreadable keeps a failure to read the catalog from being taken for an answer to the request.
func unreadable(err error) *api.Error {
	e := api.AsError(err)
	if e.GetCode() == api.Code_DENIED || e.GetCode() == api.Code_CORRUPT {
		return e
	}
	return api.Errorf(api.Code_UNAVAILABLE, "", "checking the token: %s", e.GetDetail())
}
