package namespace

// A save is a patch by a writer that has a name. The file's entry records the name and the number of the last save,
// so the entry alone says whether the file is whole and whether a save is a repeat. No row of the catalog is needed,
// and saves are applied side by side like any other patch.
//
//	             save                      save that rests, or "coppice finish" once it is dead
//	no record ─────────▶ writing ◀──────▶ resting
//	    ▲                   │                │
//	    └─── its finish ────┴────────────────┴── the file is replaced ──▶ overtaken, until it saves or finishes
//
// Invariants:
//   - A record is a writer's own only in the entry that it opened, by id and birth. In any copy it is a dead writer.
//   - While an id stays in the tree, only a writer's own finish takes its number from it.
//     A full file makes room too, and then refuses any save that it may have forgotten: see forget.go.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/byteset"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/extent"
)

// Liveness reports whether a claim lease is live.
type Liveness func(block.WriteLease) (bool, error)

func nobodyLives(block.WriteLease) (bool, error) { return false, nil }

// ErrReplaced is returned, with nothing changed, for a save that asks for a conflict to be settled.
var ErrReplaced = errors.New("namespace: the file has been replaced")

// ErrCollides is ErrReplaced for a save that is to take the place of its rival's file. See PartRivals.
var ErrCollides = fmt.Errorf("%w by a rival's bytes", ErrReplaced)

// ErrShutOut is ErrReplaced for a save whose openers may not reach the file that has replaced theirs.
var ErrShutOut = fmt.Errorf("%w by one that its writers could not open", ErrReplaced)

// shutsOut reports whether e has replaced the file that was opened, and would not let its openers in.
func (e *Entry) shutsOut(o *api.Opened) bool {
	return o != nil && o.GetBorn() != e.Born() && !o.Follows(Found{Entry: e}.Describe(""))
}

// openedHere is the Opened of a record in an entry that is about to be linked, and has no id yet.
const openedHere = 0

// Opened returns the Writer.Opened of those who write this very file, which has that id.
func (e *Entry) Opened(id ID) uint64 { return openedOf(id, e.Born()) }

func openedOf(id ID, born uint64) uint64 { return (binary.BigEndian.Uint64(id[:])^born)<<1 | 1 }

// Unfinished reports whether e has a writer, alive or dead, that has neither finished nor come to rest.
func (e *Entry) Unfinished() bool { return e.Writers() != 0 || e.ownOpen() != 0 }

// Save is Patch for one that has a Save.
func (e *Editor) Save(op *api.Patch, copied map[int][]extent.Extent, live Liveness) (Effect, error) {
	save := op.GetSave()
	at, err := e.walkToFile(op)
	if err != nil && save.GetExclusive() && at.entry != nil && at.missing == "" {
		return Effect{}, refuse(api.Code_EXISTS, at.path)
	}
	if err != nil {
		return Effect{}, err
	}
	if at.entry == nil {
		file := e.newEntryAt(at, Small, op.GetMetadata().GetDefaults())
		if err := file.recordSave(save, openedHere, e.version); err != nil {
			return Effect{}, err
		}
		return e.putPatched(at, file, op, copied)
	}

	former := at.entry
	opened := e.openedAt(at)
	returned := save.GetReturned() && save.GetBorn() == former.Born()
	if !save.GetSettle() && save.GetSent() != nil && former.HasWriter(save.GetWriter()) && !op.CopiesRanges() {
		if unsent := former.Unsent(op); unsent != nil { // A person has sent a kept save to its restored file.
			op, returned = unsent, true
		}
	}
	if returned {
		former = former.adopting(save.GetWriter(), opened)
	}
	last, known := former.recordOf(save.GetWriter(), opened)
	// A transaction that replaces the file and then saves it does both again if it is repeated.
	remade := last.Overtaken && former.Born() == e.version
	if known && last.Saved >= save.GetNumber() && !remade {
		return e.repeatSave(at, former.metadata(), op, last), nil
	}
	if !known && former.mayHaveForgotten(op, opened) {
		return Effect{}, errForgotten(at.path)
	}
	if save.GetIfNamed() && (!known || last.Resting) {
		return Effect{}, api.Errorf(api.Code_CONFLICT, at.path, "it does not have this writer")
	}
	if save.GetExclusive() {
		return Effect{}, refuse(api.Code_EXISTS, at.path)
	}
	if err := e.checkConflict(op, former); err != nil {
		return Effect{}, err
	}
	// No fingerprint shows that an empty file was emptied again, but that has made rivals of its writers.
	// The writer who emptied it last is a rival too, and starts from that version.
	emptiedAgain := last.Rival && (last.Resting || former.EmptiedIn() > save.GetStart().GetVersion())
	if save.GetCareful() && len(op.GetEdits()) > 0 && emptiedAgain {
		return Effect{}, api.Errorf(api.Code_CONFLICT, at.path, "it has been emptied since this save was prepared")
	}
	if err := e.checkRivals(op, former, last); err != nil {
		return Effect{}, err
	}
	if e.startsAfresh(op, former, last, opened) {
		return e.rewrite(at, op, copied)
	}
	like, err := e.writersAfter(op, former, last, opened, live)
	if err != nil {
		return Effect{}, err
	}
	return e.patchInPlace(at, like, op, copied)
}

