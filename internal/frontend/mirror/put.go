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
	errSpecial = errors.New("is not a file, a directory or a symlink")
	errOpen    = errors.New("is still being written")
)

// Putter copies into the tree.
type Putter struct {
	Client   *client.Client
	Replace  bool // files that exist already
	Force    bool // even those that another client is writing
	Empty    bool // A stream that has no bytes may replace a file that has some.
	Progress *Progress

	matches *matches // It is told of each file that is copied.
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

func (p Putter) stream(ctx context.Context, r io.Reader, to string, o client.PutOptions) (uint64, error) {
	version, err := p.Client.PutFrom(ctx, to, io.TeeReader(r, p.Progress), o)
	if err == nil {
		p.Progress.done(1, version)
	}
	return version, err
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
	f, err := OpenSource(local)
	if err != nil {
		return err
	}
	defer f.Close()
	p.Progress.NoteACLBehind(local)
	_, err = p.stream(ctx, f, to, p.options(f.Metadata()))
	return err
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
			if !entry.IsDir() && isPart(entry.Name()) {
				return nil
			}
			info, err := entry.Info()
			if err != nil {
				return err
			}
			p.Progress.noteACL(name)
			return w.visit(name, path.Join(to, filepath.ToSlash(relative)), info, nil, occupant{})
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
		w.dirs = nil // No later transaction uses them.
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
	dirs []*directory // The walk is in these, the top one first.

	tx          *client.Tx
	made        int // So many of dirs are made by tx.
	files, size int
	copies      []copied     // These are the files of tx that can be remembered.
	required    []*directory // tx uses these together with other transactions.
}

// copied is a local file as it was read, and its path in the tree.
type copied struct {
	local fs.FileInfo
	to    string
}

// A modeRule adjusts the metadata for the copy of a local file.
type modeRule func(local fs.FileInfo, m *client.Metadata)

// optionsFor goes by the file that was opened, since the walk's look may be from before a chmod.
func (w *putWalk) optionsFor(dir *directory, f *Source, rule modeRule) client.PutOptions {
	o := w.options(w.metadataIn(dir, f.opened))
	if rule != nil {
		rule(f.opened, &o.Metadata)
	}
	return o
}

func (w *putWalk) visit(local, to string, info fs.FileInfo, rule modeRule, there occupant) (err error) {
	w.climbTo(to)
	switch mode := info.Mode(); {
	case mode.IsDir():
		err = w.addDirectory(local, to, info)
	case mode.IsRegular() && info.Size() > api.MaxInline:
		w.addLarge(local, to, info, rule, there)
	case mode.IsRegular():
		err = w.excuse(w.addSmall(local, to, rule, there))
	case mode&fs.ModeSymlink != 0:
		err = w.addSymlink(local, to, info, there)
	default:
		err = w.excuse(fmt.Errorf("%s %w", local, errSpecial))
	}
	w.added(to)
	return err
}

// excuse lets the walk go on without a file that has changed or gone, or is of a kind that has no bytes, if it may.
func (w *putWalk) excuse(err error) error {
	excusable := errors.Is(err, errChanged) || errors.Is(err, errOpen) || errors.Is(err, client.ErrUnfinished) ||
		errors.Is(err, errSpecial) || os.IsNotExist(err)
	if w.left == nil || !excusable {
		return err
	}
	w.left.add(err)
	return nil
}

func (w *putWalk) addDirectory(local, to string, info fs.FileInfo) error {
	info, err := withoutACL(local, info)
	if err != nil {
		return err
	}
	w.enter(to, info, 0)
	w.makeDirs()
	return nil
}

// addMode changes the mode of an entry, unless it has changed since the version seen.
func (w *putWalk) addMode(to string, mode uint32, seen uint64) {
	w.tx.IfUnchanged(to, seen).Update(to, client.Metadata{Mode: &mode})
	w.added(to)
}

// added sends the current transaction if it is full, now that it has an operation on one more path.
func (w *putWalk) added(to string) {
	w.size += 2 * len(to)
	if w.size >= batchBytes || w.tx.Len()+len(w.required) >= batchOps {
		w.flush()
	}
}

func (w *putWalk) addLarge(local, to string, info fs.FileInfo, rule modeRule, there occupant) {
	dir := w.current()
	if !slices.Contains(w.required, dir) {
		w.required = append(w.required, dir)
	}
	w.Progress.Total.Add(info.Size())
	w.large <- struct{}{}
	w.start(func() error {
		defer func() { <-w.large }()
		tx := w.Client.Begin()
		if err := dir.require(tx); err != nil {
			return err
		}
		f, err := w.open(local)
		if err != nil {
			return err
		}
		defer f.Close()
		content := io.TeeReader(stoppable{w.stopped, f}, w.Progress)
		return w.Client.Stage(w.ctx, content, nil, func(lease *client.WriteLease, chunks []*client.Chunk) error {
			there.putChunks(tx, to, lease, chunks, w.optionsFor(dir, f, rule))
			version, err := tx.Commit(w.ctx)
			if err != nil {
				return err
			}
			w.Progress.done(1, version)
			if f.settled {
				w.matches.add(stampOf(f.opened, to, version))
			}
			return nil
		})
	})
}

// open refuses a file that a program has open for writing, if the walk can go on without it.
func (w *putWalk) open(local string) (*Source, error) {
	f, err := OpenSource(local)
	if err == nil && w.left != nil && hasWriter(f.file) {
		_ = f.Close()
		return nil, fmt.Errorf("%s %w", local, errOpen)
	}
	return f, err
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

func (w *putWalk) addSmall(local, to string, rule modeRule, there occupant) error {
	f, err := w.open(local)
	if err != nil {
		return err
	}
	defer f.Close()
	data, err := io.ReadAll(f)
	if err != nil {
		return err
	}
	w.makeDirs()
	there.put(w.tx, to, data, w.optionsFor(w.current(), f, rule))
	if w.matches != nil && f.settled {
		w.copies = append(w.copies, copied{f.opened, to})
	}
	w.files, w.size = w.files+1, w.size+len(data)
	w.Progress.Total.Add(int64(len(data)))
	w.Progress.Bytes.Add(int64(len(data)))
	return nil
}

func (w *putWalk) addSymlink(local, to string, info fs.FileInfo, there occupant) error {
	target, err := os.Readlink(local)
	if err != nil {
		return err
	}
	w.makeDirs()
	options := there.guard(w.tx, to, w.options(w.metadataIn(w.current(), info)))
	w.tx.Symlink(target, to, options)
	w.files, w.size = w.files+1, w.size+len(target)
	return nil
}

func (w *putWalk) flush() {
	tx, files, copies := w.tx, w.files, w.copies
	w.tx, w.made, w.files, w.size, w.copies = w.Client.Begin(), 0, 0, 0, nil
	required := append(slices.Clip(w.required), w.current())
	w.required = []*directory{w.current()}
	if tx.Len() == 0 {
		return
	}
	w.start(func() error {
		if err := w.stopped.Err(); err != nil {
			return err
		}
		for _, dir := range required {
			if err := dir.require(tx); err != nil {
				return err
			}
		}
		version, err := tx.Commit(w.ctx)
		if err != nil {
			return err
		}
		w.Progress.Batches.Add(1)
		w.Progress.done(files, version)
		var stamps []stamp
		for _, c := range copies {
			stamps = append(stamps, stampOf(c.local, c.to, version))
		}
		w.matches.add(stamps...)
		return nil
	})
}

func (w *putWalk) start(write func() error) {
	w.group.Go(func() error {
		err := w.excuse(write())
		if w.left != nil {
			err = explainTaken(err)
		}
		if errors.Is(err, client.ErrUnknown) {
			w.doubt.Store(api.AsError(err))
		}
		return err
	})
}
