//go:build linux

package mount

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/lab/syscalls"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// If the two differ, cp skips its source as having been replaced.
func TestAStatAndAnOpenAgreeOnTheNumberOfOnesOwnFile(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	path := m.at("f")
	r.write(path, "bytes")
	r.awaitReleases(m)
	r.ok(os.Chmod(path, 0o600))
	named, err := os.Stat(path)
	r.ok(err)
	opened, err := r.openToRead(path).Stat()
	r.ok(err)
	if !os.SameFile(named, opened) {
		t.Error("the number changed between the stat and the open")
	}
}

// makers are the calls that Linux does not repeat if the lookup of their new name is stale.
var makers = map[string]func(dir int, path string) error{
	"mkdir":   func(dir int, path string) error { return unix.Mkdirat(dir, path, 0o755) },
	"mknod":   func(dir int, path string) error { return unix.Mknodat(dir, path, unix.S_IFIFO|0o644, 0) },
	"symlink": func(dir int, path string) error { return unix.Symlinkat("/target", dir, path) },
	"link":    func(dir int, path string) error { return unix.Linkat(dir, "f", dir, path, 0) },
}

// workDirectory opens /project/work, and has the kernel remember sub in it.
func (r *rig) workDirectory(m mounted) int {
	r.replace("/project/work/f", "bytes")
	r.replace("/project/work/sub/f", "bytes")
	r.shows(m.at("project/work/sub/f"), "bytes")
	return int(r.openToRead(m.at("project/work")).Fd())
}

func TestNamesCanBeMadeFromWithinAMovedDirectory(t *testing.T) {
	for name, create := range makers {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m := r.mount(Config{})
			dir := r.workDirectory(m)
			r.moves("/project", "/renamed")
			r.replace("/project/work/sub/other", "")
			for _, path := range []string{"a", "./b", "sub/c", "../d", "../work/sub/e"} {
				r.ok(create(dir, path))
				r.fails(create(dir, path), syscall.EEXIST)
			}
			r.lists(m.at("renamed"), "d", "work")
			r.lists(m.at("renamed/work"), "a", "b", "f", "sub")
			r.lists(m.at("renamed/work/sub"), "c", "e", "f")
		})
	}
}

func TestNamesAreMadeInTheNewestDirectory(t *testing.T) {
	for name, create := range makers {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m := r.mount(Config{})
			dir := r.workDirectory(m)
			r.moves("/project/work/sub", "/archive")
			r.replace("/project/work/sub/other", "")
			r.ok(create(dir, "sub/a"))
			r.lists(m.at("project/work/sub"), "a", "other")
			r.lists(m.at("archive"), "f")
		})
	}
}

func TestALinkFindsItsSourceInTheNewestDirectory(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	dir := r.workDirectory(m)
	r.moves("/project/work/sub", "/archive")
	r.replace("/project/work/sub/g", "new")
	r.ok(unix.Linkat(dir, "sub/g", dir, "g", 0))
	r.holds("/project/work/g", "new")
}

