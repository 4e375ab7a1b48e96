package namespace

import (
	"cmp"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/extent"
)

// An mtime that is more than maxSkewNs ahead of the committer's clock has been set, and is not that of a write.
const maxSkewNs = 60e9

// Patch is Do for a patch. Copied holds the extents of each of its ranges of other files, by the index of the edit.
func (e *Editor) Patch(op *api.Patch, copied map[int][]extent.Extent) (Effect, error) {
	at, err := e.walkToFile(op)
	if err != nil {
		return Effect{}, err
	}
	if at.entry == nil {
		return e.putPatched(at, e.newEntryAt(at, Small, op.GetMetadata().GetDefaults()), op, copied)
	}
	return e.patchInPlace(at, at.entry.metadata(), op, copied)
}

// walkToFile returns the place of a patch, which has a regular file or, if the patch may create one, nothing.
func (e *Editor) walkToFile(op *api.Patch) (place, error) {
	at, err := e.walkToParent(op.GetPath(), 0)
	switch {
	case err != nil:
		return at, err
	case at.entry != nil:
		return at, checkFile(at.entry, at.path)
	case !op.GetCreate():
		return at, refuse(api.Code_NOT_FOUND, at.path)
	}
	return at, nil
}

// patching is a patch that has been worked out, and is not in the tree yet.
type patching struct {
	file  *Entry
	edits []extent.Edit
	lost  bool // The former file had bytes that this one lacks.
}

// patched works a patch out on the content of former. It changes like, which has the metadata to start from.
func (e *Editor) patched(
	at place, former, like *Entry, op *api.Patch, copied map[int][]extent.Extent,
) (patching, error) {
	edits, err := resolve(op, former.Size, copied)
	if err != nil {
		return patching{}, err
	}
	if len(edits) > 0 {
		e.modify(like)
		like.dropContentAttrs()
	}
	metadata := op.GetMetadata()
	if opens := op.GetSave() != nil && op.GetCreate() && at.entry != nil; opens && metadata != nil {
		metadata = &api.Metadata{MtimeNs: metadata.MtimeNs} // The rest was meant for a new file.
	}
	if err := like.setMetadata(metadata); err != nil {
		return patching{}, err
	}
	if op.GetSave().GetMtimeOfWrite() && former != like && like.Mtime < former.Mtime && former.Mtime <= e.timeMs*1e6+maxSkewNs {
		unseen, err := e.unseen(op, former)
		if err != nil {
			return patching{}, err
		}
		if unseen {
			like.Mtime = max(former.Mtime, e.timeMs*1e6)
		}
	}
	file := e.updated(former, like)
	e.work += patchWeight(former.Size, edits)
	lost, err := e.reader().edit(file, edits)
	if err != nil {
		return patching{}, err
	}
	if err := e.reader().noteHoles(file, edits); err != nil {
		return patching{}, err
	}
	like.setWriterSet(file.writerSet())
	return patching{file, edits, lost}, nil
}

func (e *Editor) resultOf(op *api.Patch, file *Entry) *api.Patched {
	result := &api.Patched{Size: file.Size, Base: e.version, Holes: file.hasSuspectHoles()}
	if !op.GetNoFingerprint() || file.Size == 0 {
		result.BaseContent = file.fingerprint()
	}
	return result
}

// putPatched links what a patch makes of a new, empty file. What it replaces goes to the trash if the patch says so.
func (e *Editor) putPatched(at place, empty *Entry, op *api.Patch, copied map[int][]extent.Extent) (Effect, error) {
	p, err := e.patched(at, empty, empty, op, copied)
	if err != nil {
		return Effect{}, err
	}
	effect, err := e.insert(at, p.file, Change{Type: Put, Path: at.path, Entry: p.file, Trash: at.entry != nil && op.GetTrash()})
	if err != nil {
		return Effect{}, err
	}
	effect.Patched = e.resultOf(op, p.file)
	effect.Patched.Trashed = effect.Trash
	return effect, nil
}

