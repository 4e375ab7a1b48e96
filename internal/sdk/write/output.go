package write

// A handle that has made or emptied its file is writing an output, which must never be mixed with another's. The entry
// has no room for who wrote what, so the handle keeps account of its own bytes, and sends that with each save as an
// api.Output. rivals.go has what it does when others write the same file.

import (
	"bytes"
	"cmp"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/byteset"
)

// output is what a handle has saved since it made or emptied its file. It is part of a kept record, and of a State.
type output struct {
	Saved byteset.Set `json:"saved,omitempty"`
	Size  uint64      `json:"size,omitempty"` // The file would be this long if nobody else had written it.
	At    place       `json:"at"`             // The file had all of Saved there.
	// First has the handle's first bytes, and FirstSaved says which of them it has not written again.
	// A rival may have written those too, such as a header, and changed them before At.
	First      place       `json:"first"`
	FirstSaved byteset.Set `json:"first_saved,omitempty"`
	Seen       byteset.Set `json:"seen,omitempty"` // The writer has read these offsets while they could show others' bytes.
	// Emptied says that the handle has emptied the file, and not just made it.
	Emptied bool `json:"emptied,omitempty"`
	// Born is set if appends have taken the handle on to bytes that may have replaced its own, which had this birth.
	Born uint64 `json:"born,omitempty"`
	// Alone says that the handle has saved bytes that no rival had written. Generation is that of the file at At.
	Alone      bool   `json:"alone,omitempty"`
	Generation uint64 `json:"generation,omitempty"`
	// Joined says that the base may have bytes of others too.
	Joined bool `json:"joined,omitempty"`
	// Rival is the output of the rivals, if they had all finished before the handle saved its first byte.
	Rival *place `json:"rival,omitempty"`
	// Due is the size of a file that the output has displaced, if that had the closed part of another rank.
	Due uint64 `json:"due,omitempty"`
	// Dropped is where others had bytes that have left the tree because of this output. Unread is more files of that
	// kind, which have yet to be looked at.
	Dropped byteset.Set `json:"dropped,omitempty"`
	Unread  []place     `json:"unread,omitempty"`
}

func (o *output) valid() bool {
	return o == nil || (o.Saved.Valid() && o.Dropped.Valid() && o.FirstSaved.Valid() && o.Seen.Valid())
}

func (t Target) place() place { return place{rawName(t.Path), t.Version} }

func (p place) fileAt() *api.FileAt {
	return &api.FileAt{Path: cmp.Or(string(p.Path), "/"), Version: p.Version}
}

// empties reports whether the unsaved changes leave nothing of the stored file.
func (h *Handle) empties() bool { return h.cut == 0 || h.rewrite }

// freshCut is cut, without what a displaced save has had.
func (h *Handle) freshCut() int64 {
	if h.sent != nil {
		return h.sent.Cut
	}
	return h.cut
}

// emptiesAfresh is empties, without what a displaced save has had.
func (h *Handle) emptiesAfresh() bool { return h.freshCut() == 0 || h.rewrite }

// isLog reports whether the unsaved changes show the file to be a log, whose appends go on in whatever it has become.
func (h *Handle) isLog() bool {
	emptied := h.empties() || (h.output != nil && h.output.Emptied)
	return h.appended.end() > 0 && (h.options.Settle || !emptied)
}

// staysInFile reports whether a save patches the file that the handle has been writing.
func (h *Handle) staysInFile(r request) bool {
	return r.to == nil || (!r.to.Whole && !r.to.Exclusive && r.to.Path == h.base.Path && h.base.Version != 0)
}

// describeOutput returns api.Save.output for the next save.
func (h *Handle) describeOutput(r request) *api.Output {
	switch {
	case !h.staysInFile(r) || (h.isLog() && !h.options.Settle):
		return nil
	case h.emptiesAfresh() && h.sent != nil:
		return &api.Output{Rivals: h.rivals, Saved: h.sent.Output, Size: h.sent.Output.End()}
	case h.emptiesAfresh():
		return &api.Output{Rivals: h.rivals}
	case h.output == nil:
		return nil
	case h.output.Born != 0 && h.OnlyAppended() && !h.isLog(): // With no edits, it stays where its appends have gone.
		return nil
	}
	o := h.output
	described := &api.Output{Size: o.Size, Saved: o.Saved, Rivals: h.rivals, Equal: r.equal, Parts: r.parts}
	described.Common, described.Joined, described.TrashesRival = r.common, o.Joined, o.Rival != nil
	if !h.rivals && len(o.Saved) > 0 {
		described.Saved = byteset.Between(o.Saved[0], o.Saved.End())
	}
	if h.sent != nil {
		described.Saved, described.Size = h.sent.Output, max(o.Size, h.sent.Output.End())
	}
	if o.At.Version != h.base.Version && o.At.Version != 0 {
		described.At = o.At.fileAt()
	}
	return described
}