// copiesIntoTheNewestDirectory uses a target directory as cp and mv do.
func (r *rig) copiesIntoTheNewestDirectory(m mounted) {
	r.replace("/out/f", "old")
	r.shows(m.at("out/f"), "old")
	r.moves("/out", "/archive")
	r.replace("/out/other", "")
	dir, err := unix.Open(m.at("out"), unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	r.ok(err)
	defer unix.Close(dir)
	fd, err := unix.Openat(dir, "f", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC|unix.O_CLOEXEC, 0o644)
	r.ok(err)
	r.ok(unix.Close(fd))
	r.holds("/archive/f", "old")
	r.lists(m.at("out"), "f", "other")
}

func TestACopyDoesNotGoToADirectoryThatWasMovedAside(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.copiesIntoTheNewestDirectory(m)
}

func TestAStatFindsWhatOnlyTheNewestDirectoryHas(t *testing.T) {
	for name, clear := range map[string]func(r *rig){
		"moved": func(r *rig) { r.moves("/out", "/archive") },
		"removed": func(r *rig) {
			for _, path := range []string{"/out/a/b/f", "/out/a/b", "/out/a", "/out"} {
				r.committed(r.other.Remove(r.Context(), path, client.RemoveOptions{}))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m := r.mount(Config{})
			r.replace("/out/a/b/f", "old")
			r.shows(m.at("out/a/b/f"), "old")
			clear(r)
			r.replace("/out/a/b/done", "")
			r.ok(unix.Stat(m.at("out/a/b/done"), &unix.Stat_t{}))
		})
	}
}

func TestAnOpenDoesNotFollowADirectoryThatWasMovedAside(t *testing.T) {
	for name, use := range map[string]func(r *rig, m mounted){
		"read":                   func(r *rig, m mounted) { r.shows(m.at("out/sub/f"), "new") },
		"read of new name":       func(r *rig, m mounted) { r.shows(m.at("out/sub/g"), "new") },
		"read through a symlink": func(r *rig, m mounted) { r.shows(m.at("out/link"), "new") },
		"rewrite":                func(r *rig, m mounted) { r.write(m.at("out/sub/f"), "mine"); r.holds("/out/sub/f", "mine") },
		"exclusive create": func(r *rig, m mounted) {
			r.committed(r.other.Remove(r.Context(), "/out/sub/f", client.RemoveOptions{}))
			r.ok(r.open(m.at("out/sub/f"), os.O_CREATE|os.O_EXCL, "mine").Close())
			r.holds("/out/sub/f", "mine")
		},
		"create": func(r *rig, m mounted) { r.write(m.at("out/sub/h"), "mine"); r.holds("/out/sub/h", "mine") },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m := r.mount(Config{})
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

func TestTheSameOpenFindsWhatOnlyTheNewestDirectoryHas(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	open := r.sameOpen(m.at("out/done"), unix.O_RDONLY)
	for round := range 2 {
		r.replace("/out/input", "")
		r.fails(open(), syscall.ENOENT)
		r.moves("/out", fmt.Sprint("/archive", round))
	}
	r.replace("/out/done", "")
	r.ok(open())
}

func TestTheSameCreateFollowsEachNewDirectory(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	create := r.sameOpen(m.at("out/part"), unix.O_WRONLY|unix.O_CREAT)
	for round := range 5 {
		r.replace("/out/input", "")
		r.ok(create())
		r.holds("/out/part", "")
		r.ok(os.Remove(m.at("out/part")))
		r.moves("/out", fmt.Sprint("/archive", round))
	}
}

func TestAnOpenDirectoryStillFollowsAMove(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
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

func TestAnOpenSeesARotatedLogAndASwappedSymlink(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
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

func (r *rig) entersWhatHasReplacedAFile(m mounted) {
	r.replace("/out", "old")
	r.shows(m.at("out"), "old")
	r.moves("/out", "/archive")
	r.replace("/out/f", "new")
	r.shows(m.at("out/f"), "new")
}

func TestAnOpenEntersADirectoryThatHasReplacedAFile(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.entersWhatHasReplacedAFile(m)
}

// The file has been listed. Then either it is moved aside, or its directory is, where a lookup still finds it.
func TestNoWayToOpenTakesADirectoryForTheFileThatHadItsPath(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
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

func TestAnOpenFromWithinAMovedDirectoryFindsItsFile(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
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

func TestAnExclusiveCreateIsNotRefusedForAnOpenFileThatWasMovedAside(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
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

func TestACallCostsOneRequestAtAnyDepth(t *testing.T) {
	bothKinds(t, func(r *rig, config Config) {
		config.timing.directory = time.Hour
		m := r.mount(config)
		dir := strings.Repeat("/d", 11)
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
			r.await(name+" at depth 12 takes one request", func() bool { return r.countReads(call) == 1 })
		}
	})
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

func TestADirectoryThatALinkLedToIsNotStale(t *testing.T) {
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

func TestTheSameCallMadeAgainIsNotStale(t *testing.T) {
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

func TestAWalkIsDeniedOnlyWhereALookupWouldBe(t *testing.T) {
	r := newRig(t, servertest.WithKeys(t))
	r.committed(r.other.Put(t.Context(), "/shared/mine/f", []byte("text"), client.PutOptions{Parents: true}))
	r.committed(r.other.Put(t.Context(), "/shared/theirs/f", []byte("secret"), client.PutOptions{Parents: true}))
	m := r.mountAs("mine", &admin.Grant{Path: "/shared/mine", Read: true})
	r.shows(m.at("shared/mine/f"), "text")
	_, err := os.ReadFile(m.at("shared/theirs/f"))
	r.fails(err, syscall.EACCES)

	// A token sees the entries on the way to its directory. One of them may turn out to be a file.
	r.committed(r.other.Begin().RemoveAll("/shared", client.Guarded{Force: true}).Put("/shared", []byte("secret"), client.PutOptions{}).Commit(t.Context()))
	_, err = os.ReadFile(m.at("shared"))
	r.fails(err, syscall.EACCES)
}

func TestAPinnedMountStopsAskingAboutAbsentNames(t *testing.T) {
	const files, misses = 5000, 3000 // The first listing is cut short.
	r := newRig(t)
	tx := r.other.Begin()
	for i := range files {
		tx.Put(fmt.Sprint("/", i), nil, client.PutOptions{})
	}
	r.committed(tx.Commit(t.Context()))
	pin, err := r.other.Pin(t.Context(), 0)
	r.ok(err)
	m := r.mount(Config{At: pin.Number()})
	reads := r.countReads(func() {
		for i := range misses {
			_, err := os.Stat(m.at(fmt.Sprint("absent", i)))
			r.fails(err, syscall.ENOENT)
			if i < 100 {
				_, err = os.Stat(m.at(fmt.Sprint(999 - i))) // These are the last in a listing.
				r.ok(err)
			}
		}
	})
	if reads > misses/2 {
		t.Errorf("%d absent names took %d reads", misses, reads)
	}
}

func TestAPinnedListingBringsItsAttributes(t *testing.T) {
	const files = 200
	r := newRig(t)
	tx := r.other.Begin()
	for i := range files {
		tx.Put(fmt.Sprint("/", i), make([]byte, i), client.PutOptions{})
	}
	r.committed(tx.Commit(t.Context()))
	pin, err := r.other.Pin(t.Context(), 0)
	r.ok(err)
	m := r.mount(Config{At: pin.Number()})
	_, err = os.ReadDir(m.dir)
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

func TestAnOpenGetsWhatItsLookupFound(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.replace("/f", "found")
	fd, err := unix.Open(m.at("f"), unix.O_PATH|unix.O_CLOEXEC, 0)
	r.ok(err)
	defer unix.Close(fd)
	for _, text := range []string{"second", "third"} {
		r.committed(r.other.Remove(t.Context(), "/f", client.RemoveOptions{}))
		r.replace("/f", text)
		r.shows(m.at("f"), text)
	}
	r.shows(fmt.Sprint("/proc/self/fd/", fd), "found")
}

func TestAnInodeNumberStaysWithItsFileOnEveryMount(t *testing.T) {
	r := newRig(t)
	a, b := r.mount(Config{}), r.mount(Config{})
	number := func(path string) uint64 { return r.stat(path).Sys().(*syscall.Stat_t).Ino }
	r.ok(os.Mkdir(a.at("d"), 0o755))
	r.write(a.at("d/f"), "one")
	want := number(a.at("d/f"))
	r.ok(errors.Join(os.Rename(b.at("d/f"), b.at("d/g")), os.Rename(b.at("d"), b.at("e"))))
	r.write(b.at("e/g"), "rewritten")
	r.settle()
	r.replace("/e/g", "put")
	if here, there := number(a.at("e/g")), number(b.at("e/g")); here != want || there != want {
		t.Errorf("the number %d has become %d and %d", want, here, there)
	}
}

// leasedDirectory returns a mount for all users that answers for /d from memory.
func (r *rig) leasedDirectory() mounted {
	if os.Geteuid() != 0 {
		r.Skip("it takes root")
	}
	m := r.mount(Config{AllowOther: true, timing: timing{directory: time.Hour}})
	r.replace("/d/f", "text")
	r.await("the directory is leased", func() bool { return r.countReads(func() { r.stat(m.at("d")) }) == 0 })
	return m
}

func TestALeasedDirectoryShowsItsNewestModeAndItsOwnMountsChanges(t *testing.T) {
	r := newRig(t)
	m := r.leasedDirectory()
	before := r.stat(m.at("d")).ModTime()
	r.await("a change shows in its time", func() bool {
		r.ok(errors.Join(os.Mkdir(m.at("d/sub"), 0o755), os.Remove(m.at("d/sub"))))
		return r.stat(m.at("d")).ModTime().After(before)
	})
	r.chmod("/d", 0o700)
	r.hasMode(m.at("d"), os.ModeDir|0o700)
}

// The kernel's request to check a directory's permissions is the same as that for stat.
func TestWithAllowOtherADirectorysTimeShowsAnotherClientsCreateAtOnce(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	m := r.leasedDirectory()
	r.replace("/d/new", "")
	info, err := r.other.Stat(t.Context(), "/d")
	r.ok(err)
	if got := r.stat(m.at("d")).ModTime(); !got.Equal(info.ModTime()) {
		t.Errorf("its time is %v, and not %v", got, info.ModTime())
	}
}

// Linux looks nothing up for /proc/self/fd, just as for a file that is bound into a container.
func TestAnOpenOrAStatWithNoLookupIsNotStale(t *testing.T) {
	bothKinds(t, func(r *rig, config Config) {
		config.timing.tail, config.timing.bystander = time.Nanosecond, bystanderPause
		m := r.mount(config)
		r.replace("/f", "first")
		opened := make(chan int)
		go func() {
			runtime.LockOSThread() // The thread that has made the lookup makes no other call.
			fd, _ := unix.Open(m.at("f"), unix.O_PATH|unix.O_CLOEXEC, 0)
			opened <- fd
		}()
		fd := <-opened
		defer unix.Close(fd)
		bound := fmt.Sprint("/proc/self/fd/", fd)
		for _, text := range []string{"second, and longer", "third"} {
			r.replace("/f", text)
			r.shows(bound, text)
		}

		r.replace("/f", "the fourth")
		var status unix.Statx_t
		r.ok(unix.Statx(unix.AT_FDCWD, bound, unix.AT_STATX_FORCE_SYNC, unix.STATX_SIZE, &status))
		if status.Size != 10 {
			r.Fatalf("the size is %d", status.Size)
		}

		r.replace("/f", "fifth")
		r.ok(r.open(bound, 0, "F").Close())
		r.holds("/f", "Fifth")

		reader := r.openToRead(bound)
		r.replace("/f", "sixth")
		_, err := os.ReadFile(bound)
		r.fails(err, syscall.ESTALE)
		r.reads(reader, "Fifth")
		r.ok(reader.Close())
		r.shows(bound, "sixth")
	})
}

func TestARunningProgramCanReadItselfAfterARewrite(t *testing.T) {
	r := newLoneRig(t)
	m := r.mount(Config{timing: timing{bystander: bystanderPause}})
	program, err := os.ReadFile("/bin/sh")
	r.ok(err)
	r.committed(r.other.Put(t.Context(), "/sh", program, client.PutOptions{Metadata: client.Metadata{Mode: new(uint32(0o755))}}))
	shell := exec.Command("sh", "-c", `exec "$0" -c 'echo; read go; :'`, m.at("sh"))
	feed, err := shell.StdinPipe()
	r.ok(err)
	started, err := shell.StdoutPipe()
	r.ok(err)
	r.ok(shell.Start())
	defer func() {
		feed.Close()
		r.ok(shell.Wait())
	}()
	_, err = started.Read(make([]byte, 1))
	r.ok(err)
	r.replace("/sh", "the next release")
	r.shows(fmt.Sprintf("/proc/%d/exe", shell.Process.Pid), string(program))
	r.shows(m.at("sh"), "the next release")
}

// Its descriptor keeps the old bytes, and Linux has no second inode for such a name.
func TestAnInputThatIsOpenedAgainAfterARewriteIsRefused(t *testing.T) {
	r := newLoneRig(t)
	r.replace("/f", "first")
	input := r.openToRead(r.mount(Config{timing: timing{bystander: bystanderPause}}).at("f"))
	_, err := unix.FcntlInt(input.Fd(), unix.F_SETFD, 0) // It is inherited, as standard input is.
	r.ok(err)
	r.replace("/f", "second")
	_, err = os.ReadFile(fmt.Sprint("/dev/fd/", input.Fd()))
	r.fails(err, syscall.ESTALE)
	r.reads(input, "first")
}

func TestADirectoryAboveATokensPathIsNotKnownOnceItHasAnotherOwner(t *testing.T) {
	seen := func(uid, gid string) sight {
		owners := map[string][]byte{api.UIDAttr: []byte(uid), api.GIDAttr: []byte(gid)}
		return sight{Entry: &api.Entry{Kind: api.Kind_DIRECTORY, Id: []byte("id"), Attrs: owners}}
	}
	n := &node{id: "id", kind: syscall.S_IFDIR, nodeState: nodeState{at: seen("1", "2")}}
	if !n.knowsDirectory(seen("1", "2")) || n.knowsDirectory(seen("3", "2")) || n.knowsDirectory(seen("1", "3")) {
		t.Error("it does not go by the owner and the group")
	}
}
