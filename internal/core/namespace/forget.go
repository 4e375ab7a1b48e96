package namespace

// An entry has room for api.MaxWriters. A shared log outlives any number of them, so a full entry forgets the one
// that has rested longest. It keeps the version in which that one came to rest, as the Saved of a resting record with
// no name. A save that was first sent after that version cannot have been forgotten, and any other is refused.

import (
	"cmp"

	"github.com/coppicefs/coppice/api"
)

// floorName is the name of that record. No writer or task may have it.
const floorName = 0

func errForgotten(path string) error {
	return api.Errorf(api.Code_EXPIRED, path, "%s", api.ForgottenWriter)
}

// forgottenUpTo returns the last version that may have had a save which e has forgotten, or 0.
func (e *Entry) forgottenUpTo(opened uint64) uint64 {
	floor, _ := e.FindWriter(floorName, opened)
	return floor.Saved
}

// mayHaveForgotten is for a save whose writer the file does not have. It reports whether to apply it could do harm.
func (e *Entry) mayHaveForgotten(op *api.Patch, opened uint64) bool {
	save := op.GetSave()
	if save.GetStage() == api.Save_FINISHED || (len(op.GetEdits()) == 0 && !save.GetRewrite()) {
		return false
	}
	return e.forgottenUpTo(opened) > cmp.Or(save.GetSince(), op.GetBase())
}

// writerCount is NamedCount, less the record of what has been forgotten.
func (e *Entry) writerCount(opened uint64) int {
	return e.NamedCount() - int(min(e.forgottenUpTo(opened), 1))
}

// makeRoom reports whether an entry that is not yet shared has room for another writer, and makes some if it can.
func (e *Entry) makeRoom(opened, version uint64) bool {
	if e.writerCount(opened) < api.MaxWriters {
		return true
	}
	var oldest Writer
	for w := range e.Named() {
		if w.Resting && w.Opened != opened {
			e.RemoveWriter(w) // It has come with a copy, so no save will look for it.
			return true
		}
		if w.Resting && w.Name != floorName && (!oldest.Resting || w.Rested < oldest.Rested) {
			oldest = w
		}
	}
	if !oldest.Resting {
		return false
	}
	e.RemoveWriter(oldest)
	upTo := max(e.forgottenUpTo(opened), cmp.Or(oldest.Rested, version))
	e.SetWriter(Writer{Name: floorName, Opened: opened, Saved: upTo, Resting: true})
	return true
}
