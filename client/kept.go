package client

import (
	"context"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/write"
)

// RecordSuffix is added to the name of a kept file, for the record that says where its bytes belong.
const RecordSuffix = write.RecordSuffix

// Resave makes the save that a mount or [Writer.Keep] left in a local file, and then removes that.
// However often it is tried, it appends nothing to a file twice. What it overwrites or replaces goes to the trash.
// If chunks are in the store already, it needs the token that stored them, or an admin of "/".
//
// If treePath is empty, the changes go to the file that they were made to, wherever that is now. If that has been
// replaced, appends go to the new content, and other changes are made in the trash. If it has been
// removed, the file is made in the trash: see Saved.TrashID.
//
// Otherwise they go to treePath. If nothing is there, the whole file is made as its writer showed it.
// A file that is there is replaced by one that was written whole, and takes any other changes.
//
// The appends of a [Writer] that made its file, or did more than append, are for its own output. If another has
// replaced or emptied that, Resave fails with [ErrConflict] and keeps them, unless treePath is another path.
func (c *Client) Resave(ctx context.Context, name, treePath string) (Saved, error) {
	return savedOf(c.files.Resave(ctx, name, treePath))
}

// FailedSaves describes the saves that are kept in a local directory.
func FailedSaves(dir string) (*api.FailedSaves, error) { return write.Report(dir) }

// DropKept discards a kept save for good.
func DropKept(name string) error { return write.Drop(name) }
