package servertest

import (
	"context"
	"errors"
	"net"
	"sync"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/client"
)

// Line is the network of one client. To the servers, a client whose line is cut is like one that is paused or dead.
type Line struct {
	mu    sync.Mutex
	cut   bool
	conns []net.Conn
}

// ClientOnLine is Client, on a line of its own.
func (c *Cluster) ClientOnLine() (*client.Client, *Line) {
	line := new(Line)
	cfg := c.Config(c.Admin)
	cfg.DialOptions = []grpc.DialOption{grpc.WithContextDialer(line.dial)}
	cl, err := client.Dial(c.t.Context(), cfg)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { cl.Close() })
	return cl, line
}

func (l *Line) dial(ctx context.Context, address string) (net.Conn, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cut {
		return nil, errors.New("the line is cut")
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	l.conns = append(l.conns, conn)
	return conn, nil
}

// Cut breaks the client's connections, and refuses new ones.
func (l *Line) Cut() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cut = true
	for _, conn := range l.conns {
		conn.Close()
	}
	l.conns = nil
}

// Mend lets the client connect again.
func (l *Line) Mend() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cut = false
}
