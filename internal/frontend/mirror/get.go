package mirror

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/durable"
	"github.com/coppicefs/coppice/internal/base/localmode"
)

const (
	partPrefix   = ".coppice-"
	partLetters  = 26
	parallelGets = 128
	largeGet     = 1 << 20 // bytes, beyond which a file counts against parallelLarge
)

// Getter copies out of the tree. A local file appears whole or not at all, even after a power cut, if its file system can sync.
type Getter struct {
	View     client.View
	Progress *Progress
	// Unfinished copies what there is of unfinished files. Without it, Tree copies the others, and then fails.
	Unfinished bool
	// Merge lets Tree copy into a directory that is not empty, which may then hold files of several versions.
	Merge bool

	matches *matches // It is told of each file that is copied from a directory.
	// mayReplace, if it is set, is asked about what has a file's name, just before the copy takes that.
	mayReplace func(now fs.FileInfo) bool
}

func (g Getter) open(ctx context.Context, path string) (*client.File, error) {
	if g.Unfinished {
		return g.View.WithUnfinished().Open(ctx, path)
	}
	return g.View.Open(ctx, path)
}

// File copies one file to local, or into it if that is a directory.
func (g Getter) File(ctx context.Context, from, local string) error {
	f, err := g.open(ctx, from)
	if err != nil {
		return err
	}
	defer f.Close()
	g.Progress.Total.Add(f.Size())
	switch info, err := os.Stat(local); {
	case err != nil:
	case info.IsDir():
		local += "/" + path.Base(from)
	case !info.Mode().IsRegular(): // a device or a pipe is written to, never replaced
		out, err := os.OpenFile(local, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		return g.writeInto(f, out)
	default:
		if dir, number, ok := descriptorOf(local); ok {
			out, err := duplicate(dir, number)
			if err != nil {
				return fmt.Errorf("%s: %w", local, err)
			}
			return g.writeInto(f, out)
		}
		if local, err = filepath.EvalSymlinks(local); err != nil {
			return err
		}
	}
	dir, name := split(local)
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	_, err = g.save(newMaker(g.Progress), f, f.Info(), root, name)
	return err
}

// split returns the directory of a local path, and the name in it. To clean it would misread a ".." after a symlink.
func split(local string) (dir, name string) {
	dir, name = filepath.Split(local)
	return cmp.Or(dir, "."), name
}

// writeInto copies into what is open already, and closes it.
func (g Getter) writeInto(f *client.File, out *os.File) error {
	if err := errors.Join(g.copy(f, out), out.Close()); err != nil {
		return err
	}
	g.Progress.done(1, f.Info().Version)
	return nil
}

func (g Getter) copy(f *client.File, out *os.File) error {
	_, err := f.WriteTo(io.MultiWriter(out, g.Progress))
	return err
}

// save makes a local file that is no more open than the entry like. It returns that file as it was before it got its name.
func (g Getter) save(m maker, f *client.File, like client.Info, root *os.Root, name string) (saved fs.FileInfo, err error) {
	err = g.replace(root, name, f.Info(), func(temporary string) error {
		out, err := m.createFor(root, temporary, name, like)
		if err != nil {
			return err
		}
		err = g.copy(f, out)
		if err == nil {
			err = durable.SyncIfSupported(out) // A power cut could otherwise leave the name with a part of the file.
		}
		if err := errors.Join(err, out.Close()); err != nil {
			return err
		}
		if err := root.Chtimes(temporary, f.Info().ModTime(), f.Info().ModTime()); err != nil {
			return err
		}
		saved, err = root.Lstat(temporary)
		return err
	})
	return saved, err
}

// isPart reports whether a local name is one that replace gives to a file until it is whole. A kill leaves such files.
func isPart(name string) bool {
	letters, found := strings.CutPrefix(name, partPrefix)
	return found && len(letters) == partLetters && strings.Trim(letters, "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567") == ""
}

// replace has a file made under another name, and then puts it in place.
func (g Getter) replace(root *os.Root, name string, info client.Info, create func(temporary string) error) error {
	temporary := filepath.Join(filepath.Dir(name), partPrefix+rand.Text()[:partLetters])
	err := create(temporary)
	if err == nil {
		err = g.checkOccupant(root, name)
	}
	if err == nil {
		err = root.Rename(temporary, name)
	}
	if err != nil {
		_ = root.Remove(temporary)
		return err
	}
	g.Progress.done(1, info.Version)
	return nil
}

// checkOccupant spares a local file that has come or changed during a fetch. A local disk has no trash.
func (g Getter) checkOccupant(root *os.Root, name string) error {
	if g.mayReplace == nil {
		return nil
	}
	now, err := root.Lstat(name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err == nil && !g.mayReplace(now):
		return errChangedSinceSeen(filepath.Join(root.Name(), name))
	}
	return err
}

// Tree copies a directory as it is at one version, so that local holds what
// it holds. No name or symlink in the tree can make it write outside local,
// and it writes through no symlink beneath local.
func (g Getter) Tree(ctx context.Context, from, local string) error {
	// The copy is made by the version's number, which may still show more than a directory's name keeps.
	if _, err := g.View.Shallow().Usage(ctx, from); err != nil {
		return err
	}
	for name, err := range g.View.UnfinishedFiles(ctx, from) {
		if err == nil && !g.Unfinished {
			g.View.AwaitFinish(ctx, name) // The version could fall between a file's last close and its finish.
		}
		break
	}
	view, release, err := g.View.Hold(ctx)
	if err != nil {
		return err
	}
	defer release()
	g.View = view
	top, err := view.Stat(ctx, from)
	if err != nil {
		return err
	}
	if !top.IsDir() {
		return g.File(ctx, from, local)
	}
	if !g.Merge && hasEntries(local) {
		return api.Errorf(api.Code_EXISTS, local, "it is not empty, so the copy would be mixed with what is there")
	}
	g.Progress.Total.Add(int64(top.Size))
	g.Progress.done(0, top.Version)
	if err := makeTop(local, top); err != nil {
		return err
	}
	return g.fetch(ctx, from, local, func(fetch fetcher) error {
		for info, err := range walk(ctx, view, from, top, nil) {
			if err != nil {
				return err
			}
			if err := fetch(info, nil); err != nil {
				return err
			}
		}
		return nil
	})
}

// hasEntries reports whether a local path is a directory with something in it. Other faults are left to the copy.
func hasEntries(local string) bool {
	dir, err := os.Open(local + string(filepath.Separator))
	if err != nil {
		return false
	}
	defer dir.Close()
	names, _ := dir.Readdirnames(1)
	return len(names) > 0
}

// MakeDirectory makes a local directory that is no more open than one of the tree, unless it exists.
func MakeDirectory(local string, like client.Info) error { return makeTop(local, like) }

// makeTop makes the directory that a copy goes into, unless it exists.
func makeTop(local string, top client.Info) error {
	existing, err := os.Stat(local)
	if err == nil {
		markTop(local, existing, top)
	}
	if !errors.Is(err, fs.ErrNotExist) || local == "" {
		return err
	}
	mode := uint32(top.FileMode().Perm())
	if !localmode.GroupMatters(mode) && top.Mode&(syscall.S_ISGID|syscall.S_ISVTX) == 0 {
		return os.MkdirAll(local, fs.FileMode(mode|0o700))
	}
	dir, name := split(strings.TrimRight(local, "/"))
	if err := os.MkdirAll(dir, fs.FileMode(mode|0o700)); err != nil {
		return err
	}
	parent, err := os.OpenRoot(dir)
	if err != nil { // It may allow the write and not the look.
		return os.Mkdir(local, fs.FileMode(localmode.InOtherGroup(mode)|0o700))
	}
	defer parent.Close()
	return newMaker(nil).createDir(parent, name, top)
}

// A selection visits some entries beneath a directory, each after those that hold it.
type selection func(fetcher) error

// A fetcher copies an entry. Without Merge it replaces only the local file that was seen, which may be nil.
type fetcher func(info client.Info, seen fs.FileInfo) error

// fetch copies the selected entries of a directory. It leaves out those that are unfinished, and then fails with them.
func (g Getter) fetch(ctx context.Context, from string, local string, each selection) error {
	root, err := os.OpenRoot(local)
	if err != nil {
		return err
	}
	defer root.Close()
	top, err := root.Stat(".")
	if err != nil {
		return err
	}
	m := makerBeneath(top, g.Progress)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelGets)
	large := make(chan struct{}, parallelLarge)
	var left leftOut
	err = each(func(info client.Info, seen fs.FileInfo) error {
		if info.IsDir() {
			return m.makeDir(root, info)
		}
		if info.Unfinished && !g.Unfinished {
			left.add(client.UnfinishedError(api.Join(from, info.Name)))
			return nil
		}
		guarded := g
		if !g.Merge {
			guarded.mayReplace = func(now fs.FileInfo) bool { return isAsSeen(now, seen) }
		}
		group.Go(func() error {
			if info.Size > largeGet {
				large <- struct{}{}
				defer func() { <-large }()
			}
			return guarded.entry(ctx, m, from, info, root)
		})
		return ctx.Err()
	})
	return cmp.Or(group.Wait(), err, left.err())
}

// makeDir refuses a symlink that is in the way, since what is in the directory would be written through it.
func (m maker) makeDir(root *os.Root, dir client.Info) error {
	old, err := root.Lstat(dir.Name)
	if err == nil && old.Mode()&fs.ModeSymlink != 0 {
		return fmt.Errorf("%s is a symlink here, but a directory in the tree: remove the link, and try again", filepath.Join(root.Name(), dir.Name))
	}
	return m.createDir(root, dir.Name, dir)
}

func (g Getter) entry(ctx context.Context, m maker, dir string, info client.Info, root *os.Root) error {
	if info.Kind == api.Kind_SYMLINK {
		return g.replace(root, info.Name, info, func(temporary string) error { return root.Symlink(info.Target, temporary) })
	}
	f, err := g.open(ctx, api.Join(dir, info.Name))
	if err != nil {
		return err
	}
	defer f.Close()
	saved, err := g.save(m, f, info, root, info.Name)
	if err != nil || g.matches == nil {
		return err
	}
	named, err := root.Lstat(info.Name) // The rename has moved its ctime.
	if err == nil && os.SameFile(saved, named) {
		g.matches.add(stampOf(named, api.Join(dir, info.Name), unchangedSince(info)))
	}
	return nil
}
