//go:build linux

package mount

import (
	"io"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/internal/lab/known"
)

const firstPartSize = maxRequest - 100

// hasty gives up on a second part at once, if it does at all.
var hasty = Config{timing: timing{mark: time.Hour, release: time.Hour, save: time.Hour, split: time.Microsecond}}

// stallAppend has the mount take a first part from a thread that stays in its write, which is to a pipe, until resume is called.
// The thread then leaves the write, and sends no more.
func (r *rig) stallAppend(m mounted, length int) (n *node, resume func()) {
	r.open(m.at("log"), os.O_CREATE|os.O_APPEND, "")
	n = m.fs.nodes.beingWritten()[0]
	pages := r.pagesOfX(length)
	var pipe [2]int
	r.ok(unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	reader := os.NewFile(uintptr(pipe[0]), "pipe")
	_, err := unix.FcntlInt(uintptr(pipe[1]), unix.F_SETPIPE_SZ, blockSize)
	r.ok(err)
	threads := make(chan uint32)
	go func() {
		runtime.LockOSThread()
		var all unix.Sigset_t
		for i := range all.Val {
			all.Val[i]--
		}
		_ = unix.PthreadSigmask(unix.SIG_BLOCK, &all, nil) // A signal would cut the write short. The thread ends with this goroutine.
		threads <- uint32(unix.Gettid())
		_, _ = unix.Write(pipe[1], pages)
		unix.Close(pipe[1])
	}()
	resume = func() { _, _ = io.Copy(io.Discard, reader) }
	r.Cleanup(func() { resume(); reader.Close() })
	in := &fuse.WriteIn{Size: firstPartSize, Flags: syscall.O_APPEND}
	in.NodeId, in.Pid = n.id, <-threads
	_, err = reader.Read(make([]byte, 1))
	r.ok(err)
	if _, status := m.fs.Write(nil, in, pages[:firstPartSize]); !status.Ok() {
		r.Fatal(status)
	}
	return n, resume
}

func (n *node) maySave() bool {
	open := n.split.gate.TryLock()
	if open {
		n.split.gate.Unlock()
	}
	return open
}

func (r *rig) holdsSavesBack(n *node) {
	r.Helper()
	for range 10 * splitLooks {
		time.Sleep(time.Millisecond)
		if n.maySave() {
			r.Fatal("a save could have ended inside a write")
		}
	}
}

func (r *rig) needsToSeeCallers(m mounted) {
	if !m.fs.seesCallers {
		r.Skip("the mount may not trace its callers")
	}
}

func TestSavesWaitForAsLongAsAThreadIsHalfwayThroughAnAppend(t *testing.T) {
	r := newRig(t)
	m := r.mount(hasty)
	r.needsToSeeCallers(m)
	n, resume := r.stallAppend(m, maxRequest)
	r.holdsSavesBack(n)
	resume()
	r.await("saves go on", n.maySave)
}

func TestNoSaveWaitsForAnAppendThatOnlyLooksLikeAFirstPart(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.needsToSeeCallers(m)
	if n, _ := r.stallAppend(m, firstPartSize); !n.maySave() {
		t.Fatal("saves are held back")
	}
}

func TestSavesWaitForAnUnseenThreadThatIsHalfwayThroughAnAppend(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	m := r.mount(hasty)
	m.fs.seesCallers = false
	n, _ := r.stallAppend(m, maxRequest)
	r.holdsSavesBack(n)
}
