package commit

import (
	"cmp"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/access"
)

// findTrash returns the item that op restores or discards.
func (tx transaction) findTrash(op *api.Op, name string) (trash.Item, error) {
	item, err := tx.draft.Trashed(trash.IDOf(name))
	if err != nil {
		return trash.Item{}, err
	}
	if rights := tx.GetRights(); rights != nil {
		if err := access.CheckTrash(rights, op, item.Path); err != nil {
			return trash.Item{}, err
		}
	}
	if item.Entry == nil {
		return trash.Item{}, api.Errorf(api.Code_NOT_FOUND, name, "it is not in the trash")
	}
	return item, nil
}

// takeTrash is findTrash, and takes the item out.
func (tx transaction) takeTrash(op *api.Op, name string) (trash.Item, error) {
	item, err := tx.findTrash(op, name)
	if err != nil {
		return trash.Item{}, err
	}
	removal := trash.Removal{ID: trash.IDOf(name)}
	if op.GetEmptyTrash() != nil {
		removal.Discarded = trash.TallyOf(item.Entry)
	}
	tx.draft.Untrash(removal)
	return item, nil
}

func (tx transaction) restoreTrash(index int, op *api.Op) error {
	restore := op.GetRestoreTrash()
	source := &catalog.ExternalSubtree{TrashId: restore.GetId()}
	if id, part := api.SplitTrashID(restore.GetId()); part != "" {
		if _, err := tx.findTrash(op, id); err != nil {
			return err
		}
		return tx.linkIn(index, &api.Copy{To: restore.GetTo(), SameOwner: true}, source)
	}
	item, err := tx.takeTrash(op, restore.GetId())
	if err != nil {
		return err
	}
	to := &api.Copy{To: cmp.Or(restore.GetTo(), item.Path), SameOwner: true}
	if err := tx.linkIn(index, to, source); err != nil {
		return err
	}
	return tx.noteRestore(item, to.GetTo())
}

// expireTrash takes an encoded trash.Position, or nothing.
func (tx transaction) expireTrash(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	in := codec.NewReader(string(encoded))
	floor := trash.DecodePosition(in)
	if err := in.Close(); err != nil {
		return api.Errorf(api.Code_INTERNAL, "", "the trash's new floor: %v", err)
	}
	tx.draft.ExpireTrash(floor)
	return nil
}
