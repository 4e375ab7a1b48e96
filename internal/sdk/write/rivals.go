package write

// Handles that have each made or emptied one file are rivals: see api.Output. The committer refuses a save that would
// change a rival's bytes, and the handle compares those with its own. Equal bytes change nothing. Otherwise the two
// part, and the handle then sees to it that no hole passes for the bytes that have made way.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/byteset"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/sdk/read"
)

const (
	// A save parts from its rivals if they have written more under its edits after each of maxComparisons.
	maxComparisons = 16
	// Beyond maxLayoutReads answers about where a file has holes, it is taken to have none.
	maxLayoutReads = 64
)

// metRivals reports whether a save was refused as api.Output describes.
func metRivals(patch *api.Patch, err error) bool {
	return patch.Save.Output != nil && errors.Is(err, api.Code_EXISTS) && api.AsError(err).GetOp() == "patch"
}

// commitAmongRivals is commit, as often as it takes to settle whether the save shares its file or parts from it.
func (h *Handle) commitAmongRivals(ctx context.Context, r request) (*api.Patch, *api.Outcome, error) {
	for comparisons := 0; ; comparisons++ {
		patch, outcome, err := h.commitWithLocks(ctx, &r)
		if !metRivals(patch, err) || r.parts {
			if r.parts && err == nil {
				h.trashRival(ctx)
			}
			return patch, outcome, err
		}
		same := true
		r.returned = outcome.GetReturned()
		if !h.emptiesAfresh() {
			same, err = h.compare(ctx, &r)
			if err != nil {
				return patch, nil, err
			}
		}
		if !same && !h.rivals { // The first refusal tells only that there are rivals, and the bytes may be a third writer's.
			same, r.equal = true, nil
		}
		h.rivals = true
		r.parts = !same || comparisons == maxComparisons
		if r.parts && (!h.options.Settle || r.to != nil) {
			return patch, outcome, api.Errorf(api.Code_CONFLICT, h.base.Path, "another writer is rewriting it")
		}
	}
}

// compare reports whether a save leaves all the bytes of others as they are now. It notes in r what they share.
func (h *Handle) compare(ctx context.Context, r *request) (same bool, err error) {
	request := &api.Read{Path: h.base.Path, AsIs: true}
	if h.options.Settle && r.to == nil {
		request.Base, request.Path = cmp.Or(r.returned, h.ref()), "/"
	}
	file, err := h.files.Reader.Open(ctx, request)
	switch {
	case errors.Is(err, api.Code_DENIED):
		return !h.rivals, nil // The first refusal tells only that there are rivals, and any other of their bytes.
	case errors.Is(err, api.Code_STALE):
		return true, nil // The committer settles the save of a file that is gone.
	case err != nil:
		return false, err
	}
	defer file.Close()
	now, size := place{rawName(file.Path()), file.Version()}, uint64(file.Size())
	if len(h.output.Saved) == 0 && size > 0 && file.Entry().GetWriters() <= 1 {
		h.output.Rival = &now
	}
	r.common = !h.output.Alone

	written := h.unsavedWrites(*r)
	met, err := h.writtenIn(ctx, file, written.With(byteset.Between(uint64(h.freshCut()), size)))
	if err != nil {
		return false, err
	}
	r.equal = met.Coarsened(api.MaxEdits)
	// An output with gaps is a rank's, for which the zeros in a small file only keep a place.
	if own := h.output.Saved.With(written); len(byteset.Between(0, own.End()).Without(own)) > 0 {
		met, err = h.bytesIn(ctx, now, met)
		if err != nil {
			return false, err
		}
	}
	unknown, err := h.unknownIn(ctx, file, met)
	if err != nil {
		return false, err
	}
	fillers, err := h.fillersAmong(ctx, file, unknown)
	if err != nil {
		return false, err
	}
	return h.writesAlike(ctx, file, unknown, fillers, written.Without(r.copied()))
}

// unknownIn returns those of some offsets at which a file has bytes that the handle has neither seen nor left there.
// Those of a rival's closed output count even if the handle has written them too.
func (h *Handle) unknownIn(ctx context.Context, file *read.File, offsets byteset.Set) (byteset.Set, error) {
	o := h.output
	unknown := offsets.Without(o.Seen)
	closed := unknown.Within(byteset.Between(0, file.Entry().GetClosedSize()))
	if h.sent != nil { // No version has what went to the trash, so that counts as intact, as it does there.
		unknown = unknown.Without(h.sent.Output)
	}
	first := unknown.Within(o.FirstSaved)
	for _, own := range []struct {
		offsets byteset.Set
		at      place
	}{{first, o.First}, {unknown.Within(o.Saved).Without(first), o.At}} {
		intact, err := h.intactIn(ctx, file, own.offsets, own.at)
		if errors.Is(err, api.Code_EXPIRED) {
			intact, err = h.intactIn(ctx, file, own.offsets, o.At)
		}
		if err != nil && !errors.Is(err, api.Code_EXPIRED) {
			return nil, err
		}
		unknown = unknown.Without(intact)
	}
	return unknown.With(closed), nil
}

