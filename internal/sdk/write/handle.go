// Package write is the one way in which the bytes of a file are written.
//
// A [Handle] shows a file as it would be if it were saved now, and nobody else had changed it:
//
//	base      |========== the stored file ==========|
//	cut                               ^ nothing of the base shows beyond the lowest truncation
//	written       |--|      |-----|        |---|        at fixed offsets; a gap is a hole
//	appended                                   |-----|  wherever the end is when the save commits
//
// A byte that is written starts in the spool (spool.go) as part of a dirty span (overlay.go). A span that reaches the
// size of a chunk is uploaded in the background, and then leaves the spool (uploader.go). A save sends the rest, and
// commits one Patch that names all the spans (save.go). One that fails can be kept on the local disk (keep.go).
//
// Each handle is a writer with a random name, and numbers its saves. The file's entry remembers the last number of
// each writer. So nobody ever asks what became of a save: it is just sent again, by any process (resave.go).
//
// Invariants:
//   - Every byte that was written and not saved is in the spool, or in a chunk
//     under a write lease that outlasts any outage.
//   - The bytes of an upload never change. Writing over them makes a new dirty span.
//   - Appended bytes have no offset until they are saved. So before a write or a
//     truncation that reaches them, the handle saves.
//   - All saves that may be applied under one number have the same edits. So while one is in doubt,
//     nothing is changed before it has been sent again.
package write

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/sdk/read"
	"github.com/coppicefs/coppice/internal/sdk/transfer"
)

const (
	// A handle saves by itself when it has maxSpans, so that a save fits in one write.
	maxSpans = 16_000
	// No save relieves a file that has left the tree. Once it has so many spans, a write must touch one of them.
	maxDetachedSpans = 1 << 19
	// It uploads all that is dirty when that takes maxDirtyPages, however scattered it is.
	maxDirtyPages = 256 << 20 / spoolPageSize
	// copyBytes is how much is copied at a time, from a stream or between local files.
	copyBytes = 256 << 10

	uncut = math.MaxInt64
)

// Files opens files for writing, as one client.
type Files struct {
	Conn   *conn.Conn
	Store  *transfer.Store
	Reader *read.Reader
	Budget *Budget
	Recent *Recent
	Spares *Spares
}

// Target is a file as it was found at a version. Of the entry, only the size is needed if the handle does not settle.
// Version 0 means that there is no file yet, and that the first save is to make it.
type Target struct {
	Path    string // It is empty if the file has been moved to a name that the token may not read.
	Version uint64
	Entry   *api.Entry
}

func (t Target) ref() *api.Ref {
	return &api.Ref{Id: t.Entry.GetId(), Path: t.Path, Version: t.Version}
}

// Options adjust a Handle.
type Options struct {
	Spool      string // This local directory takes what does not fit in the Budget.
	KeepRecent bool   // Chunks that were just stored stay readable here for a while: see Recent.
	// Settle makes the handle a mount's. Its saves follow the file through moves, and succeed even if that has been
	// replaced or removed, as api.Save describes. Those that it makes by itself leave the file unfinished, and the
	// first that overwrites any of the bytes that were opened sends the former file to the trash.
	//
	// Otherwise saves fail if the file has left its path, and those that the handle makes by itself leave it whole.
	// They also fail once another has emptied the file, unless the handle has found the file and only ever appended.
	Settle bool
	// Together says that the changes must not pass for whole until the caller saves them. The saves that the handle
	// makes by itself leave the file unfinished, and a truncation takes unsaved appends back without one.
	Together bool
	Saved    func(Saved) // If it is set, it is told of every save.
	// Opened, if it is set, returns api.Save.opened for a save with some metadata.
	Opened func(*api.Metadata) *api.Opened
	// Stays, if it is set, returns api.Save.stays.
	Stays func() bool
	// Locks, if it is set, says which locks the next save may depend on. Relock must then be set too.
	Locks func() Locks
	// Relock moves the locks of the file to what a restore has made of it, if it can, and then does as Locks does.
	Relock func(ctx context.Context, restored *api.Ref) (_ Locks, moved bool, _ error)
}

