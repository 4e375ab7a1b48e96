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

// SetExpiry has whatever is beneath a directory go to the trash once it has not changed for so long, counting from
// when the path first got a rule at the earliest. It needs the admin right on the path.
func (c Client) SetExpiry(ctx context.Context, path string, after time.Duration) error {
	if after < time.Second {
		return api.Errorf(client.ErrInvalid, path, "a rule's time is a second at least")
	}
	return c.setRule(ctx, &api.ExpiryRule{Path: path, AfterMs: after.Milliseconds()})
}

// ClearExpiry takes a path's rule away, if it has one.
func (c Client) ClearExpiry(ctx context.Context, path string) error {
	return c.setRule(ctx, &api.ExpiryRule{Path: path})
}

func (c Client) setRule(ctx context.Context, rule *api.ExpiryRule) error {
	if err := rule.Check(); err != nil {
		return err
	}
	_, err := change(ctx, c.conn, api.NewExpiryClient, api.ExpiryClient.SetRule, rule)
	return err
}

// ExpiryRules returns the rules that hold somewhere at or beneath a path, in order of their own paths.
func (c Client) ExpiryRules(ctx context.Context, path string) ([]*api.ExpiryRule, error) {
	request := &api.ListRulesRequest{Path: path}
	all, err := conn.Unary(ctx, c.conn, api.NewExpiryClient, api.ExpiryClient.ListRules, request)
	return all.GetRules(), err
}

// PreviewExpiry visits what is old enough to expire at or beneath a path, or will be within some time.
func (c Client) PreviewExpiry(ctx context.Context, path string, within time.Duration, visit func(*api.Expiring)) error {
	request := &api.PreviewRequest{Path: path, WithinMs: within.Milliseconds()}
	var broken error // A preview cannot resume, so it is tried again only until its first item.
	err := c.conn.Call(conn.WithoutTimeout(ctx), func(ctx context.Context, conn grpc.ClientConnInterface) error {
		stream, err := api.NewExpiryClient(conn).Preview(ctx, request)
		if err != nil {
			return err
		}
		for begun := false; ; begun = true {
			switch item, err := stream.Recv(); {
			case errors.Is(err, io.EOF):
				return nil
			case err == nil:
				visit(item)
			case begun:
				broken = api.AsError(err)
				return nil
			default:
				return err
			}
		}
	})
	return errors.Join(err, broken)
}
