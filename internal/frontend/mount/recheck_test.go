//go:build linux

package mount

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
)

func (r *rig) moves(from, to string) {
	r.Helper()
	r.committed(r.other.Move(r.Context(), from, to, client.MoveOptions{Replace: true, Force: true}))
}

func TestWithACacheAnOpenDoesNotFollowADirectoryThatWasMovedAside(t *testing.T) {
	for name, use := range map[string]func(r *rig, m mounted){
		"read":                   func(r *rig, m mounted) { r.shows(m.at("out/sub/f"), "new") },
		"read of new name":       func(r *rig, m mounted) { r.shows(m.at("out/sub/g"), "new") },
		"read through a symlink": func(r *rig, m mounted) { r.shows(m.at("out/link"), "new") },
		"rewrite":                func(r *rig, m mounted) { r.write(m.at("out/sub/f"), "mine"); r.holds("/out/sub/f", "mine") },
		"exclusive create": func(r *rig, m mounted) {
			r.waitingThread(m, "/f") // It skips the test if the mount cannot see how a file is opened.
			r.committed(r.other.Remove(r.Context(), "/out/sub/f", client.RemoveOptions{}))
			r.ok(r.open(m.at("out/sub/f"), os.O_CREATE|os.O_EXCL, "mine").Close())
			r.holds("/out/sub/f", "mine")
		},
		"create": func(r *rig, m mounted) { r.write(m.at("out/sub/h"), "mine"); r.holds("/out/sub/h", "mine") },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m := r.mount(Config{Cache: time.Hour})
			r.replace("/out/sub/f", "old")
			r.replace("/outside", "old")
			r.ok(os.Symlink("../outside", m.at("out/link")))
			r.shows(m.at("out/sub/f"), "old")
			r.shows(m.at("out/link"), "old")
			r.moves("/out", "/archive")
			r.replace("/out/sub/f", "new")
			r.committed(r.other.Begin().Symlink("sub/f", "/out/link", client.PutOptions{}).Commit(t.Context()))
			r.replace("/out/sub/g", "new")
			use(r, m)
			r.holds("/archive/sub/f", "old")
		})
	}
}

// sameOpen returns a function that opens and closes a path, with the same thread and registers each time, as a loop in a program does.
func (r *rig) sameOpen(path string, flags uintptr) func() error {
	runtime.LockOSThread()
	r.Cleanup(runtime.UnlockOSThread)
	address, err := unix.BytePtrFromString(path)
	r.ok(err)
	return func() error {
		fd, _, errno := unix.Syscall6(unix.SYS_OPENAT, 0, uintptr(unsafe.Pointer(address)), flags|unix.O_CLOEXEC, 0o644, 0, 0)
		if errno != 0 {
			return errno
		}
		return unix.Close(int(fd))
	}
}

func TestWithACacheTheSameOpenFindsWhatOnlyTheNewestDirectoryHas(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{Cache: time.Hour})
	open := r.sameOpen(m.at("out/done"), unix.O_RDONLY)
	for round := range 2 {
		r.replace("/out/input", "")
		r.fails(open(), syscall.ENOENT)
		r.moves("/out", fmt.Sprint("/archive", round))
	}
	r.replace("/out/done", "")
	r.ok(open())
}

func TestWithACacheTheSameCreateFollowsEachNewDirectory(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{Cache: time.Hour})
	create := r.sameOpen(m.at("out/part"), unix.O_WRONLY|unix.O_CREAT)
	for round := range 5 {
		r.replace("/out/input", "")
		r.ok(create())
		r.holds("/out/part", "")
		r.ok(os.Remove(m.at("out/part")))
		r.moves("/out", fmt.Sprint("/archive", round))
	}
}

func TestWithACacheAnOpenDirectoryStillFollowsAMove(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{Cache: time.Hour})
	r.replace("/out/f", "old")
	r.ok(os.Symlink("f", m.at("out/link")))
	dir := r.openToRead(m.at("out"))
	r.shows(m.at("out/f"), "old")
	r.moves("/out", "/archive")
	open := func(name string, flags int) error {
		fd, err := unix.Openat(int(dir.Fd()), name, flags|unix.O_CLOEXEC, 0o644)
		if err != nil {
			return err
		}
		return unix.Close(fd)
	}
	for range 3 {
		r.ok(open("f", unix.O_RDONLY))
		r.ok(open("link", unix.O_RDONLY))
		r.fails(open("missing", unix.O_RDONLY), syscall.ENOENT)
		r.ok(open("new", unix.O_WRONLY|unix.O_CREAT))
		r.fails(open("f", unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL), syscall.EEXIST)
	}
	r.lists(m.at("archive"), "f", "link", "new")
}

