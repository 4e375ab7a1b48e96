package registertest

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/internal/register"
)

var errBroken = status.Error(codes.Unavailable, "connection refused or broken")

// Host is one run of a process: a gRPC server, and a way to dial others.
type Host struct {
	network *Network
	address string
	alive   context.Context
	kill    context.CancelFunc
	methods sync.Map // full name to unaryMethod or streamMethod
}

type (
	unaryMethod  func(ctx context.Context, decode func(any) error) (any, error)
	streamMethod func(grpc.ServerStream) error
)

// Start puts a new host at an address. One that was there can still dial out.
func (n *Network) Start(address string) *Host {
	h := &Host{network: n, address: address}
	h.alive, h.kill = context.WithCancel(n.alive)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.hosts[address] = h
	return h
}

// Kill breaks the host's connections. It sends nothing from then on.
func (h *Host) Kill() { h.kill() }

// Context ends when the host is killed.
func (h *Host) Context() context.Context { return h.alive }

// RegisterService implements grpc.ServiceRegistrar.
func (h *Host) RegisterService(desc *grpc.ServiceDesc, service any) {
	prefix := "/" + desc.ServiceName + "/"
	for _, m := range desc.Methods {
		h.methods.Store(prefix+m.MethodName, unaryMethod(func(ctx context.Context, decode func(any) error) (any, error) {
			return m.Handler(service, ctx, decode, nil)
		}))
	}
	for _, s := range desc.Streams {
		h.methods.Store(prefix+s.StreamName, streamMethod(func(stream grpc.ServerStream) error {
			return s.Handler(service, stream)
		}))
	}
}

// Dial is a register.Dial.
func (h *Host) Dial(address string) (register.Conn, error) {
	c := &conn{network: h.network, out: route{h.address, address}, back: route{address, h.address}}
	c.open, c.close = context.WithCancel(h.alive)
	return c, nil
}

type conn struct {
	network   *Network
	out, back route
	open      context.Context
	close     context.CancelFunc
}

func (c *conn) Close() error {
	c.close()
	return nil
}

// packet is a message on its way, or the error that ends a call.
type packet struct {
	data []byte
	err  error
	due  time.Time
}

func (c *conn) pack(message any, err error) packet {
	p := packet{err: err, due: c.network.arrival(c.out)}
	if err == nil {
		p.data, p.err = proto.Marshal(message.(proto.Message))
	}
	return p
}

func (p packet) unpack(message any) error {
	if p.err != nil {
		return p.err
	}
	return proto.Unmarshal(p.data, message.(proto.Message))
}

// begin returns the caller's side of a call, which ends with the connection too.
func (c *conn) begin(ctx context.Context) (context.Context, context.CancelFunc, error) {
	if c.open.Err() != nil {
		return nil, nil, errBroken
	}
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(c.open, cancel)
	return ctx, func() { stop(); cancel() }, nil
}

// accept returns the server's side of a call, which ends a while after the caller's.
func (c *conn) accept(caller context.Context, h *Host) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(h.alive)
	stop := context.AfterFunc(caller, func() {
		c.network.travel(ctx, c.out, c.network.arrival(c.out))
		cancel()
	})
	md, _ := metadata.FromOutgoingContext(caller)
	return metadata.NewIncomingContext(ctx, md), func() { stop(); cancel() }
}

func (c *conn) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	ctx, cancel, err := c.begin(ctx)
	if err != nil {
		return err
	}
	defer cancel()
	sent, answer := c.pack(request, nil), make(chan packet, 1)
	go func() {
		if c.network.travel(c.network.alive, c.out, sent.due) {
			answer <- c.pack(c.serve(ctx, method, sent))
		}
	}()
	select {
	case p := <-answer:
		if c.network.travel(ctx, c.back, p.due) {
			return p.unpack(reply)
		}
	case <-ctx.Done():
	}
	return status.FromContextError(ctx.Err()).Err()
}

func (c *conn) serve(caller context.Context, method string, request packet) (any, error) {
	h, intercept := c.network.hostAt(c.out.to)
	if h == nil {
		return nil, errBroken
	}
	if intercept != nil {
		intercept(Call{From: c.out.from, To: c.out.to, Method: method})
	}
	handler, ok := h.methods.Load(method)
	if !ok || h.alive.Err() != nil {
		return nil, errBroken
	}
	ctx, cancel := c.accept(caller, h)
	defer cancel()
	reply, err := handler.(unaryMethod)(ctx, request.unpack)
	if h.alive.Err() != nil {
		return nil, errBroken
	}
	return reply, overTheWire(err)
}

// overTheWire is what a gRPC server makes of a handler's error.
func overTheWire(err error) error {
	s, ok := status.FromError(err)
	if !ok {
		s = status.FromContextError(err)
	}
	return s.Err()
}
