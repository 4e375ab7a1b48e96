package client

import (
	"context"
	"path"

	"github.com/coppicefs/coppice/api"
)

// Each of these is a transaction of one operation, and returns what Tx.Commit does.
// A second call is a new write, even after ErrUnknown. Only a Tx can be repeated.

// Mkdir makes a directory.
func (c *Client) Mkdir(ctx context.Context, path string, o MkdirOptions) (uint64, error) {
	return c.Begin().Mkdir(path, o).Commit(ctx)
}

// PutReference makes a file that refers to an existing object, and copies nothing.
func (c *Client) PutReference(ctx context.Context, path string, object *Reference, o PutOptions) (uint64, error) {
	return c.Begin().PutReference(path, object, o).Commit(ctx)
}

// PutChunks makes a file of chunks that were uploaded under the write lease, and uses the lease up.
func (c *Client) PutChunks(
	ctx context.Context, path string, writeLease *WriteLease, chunks []*Chunk, o PutOptions,
) (uint64, error) {
	return c.Begin().PutChunks(path, writeLease, chunks, o).Commit(ctx)
}

// Symlink makes a symlink at path.
func (c *Client) Symlink(ctx context.Context, target, path string, o PutOptions) (uint64, error) {
	return c.Begin().Symlink(target, path, o).Commit(ctx)
}

// Move gives an entry a new full path. It takes the same time at any size.
func (c *Client) Move(ctx context.Context, from, to string, o MoveOptions) (uint64, error) {
	return c.Begin().Move(from, to, o).Commit(ctx)
}

// Copy clones a file or a whole directory, at the cost of one entry.
func (c *Client) Copy(ctx context.Context, from, to string, o CopyOptions) (uint64, error) {
	if o.Seen == nil || *o.Seen == 0 || api.CheckPath(to) != nil {
		return c.Begin().Copy(from, to, o).Commit(ctx)
	}
	ctx, end := c.conn.BeginWrite(ctx)
	defer end()
	// A free path has no stamps by which the committer could tell since when it has been free. The history can.
	anchor := to
	taken, err := c.conn.MayHaveHad(ctx, *o.Seen, to)
	if err != nil {
		return 0, err
	}
	if !taken {
		anchor = path.Dir(to)
	}
	version, err := c.Begin().IfSame(anchor, *o.Seen).Copy(from, to, o).Commit(ctx)
	if taken && Absent(err) && api.AsError(err).GetOp() == "guard" {
		err = api.Errorf(ErrConflict, to, "nothing is there, and it is not known to have been free in version %d", *o.Seen)
	}
	return version, err
}

// Remove sends a file, a symlink or an empty directory to the trash.
func (c *Client) Remove(ctx context.Context, path string, o RemoveOptions) (uint64, error) {
	return c.Begin().Remove(path, o).Commit(ctx)
}

// Update changes an entry's metadata.
func (c *Client) Update(ctx context.Context, path string, m Metadata) (uint64, error) {
	return c.Begin().Update(path, m).Commit(ctx)
}

// SetQuota replaces a directory's quota.
func (c *Client) SetQuota(ctx context.Context, path string, q Quota) (uint64, error) {
	return c.Begin().SetQuota(path, q).Commit(ctx)
}

// NameVersion keeps a version until the name is released. With version 0 it
// names the tree as it is now, which is the version returned.
func (c *Client) NameVersion(ctx context.Context, name string, version uint64) (uint64, error) {
	return c.Begin().NameVersion(name, version).Commit(ctx)
}

// NameDirectory is NameVersion for one directory. It needs rights only there, and keeps nothing else:
// at that name, other paths fail with ErrExpired.
func (c *Client) NameDirectory(ctx context.Context, name, path string, version uint64) (uint64, error) {
	return c.Begin().NameDirectory(name, path, version).Commit(ctx)
}

// ReleaseVersion gives up a name.
func (c *Client) ReleaseVersion(ctx context.Context, name string) (uint64, error) {
	return c.Begin().ReleaseVersion(name).Commit(ctx)
}

// RestoreTrash puts an item of the trash at a path, or where it was if that is empty.
func (c *Client) RestoreTrash(ctx context.Context, id, to string) (uint64, error) {
	return c.Begin().RestoreTrash(id, to).Commit(ctx)
}

// EmptyTrash discards one item of the trash for good.
func (c *Client) EmptyTrash(ctx context.Context, id string) (uint64, error) {
	return c.Begin().EmptyTrash(id).Commit(ctx)
}
