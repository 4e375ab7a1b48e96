//go:build linux

package mount

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// The file waits in the socket of an older process. By the second close its sender has no socket left.
func TestAFileThatMayHaveBeenSentIsLookedForAtEveryLaterClose(t *testing.T) {
	r := newLoneRig(t)
	m := r.mount(Config{})
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	r.ok(err)
	theirs := os.NewFile(uintptr(ends[1]), "socket")
	end := r.startWith(theirs, "read x; exit 0")
	r.ok(theirs.Close())
	file := r.open(m.at("f"), os.O_CREATE, "header")
	r.ok(unix.Sendmsg(ends[0], []byte{0}, unix.UnixRights(int(file.Fd())), nil, 0))
	above, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, max(ends[0], ends[1])+1)
	r.ok(errors.Join(err, file.Close(), unix.Close(ends[0]), unix.Close(above)))
	r.holdsUnfinished("/f", "header")
	end()
	r.await("it is whole", func() bool { info, _ := r.other.Stat(t.Context(), "/f"); return !info.GetUnfinished() })
}

// staysUnfinished closes the last descriptor of a file that this process has, and checks that only letGo makes it whole.
func (r *rig) staysUnfinished(file *os.File, letGo func()) {
	r.Helper()
	letGo = sync.OnceFunc(letGo)
	defer letGo()
	r.ok(file.Close())
	path := "/" + filepath.Base(file.Name())
	r.holdsUnfinished(path, "header")
	letGo()
	r.await("it is whole", func() bool { info, _ := r.other.Stat(r.Context(), path); return !info.GetUnfinished() })
}

func TestAFileThatALoopDeviceHoldsStaysUnfinished(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	control, err := os.Open("/dev/loop-control")
	if err != nil {
		t.Skip("no loop devices here:", err)
	}
	defer control.Close()
	number, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
	r.ok(err)
	device, err := os.OpenFile(fmt.Sprint("/dev/loop", number), os.O_RDWR, 0)
	if err != nil {
		t.Skip("no loop device is free:", err)
	}
	defer device.Close()
	file := r.open(m.at("image"), os.O_CREATE, "header")
	config := unix.LoopConfig{Fd: uint32(file.Fd()), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR}}
	if err := unix.IoctlLoopConfigure(int(device.Fd()), &config); err != nil {
		t.Skip("the loop device cannot be had:", err)
	}
	r.staysUnfinished(file, func() { r.ok(device.Close()) })
}

// ringWith returns an io_uring with which a file is registered.
func (r *rig) ringWith(file *os.File) (ring int) {
	const registerFiles = 2
	var parameters [15]uint64
	made, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&parameters)), 0)
	if errno != 0 {
		r.Skip("no io_uring here:", errno)
	}
	r.register(int(made), registerFiles, unsafe.Pointer(new(int32(file.Fd()))))
	return int(made)
}

func (r *rig) register(ring int, what uintptr, one unsafe.Pointer) {
	if _, _, errno := unix.Syscall6(unix.SYS_IO_URING_REGISTER, uintptr(ring), what, uintptr(one), 1, 0, 0); errno != 0 {
		r.Skip("this io_uring cannot do that:", errno)
	}
}

func TestAFileThatARingHoldsStaysUnfinished(t *testing.T) {
	r := newRig(t)
	file := r.open(r.mount(Config{}).at("f"), os.O_CREATE, "header")
	ring := r.ringWith(file)
	r.staysUnfinished(file, func() { r.ok(unix.Close(ring)) })
}

// The ring is registered with a thread, and has no descriptor or mapping.
func TestAFileThatARingWithNoDescriptorHoldsStaysUnfinished(t *testing.T) {
	const registerRings, unregisterRings, byRegisteredRing = 20, 21, 1 << 31
	r := newRig(t)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	file := r.open(r.mount(Config{}).at("f"), os.O_CREATE, "header")
	ring := r.ringWith(file)
	r.register(ring, registerRings, unsafe.Pointer(&[4]uint32{2: uint32(ring)}))
	r.ok(unix.Close(ring))
	r.staysUnfinished(file, func() {
		_, _, _ = unix.Syscall6(unix.SYS_IO_URING_REGISTER, 0, unregisterRings|byRegisteredRing, uintptr(unsafe.Pointer(new([4]uint32))), 1, 0, 0)
	})
}

