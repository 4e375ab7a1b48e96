package namespace_test

import (
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
)

// model is the tree as a plain map from path to item. It has no stamps and no
// totals: guards are judged from a log of what happened where, and totals counted.
type model struct {
	items   map[string]item
	log     []happening
	version uint64
}

type item struct {
	dir   bool
	data  string
	mtime int64
	quota uint64 // of entries
}

type happening struct {
	version  uint64
	path     string
	attached bool
}

func newModel() *model {
	return &model{items: map[string]item{"/": {dir: true}}, log: []happening{{1, "/", true}}, version: 2}
}

func (m *model) clone() *model { return &model{maps.Clone(m.items), slices.Clone(m.log), m.version} }

func (m *model) now() int64 { return int64(m.version) * 1e9 }

// beneath returns the paths below dir, each directory before what is in it.
func (m *model) beneath(dir string) []string {
	paths := slices.DeleteFunc(slices.Collect(maps.Keys(m.items)), func(p string) bool { return p == dir || !api.Within(p, dir) })
	slices.SortFunc(paths, comparePaths)
	return paths
}

func comparePaths(a, b string) int {
	return slices.Compare(strings.Split(a, "/"), strings.Split(b, "/"))
}

// find says whether p exists, and if not, why not.
func (m *model) find(p string) api.Code {
	if _, ok := m.items[p]; ok {
		return api.Code_OK
	}
	if above, ok := m.items[path.Dir(p)]; ok && !above.dir || !ok && m.find(path.Dir(p)) == api.Code_NOT_DIRECTORY {
		return api.Code_NOT_DIRECTORY
	}
	return api.Code_NOT_FOUND
}

// room says whether p could be made.
func (m *model) room(p string) api.Code {
	if code := m.find(p); code != api.Code_NOT_FOUND {
		return code
	}
	return m.find(path.Dir(p))
}

// subtree returns p and all beneath it, by what follows p in their paths.
func (m *model) subtree(p string) map[string]item {
	sub := map[string]item{"": m.items[p]}
	for _, q := range m.beneath(p) {
		sub[strings.TrimPrefix(q, strings.TrimSuffix(p, "/"))] = m.items[q]
	}
	return sub
}

// set makes p hold a subtree, or nothing.
func (m *model) set(p string, sub map[string]item) {
	maps.DeleteFunc(m.items, func(q string, _ item) bool { return api.Within(q, p) })
	for rest, it := range sub {
		m.items[path.Clean(p+rest)] = it
	}
	if parent := m.items[path.Dir(p)]; p != "/" {
		parent.mtime = m.now()
		m.items[path.Dir(p)] = parent
	}
	m.log = append(m.log, happening{m.version, p, true})
}

// write is set for a put or a copy. A file over a file changes no name, and so leaves its directory's time.
func (m *model) write(p string, sub map[string]item) {
	old, exists := m.items[p]
	parent := m.items[path.Dir(p)]
	m.set(p, sub)
	if exists && !old.dir && !sub[""].dir {
		m.items[path.Dir(p)] = parent
	}
}

func (m *model) guard(p string, seen uint64, unchanged bool) api.Code {
	disturbed := slices.ContainsFunc(m.log, func(h happening) bool {
		return h.version > seen && (h.attached && api.Within(p, h.path) || unchanged && api.Within(h.path, p))
	})
	return first(m.find(p), when(seen >= m.version, api.Code_INVALID), when(disturbed, api.Code_CONFLICT))
}

func when(condition bool, code api.Code) api.Code {
	if condition {
		return code
	}
	return api.Code_OK
}

func first(codes ...api.Code) api.Code {
	for _, code := range codes {
		if code != api.Code_OK {
			return code
		}
	}
	return api.Code_OK
}

// do applies op, or says why not.
func (m *model) do(op *api.Op) api.Code {
	next := m.clone()
	code, target := next.try(op)
	for dir := target; code == api.Code_OK && dir != "/"; {
		dir = path.Dir(dir)
		n, quota := len(next.beneath(dir)), next.items[dir].quota
		code = when(quota != 0 && n > int(quota) && n > len(m.beneath(dir)), api.Code_OVER_QUOTA)
	}
	if code == api.Code_OK {
		*m = *next
	}
	return code
}

// try returns where op adds entries, if anywhere. A refusal leaves m spoilt.
func (m *model) try(op *api.Op) (code api.Code, target string) {
	switch op := op.GetOp().(type) {
	case *api.Op_Put:
		return m.put(op.Put), op.Put.GetPath()
	case *api.Op_Patch:
		return m.patch(op.Patch), op.Patch.GetPath()
	case *api.Op_Mkdir:
		return m.mkdir(op.Mkdir.GetPath(), op.Mkdir.GetParents()), op.Mkdir.GetPath()
	case *api.Op_Move:
		return m.move(op.Move), op.Move.GetTo()
	case *api.Op_Copy:
		return m.copy(op.Copy, m), op.Copy.GetTo()
	case *api.Op_Remove:
		return m.remove(op.Remove), "/"
	case *api.Op_Update:
		return m.update(op.Update), "/"
	}
	return m.guard(op.GetGuard().GetPath(), op.GetGuard().GetSeen(), op.GetGuard().GetUnchanged()), "/"
}

