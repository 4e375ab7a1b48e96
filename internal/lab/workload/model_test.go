package workload

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
)

const cadence = 50 * time.Millisecond

// model is a plain, correct tree on a fake clock. It commits in batches and
// answers after random delays, so answers overtake one another as real ones do.
type model struct {
	mu     sync.Mutex
	start  time.Time
	head   *node
	roots  []*node // by version; the next version is being made in head
	names  map[string]uint64
	delays *rand.Rand
}

// node is immutable.
type node struct {
	children          map[string]*node // nil for a file
	data              []byte
	reference         *api.Reference
	below             totals
	attached, changed uint64
}

func newModel() *model {
	root := &node{children: map[string]*node{}}
	return &model{start: time.Now(), head: root, roots: []*node{root, root}, names: map[string]uint64{}, delays: newRand(1, 1)}
}

// arrive takes the lock once the request has travelled, and returns the newest version and a way to answer.
func (m *model) arrive() (version uint64, answer func(after time.Duration)) {
	m.mu.Lock()
	there, back := time.Duration(m.delays.Int64N(int64(cadence))), time.Duration(m.delays.Int64N(int64(cadence)))
	m.mu.Unlock()
	time.Sleep(there)
	m.mu.Lock()
	for len(m.roots) < 2+int(time.Since(m.start)/cadence) {
		m.roots = append(m.roots, m.head)
	}
	return uint64(len(m.roots) - 1), func(after time.Duration) {
		m.mu.Unlock()
		time.Sleep(after + back)
	}
}

func (n *node) entry(name string) *api.Entry {
	e := &api.Entry{Name: name, Kind: api.Kind_FILE, Size: uint64(len(n.data)) + n.reference.GetSize(), Reference: n.reference, Attached: n.attached}
	if n.children != nil {
		e.Kind, e.Size, e.Files, e.Directories = api.Kind_DIRECTORY, n.below.bytes, n.below.files, n.below.directories
	}
	return e
}

func (n *node) find(path string) *node {
	for name := range strings.SplitSeq(path[1:], "/") {
		if n = n.children[name]; n == nil {
			return nil
		}
	}
	return n
}

// with returns a copy of n that has child at the path, or nothing if child is nil. It makes any missing directories.
func (n *node) with(path string, child *node, version uint64) *node {
	name, rest, deeper := strings.Cut(path[1:], "/")
	old := n.children[name]
	if deeper && old == nil {
		child = (&node{children: map[string]*node{}, attached: version}).with("/"+rest, child, version)
	} else if deeper {
		child = old.with("/"+rest, child, version)
	}
	fresh := &node{children: maps.Clone(n.children), below: n.below, attached: n.attached, changed: version}
	if old != nil {
		var less totals
		less.add(old.entry(name))
		fresh.below = totals{n.below.files - less.files, n.below.directories - less.directories, n.below.bytes - less.bytes}
		delete(fresh.children, name)
	}
	if child != nil {
		fresh.children[name] = child
		fresh.below.add(child.entry(name))
	}
	return fresh
}

func (n *node) create(path string, child node, version uint64) (*node, error) {
	if dir := path[:strings.LastIndexByte(path, '/')]; dir != "" && n.find(dir) == nil {
		return nil, api.Code_NOT_FOUND
	} else if n.find(path) != nil {
		return nil, api.Code_EXISTS
	}
	child.attached, child.changed = version, version
	return n.with(path, &child, version), nil
}

func (m *model) apply(root *node, op *api.Op, version uint64) (*node, error) {
	subject := op.GetGuard().GetPath() + op.GetMove().GetFrom() + op.GetCopy().GetFrom() + op.GetRemove().GetPath()
	var n *node
	if subject != "" {
		if n = root.find(subject); n == nil {
			return nil, api.Code_NOT_FOUND
		}
	}
	switch op := op.Op.(type) {
	case *api.Op_Mkdir:
		if root.find(op.Mkdir.Path) == nil {
			return root.with(op.Mkdir.Path, &node{children: map[string]*node{}, attached: version}, version), nil
		}
		if !op.Mkdir.Parents {
			return nil, api.Code_EXISTS
		}
	case *api.Op_Put:
		if op.Put.Replace && root.find(op.Put.Path) != nil {
			root = root.with(op.Put.Path, nil, version)
		}
		return root.create(op.Put.Path, node{data: op.Put.GetData(), reference: op.Put.GetReference()}, version)
	case *api.Op_Move:
		if api.Within(op.Move.To, subject) {
			return nil, api.Code_CYCLE
		}
		return root.with(subject, nil, version).create(op.Move.To, *n, version)
	case *api.Op_Copy:
		return root.create(op.Copy.To, *n, version)
	case *api.Op_Remove:
		if op.Remove.Recursive && !op.Remove.Force && n.changed > op.Remove.Seen {
			return nil, api.Code_CONFLICT
		}
		return root.with(subject, nil, version), nil
	case *api.Op_NameVersion:
		m.names[op.NameVersion.Name] = version
	case *api.Op_ReleaseVersion:
		delete(m.names, op.ReleaseVersion.Name)
	}
	return root, nil
}

func (m *model) Write(_ context.Context, ops ...*api.Op) (_ uint64, err error) {
	version, answer := m.arrive()
	untilCommit := cadence - time.Since(m.start)%cadence
	defer answer(untilCommit)
	root := m.head
	for _, op := range ops {
		if root, err = m.apply(root, op, version+1); err != nil {
			return version + 1, err
		}
	}
	m.head = root
	return version + 1, nil
}

func (m *model) Upload(ctx context.Context, path string, body []byte) (uint64, error) {
	return m.Write(ctx, &api.Op{Op: &api.Op_Put{Put: &api.Put{Path: path, Content: &api.Put_Data{Data: body}}}})
}

// look finds a path at a named version, or else so many versions before the newest.
func (m *model) look(path, name string, behind uint64) (*node, uint64, error) {
	version, answer := m.arrive()
	defer answer(0)
	if version -= min(behind, version-1); name != "" {
		number, _ := strconv.ParseUint(name, 10, 64)
		version = cmp.Or(m.names[name], number)
	}
	if n := m.roots[version].find(path); n != nil {
		return n, version, nil
	}
	return nil, version, api.Code_NOT_FOUND
}

func (m *model) Stat(_ context.Context, path string) (*api.Entry, uint64, error) {
	n, version, err := m.look(path, "", 0)
	if err != nil {
		return nil, version, err
	}
	return n.entry(""), version, nil
}

func (m *model) Read(_ context.Context, path, at string, length int) ([]byte, uint64, error) {
	n, version, err := m.look(path, at, 0)
	if err != nil {
		return nil, version, err
	}
	if n.reference == nil {
		return n.data, version, nil
	}
	object, _ := archive.Index(n.reference.Key)
	data := make([]byte, length)
	_, err = archive.Open(object).ReadAt(data, 0)
	return data, version, err
}

func (m *model) WithUnfinished() Client { return m }

func (m *model) List(_ context.Context, path, at string, recursive bool, each func(*api.Entry)) (uint64, error) {
	n, version, err := m.look(path, at, 0)
	if err == nil {
		n.list("", recursive, each)
	}
	return version, err
}

func (n *node) list(prefix string, recursive bool, each func(*api.Entry)) {
	for _, name := range slices.Sorted(maps.Keys(n.children)) {
		if each(n.children[name].entry(prefix + name)); recursive {
			n.children[name].list(prefix+name+"/", true, each)
		}
	}
}
