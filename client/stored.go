package client

import (
	"context"
	"time"
)

// AwaitStored returns once the bucket has a version, and all before it. Version 0 stands for the newest, and it returns
// the number. It fails with ErrExpired if a recovery has undone that version, or an earlier write of this client.
// That stays so: to go on regardless, use a [Client.Fork]. With version 0, it also fails so if a recovery
// that may have undone anybody's writes is made during the call.
//
// Only a tree whose owner chose the rule "replicated" answers a write before that. Call it with [Client.Seen] at the
// end of a job, before telling anything outside the tree that the job is done.
func (c *Client) AwaitStored(ctx context.Context, version uint64) (uint64, error) {
	if version != 0 {
		return c.conn.AwaitStored(ctx, version, time.Time{})
	}
	began := time.Now()
	newest, err := c.Shallow().Version(ctx) // A repeat must not ask for the newest version of a tree that has been recovered meanwhile.
	if err != nil {
		return 0, err
	}
	return c.conn.AwaitStored(ctx, newest, began)
}
