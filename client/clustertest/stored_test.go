package clustertest

import (
	"context"
	"testing"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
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
