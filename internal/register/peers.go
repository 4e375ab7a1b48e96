package register

import (
	"context"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

// Conn is a connection to a node. A *grpc.ClientConn is one.
type Conn interface {
	grpc.ClientConnInterface
	io.Closer
}

// Dial makes a new connection without waiting for it. The register closes it.
type Dial func(address string) (Conn, error)

// maxTimeouts is how many calls in a row may time out on one connection.
const maxTimeouts = 3

// peers keeps a connection to each node. It replaces one that fails, because
// both gRPC and TCP back off for far longer than a register may stay away.
type peers struct {
	dial  Dial
	clock clock

	mu    sync.Mutex
	conns map[string]*conn // nil once closed
}

type conn struct {
	Conn
	timeouts int
	timeout  time.Duration // for a call that waits on no disk
}

func newPeers(dial Dial, c clock) *peers {
	return &peers{dial: dial, clock: c, conns: make(map[string]*conn)}
}

func (p *peers) client(address string) pb.RegisterClient {
	return pb.NewRegisterClient(peer{p, address})
}

func (p *peers) connect(address string) (*conn, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conns == nil {
		return nil, errClosed
	}
	if p.conns[address] == nil {
		c, err := p.dial(address)
		if err != nil {
			return nil, err
		}
		p.conns[address] = &conn{Conn: c, timeout: p.clock.ticks(electionTicks)}
	}
	return p.conns[address], nil
}

// briefly makes a call that should be answered at once, and gives up if it is
// not. The limit follows what the node has needed of late: with a fixed one, a
// machine that is merely overloaded could never be part of a group again.
func (p *peers) briefly(ctx context.Context, address string, call func(context.Context, pb.RegisterClient) error) error {
	c, err := p.connect(address)
	if err != nil {
		return err
	}
	p.mu.Lock()
	timeout := c.timeout
	p.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	start := time.Now()
	err = call(ctx, p.client(address))
	p.mu.Lock()
	defer p.mu.Unlock()
	switch took := time.Since(start); {
	case err == nil:
		c.timeout = min(max(4*took, p.clock.ticks(electionTicks)), p.clock.ticks(promiseTicks))
	case took >= timeout:
		c.timeout = min(2*timeout, p.clock.ticks(promiseTicks))
	}
	return err
}

// judge closes a connection if the outcome of a call shows it to be useless.
func (p *peers) judge(address string, c *conn, err error) {
	p.mu.Lock()
	switch status.Code(err) {
	case codes.Unavailable:
		c.timeouts = maxTimeouts
	case codes.DeadlineExceeded:
		c.timeouts++
	case codes.OK:
		c.timeouts = 0
	}
	useless := c.timeouts >= maxTimeouts && p.conns[address] == c
	if useless {
		delete(p.conns, address)
	}
	p.mu.Unlock()
	if useless {
		_ = c.Close()
	}
}

func (p *peers) close() {
	p.mu.Lock()
	conns := p.conns
	p.conns = nil
	p.mu.Unlock()
	for _, c := range conns {
		_ = c.Close()
	}
}

// peer makes each call on the connection of the moment.
type peer struct {
	peers   *peers
	address string
}

func (p peer) Invoke(ctx context.Context, method string, request, reply any, opts ...grpc.CallOption) error {
	c, err := p.peers.connect(p.address)
	if err != nil {
		return err
	}
	err = c.Invoke(ctx, method, request, reply, opts...)
	p.peers.judge(p.address, c, err)
	return err
}

func (p peer) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, opts ...grpc.CallOption) (grpc.ClientStream, error) {
	c, err := p.peers.connect(p.address)
	if err != nil {
		return nil, err
	}
	stream, err := c.NewStream(ctx, desc, method, opts...)
	if err != nil { // opening a stream hears nothing from the other end, so success proves nothing
		p.peers.judge(p.address, c, err)
	}
	return stream, err
}