// Handle changes a file in place. It is not safe for concurrent use.
// A context bounds only the call that it is given to: uploads go on in the background until Close.
type Handle struct {
	files   *Files
	options Options

	base  base
	found *api.Ref // If it is set, the file was there. It may be newer than the base.
	left  *place   // If it is set, the file has left the place that it was opened at, and only the base has followed it.
	// A save may overwrite what the file held at this version, with this fingerprint, without the trash. See api.Patch.
	seen, seenContent uint64
	trashOpened       bool // The bytes that were opened are to go to the trash before any is overwritten.

	cut      int64 // This is the lowest size that the file was truncated to, or uncut.
	least    int64 // Writes and truncations have made the file at least this long.
	written  overlay
	appended overlay // Its offsets count from the first appended byte.
	held     overlay // It lies over both, and waits for their save: see held.go.
	rewrite  bool    // The changes are to take the place of the file, as api.Save.rewrite describes.
	dirty    bool    // Something has changed since the last save.
	// overtaken means that the changes were saved, by a save in doubt, to a file that has been replaced since.
	// No version of that is known, so the handle keeps them, and the save's number, until it is written again.
	overtaken bool
	partial   bool // The base lacks appends that were saved and overtaken.
	detached  bool // The file has no place in the tree, so a save would not relieve the handle of its changes.
	sent      *sent
	shaped    bool // It has made its file, or saved more than appends. So unless it settles, its appends are for its own content alone.
	rewrote   bool // It has made or emptied its file, and does not settle. So even SaveTo refuses another content at its path.
	holes     bool // This is api.Patched.holes, as of the last save that reached the tree.

	savedAt   time.Time
	uploader  uploader
	chunkSize int64 // If it is 0, chunks grow with their number.
	writer    writer
	doubt     *request  // This save may have been applied, or may yet be.
	kept      *keptFile // It holds the changes since a save failed, until one succeeds.
}

// base is the stored file that a handle's changes lie over.
type base struct {
	Target
	size  int64
	file  *read.File // It is opened by the first read.
	unpin func()     // It is nil if there is no file yet.
}

// Open costs no request. Close the handle.
func (f *Files) Open(t Target, o Options) *Handle {
	h := &Handle{files: f, options: o, seen: t.Version, cut: uncut, writer: newWriter(), savedAt: time.Now()}
	h.setBase(t, int64(t.Entry.GetSize()))
	h.trashOpened = o.Settle && h.base.size > 0
	h.written.spool = &spool{dir: o.Spool, budget: f.Budget, recent: f.Recent}
	h.appended.spool = h.written.spool
	h.held.spool = h.written.spool
	h.uploader = uploader{files: f, flow: f.Store.NewFlow(), keepRecent: o.KeepRecent}
	h.uploader.ctx, h.uploader.cancel = context.WithCancel(f.Conn.Context())
	return h
}

// Size returns the length of the file with the unsaved changes.
func (h *Handle) Size() int64 { return max(h.appendsEnd(), h.held.end()) }

func (h *Handle) appendsEnd() int64 { return h.appendsStart() + h.appended.end() }

func (h *Handle) appendsStart() int64 { return max(h.baseEnd(), h.least) }

// baseEnd returns how much of the base shows.
func (h *Handle) baseEnd() int64 { return min(h.base.size, h.cut) }

func (h *Handle) opened(change *api.Metadata) *api.Opened {
	if h.options.Opened == nil {
		return nil
	}
	return h.options.Opened(change)
}

// Base returns the file that the changes lie over.
func (h *Handle) Base() Target { return h.base.Target }

// Dirty reports whether the content has changed since the last save that is known to have been applied.
func (h *Handle) Dirty() bool { return h.dirty || h.holds() }

// Unsaved reports whether a save is needed: for changes, to make the file, or because one is in doubt.
func (h *Handle) Unsaved() bool { return h.Dirty() || h.base.Version == 0 || h.doubt != nil }

// NeedsChunks reports whether the unsaved bytes are too many to travel in a commit.
func (h *Handle) NeedsChunks() bool {
	return len(h.uploader.uploads) > 0 || h.dirtyBytes() > api.MaxInline
}

