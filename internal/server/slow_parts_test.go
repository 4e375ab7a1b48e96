package server_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/frontend/health"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/peer"
	"github.com/coppicefs/coppice/internal/server/servertest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// repeatUntil calls step until it reports true.
func repeatUntil(t *testing.T, what string, step func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	defer cancel()
	for !step() {
		if !retry.Sleep(ctx, 10*time.Millisecond) {
			t.Fatal("still waiting until", what)
		}
	}
}

func statusSays(t *testing.T, c *servertest.Cluster, problem string) bool {
	t.Helper()
	findings := health.Survey(t.Context(), c.Config(c.Admin)).Findings
	return slices.ContainsFunc(findings, func(f health.Finding) bool { return strings.HasPrefix(f.Problem, problem) })
}

// distantStore takes a second more over a Put or a Head, while it is far.
type distantStore struct {
	objstore.Store
	far atomic.Bool
}

func (s *distantStore) travel(ctx context.Context) {
	if s.far.Load() {
		retry.Sleep(ctx, time.Second)
	}
}

func (s *distantStore) Put(ctx context.Context, key string, data []byte) error {
	s.travel(ctx)
	return s.Store.Put(ctx, key, data)
}

func (s *distantStore) Head(ctx context.Context, key string) (objstore.Object, error) {
	s.travel(ctx)
	return s.Store.Head(ctx, key)
}

func TestACommitterWithASlowPathToTheStoreGivesWay(t *testing.T) {
	t.Parallel()
	var stores [3]distantStore
	c := servertest.Start(t, 3, func(i int, cfg *server.NodeConfig) { stores[i].Store, cfg.Store = cfg.Store, &stores[i] })
	slow, writer, writes := c.Committer(), c.Client(), 0
	stores[slow].far.Store(true)
	repeatUntil(t, "it has given way", func() bool {
		writes++
		if _, err := writer.Mkdir(t.Context(), fmt.Sprint("/", writes), client.MkdirOptions{}); err != nil {
			t.Fatal(err)
		}
		return c.Committer() != slow
	})
	repeatUntil(t, "the status says why", func() bool {
		return statusSays(t, c, c.Addresses[slow]+" gave up the lead in the last few minutes: its path to the store")
	})
}

func TestClientsLeaveAServerWhoseCallsStallAndItGivesUpTheLead(t *testing.T) {
	var stalls [3]atomic.Bool
	c := servertest.Start(t, 3, func(i int, cfg *server.NodeConfig) {
		cfg.Dial = server.Dialer(grpc.WithUnaryInterceptor(func(
			ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, call grpc.UnaryInvoker, o ...grpc.CallOption,
		) error {
			if method == peer.Peer_Echo_FullMethodName && stalls[i].Load() && time.Now().UnixMilli()%1000 < 800 {
				retry.Sleep(ctx, 400*time.Millisecond)
			}
			return call(ctx, method, req, reply, conn, o...)
		}))
	})
	bad := c.Committer()
	config := c.Config(c.Admin)
	config.Servers = []string{c.Addresses[bad]}
	reader, err := client.Dial(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	stalls[bad].Store(true)
	repeatUntil(t, "its client has left, and another server commits", func() bool {
		if _, err := reader.Stat(t.Context(), "/"); err != nil {
			t.Fatal(err)
		}
		return c.Status(bad).GetCounters()["sessions"] == 0 && c.Committer() != bad
	})
	repeatUntil(t, "the status names it", func() bool { return statusSays(t, c, c.Addresses[bad]+" stutters") })
}

func TestBulkWorkIsPacedOnlyWhileOthersAreAtWork(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1)
	c.Await(0, (*api.ServerStatus).GetCommitting)
	loader, other, loads := c.Client(), c.Client(), 0
	load := func() {
		loads++
		tx := loader.Begin()
		for i := range 1000 {
			tx.Put(fmt.Sprint("/", loads, "/", i), nil, client.PutOptions{Parents: true})
		}
		if _, err := tx.Commit(t.Context()); err != nil {
			t.Fatal(err)
		}
		if _, err := loader.Stat(t.Context(), "/"); err != nil {
			t.Fatal(err)
		}
	}
	for range 4 {
		load()
	}
	if paced := c.Status(0).GetCounters()["transactions_paced"]; paced > 0 {
		t.Errorf("%d transactions of a lone client were paced", paced)
	}

	ctx, stop := context.WithCancel(t.Context())
	var reading sync.WaitGroup
	defer reading.Wait()
	defer stop()
	reading.Go(func() {
		for retry.Sleep(ctx, time.Millisecond) {
			_, _ = other.Stat(ctx, "/")
		}
	})
	repeatUntil(t, "a transaction and a page have been paced", func() bool {
		load()
		listed := 0
		for _, err := range loader.List(t.Context(), "/", client.ListOptions{Recursive: true}) {
			if err != nil {
				t.Fatal(err)
			}
			listed++
		}
		if listed != loads*1001 {
			t.Fatalf("%d entries were listed", listed)
		}
		counters := c.Status(0).GetCounters()
		return counters["transactions_paced"] > 0 && counters["pages_paced"] > 0
	})
}
