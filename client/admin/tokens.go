package admin

import (
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// The messages about tokens that callers meet.
type (
	// Token is all that is known of a token but its secret.
	Token = api.Token
	// Grant gives rights on a path and on all that is beneath it.
	Grant = api.Grant
	// Credential is a token and its secret. Its Bearer is a Config's Token.
	Credential = api.Credential
)

// TokenOptions say what a new token may do, and for how long.
type TokenOptions struct {
	Grants []*Grant
	// References are the objects that its files may refer to: "s3://BUCKET/PREFIX", or "s3://" for any.
	References []string
	Lifetime   time.Duration // 0 for no end
	// Owner, if it is set, owns the entries that the token makes, unless they name an owner or inherit one.
	Owner *api.TokenOwner
}

// CreateToken makes a token under a name that none has had. Like the other calls
// on tokens, it needs the admin right on "/".
func (c Client) CreateToken(ctx context.Context, name string, o TokenOptions) (*Credential, error) {
	req := &api.CreateTokenRequest{
		Id: api.NewTokenID(name), Grants: o.Grants, References: o.References, LifetimeMs: o.Lifetime.Milliseconds(),
		Owner: o.Owner,
	}
	if o.Lifetime != 0 && req.LifetimeMs == 0 {
		return nil, api.Errorf(client.ErrInvalid, "", "a token lasts a millisecond at least")
	}
	return change(ctx, c.conn, api.NewAccessClient, api.AccessClient.CreateToken, req)
}

// RevokeToken ends a token for good, on connections that are open too.
func (c Client) RevokeToken(ctx context.Context, name string) (*Token, error) {
	request := &api.RevokeTokenRequest{Name: name}
	return change(ctx, c.conn, api.NewAccessClient, api.AccessClient.RevokeToken, request)
}

// RenewToken makes a token last at least so long from now, or for ever if that is 0.
func (c Client) RenewToken(ctx context.Context, name string, lifetime time.Duration) (*Token, error) {
	req := &api.RenewTokenRequest{Name: name, LifetimeMs: lifetime.Milliseconds()}
	if lifetime != 0 && req.LifetimeMs == 0 {
		return nil, api.Errorf(api.Code_INVALID, "", "a token lasts a millisecond at least")
	}
	return change(ctx, c.conn, api.NewAccessClient, api.AccessClient.RenewToken, req)
}

// ConfirmToken lets a token that came back with a backup be used again.
func (c Client) ConfirmToken(ctx context.Context, name string) (*Token, error) {
	req := &api.ConfirmTokenRequest{Name: name}
	return change(ctx, c.conn, api.NewAccessClient, api.AccessClient.ConfirmToken, req)
}

// RevealToken returns the credential with a public id, for a gateway that verifies
// signatures. It fails with ErrDenied if the token has expired or is revoked.
func (c Client) RevealToken(ctx context.Context, id string) (*Credential, error) {
	return conn.Unary(ctx, c.conn, api.NewAccessClient, api.AccessClient.RevealToken, &api.RevealTokenRequest{Id: id})
}

// Tokens returns every token that there has been: the first, and then the others by name.
func (c Client) Tokens(ctx context.Context) (tokens []*Token, err error) {
	req := new(api.ListTokensRequest)
	err = c.conn.Call(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		stream, err := api.NewAccessClient(conn).ListTokens(ctx, req)
		for err == nil {
			var token *Token
			if token, err = stream.Recv(); err == nil {
				tokens, req.After = append(tokens, token), token.GetName()
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
	return tokens, err
}
