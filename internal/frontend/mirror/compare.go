package mirror

import (
	"context"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// pair is what the local disk and the tree have at one name. Either side may lack it.
type pair struct {
	name    string // This is the path below the two tops, and empty for those.
	local   fs.FileInfo
	target  string      // This is that of a local symlink.
	tree    client.Info // Its PathAttached is set, though a listing gives none.
	parent  *pair       // It is nil for the tops, and for what only the tree has.
	shields shields     // These shut a copy, as a directory above it is more open than its source.
	same    bool        // Both sides have the same content. Only eachVerified sets this.
}

// unchangedSince returns the version since which a path has led to this entry, as it is.
func unchangedSince(info client.Info) uint64 { return max(info.Changed, info.PathAttached) }

// isPart reports whether all that a pair has is what a fetch has not finished.
func (p pair) isPart() bool { return p.tree.Entry == nil && !p.local.IsDir() && isPart(p.local.Name()) }

func (p pair) onBothSides() bool { return p.local != nil && p.tree.Entry != nil }

// clashes reports whether one side has a directory and the other something else.
func (p pair) clashes() bool { return p.onBothSides() && p.local.IsDir() != p.tree.IsDir() }

// replacesFile reports whether both sides have a file, so that the copy of one takes the other's place.
func (p pair) replacesFile() bool {
	return p.onBothSides() && p.tree.Kind == api.Kind_FILE && p.local.Mode().IsRegular()
}

// filesLookAlike reports whether both sides have a whole file, of one size and mtime.
func (p pair) filesLookAlike() bool {
	return p.replacesFile() && !p.tree.Unfinished &&
		uint64(p.local.Size()) == p.tree.Size && api.Nanoseconds(p.local.ModTime()) == p.tree.MtimeNs
}

// sameWithoutBytes reports whether both sides have a directory, or the same symlink.
func (p pair) sameWithoutBytes() bool {
	if p.tree.GetKind() == api.Kind_SYMLINK {
		return p.target == p.tree.Target
	}
	return p.onBothSides() && p.local.IsDir() && p.tree.IsDir()
}

// comparison walks a local directory beside a listing. Both are depth first and in order of name.
type comparison struct {
	local string
	up    bool // The local side is the source. What the listing would leave out is then left out of that too.
	visit func(pair) error
	next  func() (client.Info, error, bool)
	ahead client.Info // This is the listing's next entry. It has no Entry at the end.
}

// walk is View.Walk without the directories of uploads through S3, which are neither to be copied nor removed.
// It works out each entry's PathAttached from that of top, which describes dir. Unless holders is nil, it notes there
// the directories that have an upload beneath them.
func walk(ctx context.Context, view client.View, dir string, top client.Info, holders map[string]bool) iter.Seq2[client.Info, error] {
	return func(yield func(client.Info, error) bool) {
		attached := []uint64{top.PathAttached} // This has an item for each depth, down to the last entry.
		for info, err := range view.Walk(ctx, dir) {
			depth := strings.Count(info.GetName(), "/") + 1
			attached = attached[:min(depth, len(attached))]
			info.PathAttached = max(attached[len(attached)-1], info.GetAttached())
			attached = append(attached, info.PathAttached)
			if api.InUpload(info.GetName()) {
				for above := path.Dir(info.Name); holders != nil && above != "."; above = path.Dir(above) {
					holders[above] = true
				}
			} else if !yield(info, err) {
				return
			}
		}
	}
}

// compare visits every name of the two directories. It holds neither in memory. For holders, see walk.
func (s *syncing) compare(ctx context.Context, holders map[string]bool, visit func(pair) error) error {
	listing := func(func(client.Info, error) bool) {}
	if s.top.tree.IsDir() {
		listing = walk(ctx, s.View, s.tree, s.top.tree, holders)
	}
	next, stop := iter.Pull2(listing)
	defer stop()
	c := &comparison{local: s.local, up: s.up, visit: visit, next: next}
	if _, err := c.take(); err != nil {
		return err
	}
	if err := c.descend(s.top); err != nil {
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
		if c.up && (api.InStage(entry.Name()) || api.InUpload(entry.Name())) {
			continue
		}
		child, err := c.pairOf(path.Join(p.name, entry.Name()), entry)
		if err != nil {
			return err
		}
		if child.local == nil && child.tree.Entry == nil {
			continue
		}
		child.parent = &p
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
