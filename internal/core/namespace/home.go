package namespace

// The content that a file has had since a birth has one newest state, its home, even after it has left the tree.
// The records of its writers go with it, and all their saves are made to it. See docs/design/saves.md#homes.
//
// A restore gives the content another id and birth, and touches no record. So in a home a writer is known by
// its name alone, until its next save makes the record the file's own again.

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/extent"
)

// recordAtHome returns the record of a writer's last save to this content.
func (e *Entry) recordAtHome(name uint64) (last Writer, found bool) {
	for w := range e.Named() {
		if w.Name == name && !w.Overtaken && w.Saved >= last.Saved {
			last, found = w, true
		}
	}
	return last, found
}

// HasWriter reports whether a home has the record of a writer.
func (e *Entry) HasWriter(name uint64) bool {
	_, found := e.recordAtHome(name)
	return found
}

// HasOtherWriter reports whether any writer but one has yet to finish a home.
func (e *Entry) HasOtherWriter(name uint64) bool {
	for w := range e.Named() {
		if !w.Resting && w.Name != name && !w.isGapMark() {
			return true
		}
	}
	return e.Writers() != 0
}

// adopting returns a copy of a home in which a writer has one record, which is the file's own.
func (e *Entry) adopting(name, opened uint64) *Entry {
	file := *e
	file.owner = 0
	if w, found := e.recordAtHome(name); found {
		file.RemoveWriters(func(other Writer) bool { return other.Name == name })
		w.Opened = opened
		file.SetWriter(w)
	}
	return &file
}

// Unsent returns a save without the edits that this home has already. It returns nil if the home may lack earlier bytes
// of that writer.
func (e *Entry) Unsent(op *api.Patch) *api.Patch {
	op = proto.CloneOf(op)
	save, sent := op.GetSave(), op.GetSave().GetSent()
	w, known := e.recordAtHome(save.GetWriter())
	if (save.GetEditedIn() != 0 && !known) || w.Saved < sent.GetNumber() || (!known && e.hasForgotten(op)) {
		return nil
	}
	all := op.GetEdits()
	op.Edits = nil
	for i, edit := range all {
		if !op.IsOld(i) && w.Saved < save.GetNumber() {
			op.Edits = append(op.Edits, edit)
		}
	}
	for _, name := range sent.GetMetadata() {
		op.GetMetadata().Drop(name)
	}
	if sent != nil {
		save.Partial = save.GetPartial() && !sent.GetAbridged()
		sent.Edits, sent.Abridged = nil, false
	}
	return op
}

// hasForgotten is mayHaveForgotten, under any id and birth that the content has had.
func (e *Entry) hasForgotten(op *api.Patch) bool {
	floor, found := e.recordAtHome(floorName)
	return found && e.mayHaveForgotten(op, floor.Opened)
}

func onlyAnnounces(op *api.Patch) bool {
	return len(op.GetEdits()) == 0 && op.GetSave().GetStage() == api.Save_WRITING
}

// nextHome returns a copy of a home, for a new item. That keeps the content's id and birth.
func (e *Editor) nextHome(former *Entry, id ID) *Entry {
	file := e.attached(former)
	file.ident = &identity{shift: id, born: former.Born()}
	return file
}

// CanPart reports whether the writer of a save can be given a home of its own.
func CanPart(save *api.Save) bool { return save.GetSent() != nil && save.GetBorn() != 0 }

// PartedID returns the id under which a writer of a file has a home of its own.
func PartedID(file ID, writer uint64) ID {
	binary.BigEndian.PutUint64(file[:], binary.BigEndian.Uint64(file[:])^writer)
	return file
}

// beginHome makes a file that is not yet shared the home of just one writer. It keeps the birth of what that has left.
func (e *Editor) beginHome(file *Entry, left ID, save *api.Save) {
	id := PartedID(left, save.GetWriter())
	file.ident = &identity{shift: id, born: save.GetBorn()}
	w := Writer{Name: save.GetWriter(), Opened: file.Opened(id), Lease: WriteLeaseOf(save.GetLease()), Saved: save.GetNumber()}
	if save.GetStage() != api.Save_WRITING {
		w.rest(e.version)
	}
	file.SetWriter(w)
}

