package sim

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/register"
)

// clientHost is the address of the clients that race.
const clientHost = "clients"

// connect returns a client that tries these servers in order, and no others.
func (w *world) connect(ctx context.Context, servers ...string) (*client.Client, error) {
	return w.connectFrom(ctx, clientHost, 0, servers...)
}

// connectFrom is connect for a client with an address of its own, which waits no longer than timeout for each answer.
func (w *world) connectFrom(ctx context.Context, host string, timeout time.Duration, servers ...string) (*client.Client, error) {
	detour := &detour{dial: w.network.Start(host).Dial, conns: map[*grpc.ClientConn]register.Conn{}}
	return client.Dial(ctx, client.Config{
		Servers: servers, InOrder: true, NoDiscovery: true, Timeout: timeout,
		DialOptions: []grpc.DialOption{grpc.WithUnaryInterceptor(detour.invoke), grpc.WithStreamInterceptor(detour.newStream)},
		HTTPClient:  &http.Client{Transport: storeTransport{writeOnce{w.store, w}}},
	})
}

// connectAll returns a client for each machine, which prefers it to the others.
func (w *world) connectAll(ctx context.Context) (connections []*client.Client, err error) {
	all := w.addresses()
	for i, m := range w.machines {
		for !m.running().ready(ctx) && ctx.Err() == nil { // or all would stay with the first that is
			retry.Sleep(ctx, 20*ms)
		}
		c, err := w.connect(ctx, slices.Concat(all[i:], all[:i])...)
		if err != nil {
			return connections, err
		}
		connections = append(connections, c)
	}
	return connections, nil
}

func (p *process) ready(ctx context.Context) bool {
	status, _ := p.server.Status(ctx, nil)
	return status.GetReady()
}

func closeAll(connections []*client.Client) {
	for _, c := range connections {
		c.Close()
	}
}

// detour takes the SDK's calls onto the simulated network. Since it never lets one
// through, gRPC's own connection stays idle until it is closed.
type detour struct {
	dial  register.Dial
	mu    sync.Mutex
	conns map[*grpc.ClientConn]register.Conn
}

func (d *detour) conn(cc *grpc.ClientConn) register.Conn {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.conns[cc] == nil {
		conn, _ := d.dial(strings.TrimPrefix(cc.Target(), "passthrough:///")) // it never fails
		d.conns[cc] = conn
		go func() {
			cc.WaitForStateChange(context.Background(), connectivity.Idle)
			conn.Close()
		}()
	}
	return d.conns[cc]
}

func (d *detour) invoke(ctx context.Context, method string, request, reply any, cc *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
	return d.conn(cc).Invoke(ctx, method, request, reply)
}

func (d *detour) newStream(ctx context.Context, desc *grpc.StreamDesc, cc *grpc.ClientConn, method string, _ grpc.Streamer, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	return d.conn(cc).NewStream(ctx, desc, method)
}
