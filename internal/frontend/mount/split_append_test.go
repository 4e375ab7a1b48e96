//go:build linux

package mount

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/internal/lab/known"
)

const firstPartSize = maxRequest - 100

// hasty gives up on a second part at once, if it does at all.
var hasty = Config{timing: timing{mark: time.Hour, release: time.Hour, save: time.Hour, split: time.Microsecond}}

// stallAppend has the mount take a first part from a thread of stallWrite, which sends no more.
func (r *rig) stallAppend(m mounted, length int) (n *node, resume func()) {
	r.open(m.at("log"), os.O_CREATE|os.O_APPEND, "")
	n = m.fs.nodes.beingWritten()[0]
	in := fuse.WriteIn{Flags: syscall.O_APPEND}
	in.Pid, resume = r.stallWrite(length)
	r.send(m, n, in, strings.Repeat("x", firstPartSize))
	return n, resume
}

// stallWrite returns a thread that stays in a write, which is to a pipe, until resume is called.
func (r *rig) stallWrite(length int) (thread uint32, resume func()) {
	pages := r.pagesOfX(length)
	var pipe [2]int
	r.ok(unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	reader := os.NewFile(uintptr(pipe[0]), "pipe")
	_, err := unix.FcntlInt(uintptr(pipe[1]), unix.F_SETPIPE_SZ, blockSize)
	r.ok(err)
	threads := make(chan uint32)
	go func() {
		blockSignals() // One would cut the write short.
		threads <- uint32(unix.Gettid())
		_, _ = unix.Write(pipe[1], pages)
		unix.Close(pipe[1])
	}()
	resume = func() { _, _ = io.Copy(io.Discard, reader) }
	r.Cleanup(func() { resume(); reader.Close() })
	thread = <-threads
	_, err = reader.Read(make([]byte, 1))
	r.ok(err)
	return thread, resume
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

// savedWhole checks that no version since before has a part of an append of maxRequest to a file of that size.
func (r *rig) savedWhole(before, size uint64) {
	r.Helper()
	for v, last := before, r.version(); v <= last; v++ {
		info, err := r.other.At(v).Stat(r.Context(), "/log")
		r.ok(err)
		if info.Size > size && info.Size != size+maxRequest {
			r.Fatalf("version %d has %d bytes of a write of %d", v, info.Size-size, maxRequest)
		}
	}
}

// A Writer saves by itself before a change, once it has 16,000 ranges. Here the append's first part is the last of those.
func TestAnAppendThatFillsItsWriterIsSavedInOnePiece(t *testing.T) {
	const size, ranges = 1 << 16, 16_000
	r := newRig(t)
	m := r.mount(Config{})
	r.replace("/log", strings.Repeat("x", size))
	file := r.open(m.at("log"), os.O_APPEND, "")
	n, before := m.fs.nodes.beingWritten()[0], r.version()
	n.mu.Lock()
	var err error
	for i := range int64(ranges - 1) {
		_, failure := m.fs.write(n, []byte("y"), 2*i, false)
		err = errors.Join(err, failure)
	}
	n.mu.Unlock()
	r.ok(err)
	_, err = file.Write(r.pagesOfX(maxRequest + 1)[1:])
	r.ok(errors.Join(err, file.Close()))
	r.savedWhole(before, size)
	r.holds("/log", strings.Repeat("yx", ranges-1)+strings.Repeat("x", size-2*(ranges-1)+maxRequest))
}

// send is a write request. Unless it names a thread, it is from one of another namespace, which the kernel gives no number.
func (r *rig) send(m mounted, n *node, in fuse.WriteIn, text string) {
	r.Helper()
	in.NodeId, in.Size = n.id, uint32(len(text))
	if _, status := m.fs.Write(nil, &in, []byte(text)); !status.Ok() {
		r.Fatal(status)
	}
}

func TestAMappedPageThatIsWrittenBetweenThePartsOfAnAppendDoesNotCutIt(t *testing.T) {
	for offset, want := range []string{"**cdef", "a**def", "ab**ef", "abc**f", "abcd**"} {
		t.Run(want, func(t *testing.T) {
			r := newRig(t)
			m, long := r.mount(Config{}), noise(maxRequest)
			r.replace("/log", "abc")
			file := r.open(m.at("log"), os.O_APPEND, "def")
			n, before := m.fs.nodes.beingWritten()[0], r.version()
			r.send(m, n, fuse.WriteIn{Flags: syscall.O_APPEND}, long[:firstPartSize])
			r.send(m, n, fuse.WriteIn{WriteFlags: fuse.WRITE_CACHE, Offset: uint64(offset)}, "**")
			r.send(m, n, fuse.WriteIn{Flags: syscall.O_APPEND}, long[firstPartSize:])
			r.shows(m.at("log"), want+long)
			r.ok(file.Close())
			r.savedWhole(before, uint64(len(want)))
			r.holds("/log", want+long)
		})
	}
}

// between gives something the chance to happen between the two parts of an append to an empty file.
func (r *rig) between(happen func(m mounted, n *node)) {
	m := r.mount(Config{timing: timing{mark: time.Hour, release: time.Hour, save: time.Hour, split: time.Hour}})
	r.replace("/log", "")
	file := r.open(m.at("log"), os.O_APPEND, "")
	n, before := m.fs.nodes.beingWritten()[0], r.version()
	r.send(m, n, fuse.WriteIn{Flags: syscall.O_APPEND}, strings.Repeat("x", firstPartSize))
	done := make(chan struct{})
	go func() {
		happen(m, n)
		close(done)
	}()
	select {
	case <-done:
	case <-time.After(500 * time.Millisecond):
	}
	r.send(m, n, fuse.WriteIn{Flags: syscall.O_APPEND}, strings.Repeat("x", maxRequest-firstPartSize))
	<-done
	r.ok(file.Close())
	r.savedWhole(before, 0)
}

func TestATimersSaveIsNotTakenForThatOfAnAppenderInAnotherNamespace(t *testing.T) {
	newRig(t).between(func(m mounted, n *node) { m.fs.attend(n) })
}

// Linux takes no lock for such an open, as it does for a truncate.
func TestAnOpenThatEmptiesAFileDoesNotLeaveTheEndOfAnAppend(t *testing.T) {
	r := newRig(t)
	var err error
	r.between(func(m mounted, _ *node) { err = os.WriteFile(m.at("log"), nil, 0o644) })
	r.ok(err)
	r.holds("/log", "")
}

// No pwrite comes between two parts, so one shows that the append before it was whole.
func TestAWriteAfterAnAppendThatLookedLikeAFirstPartLandsAtItsOffset(t *testing.T) {
	r := newRig(t)
	m, long := r.mount(hasty), noise(firstPartSize)
	r.replace("/log", "")
	file := r.open(m.at("log"), os.O_APPEND, "")
	n := m.fs.nodes.beingWritten()[0]
	r.ok(r.open(r.mount(Config{}).at("log"), os.O_APPEND, "abc").Close())
	r.send(m, n, fuse.WriteIn{Flags: syscall.O_APPEND}, long)
	r.send(m, n, fuse.WriteIn{Offset: 1}, "*")
	r.ok(file.Close())
	r.holds("/log", "a*c"+long)
}

func TestThousandsOfMappedPagesBetweenThePartsOfAnAppendDoNotCutIt(t *testing.T) {
	known.Bug(t)
	const size, ranges = 1 << 16, 20_001
	r := newRig(t)
	m := r.mount(Config{timing: timing{mark: time.Hour, release: time.Hour, save: time.Hour, split: time.Hour}})
	r.write(m.at("log"), strings.Repeat("x", size))
	file := r.open(m.at("log"), os.O_APPEND, "")
	n, before := m.fs.nodes.beingWritten()[0], r.version()
	r.send(m, n, fuse.WriteIn{Flags: syscall.O_APPEND}, strings.Repeat("x", firstPartSize))
	for i := range uint64(ranges) {
		r.send(m, n, fuse.WriteIn{WriteFlags: fuse.WRITE_CACHE, Offset: 2 * i}, "*")
	}
	r.send(m, n, fuse.WriteIn{Flags: syscall.O_APPEND}, strings.Repeat("x", maxRequest-firstPartSize))
	r.ok(file.Close())
	r.savedWhole(before, size)
}

// The write ends early, as when the rest of its buffer is unmapped meanwhile. Its thread then computes, and /proc shows none of its registers.
func TestSavesGoOnOnceAThreadHasLeftItsAppendThoughItNeverSleeps(t *testing.T) {
	r := newQuietRig(t)
	m := r.mount(hasty)
	r.needsToSeeCallers(m)
	r.open(m.at("log"), os.O_CREATE|os.O_APPEND, "")
	reader, writer, err := os.Pipe()
	r.ok(err)
	defer reader.Close()
	busy := exec.Command(os.Args[0], "-test.run=^TestWriteAndCompute$")
	busy.Env = append(os.Environ(), "COPPICE_TEST_COMPUTE=1")
	busy.ExtraFiles = []*os.File{writer}
	r.ok(errors.Join(busy.Start(), writer.Close()))
	r.Cleanup(func() { _ = busy.Process.Kill(); _ = busy.Wait() })
	in := fuse.WriteIn{Flags: syscall.O_APPEND}
	r.ok(binary.Read(reader, binary.NativeEndian, &in.Pid))
	n := m.fs.nodes.beingWritten()[0]
	r.send(m, n, in, strings.Repeat("x", firstPartSize))
	r.holdsSavesBack(n)
	_, err = io.CopyN(io.Discard, reader, maxRequest-4)
	r.ok(err)
	r.await("saves go on", n.maySave)
}

// TestWriteAndCompute is the other process of that test. It writes a mebibyte that begins with its thread's number.
func TestWriteAndCompute(t *testing.T) {
	if os.Getenv("COPPICE_TEST_COMPUTE") == "" {
		return
	}
	blockSignals() // So the scheduler cannot put the thread to sleep.
	_ = unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0)
	data := make([]byte, maxRequest)
	binary.NativeEndian.PutUint32(data, uint32(unix.Gettid()))
	_, _ = unix.FcntlInt(3, unix.F_SETPIPE_SZ, blockSize)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, 3, uintptr(unsafe.Pointer(&data[0])), maxRequest)
	for {
		data[0]++
	}
}

// blockSignals is for a goroutine whose thread is to end with it.
func blockSignals() {
	runtime.LockOSThread()
	var all unix.Sigset_t
	for i := range all.Val {
		all.Val[i]--
	}
	_ = unix.PthreadSigmask(unix.SIG_BLOCK, &all, nil)
}
