package bridge

// A copy that takes only some files of a directory makes that by itself. It must be no more open than its source.

import (
	"errors"
	"path"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/frontend/mirror"
)

// mkdir makes a directory. It stands for a local one if the call has Local, or for one of the tree if it has To.
func (c *call) mkdir() (_ any, err error) {
	metadata := mirror.Own(api.Kind_DIRECTORY)
	switch {
	case c.Local != "":
		c.progress.NoteACLBehind(string(c.Local))
		metadata, err = mirror.OwnDirectory(string(c.Local))
	case c.To != "":
		metadata, err = c.asCloneOf(string(c.To))
	}
	if err != nil {
		return nil, err
	}
	return c.change(func(tx *client.Tx) {
		if c.Parents && !c.Replace || c.To != "" {
			c.withParent(tx, c.Path)
		}
		tx.Mkdir(c.path(), client.MkdirOptions{Parents: c.Replace, Metadata: metadata})
	})
}

// asCloneOf returns the mode and the attributes that a clone of a directory would have.
func (c *call) asCloneOf(dir string) (client.Metadata, error) {
	info, err := c.view().Shallow().Stat(c.ctx, dir)
	if err != nil {
		return client.Metadata{}, err
	}
	return client.Metadata{Mode: &info.Mode, Attrs: info.Attrs}, nil
}

// copy clones an entry. If it goes back to its own path from an old version, missing parents come back as they were.
func (c *call) copy() (any, error) {
	var parents []func(*client.Tx)
	for dir := path.Dir(c.path()); c.At != "" && c.Path == c.To && len(dir) > 1; dir = path.Dir(dir) {
		now, err := c.client.WithAllowances().Shallow().StatAll(c.ctx, []string{dir})
		if err != nil {
			return nil, err
		}
		if !errors.Is(now[0].Err, client.ErrNotFound) || !now[0].Allowance.GetWrite() {
			break
		}
		metadata, err := c.asCloneOf(dir)
		if err != nil {
			return nil, err
		}
		parents = append(parents, func(tx *client.Tx) { tx.Mkdir(dir, client.MkdirOptions{Parents: true, Metadata: metadata}) })
	}
	return c.change(func(tx *client.Tx) {
		for _, parent := range slices.Backward(parents) {
			parent(tx)
		}
		c.withParent(tx, c.To).Copy(c.path(), string(c.To), client.CopyOptions{From: c.view(), Replace: c.Replace})
	})
}

// downloadDirectory makes a local directory for one of the tree, without what is in it.
func (c *call) downloadDirectory() (any, error) {
	info, err := c.view().Shallow().Stat(c.ctx, c.path())
	if err != nil {
		return nil, err
	}
	return nil, mirror.MakeDirectory(string(c.Local), info)
}
