package namespace

import (
	"cmp"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
)

// Check refuses a tree operation that no tree could accept.
func Check(op *api.Op) error {
	switch op := op.GetOp().(type) {
	case *api.Op_Put:
		return cmp.Or(api.CheckPath(op.Put.GetPath()), checkMetadata(op.Put.GetMetadata()), checkContent(op.Put))
	case *api.Op_Patch:
		return checkPatch(op.Patch)
	case *api.Op_Mkdir:
		return cmp.Or(api.CheckPath(op.Mkdir.GetPath()), checkMetadata(op.Mkdir.GetMetadata()))
	case *api.Op_Move:
		return cmp.Or(checkBelowRoot(op.Move.GetFrom()), checkBelowRoot(op.Move.GetTo()))
	case *api.Op_Copy:
		return cmp.Or(api.CheckPath(op.Copy.GetFrom()), api.CheckPath(op.Copy.GetTo()), checkAt(op.Copy.GetAt()),
			checkMetadata(&api.Metadata{Defaults: op.Copy.GetAsPut()}), checkDraft(op.Copy))
	case *api.Op_Remove:
		r := op.Remove
		only := r.GetOnly()
		return cmp.Or(checkBelowRoot(r.GetPath()),
			require(only == 0 || only == api.Kind_FILE || only == api.Kind_DIRECTORY, r.GetPath(), "a delete can be limited only to files or to directories"),
			require(!r.GetRecursive() || r.GetSeen() != 0 || r.GetForce(), r.GetPath(), "a recursive delete needs the version seen, or force"))
	case *api.Op_Update:
		return cmp.Or(api.CheckPath(op.Update.GetPath()), checkMetadata(op.Update.GetMetadata()))
	case *api.Op_Finish:
		return api.CheckPath(op.Finish.GetPath())
	case *api.Op_Task:
		path, step := op.Task.GetPath(), op.Task.GetStep()
		return cmp.Or(api.CheckPath(path), require(op.Task.GetName() != 0, path, "a task needs a name"),
			require(step >= 0 && step <= api.Task_FORGET, path, "the task's step is from a newer client"))
	case *api.Op_Guard:
		path, id := op.Guard.GetPath(), op.Guard.GetId()
		return cmp.Or(api.CheckPath(path),
			require(op.Guard.GetSeen() != 0 || len(id) != 0 || len(op.Guard.GetOwners()) != 0, path, "a guard needs the version seen, or an id"),
			require(len(id) == 0 || len(id) == api.IDSize, path, "an id has 16 bytes"))
	}
	return require(false, "", "the operation is empty, or from a newer client")
}

func require(ok bool, path, otherwise string) error {
	if ok {
		return nil
	}
	return &api.Error{Code: api.Code_INVALID, Path: path, Detail: otherwise}
}

func checkBelowRoot(path string) error {
	return cmp.Or(api.CheckPath(path), require(path != "/", path, "the root cannot be moved, replaced or deleted"))
}

func checkAt(at *api.At) error {
	return require(len(at.GetName()) <= api.MaxName, "", "a version's name cannot be over 255 bytes")
}

func checkMetadata(m *api.Metadata) error {
	mode := max(m.GetMode(), m.GetDefaults().GetMode())
	return cmp.Or(require(mode <= 0o7777, "", "the mode has bits beyond 07777"), checkAttrs(m.GetAttrs()))
}

func checkAttrs(attrs map[string][]byte) error {
	size := 0
	for name, value := range attrs {
		if name == "" {
			return require(false, "", "an attribute needs a name")
		}
		if (name == api.UIDAttr || name == api.GIDAttr) && len(value) <= len("4294967295") {
			continue // An entry may inherit these unasked, so they take none of the room.
		}
		size += len(name) + len(value)
	}
	return require(size <= api.MaxAttrs, "", "an entry's attributes cannot be over 4 KiB")
}

func checkContent(op *api.Put) error {
	path := op.GetPath()
	switch content := op.GetContent().(type) {
	case *api.Put_Data:
		return require(len(content.Data) <= api.MaxInline, path, "a body over 64 KiB must be uploaded")
	case *api.Put_Upload:
		return cmp.Or(require(len(content.Upload.GetChunks()) <= api.MaxChunks, path, "too many chunks"),
			CheckChunks(content.Upload.GetChunks()))
	case *api.Put_Reference:
		r := content.Reference
		return require(r.GetBucket() != "" && r.GetKey() != "" && r.GetSize() <= api.MaxFile &&
			len(r.GetBucket())+len(r.GetKey())+len(r.GetEtag())+len(r.GetVersionId())+len(r.GetRegion()) <= api.MaxTarget,
			path, "a reference needs a bucket and a key, of up to 4 KiB, and a possible size")
	case *api.Put_Target:
		return require(content.Target != "" && len(content.Target) <= api.MaxTarget && !strings.Contains(content.Target, "\x00"),
			path, "a symlink's target is 1 to 4096 bytes, without NUL")
	}
	return nil
}

