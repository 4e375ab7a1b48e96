package access

import (
	"context"
	"maps"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/lobby"
	"github.com/coppicefs/coppice/internal/base/retry"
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
	// CheckClock, if it is set, fails while the time is in doubt. No token is then denied as expired.
	CheckClock func() error

	keys *Keys
	tree Tree
	now  func() time.Time
	// Limits may be set before the first call.
	Limits Limits

	strangers *account
	currency  currency

	mu     sync.Mutex
	passes map[string]*Pass // by id
	round  uint64           // of Run
}

// NewGate returns a Gate for the tokens of a tree.
func NewGate(keys *Keys, tree Tree, now func() time.Time) *Gate {
	return &Gate{keys: keys, tree: tree, now: now, strangers: newAccount(strangers, Limits{}), passes: map[string]*Pass{}}
}

// ServerOptions put the gate before all of a server's services.
func (g *Gate) ServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{grpc.InTapHandle(g.tap), grpc.ChainUnaryInterceptor(g.unary), grpc.ChainStreamInterceptor(g.Stream)}
}

// tap turns a stranger, a token that has ended, or one that is at a limit, away on its
// headers. An interceptor alone would let it send 64 MiB for each call first.
func (g *Gate) tap(ctx context.Context, info *tap.Info) (context.Context, error) {
	hurried, cancel := context.WithCancel(ctx)
	cancel() // the whole connection waits for a tap, so what is not in memory is left to authorize
	p, denial := g.livePass(hurried, info.FullMethodName)
	if denial == errMayBeRenewed { // This wait is short, and holds up only the connection of a token that seems to have ended.
		denial = p.awaitLive(ctx, hurried)
	}
	if denial == errMayBeRenewed {
		return ctx, denial
	}
	if denial.GetCode() == api.Code_DENIED {
		g.note(p, denial)
		return ctx, status.Error(codes.PermissionDenied, denial.GetDetail())
	}
	call := new(callCount)
	if p == nil {
		go g.admitLater(ctx, info.FullMethodName, call, lobby.Expect(localAddress(ctx)))
	} else if refusal := call.begin(ctx, p, info.FullMethodName); refusal != nil {
		return ctx, refusal
	}
	return context.WithValue(ctx, callCountKey{}, call), nil
}

// admitLater looks up a genuine token that is not in memory. That cannot be left to the interceptor of a
// unary call, which runs once the whole message is here: the lobby takes no large message before the token is found.
func (g *Gate) admitLater(ctx context.Context, method string, call *callCount, decided func()) {
	const pause = 100 * time.Millisecond
	defer decided()
	p, err := g.livePass(ctx, method)
	for err.GetCode().Transient() && retry.Sleep(ctx, pause) { // The lobby's own time limit ends the call, if nothing else does.
		p, err = g.livePass(ctx, method)
	}
	if err == nil {
		_ = call.begin(ctx, p, method) // The interceptor answers with the refusal.
	}
}

// callCount counts one call of gRPC against its token, when the token is first known.
type callCount struct {
	once    sync.Once
	refusal *api.Error
}

type callCountKey struct{}

func (c *callCount) begin(ctx context.Context, p *Pass, method string) *api.Error {
	c.once.Do(func() { c.refusal = p.beginCall(ctx, method) })
	return c.refusal
}

// note counts a denial, against the strangers if there is no pass.
func (g *Gate) note(p *Pass, err *api.Error) {
	if p == nil {
		g.strangers.note(err)
		return
	}
	p.Note(err)
}

// enter authorizes a call, and counts it if the tap has not. A framed stream is its connection, and counts as that.
func (g *Gate) enter(ctx context.Context, method string, req any) (*Pass, *api.Error) {
	p, denial := g.authorize(ctx, method, req)
	call, overGRPC := ctx.Value(callCountKey{}).(*callCount)
	switch {
	case denial != nil:
		return nil, denial
	case p == uncheckedPass:
		return p, nil // Nobody could be charged for the connection, so it stays in the lobby.
	case overGRPC:
		return p, call.begin(ctx, p, method)
	}
	return p, p.admit(localAddress(ctx))
}

func (g *Gate) unary(ctx context.Context, req any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	p, denial := g.enter(ctx, info.FullMethod, req)
	if denial != nil {
		return nil, denial
	}
	answer, err := handle(context.WithValue(ctx, passKey{}, p), req)
	if err != nil {
		return nil, err
	}
	return outgoing(ctx, answer)
}

// Stream is the gate as an interceptor.
func (g *Gate) Stream(service any, s grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	ctx := s.Context()
	p, denial := g.enter(ctx, info.FullMethod, nil)
	if denial != nil {
		return denial
	}
	if betweenServers(info.FullMethod) {
		return handle(service, s)
	}
	guarded := &guardedStream{ServerStream: s, pass: p, method: info.FullMethod, last: &Incoming{ctx: ctx}}
	guarded.ctx = context.WithValue(ctx, passKey{}, p)
	defer guarded.last.release()
	return handle(service, guarded)
}

var keyHolderPass = &Pass{rights: rights{almighty("", keyHolder)}}

// uncheckedPass has no rights. It stands for a genuine token while the catalog cannot be read.
var uncheckedPass = new(Pass)

// identify returns the token whose secret the caller has, or the id keyHolder. It never waits.
func (g *Gate) identify(ctx context.Context, method string) (identity, *api.Error) {
	bearer := bearerOf(ctx)
	switch {
	case g.keys.fromServer(ctx, bearer):
		return identity{id: keyHolder}, nil
	case betweenServers(method):
		return identity{}, api.Errorf(api.Code_DENIED, "", "only a server with this cluster's keys may call that")
	case bearer == "":
		return identity{}, api.Errorf(api.Code_DENIED, "", "no token was given")
	}
	if who, genuine := g.keys.verify(bearer); genuine {
		return who, nil
	}
	return identity{}, errNoSuchToken
}

func (g *Gate) authorize(ctx context.Context, method string, req any) (*Pass, *api.Error) {
	if diagnostic(method) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, diagnosticTimeout)
		defer cancel()
	}
	p, err := g.livePass(ctx, method)
	if err == errMayBeRenewed {
		err = p.awaitLive(ctx, ctx)
	}
	switch {
	case err == nil && p != keyHolderPass:
		err = p.call(method, req)
	case err != nil && err.GetCode() != api.Code_DENIED && err != errMayBeRenewed && diagnostic(method):
		return uncheckedPass, nil
	}
	g.note(p, err)
	return p, err
}

// livePass returns the caller's Pass if there is one, even with an error.
func (g *Gate) livePass(ctx context.Context, method string) (*Pass, *api.Error) {
	who, err := g.identify(ctx, method)
	if err != nil {
		return nil, err
	}
	if who.id == keyHolder {
		return keyHolderPass, nil
	}
	p, err := g.pass(ctx, who.id)
	if err != nil {
		return nil, err
	}
	if p.token.GetKeyGeneration() != who.generation {
		return nil, errNoSuchToken // Whoever has an old key can derive such a secret.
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
	g.mu.Lock()
	defer g.mu.Unlock()
	if p := g.passes[id]; p != nil {
		return p, nil // A token must have one account.
	}
	if len(g.passes) >= maxPasses {
		maps.DeleteFunc(g.passes, func(_ string, p *Pass) bool { return p.account.connections.held.Load() == 0 })
	}
	p = &Pass{rights: rights{token}, gate: g, mask: g.keys.clientMask(token), account: newAccount(token.GetName(), g.Limits.of(token))}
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
