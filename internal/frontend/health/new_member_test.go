package health_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/frontend/health"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A member votes before it has loaded the tree, and the others take a while to tell of it.
func TestAMemberThatWasJustAddedIsAskedHowItIs(t *testing.T) {
	c := servertest.Start(t, 3, servertest.RealTick)
	operator, config := c.Client(), c.Config(c.Admin)
	config.Servers, config.Timeout = slices.Clone(config.Servers), time.Minute
	added := c.AddServer()
	if _, err := admin.Of(operator).AddMember(t.Context(), c.Addresses[added]); err != nil {
		t.Fatal(err)
	}
	// The others may have renewed their lists already.
	untold := func(ctx context.Context, method string, in, out any, conn *grpc.ClientConn, call grpc.UnaryInvoker, o ...grpc.CallOption) error {
		err := call(ctx, method, in, out, conn, o...)
		if status, ok := out.(*api.ServerStatus); ok {
			status.Servers = slices.DeleteFunc(status.Servers, func(address string) bool { return address == c.Addresses[added] })
		}
		return err
	}
	config.DialOptions = append(slices.Clone(config.DialOptions), grpc.WithChainUnaryInterceptor(untold))
	cluster := health.Survey(t.Context(), config)
	for cluster.Members < 4 {
		cluster = health.Survey(t.Context(), config)
	}
	if len(cluster.Servers) != 4 {
		t.Errorf("there are %d members, and %d servers were asked", cluster.Members, len(cluster.Servers))
	}
}
