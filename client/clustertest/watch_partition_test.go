package clustertest

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// serverNetwork can cut the first server off from the others. Clients still reach all of them.
type serverNetwork struct {
	mu    sync.Mutex
	cut   bool
	conns []net.Conn
}

func (n *serverNetwork) use(i int, cfg *server.NodeConfig) {
	first := cfg.Peers[0]
	cfg.Dial = server.Dialer(grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		crosses := (i == 0) != (address == first)
		n.mu.Lock()
		defer n.mu.Unlock()
		if crosses && n.cut {
			return nil, errors.New("no route")
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if crosses && err == nil {
			n.conns = append(n.conns, conn)
		}
		return conn, err
	}))
}

func (n *serverNetwork) isolateFirst() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cut = true
	for _, conn := range n.conns {
		conn.Close()
	}
}

func TestAWatchLeavesAServerThatIsCutOffFromTheOthers(t *testing.T) {
	known.Bug(t)
	t.Parallel()
	var network serverNetwork
	cluster := servertest.Start(t, 3, servertest.RealTick, network.use)
	watcher := dialWith(t, cluster, func(c *client.Config) { c.InOrder = true })
	writer := cluster.Client(1, 2)

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var version uint64
	for page, err := range watcher.WatchPages(ctx, "/", 0) {
		if err != nil {
			t.Fatalf("the majority committed version %d a minute ago, and the watch has told nothing of it: %v", version, err)
		}
		if version == 0 {
			network.isolateFirst()
			cluster.Await(0, func(s *api.ServerStatus) bool { return s.GetCommitter() == "" })
			version = put(t, writer, "/f")
			defer time.AfterFunc(time.Minute, stop).Stop()
		}
		if len(page.GetEvents()) > 0 {
			return
		}
	}
}
