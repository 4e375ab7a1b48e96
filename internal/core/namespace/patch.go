package namespace

import (
	"cmp"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/extent"
)

// Patch is Do for a patch. Copied holds the extents of each of its ranges of other files, by the index of the edit.
func (e *Editor) Patch(op *api.Patch, copied map[int][]extent.Extent) (Effect, error) {
	path := op.GetPath()
	at, err := e.walkToParent(path, 0)
	if err != nil {
		return Effect{}, err
	}
	former := at.entry
	if former == nil && !op.GetCreate() {
		return Effect{}, refuse(api.Code_NOT_FOUND, path)
	}
	if former == nil {
		former = e.newEntry(Small)
	}
	if err := checkFile(former, path); err != nil {
		return Effect{}, err
	}
	edits, err := resolve(op, former.Size, copied)
	if err != nil {
		return Effect{}, err
	}
	like := &Entry{Mode: former.Mode, Mtime: former.Mtime, Extra: former.Extra}
	if len(edits) > 0 {
		e.modify(like)
	}
	if err := like.setMetadata(op.GetMetadata()); err != nil {
		return Effect{}, err
	}
	file := e.updated(former, like)
	lost, err := e.reader().edit(file, edits)
	if err != nil {
		return Effect{}, err
	}

	result := &api.Patched{Size: file.Size, Base: e.version}
	if !op.GetNoFingerprint() {
		result.BaseContent = file.fingerprint()
	}
	if at.entry == nil {
		effect, err := e.insert(at, file, Change{Type: Put, Path: path, Entry: file})
		effect.Patched = result
		return effect, err
	}
	if err := checkQuota(at.dirs, file.Totals().minus(former.Totals()), path); err != nil {
		return Effect{}, err
	}
	result.Unseen, err = e.unseen(op, former)
	if err != nil {
		return Effect{}, err
	}
	// An empty file holds nothing that the writer could have missed.
	missed := result.GetUnseen() && former.Size > 0
	result.Trashed = lost && (missed || op.GetTrash())
	if missed && !result.GetTrashed() {
		result.Base = op.GetBase()
		result.BaseContent = op.GetBaseContent()
	}
	e.set(at, file)
	like.Size = uint64(len(file.Data)) // See Change.Weight.
	change := Change{Type: Patch, Path: path, Entry: like, Edits: edits, Trash: result.GetTrashed()}
	return Effect{Change: change, Displaced: former, Patched: result}, nil
}

// unseen reports whether a file may hold changes that the writer of a patch does not know of.
func (e *Editor) unseen(op *api.Patch, file *Entry) (bool, error) {
	if op.GetBaseContent() != 0 && !op.GetNoFingerprint() {
		return op.GetBaseContent() != file.fingerprint(), nil
	}
	found, err := e.reader().Lookup(e.root, op.GetPath())
	if err != nil {
		return false, err
	}
	return max(found.Changed, found.PathAttached) > op.GetBase(), nil
}

// resolve turns the edits of a patch into those of a file of some size. Each append
// gets its offset, and writes that follow on from each other become one.
func resolve(op *api.Patch, size uint64, copied map[int][]extent.Extent) ([]extent.Edit, error) {
	var edits []extent.Edit
	var end uint64 // The last write ended here.
	for i, edit := range op.GetEdits() {
		var content []extent.Extent
		switch c := edit.GetContent().(type) {
		case *api.Edit_Size:
			size = c.Size
			edits = append(edits, extent.Edit{Offset: size})
			continue
		case *api.Edit_Data:
			content = []extent.Extent{{Kind: extent.Inline, Size: uint64(len(c.Data)), Data: codec.Freeze(c.Data)}}
		case *api.Edit_Chunk:
			content = []extent.Extent{chunkExtent(c.Chunk.GetWriteLease(), c.Chunk.GetChunk(), c.Chunk.GetOffset(), c.Chunk.GetLength())}
		case *api.Edit_Hole:
			content = []extent.Extent{{Kind: extent.Hole, Size: c.Hole}}
		case *api.Edit_File:
			content = copied[i]
			if content == nil {
				return nil, api.Errorf(api.Code_INTERNAL, "", "the server did not prepare the source")
			}
		}
		length := extent.Length(content)
		if length == 0 {
			continue
		}
		offset := edit.GetOffset()
		if edit.GetAppend() {
			offset = size
		}
		if offset+length > api.MaxFile {
			return nil, api.Errorf(api.Code_INVALID, op.GetPath(), "a file cannot be over %d bytes", api.MaxFile)
		}
		if len(edits) == 0 || len(edits[len(edits)-1].Extents) == 0 || offset != end {
			edits = append(edits, extent.Edit{Offset: offset})
		}
		last := &edits[len(edits)-1]
		last.Extents = append(last.Extents, content...)
		end = offset + length
		size = max(size, end)
	}
	return edits, nil
}

