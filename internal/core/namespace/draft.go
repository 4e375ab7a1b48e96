package namespace

// A draft is a clone of a directory that is changed by many writes, and then takes that directory's place and id in one.
// All ids beneath derive from that id, so each entry that has stayed in its place in the draft has its old one again.
// What was made or moved in the draft has a later Attached, and so an id that has never been used.
//
// That would bring back an id which has left the directory since the clone. So the draft has a resting record of its
// source's id and of that version, and is refused if the directory has changed since. No client can make such a record.

import (
	"encoding/binary"

	"github.com/coppicefs/coppice/api"
)

// openedDraft is the Opened of that record. That of any writer is odd.
const openedDraft = 2

func draftRecord(source ID) Writer {
	return Writer{Name: binary.BigEndian.Uint64(source[:]), Saved: binary.BigEndian.Uint64(source[8:]), Opened: openedDraft}
}

func isDraftRecord(w Writer) bool { return w.Opened == openedDraft }

// markDraft is for a clone of the entry at a path, that is not yet shared.
func (e *Editor) markDraft(draft *Entry, from string) error {
	source, err := e.Identify(from)
	if err != nil {
		return err
	}
	if !source.IsDir() {
		return refuse(api.Code_NOT_DIRECTORY, from)
	}
	draft.RemoveWriters(isDraftRecord)
	record := draftRecord(source.Seed)
	record.rest(e.version)
	draft.SetWriter(record)
	return nil
}

// unmarkDraft returns the identity by which a clone of a draft, that is not yet shared, becomes the directory at to.
func (e *Editor) unmarkDraft(draft *Entry, to place) (*identity, error) {
	if to.entry == nil {
		return nil, refuse(api.Code_NOT_FOUND, to.path)
	}
	parent := e.parentSeed(to)
	id := to.entry.ID(parent, to.name)
	wanted := draftRecord(id)
	record, found := draft.FindWriter(wanted.Name, openedDraft)
	if !found || record.Saved != wanted.Saved {
		return nil, api.Errorf(api.Code_CONFLICT, to.path, "it is not the directory of which the draft was made")
	}
	// A draft of the root lies in the root, and so changes it. But no entry can have left that for another place.
	if to.entry.Changed >= record.Rested && to.path != "/" {
		return nil, api.Errorf(api.Code_CONFLICT, to.path, "it has changed since its draft was made")
	}
	draft.RemoveWriters(isDraftRecord)
	return &identity{shift: naturalID(parent, to.name, e.version).shiftTo(id), born: to.entry.Born()}, nil
}

func checkDraft(op *api.Copy) error {
	step := op.GetDraft()
	known := (step == api.Copy_MAKE || step == api.Copy_SWAP) && op.GetAt().GetWhich() == nil
	return require(step == api.Copy_NO_DRAFT || known, op.GetTo(), "a draft can only be made or swapped, and only in the newest version")
}
