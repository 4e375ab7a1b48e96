package namespace

// The ranks of one job may all empty a file, and then write different parts of it. The last to empty it owns it, so
// the tree gets only that one's part, with holes in place of the others. Such a file must not pass for whole.
//
// So a file that has displaced a live writer gets a record that is no writer's, and whose Saved is where its first hole
// is. The record rests while anybody is writing. After that it is a dead writer if a hole is left, and goes if none is.
//
// The first rank's part has no hole. But the others' parts have, and end later. So a file that has displaced such a part
// gets a second record, whose Saved is the size of that. It is a dead writer in the same way while the file is shorter.

import (
	"cmp"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/extent"
)

var (
	holesMark = Writer{Name: partMark.Name, Opened: 14, Resting: true}
	sizeMark  = Writer{Name: partMark.Name, Opened: 16, Resting: true}
)

// isGapMark reports whether w is one of those two.
func (w Writer) isGapMark() bool { return w.Opened == holesMark.Opened || w.Opened == sizeMark.Opened }

// keepsHoles reports whether the holes of a small file stay holes, and are not stored as zeros. A replay depends on it.
func (e *Entry) keepsHoles() bool { return e.has(holesMark) || e.has(oldHolesMark) }

// hasSuspectHoles reports whether a file has displaced a live writer, and has holes or lacks that one's end.
func (e *Entry) hasSuspectHoles() bool {
	mark, marked := e.FindWriter(holesMark.Name, holesMark.Opened)
	return (marked && mark.Saved < e.Size) || (e.Size > 0 && e.Size < e.expectedSize())
}

// expectedSize is the Saved of the sizeMark, or 0.
func (e *Entry) expectedSize() uint64 {
	mark, _ := e.FindWriter(sizeMark.Name, sizeMark.Opened)
	return mark.Saved
}

// expectSize raises the sizeMark of a file that is not yet shared. Call settleMarks afterwards.
func (e *Entry) expectSize(size uint64) {
	if mark := sizeMark; size > e.expectedSize() {
		mark.Saved = size
		e.SetWriter(mark)
	}
}

// sizeIfSparse returns the size of a file that has a hole among its first extents. Short holes are stored as zeros, so
// for another it returns sizeIfGap.
func (r Reader) sizeIfSparse(file *Entry) (size uint64, _ error) {
	const maxExtents = 64
	if file.Form == Small {
		return sizeIfGap(file.Data, file.Size), nil
	}
	if file.Form != Large {
		return 0, nil
	}
	looked := 0
	for x, err := range r.ExtentReader().Range(file.Extents(), 0, file.Size) {
		if err != nil || x.Kind == extent.Hole {
			return file.Size, err
		}
		if looked == 0 {
			size = sizeIfGap(x.Data, file.Size)
		}
		looked++
		if looked == maxExtents {
			break
		}
	}
	return size, nil
}

// sizeIfGap returns the least size that reaches past the zeros at the start of a file, or 0 if there are none.
// The first rank's part lies within the zeros of any other's. A longer file overlaps this one, as a rerun's MP4 does.
func sizeIfGap(start string, size uint64) uint64 {
	switch zeros := len(start) - len(strings.TrimLeft(start, "\x00")); zeros {
	case 0:
		return 0
	case len(start):
		return size
	default:
		return uint64(zeros) + 1
	}
}

// LeavesGap reports whether a save writes beyond the end of its start, which may be nil, and of its own earlier edits.
func LeavesGap(op *api.Patch, start *Entry) bool {
	end := op.GetSave().GetBaseSize()
	if start != nil {
		end = max(end, start.Size)
	}
	for _, edit := range op.GetEdits() {
		length := uint64(len(edit.GetData())) + edit.GetFile().GetLength()
		if c := edit.GetChunk(); c != nil {
			length = cmp.Or(c.GetLength(), uint64(c.GetChunk().GetSize())-c.GetOffset())
		}
		switch {
		case length == 0 || edit.GetAppend():
		case edit.GetOffset() > end:
			return true
		default:
			end = max(end, edit.GetOffset()+length)
		}
	}
	return false
}

