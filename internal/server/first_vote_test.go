package server_test

import (
	"context"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestAFirstVoteWaitsForAMemberIfTheStoresClockDisagrees(t *testing.T) {
	t.Parallel()
	const month = 30 * 24 * time.Hour
	c := servertest.Start(t, 3, func(_ int, cfg *server.NodeConfig) {
		cfg.StoreTime = func(context.Context) (time.Time, error) { return time.Now().Add(month), nil }
		var asked atomic.Int64
		cfg.Dial = server.Dialer(grpc.WithChainUnaryInterceptor(
			func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
				if path.Base(method) == "Time" && asked.Add(1) <= 2 { // Both of the others miss the first round.
					return context.DeadlineExceeded
				}
				return invoke(ctx, method, request, reply, conn, options...)
			}))
	})
	for i := range c.Addresses {
		c.Await(i, func(s *api.ServerStatus) bool {
			if behind := -time.Duration(s.GetClockAheadMs()) * time.Millisecond; behind > month/2 {
				t.Fatalf("server %d has agreed on a time that is %v ahead", i, behind)
			}
			return s.GetReady()
		})
	}
}
