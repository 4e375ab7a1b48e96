package namespace

// Writers who have each made or emptied one file are rivals. They may be the ranks of one job, which write different
// parts, or two jobs that each mean to write all of it, and both make the same calls. So they share the file until one
// changes bytes of another that it has not seen. Its own output then takes the file's place.
//
// The entry keeps little, and marks.go has part of that. A save that empties the file in place leaves Writer.Rival on
// the records that it finds, until each one's next edits. The writers keep the rest, and send it as an api.Output.
// For a writer who has one:
//
//	its record is  its bytes were  the file         the save
//	a rival's      cut off         has new bytes    is one of a file that has been replaced.
//	a rival's      cut off         is still empty   goes on in the empty file, as after copytruncate.
//	anything       anything        has others' bytes under its edits   is refused, until the writer has compared them.
//
// Only the writer can compare, since the bytes may be in chunks, which the committer never reads.

import (
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/byteset"
	"github.com/coppicefs/coppice/internal/core/extent"
)

// maxExtentsLooked bounds a search for the holes of a file.
const maxExtentsLooked = 4096

// errRivals is the refusal that api.Output describes.
func errRivals(path string) error {
	return api.Errorf(api.Code_EXISTS, path, "another writer has emptied it too")
}

// recordOf is FindWriter, and also tells a rival that rests from a writer whose file has been replaced.
// They are stored alike, but the former came to rest after the file's birth.
func (e *Entry) recordOf(name, opened uint64) (Writer, bool) {
	w, found := e.FindWriter(name, opened)
	return e.interpret(w), found
}

func (e *Entry) interpret(w Writer) Writer {
	if w.Overtaken && w.Rested > e.Born() {
		w.Overtaken, w.Rival = false, true
	}
	return w
}

// EmptiedUnder reports whether this file, which has that id, has been emptied since a writer's last edits.
func (e *Entry) EmptiedUnder(writer uint64, id ID) bool {
	w, _ := e.recordOf(writer, e.Opened(id))
	return w.Rival
}

// makeRivals is for a file that a writer empties, and that is not yet shared. It reports whether that has any others.
func (e *Editor) makeRivals(former, file *Entry, writer uint64) bool {
	var records []byte
	for w := range file.Named() {
		w = former.interpret(w)
		if w.Name == writer || w.Name == floorName || w.Overtaken || w.Lasting || w.InPlace {
			continue
		}
		w.Rival, w.Rested = true, e.version
		records = append(records, w.record(w.state())...)
	}
	file.setWriterSet(file.writerSet().with(writerSet(records)))
	return len(records) > 0
}

// hasOther reports whether a writer of this very file, other than that of a save, is writing and passes a test.
func (e *Entry) hasOther(save *api.Save, opened uint64, test func(Writer) bool) bool {
	for w := range e.Named() {
		if w.Opened == opened && w.Name != save.GetWriter() && !w.Resting && test(w) {
			return true
		}
	}
	return false
}

// wasCut reports whether another has emptied the file of the bytes that a save goes on from.
func wasCut(op *api.Patch, w Writer) bool {
	return w.Rival && len(op.GetSave().GetOutput().GetSaved()) > 0 && !op.Empties()
}

// goesOnAnyway reports whether a save only has a mount's appends, which go to whatever the file has become.
func goesOnAnyway(op *api.Patch) bool { return op.GetSave().GetSettle() && op.OnlyAppends() }

