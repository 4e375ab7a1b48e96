//go:build linux

package mount

import (
	"hash/fnv"
	"path"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// place names an entry for good: the one to which path led at version seen.
type place struct {
	path string
	seen uint64
}

func (p place) child(name string) place { return place{api.Join(p.path, name), p.seen} }

// sighting is an entry as one version has it.
type sighting struct {
	place
	attached   uint64 // the version that put it under its name
	above      uint64 // This is the last version that put a directory above it in place, if that is later.
	changed    uint64 // the version that last changed it
	moved      bool   // It was a move that put it under its name.
	saved      attrs
	unfinished bool
	live       bool      // It has a live writer.
	dead       uint64    // This many writers have left it unfinished.
	resumed    uint64    // Those who died before this version are not among them.
	allowed    allowance // Only statChild fills this in.
}

func (f *fileSystem) sighting(path string, info client.Info) sighting {
	return sighting{
		place: place{path, info.Version}, attached: info.GetAttached(), above: info.PathAttached, changed: info.GetChanged(),
		saved: attrsOf(info.Entry, f.owner), allowed: allowanceOf(info), moved: info.GetMovedS() != 0,
		unfinished: info.GetUnfinished(), live: info.GetWriter() != nil, dead: info.GetDeadWriters(), resumed: info.GetResumed(),
	}
}

// state is all that the table knows of a node.
type state struct {
	sighting
	parent  *node // nil for the root, and for what was moved from elsewhere
	name    string
	unsaved *edits // of a file with writes to save; never changed in place
	gone    error  // why it is no longer in the tree
	// body is where a version has the content that saved describes. The entry may have changed since.
	body place
	// heir is where the file has gone on, if the entry was overwritten (heirs.go).
	heir place
	// grave is the file's last path, and the version in which it lost its name. So it is the same for all its nodes.
	grave place
	// vacated is a place whose entry a lookup has found to be removed, while the node was busy (moved.go).
	vacated place
	// buried means that it was removed by a copy over a directory above it, as by a restore. That too can leave an heir.
	buried bool
	// withdrawn means that a close has failed since its last save, so lookups are to show what the tree has.
	withdrawn bool
	// writers counts the handles that are open for writing.
	writers int
	// shared means that the content has changed from elsewhere under this node, so what the kernel has of it is stale.
	shared bool
	// wasWhole means that its readers have had it whole, before it grew. They are not made to wait for a look (tail.go).
	wasWhole bool
	// allowance is the latest known. That of a directory is for a new file in it.
	allowance allowance
}

// pending reports whether it is a new file that no version has yet.
func (s state) pending() bool { return s.seen == 0 }

func (s state) attrs() attrs {
	if s.unsaved != nil {
		return s.unsaved.over(s.saved)
	}
	return s.saved
}

// node is an entry that the kernel holds.
type node struct {
	id, ino uint64

	// Under the table's lock.
	state       state
	lookups     uint64
	children    map[string]*node
	overshoots  overshoots
	tailing     tailing
	known       kernelName
	formerNames map[string]bool       // The kernel may know it by these too, or by its name in a twin directory (moved.go).
	seekers     map[uint32]bool       // The last lookups of it by these threads were by its known name. It is kept only if it has former names.
	refused     bool                  // Its last lookup was refused, so the kernel has dropped its name (recheck.go).
	remembered  time.Time             // Until then, a call that only looks at it needs no server (recheck.go).
	misled      map[uint32]systemCall // These threads have been told to walk their paths again, in these calls (recheck.go).
	bystanders  map[uint64]*bystander // These are by handle.
	shrunk      time.Time             // This is when a child last lost its name, by a removal or a move.

	toldTime atomic.Int64 // This is the modification time that the kernel was last given.
	// findable is its latest mark, for requests that do not hold mu. They may only call its Find.
	findable atomic.Pointer[client.Mark]

	// extended means that a write at a fixed offset has made the file longer since its last save.
	extended atomic.Bool

	split splitAppend
	// These are held, before mu, while a lock or a reader brings the node up to date. A lock may wait for a reader.
	refreshing, following sync.Mutex

	// mu orders the requests that change the node. It is held while they wait for a server.
	mu sync.Mutex
	content
	announcement
}

// inodeNumber names the entry to which path has led since a version. A node keeps its number when it is moved, so the
// version has to cover the directories above: a restored directory has entries with the stamps and paths of the former ones.
func inodeNumber(path string, since uint64) uint64 {
	h := fnv.New64a()
	h.Write(strconv.AppendUint([]byte(path+"\x00"), since, 10))
	return h.Sum64()>>1 | 2
}

// sameEntry reports whether t, found under the same name, is the same entry. Its content may have changed.
func (s state) sameEntry(t sighting) bool {
	if path.Dir(t.path) == "/" && t.above > s.seen {
		return false // The root keeps its node when it is restored, and what is in it keeps its stamps.
	}
	if s.saved.isFile() && t.saved.isFile() {
		return t.attached <= s.seen
	}
	return t.attached == s.attached && s.saved.mayShareContent(t.saved)
}

// sameContent reports whether t, a later sighting of the same entry, has the same bytes.
func (s state) sameContent(t sighting) bool {
	return s.saved.mayShareContent(t.saved) && (!s.saved.isFile() || t.changed <= s.changed)
}

// confirm records a later sighting of n. A file that has changed keeps its old
// content here, and the next lookup tells the two apart.
func (n *node) confirm(s sighting) {
	at := &n.state
	if s.seen < at.seen {
		return
	}
	at.place = s.place
	at.attached = s.attached
	at.above = s.above
	at.moved = s.moved
	at.live = s.live
	at.dead = s.dead
	at.resumed = s.resumed
	if at.saved.isDir() || at.sameContent(s) {
		at.saved = s.saved
		at.unfinished = s.unfinished
		at.body = s.place
	}
	if at.writers > 0 || at.unsaved != nil {
		at.takeAttrs(s.saved) // A save may make a new entry with them.
	}
}

// takeAttrs takes from a later sighting the attributes that say nothing of the content.
func (s *state) takeAttrs(later attrs) {
	s.saved.mode = later.mode
	s.saved.owner = later.owner
	s.saved.xattrs = later.xattrs
}

// is reports whether n can stand for s, found under n's name. If s is the older of the two, n is the better answer anyway.
func (n *node) is(s sighting) bool {
	at := n.state
	if at.pending() || s.seen < max(at.body.seen, at.attached) {
		return true
	}
	return at.sameEntry(s) && at.sameContent(s) && (!at.shared || at.writers > 0)
}

// link makes n the child of dir by that name, in place of any other.
func (n *node) link(dir *node, name string) {
	if n.state.parent != dir || n.state.name != name {
		n.loseName()
	}
	n.state.parent, n.state.name = dir, name
	if n.known != (kernelName{dir, name}) {
		n.seekers = nil
	}
	n.known = kernelName{dir, name}
	if dir.children == nil {
		dir.children = map[string]*node{}
	}
	dir.children[name] = n
}

// unlink keeps lookups from finding n.
func (n *node) unlink() {
	if dir := n.state.parent; dir != nil && dir.children[n.state.name] == n {
		delete(dir.children, n.state.name)
	}
}

// loseName is unlink, for a node that the tree no longer has under its name.
func (n *node) loseName() {
	n.unlink()
	if dir := n.state.parent; dir != nil {
		dir.shrunk = time.Now()
	}
}

// end records that n is no longer in the tree.
func (n *node) end(why error) {
	n.loseName()
	if n.state.gone == nil || why == errUnlinked {
		n.state.gone = why
	}
}
