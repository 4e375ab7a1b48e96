//go:build linux

package mount

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/syscalls"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// countReads returns how many reads the servers answer during do.
func (r *rig) countReads(do func()) uint64 {
	count := func() (n uint64) {
		for i := range 3 {
			n += r.cluster.Status(i).Counters["reads"]
		}
		return n
	}
	before := count()
	do()
	return count() - before
}

// bothKinds runs a test on a mount for one user and, if this user may make one, on a mount for all.
func bothKinds(t *testing.T, test func(*rig, Config)) {
	t.Parallel()
	for _, allowOther := range []bool{false, true} {
		t.Run(fmt.Sprint("AllowOther=", allowOther), func(t *testing.T) {
			if allowOther && os.Geteuid() != 0 {
				t.Skip("it takes root")
			}
			test(newRig(t), Config{AllowOther: allowOther})
		})
	}
}

// fewestReads takes the best of several calls: a thread that is slow to fall asleep costs more, and so does a retry.
func (r *rig) fewestReads(call func()) uint64 {
	fewest := r.countReads(call)
	for range 50 {
		fewest = min(fewest, r.countReads(call))
	}
	return fewest
}

func TestACallCostsOneRequestAtAnyDepth(t *testing.T) {
	bothKinds(t, func(r *rig, config Config) {
		m := r.mount(config)
		dir := strings.Repeat("/d", 11)
		if !m.fs.walks.enabled || !seesOwnCalls() {
			r.Skip("the mount may not see its callers here")
		}
		r.committed(r.other.Put(r.Context(), dir+"/f", []byte("text"), client.PutOptions{Parents: true}))
		stat := func(path string) error { return unix.Stat(m.at(path), new(unix.Stat_t)) }
		calls := map[string]func(){
			"stat":           func() { r.ok(stat(dir + "/f")) },
			"stat of a miss": func() { r.fails(stat(dir+"/g"), syscall.ENOENT) },
			"open and read":  func() { r.shows(m.at(dir+"/f"), "text") },
		}
		if !config.AllowOther {
			calls["stat of a directory"] = func() { r.ok(stat(dir)) }
		}
		for name, call := range calls {
			if n := r.fewestReads(call); n != 1 {
				r.Errorf("%s at depth 12 took %d requests", name, n)
			}
		}
	})
}

// seesOwnCalls asks by other means than the code under test whether this kernel shows system calls at all.
func seesOwnCalls() bool {
	text, _ := os.ReadFile("/proc/thread-self/syscall")
	_, err := unix.ProcessVMReadv(os.Getpid(), nil, nil, 0)
	return len(text) > 0 && err == nil
}

func TestTheNextCallOnAnotherMountIsNeverStale(t *testing.T) {
	bothKinds(t, func(r *rig, config Config) {
		writer, reader := r.mount(Config{}), r.mount(config)
		for way := range syscalls.Looks {
			dir := fmt.Sprint(way)
			r.ok(os.Mkdir(writer.at(dir), 0o755))
			r.ok(syscalls.CheckFreshness(writer.at(dir), reader.at(dir), way))
		}
	})
}

// The link makes the mount guess that "d" will be followed by "f", though the call ends there. The next call begins with just that lookup.
func TestAWrongGuessDoesNotServeTheNextCall(t *testing.T) {
	r := newRig(t)
	m, outside := r.mount(Config{}), t.TempDir()
	r.ok(os.Mkdir(m.at("d"), 0o755))
	r.ok(os.Mkdir(outside+"/d", 0o755))
	r.ok(os.Symlink(m.at("d"), outside+"/d/f"))
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	dir, err := unix.Open(outside+"/d/f", unix.O_PATH|unix.O_CLOEXEC, 0)
	r.ok(err)
	defer unix.Close(dir)
	r.committed(r.other.Put(t.Context(), "/d/f", nil, client.PutOptions{}))
	r.ok(unix.Fstatat(dir, "f", new(unix.Stat_t), 0))
}

