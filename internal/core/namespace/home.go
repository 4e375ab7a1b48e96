package namespace

// The content that a file has had since a birth has one newest state, its home, even after it has left the tree.
// The records of its writers go with it, and all their saves are made to it. See docs/design/saves.md#homes.
//
// A restore or a win gives the content another id or birth, and touches no record. So in a home a writer is known by
// its name alone, until its next save makes the record the file's own again.

import (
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
	hadRecord := save.GetEditedIn() != 0 || save.GetOutput() != nil
	if (hadRecord && !known) || w.Saved < sent.GetNumber() || (!known && e.hasForgotten(op)) {
		return nil
	}
	all, earlier := op.GetEdits(), new(api.Patch)
	op.Edits = nil
	for i, edit := range all {
		if _, marked := slices.BinarySearch(sent.GetEdits(), uint32(i)); marked || w.Saved >= save.GetNumber() {
			earlier.Edits = append(earlier.Edits, edit)
		} else {
			op.Edits = append(op.Edits, edit)
		}
	}
	if output := save.GetOutput(); output != nil {
		written, cut := writes(earlier)
		saved := byteset.Between(0, cut).Within(output.GetSaved()).With(written).Coarsened(api.MaxOutputRanges)
		output.Saved, output.Size = saved, max(min(output.GetSize(), cut), saved.End())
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

// PartsFrom reports whether the writer of a save can no longer share a home that is outside the tree with its rivals.
// It cannot read that, so any bytes of theirs under its edits count as different from its own.
func (r Reader) PartsFrom(home *Entry, op *api.Patch) (bool, error) {
	w, _ := home.recordAtHome(op.GetSave().GetWriter())
	output := op.GetSave().GetOutput()
	switch {
	case wasCut(op, w) || output.GetParts() || (output != nil && home.isPart()):
		return true, nil
	case output == nil || (!output.GetRivals() && !w.Rival) || op.Empties():
		return false, nil
	}
	return r.hasBytesIn(op, home, touches(op).Without(output.GetSaved()))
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

// SaveAtHome returns the change that puts the next state of a home in the trash. The item keeps the content's birth.
// The change has no type if the save leaves the home as it is.
func (e *Editor) SaveAtHome(op *api.Patch, home Displaced, copied map[int][]extent.Extent, live Liveness) (Effect, error) {
	op = proto.CloneOf(op)
	save, opened := op.GetSave(), home.Start.Opened(home.ID)
	former := home.Start.adopting(save.GetWriter(), opened)
	last, known := former.recordOf(save.GetWriter(), opened)
	if (!known || last.Resting) && len(op.GetEdits()) == 0 && op.GetMetadata() == nil && !save.GetPartial() {
		return Effect{}, nil
	}
	if save.GetStage() == api.Save_FINISHED {
		save.Stage = api.Save_RESTING // Without its record, a repeat could not tell that the home has its bytes.
	}
	like, err := e.writersAfter(op, former, last, opened, live)
	if err != nil {
		return Effect{}, err
	}
	file := e.attached(e.updated(former, like))
	file.ident = &identity{shift: home.ID, born: former.Born()}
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
	return named
}
