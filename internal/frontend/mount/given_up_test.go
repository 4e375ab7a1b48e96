//go:build linux

package mount

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// attemptAtAClosedFile makes one attempt of a thread to open /f. After its lookup another client removes the file, and its writer closes it.
func (r *rig) attemptAtAClosedFile(m mounted, thread uint32) error {
	r.replace("/f", "saved")
	file := r.open(m.at("f"), os.O_APPEND, "unsaved")
	out, _ := m.lookup(thread, fuse.FUSE_ROOT_ID, "f")
	r.committed(r.other.Remove(r.Context(), "/f", client.RemoveOptions{}))
	r.fails(file.Close(), syscall.ESTALE)
	return r.recheckOnceReleased(m, out.NodeId, thread)
}

func (r *rig) recheckOnceReleased(m mounted, id uint64, thread uint32) error {
	n := m.fs.nodes.get(id)
	r.await("the file is released", func() bool {
		n.mu.Lock()
		defer n.mu.Unlock()
		return n.handles == 0
	})
	return m.fs.recheck(n, thread, false)
}

// attemptAtAReplacedFile makes one attempt of a thread to open /f, which another client replaces after its lookup.
func (r *rig) attemptAtAReplacedFile(m mounted, thread uint32) error {
	r.replace("/f", "old")
	out, _ := m.lookup(thread, fuse.FUSE_ROOT_ID, "f")
	r.replace("/f", "newer")
	return m.fs.recheck(m.fs.nodes.get(out.NodeId), thread, false)
}

func TestWithACacheAnOpenThatMetAClosedFileIsNotRefusedAgain(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{Cache: time.Hour})
	thread := r.waitingThread(m, "/f")
	r.fails(r.attemptAtAClosedFile(m, thread), syscall.ESTALE)
	r.ok(r.attemptAtAReplacedFile(m, thread))
}

func TestWithACacheTheOpenAfterOneThatFailedIsChecked(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{Cache: time.Hour})
	thread := r.waitingThread(m, "/f")
	r.fails(r.attemptAtAReplacedFile(m, thread), syscall.ESTALE)
	_ = r.attemptAtAClosedFile(m, thread) // The call ends here, either way.
	r.fails(r.attemptAtAReplacedFile(m, thread), syscall.ESTALE)
}

// Linux would pass ENOENT on, even to an open that is to create the file.
func TestAnOpenThatMetAScratchFileLooksAgain(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	file, err := os.Create(m.at("f"))
	r.ok(err)
	r.more(file, "scratch")
	out, _ := m.lookup(0, fuse.FUSE_ROOT_ID, "f")
	r.ok(os.Remove(m.at("f")))
	r.ok(file.Close())
	r.fails(r.recheckOnceReleased(m, out.NodeId, 0), syscall.ESTALE)
}

func TestAnOpenOfANameThatIsRemovedTwiceUnderItsWritersSucceeds(t *testing.T) {
	known.Bug(t)
	eachCache(t, func(r *rig, m mounted) {
		thread := r.waitingThread(m, "/f")
		if r.attemptAtAClosedFile(m, thread) != nil {
			r.ok(r.attemptAtAClosedFile(m, thread))
		}
	})
}
