package clustertest

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// firstServersLinks are the connections between the first server and the others.
type firstServersLinks struct {
	mu    sync.Mutex
	first string
	open  []net.Conn
	cut   bool
}

func (l *firstServersLinks) option(i int, cfg *server.NodeConfig) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.first = cfg.Peers[0]
	cfg.Dial = server.Dialer(grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		l.mu.Lock()
		defer l.mu.Unlock()
		if err != nil || (i == 0) == (address == l.first) {
			return conn, err
		}
		if l.cut {
			return nil, errors.Join(errors.New("the link is cut"), conn.Close())
		}
		l.open = append(l.open, conn)
		return conn, nil
	}))
}

func (l *firstServersLinks) sever() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cut = true
	for _, conn := range l.open {
		conn.Close()
	}
}

// Each call is over before it alone would give the server up. The client must move on all the same.
func TestAClientWithShortDeadlinesLeavesAServerThatIsCutOff(t *testing.T) {
	t.Parallel()
	var links firstServersLinks
	cluster := servertest.Start(t, 3, servertest.RealTick, links.option)
	config := cluster.Config("")
	config.InOrder = true
	impatient, err := client.Dial(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer impatient.Close()
	if _, err := impatient.Mkdir(t.Context(), "/before", client.MkdirOptions{}); err != nil {
		t.Fatal(err)
	}

	links.sever()
	if _, err := cluster.Client(1, 2).Mkdir(t.Context(), "/after", client.MkdirOptions{}); err != nil {
		t.Fatal(err)
	}

	calls := 0
	for end := time.Now().Add(40 * time.Second); time.Now().Before(end); calls++ {
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		_, _ = impatient.Lagging().Stat(ctx, "/before") // The server still answers this, which must not redeem it.
		_, err = impatient.Stat(ctx, "/after")
		cancel()
		if err == nil {
			return
		}
	}
	t.Fatalf("two servers of three are well, yet %d calls in a row have failed, the last with: %v", calls, err)
}
