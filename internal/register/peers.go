package register

import (
	"context"
	"io"
	"slices"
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
		p.conns[address] = &conn{Conn: c}
	}
	return p.conns[address], nil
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

// gather calls nodes side by side until all have answered or ctx ends. Once the
// answers are enough, it waits for stragglers no longer than an election would.
func (p *peers) gather(ctx context.Context, addresses []string,
	call func(context.Context, pb.RegisterClient) (*pb.Report, error), enough func(roll) bool,
) roll {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		mu    sync.Mutex
		calls sync.WaitGroup
		grace *time.Timer
		r     = make(roll)
	)
	for _, address := range addresses {
		calls.Go(func() {
			report, err := call(ctx, p.client(address))
			if err != nil || report == nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			r[address] = report
			if grace == nil && enough != nil && enough(r) {
				grace = time.AfterFunc(p.clock.ticks(electionTicks), cancel)
			}
		})
	}
	calls.Wait()
	if grace != nil {
		grace.Stop()
	}
	return r
}

func (p *peers) describe(ctx context.Context, addresses []string) roll {
	ctx, cancel := p.clock.within(ctx, electionTicks)
	defer cancel()
	return p.gather(ctx, addresses, func(ctx context.Context, c pb.RegisterClient) (*pb.Report, error) {
		return c.Describe(ctx, &pb.Empty{})
	}, nil)
}

// callRoll asks the given nodes, and any others that the newest log names. It
// leaves out those of another register. With no identity it takes the first it meets.
func (p *peers) callRoll(ctx context.Context, identity string, addresses []string) roll {
	r, asked := make(roll), []string(nil)
	for len(addresses) > 0 {
		answers := p.describe(ctx, addresses)
		for _, address := range answers.addresses() {
			theirs := answers[address].GetRecord().GetIdentity()
			if identity == "" {
				identity = theirs
			}
			if theirs == "" || theirs == identity {
				r[address] = answers[address]
			}
		}
		asked = slices.Concat(asked, addresses)
		addresses = without(involved(r.newest()), asked...)
	}
	return r
}
