package history

import (
	gopath "path"

	"github.com/coppicefs/coppice/api"
)

const ok = api.Code_OK

// state is the model: a tree, and what is remembered beside it. It is immutable.
type state struct {
	root  *node
	notes *note
}

func emptyState() state {
	return state{root: node{Entry: Entry{Kind: api.Kind_DIRECTORY}}.sealed()}
}

// subject is what a note is about: a version's name, an item of the trash, or the whole tree at a version.
type subject struct {
	name, trashed string
	version       uint64
}

// note is a list, newest first. A nil node means that the subject is gone.
type note struct {
	subject
	node  *node
	older *note
	hash  uint64 // of the whole list, in whatever order
}

func (s state) noting(about subject, n *node) state {
	sum := [2]uint64{hashOf(about)}
	if n != nil {
		sum[1] = n.hash
	}
	s.notes = &note{about, n, s.notes, s.notesHash() + hashOf(sum)}
	return s
}

func (s state) hash() uint64 { return s.root.hash + s.notesHash() }

func (s state) notesHash() uint64 {
	if s.notes == nil {
		return 0
	}
	return s.notes.hash
}

func (s state) recall(about subject) *node {
	for n := s.notes; n != nil; n = n.older {
		if n.subject == about {
			return n.node
		}
	}
	return nil
}

// edit is one write being applied to the model. If it is refused, the edit is dropped.
type edit struct {
	state
	version uint64             // 0 for a model that knows no versions, and whose guards all pass
	trash   map[string]subject // by id, the items that the history speaks of
	events  []Event
}

func (e *edit) apply(ops []*api.Op) api.Code {
	for _, op := range ops {
		if code := e.do(op); code != ok {
			return code
		}
	}
	return ok
}

func (e *edit) do(op *api.Op) api.Code {
	switch op := op.GetOp().(type) {
	case *api.Op_Mkdir:
		return e.mkdir(op.Mkdir.GetPath(), op.Mkdir.GetParents())
	case *api.Op_Put:
		return e.put(op.Put)
	case *api.Op_Patch:
		return e.patch(op.Patch)
	case *api.Op_Move:
		return e.move(op.Move)
	case *api.Op_Copy:
		return e.copy(op.Copy)
	case *api.Op_Remove:
		return e.remove(op.Remove)
	case *api.Op_Update:
		return e.update(op.Update)
	case *api.Op_Guard:
		return e.guard(op.Guard.GetPath(), op.Guard.GetSeen(), op.Guard.GetUnchanged())
	case *api.Op_RestoreTrash:
		return e.restore(op.RestoreTrash)
	case *api.Op_EmptyTrash:
		_, code := e.take(e.trash[op.EmptyTrash.GetId()])
		return code
	case *api.Op_NameVersion:
		return e.name(op.NameVersion)
	case *api.Op_ReleaseVersion:
		_, code := e.take(subject{name: op.ReleaseVersion.GetName()})
		return code
	}
	return ok // a lease, which outlasts the run
}

func refuse(when bool, code api.Code) api.Code {
	if when {
		return code
	}
	return ok
}

// occupant returns what is at a path, or nil, provided that its parent is a directory.
func (e *edit) occupant(path string) (*node, api.Code) {
	if _, code := e.root.find(gopath.Dir(path)); code != ok {
		return nil, code
	}
	n, code := e.root.find(path)
	return n, refuse(code == api.Code_NOT_DIRECTORY, code)
}

// place puts n, or nothing, at the event's path, and takes away the source of a move.
func (e *edit) place(event Event, n *node, trash bool) api.Code {
	before, code := e.root.trail(event.Path)
	if trash && code == ok {
		e.discard(event.Path, before[len(before)-1])
	}
	if n != nil && event.Type != api.Event_UPDATE && event.Type != api.Event_PATCH {
		n = new(*n)
		n.Attached, n.Changed = e.version, e.version
	}
	e.root = e.root.with(event.Path[1:], n, e.version)
	if event.Type == api.Event_MOVE {
		e.root = e.root.with(event.From[1:], nil, e.version)
	}
	event.Version = e.version
	e.events = append(e.events, event)

	after, _ := e.root.trail(gopath.Dir(event.Path))
	for i, dir := range after {
		if count := dir.Files + dir.Dirs; dir.quota != 0 && count > dir.quota && count > before[i].Files+before[i].Dirs {
			return api.Code_OVER_QUOTA
		}
	}
	return ok
}

// discard notes an item of the trash, unless nobody ever looked at it.
func (e *edit) discard(path string, n *node) {
	item := subject{trashed: path, version: e.version}
	for _, listed := range e.trash {
		if listed == item {
			e.state = e.noting(item, n)
			return
		}
	}
}

func (e *edit) take(about subject) (*node, api.Code) {
	n := e.recall(about)
	e.state = e.noting(about, nil)
	return n, refuse(n == nil, api.Code_NOT_FOUND)
}

func (e *edit) name(op *api.NameVersion) api.Code {
	name := subject{name: op.GetName()}
	if e.recall(name) != nil {
		return api.Code_EXISTS
	}
	e.state = e.noting(name, &node{hash: 1})
	if op.GetPath() == "" {
		return ok
	}
	dir, code := e.root.find(op.GetPath())
	if code != ok {
		return code
	}
	return refuse(dir.Kind != api.Kind_DIRECTORY, api.Code_NOT_DIRECTORY)
}

// guard looks at every entry that the caller is supposed to have seen, and trusts no summary.
func (e *edit) guard(path string, seen uint64, unchanged bool) api.Code {
	trail, code := e.root.trail(path)
	if code != ok {
		return code
	}
	for _, n := range trail {
		if n.Attached > seen {
			return api.Code_CONFLICT
		}
	}
	if n := trail[len(trail)-1]; unchanged {
		for _, entry := range n.list([]Entry{n.Entry}, "", true) {
			if entry.Changed > seen {
				return api.Code_CONFLICT
			}
		}
	}
	return ok
}
