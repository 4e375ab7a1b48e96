package namespace

// The content that a file has had since a birth has one newest state, its home, even after it has left the tree.
// The records of its writers go with it, and all their saves are made to it. See docs/design/saves.md#homes.
//
// A restore or a win gives the content another id or birth, and touches no record. So in a home a writer is known by
// its name alone, until its next save makes the record the file's own again.

import (
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/byteset"
	"github.com/coppicefs/coppice/internal/core/extent"
)

// recordAtHome returns the record of a writer's last save to this content.
func (e *Entry) recordAtHome(name uint64) (last Writer, found bool) {
	for w := range e.Named() {
		if w = e.interpret(w); w.Name == name && !w.Overtaken && w.Saved >= last.Saved {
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
		if !w.Resting && w.Name != name {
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
	hadRecord := save.GetEditedIn() != 0 || (save.GetOutput() != nil && !op.Empties())
	if (hadRecord && !known) || w.Saved < sent.GetNumber() || (!known && e.hasForgotten(op)) {
		return nil
	}
	all := op.GetEdits()
	op.Edits = nil
	for i, edit := range all {
		if _, old := slices.BinarySearch(sent.GetEdits(), uint32(i)); !old && w.Saved < save.GetNumber() {
			op.Edits = append(op.Edits, edit)
		}
	}
	for _, name := range sent.GetMetadata() {
		op.GetMetadata().Drop(name)
	}
	if sent != nil {
		sent.Edits = nil
	}
	return op
}

// hasForgotten is mayHaveForgotten, under any id and birth that the content has had.
func (e *Entry) hasForgotten(op *api.Patch) bool {
	floor, found := e.recordAtHome(floorName)
	return found && e.mayHaveForgotten(op, floor.Opened)
}

// CheckShare fails as ErrCollides if the writer of a save can no longer share a home that is outside the tree with its
// rivals. It cannot read that, so bytes of theirs under its edits count as different from its own if either are in
// chunks. Rivals never share a home that has been replaced, since one of them may have done that by starting again.
func (r Reader) CheckShare(home *Entry, replaced bool, op *api.Patch) error {
	w, _ := home.recordAtHome(op.GetSave().GetWriter())
	output := op.GetSave().GetOutput()
	switch {
	case output == nil || (!output.GetRivals() && !w.Rival):
		return nil
	case !replaced && (goesOnAnyway(op) || onlyAnnounces(op)):
		return nil
	case replaced || wasCut(op, w) || output.GetParts() || home.isPart():
		return ErrCollides
	case op.Empties():
		return nil
	}
	equal, differs, err := r.compareInline(home, op)
	if err != nil {
		return err
	}
	meets, err := r.isWrittenIn(op, home, touches(op).Without(home.ownedBy(output)).Without(equal))
	_, cut := writes(op)
	switch {
	case !meets:
		return err
	case differs || cut < home.Size:
		return ErrCollides
	}
	return ErrMayCollide
}

func onlyAnnounces(op *api.Patch) bool {
	return len(op.GetEdits()) == 0 && op.GetSave().GetStage() == api.Save_WRITING
}

// ErrMayCollide is ErrCollides for bytes that could not be compared. The writers may be the ranks of one job, so none
// of their files may pass for whole.
var ErrMayCollide = fmt.Errorf("%w, as far as is known", ErrCollides)

// doubtMark is the dead writer by which a home remembers ErrMayCollide.
var doubtMark = Writer{Name: partMark.Name, Opened: 6}

// MayHaveLostRanks reports whether a writer has left a home because of ErrMayCollide.
func (e *Entry) MayHaveLostRanks() bool {
	_, marked := e.FindWriter(doubtMark.Name, doubtMark.Opened)
	return marked
}

// WaitsFor reports whether a home needs to hear that a writer has parted from it. See LeaveHome.
func (e *Entry) WaitsFor(name uint64, replaced bool) bool {
	w, found := e.recordAtHome(name)
	return found && !w.Resting && !e.isPart() && (w.Rival || !replaced)
}

// LeaveHome is SaveAtHome for a writer who parts from its rivals. If it leaves bytes behind, the home is a mix.
func (e *Editor) LeaveHome(save *api.Save, home Displaced, unsure bool) (Effect, error) {
	name, opened := save.GetWriter(), home.Start.Opened(home.ID)
	file := e.nextHome(home.Start.adopting(name, opened), home.ID)
	w, _ := file.FindWriter(name, opened)
	if !w.Rival && !file.isWholeWithout(save) {
		file.markAsPart()
	}
	if unsure {
		file.SetWriter(doubtMark)
	}
	w.rest(e.version)
	file.SetWriter(w)
	return e.savedItem(file, nil, home, nil)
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
	return e.fingerprint() == earlier.fingerprint() && !e.hasOther(nil, e.Opened(id), func(Writer) bool { return true })
}

// compareInline returns where the inline edits of a patch write the inline bytes that a file has already.
// It also reports whether they change any such byte of another writer.
func (r Reader) compareInline(file *Entry, op *api.Patch) (_ byteset.Set, differs bool, _ error) {
	content, err := r.Content(file)
	if err != nil {
		return nil, false, err
	}
	own := file.ownedBy(op.GetSave().GetOutput())
	var equal []byteset.Range
	for _, edit := range op.GetEdits() {
		at, data := edit.GetOffset(), edit.GetData()
		if edit.GetAppend() || len(data) == 0 || at >= file.Size {
			continue
		}
		for x, err := range r.ExtentReader().Range(content, at, at+uint64(len(data))) {
			if err != nil {
				return nil, false, err
			}
			if x.Kind == extent.Inline {
				same, changed := compareBytes(at, x.Data, data)
				equal = append(equal, same)
				differs = differs || len(changed.Without(own)) > 0
			}
			at, data = at+x.Size, data[x.Size:]
		}
	}
	return byteset.Of(equal), differs, nil
}

// compareBytes returns the start that a write has in common with the bytes at its offset, and where it changes any but zeros.
func compareBytes(at uint64, former string, data []byte) (same byteset.Range, changed byteset.Set) {
	same = byteset.Range{Start: at, End: at}
	var ranges []byteset.Range
	for i := range len(former) {
		switch offset := at + uint64(i); {
		case former[i] == data[i] && same.End == offset:
			same.End++
		case former[i] != data[i] && former[i] != 0:
			ranges = append(ranges, byteset.Range{Start: offset, End: offset + 1})
		}
	}
	return same, byteset.Of(ranges)
}

// TakesWithoutLocks reports whether a save may be made to this file, which has been restored without its locks.
// Relocked says that the writer's own are there again, and that nobody else has changed the file.
func (e *Entry) TakesWithoutLocks(op *api.Patch, relocked bool) bool {
	touched, sent := touches(op), op.GetSave().GetSent()
	if sent.GetLocked() && !relocked {
		return len(op.GetEdits()) == 0 && op.GetSave().GetStage() != api.Save_WRITING
	}
	return !sent.GetUnderLock() || len(touched) == 0 || touched[0] >= e.Size
}

// Fingerprint is as api.Patched.base_content.
func (e *Entry) Fingerprint() uint64 { return e.fingerprint() }

// Rejects reports whether the writer of a save must part from this home, which is in the tree.
func (e *Entry) Rejects(op *api.Patch) bool {
	w, _ := e.recordAtHome(op.GetSave().GetWriter())
	return len(op.GetEdits()) > 0 && !op.Empties() && !goesOnAnyway(op) &&
		(op.GetSave().GetOutput().GetParts() || (wasCut(op, w) && e.Size > 0))
}

// CheckRivalsKnown refuses the edits of a writer who has yet to hear that it shares this home with rivals.
func (e *Entry) CheckRivalsKnown(op *api.Patch) error {
	w, _ := e.recordAtHome(op.GetSave().GetWriter())
	if output := op.GetSave().GetOutput(); w.Rival && output != nil && !output.GetRivals() && len(op.GetEdits()) > 0 {
		return errRivals(op.GetPath())
	}
	return nil
}

// IsBaseOf reports whether a home has just the bytes that the writer of a save has seen.
func (e *Entry) IsBaseOf(op *api.Patch) bool { return baseContent(op) == e.fingerprint() }

// SaveAtHome returns the change that puts the next state of a home in the trash.
// The change has no type if the save leaves the home as it is.
func (e *Editor) SaveAtHome(op *api.Patch, home Displaced, copied map[int][]extent.Extent, live Liveness) (Effect, error) {
	op = proto.CloneOf(op)
	save, opened := op.GetSave(), home.Start.Opened(home.ID)
	former := home.Start.adopting(save.GetWriter(), opened)
	last, known := former.recordOf(save.GetWriter(), opened)
	if (!known || last.Resting || onlyAnnounces(op)) && len(op.GetEdits()) == 0 && len(op.GetMetadata().Fields()) == 0 && !save.GetPartial() {
		return Effect{}, nil
	}
	if save.GetStage() == api.Save_FINISHED {
		save.Stage = api.Save_RESTING // Without its record, a repeat could not tell that the home has its bytes.
	}
	like, err := e.writersAfter(op, former, last, opened, live)
	if err != nil {
		return Effect{}, err
	}
	file := e.nextHome(e.updated(former, like), home.ID)
	if home.Replaced {
		file.dropIdleRivals(save)
	}
	return e.savedItem(file, op, home, copied)
}

// HasSavesOf reports whether e, which is in the trash, is a state of the content with that id and birth that a save goes on from.
func (e *Entry) HasSavesOf(save *api.Save, id ID, born uint64) bool {
	if e.Unknown() != nil || e.Kind() != api.Kind_FILE || e.Born() != born || e.Changed < save.GetEditedIn() {
		return false
	}
	_, named := e.recordOf(save.GetWriter(), e.Opened(id))
	return named || (born != save.GetBorn() && e.HasWriter(save.GetWriter())) // A restore has given it that birth.
}

// HadWriter reports whether e, which has been restored, has the record that a writer had in some content.
func (e *Entry) HadWriter(name uint64, id ID, born uint64) bool {
	_, named := e.FindWriter(name, openedOf(id, born))
	return named
}
