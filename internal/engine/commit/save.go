package commit

// A save whose file is where its writer left it is a plain change to the tree: see namespace.Editor.Save.
// This file settles the others, so that the writer never has to look at the tree and guess.
// docs/design/saves.md#what-a-save-does has the table.
//
// Such a save needs a start: the home of its file, or else the version that its writer saw last. To prepare that is
// costly, and few saves need one. So a server sends none, and prepares it only when the committer asks.

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/claims"
	"github.com/coppicefs/coppice/internal/core/extent"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/plan"
	"github.com/coppicefs/coppice/internal/engine/access"
)

var errNeedsStart = errors.New("commit: the start of a save must be prepared")

// askForStarts answers a request whose server must prepare the starts of its saves.
func (p *pending) askForStarts() {
	err := api.Errorf(api.Code_UNAVAILABLE, "", "the start of a save has not been prepared")
	if p.tried {
		p.fail(err) // The server could fail to send it again, and would then say that it had no effect.
		return
	}
	p.answer(&api.Outcome{Error: err, NeedsStart: true})
}

// outlivesItsFile reports whether a step is applied even if its base is gone.
func outlivesItsFile(s *plan.Step) bool {
	return s.Op.GetPatch().GetSave().GetSettle() && s.At.Base != nil && s.At.Path == s.At.Base.GetPath()
}

// patchIn applies a patch, which may be a save, to a file of the tree. It only reads the catalog.
func (tx transaction) patchIn(
	e *namespace.Editor, op *api.Patch, copied map[int][]extent.Extent,
) (namespace.Effect, error) {
	op, undone, err := afterRecovery(tx.draft, e, op)
	if err != nil {
		return namespace.Effect{}, err
	}
	if op.GetSave() == nil {
		return e.Patch(op, copied)
	}
	rows := tx.draft.Catalog()
	fenced := namespace.WriteLeaseOf(tx.GetWrite().GetFence().GetLease()) // This is known to be the sender's.
	if namespace.WriteLeaseOf(op.GetSave().GetLease()) != fenced {
		if err := claims.CheckSave(rows, op.GetSave(), tx.GetWho()); err != nil {
			return namespace.Effect{}, err
		}
	}
	effect, err := e.Save(op, copied, claims.Liveness(rows))
	if err == nil {
		effect.Patched.FromPart = undone
	}
	return effect, err
}

// save applies a patch that has a Save.
func (tx transaction) save(index int, op *api.Patch) (*api.Patched, error) {
	if prepared := externalsOf(tx.GetStarts(), index); len(prepared) > 0 && prepared[0].GetHome().GetSupersedes() != 0 {
		return tx.supersede(index, op, prepared[0].GetHome().GetSupersedes())
	}
	if step := &tx.plan.Steps[index]; outlivesItsFile(step) {
		id := namespace.ID(step.At.Base.GetId())
		there, err := tx.tree.Holds(op.GetPath(), id)
		if err != nil {
			return nil, err
		}
		if !there && tx.beside != nil {
			return nil, errAlone
		}
		if !there {
			return tx.saveToTrash(index, op, namespace.Found{ID: id})
		}
	}
	patched, err := tx.patchFile(index, op)
	switch {
	case tx.beside != nil && errors.Is(err, namespace.ErrReplaced):
		return nil, errAlone
	case errors.Is(err, namespace.ErrCollides):
		return tx.saveOverRival(index, op)
	case errors.Is(err, namespace.ErrShutOut):
		return tx.saveBeside(index, op)
	case errors.Is(err, namespace.ErrReplaced):
		return tx.saveReplaced(index, op)
	}
	return patched, err
}

// saveOverRival settles a save whose writer parts from its rivals.
func (tx transaction) saveOverRival(index int, op *api.Patch) (*api.Patched, error) {
	var s start
	if len(op.GetSave().GetOutput().GetSaved()) > 0 {
		var err error
		s, err = tx.takeSaveStart(index, op)
		if err != nil {
			return nil, err
		}
		if s.lost {
			return tx.saveBeside(index, op)
		}
	}
	undo := tx.mark() // A write of one step is not undone for it, and a quota may yet refuse this one.
	patched, err := tx.partAndWin(index, op, s)
	if err != nil {
		undo()
	}
	return patched, err
}