// checkRivals fails unless the writer of a save can go on sharing its file. W is its record.
func (e *Editor) checkRivals(op *api.Patch, file *Entry, w Writer) error {
	save, output := op.GetSave(), op.GetSave().GetOutput()
	rewritten := wasCut(op, w) && file.Size > 0
	if wasCut(op, w) && len(op.GetEdits()) == 0 && save.GetStage() == api.Save_FINISHED {
		// Whoever has emptied the file may yet write it, and this output must then be whole in the trash.
		rewritten = rewritten || file.hasOther(save, w.Opened, func(other Writer) bool { return other.Rival })
	}
	switch {
	case rewritten && !save.GetSettle():
		return api.Errorf(api.Code_CONFLICT, op.GetPath(), "another writer has emptied and rewritten it")
	case rewritten && len(op.GetEdits()) == 0 && save.GetStage() != api.Save_WRITING:
		return ErrReplaced
	case len(op.GetEdits()) == 0 || op.Empties() || goesOnAnyway(op):
		return nil
	case output == nil:
		return e.checkSilentRival(op, file, w)
	case w.Rival && !output.GetRivals():
		return errRivals(op.GetPath())
	case rewritten || output.GetParts():
		return ErrCollides
	case !output.GetRivals() || !file.mayHaveRivalsBytes(save.GetWriter()):
		return nil
	}
	offsets := touches(op).Without(output.GetEqual())
	unseen, err := e.unseen(op, file)
	if err != nil {
		return err
	}
	// A rival who wrote the same bytes as this writer may have changed them since.
	if shared := unseen || output.GetJoined(); !shared || op.GetNoFingerprint() {
		offsets = offsets.Without(file.ownedBy(output))
	}
	if op.GetNoFingerprint() && w.Rival && save.GetSettle() && len(output.GetSaved()) == 0 {
		return e.collidesAt(file, offsets)
	}
	if op.GetNoFingerprint() && !file.keepsHoles() { // No refusal may tell a sender who cannot read a file where that has zeros.
		offsets = offsets.Without(byteset.Between(0, api.MaxInline))
	}
	meets, err := e.reader().isWrittenIn(op, file, offsets)
	if meets {
		return errRivals(op.GetPath())
	}
	return err
}

// checkSilentRival is for a writer who says neither what its output is nor that it has none, and so compares nothing.
// If its first edits of an empty file meet any bytes, they take the file's place.
func (e *Editor) checkSilentRival(op *api.Patch, file *Entry, w Writer) error {
	if save := op.GetSave(); !w.Rival || !save.GetSettle() || save.GetInPlace() || op.GetBaseContent() != EmptyContent {
		return nil
	}
	touched := touches(op)
	if len(touched) == 0 || touched[0] != 0 {
		return nil
	}
	return e.collidesAt(file, touched[:2])
}

// collidesAt is for the first edits of a rival who compares nothing.
func (e *Editor) collidesAt(file *Entry, offsets byteset.Set) error {
	meets, err := e.reader().isWrittenIn(nil, file, offsets)
	if meets {
		return ErrCollides
	}
	return err
}

// touches returns what the edits of a patch write over or cut off, in a file of any size.
func touches(op *api.Patch) byteset.Set {
	written, cut := writes(op)
	return written.With(byteset.Between(cut, api.MaxFile))
}

// writes returns the offsets that a patch writes, but for its appends, and the lowest size that it sets.
func writes(op *api.Patch) (_ byteset.Set, cut uint64) {
	var ranges []byteset.Range
	cut = api.MaxFile
	for _, edit := range op.GetEdits() {
		switch {
		case edit.Resizes():
			cut = min(cut, edit.GetSize())
		case !edit.GetAppend():
			ranges = append(ranges, byteset.Range{Start: edit.GetOffset(), End: edit.GetOffset() + lengthOf(edit)})
		}
	}
	return byteset.Of(ranges), cut
}

// hasBytesIn reports whether a file has anything but holes at some offsets. A file that is or was small has zeros in
// place of holes, which the sender of op, unless that is nil, can find out only if it may read the file.
func (r Reader) hasBytesIn(op *api.Patch, file *Entry, offsets byteset.Set) (bool, error) {
	return r.hasDataIn(file, offsets, op.GetNoFingerprint())
}

// isWrittenIn is hasBytesIn for what is about to be overwritten. A hole may stand in for zeros, but other bytes may not.
func (r Reader) isWrittenIn(op *api.Patch, file *Entry, offsets byteset.Set) (bool, error) {
	return r.hasDataIn(file, offsets, op.GetNoFingerprint() || file.keepsHoles())
}