func TestWithACacheAnOpenSeesARotatedLogAndASwappedSymlink(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{Cache: time.Hour})
	log := r.open(m.at("log"), os.O_CREATE|os.O_APPEND, "yesterday")
	r.ok(log.Sync())
	r.moves("/log", "/log.1")
	r.more(log, ", late")
	r.ok(log.Close())
	r.write(m.at("log"), "today")
	r.holds("/log.1", "yesterday, late")
	r.holds("/log", "today")

	r.replace("/v1/f", "one")
	r.replace("/v2/f", "two")
	r.ok(os.Symlink("v1", m.at("current")))
	r.shows(m.at("current/f"), "one")
	r.committed(r.other.Begin().Symlink("v2", "/current", client.PutOptions{Replace: true}).Commit(t.Context()))
	r.shows(m.at("current/f"), "two")
}

// waitingThread returns a thread that waits in an open of a local path with this end, so that a test can make the kernel's requests for it.
func (r *rig) waitingThread(m mounted, end string) uint32 {
	if !maySeeCallers(m.fs.kernel.KernelSettings().Minor) || !seesOwnCalls() {
		r.Skip("the mount may not see its callers here")
	}
	fifo := r.TempDir() + end
	r.ok(os.MkdirAll(filepath.Dir(fifo), 0o700))
	r.ok(unix.Mkfifo(fifo, 0o600))
	threads := make(chan uint32)
	go func() {
		runtime.LockOSThread()
		threads <- uint32(unix.Gettid())
		_, _ = os.ReadFile(fifo) // It only waits.
	}()
	thread := <-threads
	r.Cleanup(func() { r.write(fifo, "") })
	r.await("the thread waits", func() bool {
		c, err := openCaller(thread)
		r.ok(err)
		defer c.close()
		return c.systemCall().path == fifo
	})
	return thread
}

func (m mounted) lookup(thread uint32, dir uint64, name string) (out fuse.EntryOut, status fuse.Status) {
	status = m.fs.Lookup(nil, &fuse.InHeader{NodeId: dir, Caller: fuse.Caller{Pid: thread}}, name, &out)
	return out, status
}

func TestWithACacheAnOpenOfANameThatOthersKeepReplacingSucceeds(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{Cache: time.Hour})
	thread := r.waitingThread(m, "/f")
	lookup := func() (uint64, fuse.Status) {
		out, status := m.lookup(thread, fuse.FUSE_ROOT_ID, "f")
		return out.NodeId, status
	}

	r.replace("/f", "1")
	id, _ := lookup()
	r.committed(r.other.Remove(t.Context(), "/f", client.RemoveOptions{}))
	r.fails(m.fs.recheck(m.fs.nodes.get(id), thread, false), syscall.ESTALE)
	if _, status := lookup(); status != fuse.ENOENT {
		t.Fatal("the lookup gave", status)
	}
	r.replace("/f", "2")
	id, _ = lookup()
	r.replace("/f", "3")
	r.ok(m.fs.recheck(m.fs.nodes.get(id), thread, false))
}

// All threads outside the mount's PID namespace are 0 to it.
func TestWithACacheAnOpenFromAnotherNamespaceSucceedsBesideAnother(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	m := r.mount(Config{Cache: time.Hour})
	lookup := func(name string) *node {
		r.replace("/"+name, "1")
		out, _ := m.lookup(0, fuse.FUSE_ROOT_ID, name)
		return m.fs.nodes.get(out.NodeId)
	}
	n, other := lookup("f"), lookup("g")
	r.replace("/f", "2")
	r.fails(m.fs.recheck(n, 0, false), syscall.ESTALE)
	n = lookup("f")
	r.ok(m.fs.recheck(other, 0, false))
	r.replace("/f", "3")
	r.ok(m.fs.recheck(n, 0, false))
}

