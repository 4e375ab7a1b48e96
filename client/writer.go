package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// A Writer shows the file as it would be if it were saved now, and nobody else had changed it:
//
//	base      |========== the stored file ==========|
//	cut                               ^ nothing of the base shows beyond the lowest truncation
//	written       |--|      |-----|        |---|        at fixed offsets; a gap is a hole
//	appended                                   |-----|  wherever the end is when the save commits
//
// A byte that is written starts in the spool (spool.go) as part of a dirty span
// (overlay.go). A span that reaches the size of a chunk is uploaded in the
// background, and then leaves the spool (uploader.go). A save sends the rest, and
// commits one Patch that names all the spans (save.go).
//
// Invariants:
//   - Every byte that was written and not saved is in the spool, or in a chunk
//     under a write lease that outlasts any outage.
//   - The bytes of an upload never change. Writing over them makes a new dirty span.
//   - Appended bytes have no offset until they are saved. So before a write or a
//     truncation that reaches them, the Writer saves. Only halfway through an append does a write change them where they lie.
//   - While it is unknown whether a save with appends was applied, nothing more is
//     written for as long as the answer can be had, and the appends are not sent again (doubt.go).

const (
	// A Writer saves by itself when it has maxSpans, so that a save always fits in one write.
	maxSpans = 16_000
	// It lets spareSpans more come while its caller is halfway through an append.
	spareSpans = 4_000
	// maxSaveEdits fit in one write, even if each names a chunk. Only a Writer that cannot save by itself comes to have more.
	maxSaveEdits = 24_000
	// It uploads all that is dirty when that takes maxDirtyPages, however scattered it is.
	maxDirtyPages = 256 << 20 / spoolPageSize

	uncut = math.MaxInt64
)

// WriterOptions adjusts a Writer.
type WriterOptions struct {
	// Create makes the file at the first save, if there is none.
	Create bool
	// Spool is the local directory for what does not fit in the Budget. By default it is that for temporary files.
	Spool string
	// KeepRecent keeps the last 512 MiB that the client uploaded for a minute,
	// so that it can read them while the store still hides them.
	KeepRecent bool
	// Save, if set, is called in place of Sync when the Writer has to save. It
	// is for a caller who follows the file through moves, and must call SaveTo.
	Save func() error
	// Halfway, if set, reports whether the last Append was a first part, which must be saved together with the next.
	// Meanwhile neither Append nor a WriteAt within the file has the Writer save, unless they add thousands of ranges.
	Halfway func() bool
}

// Writer changes a file in place. Nobody else sees a change until it is saved,
// and a save moves only what has changed. Several Writers may share a file:
// their appends all arrive, each save's in one piece, and their writes to different
// ranges are all kept. Where those overlap the last save wins, and the former
// file goes to the trash. A Writer is not safe for concurrent use.
type Writer struct {
	client  *Client
	ctx     context.Context
	cancel  context.CancelFunc
	options WriterOptions

	base base
	// onPart means that a dead writer had left the file unfinished when it was opened. So is a new file that has any of its bytes.
	onPart bool
	// A save may overwrite what the file held at this version, and with this fingerprint, without the trash. See api.Patch.
	seen, seenContent uint64

	cut      int64 // The lowest size that the file was truncated to, or uncut.
	least    int64 // Writes and truncations have made the file at least this long.
	written  overlay
	appended overlay   // Its offsets count from the first appended byte.
	copying  *api.Edit // What CopyRange adds to the save that it makes.

	uploader  uploader
	chunkSize int64 // If 0, chunks grow with their number.
	detached  bool
	orphaned  bool      // Its file has been removed: see Orphan.
	doubts    []*doubt  // All but the last are unsettled.
	stray     *doubt    // This is the last save with no appends that ended in ErrUnknown, if none has succeeded since.
	late      Saved     // This save ended in ErrUnknown and was applied, and the caller has yet to be told.
	found     place     // See FoundAt.
	progress  progress  // See NoteProgress.
	kept      *keptFile // It holds the changes since a save failed, until one succeeds.
}

// base is the stored file that a Writer's changes lie over.
type base struct {
	path    string
	version uint64 // It is 0 if there is no file yet.
	size    int64
	// deadWriters is how many of its writers are known to have been dead in that version.
	deadWriters uint64
	file        *File  // It is opened by the first read.
	unpin       func() // It is nil unless PinBase has been called.
}

