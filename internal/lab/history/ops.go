package history

import (
	"cmp"
	"hash/crc32"
	gopath "path"
	"strings"

	"github.com/coppicefs/coppice/api"
)

func (e *edit) mkdir(path string, parents bool) api.Code {
	if _, code := e.root.find(gopath.Dir(path)); parents && code == api.Code_NOT_FOUND {
		if code := e.mkdir(gopath.Dir(path), true); code != ok {
			return code
		}
	}
	old, code := e.occupant(path)
	switch {
	case code != ok:
		return code
	case old != nil:
		return refuse(!parents || !old.isDir(), api.Code_EXISTS)
	}
	return e.place(Event{Type: api.Event_PUT, Path: path}, &node{Entry: Entry{Kind: api.Kind_DIRECTORY, Mode: 0o755}}, false)
}

func (e *edit) put(op *api.Put) api.Code {
	old, code := e.occupant(op.GetPath())
	if old != nil {
		code = cmp.Or(refuse(!op.GetReplace(), api.Code_EXISTS), refuse(old.isDir(), api.Code_IS_DIRECTORY))
	}
	if code != ok {
		return code
	}
	file := Entry{Kind: api.Kind_FILE, Mode: 0o644, Size: uint64(len(op.GetData())), Tag: op.GetMetadata().GetMtimeNs()}
	for _, chunk := range op.GetUpload().GetChunks() {
		file.Size += chunk.GetSize()
	}
	if target := op.GetTarget(); target != "" {
		file.Kind, file.Mode, file.Size = api.Kind_SYMLINK, 0o777, uint64(len(target))
	}
	if old != nil && old.Kind == api.Kind_FILE && file.Kind == api.Kind_FILE {
		file.Mode = old.Mode
	}
	return e.place(Event{Type: api.Event_PUT, Path: op.GetPath()}, &node{Entry: file}, !op.GetSkipTrash())
}

// patch knows nothing of the trash, so the patch must have a base that is never stale. It must also give a tag.
func (e *edit) patch(op *api.Patch) api.Code {
	old, code := e.occupant(op.GetPath())
	event := Event{Type: api.Event_PATCH, Path: op.GetPath()}
	switch {
	case code != ok:
		return code
	case old == nil && !op.GetCreate():
		return api.Code_NOT_FOUND
	case old == nil:
		old = &node{Entry: Entry{Kind: api.Kind_FILE, Mode: 0o644}}
		event.Type = api.Event_PUT
	case old.isDir():
		return api.Code_IS_DIRECTORY
	case old.Kind == api.Kind_SYMLINK:
		return api.Code_INVALID
	}
	n := *old
	n.Changed = e.version
	n.Tag = op.GetMetadata().GetMtimeNs()
	if !IsPatched(old.Tag) {
		n.patched = Body(old.Tag, int(old.Size))
	}
	for _, edit := range op.GetEdits() {
		n.patched = edited(n.patched, edit, n.Tag)
	}
	n.Size = uint64(len(n.patched))
	n.sum = crc32.ChecksumIEEE(n.patched)
	return e.place(event, &n, false)
}

// edited returns a copy of a file after one edit of a patch. A chunk holds the Body of the patch's tag.
func edited(file []byte, edit *api.Edit, tag int64) []byte {
	offset, data := int(edit.GetOffset()), edit.GetData()
	if edit.GetAppend() {
		offset = len(file)
	}
	end := len(file)
	switch content := edit.GetContent().(type) {
	case *api.Edit_Size:
		offset = int(content.Size)
		end = offset
	case *api.Edit_Hole:
		data = make([]byte, content.Hole)
	case *api.Edit_Chunk:
		data = Body(tag, int(content.Chunk.GetChunk().GetSize()))[content.Chunk.GetOffset():]
	}
	after := make([]byte, max(end, offset+len(data)))
	copy(after, file)
	copy(after[offset:], data)
	return after
}

