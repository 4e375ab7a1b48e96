package clustertest

import (
	"context"
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/maintenance/recovery"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A repeat may reach a recovered cluster, whose newest version lacks what the caller is waiting for.
func TestAWaitForTheNewestVersionNamesItsNumber(t *testing.T) {
	var named uint64
	config := servertest.Start(t, 1).Config("")
	config.DialOptions = append(config.DialOptions, grpc.WithChainUnaryInterceptor(func(
		ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, o ...grpc.CallOption,
	) error {
		if stored, isWait := req.(*api.Stored); isWait {
			named = stored.GetVersion()
		}
		return invoke(ctx, method, req, reply, conn, o...)
	}))
	c, err := client.Dial(t.Context(), config)
	ok(t, err)
	defer c.Close()
	written, err := c.Mkdir(t.Context(), "/d", client.MkdirOptions{})
	ok(t, err)
	stored, err := c.AwaitStored(t.Context(), 0)
	if err != nil || named < written || stored != named {
		t.Errorf("after version %d it asked for %d, and gave %d, %v", written, named, stored, err)
	}
}

// The caller's job may have written through another client, and no server has answered since.
func TestAWaitThatBeganBeforeARecoveryFails(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1), t.Context()
	ok(t, admin.Servers(cluster.Config("")).SetAck(ctx, cluster.Addresses[cluster.Committer()], api.AckReplicated))
	ok(t, second(cluster.Client().Mkdir(ctx, "/d", client.MkdirOptions{})))
	ok(t, second(cluster.Client().AwaitStored(ctx, 0)))
	cluster.Wipe(0)
	began := time.Now().Add(-5 * time.Second) // The servers' time may be off by a little.

	store := fakestoretest.Open(t, cluster.Store.Config)
	plan, err := recovery.Survey(ctx, recovery.Config{Store: store, Settle: time.Millisecond, AcceptLoss: true})
	ok(t, err)
	root, err := plan.Root(ctx, store)
	ok(t, err)
	root.Store = server.LocationOf(cluster.Store.Config)
	cluster.Restart(0)
	ok(t, server.InitAt(ctx, server.Dialer(), cluster.Addresses, root))

	c := cluster.Client()
	newest, err := c.Version(ctx)
	ok(t, err)
	if _, err := c.Internal().Conn.AwaitStored(ctx, newest, began); !errors.Is(err, client.ErrExpired) {
		t.Errorf("a wait from before the recovery got %v", err)
	}
	ok(t, second(c.AwaitStored(ctx, 0)))
}
