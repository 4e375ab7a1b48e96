package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

const (
	// Small files travel many to a transaction.
	batchOps        = 512
	batchBytes      = api.MaxWrite / 4
	parallelBatches = 16
)

var (
	errChanged = errors.New("changed while it was being read")
	errSpecial = errors.New("is not a file, a directory or a symlink")
)

// Putter copies into the tree.
type Putter struct {
	Client   *client.Client
	Replace  bool // files that exist already
	Force    bool // even those that another client is writing
	Empty    bool // A stream that has no bytes may replace a file that has some.
	Progress *Progress
}

// foresee fails now if the commit at the end of a long upload would, as things stand.
func (p Putter) foresee(ctx context.Context, to string) error {
	infos, err := p.Client.Shallow().StatAll(ctx, []string{path.Dir(to), to})
	switch {
	case errors.Is(err, client.ErrDenied):
		return p.mayWrite(ctx, to) // A token may allow the write and not the look.
	case err != nil:
		return err
	case infos[0].Err != nil:
		return infos[0].Err
	case infos[1].Err == nil && !p.Replace:
		return api.Errorf(api.Code_EXISTS, to, "")
	}
	return nil
}

func (p Putter) mayWrite(ctx context.Context, to string) error {
	token, err := p.Client.Whoami(ctx)
	if err != nil {
		return err
	}
	for _, g := range token.GetGrants() {
		if (g.GetWrite() || g.GetAdmin()) && api.Within(to, g.GetPath()) {
			return nil
		}
	}
	return api.Errorf(api.Code_DENIED, to, "token %s has no write right there", token.GetName())
}

func (p Putter) stream(ctx context.Context, r io.Reader, to string, o client.PutOptions) error {
	version, err := p.Client.PutFrom(ctx, to, io.TeeReader(r, p.Progress), o)
	if err == nil {
		p.Progress.done(1, version)
	}
	return err
}

// File copies one local file.
func (p Putter) File(ctx context.Context, local, to string) error {
	info, err := os.Stat(local)
	if err != nil {
		return err
	}
	if info.IsDir() {
		return api.Errorf(api.Code_IS_DIRECTORY, local, "")
	}
	if !info.Mode().IsRegular() { // It is a pipe or a device, such as the shell makes for <(producer).
		f, err := os.Open(local)
		if err != nil {
			return err
		}
		defer f.Close()
		return p.Stream(ctx, f, to)
	}
	if info.Size() > api.MaxInline {
		if err := p.foresee(ctx, to); err != nil {
			return err
		}
	}
	p.Progress.Total.Add(info.Size())
	f, err := openSource(local)
	if err != nil {
		return err
	}
	defer f.Close()
	return p.stream(ctx, f, to, p.options(currentUser().fresh(info)))
}

// source reads a local file, and fails at its end if it has changed since it was opened. What has been read may then be a part, or a mix.
type source struct {
	file   *os.File
	opened fs.FileInfo
}

func openSource(local string) (source, error) {
	file, err := os.Open(local)
	if err != nil {
		return source{}, err
	}
	opened, err := file.Stat() // On NFS, a look from before the open may be stale.
	if err != nil {
		return source{}, errors.Join(err, file.Close())
	}
	return source{file, opened}, nil
}

func (s source) Close() error { return s.file.Close() }

func (s source) Read(p []byte) (int, error) {
	n, err := s.file.Read(p)
	if !errors.Is(err, io.EOF) {
		return n, err
	}
	now, err := s.file.Stat()
	if err != nil {
		return n, err
	}
	if now.Size() != s.opened.Size() || !now.ModTime().Equal(s.opened.ModTime()) {
		return n, fmt.Errorf("%s %w", s.file.Name(), errChanged)
	}
	return n, io.EOF
}

func (p Putter) options(m client.Metadata) client.PutOptions {
	return client.PutOptions{Replace: p.Replace, Force: p.Force, Metadata: m}
}

// Tree copies a local directory, so that to holds what it holds. That takes
// many transactions: after an error, some of the files may be there. Unless
// that is ErrUnknown, Progress has counted them all, and no more will come.
func (p Putter) Tree(ctx context.Context, local, to string) error {
	if info, err := os.Stat(local); err != nil || !info.IsDir() {
		return p.File(ctx, local, to)
	}
	local, err := filepath.EvalSymlinks(local)
	if err != nil {
		return err
	}
	return p.gather(ctx, nil, func(w *putWalk) error {
		return filepath.WalkDir(local, func(name string, entry fs.DirEntry, err error) error {
			relative, relErr := filepath.Rel(local, name)
			if err := errors.Join(err, relErr, w.stopped.Err()); err != nil {
				return err
			}
			info, err := entry.Info()
			if err != nil {
				return err
			}
			return w.visit(name, path.Join(to, filepath.ToSlash(relative)), info)
		})
	})
}

// gather puts all that a walk visits. A file that changes while it is read stops that, unless it can be left out.
func (p Putter) gather(ctx context.Context, left *leftOut, walk func(*putWalk) error) error {
	group, stopped := errgroup.WithContext(ctx)
	group.SetLimit(parallelBatches)
	w := &putWalk{
		Putter: p, ctx: ctx, stopped: stopped, group: group, large: make(chan struct{}, parallelLarge),
		user: currentUser(), tx: p.Client.Begin(), left: left,
	}
	err := walk(w)
	if err == nil {
		w.flush()
	}
	failure := group.Wait()
	if doubt := w.doubt.Load(); doubt != nil {
		return doubt
	}
	return cmp.Or(failure, err)
}