// place is a path, and a version at which it led to a file.
type place struct {
	Path    rawName `json:"path"`
	Version uint64  `json:"version"`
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
	w := c.NewWriter(ctx, path, info.Version, int64(info.Size), o)
	w.onPart = info.DeadWriters > 0
	w.base.deadWriters = info.DeadWriters
	return w, nil
}

// NewWriter is OpenWriter with no request, for a caller who knows the size of
// the file at some version. Version 0 means that there is no file yet.
func (c *Client) NewWriter(ctx context.Context, path string, version uint64, size int64, o WriterOptions) *Writer {
	w := &Writer{client: c, options: o, base: base{path: path, version: version, size: size}, seen: version, cut: uncut}
	w.ctx, w.cancel = context.WithCancel(ctx)
	w.written.spool = &spool{dir: o.Spool, budget: c.budget}
	w.appended.spool = w.written.spool
	w.uploader = uploader{client: c, ctx: w.ctx, leaseDuration: api.MaxLease, keepRecent: o.KeepRecent}
	return w
}

// Size returns the length of the file with the unsaved changes.
func (w *Writer) Size() int64 { return w.appendsStart() + w.appended.end() }

func (w *Writer) appendsStart() int64 { return max(w.baseEnd(), w.least) }

// baseEnd returns how much of the base shows.
func (w *Writer) baseEnd() int64 { return min(w.base.size, w.cut) }

// Dirty reports whether the content has changed since the last save.
func (w *Writer) Dirty() bool { return w.appended.end() > 0 || !w.OnlyAppended() }

// OnlyAppended reports whether all unsaved changes are appends.
func (w *Writer) OnlyAppended() bool { return w.cut == uncut && w.least == 0 && w.copying == nil }

// Write appends, so that a Writer is an io.Writer.
func (w *Writer) Write(data []byte) (int, error) {
	if _, err := w.Append(data); err != nil {
		return 0, err
	}
	return len(data), nil
}

// Append adds all of data, or none, to the end of the file. It returns the
// offset at which this Writer shows it. If others append first, it lands later.
func (w *Writer) Append(data []byte) (offset int64, err error) {
	if len(data) == 0 {
		return w.Size(), nil
	}
	if err := w.prepare(w.Size(), int64(len(data)), false); err != nil {
		return 0, err
	}
	offset = w.Size()
	return offset, w.write(&w.appended, data, w.appended.end())
}

// WriteAt implements io.WriterAt.
func (w *Writer) WriteAt(data []byte, offset int64) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	end := offset + int64(len(data))
	inPlace := w.halfway() && end <= w.Size()
	if err := w.prepare(offset, int64(len(data)), end > w.appendsStart() && !inPlace); err != nil {
		return 0, err
	}
	fixed := data
	if start := w.appendsStart(); inPlace && end > start && w.appended.end() > 0 {
		fixed = data[:max(start-offset, 0)]
		if err := w.write(&w.appended, data[len(fixed):], max(offset-start, 0)); err != nil {
			return 0, err
		}
	}
	if len(fixed) == 0 {
		return len(data), nil
	}
	if err := w.write(&w.written, fixed, offset); err != nil {
		return 0, err
	}
	w.least = max(w.least, offset+int64(len(fixed)))
	return len(data), nil
}

func (w *Writer) halfway() bool { return w.options.Halfway != nil && w.options.Halfway() }

// Truncate cuts the file to size, or extends it with a hole.
func (w *Writer) Truncate(size int64) error {
	if err := w.prepare(size, 0, true); err != nil {
		return err
	}
	w.written.truncate(size)
	w.cut = min(w.cut, size)
	w.least = size
	return nil
}

// prepare checks a range that is about to change, and does what must come first.
func (w *Writer) prepare(offset, length int64, reachesAppends bool) error {
	if offset < 0 || length < 0 || offset > api.MaxFile-length {
		return api.Errorf(ErrInvalid, w.base.path, "a file cannot reach from %d for %d bytes", offset, length)
	}
	if w.ctx.Err() != nil {
		return conn.GaveUp(w.ctx, api.Errorf(ErrUnavailable, w.base.path, "the writer has ended"))
	}
	if w.detached || w.orphaned {
		if err := w.resolveNewDoubts(); err != nil {
			return err
		}
	}
	spans := len(w.written.spans) + len(w.appended.spans) + len(w.uploader.uploads)
	full := spans >= maxSpans+spareSpans || spans >= maxSpans && !w.halfway()
	mustSave := full || len(w.doubts) > 0 || reachesAppends && w.appended.end() > 0
	if mustSave && !w.detached && !w.orphaned {
		err := w.save()
		if !w.orphaned { // The save may have found the file gone.
			return err
		}
	}
	if reachesAppends {
		if err := w.fixAppends(); err != nil {
			return err
		}
	}
	if w.detached {
		return nil
	}
	return w.uploader.retryFailed()
}

