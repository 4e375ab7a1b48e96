//go:build linux

package mount

// Linux keeps the flock of a directory with its inode, and does not tell the mount. So a directory that is locked must
// keep its node when another client moves it, or one above it. The kernel then moves it in its own tree.
// Other directories get a second node, for the reasons that kernelName gives.

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// lockedNode returns the node through which a directory is locked, or nil. It costs nothing unless that is open.
func (t *table) lockedNode(id entryID) *node {
	open := t.openDirs[id]
	if len(open) == 0 {
		return nil
	}
	locks, _ := os.ReadFile("/proc/locks") // Without it, no lock is known.
	inode := fmt.Sprintf(" %02x:%02x:%d ", unix.Major(t.device), unix.Minor(t.device), id.inode())
	if !strings.Contains(string(locks), inode) {
		return nil
	}
	return open[0]
}

// nodeFor returns the node for an entry that has none under its name in a directory.
func (t *table) nodeFor(dir *node, s sight, a attrs) *node {
	n := t.lockedNode(s.id())
	if n == nil || slices.Contains(t.directoriesFrom(dir), n) { // The kernel would refuse to close a circle.
		return t.add(s, a)
	}
	n.learn(s, a)
	return n
}

// openDir counts an open of a directory. It reports false if that is locked through another node.
// The kernel answers ESTALE by walking the path again, and is then given that other node.
func (t *table) openDir(n *node) bool {
	if !slices.Contains(t.openDirs[n.id], n) && t.lockedNode(n.id) != nil {
		t.unname(n)
		return false
	}
	t.openDirs[n.id] = append(t.openDirs[n.id], n)
	return true
}

func (t *table) closeDir(n *node) {
	open := t.openDirs[n.id]
	i := slices.Index(open, n)
	t.openDirs[n.id] = slices.Delete(open, i, i+1)
	if len(open) == 1 {
		delete(t.openDirs, n.id)
	}
}
