// Package admin is the part of the SDK for operators: tokens, members, leases and the status of servers.
package admin

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// Client makes calls at whichever server a client is connected to, with its token.
type Client struct{ conn *conn.Conn }

// Of costs no request.
func Of(c *client.Client) Client { return Client{c.Internal().Conn} }

// Servers asks single servers, which need no quorum. Convert a client.Config to get one.
type Servers client.Config

func (c Servers) at(address string) server {
	return server{address: address, timeout: c.Timeout, connect: client.Config(c).Connect}
}

// server is one server, and how to reach it.
type server struct {
	address string
	timeout time.Duration
	connect func(address string) (*grpc.ClientConn, error)
}

// unaryAt calls a method once, at one given server.
func unaryAt[S, Req, Resp any](
	ctx context.Context, at server, bind conn.Binder[S], call conn.Method[S, Req, Resp], req *Req,
) (*Resp, error) {
	direct, err := at.connect(at.address)
	if errors.Is(err, client.ErrDenied) {
		return nil, err
	}
	if err != nil {
		return nil, api.Errorf(client.ErrInvalid, "", "server %s: %v", at.address, err)
	}
	defer direct.Close()
	ctx, cancel := conn.Bound(ctx, at.timeout)
	defer cancel()
	resp, err := call(bind(direct), ctx, req)
	return resp, conn.Err(api.AsError(err))
}

// change calls a method that changes something, until it is answered. The change is made at most once.
func change[S, Req, Resp any](
	ctx context.Context, c *conn.Conn, bind conn.Binder[S], call conn.Method[S, Req, Resp], req *Req,
) (*Resp, error) {
	return doubtful(conn.Change(ctx, c, bind, call, req))
}

// doubtful is for a change whose call cannot tell whether an attempt that got no answer arrived.
func doubtful[T any](response T, err error) (T, error) {
	if code := api.CodeOf(err); code.Transient() && code != client.ErrUnknown {
		err = api.Errorf(client.ErrUnknown, "", "%v", err)
	}
	return response, err
}