// fixAppends gives the appended bytes their offsets, in a file that nobody else can append to.
func (w *Writer) fixAppends() error {
	if w.appended.end() == 0 {
		return nil
	}
	start := w.appendsStart()
	size := w.Size()
	data := make([]byte, spoolPageSize)
	for _, s := range w.appended.spans {
		if s.upload != nil {
			w.written.insert(span{start: start + s.start, end: start + s.end, upload: s.upload, at: s.at})
			continue
		}
		at := start + s.start
		for _, r := range w.appended.bytesOf(s) {
			if err := r.page.read(data[:r.length], r.offset); err != nil {
				w.written.truncate(start)
				return err
			}
			if _, err := w.written.write(data[:r.length], at); err != nil {
				w.written.truncate(start)
				return err
			}
			at += r.length
		}
	}
	w.least = size
	w.appended.truncate(0)
	return nil
}

// write spools data, and starts the upload of each chunk that it fills.
func (w *Writer) write(o *overlay, data []byte, offset int64) error {
	dirty, err := o.write(data, offset)
	if err != nil || w.detached {
		return err
	}
	for size := w.nextChunkSize(); dirty.length() >= size; size = w.nextChunkSize() {
		u := new(chunkUpload)
		o.handOver(dirty.clip(dirty.start, dirty.start+size), u)
		w.uploader.add(u)
		dirty.start += size
	}
	if len(o.pages) >= maxDirtyPages {
		w.uploadDirty(false)
	}
	return nil
}

func (w *Writer) nextChunkSize() int64 {
	return cmp.Or(w.chunkSize, int64(chunkSize(len(w.uploader.uploads))))
}

// uploadDirty starts the upload of all dirty spans, as many to a chunk as fit.
func (w *Writer) uploadDirty(retain bool) {
	u := &chunkUpload{retain: retain}
	for _, o := range w.overlays() {
		for _, s := range o.dirty() {
			for s.length() > 0 { // Only a detached Writer has spans that are longer than a chunk.
				part := s.clip(s.start, s.start+w.nextChunkSize())
				if u.size > 0 && u.size+part.length() > w.nextChunkSize() {
					w.uploader.add(u)
					u = &chunkUpload{retain: retain}
				}
				o.handOver(part, u)
				s.start = part.end
			}
		}
	}
	if u.size > 0 {
		w.uploader.add(u)
	}
}

func (w *Writer) overlays() [2]*overlay { return [2]*overlay{&w.written, &w.appended} }

// CopyRange writes length bytes of one version of another file at offset, and saves. The two
// files then share chunks, so no bytes move. A long range may take several saves: if one but
// the first fails, so does CopyRange, with ErrUnknown.
func (w *Writer) CopyRange(offset int64, from View, path string, fromOffset, length int64) error {
	if w.detached || w.orphaned {
		return api.Errorf(ErrInvalid, w.base.path, "the writer's file has been removed")
	}
	if err := w.prepare(offset, length, true); err != nil || length == 0 {
		return err
	}
	source, err := from.Stat(w.ctx, path)
	switch {
	case err != nil:
		return err
	case source.Unfinished && !from.unfinished:
		return UnfinishedError(path)
	case !source.IsDir() && (fromOffset < 0 || fromOffset > int64(source.Size)-length):
		return api.Errorf(ErrInvalid, path, "it has %d bytes, and the range is from %d for %d", source.Size, fromOffset, length)
	}
	unpin := w.client.conn.PinLater(source.Version)
	defer unpin()
	at := w.client.At(source.Version).at
	for done, step := int64(0), length; done < length; {
		step = min(step, length-done)
		part := &api.FileRange{Path: path, At: at, Offset: uint64(fromOffset + done), Length: uint64(step)}
		w.copying = &api.Edit{Offset: uint64(offset + done), Content: &api.Edit_File{File: part}}
		err := w.save()
		w.copying = nil
		switch {
		case err == nil:
			done += step
		case errors.Is(err, ErrInvalid) && step > maxSpans:
			step /= 2 // The range may have more extents than fit in one write.
		case done > 0:
			return api.Errorf(ErrUnknown, w.base.path, "the first %d bytes were copied, and then: %v", done, err)
		default:
			return err
		}
	}
	return nil
}

