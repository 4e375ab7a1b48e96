package commit

import (
	"errors"
	"fmt"
	"sort"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/extent"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/access"
)

// patch applies a Patch, if the collector cannot have taken any chunk that it names. Each must be
// under a write lease that is still live, or come from a version that is still kept.
func (tx transaction) patch(index int, op *api.Patch) (*api.Patched, error) {
	if err := tx.checkChunks(op); err != nil {
		return nil, err
	}
	copied, err := tx.copyRanges(index, op)
	if err != nil {
		return nil, err
	}
	if op.GetToTrash() {
		return nil, tx.patchToTrash(op, copied)
	}
	effect, err := tx.draft.Tree.Patch(op, copied)
	if err != nil {
		return nil, err
	}
	return effect.Patched, tx.draft.Record(effect, tx.GetWho())
}

// patchToTrash puts the file that a patch makes straight in the trash. It is never in the tree, so no quota applies.
func (tx transaction) patchToTrash(op *api.Patch, copied map[int][]extent.Extent) error {
	path, err := tx.pathInTrash(op.GetPath())
	if err != nil {
		return err
	}
	effect, err := tx.draft.Tree.PatchToTrash(op, path, copied)
	if err != nil {
		return err
	}
	return tx.draft.Record(effect, tx.GetWho())
}

// pathInTrash returns the path for an item that is saved to the trash. If its own is taken it gets a longer one,
// at which it can be restored, unless that is too long or lies outside the sender's rights.
func (tx transaction) pathInTrash(path string) (string, error) {
	taken, err := tx.draft.Tree.Exists(path)
	if err != nil || !taken {
		return path, err
	}
	beside := fmt.Sprintf("%s.~%d~", path, tx.commit.Number)
	valid := api.CheckPath(beside) == nil
	rights := tx.GetRights()
	if valid && (rights == nil || access.MayWrite(rights, beside)) {
		return beside, nil
	}
	return path, nil
}

// change does and records an operation that concerns only the tree.
func (tx transaction) change(op *api.Op) (namespace.Effect, error) {
	effect, err := tx.draft.Tree.Do(op)
	if err != nil {
		return effect, err
	}
	return effect, tx.draft.Record(effect, tx.GetWho())
}

// checkChunks checks that the sender holds the write lease of each chunk that a patch names.
func (tx transaction) checkChunks(op *api.Patch) error {
	checked := map[block.WriteLease]bool{}
	for _, edit := range op.GetEdits() {
		id := edit.GetChunk().GetWriteLease()
		if edit.GetChunk() == nil || checked[namespace.WriteLeaseOf(id)] {
			continue
		}
		if _, err := tx.writeLease(id); err != nil {
			return err
		}
		checked[namespace.WriteLeaseOf(id)] = true
	}
	return nil
}

// copyRanges returns the extents of the ranges that a patch copies from files, by the index of the edit.
// The live tree may have let go of their chunks, so a row tells the collector of them from now on.
func (tx transaction) copyRanges(index int, op *api.Patch) (map[int][]extent.Extent, error) {
	copied := map[int][]extent.Extent{}
	var chunks []extent.Extent
	for _, g := range tx.externalsOf(index) {
		file, err := g.decode()
		if err != nil {
			return nil, err
		}
		edit := int(g.GetEdit())
		if err := tx.secureRange(g, op.GetEdits()[edit].GetFile().GetAt()); err != nil {
			return nil, err
		}
		file.Extents().Walk(func(x extent.Extent) {
			copied[edit] = append(copied[edit], x)
			if x.Kind == extent.Stored {
				chunks = append(chunks, x)
			}
		}, func(extent.Tree) {})
	}
	if len(chunks) == 0 {
		return copied, nil
	}
	key := catalog.ChangeKey(tx.commit.Number, len(tx.commit.Changes))
	return copied, tx.draft.Set(catalog.Externals.SetWithEntry(key, &catalog.ExternalSubtree{}, namespace.FileOf(chunks)))
}

// externalsOf returns the sources that were prepared for one operation. They are in order of operation.
func (tx transaction) externalsOf(index int) []*ExternalSubtree {
	all := tx.GetExternals()
	first := sort.Search(len(all), func(i int) bool { return int(all[i].GetOp()) >= index })
	end := sort.Search(len(all), func(i int) bool { return int(all[i].GetOp()) > index })
	return all[first:end]
}

// secureRange checks that the version from which a range was taken is still kept.
// If the server chose that version, a retry chooses afresh.
func (tx transaction) secureRange(g *ExternalSubtree, at *api.At) error {
	if err := tx.checkName(at.GetName(), g.GetVersion()); err != nil {
		return err
	}
	err := tx.draft.Catalog().CheckKept(g.GetVersion())
	if errors.Is(err, api.Code_EXPIRED) && (at.GetWhich() == nil || at.GetAtLeast() != 0) {
		return api.Errorf(api.Code_UNAVAILABLE, "", "the collector overtook the preparation of the source")
	}
	return err
}