// ExpectSize notes that the file at the path of a save has displaced that writer's part, which has that size.
// The change has no type if there is nothing to note. A file that was put there in one piece is no rank's.
func (e *Editor) ExpectSize(op *api.Patch, size uint64) (Effect, error) {
	at, err := e.walkToEntry(op.GetPath(), 0)
	if err != nil {
		return Effect{}, err
	}
	file := at.entry
	emptied := file.placed() != file.Attached
	if !emptied || file.shutsOut(op.GetSave().GetOpened()) || size <= max(file.Size, file.expectedSize()) {
		return Effect{}, nil
	}
	like := file.metadata()
	like.expectSize(size)
	like.settleMarks(file.Size)
	return e.updateWriters(at, like), nil
}

// displacesLiveWriter reports whether another client is writing a file that a save is about to empty.
// If the file has itself displaced one, any live writer counts: a machine's ranks may each empty it in turn.
// So does one that it has displaced, if it has been closed with no bytes: see settleMarks.
func (e *Editor) displacesLiveWriter(at place, save *api.Save, live Liveness) (bool, error) {
	opened := e.openedAt(at)
	_, marked := at.entry.FindWriter(holesMark.Name, holesMark.Opened)
	waits := marked && at.entry.Size == 0 && !at.entry.Unfinished()
	for w := range at.entry.Named() {
		if waits && w.Overtaken {
			return true, nil
		}
		own := w.Name == save.GetWriter() || w.Lease == WriteLeaseOf(save.GetLease()) || w.Lease == e.Sender
		if (own && !marked) || w.Resting || w.Opened != opened {
			continue
		}
		if alive, err := live(w.Lease); alive || err != nil {
			return alive, err
		}
	}
	return false, nil
}

// noteHoles brings the marks of a file, if it has any, up to date with the edits that have just made it.
// The file is not yet shared.
func (r Reader) noteHoles(file *Entry, edits []extent.Edit) (err error) {
	if mark, marked := file.FindWriter(holesMark.Name, holesMark.Opened); marked {
		for _, edit := range edits {
			if len(edit.Extents) == 0 {
				mark.Saved = min(mark.Saved, edit.Offset)
			}
		}
		mark.Saved, err = r.nextHole(file, mark.Saved)
		file.SetWriter(mark)
	}
	file.settleMarks(file.Size)
	return err
}

// settleMarks has each mark of a file of some size rest, count as a dead writer, or go. The file is not yet shared.
// An empty one keeps them, since a rank may empty it in one step and write in the next.
func (e *Entry) settleMarks(size uint64) {
	holes, hasHoles := e.FindWriter(holesMark.Name, holesMark.Opened)
	end, hasEnd := e.FindWriter(sizeMark.Name, sizeMark.Opened)
	if !hasHoles && !hasEnd {
		return
	}
	e.RemoveWriters(Writer.isGapMark)
	rests := e.Unfinished() || size == 0
	holes.Resting, end.Resting = rests, rests
	if hasHoles && (rests || holes.Saved < size) {
		e.SetWriter(holes)
	}
	if hasEnd && size < end.Saved {
		e.SetWriter(end)
	}
}

// nextHole returns the offset of the first hole of a file from some offset on, or its size if there is none.
// It looks at a bounded number of extents, and takes the next for a hole.
func (r Reader) nextHole(file *Entry, at uint64) (uint64, error) {
	const maxExtents = 1 << 16
	if file.Form != Large || at >= file.Size {
		return file.Size, nil
	}
	looked := 0
	for x, err := range r.ExtentReader().Range(file.Extents(), at, file.Size) {
		if err != nil || x.Kind == extent.Hole || looked == maxExtents {
			return at, err
		}
		at += x.Size
		looked++
	}
	return at, nil
}
