package commit

import (
	"cmp"
	"errors"
	"fmt"
	"sort"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/extent"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/access"
)

// patch applies a Patch, if the collector cannot have taken any chunk that it names. Each must be
// under a write lease that is still live, or come from a version that is still kept.
func (tx transaction) patch(index int, op *api.Patch) (*api.Patched, error) {
	if err := tx.checkChunks(op); err != nil {
		return nil, err
	}
	if op.GetToTrash() {
		return tx.patchToTrash(index, op)
	}
	if op.GetSave() != nil {
		return tx.save(index, op)
	}
	return tx.patchFile(index, op)
}

// patchFile applies and records a patch of a file that is in the tree.
func (tx transaction) patchFile(index int, op *api.Patch) (*api.Patched, error) {
	copied, err := tx.copyRanges(index, op)
	if err != nil {
		return nil, err
	}
	effect, err := tx.patchIn(tx.tree, op, copied)
	if err != nil {
		return nil, err
	}
	return effect.Patched, tx.record(effect)
}

// patchToTrash puts the file that a patch makes straight in the trash. It is never in the tree, so no quota applies.
func (tx transaction) patchToTrash(index int, op *api.Patch) (*api.Patched, error) {
	path, err := tx.pathInTrash(op.GetPath())
	if err != nil {
		return nil, err
	}
	var start *namespace.Entry
	var copied map[int][]extent.Extent
	if op.GetStart() != nil {
		start, err = tx.takeStart(index, op)
	} else {
		copied, err = tx.copyRanges(index, op)
	}
	if err != nil {
		return nil, err
	}
	effect, err := tx.tree.PatchToTrash(op, path, start, copied)
	if err != nil {
		return nil, err
	}
	patched := &api.Patched{Size: effect.Displaced.Size, Base: uint64(len(tx.commit.Changes)), TrashId: tx.nextTrashID()}
	patched.FromPart = namespace.FromPart(op, start)
	return patched, tx.record(effect)
}

// takeStart returns the file that a patch to the trash starts from. Of the trash's items only the
// sender's own draft will do, or a token could spoil one that it may not discard.
func (tx transaction) takeStart(index int, op *api.Patch) (*namespace.Entry, error) {
	if name := op.GetFromDraft(); name != "" {
		id := trash.IDOf(name)
		item, err := tx.draft.Trashed(id)
		if err != nil {
			return nil, err
		}
		if item.Entry == nil || !item.Entry.IsDraft() || item.Who != tx.GetWho() {
			return nil, api.Errorf(api.Code_NOT_FOUND, name, "the trash has no such draft")
		}
		tx.draft.Untrash(trash.Removal{ID: id})
	}
	g := tx.startOf(index)
	entry, err := g.decode()
	if err != nil {
		return nil, err
	}
	if err := tx.secure(g, op.StartVersion()); err != nil {
		return nil, err
	}
	return entry, tx.adopt(g, entry, &catalog.ExternalSubtree{Path: op.GetFromFile().GetPath(), TrashId: op.GetFromDraft()})
}

// startOf returns the one source that was prepared for an operation, or nil.
func (req *Request) startOf(index int) *ExternalSubtree {
	all := externalsOf(req.GetExternals(), index)
	if len(all) == 0 {
		return nil
	}
	return all[0]
}

// pathInTrash returns the path for an item that is saved to the trash. If its own is taken it gets a longer one,
// at which it can be restored, unless that is too long or lies outside the sender's rights.
func (tx transaction) pathInTrash(path string) (string, error) {
	taken, err := tx.tree.Exists(path)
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
	effect, err := tx.tree.Do(op)
	if err != nil {
		return effect, err
	}
	return effect, tx.record(effect)
}

// checkChunks checks that the sender holds the write lease of each chunk that a patch names, or may use another's.
func (tx transaction) checkChunks(op *api.Patch) error {
	checked := map[block.WriteLease]bool{}
	for _, edit := range op.GetEdits() {
		id := edit.GetChunk().GetWriteLease()
		if edit.GetChunk() == nil || checked[namespace.WriteLeaseOf(id)] {
			continue
		}
		if _, err := tx.writeLease(id, access.MayUseAnyLease(tx.GetRights())); err != nil {
			return err
		}
		checked[namespace.WriteLeaseOf(id)] = true
	}
	return nil
}

// beyondChanges is more changes than a commit can have.
const beyondChanges = 1 << 30

// copyRanges returns the extents of the ranges that a patch copies from files, by the index of the edit.
// The live tree may have let go of their chunks, so a row tells the collector of them from now on.
func (tx transaction) copyRanges(index int, op *api.Patch) (map[int][]extent.Extent, error) {
	sources := externalsOf(tx.GetExternals(), index)
	if len(sources) == 0 || !op.CopiesRanges() {
		return nil, nil
	}
	var edits []int // To settle a conflict adds and drops other edits, so only the order of these is as it was.
	for i, edit := range op.GetEdits() {
		if edit.GetFile() != nil {
			edits = append(edits, i)
		}
	}
	if len(edits) < len(sources) {
		return nil, api.Errorf(api.Code_INVALID, op.GetPath(), "a save cannot have sent only some of its ranges before")
	}
	copied := map[int][]extent.Extent{}
	var chunks []extent.Extent
	for i, g := range sources {
		file, err := g.decode()
		if err != nil {
			return nil, err
		}
		edit := edits[i]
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
	position := len(tx.commit.Changes)
	if op.GetSave().GetStart() != nil {
		position += beyondChanges // The start may need the change's own key.
	}
	key := catalog.ChangeKey(tx.commit.Number, position)
	return copied, tx.draft.Set(catalog.Externals.SetWithEntry(key, &catalog.ExternalSubtree{}, namespace.FileOf(chunks)))
}

// externalsOf returns the sources that were prepared for one operation. They are in order of operation.
func externalsOf(all []*ExternalSubtree, index int) []*ExternalSubtree {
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
	b := tx.draft.Catalog()
	err := cmp.Or(b.CheckKept(g.GetVersion()), b.CheckScope(g.GetVersion(), g.GetPath()))
	if errors.Is(err, api.Code_EXPIRED) && (at.GetWhich() == nil || at.GetAtLeast() != 0) {
		return api.Errorf(api.Code_UNAVAILABLE, "", "the collector overtook the preparation of the source")
	}
	return err
}