// writersAfter returns the metadata of a file with the records that a save in place leaves. Last is its writer's.
func (e *Editor) writersAfter(op *api.Patch, former *Entry, last Writer, opened uint64, live Liveness) (*Entry, error) {
	save, like := op.GetSave(), former.metadata()
	staysCut := wasCut(op, last) && goesOnAnyway(op) && former.Size > 0 // Its next other edit is to bring its output back.
	isRival := staysCut || (last.Rival && len(op.GetEdits()) == 0)
	emptiedIn := former.EmptiedIn()
	if op.Empties() {
		e.modify(like)
		if err := like.finishDead(opened, e.version, live); err != nil {
			return nil, err
		}
		others := e.makeRivals(former, like, save.GetWriter())
		if others {
			emptiedIn = e.version
		}
		if output := save.GetOutput(); others && op.WritesBytes() && output != nil && !output.GetRivals() {
			return nil, errRivals(op.GetPath()) // Its record cannot tell it later, since it has bytes in the file.
		}
		isRival = others && !op.WritesBytes()
	}
	if err := like.recordSave(save, opened, e.version); err != nil {
		return nil, err
	}
	if w, stays := like.FindWriter(save.GetWriter(), opened); stays && isRival && !w.Lasting {
		w.Rival = true
		like.SetWriter(w)
	}
	like.noteEmptied(emptiedIn)
	noteClosed(op, like, last)
	noteRank(op, like)
	noteSole(op, former, like, last, opened)
	return like, nil
}

func (e *Editor) openedAt(p place) uint64 { return p.entry.Opened(p.entry.ID(e.parentSeed(p), p.name)) }

// checkConflict fails unless the edits of a save can be made to the file as it is now.
func (e *Editor) checkConflict(op *api.Patch, file *Entry) error {
	save := op.GetSave()
	replaced := save.GetBorn() != 0 && save.GetBorn() != file.Born()
	if replaced && (save.GetCareful() || !save.GetSettle()) {
		return api.Errorf(api.Code_CONFLICT, op.GetPath(), "it was replaced in version %d", file.Born())
	}
	if save.GetSettle() && file.shutsOut(save.GetOpened()) {
		return ErrShutOut
	}
	if replaced && !save.GetRewrite() && !op.OnlyAppends() {
		return ErrReplaced
	}
	// A save that names its content by id and birth cannot meet another, so a move above it is no change to it.
	sameContent := save.GetSettle() && save.GetBorn() != 0 && !save.GetReturned()
	if !save.GetCareful() || (sameContent && baseContent(op) == 0 && file.Changed <= op.GetBase()) {
		return nil
	}
	unseen, err := e.unseen(op, file)
	if unseen {
		return api.Errorf(api.Code_CONFLICT, op.GetPath(), "it has changed since this save was prepared")
	}
	return err
}

