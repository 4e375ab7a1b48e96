package namespace

// A file that rivals share remembers a few facts about its bytes, for as long as it is being written. Each is a resting
// record that is no writer's, and has its value in Saved.

import (
	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/byteset"
)

// fileMark is the Writer.Opened of such a record.
type fileMark uint64

const (
	// closedMark says that the file begins with the output of a rival who has finished, and how long that is.
	closedMark fileMark = 4
	// soleMark names the only rival who has written the file since it was empty, or is 0 if none has.
	soleMark fileMark = 8
	// emptiedMark has the version that last emptied the file under another writer. From then on its holes are not filled
	// with zeros, as a small file's otherwise are. So a rival's zeros can be told from the room that it has left.
	emptiedMark fileMark = 10
	// rankMark names the only rival who has left gaps in its output, as a rank does, or is 0 if several have.
	rankMark fileMark = 12
)

func (m fileMark) record(value uint64) Writer {
	return Writer{Name: partMark.Name, Opened: uint64(m), Saved: value, Resting: true}
}

func (e *Entry) mark(m fileMark) (value uint64, marked bool) {
	w, marked := e.FindWriter(partMark.Name, uint64(m))
	return w.Saved, marked
}

// EmptiedIn is api.Entry.emptied_in.
func (e *Entry) EmptiedIn() uint64 {
	version, _ := e.mark(emptiedMark)
	return version
}

func (e *Entry) keepsHoles() bool { return e.EmptiedIn() != 0 }

// noteEmptied gives a file that is not yet shared an emptiedMark, or takes that off if no writer is left who may need it.
func (e *Entry) noteEmptied(version uint64) {
	if version == 0 {
		return
	}
	for w := range e.Named() {
		if w.Name != partMark.Name && w.Name != floorName {
			e.SetWriter(emptiedMark.record(version))
			return
		}
	}
	e.RemoveWriter(emptiedMark.record(0))
}

// ClosedSize is api.Entry.closed_size.
func (e *Entry) ClosedSize() uint64 {
	size, _ := e.mark(closedMark)
	return size
}

// ownedBy returns the offsets of an output that its writer may change without a comparison.
// Those of a closed output are the rival's too, who can no longer notice a change.
func (e *Entry) ownedBy(output *api.Output) byteset.Set {
	return byteset.Set(output.GetSaved()).Without(byteset.Between(0, e.ClosedSize()))
}

// noteClosed keeps the closedMark of a file true. Like has the records that a save leaves, and is not yet shared.
// Last is the former record of its writer.
func noteClosed(op *api.Patch, like *Entry, last Writer) {
	save, output := op.GetSave(), op.GetSave().GetOutput()
	saved := byteset.Set(output.GetSaved())
	ends := len(op.GetEdits()) == 0 && (save.GetStage() == api.Save_FINISHED || (save.GetStage() == api.Save_RESTING && save.GetSettle()))
	finishes := ends && output.GetRivals() && !last.Rival && len(saved) > 0
	if length, marked := like.mark(closedMark); marked {
		changed := touches(op).Without(output.GetEqual()).Within(byteset.Between(0, length))
		if !like.Unfinished() || len(changed) > 0 || (finishes && saved.End() > length) {
			like.RemoveWriter(closedMark.record(0))
		}
	}
	if length, _ := like.mark(closedMark); finishes && like.Unfinished() && !like.isPart() && len(saved) == 2 && saved[0] == 0 {
		like.SetWriter(closedMark.record(max(length, saved.End())))
	}
}

// isWholeWithout reports whether the writer of a save, who parts from a file, leaves no byte of its own there.
func (e *Entry) isWholeWithout(save *api.Save) bool {
	closed, marked := e.mark(closedMark)
	return len(save.GetOutput().GetSaved()) == 0 || (marked && closed == e.Size)
}

// noteSole is noteClosed for the soleMark.
func noteSole(op *api.Patch, former, like *Entry, last Writer, opened uint64) {
	save := op.GetSave()
	sole, marked := like.mark(soleMark)
	if op.WritesBytes() && former.Size == 0 {
		sole, marked = 0, like.hasOther(save, opened, func(other Writer) bool { return other.Rival })
	}
	if op.WritesBytes() && (last.Rival || !save.GetInPlace()) {
		marked = marked && (sole == 0 || sole == save.GetWriter())
		sole = save.GetWriter()
	}
	if marked && like.Unfinished() {
		like.SetWriter(soleMark.record(sole))
	} else if _, had := like.mark(soleMark); had {
		like.RemoveWriter(soleMark.record(0))
	}
}

// noteRank is noteClosed for the rankMark.
func noteRank(op *api.Patch, like *Entry) {
	rank, marked := like.mark(rankMark)
	switch save := op.GetSave(); {
	case marked && !like.Unfinished():
		like.RemoveWriter(rankMark.record(0))
	case !save.GetOutput().GetRivals() || !like.Unfinished() || len(Gaps(op)) == 0:
	case marked && rank != save.GetWriter():
		like.SetWriter(rankMark.record(0))
	default:
		like.SetWriter(rankMark.record(save.GetWriter()))
	}
}

// mayHaveRivalsBytes reports false if all the bytes of a file are a writer's own, or of those who never emptied it.
func (e *Entry) mayHaveRivalsBytes(writer uint64) bool {
	sole, marked := e.mark(soleMark)
	return !marked || (sole != 0 && sole != writer)
}

// CutToClosed follows PartRivals. If the save changes a closed output with which the mix begins, the mix goes to the
// trash, and leaves just that output, as a whole file. Otherwise the change has no type.
func (e *Editor) CutToClosed(op *api.Patch) (Effect, error) {
	at, err := e.walkToEntry(op.GetPath(), 0)
	if err != nil {
		return Effect{}, err
	}
	length, _ := at.entry.mark(closedMark)
	changed := touches(op).Within(byteset.Between(0, length))
	if len(changed) == 0 || length >= at.entry.Size || !at.entry.isPart() || op.GetSave().GetOutput().GetTrashesRival() {
		return Effect{}, nil
	}
	like := at.entry.metadata()
	if err := like.finishDead(e.openedAt(at), e.version, nobodyLives); err != nil {
		return Effect{}, err
	}
	cut := &api.Patch{Path: op.GetPath(), Trash: true, Edits: []*api.Edit{{Content: &api.Edit_Size{Size: length}}}}
	return e.patchInPlace(at, like, cut, nil)
}

// HasClosedRank is for a file that PartRivals and CutToClosed have left. It reports whether that is a mix of a writer's
// bytes with those of others who have all finished, and have left room for them.
func (f Found) HasClosedRank(save *api.Save) bool {
	if rank, marked := f.mark(rankMark); !marked || rank == save.GetWriter() {
		return false
	}
	_, closed := f.mark(closedMark)
	writing := f.hasOther(save, f.Opened(f.ID), func(Writer) bool { return true })
	return f.isPart() && !closed && !writing && !save.GetOutput().GetTrashesRival()
}
