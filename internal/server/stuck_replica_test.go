package server_test

import (
	"context"
	"errors"
	"slices"
	"strings"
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

// hidingStore shows no object while it hides, and is otherwise well.
type hidingStore struct {
	objstore.Store
	hides *atomic.Bool
}

func (s hidingStore) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if s.hides.Load() {
		return nil, objstore.ErrMissing
	}
	return s.Store.Get(ctx, key, r)
}

// The follower is only one version behind, and yet refuses every linearizable read.
func TestTheStatusTellsOfAServerThatCannotReadTheNewestCommit(t *testing.T) {
	t.Parallel()
	var hides atomic.Bool
	c := servertest.Start(t, 1)
	c.Committer()
	follower := c.AddFollower()
	c.Kill(follower)
	c.Configure(follower, func(_ int, cfg *server.NodeConfig) {
		cfg.Store = hidingStore{cfg.Store, &hides}
		errCut := errors.New("packs do not get through")
		cfg.Dial = server.Dialer(
			grpc.WithUnaryInterceptor(func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
				if method == peer.Peer_Ask_FullMethodName {
					return errCut
				}
				return invoke(ctx, method, request, reply, conn, opts...)
			}),
			grpc.WithStreamInterceptor(func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, opts ...grpc.CallOption) (grpc.ClientStream, error) {
				if method == peer.Peer_Feed_FullMethodName {
					return nil, errCut
				}
				return open(ctx, desc, conn, method, opts...)
			}))
	})
	c.Restart(follower)
	c.Await(follower, (*api.ServerStatus).GetReady)
	await := func(what string, done func(health.Cluster) bool) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		for cluster := health.Survey(t.Context(), c.Config(c.Admin)); !done(cluster); cluster = health.Survey(t.Context(), c.Config(c.Admin)) {
			if !retry.Sleep(ctx, 100*time.Millisecond) {
				t.Fatalf("still waiting until %s; whole: %v; found %+v", what, cluster.Whole(), cluster.Findings)
			}
		}
	}
	hides.Store(true)
	if _, err := c.Client(0).Mkdir(t.Context(), "/results", client.MkdirOptions{}); err != nil {
		t.Fatal(err)
	}
	await("the follower is named", func(cluster health.Cluster) bool {
		return !cluster.Whole() && slices.ContainsFunc(cluster.Findings, func(f health.Finding) bool {
			return strings.HasPrefix(f.Problem, c.Addresses[follower]+" cannot read the newest commits")
		})
	})
	hides.Store(false)
	await("all is well again", health.Cluster.Whole)
}