func (r Reader) hasDataIn(file *Entry, offsets byteset.Set, zerosCount bool) (bool, error) {
	if len(offsets) == 0 || offsets[0] >= file.Size {
		return false, nil
	}
	content, err := r.Content(file)
	if err != nil {
		return false, err
	}
	for at, end := range offsets.All() {
		for x, err := range r.ExtentReader().Range(content, at, end) {
			if err != nil {
				return false, err
			}
			at += x.Size
			mayBeHole := x.Kind == extent.Inline && at <= api.MaxInline && !zerosCount
			if x.Kind != extent.Hole && (!mayBeHole || strings.Trim(x.Data, "\x00") != "") {
				return true, nil
			}
		}
	}
	return false, nil
}

// startsAfresh reports whether a save gives its file a new birth, and so parts it from its other writers.
func (e *Editor) startsAfresh(op *api.Patch, file *Entry, w Writer, opened uint64) bool {
	save := op.GetSave()
	if !save.GetRewrite() {
		// Whoever has emptied the file may be about to write it, and must then not join the rest of this output.
		return wasCut(op, w) && save.GetSettle() && len(op.GetEdits()) > 0 && !goesOnAnyway(op) &&
			file.hasOther(save, opened, func(other Writer) bool { return other.Rival })
	}
	if file.Size == 0 {
		return false
	}
	if !op.CutsAll() || !file.hasOther(save, opened, func(other Writer) bool { return !other.Lasting }) {
		return true
	}
	// Another rank may only have set the size. A file whose extents are not at hand has more than that.
	written, err := e.reader().hasBytesIn(op, file, byteset.Between(0, file.Size))
	return written || err != nil
}

// PartRivals comes before a save takes the place of its rivals' file, which is to go to the trash as a whole one if
// they have finished. So those who have no byte in it come to rest. The save's writer also does if the file is just a
// closed output, or if the others' bytes go straight on from a start that it has in common with them.
// Otherwise the file is a mix, which no rival goes on from.
func (e *Editor) PartRivals(op *api.Patch) (Effect, error) {
	at, err := e.walkToEntry(op.GetPath(), 0)
	if err != nil {
		return Effect{}, err
	}
	common := at.entry.isWholeWithout(op.GetSave())
	if saved := op.GetSave().GetOutput().GetSaved(); !common && len(saved) == 2 && saved[0] == 0 && op.GetSave().GetOutput().GetCommon() {
		common, err = e.reader().hasBytesIn(op, at.entry, byteset.Between(saved[1], saved[1]+1))
		if err != nil {
			return Effect{}, err
		}
	}
	like, opened := at.entry.metadata(), e.openedAt(at)
	if op.GetSave().GetReturned() {
		like = like.adopting(op.GetSave().GetWriter(), opened)
	}
	var records []byte
	for w := range like.Named() {
		if w.Rival || (common && w.Opened == opened && w.Name == op.GetSave().GetWriter()) {
			w.rest(e.version)
			records = append(records, w.record(w.state())...)
		}
	}
	like.setWriterSet(like.writerSet().with(writerSet(records)))
	if w, named := like.FindWriter(op.GetSave().GetWriter(), opened); named && !w.Resting {
		like.markAsPart()
	}
	return e.updateWriters(at, like), nil
}

// MayWin reports whether a save with edits may take the place of this file, which has that id.
func (e *Entry) MayWin(save *api.Save, id ID) bool {
	replaced := save.GetBorn() != 0 && save.GetBorn() != e.Born()
	return replaced || save.GetOutput().GetParts() || e.EmptiedUnder(save.GetWriter(), id)
}

