package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/coppicefs/coppice/api"
)

// maxLeaseAge is how long a Writer saves under one write lease. No chunk under a live lease is collected.
const maxLeaseAge = 10 * time.Minute

// SaveOptions adjusts SaveTo.
type SaveOptions struct {
	// Create starts from an empty file if there is none at the path.
	Create bool
	// Replace puts the file as the Writer shows it in place of any other, which goes to the trash. It never replaces a directory.
	Replace bool
	// Force and SkipTrash adjust Replace, as in [PutOptions].
	Force, SkipTrash bool
	// Exclusive makes Replace fail with ErrExists if there is anything to replace.
	Exclusive bool
	// Trash sends the former file to the trash if a patch makes it lose any bytes.
	// Without it, a patch still does so if it overwrites what the Writer has not seen.
	Trash bool
	Metadata
}

// Saved is what a save did.
type Saved struct {
	Path    string
	Version uint64
	Size    int64
	Trashed bool // The former file went to the trash.
	Merged  bool // The file also has changes by others, which the Writer did not show before.
}

// Sync saves all changes in one commit. It fails with ErrConflict or ErrNotFound
// if the file has been moved, replaced or removed. After a failure the Writer
// still has the changes: try again, save them elsewhere with SaveTo, or Keep them.
func (w *Writer) Sync() (Saved, error) {
	if err := w.resolveDoubts(); err != nil {
		return Saved{}, err
	}
	exists := w.base.version != 0
	if exists && !w.Dirty() {
		saved := cmp.Or(w.late, Saved{Path: w.base.path, Version: w.base.version, Size: w.base.size})
		w.late = Saved{}
		return saved, nil
	}
	if len(w.doubts) > 0 {
		return Saved{}, w.doubts[0].unsettled
	}
	tx := w.client.Begin()
	if exists {
		tx.IfSame(w.base.path, w.base.version)
	}
	return w.saveTo(tx, w.base.path, SaveOptions{Create: !exists})
}

// save is for when the Writer cannot go on without one.
func (w *Writer) save() error {
	if w.options.Save != nil {
		return w.options.Save()
	}
	_, err := w.Sync()
	return err
}

// SaveTo commits tx, followed by the changes as a patch of the file at path. It leaves
// tx as it was. From then on the Writer is of that file.
//
// If an earlier save that ended in ErrUnknown turns out to have been applied, the changes
// are in its file, and only Replace puts them in another. Replace also works if nobody can tell any more.
func (w *Writer) SaveTo(tx *Tx, path string, o SaveOptions) (Saved, error) {
	if err := w.resolveDoubts(); err != nil {
		return Saved{}, err
	}
	if w.late.Version != 0 && !w.Dirty() {
		switch {
		case o.Exclusive:
			return Saved{}, api.Errorf(ErrExists, w.late.Path, "an earlier save has made the file after all")
		case path == w.late.Path:
			o.Replace = false // The content is saved, and only the metadata and the rest of tx are left.
		case !o.Replace && !tx.guards(path): // A caller who guards the path has followed the file there.
			return Saved{}, api.Errorf(ErrConflict, path, "an earlier save has put the changes in %s after all", w.late.Path)
		}
		o.Create = false
	}
	if len(w.doubts) > 0 && !o.Replace {
		return Saved{}, w.doubts[0].unsettled
	}
	return w.saveTo(tx, path, o)
}

// guards reports whether the transaction has a guard on path, or on a directory above it.
func (t *Tx) guards(path string) bool {
	return slices.ContainsFunc(t.ops, func(op *api.Op) bool { return op.GetGuard() != nil && api.Within(path, op.GetGuard().GetPath()) })
}

// saveTo is SaveTo for a caller who has made sure that no doubt stands in the way.
func (w *Writer) saveTo(tx *Tx, path string, o SaveOptions) (Saved, error) {
	if err := w.client.conn.VoidAbandoned(w.ctx); err != nil {
		return Saved{}, err
	}
	outcome, err := w.commit(tx, path, o)
	if errors.Is(err, ErrExpired) && w.uploader.replaceEndedLeases() {
		outcome, err = w.commit(tx, path, o)
	}
	if err != nil {
		return Saved{Version: outcome.GetVersion()}, err
	}
	mergedEarlier := w.late.Merged
	w.onPart = w.onPart && w.baseEnd() > 0
	saved := w.saved(path, outcome)
	saved.Merged = !o.Replace && (saved.Merged || mergedEarlier)
	return saved, nil
}

// commit makes one attempt at a save.
func (w *Writer) commit(before *Tx, path string, o SaveOptions) (*api.Outcome, error) {
	tx := &Tx{client: w.client, ops: slices.Clone(before.ops), mark: before.mark}
	if err := w.addChanges(tx, path, o); err != nil {
		return nil, err
	}
	d := doubt{Path: rawName(path), Finishes: tx.mark != nil && tx.mark.finish}
	send := func(ctx context.Context, fence *api.Fence, ops ...*api.Op) (*api.Outcome, error) {
		if w.appended.end() > 0 {
			return w.sendAppends(ctx, d, fence, ops)
		}
		return w.sendOverwrites(ctx, d, fence, ops)
	}
	return tx.apply(w.ctx, send, tx.ops)
}