func (h *Handle) dirtyBytes() (total int64) {
	for _, o := range h.overlays() {
		for _, s := range o.dirty() {
			total += s.length()
		}
	}
	return total
}

// SavedAt returns when the handle was opened, or last saved.
func (h *Handle) SavedAt() time.Time { return h.savedAt }

// OnlyAppended reports whether all unsaved changes are appends.
func (h *Handle) OnlyAppended() bool { return h.cut == uncut && h.least == 0 && !h.holds() }

// Append adds all of data, or none, to the end of the file. It returns the
// offset at which the handle shows it. If others append first, it lands later.
func (h *Handle) Append(ctx context.Context, data []byte) (offset int64, err error) {
	if len(data) == 0 {
		return h.Size(), nil
	}
	if err := h.prepare(ctx, h.Size(), int64(len(data)), appending); err != nil {
		return 0, err
	}
	offset = h.Size()
	return offset, h.write(ctx, &h.appended, data, h.appended.end())
}

// WriteAt writes all of data at an offset.
func (h *Handle) WriteAt(ctx context.Context, data []byte, offset int64) error {
	if len(data) == 0 {
		return nil
	}
	if err := h.writeHeld(ctx); err != nil {
		return err
	}
	from, to := h.written.overlapping(offset-1, offset+int64(len(data))+1)
	if from == to && len(h.written.spans) >= maxDetachedSpans {
		return fmt.Errorf("a file with no name has been written in too many separate ranges: %w", syscall.ENOSPC)
	}
	return h.writeAt(ctx, data, offset)
}

func (h *Handle) writeAt(ctx context.Context, data []byte, offset int64) error {
	end := offset + int64(len(data))
	kind := overwriting
	if end > h.appendsStart() {
		kind = reshaping
	}
	if err := h.makeWay(ctx, offset, int64(len(data)), kind); err != nil {
		return err
	}
	if err := h.write(ctx, &h.written, data, offset); err != nil {
		return err
	}
	h.least = max(h.least, end)
	h.sent.noteWrite(offset, end)
	return nil
}

// Truncate cuts the file to size, or extends it with a hole.
func (h *Handle) Truncate(ctx context.Context, size int64) error {
	if h.options.Together && h.doubt == nil && h.appended.end() > 0 && size >= 0 && size <= h.appendsEnd() {
		left := size - h.appendsStart()
		h.appended.truncate(max(left, 0))
		if left >= 0 {
			return nil
		}
	}
	if err := h.prepare(ctx, size, 0, reshaping); err != nil {
		return err
	}
	h.written.truncate(size)
	h.cut = min(h.cut, size)
	h.sent.noteCut(size)
	h.least = size
	h.dirty = true
	return nil
}

// change is a kind of change to a file.
type change int

const (
	appending   change = iota
	overwriting        // It stays clear of the unsaved appends.
	reshaping          // It needs them to have offsets.
)

// prepare checks a range that is about to change, and does what must come first.
func (h *Handle) prepare(ctx context.Context, offset, length int64, c change) error {
	if err := h.writeHeld(ctx); err != nil {
		return err
	}
	return h.makeWay(ctx, offset, length, c)
}

// makeWay is prepare, but leaves alone what is held.
func (h *Handle) makeWay(ctx context.Context, offset, length int64, c change) error {
	if offset < 0 || length < 0 || offset > api.MaxFile-length {
		return api.Errorf(api.Code_INVALID, h.base.Path, "a file cannot reach from %d for %d bytes", offset, length)
	}
	if ctx.Err() != nil || h.uploader.ctx.Err() != nil {
		return conn.GaveUp(ctx, h.errEnded())
	}
	h.reopen()
	if h.doubt != nil {
		if _, err := h.send(ctx, *h.doubt); err != nil {
			return h.unlessInDoubt(err)
		}
	}
	if h.overtaken {
		if err := h.moveOn(c); err != nil {
			return err
		}
	}
	inTheWay := c == reshaping && h.appended.end() > 0
	unsent := h.sent != nil && h.HasNewAppends() // Others may append to it in the trash too.
	if ((h.full() || inTheWay) && !h.detached) || (inTheWay && unsent) || (h.sent.full() && !h.uploader.idle) {
		if _, err := h.send(ctx, h.ownSave()); err != nil {
			return err
		}
	}
	if c == reshaping {
		if err := h.fixAppends(); err != nil {
			return err
		}
	}
	if h.uploader.failed.Load() {
		return h.uploader.flush(ctx)
	}
	return nil
}

