package commit

import (
	"errors"
	"fmt"
	"path"
	"sort"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/extent"
	"github.com/coppicefs/coppice/internal/core/namespace"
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

// patchToTrash makes a file, and any directories that lead to it, and takes them all away again. Only the file
// goes to the trash. An item is whatever a change has displaced, so a log needs no other kind of change for this.
func (tx transaction) patchToTrash(op *api.Patch, copied map[int][]extent.Extent) error {
	file := op.GetPath()
	_, err := tx.draft.Tree.File(file)
	if err == nil || errors.Is(err, api.Code_IS_DIRECTORY) || errors.Is(err, api.Code_INVALID) {
		file = fmt.Sprintf("%s.~%d~", file, tx.commit.Number)
	}
	if err := api.CheckPath(file); err != nil {
		return err
	}
	parents, err := tx.change(&api.Op{Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: path.Dir(file), Parents: true}}})
	if err != nil {
		return err
	}
	if _, err := tx.change(&api.Op{Op: &api.Op_Put{Put: &api.Put{Path: file}}}); err != nil {
		return err
	}
	filled, err := tx.draft.Tree.Patch(&api.Patch{Path: file, Edits: op.GetEdits(), Metadata: op.GetMetadata()}, copied)
	if err != nil {
		return err
	}
	if err := tx.draft.Record(filled, tx.GetWho()); err != nil {
		return err
	}
	if op.GetUnfinished() {
		if err := tx.setWriters(file, 1); err != nil {
			return err
		}
	}
	if _, err := tx.change(&api.Op{Op: &api.Op_Put{Put: &api.Put{Path: file, Replace: true}}}); err != nil {
		return err
	}
	made := 1
	if parents.Type != 0 {
		made += 1 + parents.Parents
	}
	for range made {
		if _, err := tx.change(&api.Op{Op: &api.Op_Remove{Remove: &api.Remove{Path: file, SkipTrash: true}}}); err != nil {
			return err
		}
		file = path.Dir(file)
	}
	return nil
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
