package client

import (
	"context"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// unaryAt calls a method once, at one given server, and waits at most c.Timeout.
func unaryAt[S, Req, Resp any](
	ctx context.Context, c Config, address string, bind conn.Binder[S], call conn.Method[S, Req, Resp], req *Req,
) (*Resp, error) {
	server, err := c.Connect(address)
	if err != nil {
		return nil, api.Errorf(ErrInvalid, "", "server %s: %v", address, err)
	}
	defer server.Close()
	ctx, cancel := conn.Bound(ctx, c.Timeout)
	defer cancel()
	resp, err := call(bind(server), ctx, req)
	return resp, conn.Err(api.AsError(err))
}

// doubtful is for a change whose call cannot tell whether an attempt that got no answer arrived.
func doubtful[T any](response T, err error) (T, error) {
	if api.CodeOf(err).Transient() {
		err = api.Errorf(ErrUnknown, "", "%v", err)
	}
	return response, err
}
