package server_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/internal/frontend/health"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// The first server reaches both others, and sees nothing amiss. But without it they could elect nobody.
func TestAClusterIsNotWholeWhileTwoMembersCannotReachEachOther(t *testing.T) {
	t.Parallel()
	var cut atomic.Bool
	c := servertest.Start(t, 3, func(i int, cfg *server.NodeConfig) {
		cfg.Dial = server.Dialer(grpc.WithUnaryInterceptor(
			func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
				if cut.Load() && i > 0 && strings.HasSuffix(conn.Target(), "/"+cfg.Peers[3-i]) {
					return errors.New("there is no route")
				}
				return invoke(ctx, method, request, reply, conn, opts...)
			}))
	})
	c.Committer()
	cut.Store(true)
	config := c.Config(c.Admin)
	config.Timeout = time.Hour
	for range 30 {
		if cluster := health.Survey(t.Context(), config); cluster.Whole() || len(cluster.Findings) == 0 {
			t.Fatalf("whole: %v; found %+v", cluster.Whole(), cluster.Findings)
		}
	}
}
