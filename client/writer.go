package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/sdk/write"
)

// forgetWait bounds the wait of Writer.Close for a commit that only tidies the file's entry.
const forgetWait = time.Second

// WriterOptions adjusts a Writer.
type WriterOptions struct {
	// Create makes the file at the first save, if there is none.
	Create bool
	// Spool is the local directory for what does not fit in the Budget. By default it is that for temporary files.
	Spool string
	// Together is for changes that must not pass for whole until they are all saved. A truncation then takes unsaved
	// appends back. If the Writer has to save by itself, the file is unfinished until Sync.
	Together bool
}

// Writer changes a file in place. Nobody else sees a change until it is saved,
// and a save moves only what has changed. Several Writers may share a file:
// their appends all arrive, each save's in one piece, and their writes to different
// ranges are all kept. Where those overlap the last save wins, and the former
// file goes to the trash. A Writer is not safe for concurrent use.
//
// The last to empty a file owns it. Once another has truncated it to 0 or opened it with O_TRUNC, a Writer that did
// not make the file, and has only ever appended, goes on in the new content. The save of any other fails with [ErrConflict].
//
// A Writer saves by itself when it has thousands of separate ranges, and before a write or truncation that reaches
// unsaved appends. After a save has ended in [ErrUnknown], the next change or save first sends that one again,
// and it is still applied only once.
type Writer struct {
	ctx    context.Context
	conn   *conn.Conn
	handle *write.Handle
	// meantFor is the destination of the last save that the caller asked for, if that was a SaveTo that has failed.
	meantFor *write.Destination
	unpin    func() // It releases the version that NewWriter was given. It can be called again.
}

// OpenWriter opens a file to change it. The context bounds all that the Writer does. Close it.
func (c *Client) OpenWriter(ctx context.Context, path string, o WriterOptions) (*Writer, error) {
	info, err := c.Stat(ctx, path)
	switch {
	case errors.Is(err, ErrNotFound) && o.Create:
		return c.NewWriter(ctx, path, 0, 0, o), nil
	case err != nil:
		return nil, err
	case info.IsDir():
		return nil, api.Errorf(ErrIsDirectory, path, "")
	case info.Kind != api.Kind_FILE:
		return nil, api.Errorf(ErrInvalid, path, "it is not a file")
	}
	return c.newWriter(ctx, write.Target{Path: path, Version: info.Version, Entry: info.Entry}, o), nil
}

// NewWriter is OpenWriter with no request, for a caller who knows the size of
// the file at some version. Version 0 means that there is no file yet. One that has left the history is pinned at once.
func (c *Client) NewWriter(ctx context.Context, path string, version uint64, size int64, o WriterOptions) *Writer {
	w := c.newWriter(ctx, write.Target{Path: path, Version: version, Entry: &Entry{Size: uint64(size)}}, o)
	if version != 0 { // The handle's own pin comes late, since it counts on a version that was the newest just now.
		w.unpin = sync.OnceFunc(c.conn.PinLater(version))
	}
	return w
}

func (c *Client) newWriter(ctx context.Context, file write.Target, o WriterOptions) *Writer {
	w := &Writer{ctx: ctx, conn: c.conn, unpin: func() {}}
	w.handle = c.files.Open(file, write.Options{Spool: o.Spool, Together: o.Together, Saved: func(write.Saved) {
		w.meantFor = nil
		w.unpin()
	}})
	return w
}

// Size returns the length of the file with the unsaved changes.
func (w *Writer) Size() int64 { return w.handle.Size() }

// IsNew reports whether there was no file, so that the next save is to make it.
func (w *Writer) IsNew() bool { return w.handle.Base().Version == 0 }

// Dirty reports whether the content has changed since the last save.
func (w *Writer) Dirty() bool { return w.handle.Dirty() }

// Write appends, so that a Writer is an io.Writer.
func (w *Writer) Write(data []byte) (int, error) {
	if _, err := w.Append(data); err != nil {
		return 0, err
	}
	return len(data), nil
}