// repeatSave answers a save that has been applied before. It stamps the file, so that the version is exact for it.
func (e *Editor) repeatSave(at place, like *Entry, op *api.Patch, last Writer) Effect {
	if abandons(op, last) {
		last.Lease = block.WriteLease{}
		like.SetWriter(last)
	}
	effect := e.updateWriters(at, like)
	effect.Patched = &api.Patched{
		Result: api.Save_REPEATED, Size: at.entry.Size, Unseen: true,
		Base: op.GetBase(), BaseContent: baseContent(op),
	}
	if save := op.GetSave(); !op.WritesBytes() && (save.GetRewrite() || save.GetExclusive()) {
		effect.Patched.BaseContent = EmptyContent // The first answer said so, and checkSilentRival depends on it.
	}
	if last.Overtaken {
		effect.Patched.Result = api.Save_OVERTAKEN
	}
	return effect
}

// abandons reports whether a writer gives up its lease, without knowing that its last save has been applied.
func abandons(op *api.Patch, last Writer) bool {
	save := op.GetSave()
	bare := len(op.GetEdits()) == 0 && !save.GetSettle() && save.GetLease() == nil
	return bare && save.GetStage() == api.Save_WRITING && save.GetNumber() == last.Saved-1 && !last.Resting
}

// rewrite puts what a save makes of an empty file in the place of the one at p, with that one's attributes.
func (e *Editor) rewrite(p place, op *api.Patch, copied map[int][]extent.Extent) (Effect, error) {
	file := e.newEntry(Small)
	file.takeAttributes(p.entry)
	e.overtake(p, file)
	if err := file.recordSave(op.GetSave(), openedHere, e.version); err != nil {
		return Effect{}, err
	}
	if op.GetSave().GetSettle() && op.WritesBytes() {
		file.noteEmptied(p.entry.EmptiedIn()) // A rival who wins the file back must tell its gaps from its zeros.
	}
	effect, err := e.putPatched(p, file, op, copied)
	if err == nil && p.entry.Size == 0 { // The writer learns that its file was emptied, as it would of a save in place.
		effect.Patched.Unseen, effect.Patched.Trashed = true, false
	}
	return effect, err
}

// takeAttributes gives a file that is not yet shared the mode and attributes of one with other content.
func (e *Entry) takeAttributes(from *Entry) {
	x := e.extra()
	x.Attrs = from.extra().Attrs
	e.setExtra(x)
	e.dropContentAttrs()
	e.Mode = from.Mode
}

// overtake has a file that is about to be linked at p remember the writers of a file that is there.
func (e *Editor) overtake(p place, file *Entry) {
	if !isRewrite(p.entry, file) || p.entry.NamedCount() == 0 {
		return
	}
	opened := e.openedAt(p)
	var records []byte
	for w := range p.entry.Named() {
		if w.Opened == opened {
			w.Opened = openedHere
			w.Overtaken = !w.Lasting || w.Lease != e.Sender || w.Lease == (block.WriteLease{})
			if w.Overtaken {
				w.rest(e.version)
			}
			records = append(records, w.record(w.state())...)
		}
	}
	file.setWriterSet(file.writerSet().with(writerSet(records)))
	if file.writerCount(openedHere) > api.MaxWriters { // The dead writers that a copy has brought need no names.
		file.setNameless(max(file.Writers(), file.ownOpen()))
		file.setWriterSet(writerSet(records))
	}
}

// bindWriters gives the records that are openedHere to the file that is about to be linked at p.
func (e *Editor) bindWriters(p place, file *Entry) {
	if file.writerSet() == "" {
		return
	}
	p.entry = file
	opened := e.openedAt(p)
	var records []byte
	file.RemoveWriters(func(w Writer) bool {
		if w.Opened != openedHere {
			return false
		}
		w.Opened = opened
		records = append(records, w.record(w.state())...)
		return true
	})
	file.setWriterSet(file.writerSet().with(writerSet(records)))
}