func (r *rig) entersWhatHasReplacedAFile(m mounted) {
	r.replace("/out", "old")
	r.shows(m.at("out"), "old")
	r.moves("/out", "/archive")
	r.replace("/out/f", "new")
	r.shows(m.at("out/f"), "new")
}

func TestWithACacheAnOpenEntersADirectoryThatHasReplacedAFile(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{Cache: time.Hour})
	r.needsToSeeCallers(m)
	r.entersWhatHasReplacedAFile(m)
}

func TestWithACacheAnUnseenCallersOpenEntersADirectoryThatHasReplacedAFile(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	m := r.mount(Config{Cache: time.Hour})
	m.fs.seesCallers = false
	r.entersWhatHasReplacedAFile(m)
}

// The file has been listed. Then either it is moved aside, or its directory is, where a lookup still finds it.
func TestWithACacheNoWayToOpenTakesADirectoryForTheFileThatHadItsPath(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{Cache: time.Hour})
	r.needsToSeeCallers(m)
	for way, open := range map[string]func(dir string){
		"read":   func(dir string) { r.shows(dir+"/x/f", "new") },
		"create": func(dir string) { r.write(dir+"/x/g", "mine") },
		"list":   func(dir string) { r.lists(dir+"/x", "f") },
		"slash":  func(dir string) { r.openToRead(dir + "/x/") },
		"link":   func(dir string) { r.shows(dir+"/link/f", "new") },
	} {
		for _, moved := range []string{"", "/x"} {
			dir := fmt.Sprint("/", way, len(moved))
			r.replace(dir+"/x", "old")
			r.committed(r.other.Begin().Symlink("x", dir+"/link", client.PutOptions{}).Commit(t.Context()))
			r.lists(m.at(dir), "link", "x")
			r.moves(dir+moved, dir+"-aside")
			r.replace(dir+"/x/f", "new")
			r.committed(r.other.Begin().Symlink("x", dir+"/link", client.PutOptions{Replace: true}).Commit(t.Context()))
			open(m.at(dir))
		}
	}
}

func TestWithACacheAnOpenFromWithinAMovedDirectoryFindsItsFile(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{Cache: time.Hour})
	r.replace("/out/f", "old")
	r.ok(os.Symlink("f", m.at("out/link")))
	dir := r.openToRead(m.at("out"))
	r.moves("/out", "/archive")
	for range 3 {
		_, err := unix.Openat(int(dir.Fd()), "f/g", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		r.fails(err, syscall.ENOTDIR)
		r.shows(fmt.Sprintf("/proc/self/fd/%d/link", dir.Fd()), "old")
	}
}

func (r *rig) createsBesideWhatWasMovedAside(m mounted) {
	r.moves("/out", "/archive")
	r.replace("/out/input", "")
	r.ok(r.open(m.at("out/f"), os.O_CREATE|os.O_EXCL, "mine").Close())
	r.holds("/out/f", "mine")
}

func TestWithACacheAnExclusiveCreateIsNotRefusedForAnOpenFileThatWasMovedAside(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{Cache: time.Hour})
	if !m.fs.seesCallers {
		t.Skip("the mount may not trace its callers")
	}
	r.replace("/out/f", "old")
	writer := r.open(m.at("out/f"), os.O_APPEND, " and more")
	dir := r.openToRead(m.at("out"))
	r.createsBesideWhatWasMovedAside(m)

	// From within the old directory the file is still in the way, and still shows what has not been saved.
	_, err := unix.Openat(int(dir.Fd()), "f", unix.O_CREAT|unix.O_EXCL|unix.O_WRONLY|unix.O_CLOEXEC, 0o644)
	r.fails(err, syscall.EEXIST)
	fd, err := unix.Openat(int(dir.Fd()), "f", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	r.ok(err)
	reader := os.NewFile(uintptr(fd), "f")
	defer reader.Close()
	r.reads(reader, "old and more")
	r.ok(writer.Close())
	r.holds("/archive/f", "old and more")
}

func TestWithACacheAnUnseenCallersExclusiveCreateIsNotRefusedForAFileThatWasMovedAside(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	m := r.mount(Config{Cache: time.Hour})
	m.fs.seesCallers = false
	r.replace("/out/f", "old")
	r.shows(m.at("out/f"), "old")
	r.createsBesideWhatWasMovedAside(m)
}