func (h *Handle) errEnded() *api.Error {
	return api.Errorf(api.Code_UNAVAILABLE, h.base.Path, "the writer has ended")
}

func (h *Handle) full() bool {
	return len(h.written.spans)+len(h.appended.spans)+len(h.uploader.uploads) >= maxSpans
}

// moveOn starts the save after one that was overtaken. More appends go on to the file that has the name by now.
// Any other change is made to the handle's own file, with all that was appended to it.
func (h *Handle) moveOn(c change) error {
	if h.options.Settle && h.OnlyAppended() && h.appended.end() > 0 { // Its home has them, wherever the end was.
		h.sent = &sent{Number: h.writer.next(), Appended: h.appended.end(), Cut: uncut}
	}
	if c == appending && h.OnlyAppended() {
		h.partial = h.partial || h.appended.end() > 0
		h.appended.truncate(0)
		h.sent = nil
	} else if err := h.fixAppends(); err != nil {
		return err
	}
	h.overtaken = false
	h.writer.last = h.writer.next()
	return nil
}

// fixAppends gives the appended bytes their offsets, in a file that nobody else can append to.
func (h *Handle) fixAppends() error {
	if h.appended.end() == 0 {
		return nil
	}
	start := h.appendsStart()
	for _, s := range h.appended.spans {
		if s.upload != nil {
			h.written.insert(span{start: start + s.start, end: start + s.end, upload: s.upload, at: s.at})
			continue
		}
		err := h.appended.bytesOf(s).each(0, s.length(), func(data []byte, at int64) error {
			_, err := h.written.write(data, start+s.start+at)
			return err
		})
		if err != nil {
			h.written.truncate(start)
			return err
		}
	}
	h.least = h.Size()
	h.sent.noteFixed(start, h.appended.end())
	h.appended.truncate(0)
	return nil
}

// write spools data, and starts the upload of each chunk that it fills.
func (h *Handle) write(ctx context.Context, o *overlay, data []byte, offset int64) error {
	dirty, err := o.write(data, offset)
	if err != nil {
		return err
	}
	h.dirty = true
	if h.uploader.idle || o == &h.held {
		return nil
	}
	for size := h.nextChunkSize(); dirty.length() >= size; size = h.nextChunkSize() {
		u := new(chunkUpload)
		o.handOver(dirty.clip(dirty.start, dirty.start+size), u)
		h.uploader.add(ctx, u)
		dirty.start += size
	}
	if len(o.pages) >= maxDirtyPages {
		h.uploadDirty(ctx, false)
	}
	return nil
}

func (h *Handle) nextChunkSize() int64 {
	return cmp.Or(h.chunkSize, int64(chunkSize(len(h.uploader.uploads))))
}

// uploadDirty starts the upload of all dirty spans, as many to a chunk as fit.
func (h *Handle) uploadDirty(ctx context.Context, retain bool) {
	u := &chunkUpload{retain: retain}
	for _, o := range h.overlays() {
		for _, s := range o.dirty() {
			for s.length() > 0 { // Only a scratch file has spans that are longer than a chunk.
				part := s.clip(s.start, s.start+h.nextChunkSize())
				if u.size > 0 && u.size+part.length() > h.nextChunkSize() {
					h.uploader.add(ctx, u)
					u = &chunkUpload{retain: retain}
				}
				o.handOver(part, u)
				s.start = part.end
			}
		}
	}
	if u.size > 0 {
		h.uploader.add(ctx, u)
	}
}

func (h *Handle) overlays() [2]*overlay { return [2]*overlay{&h.written, &h.appended} }

