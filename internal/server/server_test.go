package server_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// The two ways to checkpoint in a test: all the time, and not before it ends.
var (
	checkpointOften = checkpointEvery(20 * time.Millisecond)
	checkpointNever = checkpointEvery(time.Hour)
)

func checkpointEvery(d time.Duration) servertest.Option {
	return func(_ int, cfg *server.NodeConfig) { cfg.Commit.CheckpointEvery = d }
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// do commits operations in the notation of optest, and returns their version.
func do(t testing.TB, c *client.Client, format string, args ...any) uint64 {
	t.Helper()
	version, err := c.Apply(t.Context(), optest.Ops(format, args...)...)
	must(t, err)
	return version
}

func wantPaths(t *testing.T, v client.View, want ...string) {
	t.Helper()
	var got []string
	for info, err := range v.Walk(t.Context(), "/") {
		must(t, err)
		got = append(got, "/"+info.Name)
	}
	if !slices.Equal(got, want) {
		t.Errorf("the tree holds %v, want %v", got, want)
	}
}

// session speaks the protocol itself, with none of the SDK's checks and retries.
type session struct {
	t      testing.TB
	tree   api.TreeClient
	stream api.Tree_SessionClient
}

func dial(t testing.TB, address string) *session {
	conn, err := server.Dialer()(address)
	must(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	s := &session{t: t, tree: api.NewTreeClient(conn)}
	s.stream, err = s.tree.Session(t.Context(), grpc.WaitForReady(true)) // A stall can fail the first attempt to connect.
	must(t, err)
	return s
}

// ask sends requests in one frame, and returns their responses in the same order.
func (s *session) ask(requests ...*api.Request) []*api.Response {
	s.t.Helper()
	for i, req := range requests {
		req.Id = uint64(i)
	}
	must(s.t, s.stream.Send(&api.Requests{Requests: requests}))
	responses := make([]*api.Response, len(requests))
	for slices.Contains(responses, nil) {
		frame, err := s.stream.Recv()
		must(s.t, err)
		for _, r := range frame.GetResponses() {
			responses[r.GetId()] = r
		}
	}
	return responses
}

func writing(w *api.Write) *api.Request { return &api.Request{Request: &api.Request_Write{Write: w}} }

func (s *session) attempt(w *api.Write) *api.Outcome { return s.ask(writing(w))[0].GetOutcome() }

// write repeats w until it has an answer.
func (s *session) write(w *api.Write) *api.Outcome {
	for {
		if outcome := s.attempt(w); !outcome.GetError().GetCode().Transient() {
			return outcome
		}
	}
}

func TestEveryServerKilledAndEveryCacheLost(t *testing.T) {
	t.Parallel()
	cluster := servertest.StartOn(t, fakestore.Hostile(), 3, servertest.RealTick, checkpointEvery(100*time.Millisecond))
	c := cluster.Client()
	var want []string
	for i := range 20 {
		want = append(want, fmt.Sprintf("/%02d", i))
		do(t, c, "put %s %0100d", want[i], i)
	}
	for i := range 3 {
		cluster.Kill(i)
	}
	for i := range 3 {
		cluster.Restart(i)
	}
	cluster.Await(0, (*api.ServerStatus).GetReady) // the store shows the last commits only now
	c = cluster.Client(0)
	wantPaths(t, c.View, want...)
	for i, path := range want {
		if data, _, err := c.ReadFile(t.Context(), path); err != nil || string(data) != fmt.Sprintf("%0100d", i) {
			t.Errorf("%s holds %q: %v", path, data, err)
		}
	}
}

func TestWithoutAQuorum(t *testing.T) {
	t.Parallel()
	for _, survivor := range []string{"the committer", "a follower"} {
		t.Run(survivor, func(t *testing.T) {
			t.Parallel()
			cluster := servertest.Start(t, 3, servertest.RealTick, checkpointOften)
			old, newest := do(t, cluster.Client(), "put /old"), do(t, cluster.Client(), "put /new")
			left := cluster.Committer()
			if survivor == "a follower" {
				left = (left + 1) % 3
			}
			c, raw := cluster.Client(left), dial(t, cluster.Addresses[left])
			wantPaths(t, c.View, "/new", "/old")
			cluster.Kill((left + 1) % 3)
			cluster.Kill((left + 2) % 3)
			cluster.Await(left, func(s *api.ServerStatus) bool { return s.GetCommitter() == "" && !s.GetCommitting() })

			if got := raw.attempt(committest.Write("put /refused")); got.GetError().GetCode() != api.Code_UNAVAILABLE {
				t.Errorf("a write ended with {%v}", got)
			}
			if got := raw.ask(stating("/old"))[0]; !errors.Is(got.GetError(), api.Code_UNAVAILABLE) {
				t.Errorf("a linearizable read ended with {%v}", got)
			}
			wantPaths(t, c.At(old), "/old")
			wantPaths(t, c.At(newest), "/new", "/old")
			wantPaths(t, c.Lagging(), "/new", "/old")

			cluster.Restart((left + 1) % 3)
			cluster.Restart((left + 2) % 3)
			do(t, c, "put /then")
			wantPaths(t, c.View, "/new", "/old", "/then")
		})
	}
}

func TestAListingIsOneVersion(t *testing.T) {
	t.Parallel()
	const n = 2 * api.MaxOps
	c := servertest.Start(t, 1, checkpointOften).Client()
	tx := c.Begin()
	for i := range n {
		if tx.Put(fmt.Sprintf("/%06d", i), nil, client.PutOptions{}); tx.Len() == api.MaxOps {
			_, err := tx.Commit(t.Context())
			must(t, err)
			tx = c.Begin()
		}
	}
	listed, version := 0, uint64(0)
	for _, limit := range []uint64{n / 2, 0} { // the second call resumes the first
		view, options := c.View, client.ListOptions{Limit: limit}
		if version != 0 {
			view, options.After = c.At(version), fmt.Sprintf("%06d", listed-1)
		}
		for info, err := range view.List(t.Context(), "/", options) {
			if must(t, err); info.Name != fmt.Sprintf("%06d", listed) {
				t.Fatalf("entry %d is %s", listed, info.Name)
			}
			if listed, version = listed+1, info.Version; listed%2000 == 0 {
				do(t, c, "mv /%06d /z%d", n-listed/2000, listed)
			}
		}
	}
	if listed != n {
		t.Errorf("listed %d of %d", listed, n)
	}
}
