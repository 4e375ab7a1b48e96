//go:build linux

package mount

import (
	"cmp"
	"encoding/binary"
	"sync"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/api"
)

// entryID is api.Entry.Id in a form that can be a key.
type entryID string

// inode is the same on every mount, and stays with a file through moves and rewrites.
func (id entryID) inode() uint64 {
	var first [8]byte
	copy(first[:], id)
	return max(binary.LittleEndian.Uint64(first[:])>>1, 2) // Programs take 0, 1 and negative numbers for special.
}

// sight is an entry as one answer of a server showed it.
type sight struct {
	*api.Entry
	path    string
	version uint64
}

func (s sight) id() entryID { return entryID(s.GetId()) }

func (s sight) ref() *api.Ref { return &api.Ref{Path: s.path, Id: s.GetId(), Version: s.version} }

// compareBytes orders two sights of one file by the age of their bytes. It is 0 only if those are the same.
func (s sight) compareBytes(t sight) int {
	if s.GetKind() == api.Kind_DIRECTORY {
		return 0
	}
	generations := cmp.Compare(int64(s.GetGeneration()), int64(t.GetGeneration())) // See undoneGeneration.
	return cmp.Or(generations, cmp.Compare(s.GetSize(), t.GetSize()))
}

// extends reports whether s has all the bytes of t, an earlier sight of the same file.
func (s sight) extends(t sight) bool {
	return s.GetGeneration() == t.GetGeneration() || t.GetSize() == 0
}

// node is an inode that the kernel holds.
type node struct {
	number uint64
	id     entryID
	kind   uint32 // This is S_IFREG, S_IFDIR or the like.

	promise *promise // It is set, for good, if the node only stands in for a new file.

	// publishing is held while the kernel is told that the node has other bytes now.
	publishing sync.Mutex

	// The rest is under the table's mutex.
	nodeState
	lookups    uint64
	age        age
	metRival   time.Time // See rivalsFor.
	name       kernelName
	parent     uint64 // This is the number of the directory in which it was given that name.
	handles    map[*handle]bool
	body       *storedBody // It serves reads while there is nothing to save.
	unchecked  bool        // The kernel may have pages that the next open must drop: see read.File.Unchecked.
	overshoots [][2]uint64
	fetched    fetches // See cached.go.
	openers    []opener
	bypasses   []*bypass
}

// nodeState is the part of a node that requests take a copy of.
type nodeState struct {
	ref       *api.Ref // This is where the entry was last seen.
	at        sight    // It has the bytes that the node shows, beneath any unsaved writes.
	attrs     attrs
	allowance allowance // That of a directory is for a new file in it.
	file      *openFile // It is set while the node shows a file that this mount is writing.
	gone      error     // It says why the entry is no longer in the tree.
	touched   time.Time // This mount last changed the directory then, and was not told its new times.
	placed    placing   // This is its last change of the directory that did tell them.
	looked    time.Time // A server was last asked about the entry then.

	displacedHere bool // If the entry turns out to be gone, it was this mount that took its name.
	outdated      bool // It has learnt attributes that the kernel may lack, so a lookup is to give another node.
	diverged      bool // The file has changed other than by appends, so its readers stay with what they have.
	paged         bool // The kernel may have pages of it.
	// shifted means that it has moved on to bytes that the kernel did not write through it.
	// Descriptors that are opened from then on bypass the kernel's pages and its idea of the size.
	shifted bool
	// stale means that it has done so since the kernel was last told.
	// Grown and shrunk mean that the kernel's size of it may be too small, or too large.
	stale, grown, shrunk bool
}

// learn takes from a sight of n's entry all but the bytes.
func (n *node) learn(s sight, a attrs) {
	if n.kind == syscall.S_IFDIR && a.isDir() {
		n.foundAt(s)
		// A lease gives old attributes with a new version, so that only breaks a tie.
		if cmp.Or(cmp.Compare(s.GetChanged(), n.at.GetChanged()), cmp.Compare(s.version, n.at.version)) >= 0 {
			n.at, n.attrs = s, a
		}
		return
	}
	if s.version < n.ref.Version {
		return
	}
	if s.path != "" { // A write is not told a new name that the token may not read.
		n.ref = s.ref()
	}
	switch {
	case a.kind() != n.kind:
	case s.compareBytes(n.at) == 0:
		n.at = s
		n.attrs = a
	case s.GetBorn() == n.at.GetBorn():
		a.size = n.attrs.size
		a.mtime = n.attrs.mtime
		n.attrs = a
	}
}

// foundAt moves the Ref on to a sight of n's entry, if that is later.
func (n *node) foundAt(s sight) {
	if s.path != "" && (s.version > n.ref.Version || (s.version == n.ref.Version && s.path != n.ref.Path)) {
		n.ref = s.ref()
	}
}

// shown returns what stat tells of n.
func (n *node) shown() attrs {
	if n.file != nil && n.file.unsaved != nil {
		return n.file.unsaved.over(n.attrs)
	}
	a := n.attrs
	if n.placed.version > n.at.GetChanged() && !n.looked.After(n.placed.answered) {
		a.mtime, a.ctime = n.placed.ns, n.placed.ns
	}
	return a
}

// has reports whether a handle on n passes a test.
func (n *node) has(test func(*handle) bool) bool {
	for h := range n.handles {
		if test(h) {
			return true
		}
	}
	return false
}
