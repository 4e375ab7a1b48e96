//go:build linux

package mount

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/internal/lab/known"
)

func TestAProgramThatDropsItsOwnFilesNameClosesItWithoutAnError(t *testing.T) {
	r := newQuietRig(t)
	m := r.mount(Config{})
	for name, drop := range map[string]func(){
		"removed": func() { r.ok(os.Remove(m.at("f"))) },
		"published by a link": func() {
			r.ok(errors.Join(os.Link(m.at("f"), m.at("published")), os.Remove(m.at("f"))))
		},
		"replaced, as a log is by its compaction": func() {
			r.write(m.at("next"), "")
			r.ok(os.Rename(m.at("next"), m.at("f")))
		},
	} {
		for _, later := range []string{"", " and more"} {
			t.Log(name, later)
			file, err := os.OpenFile(m.at("f"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
			r.ok(err)
			defer file.Close()
			r.more(file, name)
			drop()
			if later == "" {
				r.ok(file.Close())
			} else {
				r.more(file, later)
				r.fails(file.Close(), syscall.ESTALE)
			}
			r.awaitReleases(m)
			r.newestInTrash(name + later)
			r.ok(os.RemoveAll(m.at("published")))
		}
	}
}

func TestAProgramIsToldThatAnotherHasRemovedAllThatItWrote(t *testing.T) {
	r := newQuietRig(t)
	m := r.mount(Config{})
	for _, script := range []string{`rm "$0"`, `: > "$0.new"; mv "$0.new" "$0"`} {
		file := r.open(m.at("f"), os.O_CREATE|os.O_TRUNC, script)
		r.ok(exec.Command("sh", "-c", script, m.at("f")).Run())
		r.fails(file.Close(), syscall.ESTALE)
		r.newestInTrash(script)
	}
}

// The file waits in the socket of an older process. By the second close its sender has no socket left.
func TestAFileThatMayHaveBeenSentIsLookedForAtEveryLaterClose(t *testing.T) {
	r := newQuietRig(t)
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

// Linux shows what waits in a socket only since 5.6, and a descriptor's inode since 5.14.
func TestWhatAnOlderKernelDoesNotShowIsNotTakenForTheFile(t *testing.T) {
	r := &rig{TB: t}
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	r.ok(err)
	defer unix.Close(ends[0])
	defer unix.Close(ends[1])
	dir := t.TempDir()
	r.ok(errors.Join(os.Mkdir(filepath.Join(dir, "fd"), 0o755), os.Mkdir(filepath.Join(dir, "fdinfo"), 0o755)))
	r.ok(os.Symlink(fmt.Sprint("/proc/self/fd/", ends[0]), filepath.Join(dir, "fd/1")))
	r.write(filepath.Join(dir, "fdinfo/1"), "pos:\t0\nflags:\t02\n")
	for _, starting := range []bool{false, true} {
		held, err := process{dir: dir, starting: starting}.descriptors(fileID{device: 1, ino: 2}, func() {})
		doubt := err != nil || len(held) == 1 && held[0].inFlight
		if !doubt {
			t.Errorf("starting is %v: it has %+v", starting, held)
		}
	}
}

// A search that takes no steps is given up as stuck, however much progress it makes.
func TestASearchTakesAStepForEachProcess(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "output"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	var stat unix.Stat_t
	if err := unix.Stat(file.Name(), &stat); err != nil {
		t.Fatal(err)
	}
	steps := 0
	s := search{
		fileID:   fileID{device: deviceOf(file.Name()), ino: stat.Ino},
		openers:  slices.Repeat([]uint32{uint32(os.Getpid())}, 5),
		step:     func() { steps++ },
		sendable: new(atomic.Bool),
	}
	s.pass()
	if steps < len(s.openers) {
		t.Errorf("%d steps were taken in looking at %d processes", steps, len(s.openers))
	}
}

// One process with thousands of descriptors can take a busy machine over a second to look at.
func TestASearchTakesAStepForEachDescriptor(t *testing.T) {
	const descriptors = 200
	for range descriptors {
		file, err := os.Open(os.DevNull)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
	}
	steps := 0
	s := search{fileID: fileID{device: 1, ino: 2}, step: func() { steps++ }, sendable: new(atomic.Bool)}
	s.inProcess(uint32(os.Getpid()), false)
	if steps < descriptors {
		t.Errorf("%d steps were taken in looking at over %d descriptors", steps, descriptors)
	}
}

// The socket holds another descriptor, which puts the close in doubt on any machine, as an unreadable process does on some.
// No timer runs here, so a version that has the file as unfinished is what a kill straight after the close would leave.
func TestTheLastCloseOfAProgramWithAUnixSocketFinishesItsFile(t *testing.T) {
	known.Bug(t)
	r := newQuietRig(t)
	m := r.mount(Config{})
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	r.ok(err)
	defer unix.Close(ends[0])
	defer unix.Close(ends[1])
	r.ok(unix.Sendmsg(ends[0], []byte{0}, unix.UnixRights(unix.Stderr), nil, 0))
	r.ok(r.open(m.at("f"), os.O_CREATE, "all of it").Close())
	r.awaitReleases(m)
	now, err := r.other.Version(t.Context())
	r.ok(err)
	for version := uint64(1); version <= now; version++ {
		if info, err := r.other.At(version).Stat(t.Context(), "/f"); err == nil && info.Unfinished {
			t.Errorf("version %d has the closed file as unfinished", version)
		}
	}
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
	r := newQuietRig(t)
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
	// While the device lasts, the close of any file of this name on the machine is in doubt.
	file := r.open(m.at("image-of-a-loop-test"), os.O_CREATE, "header")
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
	r := newQuietRig(t)
	file := r.open(r.mount(Config{}).at("f"), os.O_CREATE, "header")
	ring := r.ringWith(file)
	r.staysUnfinished(file, func() { r.ok(unix.Close(ring)) })
}

// The ring is registered with a thread, and has no descriptor or mapping.
func TestAHolderOfWhichProcGivesNoSignKeepsItsFileUnfinished(t *testing.T) {
	known.Bug(t)
	const registerRings, unregisterRings, byRegisteredRing = 20, 21, 1 << 31
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	r := newQuietRig(t)
	file := r.open(r.mount(Config{}).at("f"), os.O_CREATE, "header")
	ring := r.ringWith(file)
	r.register(ring, registerRings, unsafe.Pointer(&[4]uint32{2: uint32(ring)}))
	r.ok(unix.Close(ring))
	r.staysUnfinished(file, func() {
		_, _, _ = unix.Syscall6(unix.SYS_IO_URING_REGISTER, 0, unregisterRings|byRegisteredRing, uintptr(unsafe.Pointer(new([4]uint32))), 1, 0, 0)
	})
}

// An older process has come to hold a descriptor in a socket, which has nothing to do with the file.
func TestADescriptorInAStrangersSocketLeavesNoCloseInDoubt(t *testing.T) {
	r := newQuietRig(t)
	m := r.mount(Config{})
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	r.ok(err)
	theirs := os.NewFile(uintptr(ends[1]), "socket")
	defer r.startWith(theirs, "read x; exit 0")()
	file := r.open(m.at("f"), os.O_CREATE, "all of it")
	r.ok(unix.Sendmsg(ends[0], []byte{0}, unix.UnixRights(unix.Stderr), nil, 0))
	r.ok(errors.Join(unix.Close(ends[0]), theirs.Close(), file.Close()))
	r.awaitReleases(m)
	for version := range r.version() {
		if info, err := r.other.At(version+1).Stat(t.Context(), "/f"); err == nil && info.Unfinished {
			t.Errorf("version %d has the closed file as unfinished", version+1)
		}
	}
}