func (tx transaction) partAndWin(index int, op *api.Patch, s start) (*api.Patched, error) {
	effect, err := tx.tree.PartRivals(op)
	if err != nil {
		return nil, err
	}
	if err := tx.record(effect); err != nil {
		return nil, err
	}
	// The rivals' home is the next item, since no version has their file with these records.
	rest := &catalog.Home{Path: op.GetPath(), TrashId: tx.nextTrashID(), ItemPath: op.GetPath()}
	effect, err = tx.tree.CutToClosed(op)
	if err != nil {
		return nil, err
	}
	if err := tx.record(effect); err != nil {
		return nil, err
	}
	displaced, err := tx.tree.Identify(op.GetPath())
	if err != nil {
		return nil, err
	}
	dropsRank, size := displaced.HasClosedRank(op.GetSave()), displaced.Size
	patched, err := tx.win(index, op, s)
	if err != nil || !outlivesItsFile(&tx.plan.Steps[index]) {
		return patched, err
	}
	if dropsRank {
		patched.Parted, patched.Left = true, []uint64{0, size}
	}
	id := namespace.ID(tx.plan.Steps[index].At.Base.GetId())
	return patched, tx.setHome(catalog.HomeKey(id, op.GetSave().GetBorn()), rest)
}

// start is the file that the edits of a save were made to.
type start struct {
	file     *namespace.Entry // It is nil if the file was empty, or is lost.
	lost     bool
	external *ExternalSubtree
}

func (s start) isHome() bool { return s.external.GetHome() != nil }

// takeSaveStart returns the start of a save, or errNeedsStart.
func (tx transaction) takeSaveStart(index int, op *api.Patch) (start, error) {
	from := op.GetSave().GetStart()
	if from == nil {
		return start{}, nil
	}
	prepared := externalsOf(tx.GetStarts(), index)
	if len(prepared) == 0 {
		return start{}, errNeedsStart
	}
	if found := prepared[0].GetHome(); found != nil {
		if err := tx.checkHome(found); err != nil {
			return start{}, err
		}
	}
	file, err := prepared[0].decode()
	if err == nil {
		err = tx.secureStart(prepared[0], op.GetSave())
	}
	// A writer who may not read its file must still be able to finish.
	if errors.Is(err, api.Code_EXPIRED) || (errors.Is(err, api.Code_DENIED) && len(op.GetEdits()) == 0) {
		output := op.GetSave().GetOutput()
		needless := op.Empties() || (output != nil && output.GetSize() == 0 && op.GetSave().GetBaseSize() == 0)
		return start{lost: !needless}, nil
	}
	if err != nil {
		return start{}, err
	}
	if file.Kind() != api.Kind_FILE {
		return start{}, api.Errorf(api.Code_INVALID, from.GetPath(), "the start of a save must be a regular file")
	}
	s := start{file: file, external: prepared[0]}
	if s.isHome() {
		return s, file.CheckRivalsKnown(op)
	}
	return s, nil
}

// secureStart fails as EXPIRED unless a start has all that its writer has saved, and the collector has left it alone.
func (tx transaction) secureStart(prepared *ExternalSubtree, save *api.Save) error {
	if tx.draft.MayHaveSkipped(save.GetEditedIn()) {
		if err := tx.draft.Catalog().CheckNotSkipped(save.GetEditedIn()); err != nil {
			return err
		}
	}
	if prepared.GetPath() == "" { // It is from the trash, where a retry finds it afresh.
		return tx.secure(prepared, nil)
	}
	return tx.secure(prepared, save.GetStart().At())
}

// recordFrom records a change that has the content of a start.
func (tx transaction) recordFrom(s start, effect namespace.Effect) error {
	if s.file != nil {
		source := &catalog.ExternalSubtree{Path: s.external.GetPath(), TrashId: s.external.GetTrashId()}
		if err := tx.adopt(s.external, s.file, source); err != nil {
			return err
		}
	}
	return tx.record(effect)
}

// saveReplaced settles a save whose file has been replaced.
func (tx transaction) saveReplaced(index int, op *api.Patch) (*api.Patched, error) {
	if len(op.GetEdits()) == 0 {
		return tx.saveBeside(index, op)
	}
	s, err := tx.takeSaveStart(index, op)
	if err != nil {
		return nil, err
	}
	if s.lost {
		return tx.saveBeside(index, op)
	}
	dropped, err := tx.tree.PartedRank(op)
	if err != nil {
		return nil, err
	}
	patched, err := tx.win(index, op, s)
	if err == nil && dropped > 0 {
		patched.Parted, patched.Left = true, []uint64{0, dropped}
	}
	return patched, err
}