// patchInPlace patches the file at a place, starting from the metadata of like, which becomes part of the change.
func (e *Editor) patchInPlace(at place, like *Entry, op *api.Patch, copied map[int][]extent.Extent) (Effect, error) {
	former, path := at.entry, at.path
	p, err := e.patched(at, former, like, op, copied)
	if err != nil {
		return Effect{}, err
	}
	file, edits := p.file, p.edits
	if err := checkQuota(at.dirs, file.Totals().minus(former.Totals()), path); err != nil {
		return Effect{}, err
	}
	result := e.resultOf(op, file)
	result.Unseen, err = e.unseen(op, former)
	if err != nil {
		return Effect{}, err
	}
	// An empty file holds nothing that the writer could have missed.
	missed := result.GetUnseen() && former.Size > 0
	result.Trashed = p.lost && (missed || op.GetTrash())
	if missed && !result.GetTrashed() {
		result.Base = op.GetBase()
		result.BaseContent = baseContent(op)
	}
	if op.GetSave() != nil && len(edits) == 0 {
		effect := e.updateWriters(at, like)
		effect.Patched = result
		return effect, nil
	}
	e.noteOverwrite(file, former, edits)
	e.set(at, file)
	like.Size = uint64(len(file.Data)) // See Change.Weight.
	change := Change{Type: Patch, Path: path, Entry: like, Edits: edits, Trash: result.GetTrashed(), Before: former.Totals(), After: file.Totals()}
	change.logWriters(former)
	e.chargeWriters(&change, file)
	return Effect{Change: change, Displaced: former, Patched: result}, nil
}

// noteOverwrite starts a new generation of file, unless the edits that made it from former only went beyond the end.
func (e *Editor) noteOverwrite(file, former *Entry, edits []extent.Edit) {
	if !e.BeforeFormat6 && slices.ContainsFunc(edits, func(edit extent.Edit) bool { return edit.Offset < former.Size }) {
		file.nextGeneration()
	}
}

// PatchToTrash returns the change that puts the file which a patch makes in the trash, as an item that was at path.
// The patch starts from a checkpointed file or, if that is nil, from nothing. The item takes only its content.
func (e *Editor) PatchToTrash(op *api.Patch, path string, start *Entry, copied map[int][]extent.Extent) (Effect, error) {
	file := e.newEntryAt(place{}, Small, op.GetMetadata().GetDefaults())
	if start != nil {
		if err := checkFile(start, op.GetFromFile().GetPath()); err != nil {
			return Effect{}, err
		}
		file.setOwnership(start.rewrittenOwnership())
		file = e.attached(e.updated(start, file))
	}
	if op.GetUnfinished() || FromPart(op, start) {
		file.markAsPart()
	}
	if op.GetDraft() {
		file.setNameless(1)
		file.Changed = 0
	}
	return e.itemFrom(file, op, path, copied)
}

// FromPart reports whether a patch to the trash names its own writer, and starts from a file that has another.
func FromPart(op *api.Patch, start *Entry) bool {
	if op.GetFromFile() == nil || op.GetOwnWriter() == 0 || start == nil {
		return false
	}
	return start.HasOtherWriter(op.GetOwnWriter()) || start.hasSuspectHoles()
}

// itemFrom returns the change that puts what a patch makes of a file, which is not yet shared, in the trash.
func (e *Editor) itemFrom(file *Entry, op *api.Patch, path string, copied map[int][]extent.Extent) (Effect, error) {
	if err := file.setMetadata(op.GetMetadata()); err != nil {
		return Effect{}, err
	}
	edits, err := resolve(op, file.Size, copied)
	if err != nil {
		return Effect{}, err
	}
	change := Change{Type: ToTrash, Trash: true, Path: path, Entry: file, Edits: edits}
	item, err := e.itemOf(&change)
	if err != nil {
		return Effect{}, err
	}
	if err := e.reader().noteHoles(item, edits); err != nil {
		return Effect{}, err
	}
	file.setWriterSet(item.writerSet())
	change.After = item.Totals()
	return Effect{Change: change, Displaced: item}, nil
}

// itemOf returns the file that a change of the type ToTrash makes.
func (e *Editor) itemOf(c *Change) (*Entry, error) {
	file := *c.Entry
	e.work += c.Weight()
	_, err := e.reader().edit(&file, c.Edits)
	return &file, err
}

// IsDraft reports whether an item of the trash is a step on the way to one that a single patch could not make.
func (e *Entry) IsDraft() bool { return e.Changed == 0 && e.Writers() > 0 }