// Append adds all of data, or none, to the end of the file. It returns the
// offset at which this Writer shows it. If others append first, it lands later.
func (w *Writer) Append(data []byte) (offset int64, err error) { return w.handle.Append(w.ctx, data) }

// WriteAt implements io.WriterAt.
func (w *Writer) WriteAt(data []byte, offset int64) (int, error) {
	if err := w.handle.WriteAt(w.ctx, data, offset); err != nil {
		return 0, err
	}
	return len(data), nil
}

// Truncate cuts the file to size, or extends it with a hole.
func (w *Writer) Truncate(size int64) error { return w.handle.Truncate(w.ctx, size) }

// ReadAt implements io.ReaderAt. It reads the file with the unsaved changes.
func (w *Writer) ReadAt(data []byte, offset int64) (int, error) {
	return w.handle.ReadAt(w.ctx, data, offset)
}

// CopyRange writes length bytes of one version of another file at offset, and saves. The two
// files then share chunks, so only a few bytes at its ends move. A long range may take several saves: if one but
// the first fails, so does CopyRange, with ErrUnknown. What the source only refers to, as an imported file does,
// is read and stored.
func (w *Writer) CopyRange(offset int64, from View, path string, fromOffset, length int64) error {
	ctx, end := w.conn.BeginWrite(w.ctx)
	defer end()
	source, err := from.Stat(ctx, path)
	switch {
	case err != nil:
		return err
	case source.Unfinished && !from.unfinished:
		return UnfinishedError(path)
	case !source.IsDir() && (fromOffset < 0 || fromOffset > int64(source.Size)-length):
		return api.Errorf(ErrInvalid, path,
			"it has %d bytes, and the range is from %d for %d", source.Size, fromOffset, length)
	}
	shared := &api.FileRange{
		Path: path, At: conn.At(source.Version), Offset: uint64(fromOffset), Length: uint64(length),
	}
	return w.handle.CopyStored(ctx, offset, shared)
}

// Saved is what a save did.
type Saved struct {
	Path    string
	Version uint64
	Size    int64
	Trashed bool // The former file went to the trash.
	Merged  bool // The file may also have changes by others, which the Writer did not show before.
	// Unfinished means that the file has a writer who has not finished it, and may be dead.
	Unfinished bool
	// TrashID is set only by [Client.Resave], if the file had been removed or replaced. The save then made this item of the trash.
	TrashID string
}

func savedOf(s write.Saved, err error) (Saved, error) {
	return Saved{
		Path: s.Path, Version: s.Version, Size: s.Size, Trashed: s.Trashed, Merged: s.Merged,
		Unfinished: s.Incomplete || (s.Entry.GetUnfinished() && s.TrashID == ""), TrashID: s.TrashID,
	}, err
}

// Sync saves all changes in one commit. It fails with ErrConflict or ErrNotFound
// if the file has been moved, replaced or removed, or emptied under a Writer that does more than append.
// After a failure the Writer still has the changes: try again, save them elsewhere with SaveTo, or Keep them.
func (w *Writer) Sync() (Saved, error) {
	if !w.handle.Unsaved() && !w.handle.LeftUnfinished() {
		return savedOf(write.Saved{Target: w.handle.Base(), Size: w.Size()}, nil)
	}
	w.meantFor = nil
	return savedOf(w.handle.Save(w.ctx, write.SaveOptions{Stage: api.Save_RESTING}))
}

// SaveOptions adjusts SaveTo.
type SaveOptions struct {
	// Create starts from an empty file if there is none at the path.
	Create bool
	// Replace puts the file as the Writer shows it in place of any other, which goes to the trash.
	// It never replaces a directory.
	Replace bool
	// Force lets Replace take the place of a file that another client is writing.
	Force bool
	// Exclusive makes Replace fail with ErrExists if there is anything to replace.
	Exclusive bool
	Metadata
}

