//go:build linux

package mount

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
)

func TestARemovedFileIsSavedToTheTrashThoughItsLastSaveHasLeftTheHistory(t *testing.T) {
	known.Bug(t)
	r := newForgetfulRig(t)
	m := r.mount(Config{})
	file, n := r.openMarked(m, "f", "first ")
	r.unseenBy(n, func() {})
	r.committed(r.other.Remove(t.Context(), "/f", client.RemoveOptions{Force: true}))
	r.more(file, "second")
	r.fails(file.Close(), syscall.ESTALE)
	r.trashed("/f", "first second")
}

func TestAnUnmarkedFileFollowsAMoveThatHasLeftTheHistory(t *testing.T) {
	known.Bug(t)
	r := newForgetfulRig(t)
	m := r.mount(Config{})
	r.replace("/f", "old")
	file := r.open(m.at("f"), 0, "")
	r.unseenBy(m.fs.nodes.beingWritten()[0], func() { r.moves("/f", "/moved") })
	r.more(file, "new")
	r.ok(file.Close())
	r.comesToHold("/moved", "new")
}

// closeReplacedLongAgo closes a file that was replaced with all its bytes saved, in a version that the history no longer has.
func (r *rig) closeReplacedLongAgo() {
	r.Helper()
	m := r.mount(Config{})
	file, n := r.openMarked(m, "f", "all of it")
	r.unseenBy(n, func() {
		r.committed(r.other.Put(r.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
		m.fs.nodes.locked(func() { n.end(errOverwritten) }) // A look finds that, but the host may stall for longer than this history.
	})
	r.ok(file.Close())
	r.awaitReleases(m)
}

func TestTheCloseOfAReplacedFileSucceedsThoughItsLastSaveHasLeftTheHistory(t *testing.T) {
	r := newForgetfulRig(t)
	r.closeReplacedLongAgo()
	r.comesToHold("/f", "another")
}

func TestAReplacedFileIsWholeInTheTrashThoughItsLastSaveHasLeftTheHistory(t *testing.T) {
	known.Bug(t)
	r := newForgetfulRig(t)
	r.closeReplacedLongAgo()
	if !slices.ContainsFunc(r.wholeInTrash(), func(path string) bool { return strings.HasPrefix(path, "/f.~") }) {
		t.Fatal("the trash has no whole item of it")
	}
}

// A lookup moves the node on to a later version with the same bytes, but not its Writer, whose version is the one that gets pinned.
func TestAReplacedFileIsWholeInTheTrashThoughItsLastLookupHasLeftTheHistory(t *testing.T) {
	r := newForgetfulRig(t)
	m := r.mount(Config{})
	file, n := r.openMarked(m, "f", "all of it")
	r.await("the Writer's version is pinned", func() bool { // The mount's own pin may come too late for this history.
		m.keepTrack()
		n.mu.Lock()
		if r.other.PinFor(t.Context(), m.fs.nodes.stateOf(n).body.seen, time.Hour) != nil {
			n.mu.Unlock()
			return false
		}
		return true
	})
	r.replace("/clock", "tick")
	r.stat(m.at("f"))
	m.fs.nodes.locked(func() { n.end(errOverwritten) })
	n.mu.Unlock()
	r.unseenBy(n, func() {
		r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	})
	r.ok(file.Close())
	r.awaitReleases(m)
	if !slices.ContainsFunc(r.wholeInTrash(), func(path string) bool { return strings.HasPrefix(path, "/f.~") }) {
		t.Fatal("the trash has no whole item of it")
	}
}