// baseContent returns the fingerprint that a patch was made to, or 0 if it has none that it may use.
func baseContent(op *api.Patch) uint64 {
	if op.GetNoFingerprint() && op.GetBaseContent() != EmptyContent {
		return 0
	}
	return op.GetBaseContent()
}

// unseen reports whether a file may hold changes that the writer of a patch does not know of.
func (e *Editor) unseen(op *api.Patch, file *Entry) (bool, error) {
	if baseContent(op) != 0 {
		return op.GetBaseContent() != file.fingerprint(), nil
	}
	// A patch has no base if a recovery has undone that, and has given its generation out again.
	if left := op.GetSave().GetAsLeft(); left != nil && op.GetBase() != 0 && op.GetSave().GetBorn() == file.Born() {
		return left.GetGeneration() != file.Generation() || left.GetSize() != file.Size, nil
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
		case *api.Edit_Extend:
			if edit.GetOffset() > size {
				size = edit.GetOffset()
				edits = append(edits, extent.Edit{Offset: size})
			}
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
	file := e.updated(at.entry, c.metadataFor(at.entry))
	if _, err := e.reader().edit(file, c.Edits); err != nil {
		return nil, err
	}
	e.noteOverwrite(file, at.entry, c.Edits)
	e.chargeWriters(c, file)
	e.set(at, file)
	return at.entry, nil
}

// Weight returns about how much memory applying c takes, beyond c itself and the path to its entry.
func (c *Change) Weight() int {
	if c.Type != Patch && c.Type != ToTrash {
		return 0
	}
	return patchWeight(c.Entry.Size, c.Edits)
}

// patchWeight counts what a patch copies: a small file whole, and of a large one the nodes that lead to each edit.
func patchWeight(size uint64, edits []extent.Edit) int {
	const perEdit = 2 << 10
	return int(min(size, api.MaxInline)) + perEdit*len(edits)
}

// Spots are the bytes of one file that a patch is going to need the extents of. One past the end means the last.
type Spots struct {
	Path    string
	File    *Entry // If it is set, it is the file, which is not in the tree.
	Offsets []uint64
}

// SpotsOf returns the spots of a patch that has yet to be applied.
func SpotsOf(op *api.Patch) Spots {
	var offsets []uint64
	for _, edit := range op.GetEdits() {
		offset := max(edit.GetOffset(), edit.GetSize())
		if edit.GetAppend() {
			offset = api.MaxFile
		}
		offsets = append(offsets, offset, offset+max(1, lengthOf(edit))-1)
	}
	return Spots{Path: op.GetPath(), Offsets: slices.Compact(offsets)}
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
func (c *Change) Spots() Spots {
	var offsets []uint64
	for _, edit := range c.Edits {
		offsets = append(offsets, edit.Offset)
		if length := extent.Length(edit.Extents); length > 0 {
			offsets = append(offsets, edit.Offset+length-1)
		}
	}
	spots := Spots{Path: c.Path, Offsets: offsets}
	if c.Type == ToTrash {
		spots.File = c.Entry
	}
	return spots
}

// StoredContent returns the extents of the file that has some spots, if any of its content may be in a block. Otherwise they are empty.
func (r Reader) StoredContent(root *Entry, s Spots) (extent.Tree, error) {
	if s.File != nil {
		return r.Content(s.File)
	}
	file, err := r.Lookup(root, s.Path)
	if Absent(err) || err == nil && file.Body == nil && file.extents == nil {
		return extent.Tree{}, nil
	}
	if err != nil {
		return extent.Tree{}, err
	}
	return r.Content(file.Entry)
}

// Touch loads the blocks that an edit at an offset needs. A patch never
// shifts bytes, so the same blocks serve after other patches of the file too.
func (r Reader) Touch(content extent.Tree, offset uint64) error {
	if content.Size == 0 {
		return nil
	}
	offset = min(offset, content.Size-1)
	for _, err := range r.ExtentReader().Range(content, offset, offset+1) {
		return err
	}
	return nil
}

// Lacking returns the files at whose spots src, which must not wait, lacks a block.
func (e *Editor) Lacking(files []Spots, src block.Source) []Spots {
	r := e.reader()
	r.Source = src
	return slices.DeleteFunc(files, func(file Spots) bool {
		content, err := r.StoredContent(e.root, file)
		return err == nil && !slices.ContainsFunc(file.Offsets, func(offset uint64) bool { return r.Touch(content, offset) != nil })
	})
}