func (h *Handle) setBase(t Target, size int64) {
	old := h.base
	h.base = base{Target: t, size: size}
	if t.Version != 0 {
		h.base.unpin = h.files.Conn.PinFresh(t.Version)
	}
	if old.file != nil {
		go old.file.Close() // It may wait for a server to drop a pin.
	}
	if old.unpin != nil {
		old.unpin()
	}
}

// Rebase lays the unsaved changes over a later state of the file. It does nothing if that may have them already,
// by a save in doubt: see Resolve.
func (h *Handle) Rebase(t Target) {
	if !h.inDoubtAt(t.Version) && t.Version >= h.base.Version {
		if h.doubt != nil {
			h.doubt.repeats = nil // The outcome of an earlier repeat would take the base back.
		}
		if t.Entry.GetBorn() != h.base.Entry.GetBorn() {
			h.writer.editedIn = 0
		}
		h.setBase(t, int64(t.Entry.GetSize()))
	}
}

func (h *Handle) inDoubtAt(version uint64) bool {
	return h.doubt != nil && h.dirty && version > h.doubt.absentAt
}

// Resolve finds out whether a version has the changes of a save in doubt, so that Rebase can go on to it.
// That makes the save, unless it would overwrite what others have written since.
func (h *Handle) Resolve(ctx context.Context, version uint64) error {
	if !h.inDoubtAt(version) {
		return nil
	}
	if _, err := h.sendDoubt(ctx, true); h.inDoubtAt(version) {
		return err
	}
	return nil
}

// FoundAt says where the file was seen lately. Servers follow its moves only as far back as the history goes.
func (h *Handle) FoundAt(ref *api.Ref) { h.found = ref }

// ref returns the newest place of the file that is known.
func (h *Handle) ref() *api.Ref {
	if h.found.GetVersion() > h.base.Version || (h.found != nil && h.base.Path == "") {
		return h.found
	}
	return h.base.ref()
}

// Accept says that the caller knows what others have written up to the version
// last given to Rebase, as under a lock. Writing over that needs no trash.
func (h *Handle) Accept() {
	if !h.Dirty() && h.seen != h.base.Version {
		h.seen = h.base.Version
		h.seenContent = 0
	}
}

// Leave forgets the changes that displaced saves have put in the trash, so that Rebase can go on to the file that has
// replaced theirs. The handle must have nothing left to save.
func (h *Handle) Leave() {
	if h.overtaken {
		h.overtaken = false
		h.writer.last = h.writer.next()
	}
	h.discard()
	h.detached = false
}

// HasHoles reports whether the last save left the file with holes, after it had displaced a live writer.
func (h *Handle) HasHoles() bool { return h.holes }

// HasNewAppends reports whether there are appends that no save has had.
func (h *Handle) HasNewAppends() bool { return h.appended.end() > h.sent.appended() }

// Reopened says that the file has been opened once more, so what it has now is to go to the trash before it is overwritten.
func (h *Handle) Reopened() { h.trashOpened = h.base.size > 0 }

// Detach is for a scratch file. From now on all that is written stays in the spool, unless Save is called.
func (h *Handle) Detach() {
	h.detached = true
	h.uploader.idle = true
}

// Close drops what is neither saved nor kept. It leaves the writer's name in the entry as it is.
func (h *Handle) Close() {
	h.uploader.cancel()
	h.discard()
	h.held.truncate(0)
	h.setBase(Target{}, 0)
	h.leaveLease()
	if lease := h.uploader.endLease(); lease != nil && !h.kept.needsLease() {
		lease.Abandon()
	}
	if h.kept != nil {
		_ = h.kept.close() // Its bytes were synced when they were kept.
		h.kept = nil
	}
}

// Revert forgets the unsaved changes, unless a save in doubt may have them. It reports whether it has.
func (h *Handle) Revert() bool {
	if h.doubt != nil {
		return false
	}
	h.discard()
	h.dirty = false
	return true
}

// discard forgets the unsaved changes.
func (h *Handle) discard() {
	h.savedAt = time.Now()
	h.uploader.forget()
	h.written.truncate(0)
	h.appended.truncate(0)
	h.cut = uncut
	h.least = 0
	h.rewrite = false
	h.partial = false
	h.sent = nil
}
