package conn

import (
	"context"

	"google.golang.org/grpc"
)

// Method is a unary method of a gRPC service, such as api.AdminClient.Status.
type Method[Service, Req, Resp any] func(Service, context.Context, *Req, ...grpc.CallOption) (*Resp, error)

// Binder makes the client of a gRPC service, as api.NewAdminClient does.
type Binder[Service any] func(grpc.ClientConnInterface) Service

// Unary calls a method, at any server, until it is answered.
func Unary[S, Req, Resp any](
	ctx context.Context, c *Conn, bind Binder[S], call Method[S, Req, Resp], req *Req,
) (resp *Resp, err error) {
	err = c.Call(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
		resp, err = call(bind(conn), ctx, req)
		return err
	})
	return resp, err
}
