package namespace

// The ranks of one job may all empty a file, and then write different parts of it. The last to empty it owns it, so
// the tree gets only that one's part, with holes in place of the others. Such a file must not pass for whole.
//
// So a file that has displaced a live writer gets a record that is no writer's, and whose Saved is where its first hole
// is. The record rests while anybody is writing. After that it is a dead writer if a hole is left, and goes if none is.

import (
	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/extent"
)

var holesMark = Writer{Name: partMark.Name, Opened: 14, Resting: true}

// keepsHoles reports whether the holes of a small file stay holes, and are not stored as zeros. A replay depends on it.
func (e *Entry) keepsHoles() bool { return e.has(holesMark) || e.has(oldHolesMark) }

// hasSuspectHoles reports whether a file has displaced a live writer, and has holes.
func (e *Entry) hasSuspectHoles() bool {
	mark, marked := e.FindWriter(holesMark.Name, holesMark.Opened)
	return marked && mark.Saved < e.Size
}

// displacesLiveWriter reports whether another client is writing a file that a save is about to empty.
// If the file has itself displaced one, any live writer counts: a machine's ranks may each empty it in turn.
func (e *Editor) displacesLiveWriter(at place, save *api.Save, live Liveness) (bool, error) {
	opened := e.openedAt(at)
	_, marked := at.entry.FindWriter(holesMark.Name, holesMark.Opened)
	for w := range at.entry.Named() {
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

// noteHoles brings the holesMark of a file, if it has one, up to date with the edits that have just made it.
// The file is not yet shared.
func (r Reader) noteHoles(file *Entry, edits []extent.Edit) error {
	mark, marked := file.FindWriter(holesMark.Name, holesMark.Opened)
	if !marked {
		return nil
	}
	for _, edit := range edits {
		if len(edit.Extents) == 0 {
			mark.Saved = min(mark.Saved, edit.Offset)
		}
	}
	var err error
	mark.Saved, err = r.nextHole(file, mark.Saved)
	if err != nil {
		return err
	}
	file.RemoveWriter(mark)
	mark.Resting = file.Unfinished()
	if mark.Resting || mark.Saved < file.Size {
		file.SetWriter(mark)
	}
	return nil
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