// fillersAmong returns those ranges of another's bytes that, if they are zeros, only reserve room. Programs do that by
// a zero at the end, or one in each block. So a filler is short, and lies beside a hole, or one that the handle has filled.
func (h *Handle) fillersAmong(ctx context.Context, file *read.File, theirs byteset.Set) (byteset.Set, error) {
	const maxFiller, manyFillers = 16, 1024
	var short, around []byteset.Range
	for start, end := range theirs.All() {
		if end-start <= maxFiller {
			short = append(short, byteset.Range{Start: start, End: end})
			around = append(around, byteset.Range{Start: max(start, 1) - 1, End: end + 1})
		}
	}
	filled, err := h.writtenIn(ctx, file, byteset.Of(around))
	if err != nil {
		return nil, err
	}
	if h.output.Alone {
		filled = filled.Without(h.output.Saved)
	}
	gaps := byteset.Of(around).Without(filled)
	var fillers []byteset.Range
	for i, r := range around {
		if len(gaps.Within(byteset.Between(r.Start, r.End))) > 0 {
			fillers = append(fillers, short[i])
		}
		if len(fillers) > manyFillers {
			return theirs, nil // writtenIn has listed only the first, and taken the rest for one range.
		}
	}
	return byteset.Of(fillers), nil
}

// writesAlike reports whether the handle is about to write just the bytes that a file has at some offsets.
func (h *Handle) writesAlike(ctx context.Context, file *read.File, offsets, fillers, written byteset.Set) (bool, error) {
	theirs, mine := make([]byte, copyBytes), make([]byte, copyBytes)
	for start, end := range offsets.All() {
		_, mayBeFiller := slices.BinarySearch(fillers, start)
		for at := start; at < end; at += copyBytes {
			n := min(copyBytes, end-at)
			if _, err := file.ReadAt(ctx, theirs[:n], int64(at)); err != nil && err != io.EOF {
				return false, err
			}
			if mayBeFiller && len(bytes.TrimLeft(theirs[:n], "\x00")) == 0 {
				continue
			}
			if len(byteset.Between(at, at+n).Without(written)) > 0 {
				return false, nil
			}
			if err := h.read(ctx, &h.written, mine[:n], int64(at)); err != nil || !bytes.Equal(mine[:n], theirs[:n]) {
				return false, err
			}
		}
	}
	return true, nil
}

// intactIn returns those of some offsets at which a file still has what it had earlier.
func (h *Handle) intactIn(ctx context.Context, file *read.File, offsets byteset.Set, earlier place) (byteset.Set, error) {
	if len(offsets) == 0 || (earlier == h.output.At && file.Entry().GetGeneration() == h.output.Generation) {
		return offsets, nil
	}
	former, err := h.files.Reader.Open(ctx, &api.Read{Path: earlier.fileAt().Path, At: conn.At(earlier.Version), AsIs: true})
	if err != nil {
		return nil, err
	}
	defer former.Close()
	var intact []byteset.Range
	is, was := make([]byte, copyBytes), make([]byte, copyBytes)
	for start, end := range offsets.All() {
		for at := start; at < end; at += copyBytes {
			n := min(copyBytes, end-at)
			has, err := file.ReadAt(ctx, is[:n], int64(at))
			if err != nil && err != io.EOF {
				return nil, err
			}
			had, err := former.ReadAt(ctx, was[:n], int64(at))
			if err != nil && err != io.EOF {
				return nil, err
			}
			if bytes.Equal(is[:has], was[:had]) {
				intact = append(intact, byteset.Range{Start: at, End: at + n})
			}
		}
	}
	return byteset.Of(intact), nil
}

// bytesIn returns those of some offsets at which a file has no hole. A file that is or was small has zeros for holes.
func (h *Handle) bytesIn(ctx context.Context, file place, offsets byteset.Set) (byteset.Set, error) {
	return h.dataIn(ctx, file, offsets, api.MaxInline)
}

// writtenIn is bytesIn for what is about to be overwritten. A hole may stand in for zeros, but other bytes may not.
func (h *Handle) writtenIn(ctx context.Context, file *read.File, offsets byteset.Set) (byteset.Set, error) {
	holesEnd := uint64(api.MaxInline)
	if file.Entry().GetEmptiedIn() != 0 {
		holesEnd = 0
	}
	return h.dataIn(ctx, place{rawName(file.Path()), file.Version()}, offsets, holesEnd)
}