func (m *model) put(op *api.Put) api.Code {
	old, exists := m.items[op.GetPath()]
	code := first(m.room(op.GetPath()), when(exists && !op.GetReplace(), api.Code_EXISTS), when(old.dir, api.Code_IS_DIRECTORY))
	m.write(op.GetPath(), map[string]item{"": {data: string(op.GetData()), mtime: m.now()}})
	return code
}

func (m *model) patch(op *api.Patch) api.Code {
	p := op.GetPath()
	it, exists := m.items[p]
	code := first(m.room(p), when(!exists && !op.GetCreate(), api.Code_NOT_FOUND), when(it.dir, api.Code_IS_DIRECTORY))
	if !exists {
		it.mtime = m.now()
		m.set(p, map[string]item{"": it})
	}
	resized := func(data string, size uint64) string { return (data + string(make([]byte, size)))[:size] }
	for _, edit := range op.GetEdits() {
		offset, data := edit.GetOffset(), string(edit.GetData())
		if edit.GetAppend() {
			offset = uint64(len(it.data))
		}
		if data == "" {
			it.data = resized(it.data, edit.GetSize())
		} else {
			it.data = resized(it.data, offset) + data + it.data[min(len(it.data), int(offset)+len(data)):]
		}
		it.mtime = m.now()
	}
	m.items[p] = it
	m.log = append(m.log, happening{m.version, p, false})
	return code
}

func (m *model) mkdir(p string, parents bool) api.Code {
	if old, exists := m.items[p]; exists {
		return when(!parents || !old.dir, api.Code_EXISTS)
	}
	if parents && m.room(p) == api.Code_NOT_FOUND {
		_ = m.mkdir(path.Dir(p), true)
	}
	code := m.room(p)
	m.set(p, map[string]item{"": {dir: true, mtime: m.now()}})
	return code
}

func (m *model) move(op *api.Move) api.Code {
	from, to := op.GetFrom(), op.GetTo()
	code := first(when(from == "/" || to == "/", api.Code_INVALID), m.find(from))
	if code != api.Code_OK || from == to {
		return first(code, when(!op.GetReplace(), api.Code_EXISTS))
	}
	moved := m.subtree(from)
	code = first(when(moved[""].dir && api.Within(to, from), api.Code_CYCLE), m.room(to))
	if old, exists := m.items[to]; exists {
		code = first(code, when(!op.GetReplace(), api.Code_EXISTS), when(old.dir && !moved[""].dir, api.Code_IS_DIRECTORY),
			when(!old.dir && moved[""].dir, api.Code_NOT_DIRECTORY), when(len(m.beneath(to)) > 0, api.Code_NOT_EMPTY))
	}
	if top, quota := moved[""], m.items[to].quota; quota != 0 {
		code = first(code, when(len(moved)-1 > int(quota), api.Code_OVER_QUOTA))
		if top.quota == 0 || quota < top.quota {
			top.quota = quota
		}
		moved[""] = top
	}
	m.set(from, nil)
	m.set(to, moved)
	return code
}

func (m *model) copy(op *api.Copy, source *model) api.Code {
	to, copied := op.GetTo(), source.subtree(op.GetFrom())
	code := first(source.find(op.GetFrom()), m.room(to))
	if _, exists := m.items[to]; exists {
		code = first(code, when(!op.GetReplace(), api.Code_EXISTS), when(to == "/" && !copied[""].dir, api.Code_IS_DIRECTORY))
		if op.GetSeen() != 0 {
			code = first(code, m.guard(to, op.GetSeen(), true))
		} else {
			code = first(code, when(!op.GetForce() && len(m.beneath(to)) > 0, api.Code_NOT_EMPTY))
		}
	}
	if top, quota := copied[""], m.items[to].quota; top.dir && m.items[to].dir {
		n := len(copied) - 1
		code = first(code, when(quota != 0 && n > int(quota) && n > len(m.beneath(to)), api.Code_OVER_QUOTA))
		top.quota = quota
		copied[""] = top
	}
	m.write(to, copied)
	return code
}

func (m *model) remove(op *api.Remove) api.Code {
	p := op.GetPath()
	code := first(when(p == "/" || op.GetRecursive() && op.GetSeen() == 0 && !op.GetForce(), api.Code_INVALID),
		m.find(p), when(!op.GetRecursive() && len(m.beneath(p)) > 0, api.Code_NOT_EMPTY))
	if op.GetSeen() != 0 {
		code = first(code, m.guard(p, op.GetSeen(), true))
	}
	m.set(p, nil)
	return code
}

func (m *model) update(op *api.Update) api.Code {
	it := m.items[op.GetPath()]
	code := first(m.find(op.GetPath()), when(op.GetQuota() != nil && !it.dir, api.Code_NOT_DIRECTORY))
	if op.GetQuota() != nil {
		it.quota = op.GetQuota().GetEntries()
	} else {
		it.mtime = op.GetMetadata().GetMtimeNs()
	}
	m.items[op.GetPath()] = it
	m.log = append(m.log, happening{m.version, op.GetPath(), false})
	return code
}