// The link makes the mount guess that "a" is followed by "a/l" once more. The second call is the very same, and begins there.
func TestAWrongGuessDoesNotServeTheSameCallMadeAgain(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.ok(os.MkdirAll(m.at("a/a/a"), 0o755))
	r.ok(os.Symlink("a", m.at("a/a/l")))
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	start := r.openToRead(m.dir).Fd()
	path, err := unix.BytePtrFromString("a/a/l")
	r.ok(err)
	runtime.SetFinalizer(path, func(*byte) {}) // That keeps it on the heap, where its address does not change.
	for range 2 {
		dir, _, errno := unix.Syscall6(unix.SYS_OPENAT, start, uintptr(unsafe.Pointer(path)), unix.O_PATH|unix.O_CLOEXEC, 0, 0, 0)
		if errno != 0 {
			t.Fatal(errno)
		}
		r.ok(unix.Dup3(int(dir), int(start), unix.O_CLOEXEC))
		r.ok(unix.Close(int(dir)))
		r.committed(r.other.Mkdir(t.Context(), "/a/a/a/a/a/l", client.MkdirOptions{Parents: true}))
	}
}

func TestAWalkDoesNotGoOnInADirectoryThatHasTakenTheName(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.replace("/top/dir/f", "old")
	r.replace("/other/f", "another file")
	thread := r.waitingThread(m, "/top/dir/f")
	top, _ := m.lookup(thread, fuse.FUSE_ROOT_ID, "top")
	r.moves("/top/dir", "/aside")
	r.moves("/other", "/top/dir")
	newer, _ := m.lookup(0, top.NodeId, "dir")
	dir, _ := m.lookup(thread, top.NodeId, "dir")
	file, status := m.lookup(thread, dir.NodeId, "f")
	if dir.NodeId != newer.NodeId || !status.Ok() || file.Size != uint64(len("another file")) {
		t.Fatalf("the newer directory has a file of %d bytes: %v", file.Size, status)
	}
}

func TestAWalkIsDeniedOnlyWhereALookupWouldBe(t *testing.T) {
	r := newRig(t, servertest.WithKeys(t))
	r.committed(r.other.Put(t.Context(), "/shared/mine/f", []byte("text"), client.PutOptions{Parents: true}))
	r.committed(r.other.Put(t.Context(), "/shared/theirs/f", []byte("secret"), client.PutOptions{Parents: true}))
	m := r.mountAs("mine", &client.Grant{Path: "/shared/mine", Read: true})
	r.shows(m.at("shared/mine/f"), "text")
	_, err := os.ReadFile(m.at("shared/theirs/f"))
	r.fails(err, syscall.EACCES)

	// A token sees the entries on the way to its directory. One of them may turn out to be a file.
	r.committed(r.other.Begin().RemoveAll("/shared", client.Guarded{Force: true}).Put("/shared", []byte("secret"), client.PutOptions{}).Commit(t.Context()))
	_, err = os.ReadFile(m.at("shared"))
	r.fails(err, syscall.EACCES)
}

func TestWithACacheAListingBringsItsAttributes(t *testing.T) {
	const files = 200
	r := newRig(t)
	tx := r.other.Begin()
	for i := range files {
		tx.Put(fmt.Sprint("/", i), make([]byte, i), client.PutOptions{})
	}
	r.committed(tx.Commit(t.Context()))
	m := r.mount(Config{Cache: time.Hour})
	_, err := os.ReadDir(m.dir)
	r.ok(err)
	reads := r.countReads(func() {
		for i := range files {
			info, err := os.Stat(m.at(fmt.Sprint(i)))
			r.ok(err)
			if info.Size() != int64(i) {
				t.Errorf("file %d has %d bytes", i, info.Size())
			}
		}
	})
	if reads > files/2 {
		t.Errorf("a stat of each of %d listed files took %d requests", files, reads)
	}
}
