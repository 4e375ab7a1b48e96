package client_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/test/bufconn"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// A stage is a set of servers that answer as a test tells them to, on a
// network in memory. It is for what real servers cannot be made to do on cue.
type stage struct {
	t       testing.TB
	servers map[string]*actor
	names   []string
	spared  []string
	history time.Duration

	// answer returns nil for no answer. It is called for one request at a time.
	answer   func(*actor, *api.Request) *api.Response
	list     func(*actor, *api.ListRequest, api.Tree_ListServer) error
	diff     func(*actor, *api.DiffRequest, api.Tree_DiffServer) error
	watch    func(*actor, *api.WatchRequest, api.Tree_WatchServer) error
	trash    func(*api.ListTrashRequest, api.Tree_ListTrashServer) error
	versions func(api.Tree_ListVersionsServer) error

	mu      sync.Mutex
	version uint64 // in every frame
	pace    time.Duration
	writes  []*api.Write
	frames  int
}

type actor struct {
	api.UnimplementedTreeServer
	*stage
	name     string
	listener *bufconn.Listener
	server   *grpc.Server

	frozen   bool // it reads, and says nothing
	draining bool
	identity string // This is its tree's.
	denies   string // It turns away a client with this token.
	sessions int

	toldHistory time.Duration
}

func newStage(t testing.TB, names ...string) *stage {
	s := &stage{t: t, servers: map[string]*actor{}, names: names, version: 10}
	// This is a real server's policy. Under gRPC's default, a client's pings cost it the connection, and a request may then come twice.
	pings := grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 5 * time.Second, PermitWithoutStream: true})
	for _, name := range names {
		a := &actor{stage: s, name: name, listener: bufconn.Listen(1 << 20), server: grpc.NewServer(pings)}
		api.RegisterTreeServer(a.server, a)
		go func() { _ = a.server.Serve(a.listener) }()
		t.Cleanup(a.server.Stop)
		s.servers[name] = a
	}
	return s
}

func (s *stage) config() client.Config {
	dial := func(ctx context.Context, name string) (net.Conn, error) {
		return s.servers[name].listener.DialContext(ctx)
	}
	return client.Config{Servers: s.names, InOrder: true, DialOptions: []grpc.DialOption{grpc.WithContextDialer(dial)}}
}

func (s *stage) dial(adjust ...func(*client.Config)) *client.Client {
	config := s.config()
	for _, f := range adjust {
		f(&config)
	}
	c, err := client.Dial(s.t.Context(), config)
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { _ = c.Close() })
	return c
}

func (s *stage) locked(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *stage) received() (writes []*api.Write) {
	s.locked(func() { writes = s.writes })
	return writes
}

// inTurn answers with each response once, and from then on with the last.
func (s *stage) inTurn(responses ...*api.Response) {
	s.answer = func(*actor, *api.Request) *api.Response {
		response := responses[0]
		if len(responses) > 1 {
			responses = responses[1:]
		}
		return response
	}
}

func (a *actor) Session(stream api.Tree_SessionServer) error {
	var denied bool
	a.locked(func() {
		a.sessions++
		denied = slices.Contains(metadata.ValueFromIncomingContext(stream.Context(), "authorization"), "Bearer "+a.denies)
	})
	if denied {
		return api.Errorf(api.Code_DENIED, "", "that token has ended")
	}
	for in, first := (&api.Requests{}), true; ; first = false {
		if out := a.respond(in, first); out != nil {
			if err := stream.Send(out); err != nil {
				return err
			}
		}
		var err error
		if in, err = stream.Recv(); err != nil {
			return err
		}
	}
}

func (a *actor) respond(in *api.Requests, first bool) *api.Responses {
	a.mu.Lock()
	defer a.mu.Unlock()
	out := &api.Responses{PaceMs: uint32(a.pace.Milliseconds())}
	for _, request := range in.Requests {
		if w := request.GetWrite(); w != nil {
			a.writes = append(a.writes, w)
		}
		if response := a.answer(a, request); response != nil {
			out.Responses = append(out.Responses, &api.Response{Id: request.Id, Response: response.Response})
		}
	}
	a.frames++
	if out.Version = a.version; first || a.draining || a.toldHistory != a.history {
		a.toldHistory = a.history
		out.Hello = &api.Hello{Servers: a.names, Spared: a.spared, Draining: a.draining, HistoryMs: uint64(a.history.Milliseconds())}
		if a.identity != ofFormat5 {
			out.Hello.Tree, out.Hello.Identity = "t", a.identity
		}
	}
	if a.frozen || len(in.Requests) > 0 && len(out.Responses) == 0 {
		return nil
	}
	return out
}

func (a *actor) List(r *api.ListRequest, s api.Tree_ListServer) error    { return a.list(a, r, s) }
func (a *actor) Diff(r *api.DiffRequest, s api.Tree_DiffServer) error    { return a.diff(a, r, s) }
func (a *actor) Watch(r *api.WatchRequest, s api.Tree_WatchServer) error { return a.watch(a, r, s) }

func (a *actor) ListVersions(_ *api.ListVersionsRequest, s api.Tree_ListVersionsServer) error {
	return a.stage.versions(s)
}

func (a *actor) ListTrash(req *api.ListTrashRequest, s api.Tree_ListTrashServer) error {
	return a.trash(req, s)
}

func outcome(version uint64, code api.Code) *api.Response {
	o := &api.Outcome{Version: version}
	if code != api.Code_OK {
		o.Error = &api.Error{Code: code}
	}
	return &api.Response{Response: &api.Response_Outcome{Outcome: o}}
}

func applied(version uint64) *api.Response { return outcome(version, api.Code_OK) }
func failed(code api.Code) *api.Response   { return outcome(0, code) }

func stale() *api.Response {
	response := failed(api.Code_UNKNOWN)
	response.GetOutcome().Stale = true
	return response
}

func found(version uint64) *api.Response {
	stats := &api.Stats{Version: version, Found: []*api.Found{{Entry: &api.Entry{Kind: api.Kind_FILE}}}}
	return &api.Response{Response: &api.Response_Stats{Stats: stats}}
}

func within(t testing.TB, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

func mkdir(ctx context.Context, c *client.Client) (uint64, error) {
	return c.Mkdir(ctx, "/d", client.MkdirOptions{})
}

// wantCode demands that err matches one code, and no other.
func wantCode(t testing.TB, err error, want api.Code) {
	t.Helper()
	if api.CodeOf(err) != want {
		t.Fatalf("got %v, want %v", err, want)
	}
	for number := range api.Code_name {
		if code := api.Code(number); err != nil && errors.Is(err, code) != (code == want) {
			t.Fatalf("errors.Is(%v, %v) is wrong", err, code)
		}
	}
}

func ok(t testing.TB, err error) {
	t.Helper()
	wantCode(t, err, api.Code_OK)
}

// ofFormat5 is the identity of an actor that does not name its tree.
const ofFormat5 = "none"