// SavedID returns the id that nextHome has kept in e, if that is how e became an item in some version.
func (e *Entry) SavedID(version uint64) (ID, bool) {
	if !e.shifted() || e.Attached != version {
		return ID{}, false
	}
	return e.ident.shift, true
}

// IsUntouched reports whether a file with that id has the bytes that it had earlier, and no writer of its own.
func (e *Entry) IsUntouched(id ID, earlier *Entry) bool {
	for w := range e.Named() {
		if w.Opened == e.Opened(id) && !w.Resting {
			return false
		}
	}
	return e.fingerprint() == earlier.fingerprint()
}

// TakesWithoutLocks reports whether a save may be made to this file, which has been restored without its locks.
// Relocked says that the writer's own are there again, and that nobody else has changed the file.
func (e *Entry) TakesWithoutLocks(op *api.Patch, relocked bool) bool {
	sent := op.GetSave().GetSent()
	if sent.GetLocked() && !relocked {
		return len(op.GetEdits()) == 0 && op.GetSave().GetStage() != api.Save_WRITING
	}
	overwrites := func(edit *api.Edit) bool {
		return !edit.GetAppend() && !edit.GetExtend() && max(edit.GetOffset(), edit.GetSize()) < e.Size
	}
	return !sent.GetUnderLock() || !slices.ContainsFunc(op.GetEdits(), overwrites)
}

// Fingerprint is as api.Patched.base_content.
func (e *Entry) Fingerprint() uint64 { return e.fingerprint() }

// IsBaseOf reports whether a home has just the bytes that the writer of a save has seen.
func (e *Entry) IsBaseOf(op *api.Patch) bool { return baseContent(op) == e.fingerprint() }

// SaveAtHome returns the change that puts the next state of a home in the trash.
// The change has no type if the save leaves the home as it is.
func (e *Editor) SaveAtHome(op *api.Patch, home Displaced, copied map[int][]extent.Extent, live Liveness) (Effect, error) {
	op = proto.CloneOf(op)
	save, opened := op.GetSave(), home.Start.Opened(home.ID)
	former := home.Start.adopting(save.GetWriter(), opened)
	last, known := former.FindWriter(save.GetWriter(), opened)
	if (!known || last.Resting || onlyAnnounces(op)) && len(op.GetEdits()) == 0 && len(op.GetMetadata().Fields()) == 0 && !save.GetPartial() {
		return Effect{}, nil
	}
	if save.GetStage() == api.Save_FINISHED {
		save.Stage = api.Save_RESTING // Without its record, a repeat could not tell that the home has its bytes.
	}
	file := e.nextHome(e.updated(former, former.metadata()), home.ID)
	if op.Empties() {
		if err := file.finishDead(opened, e.version, live); err != nil {
			return Effect{}, err
		}
	}
	if err := file.recordSave(save, opened, e.version); err != nil {
		return Effect{}, err
	}
	return e.savedItem(file, op, home, copied)
}

// HasSavesOf reports whether e, which is in the trash, is a state of the content with that id and birth that a save goes on from.
func (e *Entry) HasSavesOf(save *api.Save, id ID, born uint64) bool {
	if e.Unknown() != nil || e.Kind() != api.Kind_FILE || e.Born() != born || e.Changed < save.GetEditedIn() {
		return false
	}
	for w := range e.Named() { // For a writer who has no byte there, any record shows which file it is.
		if w.Opened == e.Opened(id) && (w.Name == save.GetWriter() || save.GetEditedIn() == 0) {
			return true
		}
	}
	return born != save.GetBorn() && e.HasWriter(save.GetWriter()) // A restore has given it that birth.
}

// HadWriter reports whether e, which has been restored, has the record that a writer had in some content.
func (e *Entry) HadWriter(name uint64, id ID, born uint64) bool {
	_, named := e.FindWriter(name, openedOf(id, born))
	return named
}