// eager saves open files at once.
var eager = Config{timing: timing{announce: time.Millisecond, save: 10 * time.Millisecond}}

func TestAnOpenFileShowsAsBeingWrittenAndStopsADelete(t *testing.T) {
	for name, flags := range map[string]int{"new": os.O_CREATE | os.O_TRUNC, "rewritten": os.O_TRUNC, "appended": os.O_APPEND} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m, elsewhere := r.mount(eager), r.mount(Config{})
			r.ok(os.Mkdir(m.at("run"), 0o755))
			var kept string
			if name != "new" {
				r.write(elsewhere.at("run/out"), "old")
			}
			if name == "appended" {
				kept = "old"
			}
			file := r.open(m.at("run/out"), flags, "one")
			r.awaitWriter("/run/out", kept+"one")
			seen := r.other.Seen()
			tail, err := os.Open(elsewhere.at("run/out"))
			r.ok(err)
			defer tail.Close()
			got, err := io.ReadAll(tail)
			r.same("the start", got, err, kept+"one")
			r.more(file, "two")
			r.awaitWriter("/run/out", kept+"onetwo")
			r.shows(elsewhere.at("run/out"), kept+"onetwo")
			_, _, err = r.other.ReadFile(t.Context(), "/run/out")
			r.fails(err, client.ErrUnfinished)

			for _, guard := range []client.Guarded{{LookFirst: true}, {Seen: seen}} {
				_, err = r.other.RemoveAll(t.Context(), "/run", guard)
				if !errors.Is(err, client.ErrBusy) || !strings.Contains(err.Error(), "/run/out is being written") {
					t.Fatal("the delete gave", err)
				}
			}
			r.more(file, "three")
			r.ok(file.Close())
			r.holds("/run/out", kept+"onetwothree")
			got, err = io.ReadAll(tail)
			r.same("the rest", got, err, "twothree")
			for item, err := range r.other.Trash(t.Context()) {
				if err != nil || name != "rewritten" || item.Entry.Unfinished || item.Entry.Size != 3 {
					t.Fatal("the trash has", item, err)
				}
			}
			if name == "rewritten" && len(r.trash()) != 1 {
				t.Fatal("the former file is not in the trash")
			}
		})
	}
}

func TestTheWholeOutputOfADeletedRunComesBackWithIt(t *testing.T) {
	force := func(r *rig, _, _ mounted) {
		r.committed(r.other.RemoveAll(r.Context(), "/lab/run", client.Guarded{Force: true}))
	}
	stories := []struct {
		name   string
		marked bool
		idle   bool // Nothing is written after the delete.
		remove func(r *rig, own, other mounted)
	}{
		{"before its first save", false, false, force},
		{"by force", true, false, force},
		{"by force, after the last write", true, true, force},
		{"by another mount", true, false, func(r *rig, _, other mounted) { r.ok(os.RemoveAll(other.at("lab/run"))) }},
		{"by its own mount", true, false, func(r *rig, own, _ mounted) { r.ok(os.RemoveAll(own.at("lab/run"))) }},
	}
	for _, story := range stories {
		t.Run(story.name, func(t *testing.T) {
			r := newRig(t)
			config := Config{}
			if story.marked {
				config = eager
			}
			m := r.mount(config)
			r.ok(os.MkdirAll(m.at("lab/run/task"), 0o755))
			r.write(m.at("lab/run/notes"), "notes")
			file, err := os.OpenFile(m.at("lab/run/task/out"), os.O_WRONLY|os.O_CREATE, 0o644)
			r.ok(err)
			defer file.Close()
			want := noise(100_000)
			r.more(file, want)
			if story.marked {
				r.awaitWriter("/lab/run/task/out", want)
			}
			story.remove(r, m, r.mount(Config{}))
			if !story.idle {
				r.more(file, noise(200_000))
				r.ok(file.Sync())
				r.more(file, "end")
				want += noise(200_000) + "end"
			}
			if err := file.Close(); story.name == "by its own mount" {
				r.ok(err)
			} else {
				r.fails(err, syscall.ESTALE)
			}
			r.awaitReleases(m)
			r.lacks("/lab/run")

			_, err = r.other.RestorePath(t.Context(), "/lab/run", client.RestoreOptions{})
			r.ok(err)
			r.holds("/lab/run/task/out", want)
			r.holds("/lab/run/notes", "notes")
		})
	}
}

