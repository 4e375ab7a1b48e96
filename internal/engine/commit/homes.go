package commit

// A server finds the home of a save, since that may take the history and the trash. The committer only sees to it that
// the home has not changed since, and records each change. See docs/design/saves.md#homes.

import (
	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/trash"
)

// homeKey returns the key of the content that a save is made to.
func (tx transaction) homeKey(index int) string {
	step := &tx.plan.Steps[index]
	return catalog.HomeKey(namespace.ID(step.At.Base.GetId()), step.Op.GetPatch().GetSave().GetBorn())
}

// checkHome fails as errNeedsStart if another save or a restore has come since a server found the home of a save.
func (tx transaction) checkHome(index int, save *api.Save, found *FoundHome) error {
	rows := tx.draft.Catalog()
	row, err := catalog.Homes.Get(rows, tx.homeKey(index))
	if err != nil {
		return err
	}
	restore, _, err := rows.RestoreOf(found.GetTrashedIn(), found.GetTrashedAt(), save.GetBorn())
	if err != nil {
		return err
	}
	if row.Value.GetVersion() != found.GetRow() || restore != nil {
		return errNeedsStart
	}
	return nil
}

// setHome records where a save has left its content.
func (tx transaction) setHome(index int, home *catalog.Home) error {
	home.Version = tx.commit.Number
	rows, err := tx.draft.Catalog().SetHome(tx.homeKey(index), home, tx.draft.TrashFloor())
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
	restore := &catalog.Restore{Version: tx.commit.Number, Path: to, Id: id[:], Born: item.Entry.Born()}
	rows, err := tx.draft.Catalog().SetRestore(catalog.RestoreKey(item.ID.Version, item.Path), restore, tx.draft.TrashFloor())
	if err != nil {
		return err
	}
	return tx.draft.Set(rows...)
}