// saveBeside puts the writer's own file in the trash, and leaves the bytes of the one that has replaced it.
func (tx transaction) saveBeside(index int, op *api.Patch) (*api.Patched, error) {
	other, err := tx.tree.Identify(op.GetPath())
	if err != nil {
		return nil, err
	}
	patched, err := tx.saveToTrash(index, op, other)
	save := op.GetSave()
	_, remembered := other.FindWriter(save.GetWriter(), other.Opened(other.ID))
	// Nobody is asked about a whole file, so to take the record off one could trip the guard of whoever has just looked.
	if err != nil || save.GetStage() != api.Save_FINISHED || !remembered || !other.Unfinished() {
		return patched, err
	}
	forget := &api.Save{Writer: save.GetWriter(), Number: save.GetNumber(), Stage: api.Save_FINISHED}
	effect, err := tx.patchIn(tx.tree, &api.Patch{Path: op.GetPath(), Save: forget}, nil)
	if err != nil {
		return nil, err
	}
	return patched, tx.record(effect)
}

// win puts the writer's own file in the place of the one that has replaced it.
func (tx transaction) win(index int, op *api.Patch, s start) (*api.Patched, error) {
	if s.external.GetHomeInTree() && op.GetSave().GetSent().GetNumber() != 0 {
		return nil, errNeedsStart // The save has been left without the edits that its home had.
	}
	op = proto.CloneOf(op)
	unseen := s.isHome() && !s.file.IsBaseOf(op)
	if s.isHome() {
		op.Save.Output = nil // It comes back with the bytes of all who share it.
	}
	// A writer who goes on can find out whether its gaps are where the other file had bytes. This one cannot.
	lacks := op.GetSave().GetStage() != api.Save_WRITING && len(namespace.Gaps(op)) > 0
	op.Save.Partial = op.Save.Partial || lacks
	op.Edits = namespace.WithoutRivals(op)
	op.Save.Born = 0
	op.Save.Rewrite = s.file == nil
	op.Base, op.BaseContent, op.Trash = tx.commit.Number, 0, false // The edits meet only what the writer has seen.
	if s.file != nil {
		effect, err := tx.tree.Reinstate(op, s.file, s.isHome())
		if err != nil {
			return nil, err
		}
		if err := tx.recordFrom(s, effect); err != nil {
			return nil, err
		}
	}
	op.Save.Output = nil
	patched, err := tx.patchFile(index, op)
	if err != nil {
		return nil, err
	}
	patched.Result = api.Save_WON
	patched.Unseen = patched.GetUnseen() || unseen
	patched.FromPart = patched.GetFromPart() || lacks
	patched.Trashed = patched.GetTrashed() || s.file != nil
	if s.isHome() {
		won := &catalog.Home{Path: op.GetPath(), Id: tx.plan.Steps[index].At.Base.GetId()}
		return patched, tx.setHome(s.external.GetHome().key(), won)
	}
	return patched, nil
}

// saveToTrash makes a save to its home, or else to the writer's own file, and puts that in the trash.
// Other has the file's id, and the file that has replaced it, if any.
func (tx transaction) saveToTrash(index int, op *api.Patch, other namespace.Found) (*api.Patched, error) {
	changes := len(op.GetEdits()) > 0 || (op.GetSave().GetSent().GetNumber() != 0 && len(op.GetMetadata().Fields()) > 0)
	onlyAnnounces := !changes && op.GetSave().GetStage() == api.Save_WRITING
	if mayBeRestored := other.Entry == nil && op.GetSave().GetSent() != nil; onlyAnnounces && !mayBeRestored {
		return &api.Patched{Result: api.Save_DISPLACED}, nil
	}
	s, err := tx.takeSaveStart(index, op)
	if err != nil {
		return nil, err
	}
	if s.external.GetHomeInTree() && other.Entry == nil {
		return nil, errNeedsStart
	}
	if onlyAnnounces {
		return &api.Patched{Result: api.Save_DISPLACED, Replaced: s.external.GetHome().GetReplaced()}, nil
	}
	place := trashPlace{last: s.external.GetLastPath()}
	if rights := tx.GetRights(); place.last == "" || (rights != nil && !access.MayWrite(rights, place.last)) {
		place.last = op.GetPath()
	}
	place.Displaced = namespace.Displaced{ID: other.ID, Start: s.file, Last: s.external.GetLastMetadata()}
	if other.Entry != nil {
		place.Last, place.Replaced = other.Metadata(), true
	}
	place.Path, err = tx.pathInTrash(place.last)
	if err != nil {
		return nil, err
	}
	if s.isHome() {
		return tx.saveAtHome(index, op, s, place)
	}
	// As in the tree, a writer who parts has the newer file only if it has new edits.
	if len(op.GetEdits()) > len(op.GetSave().GetSent().GetEdits()) {
		if err := tx.leaveHome(op, s.external.GetLeft(), place); err != nil {
			return nil, err
		}
		return tx.saveOwnFile(index, op, s, place)
	}
	patched, err := tx.saveOwnFile(index, op, s, place)
	if err != nil {
		return nil, err
	}
	return patched, tx.leaveHome(op, s.external.GetLeft(), place)
}