// PartedRank is for a save that is about to win its file back. If that is the output of a rival who has parted from the
// save's writer, and has gaps as a rank's does, it returns its size. Otherwise it returns 0.
// The rival need not have finished, since its close may have returned all the same.
func (e *Editor) PartedRank(op *api.Patch) (uint64, error) {
	at, err := e.walkToEntry(op.GetPath(), 0)
	if err != nil {
		return 0, err
	}
	file := at.entry
	if !op.GetSave().GetOutput().GetRivals() || op.Empties() || !file.keepsHoles() {
		return 0, nil
	}
	content, err := e.reader().Content(file)
	if err != nil {
		return 0, err
	}
	looked := 0
	for x, err := range e.reader().ExtentReader().Range(content, 0, file.Size) {
		if err != nil || looked == maxExtentsLooked {
			return 0, err
		}
		if x.Kind == extent.Hole {
			return file.Size, nil
		}
		looked++
	}
	return 0, nil
}

// dropRivals is for the start of a save whose file has been replaced, once it is no longer shared. Its rivals have
// no byte in what the save makes of it, so they do not make that unfinished.
func (e *Entry) dropRivals(save *api.Save) {
	e.RemoveWriters(func(w Writer) bool { return w.Name != partMark.Name && (w.Rival || save.GetOutput().GetRivals()) })
}

// dropIdleRivals is dropRivals for a home. Only those go who have saved nothing since it was emptied.
func (e *Entry) dropIdleRivals(save *api.Save) {
	e.RemoveWriters(func(w Writer) bool { return w.Rival && w.Name != save.GetWriter() })
}

// WithoutRivals returns the edits of a save, after some that take its rivals' bytes out of its start.
func WithoutRivals(op *api.Patch) []*api.Edit {
	output := op.GetSave().GetOutput()
	if !output.GetRivals() || op.Empties() {
		return op.GetEdits()
	}
	saved := byteset.Set(output.GetSaved())
	edits := []*api.Edit{{Content: &api.Edit_Size{Size: saved.End()}}}
	for start, end := range byteset.Between(0, output.GetSize()).Without(saved).All() {
		edits = append(edits, &api.Edit{Offset: start, Content: &api.Edit_Hole{Hole: end - start}})
	}
	return append(edits, op.GetEdits()...)
}

// Gaps returns the offsets of its output that the writer of a save has not written.
func Gaps(op *api.Patch) byteset.Set {
	output := op.GetSave().GetOutput()
	if output == nil || op.Empties() {
		return nil
	}
	written, cut := writes(op)
	written = byteset.Between(0, cut).Within(output.GetSaved()).With(written)
	return byteset.Between(0, max(written.End(), min(cut, output.GetSize()))).Without(written)
}

// LacksRivals reports whether WithoutRivals leaves a hole where the start of a save has bytes.
func (e *Editor) LacksRivals(op *api.Patch, start *Entry) (bool, error) {
	return e.reader().LacksRivals(op, start)
}

// LacksRivals is Editor.LacksRivals, for any file that the rivals have shared.
func (r Reader) LacksRivals(op *api.Patch, file *Entry) (bool, error) {
	return r.hasBytesIn(op, file, Gaps(op))
}

// BytesOf returns where a file has anything but holes, in a few ranges. It looks at only so many extents.
func (r Reader) BytesOf(file *Entry) (byteset.Set, error) {
	const maxRanges = 64
	content, err := r.Content(file)
	if err != nil {
		return nil, err
	}
	var ranges []byteset.Range
	var at uint64
	for x, err := range r.ExtentReader().Range(content, 0, file.Size) {
		if err != nil {
			return nil, err
		}
		if len(ranges) >= maxExtentsLooked {
			break
		}
		switch x.Kind {
		case extent.Hole:
		case extent.Inline:
			ranges = byteset.AppendWritten(ranges, at, []byte(x.Data), api.MaxInline)
		default:
			ranges = append(ranges, byteset.Range{Start: at, End: at + x.Size})
		}
		at += x.Size
	}
	return byteset.Of(ranges).With(byteset.Between(at, file.Size)).Coarsened(maxRanges), nil
}