// recordSave notes a save in a file that is not yet shared.
func (e *Entry) recordSave(save *api.Save, opened, version uint64) error {
	if save.GetPartial() {
		e.markAsPart()
	}
	w := Writer{
		Name: save.GetWriter(), Opened: opened, Lease: WriteLeaseOf(save.GetLease()),
		Saved: save.GetNumber(), Lasting: save.GetLasting(), InPlace: save.GetInPlace() && save.GetSettle(),
	}
	if save.GetStage() == api.Save_RESTING {
		w.rest(version)
	}
	if save.GetStage() == api.Save_FINISHED {
		e.RemoveWriter(w)
		return nil
	}
	if _, known := e.FindWriter(w.Name, opened); !known && !e.makeRoom(opened, version) {
		return api.Errorf(api.Code_OVER_QUOTA, "",
			"a file cannot have over %d writers; 'coppice finish' removes the dead ones", api.MaxWriters)
	}
	e.SetWriter(w)
	return nil
}

// partMark is the dead writer of a file that is only a part. No entry's Opened is even, so nobody can claim it.
// It is a record so that the directories above count the file.
var partMark = Writer{Name: math.MaxUint64 - 1, Opened: 2}

// markAsPart leaves a file that is not yet shared unfinished, until it is rewritten or finished by hand.
func (e *Entry) markAsPart() { e.SetWriter(partMark) }

func (e *Entry) isPart() bool {
	_, marked := e.FindWriter(partMark.Name, partMark.Opened)
	return marked
}

// setNameless sets the count of dead writers without names, in a file that is not yet shared.
func (e *Entry) setNameless(count uint64) {
	x := e.extra()
	x.Writers = count
	e.setExtra(x)
}

// finishDead takes the dead writers off a file that is not yet shared. Those who opened it may yet send a save
// again, so they come to rest and keep their numbers.
func (e *Entry) finishDead(opened, version uint64, live Liveness) error {
	emptiedIn := e.EmptiedIn()
	var records []byte
	for w := range e.Named() {
		alive, err := live(w.Lease)
		if err != nil {
			return err
		}
		if w.Opened != opened && !alive { // One whose client lives may yet follow the file, if that has been restored.
			continue
		}
		if w.Opened != opened || !alive {
			w.rest(version)
		}
		records = append(records, w.record(w.state())...)
	}
	e.setWriterSet(writerSet(records))
	e.setNameless(0)
	e.noteEmptied(emptiedIn)
	return nil
}

// Finish is Do for a Finish.
func (e *Editor) Finish(op *api.Finish, live Liveness) (Effect, error) {
	at, err := e.walkToEntry(op.GetPath(), 0)
	if err != nil {
		return Effect{}, err
	}
	if err := checkFile(at.entry, at.path); err != nil {
		return Effect{}, err
	}
	like, opened := at.entry.metadata(), e.openedAt(at)
	e.work += len(like.writerSet())
	if op.GetWriter() != 0 {
		like.RemoveWriters(func(w Writer) bool {
			return w.Name == op.GetWriter() && w.Opened != opened && w.Saved >= op.GetNumber()
		})
	} else if err := like.finishDead(opened, e.version, live); err != nil {
		return Effect{}, err
	}
	if like.extra() == at.entry.extra() {
		return Effect{}, nil
	}
	return e.updateWriters(at, like), nil
}

// withoutWriter returns the start of a save, less the record that its writer had there. The id is that of the file.
func withoutWriter(start *Entry, id ID, save *api.Save) *Entry {
	file := *start
	if save.GetReturned() {
		file = *start.adopting(save.GetWriter(), start.Opened(id))
	}
	file.owner = 0
	file.RemoveWriter(Writer{Name: save.GetWriter(), Opened: start.Opened(id)})
	return &file
}