// dataIn takes inline zeros before holesEnd for holes.
func (h *Handle) dataIn(ctx context.Context, file place, offsets byteset.Set, holesEnd uint64) (byteset.Set, error) {
	var found []byteset.Range
	unread := offsets
	for reads := 0; len(unread) > 0 && reads < maxLayoutReads; reads++ {
		start := unread[0]
		content, err := h.files.Conn.Read(ctx, &api.Read{
			Path: file.fileAt().Path, At: conn.At(file.Version), AsIs: true, Offset: start, Length: unread.End() - start,
		})
		if err != nil {
			return nil, err
		}
		parts := content.Parts
		if len(parts) == 0 {
			parts = []*api.Part{{Offset: start, Size: uint64(len(content.Data)), Data: content.Data}}
		}
		for _, part := range parts {
			found = appendBytesOf(found, part, holesEnd)
		}
		last := parts[len(parts)-1]
		unread = unread.Within(byteset.Between(last.Offset+last.Size, content.Entry.GetSize()))
	}
	return byteset.Of(found).Within(offsets).With(unread), nil
}

func appendBytesOf(ranges []byteset.Range, part *api.Part, holesEnd uint64) []byteset.Range {
	at := part.Offset
	if part.Get != nil {
		return append(ranges, byteset.Range{Start: at, End: at + part.Size})
	}
	return byteset.AppendWritten(ranges, at, part.Data, holesEnd)
}

// trashRival follows a save that has parted from its rivals. The file that it displaced also has the handle's earlier
// bytes, so the rivals' output goes to the trash once more, as they finished it.
func (h *Handle) trashRival(ctx context.Context) {
	o := h.output
	if o == nil || o.Rival == nil || len(o.Saved) == 0 {
		return
	}
	item := &api.Patch{
		Path: h.ref().Path, ToTrash: true, OwnWriter: h.writer.name,
		Start: &api.Patch_FromFile{FromFile: o.Rival.fileAt()},
	}
	_, _ = h.files.Conn.Apply(ctx, &api.Op{Op: &api.Op_Patch{Patch: item}}) // The trash has its bytes either way.
}

// NoteWin says that the last save has emptied the file of bytes that the writer had not seen: see Lacks.
func (h *Handle) NoteWin(ctx context.Context) {
	if h.output != nil && !h.Dirty() {
		h.output.drop(place{rawName(h.base.Path), h.base.Version - 1})
		_ = h.readDropped(ctx) // If it fails, Lacks tries again.
	}
}

// NoteLoss says that the output has lost its place to a successor, and with that the bytes of its rivals: see Lacks.
func (h *Handle) NoteLoss(ctx context.Context, successor Target) {
	o := h.output
	if o == nil || !h.rivals || len(byteset.Between(0, o.Size).Without(o.Saved)) == 0 {
		return
	}
	last := place{rawName(successor.Path), successor.Entry.GetBorn() - 1}
	switch {
	case h.hasOutput(ctx, last):
		o.drop(last)
	case !o.Joined:
	case h.hasOutput(ctx, h.base.place()):
		o.drop(h.base.place())
	default:
		o.drop(o.At)
	}
	o.Joined = false
}

// hasOutput reports whether a file is known to be the content that has the output, and not to have been emptied of it.
func (h *Handle) hasOutput(ctx context.Context, file place) bool {
	content, err := h.files.Conn.Read(ctx, &api.Read{Path: file.fileAt().Path, At: conn.At(file.Version), AsIs: true, Length: 1})
	is, base := content.GetEntry(), h.base.Entry
	same := err == nil && bytes.Equal(is.GetId(), base.GetId()) && is.GetBorn() == base.GetBorn()
	return same && is.GetEmptiedIn() <= h.output.At.Version
}

// holes returns the offsets that the output leaves out, if bytes of others have made way for it.
func (h *Handle) holes() byteset.Set {
	o := h.output
	if o == nil || h.empties() || (len(o.Dropped) == 0 && len(o.Unread) == 0) {
		return nil
	}
	size := max(min(o.Size, uint64(h.cut)), uint64(h.least), o.Due)
	return byteset.Between(0, size).Without(o.Saved).Without(h.unsavedWrites(request{}))
}

// Lacks reports whether the file has a hole where bytes of another writer were, which have made way for the handle's.
// A finish then leaves it unfinished.
func (h *Handle) Lacks(ctx context.Context) (bool, error) {
	holes := h.holes()
	if len(holes) == 0 {
		return false, nil
	}
	if err := h.readDropped(ctx); err != nil {
		return false, err
	}
	holes = holes.Within(h.output.Dropped)
	if !h.output.Joined {
		return len(holes) > 0, nil
	}
	filled, err := h.bytesIn(ctx, h.base.place(), holes)
	if api.CodeOf(err).Transient() {
		return false, err
	}
	return len(holes.Without(filled)) > 0, nil
}

// readDropped finds out where the files that have made way had bytes, while the history still has them.
// One that cannot be read had them everywhere.
func (h *Handle) readDropped(ctx context.Context) error {
	o, all := h.output, byteset.Between(0, api.MaxFile)
	for o != nil && len(o.Unread) > 0 {
		dropped, err := h.bytesIn(ctx, o.Unread[0], all)
		if api.CodeOf(err).Transient() {
			return err
		}
		if err != nil {
			dropped = all
		}
		o.Dropped = o.Dropped.With(dropped).Coarsened(api.MaxOutputRanges)
		o.Unread = o.Unread[1:]
	}
	return nil
}
