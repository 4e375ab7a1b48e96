package client

import (
	"context"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// AwaitStored returns once the bucket has a version, and all before it. Version 0 stands for the newest, and it returns
// the number. It fails with ErrExpired if a recovery has undone that version, or an earlier write of this client.
// That stays so: to go on regardless, use a [Client.Fork].
//
// Only a tree whose owner chose the rule "replicated" answers a write before that. Call it with [Client.Seen] at the
// end of a job, before telling anything outside the tree that the job is done.
func (c *Client) AwaitStored(ctx context.Context, version uint64) (uint64, error) {
	if version == 0 { // A repeat must not take it for the newest version of a tree that has been recovered meanwhile.
		newest, err := c.Shallow().Version(ctx)
		if err != nil {
			return 0, err
		}
		version = newest
	}
	stored, err := conn.Unary(ctx, c.conn, api.NewAdminClient, api.AdminClient.AwaitStored, &api.Stored{Version: version})
	if err != nil {
		return 0, err
	}
	c.conn.Saw(stored.GetVersion())
	if err := c.conn.CheckNotUndone(ctx, c.conn.Unstored(0, version)); err != nil {
		return 0, err
	}
	return stored.GetVersion(), nil
}