// replayPatch applies a change that Patch returned, and returns the former file.
func (e *Editor) replayPatch(c *Change) (*Entry, error) {
	at, err := e.walkToEntry(c.Path, 0)
	if err != nil {
		return nil, err
	}
	if checkFile(at.entry, c.Path) != nil {
		return nil, refuse(api.Code_NOT_FOUND, c.Path)
	}
	file := e.updated(at.entry, c.Entry)
	if _, err := e.reader().edit(file, c.Edits); err != nil {
		return nil, err
	}
	e.set(at, file)
	return at.entry, nil
}

// Weight returns about how much memory applying c takes, beyond c itself and the path to its entry.
// A patch copies a small file whole, and of a large one the nodes that lead to each edit.
func (c *Change) Weight() int {
	const perEdit = 2 << 10
	if c.Type != Patch {
		return 0
	}
	return int(min(c.Entry.Size, api.MaxInline)) + perEdit*len(c.Edits)
}

// Spot is a byte of a file that a patch is going to need the extents of. One past the end means the last.
type Spot struct {
	Path   string
	Offset uint64
}

// SpotsOf returns the spots of a patch that has yet to be applied.
func SpotsOf(op *api.Patch) (spots []Spot) {
	for _, edit := range op.GetEdits() {
		offset := max(edit.GetOffset(), edit.GetSize())
		if edit.GetAppend() {
			offset = api.MaxFile
		}
		spots = append(spots, Spot{op.GetPath(), offset}, Spot{op.GetPath(), offset + max(1, lengthOf(edit)) - 1})
	}
	return slices.Compact(spots)
}

// patchGrowth returns the most that a patch can add to the size of its file.
func patchGrowth(op *api.Patch) uint64 {
	var end, appended uint64
	for _, edit := range op.GetEdits() {
		if edit.GetAppend() {
			appended = min(appended+lengthOf(edit), api.MaxFile)
		}
		end = max(end, edit.GetOffset()+lengthOf(edit), edit.GetSize())
	}
	return end + appended
}

// lengthOf returns how many bytes an edit writes.
func lengthOf(edit *api.Edit) uint64 {
	if r := edit.GetChunk(); r != nil {
		return cmp.Or(r.GetLength(), r.GetChunk().GetSize()-r.GetOffset())
	}
	return uint64(len(edit.GetData())) + edit.GetHole() + edit.GetFile().GetLength()
}

// Spots returns both ends of each of the edits of c.
func (c *Change) Spots() (spots []Spot) {
	for _, edit := range c.Edits {
		spots = append(spots, Spot{c.Path, edit.Offset})
		if length := extent.Length(edit.Extents); length > 0 {
			spots = append(spots, Spot{c.Path, edit.Offset + length - 1})
		}
	}
	return spots
}

// Touch loads the blocks that an edit at a spot needs. A patch never shifts bytes, so the
// same blocks serve after other patches of the file too. If there is no such file, it does nothing.
func (r Reader) Touch(root *Entry, s Spot) error {
	file, err := r.Lookup(root, s.Path)
	if Absent(err) || err == nil && file.Body == nil && file.extents == nil {
		return nil
	}
	if err != nil {
		return err
	}
	t, err := r.Content(file.Entry)
	if err != nil {
		return err
	}
	offset := min(s.Offset, t.Size-1)
	for _, err := range r.ExtentReader().Range(t, offset, offset+1) {
		return err
	}
	return nil
}

// Lacking returns the spots for which src, which must not wait, lacks a block.
func (e *Editor) Lacking(spots []Spot, src block.Source) []Spot {
	r := e.reader()
	r.Source = src
	return slices.DeleteFunc(spots, func(s Spot) bool { return r.Touch(e.root, s) == nil })
}