// Reinstate puts the checkpointed start of a save in the place of the file that has replaced it, which goes to the
// trash but leaves its attributes. The start's other writers stay in it, and are dead until they save again.
func (e *Editor) Reinstate(op *api.Patch, start *Entry, isHome bool) (Effect, error) {
	at, err := e.walkToEntry(op.GetPath(), 0)
	if err != nil {
		return Effect{}, err
	}
	id := at.entry.ID(e.parentSeed(at), at.name)
	file := e.attached(withoutWriter(start, id, op.GetSave()))
	file.dropRivals(op.GetSave())
	file.RemoveWriters(func(w Writer) bool { return w.Resting })
	if start.keepsHoles() {
		file.SetWriter(emptiedMark.record(start.EmptiedIn()))
	}
	if isHome && e.overwritesAll(op, start) {
		e.restLeavers(file, start.Opened(id), Found{Entry: at.entry, ID: id})
	}
	file.takeAttributes(at.entry)
	return e.copyTo(&api.Copy{To: at.path, Replace: true, SameOwner: true}, file, Change{Type: Put, Entry: file})
}

// overwritesAll reports whether a patch leaves no byte of a file. One whose extents are not at hand may have them anywhere.
func (e *Editor) overwritesAll(op *api.Patch, file *Entry) bool {
	left, err := e.reader().isWrittenIn(op, file, byteset.Between(0, file.Size).Without(touches(op)))
	return err == nil && !left
}

// restLeavers is for a home that comes back without any of its bytes, and is not yet shared. Its writers who have moved
// on to its successor will never finish it, and have no part in it, so they come to rest.
func (e *Editor) restLeavers(file *Entry, opened uint64, successor Found) {
	var records []byte
	for w := range file.Named() {
		later, _ := successor.recordOf(w.Name, successor.Opened(successor.ID))
		if w.Opened == opened && !later.Overtaken {
			w.rest(e.version)
			records = append(records, w.record(w.state())...)
		}
	}
	file.setWriterSet(file.writerSet().with(writerSet(records)))
}

// Metadata returns the mode and the attributes of e.
func (e *Entry) Metadata() *api.Metadata {
	return &api.Metadata{Mode: new(uint32(e.Mode)), Attrs: decodeAttrs(e.extra().Attrs)}
}

// Displaced is a writer's own file, which is no longer in the tree.
type Displaced struct {
	ID    ID
	Path  string        // Its item is to have this path.
	Start *Entry        // It is checkpointed, or nil.
	Last  *api.Metadata // Unless this is nil, it takes the place of the start's mode and attributes.
	// Replaced says that the id is still in the tree, with other content.
	Replaced bool
}

// SaveToTrash is PatchToTrash for a save that shares no home. The item is unfinished if the start had other writers.
// It is the first state of a home that the writer has to itself, unless that knows nothing of homes.
func (e *Editor) SaveToTrash(op *api.Patch, own Displaced, copied map[int][]extent.Extent) (Effect, error) {
	save := op.GetSave()
	file := e.newEntryAt(place{}, Small, op.GetMetadata().GetDefaults())
	switch {
	case own.Start != nil && save.GetRewrite():
		file.takeAttributes(own.Start)
	case own.Start != nil:
		file = e.attached(withoutWriter(own.Start, own.ID, save))
		if own.Replaced || save.GetOutput().GetRivals() {
			file.dropRivals(save)
		}
	}
	isPart := file.Unfinished() || save.GetPartial()
	file.setWriterSet("")
	file.setNameless(0)
	if CanPart(save) {
		e.beginHome(file, own.ID, save)
	} else if save.GetStage() == api.Save_WRITING {
		isPart = true
	}
	if isPart {
		file.markAsPart()
	}
	return e.savedItem(file, op, own, copied)
}

// savedItem is itemFrom for a save, and a file that has the writers which that leaves.
func (e *Editor) savedItem(file *Entry, op *api.Patch, own Displaced, copied map[int][]extent.Extent) (Effect, error) {
	if own.Last != nil {
		last := new(Entry)
		if err := last.setMetadata(own.Last); err != nil {
			return Effect{}, err
		}
		file.takeAttributes(last)
	}
	if len(op.GetEdits()) > 0 {
		e.modify(file)
		file.dropContentAttrs()
	}
	return e.itemFrom(file, op, own.Path, copied)
}