// unsavedWrites returns the offsets that a save writes, but for its appends.
func (h *Handle) unsavedWrites(r request) byteset.Set {
	ranges := make([]byteset.Range, len(h.written.spans))
	for i, s := range h.written.spans {
		ranges[i] = byteset.Range{Start: uint64(s.start), End: uint64(s.end)}
	}
	return byteset.Of(ranges).With(r.copied())
}

// copying is the edits by which CopyRange writes a range.
type copying struct {
	edits          []*api.Edit
	offset, length uint64
}

// copied returns the offsets that CopyRange writes.
func (r *request) copied() (offsets byteset.Set) {
	if c := r.copying; c != nil {
		offsets = byteset.Between(c.offset, c.offset+c.length)
	}
	return offsets
}

// outputAfter returns the output once a save has reached the tree. The handle must still have that save's changes.
func (h *Handle) outputAfter(r request, patch *api.Patch, patched *api.Patched, s Saved) *output {
	r.equal = patch.Save.GetOutput().GetEqual()
	if h.isLog() && (h.OnlyAppended() || !h.options.Settle) {
		return h.outputAfterAppends(r, patched, s)
	}
	o, writing := h.outputBefore(r, patch, patched, s)
	if !writing {
		return nil
	}
	if len(patch.Edits) == 0 && (s.Merged || o.Born != 0) && o.At.Version != 0 {
		return &o
	}
	return h.extended(o, r, s)
}

// outputAfterAppends is outputAfter for a log. A job may append to its own output too, as with ">out 2>>out".
func (h *Handle) outputAfterAppends(r request, patched *api.Patched, s Saved) *output {
	if !h.options.Settle || !h.staysInFile(r) {
		return nil
	}
	born := h.base.Entry.GetBorn()
	if h.output == nil && h.editedBorn == born && s.MovedOn { // The file that it has edited is what it must come back to.
		size := uint64(h.base.size)
		return &output{Saved: byteset.Between(0, size), Size: size, At: h.base.place(), Born: born, Joined: true}
	}
	if h.output == nil || (len(h.output.Saved) == 0 && !h.beginsJobsOutput(s)) {
		return nil
	}
	o := *h.output
	switch {
	case foundEmpty(patched, s) && !s.MovedOn && o.Born == 0: // Its bytes have been cut off, and it goes on without them.
		return h.extended(output{Emptied: o.Emptied}, r, s)
	case o.Born != 0 || o.Joined || s.Merged || s.Entry.GetBorn() != born:
		o.Born, o.Joined = cmp.Or(o.Born, born), true
		return &o
	}
	return h.extended(o, r, s)
}

// beginsJobsOutput reports whether the appends of a save are the first bytes of an output, and not just those of a log.
func (h *Handle) beginsJobsOutput(s Saved) bool {
	return h.output.Emptied && !s.MovedOn && !s.Merged && h.options.HasJob != nil && h.options.HasJob()
}

// isSuccessor reports whether a file is the base's, with other content.
func (h *Handle) isSuccessor(file *api.Entry) bool {
	return file.GetBorn() != h.base.Entry.GetBorn() && bytes.Equal(file.GetId(), h.base.Entry.GetId())
}

// extended returns o with the changes that a save has just made.
func (h *Handle) extended(o output, r request, s Saved) *output {
	o.At, o.Generation, o.Born = s.place(), s.Entry.GetGeneration(), 0
	o.FirstSaved = o.FirstSaved.Within(byteset.Between(0, uint64(h.cut))).Without(h.unsavedWrites(r))
	if len(o.Saved) == 0 {
		o.First, o.FirstSaved = o.At, h.unsavedWrites(r)
	}
	o.FirstSaved = o.FirstSaved[:min(len(o.FirstSaved), 2*api.MaxOutputRanges)]
	o.Alone = o.Alone || len(h.unsavedWrites(r).Without(r.equal)) > 0
	size := uint64(s.Size)
	appended := byteset.Between(size-min(size, uint64(h.appended.end())), size)
	o.Saved = o.Saved.Within(byteset.Between(0, uint64(h.cut))).With(h.unsavedWrites(r)).With(appended)
	o.Saved = o.Saved.Coarsened(api.MaxOutputRanges)
	o.Size = max(min(o.Size, uint64(h.cut)), uint64(h.least), o.Saved.End())
	return &o
}

