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
//   - Every emptying gives the file a new birth, so the last to empty it owns it. No save brings an earlier birth back.
//   - While an id stays in the tree, only a writer's own finish takes its number from it.
//     A full file makes room too, and then refuses any save that it may have forgotten: see forget.go.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/extent"
)

// Liveness reports whether a claim lease is live.
type Liveness func(block.WriteLease) (bool, error)

// ErrReplaced is returned, with nothing changed, for a save that asks for a conflict to be settled.
var ErrReplaced = errors.New("namespace: the file has been replaced")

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
	last, known := former.FindWriter(save.GetWriter(), opened)
	// A transaction that replaces the file and then saves it does both again if it is repeated.
	remade := last.Overtaken && former.Born() == e.version
	if known && last.Saved >= save.GetNumber() && !remade {
		if staysBehind(op, former) {
			return Effect{}, ErrReplaced // Only its own content can tell whether that has the edits.
		}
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
	// A file that this very commit has put there is new already.
	isNew := former.Born() == e.version && former.Size == 0 && !former.HasOtherWriter(save.GetWriter())
	if !isNew || former.Generation() > 0 {
		op = takingNothingBack(op, former)
	}
	if op.Empties() && !isNew {
		return e.rewrite(at, op, copied, live)
	}
	like := former.metadata()
	if err := like.recordSave(save, opened, e.version); err != nil {
		return Effect{}, err
	}
	return e.patchInPlace(at, like, op, copied)
}

// staysBehind reports whether a save that settles is for a content which this file has replaced.
func staysBehind(op *api.Patch, file *Entry) bool {
	save := op.GetSave()
	return save.GetSettle() && save.GetBorn() != 0 && save.GetBorn() != file.Born() && !op.FollowsName()
}

// takingNothingBack returns a save as it may be made to a file. A late one opens that to nobody new, since others may
// have shut it meanwhile.
func takingNothingBack(op *api.Patch, file *Entry) *api.Patch {
	if !op.GetSave().GetLate() || op.GetMetadata() == nil {
		return op
	}
	op = proto.CloneOf(op)
	m := op.GetMetadata()
	if m.Mode != nil {
		m.Mode = new(m.GetMode() & uint32(file.Mode))
	}
	delete(m.Attrs, api.UIDAttr)
	delete(m.Attrs, api.GIDAttr)
	return op
}

func (e *Editor) openedAt(p place) uint64 {
	return p.entry.Opened(e.memo.id(strings.Count(p.path, "/"), p.entry, e.parentSeed(p), p.name))
}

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
	if staysBehind(op, file) {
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
		Result: api.Save_REPEATED, Size: at.entry.Size, Unseen: true, Holes: at.entry.hasSuspectHoles(),
		Base: op.GetBase(), BaseContent: baseContent(op),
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
func (e *Editor) rewrite(p place, op *api.Patch, copied map[int][]extent.Extent, live Liveness) (Effect, error) {
	save, former := op.GetSave(), p.entry
	unseen, err := e.unseen(op, former)
	if err != nil {
		return Effect{}, err
	}
	displaces, err := e.displacesLiveWriter(p, save, live)
	if err != nil {
		return Effect{}, err
	}
	file := e.newEntry(Small)
	file.takeAttributes(former)
	e.overtake(p, file)
	if displaces {
		size, err := e.reader().sizeIfSparse(former)
		if err != nil {
			return Effect{}, err
		}
		file.SetWriter(holesMark)
		file.expectSize(max(size, former.expectedSize()))
	}
	if err := file.recordSave(save, openedHere, e.version); err != nil {
		return Effect{}, err
	}
	op = proto.CloneOf(op)
	op.Trash = former.Size > 0 && (op.GetTrash() || save.GetRewrite() || unseen || former.HasOtherWriter(save.GetWriter()))
	effect, err := e.putPatched(p, file, op, copied)
	if err == nil && former.placed() < e.version {
		effect.Change.Entry.ident.placed = former.placed() // The identity is new, and not yet shared.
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
		Saved: save.GetNumber(), Lasting: save.GetLasting(),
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

// setNameless sets the count of dead writers without names, in a file that is not yet shared.
func (e *Entry) setNameless(count uint64) {
	x := e.extra()
	x.Writers = count
	e.setExtra(x)
}

// finishDead takes the dead writers off a file that is not yet shared. Those who opened it may yet send a save
// again, so they come to rest and keep their numbers.
func (e *Entry) finishDead(opened, version uint64, live Liveness) error {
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
		if at.entry.hasSuspectHoles() { // Nobody is left to fill them in the copy.
			like.markAsPart()
		}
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

// Reinstate puts the checkpointed home of a save in the place of an earlier state of it, which goes to the trash but
// leaves its attributes. The home's other writers stay in it, and are dead until they save again.
func (e *Editor) Reinstate(op *api.Patch, home *Entry) (Effect, error) {
	at, err := e.walkToEntry(op.GetPath(), 0)
	if err != nil {
		return Effect{}, err
	}
	file := e.attached(withoutWriter(home, at.entry.ID(e.parentSeed(at), at.name), op.GetSave()))
	file.RemoveWriters(func(w Writer) bool { return w.Resting && w.Name != holesMark.Name })
	file.takeAttributes(at.entry)
	return e.copyTo(&api.Copy{To: at.path, Replace: true, SameOwner: true}, file, Change{Type: Put, Entry: file})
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
}

// SaveToTrash is PatchToTrash for a save that shares no home. The item is unfinished if the start had other writers.
// It is the first state of a home that the writer has to itself, unless that knows nothing of homes.
func (e *Editor) SaveToTrash(op *api.Patch, own Displaced, copied map[int][]extent.Extent) (Effect, error) {
	save := op.GetSave()
	file := e.newEntryAt(place{}, Small, op.GetMetadata().GetDefaults())
	switch {
	case own.Start != nil && op.Empties():
		file.takeAttributes(own.Start)
	case own.Start != nil:
		file = e.attached(withoutWriter(own.Start, own.ID, save))
	}
	const nobody = 0 // Any record that is left with this writer's name came in a copy, and is a dead writer too.
	isPart := file.HasOtherWriter(nobody) || save.GetPartial()
	mark, marked := file.FindWriter(holesMark.Name, holesMark.Opened)
	expected := file.expectedSize()
	file.setWriterSet("")
	file.setNameless(0)
	file.expectSize(expected)
	if marked {
		file.SetWriter(mark)
	}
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
	return e.itemFrom(file, takingNothingBack(op, file), own.Path, copied)
}
