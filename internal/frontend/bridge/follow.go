package bridge

// A file may be open for hours before it is put. If its directory were made again by its path, after a move or a
// removal, it would lack the mode and the owner that kept its files private.

import (
	"bytes"
	"errors"
	"io"
	"path"
	"sync"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// putFollowing answers once it has found the file's directory, and then puts the file into that.
func (c *call) putFollowing(content io.Reader) (uint64, error) {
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
	return c.stage(content, func(put putter) (uint64, error) { return c.commitBeneath(base, put) })
}

// putAnchored puts a file, unless the directory that the request is anchored to has gone.
func (c *call) putAnchored(r *request, content io.Reader, o client.PutOptions) (uint64, error) {
	if r.Anchor == "" {
		return c.client.PutFrom(c.ctx, string(r.Path), content, o)
	}
	return c.stage(content, func(put putter) (uint64, error) {
		return put(r.requireAnchor(c.client.Begin()), string(r.Path), o).Commit(c.ctx)
	})
}

func (r *request) requireAnchor(tx *client.Tx) *client.Tx {
	return tx.Add(&api.Op{Op: &api.Op_Guard{Guard: &api.Guard{Path: string(r.Anchor), Seen: r.Anchored, Id: r.AnchorID}}})
}

// A putter adds the making of a file to a transaction.
type putter func(tx *client.Tx, to string, o client.PutOptions) *client.Tx

// stage uploads some content if it is large, and then has it committed.
func (c *call) stage(content io.Reader, commit func(putter) (uint64, error)) (version uint64, err error) {
	head, err := io.ReadAll(io.LimitReader(content, api.MaxInline+1))
	if err != nil {
		return 0, err
	}
	if len(head) <= api.MaxInline {
		return commit(func(tx *client.Tx, to string, o client.PutOptions) *client.Tx { return tx.Put(to, head, o) })
	}
	content = io.MultiReader(bytes.NewReader(head), content)
	err = c.client.Stage(c.ctx, content, nil, func(lease *client.WriteLease, chunks []*client.Chunk) (err error) {
		version, err = commit(func(tx *client.Tx, to string, o client.PutOptions) *client.Tx {
			return tx.PutChunks(to, lease, chunks, o)
		})
		return err
	})
	return version, err
}

// saveNew makes the file of a Writer in a directory, wherever that is now, or else in any that has taken its place.
func (c *call) saveNew(w *client.Writer, dir *api.Ref) error {
	tx, to := c.client.Begin(), c.path()
	if dir != nil {
		stats, err := c.client.Internal().Conn.Stat(c.ctx, &api.Stat{Base: dir, Paths: []string{"/"}, AsIs: true})
		if err != nil && !errors.Is(err, api.Code_STALE) {
			return err
		}
		if err == nil {
			now := stats.Found[0].GetPath()
			tx.IfSame(now, stats.GetVersion())
			to = now + to[len(dir.GetPath()):]
		}
	}
	_, err := w.SaveTo(tx, to, client.SaveOptions{Create: true, Metadata: c.newFile})
	return err
}

// nearestDirectory returns the deepest directory on the way to the call's path. It returns nil if that is the root,
// or if the token may not look.
func (c *call) nearestDirectory() (base *api.Ref, _ error) {
	if err := api.CheckPath(c.path()); err != nil {
		return nil, err
	}
	view := c.client.Shallow()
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
func (c *call) commitBeneath(base *api.Ref, put putter) (uint64, error) {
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

// maxUsedDirectories bounds a usedDirectories. Beyond it, a write is anchored further up.
const maxUsedDirectories = 100_000

// usedDirectories has the version in which a call first put a file beneath each directory, which it may have made itself.
type usedDirectories struct {
	mu       sync.Mutex
	versions map[string]uint64
}

func (u *usedDirectories) note(file string, version uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.versions == nil {
		u.versions = map[string]uint64{}
	}
	for dir := path.Dir(file); len(dir) > 1 && u.versions[dir] == 0 && len(u.versions) < maxUsedDirectories; dir = path.Dir(dir) {
		u.versions[dir] = version
	}
}

// anchor gives a request a deeper anchor than it has, if there is one.
func (u *usedDirectories) anchor(r *request) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for dir := path.Dir(string(r.Path)); len(dir) > max(1, len(r.Anchor)); dir = path.Dir(dir) {
		if version := u.versions[dir]; version != 0 {
			r.Anchor, r.Anchored = name(dir), version
		}
	}
}