// ReadAt implements io.ReaderAt. It reads the file with the unsaved changes.
func (w *Writer) ReadAt(data []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, api.Errorf(ErrInvalid, w.base.path, "the offset is negative")
	}
	size := w.Size()
	n := min(int64(len(data)), max(size-offset, 0))
	fixed := min(n, max(w.appendsStart()-offset, 0))
	if err := w.read(&w.written, data[:fixed], offset); err != nil {
		return 0, err
	}
	if w.Size() < size { // The base has turned out to be shorter.
		return w.ReadAt(data, offset)
	}
	if err := w.read(&w.appended, data[fixed:n], offset+fixed-w.appendsStart()); err != nil {
		return 0, err
	}
	if n < int64(len(data)) {
		return int(n), io.EOF
	}
	return int(n), nil
}

// read fills data from an overlay, and from the base where that has a gap. Appended bytes have none.
func (w *Writer) read(o *overlay, data []byte, offset int64) error {
	if len(data) == 0 {
		return nil
	}
	end := offset + int64(len(data))
	from, to := o.overlapping(offset, end)
	at := offset
	for _, s := range o.spans[from:to] {
		s = s.clip(offset, end)
		if err := w.readBase(data[at-offset:s.start-offset], at); err != nil {
			return err
		}
		if err := w.readSpan(o, s, data[s.start-offset:s.end-offset]); err != nil {
			return err
		}
		at = s.end
	}
	return w.readBase(data[at-offset:], at)
}

func (w *Writer) readSpan(o *overlay, s span, data []byte) error {
	if s.upload != nil {
		return w.uploader.read(s.upload, data, s.at)
	}
	return o.bytesOf(s).read(data, 0)
}

func (w *Writer) readBase(data []byte, offset int64) (err error) {
	clear(data)
	data = data[:min(int64(len(data)), max(w.baseEnd()-offset, 0))]
	if len(data) == 0 {
		return nil
	}
	if w.base.file == nil {
		w.base.file, err = w.client.At(w.base.version).WithUnfinished().Open(w.ctx, w.base.path)
		if err != nil {
			return err
		}
	}
	_, err = w.base.file.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		w.base.size = w.base.file.Size() // Somebody else cut the file in the very version that saved it.
		return nil
	}
	return err
}

// Rebase lays the unsaved changes over a later version of the same file, which
// has this path and size there. Call it now and then on a Writer that stays open
// for longer than the history is kept.
func (w *Writer) Rebase(path string, version uint64, size int64) {
	// The size may differ at the very version of the last save, if another's patch followed it there.
	newer := version > w.base.version || version == w.base.version && size != w.base.size
	if len(w.doubts) == 0 && newer {
		w.setBase(base{path: path, version: version, size: size})
	}
}

// FoundAt says that the Writer's file was at path in a version, for a caller who
// follows it through moves. Keep records that, so that Resave can tell it from another of that name.
func (w *Writer) FoundAt(path string, version uint64) { w.found = place{rawName(path), version} }

func (w *Writer) setBase(b base) {
	if w.base.file != nil {
		go w.base.file.Close() // It may wait for a server to drop its pin.
	}
	if w.base.unpin != nil {
		go w.base.unpin()
	}
	w.base = b
}

// PinBase keeps the version that the changes lie over, until the next save or Rebase.
// It is for a file that has been replaced, and so has no later version to rebase on.
func (w *Writer) PinBase() {
	if w.base.unpin == nil && w.baseEnd() > 0 {
		w.base.unpin = w.client.conn.PinLater(w.base.version)
	}
}

// Accept says that the caller knows what others have written up to the version
// last given to Rebase, as under a lock. Writing over that needs no trash.
func (w *Writer) Accept() {
	if !w.Dirty() && w.seen != w.base.version {
		w.seen = w.base.version
		w.seenContent = 0
	}
}

// Detach is for a file that has been removed and is still in use. From now on
// the Writer keeps all that is written in its spool, and never saves by itself.
func (w *Writer) Detach() {
	w.detached = true
	w.PinBase()
}

// Close drops what has not been saved. It does not save: call Sync first.
func (w *Writer) Close() error {
	w.cancel()
	w.discard()
	w.setBase(base{})
	writeLease := w.uploader.endLease()
	if writeLease != nil && !w.kept.needsLease() {
		writeLease.lease.Abandon()
	}
	if w.kept == nil {
		return nil
	}
	return w.kept.close()
}

// discard forgets the unsaved changes.
func (w *Writer) discard() {
	w.uploader.forget()
	w.written.truncate(0)
	w.appended.truncate(0)
	w.cut = uncut
	w.least = 0
}