// CheckChunks refuses chunks that could not be in the store.
func CheckChunks(chunks []*api.Chunk) error {
	for _, c := range chunks {
		if len(c.GetSha256()) != len(block.Hash{}) || c.GetSize() == 0 || c.GetSize() > api.MaxChunk-api.IndexSize(api.MaxChunk) {
			return require(false, "", "a chunk needs a SHA-256, and a size from 1 byte to 256 MiB with its index")
		}
		if api.IndexSize(c.GetSize()) > 0 && len(c.GetIndexSha256()) != len(block.Hash{}) {
			return require(false, "", "a chunk of over 64 KiB needs the SHA-256 of its index")
		}
	}
	return nil
}

func checkPatch(op *api.Patch) error {
	if err := cmp.Or(api.CheckPath(op.GetPath()), checkMetadata(op.GetMetadata())); err != nil {
		return err
	}
	if op.GetToTrash() && op.GetPath() == "/" {
		return require(false, "/", "a file in the trash cannot have the root's path")
	}
	if err := cmp.Or(checkStart(op), checkSave(op)); err != nil {
		return err
	}
	for _, edit := range op.GetEdits() {
		if err := checkEdit(edit); err != nil {
			return err
		}
	}
	return nil
}

func checkSave(op *api.Patch) error {
	save, path := op.GetSave(), op.GetPath()
	if save == nil {
		return nil
	}
	if start := save.GetStart(); start != nil {
		err := cmp.Or(api.CheckPath(start.GetPath()), require(start.GetVersion() != 0, path, "a start needs a version"))
		if err != nil {
			return err
		}
	}
	stage := save.GetStage()
	return cmp.Or(
		require(save.GetWriter() != 0 && save.GetNumber() != 0, path, "a save needs a writer and a number"),
		require(stage >= 0 && stage <= api.Save_FINISHED, path, "the save's stage is from a newer client"),
		require(!op.GetToTrash(), path, "a patch to the trash cannot be a save"),
		require(op.GetCreate() || !save.GetExclusive(), path, "only a save that creates can be exclusive"),
		require(stage != api.Save_FINISHED || !op.Appends(), path, "a save that finishes cannot append"),
	)
}

func checkStart(op *api.Patch) error {
	switch {
	case !op.GetToTrash():
		return require(op.GetStart() == nil && !op.GetDraft(), op.GetPath(), "only a patch to the trash can have a start, or make a draft")
	case op.GetStart() == nil:
		return nil
	case op.CopiesRanges():
		return require(false, op.GetPath(), "a patch that has a start cannot copy ranges")
	case op.GetFromFile() != nil:
		return cmp.Or(api.CheckPath(op.GetFromFile().GetPath()), require(op.GetFromFile().GetVersion() != 0, op.GetPath(), "a start needs a version"))
	}
	return api.CheckName(op.GetFromDraft())
}

func checkEdit(edit *api.Edit) error {
	if max(edit.GetOffset(), edit.GetHole(), edit.GetSize(), edit.GetFile().GetOffset(), edit.GetFile().GetLength()) > api.MaxFile {
		return api.Errorf(api.Code_INVALID, "", "a file cannot be over %d bytes", api.MaxFile)
	}
	switch content := edit.GetContent().(type) {
	case *api.Edit_Data:
		return require(len(content.Data) <= api.MaxInline, "", "an edit of over 64 KiB must be uploaded")
	case *api.Edit_Chunk:
		r := content.Chunk
		size := r.GetChunk().GetSize()
		return cmp.Or(CheckChunks([]*api.Chunk{r.GetChunk()}),
			require(r.GetOffset() < size && r.GetLength() <= size-r.GetOffset(), "", "a range must lie within its chunk"))
	case *api.Edit_File:
		return cmp.Or(api.CheckPath(content.File.GetPath()), checkAt(content.File.GetAt()),
			require(content.File.GetLength() > 0, "", "a range of a file needs a length"))
	case *api.Edit_Extend:
		return require(content.Extend && !edit.GetAppend(), "", "an edit that extends a file needs an offset")
	case *api.Edit_Hole, *api.Edit_Size:
		return nil
	}
	return require(false, "", "an edit is empty, or from a newer client")
}
