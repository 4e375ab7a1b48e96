package client

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
)

const maxLinks = 40 // symlinks followed in one name

// FS returns the view as an io/fs file system whose "." is "/". It follows
// symlinks, within the tree. Use a [Pin]'s for all of its reads to see one version.
func (v View) FS(ctx context.Context) fs.FS { return treeFS{ctx: ctx, view: v} }

type treeFS struct {
	ctx  context.Context
	view View
}

func (t treeFS) Open(name string) (fs.File, error) {
	resolved, info, err := t.resolve(name, true)
	// A symlink on the way fixes the version before the file's writer has been asked whether it has closed it.
	if err == nil && info.Unfinished && !t.view.unfinished && t.view.AwaitFinish(t.ctx, resolved) {
		resolved, info, err = t.resolve(name, true)
	}
	if err != nil {
		return nil, pathError("open", name, err)
	}
	view, stat := t.view.numbered(info.Version), fileInfo{info: info, name: path.Base(name)}
	if info.IsDir() {
		return &fsDir{fs: treeFS{ctx: t.ctx, view: view}, path: resolved, stat: stat}, nil
	}
	f, err := view.Open(t.ctx, resolved)
	if err != nil {
		return nil, pathError("open", name, err)
	}
	return fsFile{File: f, stat: stat}, nil
}

func (t treeFS) Stat(name string) (fs.FileInfo, error)  { return t.stat("stat", name, true) }
func (t treeFS) Lstat(name string) (fs.FileInfo, error) { return t.stat("lstat", name, false) }

func (t treeFS) stat(op, name string, follow bool) (fs.FileInfo, error) {
	_, info, err := t.resolve(name, follow)
	if err != nil {
		return nil, pathError(op, name, err)
	}
	return fileInfo{info: info, name: path.Base(name)}, nil
}

func (t treeFS) ReadLink(name string) (string, error) {
	_, info, err := t.resolve(name, false)
	if err == nil && info.Kind != api.Kind_SYMLINK {
		err = fs.ErrInvalid
	}
	if err != nil {
		return "", pathError("readlink", name, err)
	}
	return info.Target, nil
}

// resolve returns the path that a name leads to, through symlinks, at one version.
func (t treeFS) resolve(name string, followLast bool) (string, Info, error) {
	if !fs.ValidPath(name) {
		return "", Info{}, fs.ErrInvalid
	}
	view, dir, names := t.view, "/", strings.Split(name, "/")
	for links := 0; links <= maxLinks; {
		// What ".." means depends on the symlinks before it, so each step goes no further than the next.
		n := slices.Index(names, "..")
		if n < 0 {
			n = len(names)
		}
		step, rest := path.Join(dir, path.Join(names[:n]...)), names[n:]
		found, info, err := view.firstLink(t.ctx, step)
		if err != nil {
			return "", Info{}, err
		}
		view = view.numbered(info.Version)
		last := found == step && len(rest) == 0
		switch {
		case info.Kind == api.Kind_SYMLINK && (followLast || !last):
			links++
			dir, names = path.Dir(found), append(strings.Split(info.Target+step[len(found):], "/"), rest...)
			if path.IsAbs(info.Target) {
				dir = "/"
			}
		case last:
			return step, info, nil
		case info.IsDir():
			dir, names = path.Dir(step), rest[1:]
		default:
			return "", Info{}, api.Errorf(ErrNotDirectory, step, "")
		}
	}
	return "", Info{}, api.Errorf(ErrInvalid, "", "too many symlinks")
}

// numbered returns a view with the same options, of the version with this number.
func (v View) numbered(version uint64) View {
	v.at, v.lagging = v.client.At(version).at, false
	return v
}

// firstLink returns the first symlink on the way to a path, or else the path itself.
func (v View) firstLink(ctx context.Context, to string) (string, Info, error) {
	info, err := v.Stat(ctx, to)
	if !errors.Is(err, ErrNotDirectory) {
		return to, info, err
	}
	link, parent, parentErr := v.client.At(info.Version).firstLink(ctx, path.Dir(to))
	if parentErr != nil || parent.Kind == api.Kind_SYMLINK {
		return link, parent, parentErr
	}
	return to, info, err
}

func pathError(op, name string, err error) error {
	switch api.CodeOf(err) {
	case ErrNotFound:
		err = fs.ErrNotExist
	case ErrDenied:
		err = fs.ErrPermission
	}
	return &fs.PathError{Op: op, Path: name, Err: err}
}

type fsFile struct {
	*File
	stat fileInfo
}

func (f fsFile) Stat() (fs.FileInfo, error) { return f.stat, nil }

// fsDir reads a directory at the version at which it was opened.
type fsDir struct {
	fs    treeFS
	path  string
	stat  fileInfo
	after string
	unpin func() // It is set from the first ReadDir that leaves entries for later.
}

func (d *fsDir) Stat() (fs.FileInfo, error) { return d.stat, nil }

func (d *fsDir) Close() error {
	if d.unpin != nil {
		d.unpin()
	}
	return nil
}

func (d *fsDir) Read([]byte) (int, error) {
	return 0, pathError("read", strings.TrimPrefix(d.path, "/"), ErrIsDirectory)
}

func (d *fsDir) ReadDir(n int) ([]fs.DirEntry, error) {
	var entries []fs.DirEntry
	for info, err := range d.fs.view.List(d.fs.ctx, d.path, ListOptions{After: d.after, Limit: uint64(max(n, 0))}) {
		if err != nil {
			return entries, pathError("readdir", strings.TrimPrefix(d.path, "/"), err)
		}
		entries, d.after = append(entries, fs.FileInfoToDirEntry(info.FileInfo())), info.Name
	}
	if n > 0 && len(entries) == n && d.unpin == nil {
		d.unpin = d.fs.view.client.conn.PinLater(d.stat.info.Version)
	}
	if n > 0 && len(entries) == 0 {
		return nil, io.EOF
	}
	return entries, nil
}
