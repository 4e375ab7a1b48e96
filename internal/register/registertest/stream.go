package registertest

import (
	"cmp"
	"context"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// window is how many messages a stream holds each way before Send blocks.
const window = 64

func (c *conn) NewStream(ctx context.Context, _ *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	ctx, cancel, err := c.begin(ctx)
	if err != nil {
		return nil, err
	}
	up, down := make(chan packet, window), make(chan packet, window)
	client := &end{conn: c, ctx: ctx, from: c.back, in: down, out: up, finished: make(chan struct{})}
	go func() {
		if !c.network.travel(c.network.alive, c.out, c.network.arrival(c.out)) {
			return
		}
		last := c.pack(nil, c.serveStream(ctx, method, up, down))
		select {
		case down <- last:
		case <-ctx.Done():
		}
		c.network.travel(ctx, c.back, last.due)
		close(client.finished)
	}()
	context.AfterFunc(ctx, cancel)
	return clientEnd{client}, nil
}

// serveStream returns the error with which the caller's last Recv ends.
func (c *conn) serveStream(caller context.Context, method string, in, out chan packet) error {
	h, _ := c.network.hostAt(c.out.to)
	if h == nil {
		return errBroken
	}
	handler, ok := h.methods.Load(method)
	if !ok {
		return status.Error(codes.Unimplemented, "unknown method")
	}
	ctx, cancel := c.accept(caller, h)
	defer cancel()
	err := handler.(streamMethod)(serverEnd{&end{conn: c, ctx: ctx, from: c.out, in: in, out: out}})
	if h.alive.Err() != nil {
		return errBroken
	}
	return cmp.Or(overTheWire(err), io.EOF)
}

// end is one side of a stream.
type end struct {
	conn     *conn
	ctx      context.Context
	from     route
	in, out  chan packet
	finished chan struct{} // the caller has learned that the handler returned
	err      error         // that ended the incoming messages
}

func (e *end) Context() context.Context { return e.ctx }

func (e *end) SendMsg(message any) error { return e.send(e.conn.pack(message, nil)) }

func (e *end) send(p packet) error {
	select {
	case <-e.finished:
		return io.EOF
	default:
	}
	if e.ctx.Err() != nil || (e.finished != nil && e.conn.open.Err() != nil) {
		return io.EOF
	}
	select {
	case e.out <- p:
		return nil
	case <-e.finished:
	case <-e.ctx.Done():
	}
	return io.EOF
}

func (e *end) RecvMsg(message any) error {
	if e.err != nil {
		return e.err
	}
	select {
	case p := <-e.in:
		if e.conn.network.travel(e.ctx, e.from, p.due) {
			e.err = p.unpack(message)
			return e.err
		}
	case <-e.ctx.Done():
	}
	return status.FromContextError(e.ctx.Err()).Err()
}

// clientEnd and serverEnd complete gRPC's interfaces. Only the caller's metadata is carried.
type (
	clientEnd struct{ *end }
	serverEnd struct{ *end }
)

func (e clientEnd) CloseSend() error {
	_ = e.send(e.conn.pack(nil, io.EOF))
	return nil
}

func (clientEnd) Header() (metadata.MD, error) { return nil, nil }
func (clientEnd) Trailer() metadata.MD         { return nil }
func (serverEnd) SetHeader(metadata.MD) error  { return nil }
func (serverEnd) SendHeader(metadata.MD) error { return nil }
func (serverEnd) SetTrailer(metadata.MD)       {}
