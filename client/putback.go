package client

import (
	"context"
	"errors"
)

// PutBack restores a path that has gone as it was in a version. In the same transaction it makes the missing
// directories that lead to it, with the owners and modes that they had.
func (c *Client) PutBack(ctx context.Context, path string, version uint64) (uint64, error) {
	ctx, end := c.conn.BeginWrite(ctx)
	defer end()
	from := CopyOptions{From: c.At(version)}
	made, err := c.Copy(ctx, path, path, from)
	if !errors.Is(err, ErrNotFound) {
		return made, err
	}
	// Only now, since a token may have no right on the parent. It is as if the path had gone just after that version.
	item := justBefore(&TrashItem{Path: path}, version+1)
	tx := c.Begin()
	if err := c.newRestorer(path, "").makeParents(ctx, tx, item); err != nil {
		return 0, err
	}
	return tx.Copy(path, path, from).Commit(ctx)
}
