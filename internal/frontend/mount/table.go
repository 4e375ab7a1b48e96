//go:build linux

package mount

import (
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// table holds the nodes and handles that the kernel has. See prune.go for its bound.
// Its mutex is never held over a wait. Only locked, node, handle and stateOf take it: other methods need it held.
type table struct {
	mu      sync.Mutex
	last    uint64 // This is the last number given to a node or a handle.
	nodes   map[uint64]*node
	names   map[kernelName]*node
	handles map[uint64]*handle
	aging   []uint64                // These nodes may be pruned, the first first.
	open    map[entryID][]*node     // These have handles.
	files   map[entryID][]*openFile // An id has several if the file was replaced while it was being written.

	// forgotten is when this mount last changed a directory whose node is gone. A new node may be of that one.
	forgotten time.Time

	device   uint64              // This is the mount's number.
	openDirs map[entryID][]*node // A directory's node is here once for each open.

	aliases  map[string]*node       // See shorten.go.
	finds    map[uint32]lastFind    // These are by thread.
	steps    map[uint32]lastStep    // So are these.
	promises map[entryID][]*promise // By directory, these are being committed.

	closing   map[*closing]bool
	unqueued  []*closing // Later writes do not follow these yet.
	gathering *group     // A plain RELEASE joins this one, unless it is nil.
	groups    int        // So many are gathering, or on their way.
}

// kernelName is the one name by which the kernel knows a node. An entry that another client has moved gets a second
// node under its new name. With one for both, Linux would take a rename from the old name to the new for done, and
// would have to move a directory in its own tree, which fails while any other rename is under way.
// A file that is open keeps its node all the same: see rejoin.go.
type kernelName struct {
	dir  entryID
	node uint64 // This is the parent's number if the child is a directory, which can have only one parent.
	name string
}

func nameIn(dir *node, name string, kind uint32) kernelName {
	if kind == syscall.S_IFDIR {
		return kernelName{dir.id, dir.number, name}
	}
	return kernelName{dir: dir.id, name: name}
}

func newTable(root sight, a attrs) *table {
	t := &table{
		last:  fuse.FUSE_ROOT_ID - 1,
		nodes: map[uint64]*node{}, names: map[kernelName]*node{}, handles: map[uint64]*handle{},
		open: map[entryID][]*node{}, files: map[entryID][]*openFile{}, closing: map[*closing]bool{},
		promises: map[entryID][]*promise{}, finds: map[uint32]lastFind{}, aliases: map[string]*node{},
		openDirs: map[entryID][]*node{}, steps: map[uint32]lastStep{},
	}
	t.add(root, a).lookups = 1
	return t
}

func (t *table) locked(change func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	change()
}

func (t *table) node(number uint64) (n *node) {
	t.locked(func() { n = t.nodes[number] })
	return n
}

func (t *table) handle(number uint64) (h *handle) {
	t.locked(func() { h = t.handles[number] })
	return h
}

func (t *table) stateOf(n *node) (s nodeState) {
	t.locked(func() { s = n.nodeState })
	return s
}

func (t *table) add(s sight, a attrs) *node {
	t.last++
	n := &node{number: t.last, id: s.id(), kind: a.kind(), nodeState: nodeState{ref: s.ref(), at: s, attrs: a}}
	n.touched = t.forgotten
	t.nodes[n.number] = n
	return n
}

// child returns the node that the kernel was last given for a name, or nil.
func (t *table) child(dir *node, name string) *node {
	if n := t.names[nameIn(dir, name, syscall.S_IFDIR)]; n != nil {
		return n
	}
	return t.names[nameIn(dir, name, syscall.S_IFREG)]
}

// setName makes n the child of dir by that name, in place of any other.
func (t *table) setName(n, dir *node, name string) {
	t.unname(n)
	t.unname(t.child(dir, name))
	n.name = nameIn(dir, name, n.kind)
	n.parent = dir.number
	t.names[n.name] = n
}

// unname keeps lookups from finding n, which may be nil.
func (t *table) unname(n *node) {
	if n != nil && t.names[n.name] == n {
		delete(t.names, n.name)
	}
}

// end records that n's entry is no longer in the tree.
func (t *table) end(n *node) {
	why := errRemoved
	nodes := append(slices.Clone(t.open[n.id]), n)
	if slices.ContainsFunc(nodes, func(each *node) bool { return each.displacedHere }) {
		why = errUnlinked
	}
	for _, each := range nodes {
		t.unname(each)
		each.gone = why
	}
}

func (t *table) forget(n *node, lookups uint64) {
	n.lookups -= min(lookups, n.lookups)
	if n.lookups > 0 && n.kind == syscall.S_IFDIR {
		clear(t.steps) // The one lookup that is left may be another than a step's.
	}
	if n.lookups > 0 || n.number == fuse.FUSE_ROOT_ID {
		return
	}
	delete(t.nodes, n.number)
	t.forgotten = slices.MaxFunc([]time.Time{t.forgotten, n.touched, n.placed.answered}, time.Time.Compare)
	t.unname(n)
	if n.file != nil && n != n.file.first {
		delete(n.file.nodes, n)
	}
}

func (t *table) addFile(id entryID, file *openFile) {
	if !slices.Contains(file.ids, id) {
		file.ids = append(file.ids, id)
		t.files[id] = append(t.files[id], file)
	}
}

func (t *table) dropFile(file *openFile) {
	for _, id := range file.ids {
		without(t.files, id, file)
	}
}

// without takes a value out of its list in an index.
func without[K, V comparable](index map[K][]V, id K, value V) {
	index[id] = slices.DeleteFunc(index[id], func(v V) bool { return v == value })
	if len(index[id]) == 0 {
		delete(index, id)
	}
}