func (e *edit) move(op *api.Move) api.Code {
	from, to := op.GetFrom(), op.GetTo()
	n, code := e.root.find(from)
	switch {
	case code != ok || from == to && op.GetReplace():
		return code
	case n.isDir() && strings.HasPrefix(to, from+"/"):
		return api.Code_CYCLE
	}
	old, code := e.occupant(to)
	if old != nil {
		code = cmp.Or(refuse(!op.GetReplace(), api.Code_EXISTS),
			refuse(old.isDir() && !n.isDir(), api.Code_IS_DIRECTORY),
			refuse(n.isDir() && !old.isDir(), api.Code_NOT_DIRECTORY),
			refuse(len(old.children) > 0, api.Code_NOT_EMPTY))
	}
	if code != ok {
		return code
	}
	if old != nil && old.quota != 0 {
		if n.Files+n.Dirs > old.quota {
			return api.Code_OVER_QUOTA
		}
		n = new(*n)
		n.quota = min(old.quota, cmp.Or(n.quota, old.quota))
	}
	return e.place(Event{Type: api.Event_MOVE, Path: to, From: from}, n, !op.GetSkipTrash())
}

func (e *edit) copy(op *api.Copy) api.Code {
	root, event := e.root, Event{Type: api.Event_COPY, Path: op.GetTo(), From: op.GetFrom()}
	if version := op.GetAt().GetNumber(); version != 0 {
		root, event = e.recall(subject{version: version}), Event{Type: api.Event_PUT, Path: op.GetTo()}
	}
	if root == nil {
		return api.Code_INVALID
	}
	n, code := root.find(op.GetFrom())
	if code != ok {
		return code
	}
	old, _ := e.root.find(op.GetTo())
	if old != nil && old.Kind == api.Kind_FILE && n.Kind == api.Kind_FILE && op.GetFrom() != op.GetTo() {
		n = new(*n)
		n.Mode = keptMode(old.Mode, n.Mode)
	}
	return e.copyTo(op, event, n)
}

// keptMode returns the mode of a file after another has been copied over it.
func keptMode(old, source uint32) uint32 {
	if source&0o040 == 0 {
		old &^= 0o070
	}
	if source&0o004 == 0 {
		old &^= 0o007
	}
	return old
}

func (e *edit) restore(op *api.RestoreTrash) api.Code {
	item := e.trash[op.GetId()]
	n, code := e.take(item)
	if code != ok {
		return code
	}
	return e.copyTo(&api.Copy{}, Event{Type: api.Event_PUT, Path: cmp.Or(op.GetTo(), item.trashed)}, n)
}

func (e *edit) copyTo(op *api.Copy, event Event, n *node) api.Code {
	old, code := e.occupant(event.Path)
	switch {
	case old == nil:
	case !op.GetReplace():
		code = api.Code_EXISTS
	case op.GetSeen() != 0:
		code = e.guard(event.Path, op.GetSeen(), true)
	case !op.GetForce() && len(old.children) > 0:
		code = api.Code_NOT_EMPTY
	}
	if code != ok {
		return code
	}
	if old != nil && old.isDir() && n.isDir() {
		if old.quota != 0 && n.Files+n.Dirs > max(old.quota, old.Files+old.Dirs) {
			return api.Code_OVER_QUOTA
		}
		n = new(*n)
		n.quota = old.quota
	}
	return e.place(event, n, true)
}

func (e *edit) remove(op *api.Remove) api.Code {
	n, code := e.root.find(op.GetPath())
	if code != ok {
		return code
	}
	code = cmp.Or(refuse(op.GetOnly() == api.Kind_DIRECTORY && !n.isDir(), api.Code_NOT_DIRECTORY),
		refuse(op.GetOnly() == api.Kind_FILE && n.isDir(), api.Code_IS_DIRECTORY),
		refuse(!op.GetRecursive() && len(n.children) > 0, api.Code_NOT_EMPTY))
	if code == ok && op.GetSeen() != 0 {
		code = e.guard(op.GetPath(), op.GetSeen(), true)
	}
	if code != ok {
		return code
	}
	return e.place(Event{Type: api.Event_REMOVE, Path: op.GetPath()}, nil, op.GetRecursive() || !op.GetSkipTrash())
}

func (e *edit) update(op *api.Update) api.Code {
	old, code := e.root.find(op.GetPath())
	if code != ok {
		return code
	}
	n := *old
	n.Changed = e.version
	if m := op.GetMetadata(); m != nil && m.Mode != nil {
		n.Mode = m.GetMode()
	}
	if text, set := op.GetMetadata().GetAttrs()[NoteAttr]; set {
		n.Note = string(text)
	}
	if op.GetQuota() != nil {
		n.quota = op.GetQuota().GetEntries()
	}
	return e.place(Event{Type: api.Event_UPDATE, Path: op.GetPath()}, &n, false)
}