// putWalk gathers the entries of a walk into transactions. These run in any
// order, so each makes the directories that it needs, with their own modes.
// A private directory is thus never open, not even for a moment.
type putWalk struct {
	Putter
	ctx context.Context
	// stopped ends at the first failure. That must not cancel a commit, whose outcome would then be unknown.
	stopped context.Context
	group   *errgroup.Group
	large   chan struct{}
	doubt   atomic.Pointer[api.Error] // If it is set, a write has ended in doubt, which says more than any refusal.

	left *leftOut
	user user
	dirs []directory // The walk is in these, the top one first.

	tx          *client.Tx
	made        int // So many of dirs are made by tx.
	files, size int
}

// directory is one that a walk has to make, unless it exists.
type directory struct {
	path string
	client.MkdirOptions
	ensure func() error // It commits this directory and those above it, once.
}

func (w *putWalk) visit(local, to string, info fs.FileInfo) (err error) {
	w.climbTo(to)
	switch mode := info.Mode(); {
	case mode.IsDir():
		w.enter(to, info)
		w.makeDirs()
	case mode.IsRegular() && info.Size() > api.MaxInline:
		w.addLarge(local, to, info)
	case mode.IsRegular():
		err = w.excuse(w.addSmall(local, to, info))
	case mode&fs.ModeSymlink != 0:
		err = w.addSymlink(local, to, info)
	default:
		err = w.excuse(fmt.Errorf("%s %w", local, errSpecial))
	}
	if w.size += 2 * len(to); w.size >= batchBytes || w.tx.Len() >= batchOps {
		w.flush()
	}
	return err
}

// excuse lets the walk go on without a file that has changed or gone, or is of a kind that has no bytes, if it may.
func (w *putWalk) excuse(err error) error {
	if w.left == nil || !errors.Is(err, errChanged) && !errors.Is(err, errSpecial) && !os.IsNotExist(err) {
		return err
	}
	w.left.add(err)
	return nil
}

// climbTo leaves the directories that a path is not in.
func (w *putWalk) climbTo(to string) {
	for len(w.dirs) > 0 && !api.Within(to, w.dirs[len(w.dirs)-1].path) {
		w.dirs = w.dirs[:len(w.dirs)-1]
	}
	w.made = min(w.made, len(w.dirs))
}

// enter goes into a directory, which is made once something needs it.
func (w *putWalk) enter(to string, info fs.FileInfo) {
	w.climbTo(to)
	dir := directory{path: to, MkdirOptions: client.MkdirOptions{Parents: true, Metadata: w.user.preserved(info)}}
	chain := append(slices.Clip(w.dirs), dir)
	chain[len(chain)-1].ensure = sync.OnceValue(func() error {
		tx := w.Client.Begin()
		if addMkdirs(tx, chain) == 0 {
			return nil
		}
		_, err := tx.Commit(w.ctx)
		return err
	})
	w.dirs = chain
}

// makeDirs has the current transaction make the directories that the walk is in.
func (w *putWalk) makeDirs() {
	w.size += addMkdirs(w.tx, w.dirs[w.made:])
	w.made = len(w.dirs)
}

// addMkdirs returns about how many bytes it has added to tx.
func addMkdirs(tx *client.Tx, dirs []directory) (size int) {
	for _, dir := range dirs {
		if dir.path != "/" {
			tx.Mkdir(dir.path, dir.MkdirOptions)
			size += len(dir.path)
		}
	}
	return size
}

func (w *putWalk) addLarge(local, to string, info fs.FileInfo) {
	o := w.options(w.user.preserved(info))
	ensureParent := w.dirs[len(w.dirs)-1].ensure
	w.Progress.Total.Add(info.Size())
	w.large <- struct{}{}
	w.start(func() error {
		defer func() { <-w.large }()
		if err := ensureParent(); err != nil {
			return err
		}
		f, err := openSource(local)
		if err != nil {
			return err
		}
		defer f.Close()
		return w.stream(w.ctx, stoppable{w.stopped, f}, to, o)
	})
}

// stoppable is a reader that fails once ctx has ended. That stops an upload, but not its commit.
type stoppable struct {
	ctx context.Context
	r   io.Reader
}

func (s stoppable) Read(p []byte) (int, error) {
	if err := s.ctx.Err(); err != nil {
		return 0, err
	}
	return s.r.Read(p)
}

func (w *putWalk) addSmall(local, to string, info fs.FileInfo) error {
	f, err := openSource(local)
	if err != nil {
		return err
	}
	defer f.Close()
	data, err := io.ReadAll(f)
	if err != nil {
		return err
	}
	w.makeDirs()
	w.tx.Put(to, data, w.options(w.user.preserved(info)))
	w.files, w.size = w.files+1, w.size+len(data)
	w.Progress.Total.Add(int64(len(data)))
	w.Progress.Bytes.Add(int64(len(data)))
	return nil
}

func (w *putWalk) addSymlink(local, to string, info fs.FileInfo) error {
	target, err := os.Readlink(local)
	if err != nil {
		return err
	}
	w.makeDirs()
	w.tx.Symlink(target, to, w.options(w.user.preserved(info)))
	w.files, w.size = w.files+1, w.size+len(target)
	return nil
}

func (w *putWalk) flush() {
	tx, files := w.tx, w.files
	w.tx, w.made, w.files, w.size = w.Client.Begin(), 0, 0, 0
	if tx.Len() == 0 {
		return
	}
	w.start(func() error {
		if err := w.stopped.Err(); err != nil {
			return err
		}
		version, err := tx.Commit(w.ctx)
		if err == nil {
			w.Progress.done(files, version)
		}
		return err
	})
}

func (w *putWalk) start(write func() error) {
	w.group.Go(func() error {
		err := w.excuse(write())
		if errors.Is(err, client.ErrUnknown) {
			w.doubt.Store(api.AsError(err))
		}
		return err
	})
}