// trashPlace says what item a save is to make.
type trashPlace struct {
	namespace.Displaced
	last string // The tree had the file there last.
}

// saveOwnFile is saveToTrash for a writer who shares no home.
func (tx transaction) saveOwnFile(index int, op *api.Patch, s start, place trashPlace) (*api.Patched, error) {
	patched := &api.Patched{Result: api.Save_DISPLACED, FromPart: s.lost && len(op.GetEdits()) > 0}
	op = proto.CloneOf(op)
	// The finish that a dead mount has noted lacks the edits that went to the trash.
	lacksOld := op.Save.GetSent().GetNumber() != 0 && len(op.GetEdits()) == 0
	op.Save.Partial = op.Save.Partial || s.lost || lacksOld
	if s.file != nil && op.GetSave().GetOutput().GetRivals() {
		lacks, err := tx.tree.LacksRivals(op, s.file)
		if err != nil {
			return nil, err
		}
		// A writer who goes on may yet fill its gaps.
		op.Save.Partial = op.Save.Partial || (lacks && op.Save.GetStage() != api.Save_WRITING)
		op.Edits = namespace.WithoutRivals(op)
	}
	copied, err := tx.copyRanges(index, op)
	if err != nil {
		return nil, err
	}
	effect, err := tx.tree.SaveToTrash(op, place.Displaced, copied)
	if err != nil || effect.Displaced.Size == 0 {
		return patched, err
	}
	if wroteNothing(op) && effect.Displaced.Unfinished() {
		return patched, nil // The trash has that already, and may have it whole by now.
	}
	if op.GetSave().GetRewrite() {
		s.file = nil // The item has only its attributes.
	}
	patched.Size = effect.Displaced.Size
	patched.TrashId = tx.nextTrashID()
	if err := tx.recordFrom(s, effect); err != nil || !namespace.CanPart(op.GetSave()) {
		return patched, err
	}
	patched.Parted, patched.Left = true, s.external.GetLeftBytes()
	if !op.GetNoFingerprint() {
		patched.BaseContent = effect.Displaced.Fingerprint()
	}
	key := catalog.HomeKey(namespace.PartedID(place.ID, op.Save.GetWriter()), op.Save.GetBorn())
	return patched, tx.setHome(key, &catalog.Home{Path: place.last, TrashId: patched.TrashId, ItemPath: place.Path})
}

// wroteNothing reports whether the writer of a save says that it has never had an edit.
func wroteNothing(op *api.Patch) bool {
	save := op.GetSave()
	tells := save.GetInPlace() || save.GetOutput() != nil
	return tells && save.GetEditedIn() == 0 && len(op.GetEdits()) == 0
}

// nextTrashID returns the id of the item that the next change makes.
func (tx transaction) nextTrashID() string {
	return api.TrashID(tx.commit.Number, uint32(len(tx.commit.Changes)))
}

func (tx transaction) finishDead(op *api.Finish) error {
	effect, err := tx.tree.Finish(op, claims.Liveness(tx.draft.Catalog()))
	if err != nil {
		return err
	}
	return tx.record(effect)
}

func (tx transaction) task(op *api.Task) error {
	if err := claims.CheckSave(tx.draft.Catalog(), &api.Save{Lease: op.GetLease()}, tx.GetWho()); err != nil {
		return err
	}
	effect, err := tx.tree.Task(op)
	if err != nil {
		return err
	}
	return tx.record(effect)
}

// mayReplace reports whether a patch may give its file new content in place of the old.
func mayReplace(e *namespace.Editor, op *api.Patch) bool {
	save := op.GetSave()
	if save.GetRewrite() {
		return true
	}
	if !save.GetSettle() || len(op.GetEdits()) == 0 || op.OnlyAppends() {
		return false
	}
	file, err := e.Identify(op.GetPath())
	return err == nil && file.MayWin(save, file.ID)
}
