package mirror

import (
	"context"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// pair is what the local disk and the tree have at one name. Either side may lack it.
type pair struct {
	name   string // This is the path below the two tops, and empty for those.
	local  fs.FileInfo
	target string // This is that of a local symlink.
	tree   client.Info
}

func (p pair) onBothSides() bool { return p.local != nil && p.tree.Entry != nil }

// clashes reports whether one side has a directory and the other something else.
func (p pair) clashes() bool { return p.onBothSides() && p.local.IsDir() != p.tree.IsDir() }

// same goes by size and mtime, as rsync does.
func (p pair) same() bool {
	switch {
	case !p.onBothSides():
		return false
	case p.tree.Kind == api.Kind_FILE:
		return p.local.Mode().IsRegular() && !p.tree.Unfinished &&
			uint64(p.local.Size()) == p.tree.Size && api.Nanoseconds(p.local.ModTime()) == p.tree.MtimeNs
	case p.tree.Kind == api.Kind_SYMLINK:
		return p.target == p.tree.Target
	}
	return p.local.IsDir()
}

// comparison walks a local directory beside a listing. Both are depth first and in order of name.
type comparison struct {
	local string
	visit func(pair) error
	next  func() (client.Info, error, bool)
	ahead client.Info // This is the listing's next entry. It has no Entry at the end.
}

// walk is View.Walk without the stages of tasks, which hold a part of work that is not published.
func walk(ctx context.Context, view client.View, dir string) iter.Seq2[client.Info, error] {
	return func(yield func(client.Info, error) bool) {
		for info, err := range view.Walk(ctx, dir) {
			staged := slices.ContainsFunc(strings.Split(info.GetName(), "/"), api.IsStageName)
			if !staged && !yield(info, err) {
				return
			}
		}
	}
}

// compare visits every name of two directories, of which top describes both. It holds neither in memory.
func compare(ctx context.Context, view client.View, local, tree string, top pair, visit func(pair) error) error {
	listing := func(func(client.Info, error) bool) {}
	if top.tree.IsDir() {
		listing = walk(ctx, view, tree)
	}
	next, stop := iter.Pull2(listing)
	defer stop()
	c := &comparison{local: local, visit: visit, next: next}
	if _, err := c.take(); err != nil {
		return err
	}
	if err := c.descend(top); err != nil {
		return err
	}
	return c.visitTreeWhile(func(string) bool { return true })
}

func (c *comparison) take() (info client.Info, err error) {
	info = c.ahead
	c.ahead, err, _ = c.next()
	return info, err
}

func (c *comparison) visitTreeWhile(wanted func(name string) bool) error {
	for c.ahead.Entry != nil && wanted(c.ahead.Name) {
		info, err := c.take()
		if err != nil {
			return err
		}
		if err := c.visit(pair{name: info.Name, tree: info}); err != nil {
			return err
		}
	}
	return nil
}

// walkKey sorts as a walk does, in which all that is in "a" comes before "a-b".
func walkKey(name string) string { return strings.ReplaceAll(name, "/", "\x00") }

// descend visits a pair, and all that its local side holds.
func (c *comparison) descend(p pair) error {
	if err := c.visit(p); err != nil || p.local == nil || !p.local.IsDir() {
		return err
	}
	entries, err := os.ReadDir(filepath.Join(c.local, p.name))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		child, err := c.pairOf(path.Join(p.name, entry.Name()), entry)
		if err != nil {
			return err
		}
		if child.local == nil && child.tree.Entry == nil {
			continue
		}
		if err := c.descend(child); err != nil {
			return err
		}
	}
	return nil
}

// pairOf first visits what only the tree has before a local entry. That entry may have gone by now.
func (c *comparison) pairOf(name string, entry fs.DirEntry) (p pair, err error) {
	p.name = name
	earlier := func(other string) bool { return other != name && walkKey(other) < walkKey(name) }
	if err := c.visitTreeWhile(earlier); err != nil {
		return p, err
	}
	if c.ahead.GetName() == name {
		if p.tree, err = c.take(); err != nil {
			return p, err
		}
	}
	info, err := entry.Info()
	if os.IsNotExist(err) {
		return p, nil
	}
	if p.local = info; err == nil && info.Mode()&fs.ModeSymlink != 0 {
		p.target, err = os.Readlink(filepath.Join(c.local, name))
	}
	return p, err
}