// Each job says that it has started, and then waits for a line. Other copies of its descriptor have been closed by then.
func TestOnlyTheLastCloseFinishesAFile(t *testing.T) {
	const job = `sh -c 'echo one; echo >&2; read x <&3; echo two'`
	for name, script := range map[string]string{
		"a child":                 job + ` > "$0"`,
		"after the shell's close": `exec 4> "$0"; ` + job + ` >&4 4>&- & exec 4>&-; wait`,
		"after a child's close":   `{ /bin/echo one; read x <&3; /bin/true; echo >&2; read x <&3; echo two; } > "$0"`,
	} {
		t.Run(name, func(t *testing.T) {
			r := newLoneRig(t)
			m := r.mount(eager)
			cmd := exec.Command("sh", "-c", "exec 3<&0; "+script, m.at("out"))
			lines, err := cmd.StdinPipe()
			r.ok(err)
			started, err := cmd.StderrPipe()
			r.ok(err)
			r.ok(cmd.Start())
			defer func() { _, _ = lines.Close(), cmd.Wait() }()
			r.awaitWriter("/out", "one\n")
			if name == "after a child's close" {
				r.more(lines, "\n")
			}
			_, err = started.Read(make([]byte, 1))
			r.ok(err)
			_, _, err = r.other.ReadFile(t.Context(), "/out")
			r.fails(err, client.ErrUnfinished)
			r.more(lines, "\n")
			r.ok(cmd.Wait())
			r.holds("/out", "one\ntwo\n")
		})
	}
}