// outputBefore returns the output that the edits of a save turn out to have been added to, if there is one.
func (h *Handle) outputBefore(r request, patch *api.Patch, patched *api.Patched, s Saved) (o output, writing bool) {
	reborn := s.Entry.GetBorn() != h.base.Entry.GetBorn() && !h.hasReturned(patched, s)
	former := place{rawName(s.Path), s.Version - 1}
	if reborn {
		former.Version = s.Entry.GetBorn() - 1
	}
	switch {
	case r.to != nil && r.to.Whole:
		return output{Saved: byteset.Between(0, uint64(s.Size))}, true
	case h.empties():
		o.Emptied = true
		if h.options.Settle && s.Trashed && h.base.size == 0 && h.writer.editedIn == 0 {
			// It has begun by cutting off bytes of a file that it saw empty. A later truncation is that of a log.
			o.drop(former)
		}
		return o, true
	case !h.staysInFile(r):
		return o, r.to.Create && (r.to.Exclusive || s.Entry.GetBorn() == s.Version)
	case h.output == nil:
		return o, false
	}
	o = *h.output
	switch {
	case foundEmpty(patched, s) && len(patch.Edits) > 0: // Its own bytes have been cut off, and it goes on without them.
		return output{Emptied: o.Emptied}, true
	case reborn && h.options.Settle: // It has won.
		if o.Joined && h.rivals {
			o.drop(h.base.place())
		}
		o.drop(former)
		o.Joined = (o.Joined && !h.rivals) || (s.Merged && patched.GetResult() == api.Save_WON)
		o.Rival, o.Seen = nil, nil
		o.Due = max(o.Due, byteset.Set(patched.GetLeft()).End())
	case h.rivals && !o.Emptied && s.Merged && len(o.Saved) == 0 && len(r.equal) == 0 && patch.WritesBytes():
		return o, false // It only made the file, and has begun beside the others' bytes, as a rank does.
	default:
		o.Joined = o.Joined || s.Merged
	}
	return o, true
}

// hasReturned is for a save whose file has a new birth. It reports whether that is the work of another, who has brought
// the file back into the tree.
func (h *Handle) hasReturned(patched *api.Patched, s Saved) bool {
	if patched.GetResult() == api.Save_REPEATED {
		return !bytes.Equal(s.Entry.GetId(), h.base.Entry.GetId())
	}
	return s.Entry.GetBorn() != s.Version
}

// foundEmpty reports whether a save met a file that another had emptied.
func foundEmpty(patched *api.Patched, s Saved) bool {
	return s.Merged && !s.Trashed && patched.GetBase() == s.Version
}

// drop notes that the bytes of a file have made way for the output.
func (o *output) drop(file place) {
	const maxUnread = 8
	if len(o.Unread) == maxUnread {
		o.Dropped, o.Unread = byteset.Between(0, api.MaxFile), nil
		return
	}
	o.Unread = append(o.Unread[:len(o.Unread):len(o.Unread)], file)
}

// setOutput lets go of the version that had the former output, unless the new one is there too.
func (h *Handle) setOutput(o *output) {
	if h.unpinOutput != nil && (o == nil || o.At != h.output.At) {
		h.unpinOutput()
		h.unpinOutput = nil
	}
	h.output = o
}

// joinOutput comes before the base moves on to a state of the file that others have made.
func (h *Handle) joinOutput(t Target) {
	switch {
	case h.output == nil:
	case t.Entry.GetBorn() != h.base.Entry.GetBorn():
		h.setOutput(nil)
	default:
		h.output.Joined = true
	}
}

// Saw says that the writer of the output has read a range, so it may overwrite what others have there.
func (h *Handle) Saw(offset, length int64) {
	if o := h.output; o != nil && o.Joined {
		o.Seen = o.Seen.With(byteset.Between(uint64(offset), uint64(offset+length))).Coarsened(api.MaxOutputRanges)
	}
}

// HasMovedOn reports whether appends have taken the handle to a file that has replaced the one which it was writing.
func (h *Handle) HasMovedOn() bool {
	return h.output != nil && h.output.Born != 0 && h.output.Born != h.base.Entry.GetBorn()
}

// EditInPlace says that the caller works on the file as the handle shows it. If that has bytes of others, the handle
// has no output of its own any more.
func (h *Handle) EditInPlace() {
	if h.ShowsOthers() {
		h.setOutput(nil)
	}
}

// ShowsOthers reports whether the handle has an output, and may show bytes of others beside it.
func (h *Handle) ShowsOthers() bool { return h.output != nil && h.output.Joined }
