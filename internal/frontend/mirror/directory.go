package mirror

// This file makes the directories of a copy into the tree.
//
// The copy's transactions run in any order, and name all by path. So a directory that more than one of them uses is
// committed first, and each then requires that its path still leads there. If somebody moves or removes it, the copy
// fails, and does not make the rest in a second one.

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"sync"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// directory is one that a walk has to make, unless it exists.
type directory struct {
	path  string
	local fs.FileInfo
	client.MkdirOptions
	existed bool
	// ensure commits this directory and those above it, once. It returns a version that has it.
	ensure func() (uint64, error)
}

// require makes a transaction fail unless the directory is still the one that the copy began to fill.
func (d *directory) require(tx *client.Tx) error {
	if d == nil || d.path == "/" {
		return nil
	}
	version, err := d.ensure()
	if err != nil {
		return err
	}
	tx.IfSame(d.path, version)
	return nil
}

// current returns the directory that the walk is in, or nil before it has entered its top.
func (w *putWalk) current() *directory {
	if len(w.dirs) == 0 {
		return nil
	}
	return w.dirs[len(w.dirs)-1]
}

// climbTo leaves the directories that a path is not in.
func (w *putWalk) climbTo(to string) {
	for len(w.dirs) > 0 && !api.Within(to, w.current().path) {
		w.dirs = w.dirs[:len(w.dirs)-1]
	}
	w.made = min(w.made, len(w.dirs))
}

// enter goes into a directory, which is made once something needs it. Seen is a version that has it already, or 0.
func (w *putWalk) enter(to string, info fs.FileInfo, seen uint64) {
	w.climbTo(to)
	parent := w.current()
	dir := &directory{path: to, local: info, existed: seen != 0}
	dir.MkdirOptions = client.MkdirOptions{Parents: true, Metadata: w.metadataIn(parent, info)}
	dir.ensure = sync.OnceValues(func() (uint64, error) {
		if dir.existed {
			return seen, nil
		}
		return w.commitDirectory(parent, dir)
	})
	w.dirs = append(w.dirs, dir)
	if parent == nil {
		w.required = append(w.required, dir)
	}
}

func (w *putWalk) commitDirectory(parent, dir *directory) (uint64, error) {
	if parent == nil && len(dir.Attrs) > 0 { // What is made on the way to the top would get its owner and group.
		if err := MakeParent(w.ctx, w.Client, dir.path); err != nil {
			return 0, err
		}
	}
	tx := w.Client.Begin()
	if err := parent.require(tx); err != nil {
		return 0, err
	}
	return tx.Mkdir(dir.path, dir.MkdirOptions).Commit(w.ctx)
}

// metadataIn returns that of the copy of a local entry. The directory is nil for the top.
func (w *putWalk) metadataIn(dir *directory, info fs.FileInfo) client.Metadata {
	if dir == nil {
		return w.user.preserved(info)
	}
	return w.user.preservedIn(dir.local, info)
}

// makeDirs has the current transaction make the directories that the walk is in.
func (w *putWalk) makeDirs() {
	for _, dir := range w.dirs[w.made:] {
		if dir.existed {
			w.required = append(w.required, dir)
		} else if dir.path != "/" {
			w.tx.Mkdir(dir.path, dir.MkdirOptions)
		}
		w.size += len(dir.path)
	}
	w.made = len(w.dirs)
}

// MakeParent makes the directories that lead to a path, as this process's user's, if they are missing.
func MakeParent(ctx context.Context, c *client.Client, to string) error {
	if err := api.CheckPath(to); err != nil {
		return err
	}
	if _, err := c.Shallow().Stat(ctx, path.Dir(to)); !errors.Is(err, client.ErrNotFound) {
		return nil
	}
	_, err := c.Mkdir(ctx, path.Dir(to), client.MkdirOptions{Parents: true, Metadata: Own(api.Kind_DIRECTORY)})
	return err
}
