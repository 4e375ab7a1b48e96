package client

import (
	"context"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
)

// method is a unary method of a gRPC service, such as api.AdminClient.Status.
type method[Service, Request, Response any] func(Service, context.Context, *Request, ...grpc.CallOption) (*Response, error)

// unary calls a method, at any server, until it is answered.
func unary[S, Req, Resp any](ctx context.Context, c *Client, bind func(grpc.ClientConnInterface) S, call method[S, Req, Resp], req *Req) (resp *Resp, err error) {
	err = c.Call(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
		resp, err = call(bind(conn), ctx, req)
		return err
	})
	return resp, err
}

// unaryAt calls a method once, at one given server, and waits at most c.Timeout.
func unaryAt[S, Req, Resp any](ctx context.Context, c Config, address string, bind func(grpc.ClientConnInterface) S, call method[S, Req, Resp], req *Req) (*Resp, error) {
	conn, err := c.Connect(address)
	if err != nil {
		return nil, api.Errorf(ErrInvalid, "", "server %s: %v", address, err)
	}
	defer conn.Close()
	ctx, cancel := c.bound(ctx)
	defer cancel()
	resp, err := call(bind(conn), ctx, req)
	return resp, asError(api.AsError(err))
}

// doubtful is for a change whose call cannot tell whether an attempt that got no answer arrived.
func doubtful[T any](response T, err error) (T, error) {
	if api.CodeOf(err).Transient() {
		err = api.Errorf(ErrUnknown, "", "%v", err)
	}
	return response, err
}
