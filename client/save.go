package client

import (
	"context"
	"time"

	"github.com/coppicefs/coppice/api"
)

// maxLeaseAge is how long a Writer saves under one write lease. No chunk under a live lease is collected.
const maxLeaseAge = 10 * time.Minute

// SaveOptions adjusts SaveTo.
type SaveOptions struct {
	// Create starts from an empty file if there is none at the path.
	Create bool
	// Replace puts the file as the Writer shows it in place of any other, which goes to the trash.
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
	tx := w.client.Begin()
	exists := w.base.version != 0
	if exists && !w.Dirty() {
		return Saved{Path: w.base.path, Version: w.base.version, Size: w.base.size}, nil
	}
	if exists {
		tx.IfSame(w.base.path, w.base.version)
	}
	return w.SaveTo(tx, w.base.path, SaveOptions{Create: !exists})
}

// save is for when the Writer cannot go on without one.
func (w *Writer) save() error {
	if w.options.Save != nil {
		return w.options.Save()
	}
	_, err := w.Sync()
	return err
}

// SaveTo adds the changes to tx as a patch of the file at path, and commits it.
// From then on the Writer is of that file.
func (w *Writer) SaveTo(tx *Tx, path string, o SaveOptions) (Saved, error) {
	earlier, err := w.resolveDoubt()
	if err != nil {
		return Saved{}, err
	}
	if err := w.client.voidAbandoned(w.ctx); err != nil {
		return Saved{}, err
	}
	if earlier.Version != 0 && earlier.Path == path {
		o.Replace = false // The content is saved, and only the metadata and the rest of tx are left.
	}
	if err := w.addChanges(tx, path, o); err != nil {
		return Saved{}, err
	}
	send := w.client.send
	if w.appended.end() > 0 {
		send = func(ctx context.Context, fence *api.Fence, ops ...*api.Op) (*api.Outcome, error) {
			return w.sendAppends(ctx, path, fence, ops)
		}
	}
	outcome, err := tx.apply(w.ctx, send, tx.ops)
	if err != nil {
		return Saved{Version: outcome.GetVersion()}, err
	}
	saved := w.saved(path, outcome)
	saved.Merged = !o.Replace && (saved.Merged || earlier.Merged)
	return saved, nil
}

// resolveDoubt returns the save that ended in ErrUnknown, if there is one and it was applied.
func (w *Writer) resolveDoubt() (Saved, error) {
	d := w.doubt
	if d == nil {
		return Saved{}, nil
	}
	outcome, err := w.client.resolve(w.ctx, d)
	if err != nil {
		return Saved{}, err
	}
	w.doubt = nil
	if outcome == nil {
		return Saved{}, nil
	}
	return w.saved(d.Path, outcome), nil
}

// addChanges uploads what does not travel in the commit, and adds the operations of a save to tx.
func (w *Writer) addChanges(tx *Tx, path string, o SaveOptions) error {
	put := PutOptions{Replace: !o.Exclusive, Force: o.Force, SkipTrash: o.SkipTrash, Metadata: o.Metadata}
	if o.Replace && w.copying == nil && w.Size() <= api.MaxInline {
		data := make([]byte, w.Size())
		if _, err := w.ReadAt(data, 0); err != nil {
			return err
		}
		tx.Put(path, data, put)
		return nil
	}
	edits, err := w.edits()
	if err != nil {
		return err
	}
	if o.Replace {
		o.Trash = false
		if w.baseEnd() == 0 {
			tx.Put(path, nil, put)
		} else {
			tx.Copy(w.base.path, path, CopyOptions{From: w.client.At(w.base.version), Replace: !o.Exclusive, Force: o.Force})
		}
	}
	tx.Patch(&api.Patch{
		Path: path, Edits: edits, Metadata: o.message(), Create: o.Create, Base: w.seen, BaseContent: w.seenContent, Trash: o.Trash,
	})
	return nil
}

// edits returns the unsaved changes, once the store has every chunk that they name.
func (w *Writer) edits() (edits []*api.Edit, err error) {
	if err := w.uploader.retryFailed(); err != nil {
		return nil, err
	}
	var dirty int64
	for _, o := range w.overlays() {
		for _, s := range o.dirty() {
			dirty += s.length()
		}
	}
	if dirty > api.MaxInline {
		w.uploadDirty(true)
	}
	if err := w.uploader.wait(); err != nil {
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
		stored := &api.ChunkRange{WriteLease: u.writeLease.lease.id, Chunk: u.chunk, Offset: uint64(s.at), Length: uint64(s.length())}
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
	w.setBase(base{path: path, version: s.Version, size: s.Size})
	w.dropKept()
	if writeLease := w.uploader.writeLease; writeLease != nil {
		writeLease.copied.Store(0)
	}
	if time.Since(w.uploader.leaseTaken) > maxLeaseAge {
		if writeLease := w.uploader.endLease(); writeLease != nil {
			go writeLease.lease.abandon(w.ctx)
		}
	}
	return s
}