func TestAMappingKeepsItsFileUnfinished(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	file := r.open(m.at("f"), os.O_CREATE, "text")
	mapping, err := syscall.Mmap(int(file.Fd()), 0, 4, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	r.ok(errors.Join(err, file.Close()))
	r.awaitWriter("/f", "text")
	r.ok(syscall.Munmap(mapping))
	r.await("it is whole", func() bool { _, _, err := r.other.ReadFile(t.Context(), "/f"); return err == nil })
}

func TestARemovedFileSparesTheOneThatHasItsPath(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.ok(os.Mkdir(m.at("run"), 0o755))
	file := r.open(m.at("run/f"), os.O_CREATE|os.O_TRUNC, "first")
	r.committed(r.other.Begin().RemoveAll("/run", client.Guarded{Force: true}).
		Put("/run/f", []byte("second"), client.PutOptions{Parents: true}).Commit(t.Context()))
	r.fails(file.Close(), syscall.ESTALE)
	r.holds("/run/f", "second")
	r.lists(m.at("run"), "f")
	for item, err := range r.other.ListTrash(t.Context(), client.TrashOptions{NewestFirst: true}) {
		if err != nil || item.Path != fmt.Sprintf("/run/f.~%d~", item.Version) {
			t.Fatal("the trash has", item, err)
		}
		r.trashed(item.Path, "first")
		break
	}
}

func TestAWriterThatWasOnlyPausedFinishesItsFile(t *testing.T) {
	r := newRig(t)
	c, line := r.cluster.ClientOnLine()
	m := r.mount(Config{Client: c, timing: timing{announce: time.Millisecond, save: time.Hour}})
	file := r.open(m.at("f"), os.O_CREATE, "")
	r.awaitWriter("/f", "")
	line.Cut()
	r.await("its lease has ended", func() bool {
		info, _ := r.other.Stat(t.Context(), "/f")
		return info.Progress() == "unfinished"
	})
	line.Mend()
	r.more(file, "text")
	r.ok(file.Close())
	r.holds("/f", "text")
}

// A mapping puts the RELEASE in the outage, and the close before it.
func TestAFinishOutlastsTheTimeoutAndThoseWhoWaitForItDoNot(t *testing.T) {
	r := newRig(t)
	var cut atomic.Bool
	m := r.mount(Config{Client: r.impatientClient(&cut)})
	file := r.open(m.at("f"), os.O_CREATE, "all of it")
	reader := r.openToRead(m.at("f"))
	mapping, err := syscall.Mmap(int(file.Fd()), 0, 4, syscall.PROT_READ, syscall.MAP_SHARED)
	r.ok(errors.Join(err, file.Close()))
	cut.Store(true)
	defer cut.Store(false)
	r.ok(syscall.Munmap(mapping))
	r.await("the finish has begun", func() (begun bool) {
		m.fs.table.locked(func() { begun = len(m.fs.table.closing) > 0 })
		return begun
	})
	for range 2 {
		r.fails(flock(reader, unix.LOCK_SH|unix.LOCK_NB), syscall.EHOSTDOWN)
	}
	if kept, _ := filepath.Glob(m.spool + "/kept/*"); len(kept) > 0 {
		t.Fatal("the finish was given up, and left", kept)
	}
	cut.Store(false)
	r.ok(os.Mkdir(m.at("done"), 0o755))
	info, err := r.other.Stat(t.Context(), "/done")
	r.ok(err)
	got, _, err := r.other.At(info.Attached).ReadFile(t.Context(), "/f")
	r.same("the version of the next write", got, err, "all of it")
}

func TestACloseMakesADeadWriterLiveAgainSoThatItsMountIsAsked(t *testing.T) {
	r := newLoneRig(t)
	m := r.mount(Config{})
	file := r.openSynced(m, "f", "all of it")
	closeAndCheck := func() {
		t.Helper()
		r.ok(closeACopy(file))
		if info, err := r.other.Stat(t.Context(), "/f"); err != nil || info.Writer == nil {
			t.Fatal("after a close the file is", info, err)
		}
	}
	r.endLeases()
	r.await("the mount knows", func() bool {
		open := m.onlyFile()
		open.mu.Lock()
		defer open.mu.Unlock()
		return !open.bytes.Named()
	})
	closeAndCheck()
	r.more(file, ", and more")
	r.endLeases() // This time it is the close's own save that finds out.
	closeAndCheck()
}

func TestADisplacedWriterLeavesAWholeFile(t *testing.T) {
	r := newRig(t)
	m, text := r.mount(eager), noise(100_000)
	file := r.open(m.at("f"), os.O_CREATE, text)
	r.awaitWriter("/f", text)
	r.committed(r.other.Put(t.Context(), "/f", []byte("other"), client.PutOptions{Replace: true, Force: true}))
	r.more(file, "end")
	r.closesDisplaced(m, file, "/f")
	r.holds("/f", text+"end")
}

// No timer runs here, so only the early close can have marked the file.
func TestAnEmptyFileIsNotPublishedAsWholeWhileItsWriterHasAnotherDescriptor(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	file := r.open(m.at("out"), os.O_CREATE, "")
	other, err := syscall.Dup(int(file.Fd()))
	r.ok(err)
	r.ok(syscall.Close(other))
	_, _, err = r.other.ReadFile(t.Context(), "/out")
	r.fails(err, client.ErrUnfinished)
	r.more(file, "result")
	r.ok(file.Close())
	r.holds("/out", "result")
}

func TestAQuietOpenFileDoesNotKeepChanging(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	file := r.open(m.at("log"), os.O_CREATE|os.O_APPEND, "line")
	r.ok(file.Sync())
	info, err := r.other.Stat(t.Context(), "/log")
	r.ok(err)

	m.attend()
	r.committed(r.other.Begin().IfUnchanged("/log", info.Version).Put("/report", nil, client.PutOptions{}).Commit(t.Context()))
	r.ok(file.Close())
	r.awaitReleases(m)
	r.holds("/log", "line")
}

// The last commit of each is the finish, for which nobody waits.
func TestWhatAFileCostsInCommits(t *testing.T) {
	r := newLoneRig(t)
	m := r.mount(Config{})
	for _, step := range []struct {
		script, want string
		commits      int
	}{
		{`: > "$0"`, "", 2},
		{`echo x > "$0"`, "x\n", 3},
		{`rm "$0"; exec env echo y > "$0"`, "y\n", 3},
		{`rm "$0"; { env echo z; :; } > "$0"`, "z\n", 3},
		{`mv "$0" "$0.old"; cp -p "$0.old" "$0"`, "z\n", 3},
	} {
		commits := r.versionsChanging("/f", func() {
			r.ok(exec.Command("sh", "-c", step.script, m.at("f")).Run())
			r.awaitReleases(m)
		})
		r.isWhole("/f", step.want)
		if commits != step.commits {
			t.Fatalf("%s: %d commits", step.script, commits)
		}
	}
}

// Nothing here waits for the mount, but through the servers.
func TestAFileIsWholeForWhateverBeginsAfterItsLastClose(t *testing.T) {
	r := newRig(t)
	m, ctx := r.mount(Config{}), t.Context()
	for name, follow := range map[string]func(path string) (client.View, string){
		"read": func(path string) (client.View, string) { return r.other.View, path },
		"name": func(path string) (client.View, string) {
			r.committed(r.other.NameVersion(ctx, path[1:], 0))
			return r.other.AtName(path[1:]), path
		},
		"pin": func(path string) (client.View, string) {
			pin, err := r.other.Pin(ctx, 0)
			r.ok(err)
			return pin.View, path
		},
		"copy": func(path string) (client.View, string) {
			r.committed(r.other.Copy(ctx, path, path+".copy", client.CopyOptions{}))
			return r.other.View, path + ".copy"
		},
		"lock": func(path string) (client.View, string) {
			r.ok(r.other.NewLock(client.Flock).Acquire(ctx, path, client.LockOptions{}))
			return r.other.At(r.other.Seen()), path
		},
		"stat": func(path string) (client.View, string) {
			infos, err := r.other.StatAll(ctx, []string{"/dir", "/elsewhere"})
			r.ok(err)
			return r.other.At(infos[0].Version), path
		},
		"next-write": func(path string) (client.View, string) {
			r.ok(os.Mkdir(m.at(path+".done"), 0o755))
			info, err := r.other.Stat(ctx, path+".done")
			r.ok(err)
			return r.other.At(info.Attached), path
		},
	} {
		for i := range 10 {
			path := fmt.Sprint("/", name, i)
			if name == "stat" {
				r.ok(os.MkdirAll(m.at("dir"), 0o755))
				path = "/dir" + path
			}
			file := r.open(m.at(path), os.O_CREATE, "all of it")
			if name == "lock" {
				r.ok(flock(file, unix.LOCK_EX))
			}
			r.ok(file.Close())
			view, path := follow(path)
			got, _, err := view.ReadFile(ctx, path)
			r.same(path, got, err, "all of it")
		}
	}
}

func TestAClosedFileIsWholeForAReadThroughASymlink(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.ok(os.Symlink(".", m.at("latest")))
	for i := range 20 {
		r.ok(r.open(m.at(fmt.Sprint(i)), os.O_CREATE, "all of it").Close())
		file, err := r.other.FS(t.Context()).Open(fmt.Sprint("latest/", i))
		r.ok(err)
		r.ok(file.Close())
	}
}

// The mount cannot answer while its files are stalled, and has minutes for that here.
func TestOnlyAShallowStatOfABusyDirectoryAsksNoMount(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	var mappings [][]byte
	for i := range 17 {
		file := r.open(m.at(fmt.Sprint(i)), os.O_CREATE, "all of it")
		mapping, err := syscall.Mmap(int(file.Fd()), 0, 1, syscall.PROT_READ, syscall.MAP_SHARED)
		r.ok(errors.Join(err, file.Close()))
		mappings = append(mappings, mapping)
	}
	resume := m.stall()
	for _, mapping := range mappings {
		r.ok(syscall.Munmap(mapping))
	}
	for _, paths := range [][]string{{"/"}, {"/", "/absent"}} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		infos, err := r.other.StatAll(ctx, paths)
		cancel()
		if err == nil {
			t.Error("before the mount had answered,", paths, "gave", infos[0])
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	shallow, err := r.other.Shallow().Stat(ctx, "/")
	resume()
	plain, errPlain := r.other.Stat(t.Context(), "/")
	if err != nil || errPlain != nil || shallow.GetOpen() != 17 || plain.GetOpen() != 0 {
		t.Fatal("the root was", shallow, err, "and then", plain, errPlain)
	}
}

// Mappings hold the files, so that their RELEASEs come at once, and after what others have done to some.
func TestFilesThatAreReleasedTogetherEachEndAsIfAlone(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	names := []string{"a", "removed", "b", "replaced", "moved", "c"}
	var mappings [][]byte
	for _, name := range names {
		file := r.open(m.at(name), os.O_CREATE, name)
		mapping, err := syscall.Mmap(int(file.Fd()), 0, 1, syscall.PROT_READ, syscall.MAP_SHARED)
		r.ok(errors.Join(err, file.Close()))
		mappings = append(mappings, mapping)
	}
	r.committed(r.other.Begin().Remove("/removed", client.RemoveOptions{Force: true}).
		Put("/replaced", []byte("other"), client.PutOptions{Replace: true, Force: true}).
		Move("/moved", "/there", client.MoveOptions{}).Commit(t.Context()))
	m.fs.table.locked(func() { m.fs.table.groups += 100 }) // A busy mount gathers for longest.
	for _, mapping := range mappings {
		r.ok(syscall.Munmap(mapping))
	}
	r.await("the kernel has let go", func() (gone bool) {
		m.fs.table.locked(func() { gone = len(m.fs.table.handles) == 0 })
		return gone
	})
	r.ok(os.Mkdir(m.at("done"), 0o755))
	done, err := r.other.Stat(t.Context(), "/done")
	r.ok(err)
	for path, want := range map[string]string{"/a": "a", "/b": "b", "/c": "c", "/there": "moved", "/replaced": "other"} {
		got, _, err := r.other.At(done.Attached).ReadFile(t.Context(), path)
		r.same(path, got, err, want)
	}
	if whole := r.wholeInTrash(); len(whole) != 2 {
		t.Fatalf("the whole items are %q", whole)
	}
	r.trashed("/removed", "removed")
}

// The job's programs are the system's, and its directory is open to all, so it needs nothing of the test's own.
func TestEveryKindOfCallerIsServedAlike(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it takes root")
	}
	const job = `set -e
		exec 3> out; /bin/echo one >&3; echo >&2; read go; /bin/echo two >&3; exec 3>&-
		exec 4<> scratch; rm scratch; /bin/echo scratch >&4; exec 4>&-
		exec 5> lock; flock -n 5; if flock -n lock true; then exit 1; fi; rm lock; exec 5>&-
		echo draft > draft; ln draft published; rm draft; echo more >> published
		mkdir d; cp out d/copy; cd -P d; mv ../d ../e; /bin/echo three >> copy`
	r := newLoneRig(t)
	m := r.mount(Config{AllowOther: true})
	nobody := &syscall.Credential{Uid: 65534, Gid: 65534}
	for name, caller := range map[string]syscall.SysProcAttr{
		"/root":              {},
		"/unprivileged":      {Credential: nobody},
		"/own-pid-namespace": {Cloneflags: syscall.CLONE_NEWPID},
		"/both":              {Credential: nobody, Cloneflags: syscall.CLONE_NEWPID},
	} {
		r.ok(errors.Join(os.Mkdir(m.at(name), 0o777), os.Chmod(m.at(name), 0o777)))
		cmd := exec.Command("/bin/sh", "-c", "cd -P /proc/self/fd/3 || exit; "+job)
		cmd.Dir, cmd.Env = "/", []string{"PATH=/usr/bin:/bin"}
		cmd.SysProcAttr = &caller
		cmd.ExtraFiles = []*os.File{r.openToRead(m.at(name))}
		input, err := cmd.StdinPipe()
		r.ok(err)
		output, err := cmd.StderrPipe()
		r.ok(errors.Join(err, cmd.Start()))
		defer input.Close()
		_, err = output.Read(make([]byte, 1))
		r.ok(err)
		r.holdsUnfinished(name+"/out", "one\n")
		r.more(input, "\n")
		complaints, _ := io.ReadAll(output)
		if err := cmd.Wait(); err != nil {
			t.Fatalf("%s: %v: %s", name, err, complaints)
		}
		r.holds(name+"/out", "one\ntwo\n")
		r.holds(name+"/published", "draft\nmore\n")
		r.holds(name+"/e/copy", "one\ntwo\nthree\n")
		if sizes := r.trash()[name+"/scratch"]; slices.Max(append(sizes, 0)) > 0 {
			t.Errorf("%s: the trash has scratch files of %v bytes", name, sizes)
		}
		log, err := r.other.Log(t.Context(), name+"/draft", 1)
		r.ok(err)
		if user := log[0].GetOrigin().GetUser(); user == "" || (user == "root") != (caller.Credential == nil) {
			t.Errorf("%s: the draft was removed by %q", name, user)
		}
		r.committed(r.other.RemoveAll(t.Context(), name, client.Guarded{Seen: r.version()}))
	}
}

func TestTheOutputOfAPrivateRunIsNotRestoredIntoAnOpenOne(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.ok(os.Mkdir(m.at("run"), 0o700))
	file, err := os.OpenFile(m.at("run/out"), os.O_WRONLY|os.O_CREATE, 0o644)
	r.ok(err)
	defer file.Close()
	r.ok(os.RemoveAll(m.at("run")))
	r.ok(os.Mkdir(m.at("run"), 0o755))
	r.more(file, "secret")
	r.ok(file.Close())
	r.awaitReleases(m)
	for _, from := range []string{"/run", "/run/out"} {
		_, err := r.other.RestorePath(t.Context(), from, client.RestoreOptions{})
		r.fails(err, client.ErrExists)
		r.lacks("/run/out")
	}
	r.ok(os.Chmod(m.at("run"), 0o700))
	_, err = r.other.RestorePath(t.Context(), "/run/out", client.RestoreOptions{})
	r.ok(err)
}

func TestARestoreOfAWritersOutputLeavesTheFileOfARerun(t *testing.T) {
	r := newLoneRig(t)
	m := r.mount(Config{})
	for run, story := range map[string]string{
		"/whole": "put close", "/died-before": "put die close", "/died-after": "close put die",
	} {
		r.replace(run+"/notes", "notes")
		file, err := os.OpenFile(m.at(run+"/out"), os.O_WRONLY|os.O_CREATE, 0o644)
		r.ok(err)
		defer file.Close()
		r.ok(errors.Join(os.Remove(m.at(run+"/notes")), os.Remove(m.at(run+"/out"))))
		r.more(file, "first")
		for step := range strings.FieldsSeq(story) {
			switch step {
			case "put":
				r.replace(run+"/out", "the rerun")
			case "die":
				r.committed(r.other.Begin().Patch(&api.Patch{Path: run + "/out", Save: &api.Save{Writer: 1, Number: 1}}).Commit(t.Context()))
			case "close":
				r.ok(file.Close())
				r.awaitReleases(m)
			}
		}
		_, err = r.other.RestorePath(t.Context(), run, client.RestoreOptions{})
		r.fails(err, client.ErrExists)
		if now, err := r.other.Stat(t.Context(), run+"/out"); now.GetSize() != uint64(len("the rerun")) {
			t.Errorf("%s/out has %d bytes: %v", run, now.GetSize(), err)
		}
	}
}
