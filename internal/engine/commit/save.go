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
	"github.com/coppicefs/coppice/internal/core/block"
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
	defer func(sender block.WriteLease) { e.Sender = sender }(e.Sender)
	e.Sender = fenced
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
	case errors.Is(err, namespace.ErrShutOut):
		return tx.saveBeside(index, op, nil)
	case errors.Is(err, namespace.ErrReplaced):
		return tx.saveBeside(index, op, newAppends(op))
	}
	return patched, err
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
	needless := op.Empties() || (op.GetSave().GetSent() != nil && op.GetSave().GetBaseSize() == 0)
	// A writer who may not read its file must still be able to finish.
	if errors.Is(err, api.Code_EXPIRED) || (errors.Is(err, api.Code_DENIED) && (needless || len(op.GetEdits()) == 0)) {
		return start{lost: !needless}, nil
	}
	if err != nil {
		return start{}, err
	}
	if file.Kind() != api.Kind_FILE {
		return start{}, api.Errorf(api.Code_INVALID, from.GetPath(), "the start of a save must be a regular file")
	}
	return start{file: file, external: prepared[0]}, nil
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

// newAppends returns the appends of a save that no earlier one has had.
func newAppends(op *api.Patch) (appends []*api.Edit) {
	for i, edit := range op.GetEdits() {
		if edit.GetAppend() && !op.IsOld(i) {
			appends = append(appends, edit)
		}
	}
	return appends
}

// saveBeside puts the writer's own file in the trash. The one that has replaced it gets only some appends.
func (tx transaction) saveBeside(index int, op *api.Patch, appends []*api.Edit) (*api.Patched, error) {
	successor, err := tx.tree.Identify(op.GetPath())
	if err != nil {
		return nil, err
	}
	undo := tx.mark() // A write of one step is not undone for it, and a quota may yet refuse the appends.
	patched, err := tx.saveToTrash(index, op, successor)
	if err == nil {
		err = tx.tellSuccessor(op, successor, appends)
	}
	if err != nil {
		undo()
		return nil, err
	}
	return patched, nil
}

// tellSuccessor makes a save with some appends to the file that has replaced a writer's, unless that needs none.
// The writer only rests there, since its finish goes to its own content, and would miss a successor that is removed.
func (tx transaction) tellSuccessor(op *api.Patch, successor namespace.Found, appends []*api.Edit) error {
	save := op.GetSave()
	w, remembered := successor.FindWriter(save.GetWriter(), successor.Opened(successor.ID))
	// Nobody is asked about a whole file, so to take the record off one could trip the guard of whoever has just looked.
	forgets := save.GetStage() == api.Save_FINISHED && successor.Unfinished()
	if len(appends) == 0 && (!remembered || (w.Resting && !forgets)) {
		return nil
	}
	told := &api.Save{Writer: save.GetWriter(), Number: save.GetNumber(), Stage: api.Save_RESTING, Since: save.GetSince()}
	if save.GetStage() == api.Save_FINISHED {
		told.Stage = api.Save_FINISHED
	}
	effect, err := tx.patchIn(tx.tree, &api.Patch{Path: op.GetPath(), Edits: appends, Base: op.GetBase(), Save: told}, nil)
	if err != nil {
		return err
	}
	return tx.record(effect)
}

// saveToTrash makes a save to its home, or else to the writer's own file, and puts that in the trash.
// Other has the file's id, and the file that has replaced it, if any.
func (tx transaction) saveToTrash(index int, op *api.Patch, other namespace.Found) (*api.Patched, error) {
	describes := len(op.GetMetadata().Fields()) > 0 || op.GetSave().GetPartial()
	changes := len(op.GetEdits()) > 0 || (op.GetSave().GetSent().GetNumber() != 0 && describes)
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
		return &api.Patched{Result: api.Save_DISPLACED}, nil
	}
	place := trashPlace{last: s.external.GetLastPath()}
	if rights := tx.GetRights(); place.last == "" || (rights != nil && !access.MayWrite(rights, place.last)) {
		place.last = op.GetPath()
	}
	place.Displaced = namespace.Displaced{ID: other.ID, Start: s.file, Last: s.external.GetLastMetadata()}
	if other.Entry != nil {
		place.Last = other.Metadata()
	}
	place.Path, err = tx.pathInTrash(place.last)
	if err != nil {
		return nil, err
	}
	save := tx.saveOwnFile
	if s.isHome() {
		save = tx.saveAtHome
	}
	patched, err := save(index, op, s, place)
	if err != nil || other.Entry == nil || !namespace.LeavesGap(op, s.file) {
		return patched, err
	}
	effect, err := tx.tree.ExpectSize(op, patched.GetSize()) // The writer may be a rank, whose part the successor lacks.
	if err != nil {
		return nil, err
	}
	return patched, tx.record(effect)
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
	if op.Empties() {
		s.file = nil // The item has only its attributes.
	}
	patched.Size = effect.Displaced.Size
	patched.TrashId = tx.nextTrashID()
	if err := tx.recordFrom(s, effect); err != nil || !namespace.CanPart(op.GetSave()) {
		return patched, err
	}
	patched.Parted = true
	if !op.GetNoFingerprint() {
		patched.BaseContent = effect.Displaced.Fingerprint()
	}
	key := catalog.HomeKey(namespace.PartedID(place.ID, op.Save.GetWriter()), op.Save.GetBorn())
	return patched, tx.setHome(key, &catalog.Home{Path: place.last, TrashId: patched.TrashId, ItemPath: place.Path})
}

// wroteNothing reports whether the writer of a save, who shares homes, has never had an edit.
func wroteNothing(op *api.Patch) bool {
	return op.GetSave().GetSent() != nil && op.GetSave().GetEditedIn() == 0 && len(op.GetEdits()) == 0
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
