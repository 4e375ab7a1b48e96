package commit

// A server finds the home of a save, since that may take the history and the trash. The committer only sees to it that
// the home has not changed since, and records each change. See docs/design/saves.md#homes.

import (
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/claims"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/trash"
)

func (h *FoundHome) key() string { return catalog.HomeKey(namespace.ID(h.GetId()), h.GetBorn()) }

// checkHome fails as errNeedsStart if another save or a restore has come since a server found the home of a save.
func (tx transaction) checkHome(found *FoundHome) error {
	rows := tx.draft.Catalog()
	row, err := catalog.Homes.Get(rows, found.key())
	if err != nil {
		return err
	}
	restore, _, err := rows.RestoreOf(found.GetTrashedIn(), found.GetTrashedAt(), found.GetBorn())
	if err != nil {
		return err
	}
	if row.Value.GetVersion() != found.GetRow() || restore != nil {
		return errNeedsStart
	}
	return nil
}

// saveAtHome is saveToTrash for a start that is a home.
func (tx transaction) saveAtHome(index int, op *api.Patch, s start, place trashPlace) (*api.Patched, error) {
	copied, err := tx.copyRanges(index, op)
	if err != nil {
		return nil, err
	}
	found := s.external.GetHome()
	place.ID = namespace.ID(found.GetId())
	effect, err := tx.tree.SaveAtHome(op, place.Displaced, copied, claims.Liveness(tx.draft.Catalog()))
	if err != nil || effect.Type == 0 {
		return &api.Patched{Result: api.Save_DISPLACED}, err
	}
	patched := &api.Patched{Result: api.Save_DISPLACED, Size: effect.Displaced.Size, TrashId: tx.nextTrashID()}
	if found.GetKnown() && !op.GetNoFingerprint() {
		patched.BaseContent = effect.Displaced.Fingerprint()
	}
	return patched, tx.recordHome(s, place, effect)
}

// supersede puts the home of a save in the place of an earlier state, which has been restored.
func (tx transaction) supersede(index int, op *api.Patch, changed uint64) (*api.Patched, error) {
	restored, err := tx.tree.Identify(op.GetPath())
	if err != nil && !namespace.Absent(err) {
		return nil, err
	}
	if err != nil || restored.ID != namespace.ID(tx.plan.Steps[index].At.Base.GetId()) || restored.Changed != changed {
		return nil, errNeedsStart
	}
	s, err := tx.takeSaveStart(index, op)
	if err != nil {
		return nil, err
	}
	if !s.isHome() {
		return tx.saveBeside(index, op, nil)
	}
	undo := tx.mark() // A write of one step is not undone for it, and a quota may yet refuse the edits.
	patched, err := tx.bringBack(index, op, s)
	if err != nil {
		undo()
	}
	return patched, err
}

// bringBack puts a home in the tree, and makes a save to it there.
func (tx transaction) bringBack(index int, op *api.Patch, s start) (*api.Patched, error) {
	unseen := !s.file.IsBaseOf(op)
	effect, err := tx.tree.Reinstate(op, s.file)
	if err != nil {
		return nil, err
	}
	if err := tx.recordFrom(s, effect); err != nil {
		return nil, err
	}
	op = proto.CloneOf(op)
	op.Save.Born = 0
	op.Base, op.BaseContent, op.Trash = tx.commit.Number, 0, false // The edits meet only what the writer has seen.
	patched, err := tx.patchFile(index, op)
	if err != nil {
		return nil, err
	}
	patched.Unseen = patched.GetUnseen() || unseen
	patched.Trashed = true
	back := &catalog.Home{Path: op.GetPath(), Id: tx.plan.Steps[index].At.Base.GetId()}
	return patched, tx.setHome(s.external.GetHome().key(), back)
}

// recordHome records the change that makes the next state of a home.
func (tx transaction) recordHome(s start, place trashPlace, effect namespace.Effect) error {
	home := &catalog.Home{Path: place.last, TrashId: tx.nextTrashID(), ItemPath: place.Path}
	found := s.external.GetHome()
	former, err := catalog.Homes.Get(tx.draft.Catalog(), found.key())
	if err != nil {
		return err
	}
	home.LeftIn, home.LeftAt = found.GetTrashedIn(), found.GetTrashedAt()
	if row := former.Value; row != nil {
		home.LeftIn, home.LeftAt, home.Earlier = row.GetLeftIn(), row.GetLeftAt(), row.GetEarlier()
	}
	if err := tx.recordFrom(s, effect); err != nil {
		return err
	}
	return tx.setHome(found.key(), home)
}

// setHome records where a save has left its content.
func (tx transaction) setHome(key string, home *catalog.Home) error {
	home.Version = tx.commit.Number
	rows, err := tx.draft.Catalog().SetHome(key, home, tx.draft.TrashFloor())
	if err != nil {
		return err
	}
	return tx.draft.Set(rows...)
}

// noteRestore records where an item has just gone. Any file in it may be open, even one that has no writer yet.
func (tx transaction) noteRestore(item trash.Item, to string) error {
	if item.Entry.Totals().Files == 0 {
		return nil
	}
	id, err := tx.tree.IDAt(to)
	if err != nil {
		return err
	}
	restore := &catalog.Restore{Version: tx.commit.Number, Path: to, Id: id[:], Born: item.Entry.Born(), Replaced: item.Replaced}
	restore.TrashId, restore.ChangeIndex = item.ID.String(), uint32(len(tx.commit.Changes)-1)
	rows, err := tx.draft.Catalog().SetRestore(catalog.RestoreKey(item.ID.Version, item.Path), restore, tx.draft.TrashFloor())
	if err != nil {
		return err
	}
	if was, saved := item.Entry.SavedID(item.ID.Version); saved && to == item.Path {
		home, err := catalog.Homes.Get(tx.draft.Catalog(), catalog.HomeKey(was, item.Entry.Born()))
		if err != nil {
			return err
		}
		if home.Value != nil {
			home.Value.Earlier = restore
			rows = append(rows, catalog.Homes.Set(home.Key, home.Value))
		}
	}
	return tx.draft.Set(rows...)
}
