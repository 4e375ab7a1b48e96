package write

// No version has what a save puts in the trash, so the handle keeps those changes in order to read them, and sends them
// again with each save. But others may be writing the same file there. So it says which of its edits are old, and the
// servers use those only if the file's home is lost. If they are too many for one write, it leaves them out. See api.Sent.

import (
	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/byteset"
)

// sent says which of a handle's changes a displaced save has had. It is part of a kept record, and of a State.
// If it is nil, none has had any.
type sent struct {
	Number   uint64            `json:"number"`             // This was the last such save.
	Appended int64             `json:"appended"`           // It had so many of the appended bytes.
	Metadata map[string]string `json:"metadata,omitempty"` // It set these.
	Content  uint64            `json:"content,omitempty"`  // This and Parted are as in api.Sent.
	Parted   bool              `json:"parted,omitempty"`
	// The rest is what has changed since. Cut is as in a Handle.
	Cut     int64           `json:"cut"`
	Written []byteset.Range `json:"written,omitempty"`
}

func (s *sent) noteWrite(start, end int64) {
	if s == nil {
		return
	}
	if last := len(s.Written) - 1; last >= 0 && s.Written[last].End == uint64(start) {
		s.Written[last].End = uint64(end)
		return
	}
	if len(s.Written) == cap(s.Written) && len(s.Written) > maxSpans { // Only a scratch file goes so long without a save.
		merged := byteset.Of(s.Written)
		s.Written = make([]byteset.Range, 0, len(merged)+maxSpans)
		for start, end := range merged.All() {
			s.Written = append(s.Written, byteset.Range{Start: start, End: end})
		}
	}
	s.Written = append(s.Written, byteset.Range{Start: uint64(start), End: uint64(end)})
}

// full reports whether the new edits of a later save might not fit in one write. A write can make two, by dividing one.
func (s *sent) full() bool { return s != nil && len(s.Written) >= maxSpans/2 }

// noteFixed says that so many appended bytes have become writes from an offset on.
func (s *sent) noteFixed(start, length int64) {
	if s != nil {
		s.noteWrite(start+s.Appended, start+length)
		s.Appended = 0
	}
}

func (s *sent) appended() int64 {
	if s == nil {
		return 0
	}
	return s.Appended
}

func (s *sent) noteCut(size int64) {
	if s != nil {
		s.Cut = min(s.Cut, size)
	}
}

// editList is the edits of a save, as they are put together.
type editList struct {
	edits []*api.Edit
	old   []uint32 // This is api.Sent.edits.
}

func (l *editList) add(edit *api.Edit, old bool) {
	if old {
		l.old = append(l.old, uint32(len(l.edits)))
	}
	l.edits = append(l.edits, edit)
}

// abridged returns the list without its old edits. The first stays, since it shows that the save has some.
func (l editList) abridged() (short editList) {
	old := l.old
	for i, edit := range l.edits {
		isOld := len(old) > 0 && int(old[0]) == i
		if isOld {
			old = old[1:]
		}
		if !isOld || len(short.old) == 0 {
			short.add(edit, isOld)
		}
	}
	return short
}

// addSpans adds the spans of an overlay, divided where they pass into or out of the offsets that are fresh.
func (l *editList) addSpans(o *overlay, fresh byteset.Set, appends bool) error {
	bound := 0 // This is the index of the next start or end in fresh. It is odd within a range.
	for _, s := range o.spans {
		for at := s.start; at < s.end; {
			for bound < len(fresh) && int64(fresh[bound]) <= at {
				bound++
			}
			part := s.clip(at, s.end)
			if bound < len(fresh) {
				part = s.clip(at, int64(fresh[bound]))
			}
			edit := &api.Edit{Offset: uint64(at)}
			if appends {
				edit = &api.Edit{Append: true}
			}
			if err := o.fillIn(edit, part); err != nil {
				return err
			}
			l.add(edit, bound%2 == 0)
			at = part.end
		}
	}
	return nil
}

// listEdits returns the unsaved changes.
func (h *Handle) listEdits() (l editList, err error) {
	written, appended := byteset.Between(0, api.MaxFile), byteset.Between(0, api.MaxFile)
	cutAgain := false
	if s := h.sent; s != nil {
		written, appended = byteset.Of(s.Written), byteset.Between(uint64(s.Appended), api.MaxFile)
		cutAgain = s.Cut != uncut
	}
	if h.cut != uncut {
		l.add(resize(h.cut), h.sent != nil)
	}
	if cutAgain {
		l.add(resize(h.sent.Cut), false)
	}
	if err := l.addSpans(&h.written, written, false); err != nil {
		return l, err
	}
	if h.least > max(h.cut, h.written.end()) {
		l.add(resize(h.least), h.sent != nil && !cutAgain)
	}
	if h.cut == uncut && h.least > h.written.end() {
		l.add(extendTo(h.least), false) // It does no harm if a displaced save has had it already.
	}
	err = l.addSpans(&h.appended, appended, true)
	return l, err
}

// describeSent returns api.Save.sent for some edits.
func (h *Handle) describeSent(l editList, r request) *api.Sent {
	if !h.options.Settle {
		return nil
	}
	described := &api.Sent{Edits: l.old}
	h.describeLocks(r, described)
	if h.sent != nil {
		described.Number, described.Content, described.Parted = h.sent.Number, h.sent.Content, h.sent.Parted
		for name, value := range r.Metadata.Fields() {
			if h.sent.Metadata[name] == value {
				described.Metadata = append(described.Metadata, name)
			}
		}
	}
	return described
}

// Sets says that a program has set some metadata, which is therefore new whatever a save has had before.
func (h *Handle) Sets(m *api.Metadata) {
	if h.sent == nil {
		return
	}
	for name := range m.Fields() {
		delete(h.sent.Metadata, name)
	}
}

// hasNews reports whether a save has edits, and some of those or of its metadata are not old.
func hasNews(patch *api.Patch) bool {
	old := patch.Save.GetSent()
	newMetadata := len(patch.Metadata.Fields()) > len(old.GetMetadata())
	return len(patch.Edits) > len(old.GetEdits()) || (len(patch.Edits) > 0 && newMetadata)
}

// noteSent follows a displaced save that has news.
func (h *Handle) noteSent(patch *api.Patch, patched *api.Patched) {
	h.sent = &sent{
		Number: patch.Save.Number, Appended: h.appended.end(),
		Metadata: patch.Metadata.Fields(), Cut: uncut,
		Content: patched.GetBaseContent(), Parted: patched.GetParted() || patch.Save.GetSent().GetParted(),
	}
	h.rewrite = false
}
