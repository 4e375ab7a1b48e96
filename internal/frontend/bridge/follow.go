package bridge

// A file may be open for hours before it is put. If its directory were made again by its path, after a move or a
// removal, it would lack the mode and the owner that kept its files private.

import (
	"bytes"
	"errors"
	"io"
	"path"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// putFollowing answers once it has found the file's directory, and then puts the file into that.
func (c *call) putFollowing(content io.Reader) (version uint64, err error) {
	base, err := c.nearestDirectory()
	if err != nil {
		return 0, err
	}
	if err := c.reply(nil, nil); err != nil {
		return 0, err
	}
	if base == nil {
		return c.putFrom(content, c.putOptions())
	}
	head, err := io.ReadAll(io.LimitReader(content, api.MaxInline+1))
	if err != nil {
		return 0, err
	}
	if len(head) <= api.MaxInline {
		return c.commitBeneath(base, func(tx *client.Tx, to string, o client.PutOptions) *client.Tx { return tx.Put(to, head, o) })
	}
	content = io.MultiReader(bytes.NewReader(head), content)
	err = c.client.Stage(c.ctx, content, nil, func(lease *client.WriteLease, chunks []*client.Chunk) (err error) {
		version, err = c.commitBeneath(base, func(tx *client.Tx, to string, o client.PutOptions) *client.Tx {
			return tx.PutChunks(to, lease, chunks, o)
		})
		return err
	})
	return version, err
}

// nearestDirectory returns the deepest directory on the way to the call's path. It returns nil if that is the root,
// or if the token may not look.
func (c *call) nearestDirectory() (base *api.Ref, _ error) {
	if err := api.CheckPath(c.path()); err != nil {
		return nil, err
	}
	view := c.client.Lagging().Shallow() // The caller has just looked at the path itself.
	for dir := path.Dir(c.path()); dir != "/" && base == nil; dir = path.Dir(dir) {
		info, err := view.Stat(c.ctx, dir)
		if errors.Is(err, client.ErrDenied) {
			break
		}
		if err != nil && !client.Absent(err) {
			return nil, err
		}
		if err == nil && info.IsDir() {
			base = &api.Ref{Id: info.GetId(), Path: dir, Version: info.Version}
		}
	}
	return base, nil
}

// commitBeneath puts the call's file beneath a directory or, if that has gone, beneath any that has taken its place.
func (c *call) commitBeneath(base *api.Ref, put func(*client.Tx, string, client.PutOptions) *client.Tx) (uint64, error) {
	following := c.putOptions()
	following.Base = base
	version, err := put(c.client.Begin(), c.path()[len(base.GetPath()):], following).Commit(c.ctx)
	if !errors.Is(err, api.Code_STALE) {
		return version, err
	}
	successor, err := c.client.Shallow().Stat(c.ctx, base.GetPath())
	if err != nil {
		return 0, err
	}
	return put(c.client.Begin().IfSame(base.GetPath(), successor.Version), c.path(), c.putOptions()).Commit(c.ctx)
}