// SaveTo commits tx, followed by the changes as a patch of the file at path. It leaves
// tx as it was. From then on the Writer is of that file.
//
// After ErrUnknown, call it again with the same operations, path and Replace: they are committed only once.
// If another save ended in ErrUnknown, its changes go to its file, and only Replace puts them in another too.
// Replace works even if that save can no longer be made.
func (w *Writer) SaveTo(tx *Tx, path string, o SaveOptions) (Saved, error) {
	to := &write.Destination{
		Before: tx.ops, Path: path, Create: o.Create, Whole: o.Replace, Force: o.Force,
		Exclusive: o.Replace && o.Exclusive,
	}
	to.Asked = askedBy(tx)
	w.meantFor = to
	options := write.SaveOptions{Stage: api.Save_RESTING, Metadata: o.message()}
	if tx.mark == nil {
		tx.client.keepOwnMark(w.ctx, to)
		return savedOf(w.handle.SaveTo(w.ctx, to, options))
	}

	// The save must be the last operation, so the mark makes the file if the save would.
	change, same := *tx.mark, tx.mark.at.GetPath() == path
	if same && to.Exclusive {
		to.Before = append(slices.Clone(to.Before), &api.Op{Op: &api.Op_Put{Put: &api.Put{Path: path}}})
		to.Exclusive = false
	}
	if same && (o.Create || o.Replace) {
		change.at = &api.Patch{Path: path, Create: true, Metadata: o.message()}
	}
	if same {
		change.saves = true
		to.Finish = &api.Finish{Path: path, Writer: change.name}
		if change.resume {
			to.Finish.Writer = 0
		}
		to.Resumed = change.resumed
	}
	var saved write.Saved
	err := change.commit(w.ctx, to.Before, func(ops []*api.Op) (_ *api.Ref, err error) {
		to.Before = ops
		saved, err = w.handle.SaveTo(w.ctx, to, options)
		if err != nil || !same {
			return nil, err
		}
		return &api.Ref{Id: saved.Entry.GetId(), Path: saved.Path, Version: saved.Version}, nil
	})
	return savedOf(saved, err)
}

// askedBy returns the operations of a transaction in a form that is the same at every try. A mark's own are not.
func askedBy(tx *Tx) []*api.Op {
	asked := slices.Clone(tx.ops)
	if change := tx.mark; change != nil {
		save := &api.Save{Writer: change.name, Lasting: !change.finish}
		asked = append(asked, &api.Op{Op: &api.Op_Patch{Patch: &api.Patch{Path: change.at.GetPath(), Save: save}}})
	}
	return asked
}

// Keep is for changes that could not be saved. It copies them to a new file in a local directory, with a record beside
// it, and returns its name. The chunks of a large file that are in the store already stay there, for five days or more.
//
// A later Keep takes the place of both, and a save that succeeds removes them.
// Once the Writer is closed, [Client.Resave] can make the save. If that was a SaveTo of another file, Resave must be
// given the path, and does not commit the transaction.
func (w *Writer) Keep(dir string, m Metadata) (name string, err error) {
	o := write.SaveOptions{Stage: api.Save_RESTING, Metadata: m.message(), Manual: true, MeantFor: w.meantFor}
	return w.handle.Keep(dir, o)
}

// Close drops what has not been saved. It does not save: call Sync first.
func (w *Writer) Close() error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(w.ctx), forgetWait)
	defer cancel()
	_ = w.handle.Forget(ctx) // The file is whole either way.
	if w.handle.LeftUnfinished() {
		_ = w.handle.Abandon(ctx) // Otherwise it counts as a live writer until the client's lease ends.
	}
	w.handle.Close()
	w.unpin()
	return nil
}

// DeclareWhole says that a file which dead writers have left unfinished is whole as it is.
// It stays unfinished while it has a live one.
func (c *Client) DeclareWhole(ctx context.Context, path string) (uint64, error) {
	return c.Apply(ctx, &api.Op{Op: &api.Op_Finish{Finish: &api.Finish{Path: path}}})
}
