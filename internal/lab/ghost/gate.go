//go:build linux

package ghost

import (
	"context"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/framing"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

var errCut = status.Error(codes.Unavailable, "the mount has been killed")

// gate stands between a ghost and both its callers and the servers.
type gate struct {
	reopened atomic.Pointer[chan struct{}] // It is nil while the gate is open.
	dead     chan struct{}
}

func newGate() *gate { return &gate{dead: make(chan struct{})} }

func (g *gate) shut() { g.reopened.CompareAndSwap(nil, new(make(chan struct{}))) }

func (g *gate) open() {
	if reopened := g.reopened.Swap(nil); reopened != nil {
		close(*reopened)
	}
}

// cut shuts the gate for good, and fails all that come to it.
func (g *gate) cut() {
	g.shut()
	close(g.dead)
}

// pass waits while the gate is shut.
func (g *gate) pass() error {
	reopened := g.reopened.Load()
	if reopened == nil {
		return nil
	}
	select {
	case <-*reopened:
		return nil
	case <-g.dead:
		return errCut
	}
}

// install puts the gate on each way to a server.
func (g *gate) install(o *conn.Options) {
	inner := *o
	o.Connect = func(address string, extra ...grpc.DialOption) (*grpc.ClientConn, error) {
		gated := []grpc.DialOption{grpc.WithChainUnaryInterceptor(g.unary), grpc.WithChainStreamInterceptor(g.stream)}
		return inner.Connect(address, slices.Concat(extra, gated)...)
	}
	o.OpenSession = func(ctx context.Context, address string, c *grpc.ClientConn, k *framing.Knock) (api.Tree_SessionClient, error) {
		if err := g.pass(); err != nil {
			return nil, err
		}
		session, err := inner.OpenSession(ctx, address, c, k)
		if err != nil {
			return nil, err
		}
		return &grpc.GenericClientStream[api.Requests, api.Responses]{ClientStream: gatedStream{session, g}}, nil
	}
	o.Knock = func(ctx context.Context, address string, k framing.Knock) error {
		if err := g.pass(); err != nil {
			return err
		}
		return inner.Knock(ctx, address, k)
	}
}

func (g *gate) unary(
	ctx context.Context, method string, request, reply any, c *grpc.ClientConn, invoke grpc.UnaryInvoker, o ...grpc.CallOption,
) error {
	if err := g.pass(); err != nil {
		return err
	}
	return invoke(ctx, method, request, reply, c, o...)
}

func (g *gate) stream(
	ctx context.Context, desc *grpc.StreamDesc, c *grpc.ClientConn, method string, open grpc.Streamer, o ...grpc.CallOption,
) (grpc.ClientStream, error) {
	if err := g.pass(); err != nil {
		return nil, err
	}
	return open(ctx, desc, c, method, o...)
}

type gatedStream struct {
	grpc.ClientStream
	gate *gate
}

func (s gatedStream) SendMsg(m any) error {
	if err := s.gate.pass(); err != nil {
		return err
	}
	return s.ClientStream.SendMsg(m)
}

func (s gatedStream) RecvMsg(m any) error {
	if err := s.ClientStream.RecvMsg(m); err != nil {
		return err
	}
	return s.gate.pass()
}