// addChanges uploads what does not travel in the commit, and adds the operations of a save to tx.
func (w *Writer) addChanges(tx *Tx, path string, o SaveOptions) error {
	put := PutOptions{Replace: !o.Exclusive, Force: o.Force, SkipTrash: o.SkipTrash, Metadata: o.Metadata}
	showsPart := w.onPart && w.baseEnd() > 0 // A copy keeps its count of writers.
	if o.Replace && w.copying == nil && !showsPart && w.Size() <= api.MaxInline {
		data := make([]byte, w.Size())
		n, err := w.ReadAt(data, 0)
		if err != nil && err != io.EOF {
			return err
		}
		tx.Put(path, data[:n], put)
		return nil
	}
	edits, err := w.edits()
	if err != nil {
		return err
	}
	if o.Replace {
		o.Trash = false
		stored, err := w.measureBase()
		if err != nil {
			return err
		}
		if int64(stored.GetSize()) > w.baseEnd() {
			edits = slices.Insert(edits, 0, &api.Edit{Content: &api.Edit_Size{Size: uint64(w.baseEnd())}})
		}
		if w.baseEnd() == 0 {
			tx.Put(path, nil, put)
		} else if err := w.copyBase(tx, path, o, stored); err != nil {
			return err
		}
	}
	seen := w.seen
	if path != w.base.path {
		seen = 0 // That version says nothing of another file. A fingerprint holds for any.
	}
	tx.Patch(&api.Patch{
		Path: path, Edits: edits, Metadata: o.message(), Create: o.Create, Base: seen, BaseContent: w.seenContent, Trash: o.Trash,
	})
	return nil
}

// copyBase has tx put the base, of which stored tells, at path. A copy counts the writers of its source as dead
// ones, so it is rid of them if the mark that tx changes there answers for them all.
func (w *Writer) copyBase(tx *Tx, path string, o SaveOptions, stored Info) error {
	tx.Add(&api.Op{Op: &api.Op_Copy{Copy: &api.Copy{
		From: w.base.path, At: w.client.At(w.base.version).at, To: path, Replace: !o.Exclusive, Force: o.Force, SpareDirectory: true,
	}}})
	if tx.mark == nil || tx.mark.path != path || tx.mark.resume {
		return nil
	}
	change := *tx.mark // The caller's transaction stays as it was.
	if err := change.settle(w.ctx); err != nil {
		return err
	}
	change.ownCopy = change.aloneIn(w.base, stored)
	tx.mark = &change
	resumed, err := change.hasResumed(w.ctx, w.base, stored)
	if resumed {
		tx.ops = withoutDeadWriters(tx.ops, path)
	}
	return err
}

// measureBase returns the base as it is in its version, or no entry if none of it shows. Its size is not the one that the Writer's
// last save left if another's patch followed it in the same commit. As for a read, the Writer then shows the shorter.
func (w *Writer) measureBase() (Info, error) {
	if w.baseEnd() == 0 {
		return Info{}, nil
	}
	info, err := w.client.At(w.base.version).statInFull(w.ctx, w.base.path)
	if err != nil {
		return Info{}, err
	}
	w.base.size = min(w.base.size, int64(info.Size))
	return info, nil
}

// edits returns the unsaved changes, once the store has every chunk that they name.
func (w *Writer) edits() (edits []*api.Edit, err error) {
	if err := w.uploader.retryFailed(); err != nil {
		return nil, err
	}
	began := time.Now()
	var dirty int64
	for _, o := range w.overlays() {
		for _, s := range o.dirty() {
			dirty += s.length()
		}
	}
	if dirty > api.MaxInline {
		w.uploadDirty(true)
	}
	if err := w.uploader.waitToSave(began); err != nil {
		return nil, err
	}
	resize := func(size int64) {
		edits = append(edits, &api.Edit{Content: &api.Edit_Size{Size: uint64(size)}})
	}
	if w.cut != uncut {
		resize(w.cut)
	}
	for _, s := range w.written.spans {
		edit := &api.Edit{Offset: uint64(s.start)}
		if err := w.written.fillIn(edit, s); err != nil {
			return nil, err
		}
		edits = append(edits, edit)
	}
	if w.least > max(w.cut, w.written.end()) {
		resize(w.least)
	}
	for _, s := range w.appended.spans {
		edit := &api.Edit{Append: true}
		if err := w.appended.fillIn(edit, s); err != nil {
			return nil, err
		}
		edits = append(edits, edit)
	}
	if w.copying != nil {
		edits = append(edits, w.copying)
	}
	return edits, nil
}

// fillIn gives an edit the content of a span.
func (o *overlay) fillIn(edit *api.Edit, s span) error {
	if u := s.upload; u != nil {
		stored := &api.ChunkRange{WriteLease: u.writeLease.lease.ID, Chunk: u.chunk, Offset: uint64(s.at), Length: uint64(s.length())}
		edit.Content = &api.Edit_Chunk{Chunk: stored}
		return nil
	}
	data := make([]byte, s.length())
	edit.Content = &api.Edit_Data{Data: data}
	return o.bytesOf(s).read(data, 0)
}

// saved makes the result of a successful save the new base.
func (w *Writer) saved(path string, outcome *api.Outcome) Saved {
	s := Saved{Path: path, Version: outcome.GetVersion(), Size: w.Size()}
	w.seen = s.Version
	w.seenContent = 0
	if patched := outcome.GetPatched(); patched != nil {
		s.Size = int64(patched.GetSize())
		s.Trashed = patched.GetTrashed()
		s.Merged = patched.GetUnseen()
		w.seen = patched.GetBase()
		w.seenContent = patched.GetBaseContent()
	}
	w.discard()
	w.doubts = nil
	w.stray = nil
	w.late = Saved{}
	w.setBase(base{path: path, version: s.Version, size: s.Size})
	w.dropKept()
	if writeLease := w.uploader.writeLease; writeLease != nil {
		writeLease.copied.Store(0)
	}
	if time.Since(w.uploader.leaseTaken) > maxLeaseAge {
		if writeLease := w.uploader.endLease(); writeLease != nil {
			go writeLease.lease.Abandon()
		}
	}
	return s
}
