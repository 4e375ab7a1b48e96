//go:build linux

package mount

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// editBesideAWriter begins to edit a file that another client is writing.
func (r *rig) editBesideAWriter(m mounted) (*os.File, otherWriter) {
	r.Helper()
	r.replace("/f", "half a li")
	writer := r.writeElsewhere("/f")
	return r.open(m.at("f"), 0, "H"), writer
}

func (r *rig) losesToAReplacement(m mounted, file *os.File) {
	r.Helper()
	r.committed(r.other.Put(r.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.closesDisplaced(m, file, "/f")
}

// closesDisplaced closes a file that another client has replaced, and then puts its item of the trash in that one's place.
func (r *rig) closesDisplaced(m mounted, file *os.File, path string) {
	r.Helper()
	r.fails(file.Close(), syscall.ESTALE)
	r.awaitReleases(m)
	for item, err := range r.other.ListTrash(r.Context(), client.TrashOptions{NewestFirst: true}) {
		r.ok(err)
		r.committed(r.other.Remove(r.Context(), path, client.RemoveOptions{Force: true}))
		_, err = r.other.RestoreTrash(r.Context(), item.Id, path)
		r.ok(err)
		return
	}
	r.Fatal("the trash is empty")
}

func TestADisplacedEditIsNotWholeIfAWriterWasSeenToDieAfterItsOpen(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	file, writer := r.editBesideAWriter(m)
	r.ok(file.Sync())
	writer.die()
	r.lookAt(m)
	r.more(file, "A")
	r.losesToAReplacement(m, file)
	r.holdsUnfinished("/f", "HAlf a li")
}

func TestADisplacedEditIsNotWholeIfAWriterDiesUnseen(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	file, writer := r.editBesideAWriter(m)
	writer.die()
	r.losesToAReplacement(m, file)
	r.holdsUnfinished("/f", "Half a li")
}

func TestADisplacedEditIsWholeIfTheDeadWritersFileHasBeenFinished(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.leaveUnfinished("/f", "all of it")
	file := r.open(m.at("f"), 0, "A")
	r.declareWhole("/f")
	r.lookAt(m)
	r.losesToAReplacement(m, file)
	r.holds("/f", "All of it")
}

func TestACopyOfAFileThatWasOpenedUnfinishedAndHasBeenReplacedIsNotWhole(t *testing.T) {
	for name, before := range map[string]func(r *rig){
		"unfinished": func(*rig) {},
		"finished with more": func(r *rig) {
			more := &api.Edit{Append: true, Content: &api.Edit_Data{Data: []byte("more")}}
			r.committed(r.other.Begin().Patch(&api.Patch{Path: "/f", Edits: []*api.Edit{more}}).Commit(r.Context()))
			r.declareWhole("/f")
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m := r.mount(Config{})
			r.leaveUnfinished("/f", "some")
			source, target := r.openToRead(m.at("f")), r.open(m.at("copy"), os.O_CREATE, "")
			before(r)
			r.moves("/f", "/moved")
			r.replace("/moved", "same")
			_, err := io.Copy(target, source)
			r.ok(errors.Join(err, target.Close()))
			r.holdsUnfinished("/copy", "some")
		})
	}
}

// No timer runs here. Each story makes a commit for an open file, and returns what lets go of the file.
func TestNoVersionHasAnOpenFileAsWhole(t *testing.T) {
	closing := func(r *rig, file *os.File) func() { return func() { r.ok(file.Close()) } }
	stories := []struct {
		name  string
		flags int
		saved string
		act   func(r *rig, m mounted, file *os.File) (letGo func())
	}{
		{"created exclusively", os.O_EXCL, "", func(r *rig, _ mounted, file *os.File) func() { return closing(r, file) }},
		{"synced", 0, "header", func(r *rig, _ mounted, file *os.File) func() {
			r.ok(file.Sync())
			return closing(r, file)
		}},
		{"renamed", 0, "header", func(r *rig, m mounted, file *os.File) func() {
			r.ok(errors.Join(os.Rename(m.at("f"), m.at("g")), os.Rename(m.at("g"), m.at("f"))))
			return closing(r, file)
		}},
		{"unlocked", 0, "header", func(r *rig, _ mounted, file *os.File) func() {
			r.ok(errors.Join(flock(file, unix.LOCK_EX), flock(file, unix.LOCK_UN)))
			return closing(r, file)
		}},
		{"forked", 0, "header", func(r *rig, _ mounted, file *os.File) func() {
			r.ok(exec.Command("true").Run())
			return closing(r, file)
		}},
		{"with a high descriptor", 0, "header", func(r *rig, _ mounted, file *os.File) func() {
			for range 300 {
				other, err := os.Open(os.DevNull)
				r.ok(err)
				r.Cleanup(func() { other.Close() })
			}
			high, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 600)
			r.ok(errors.Join(err, file.Close()))
			return func() { r.ok(syscall.Close(high)) }
		}},
		{"mapped", 0, "header", func(r *rig, _ mounted, file *os.File) func() {
			mapping, err := syscall.Mmap(int(file.Fd()), 0, 4, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
			r.ok(errors.Join(err, file.Close()))
			return func() { r.ok(syscall.Munmap(mapping)) }
		}},
		{"left to a grandchild", 0, "header", func(r *rig, _ mounted, file *os.File) func() {
			end := r.startWith(file, `exec 4<&0; (read x <&4 &) ; exit`)
			r.ok(file.Close())
			return end
		}},
		{"on its way through a socket", 0, "header", func(r *rig, _ mounted, file *os.File) func() {
			ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
			r.ok(err)
			r.ok(unix.Sendmsg(ends[0], []byte{0}, unix.UnixRights(int(file.Fd())), nil, 0))
			r.ok(file.Close())
			return func() { r.ok(errors.Join(unix.Close(ends[0]), unix.Close(ends[1]))) }
		}},
	}
	r := newLoneRig(t)
	m := r.mount(Config{})
	for _, story := range stories {
		t.Log(story.name)
		since, err := r.other.Version(t.Context())
		r.ok(err)
		file := r.open(m.at("f"), os.O_CREATE|story.flags, "header")
		letGo := story.act(r, m, file)
		r.holdsUnfinished("/f", story.saved)
		r.neverWhole("/f", since)
		_, err = r.other.Remove(t.Context(), "/f", client.RemoveOptions{})
		r.fails(err, client.ErrBusy)
		letGo()
		r.await("it is whole", func() bool { info, _ := r.other.Stat(t.Context(), "/f"); return !info.GetUnfinished() })
		r.holds("/f", "header")
		r.ok(os.Remove(m.at("f")))
	}
}

func TestAnOrdinaryLastCloseFinishesItsFileBeforeItReturns(t *testing.T) {
	r := newLoneRig(t)
	m := r.mount(Config{})
	for _, script := range []string{
		`{ /bin/echo one; /bin/echo two; } > "$0"`,
		`exec 3<> "$0"; /bin/echo one >&3; echo two >&3`,
		`printf 'one\ntwo\n' | dd conv=excl,fsync status=none of="$0"`,
	} {
		r.ok(exec.Command("sh", "-c", script, m.at("f")).Run())
		r.isWhole("/f", "one\ntwo\n")
		r.ok(os.Remove(m.at("f")))
	}
}

func TestADisplacedEditInheritsTheWritersOfItsBase(t *testing.T) {
	r := newRig(t)
	m, text := r.mount(Config{}), noise(100_000)
	r.write(m.at("f"), text)
	r.writeElsewhere("/f")
	editor := r.open(m.at("f"), 0, "edited")
	r.committed(r.other.Put(t.Context(), "/f", []byte("replacement"), client.PutOptions{Replace: true}))
	r.closesDisplaced(m, editor, "/f")
	r.holdsUnfinished("/f", "edited"+text[6:])
}

func TestAWriterWhoseLeaseEndedDoesNotFinishForOneWhoDied(t *testing.T) {
	r := newRig(t)
	c, line := r.cluster.ClientOnLine()
	m := r.mount(Config{Client: c})
	r.leaveUnfinished("/log", "half a li")
	file := r.open(m.at("log"), os.O_APPEND, "one")
	m.attend()
	line.Cut()
	r.await("its lease has ended", func() bool { info, _ := r.other.Stat(t.Context(), "/log"); return info.Progress() == "unfinished" })
	line.Mend()
	r.more(file, "two")
	r.ok(file.Close())
	r.holdsUnfinished("/log", "half a lionetwo")
}

func TestAMarkThatTimedOutIsFinishedByTheClose(t *testing.T) {
	for name, flags := range map[string]int{"new": os.O_CREATE, "appended": os.O_APPEND, "rewritten": os.O_TRUNC} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			var deaf atomic.Bool
			m := r.garbledMount(&deaf)
			if flags != os.O_CREATE {
				r.committed(r.other.Put(t.Context(), "/f", nil, client.PutOptions{}))
			}
			file := r.open(m.at("f"), flags, "first")
			deaf.Store(true)
			m.attend()
			deaf.Store(false)
			m.attend()
			r.more(file, "last")
			r.ok(file.Close())
			r.holds("/f", "firstlast")
		})
	}
}

func TestAPartInTheTrashIsUnfinished(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.ok(os.Mkdir(m.at("run"), 0o755))
	file, err := os.OpenFile(m.at("run/out"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
	r.ok(err)
	defer file.Close()
	r.more(file, "first")
	r.ok(os.RemoveAll(m.at("run")))
	r.more(file, "second")
	r.ok(file.Sync())
	for item, err := range r.other.ListTrash(t.Context(), client.TrashOptions{Path: "/run/out"}) {
		if err != nil || !item.Entry.Unfinished {
			t.Fatal("the trash has", item, err)
		}
	}
	r.ok(file.Close())
	r.awaitReleases(m)
	_, err = r.other.RestorePath(t.Context(), "/run", client.RestoreOptions{})
	r.ok(err)
	r.holds("/run/out", "firstsecond")
}

func TestASynchronousWriteIsSavedWhenItReturns(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	for name, flags := range map[string]int{
		"/written": os.O_WRONLY | syscall.O_SYNC, "/appended": os.O_RDWR | os.O_APPEND | syscall.O_DSYNC, "/cached": os.O_RDWR | syscall.O_SYNC,
	} {
		file, err := os.OpenFile(m.at(name), os.O_CREATE|flags, 0o644)
		r.ok(err)
		defer file.Close()
		for i := range 2 {
			r.more(file, "line")
			r.holdsUnfinished(name, strings.Repeat("line", i+1))
		}
	}
}

func TestATruncationCutsNothingThatIsWrittenAfterIt(t *testing.T) {
	for name, truncate := range map[string]func(r *rig, m mounted) *os.File{
		"by open": func(r *rig, m mounted) *os.File {
			r.write(m.at("log"), "yesterday")
			return r.open(m.at("log"), os.O_TRUNC|os.O_APPEND, "")
		},
		"of an empty file": func(r *rig, m mounted) *os.File {
			r.write(m.at("log"), "")
			return r.open(m.at("log"), os.O_TRUNC|os.O_APPEND, "")
		},
		"of a new file": func(r *rig, m mounted) *os.File { return r.open(m.at("log"), os.O_CREATE|os.O_TRUNC|os.O_APPEND, "") },
		"by ftruncate": func(r *rig, m mounted) *os.File {
			file := r.open(m.at("log"), os.O_CREATE|os.O_APPEND, "yesterday")
			r.ok(errors.Join(file.Sync(), file.Truncate(0)))
			return file
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m, elsewhere := r.mount(Config{}), r.mount(Config{})
			file := truncate(r, m)
			r.ok(appendTo(elsewhere.at("log"), []byte("later")))
			r.ok(os.Chmod(elsewhere.at("log"), 0o600))
			r.more(file, "last")
			r.ok(file.Close())
			r.holds("/log", "laterlast")
			if mode := r.stat(elsewhere.at("log")).Mode(); mode != 0o600 {
				t.Fatal("its mode is", mode)
			}
		})
	}
}

func TestALinkToAnOpenFileIsWholeOnlyIfItHasAllOfIt(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	source := r.open(m.at("f"), os.O_CREATE|os.O_EXCL, "one")
	r.ok(os.Link(m.at("f"), m.at("part")))
	r.more(source, "two")
	r.ok(errors.Join(os.Link(m.at("f"), m.at("g")), os.Rename(m.at("g"), m.at("all"))))
	r.holdsUnfinished("/all", "onetwo")
	r.ok(errors.Join(os.Remove(m.at("f")), source.Close()))
	r.holds("/all", "onetwo")
	r.holdsUnfinished("/part", "one")
	r.fails(os.Link(m.at("part"), m.at("h")), syscall.EPERM)
}

// After the move, the mount has two nodes for the file, and a rewrite leaves a client's own marks in place.
func TestARewriteOnTheWritersOwnMountEndsUpWhole(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	first := r.open(m.at("f"), os.O_CREATE, "first")
	r.ok(first.Sync())
	r.committed(r.other.Move(t.Context(), "/f", "/g", client.MoveOptions{}))
	r.write(m.at("g"), "second")
	r.ok(first.Close())
	r.holds("/g", "second")
}

func TestANewFileWhoseSaveTimedOutDoesNotTakeOverItsSuccessor(t *testing.T) {
	r := newRig(t)
	var deaf atomic.Bool
	m := r.garbledMount(&deaf)
	file := r.open(m.at("f"), os.O_CREATE|os.O_APPEND, "line")
	deaf.Store(true)
	_ = file.Sync() // It times out.
	deaf.Store(false)
	if _, err := r.other.Stat(t.Context(), "/f"); err != nil {
		t.Skip("the connection broke before the save was sent:", err)
	}
	private := client.Metadata{Mode: new(uint32(0o600))}
	r.committed(r.other.Put(t.Context(), "/f", []byte("secret"), client.PutOptions{Replace: true, Force: true, Metadata: private}))
	r.ok(file.Close())
	r.holds("/f", "secret")
	if info, err := r.other.Stat(t.Context(), "/f"); err != nil || info.Mode != 0o600 {
		t.Fatal("it has become", info, err)
	}
}

// The descriptor waits in a socket that only an older process has.
func TestAFileThatWasSentThroughASocketThatHasGoneStaysUnfinished(t *testing.T) {
	r := newLoneRig(t)
	m := r.mount(Config{})
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	r.ok(err)
	theirs := os.NewFile(uintptr(ends[1]), "socket")
	defer r.startWith(theirs, "read x; exit 0")()
	file := r.open(m.at("f"), os.O_CREATE, "header")
	r.ok(unix.Sendmsg(ends[0], []byte{0}, unix.UnixRights(int(file.Fd())), nil, 0))
	r.ok(errors.Join(unix.Close(ends[0]), theirs.Close(), file.Close()))
	r.holdsUnfinished("/f", "header")
}

func TestTruncatingADeadWritersEmptyFileStartsItAfresh(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.leaveUnfinished("/f", "")
	r.write(m.at("f"), "")
	r.holds("/f", "")
}

func TestAMarkedFileThatIsMovedTooDeepForAClaimIsStillSaved(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	file := r.open(m.at("f"), os.O_CREATE|os.O_EXCL, "one")
	dir := strings.Repeat("/d", api.MaxClaimDepth)
	r.committed(r.other.Begin().Mkdir(dir, client.MkdirOptions{Parents: true}).Move("/f", dir+"/f", client.MoveOptions{}).Commit(t.Context()))
	r.ok(file.Sync())
	r.holdsUnfinished(dir+"/f", "one")
	r.ok(file.Close())
	r.holds(dir+"/f", "one")
}

// copyRange copies as cp does since coreutils 9.
func (r *rig) copyRange(from, to string) {
	r.Helper()
	source, err := os.Open(from)
	r.ok(err)
	defer source.Close()
	target := r.open(to, os.O_CREATE|os.O_TRUNC, "")
	_, err = io.Copy(target, source)
	r.ok(errors.Join(err, target.Close()))
}

func TestACopyOnAMountOfADeadWritersFileIsNotWhole(t *testing.T) {
	if version, _ := exec.Command("cp", "--version").Output(); !regexp.MustCompile(`GNU coreutils\) (9|\d\d)\.`).Match(version) {
		t.Skip("this cp may only read and write")
	}
	r := newLoneRig(t)
	m := r.mount(Config{})
	r.leaveUnfinished("/f", "half a li")
	r.ok(exec.Command("cp", m.at("f"), m.at("copy")).Run())
	r.awaitReleases(m)
	r.holdsUnfinished("/copy", "half a li")
}

func TestNoVersionHasTheCopyOfAPartAsWholeUntilItIsRewritten(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	for _, part := range []string{"half a li", noise(3 << 20)} {
		r.leaveUnfinished("/f", part)
		since, err := r.other.Version(t.Context())
		r.ok(err)
		r.copyRange(m.at("f"), m.at("copy"))
		r.awaitReleases(m)
		r.holdsUnfinished("/copy", part)
		r.neverWhole("/copy", since)
		r.shows(m.at("copy"), part)

		r.declareWhole("/f")
		r.copyRange(m.at("f"), m.at("copy"))
		r.holds("/copy", part)
	}
}

func TestACopyOfAnOpenFileIsWholeOnlyIfItsWriterMakesIt(t *testing.T) {
	r := newLoneRig(t)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	m := r.mount(Config{})
	file := r.open(m.at("f"), os.O_CREATE, "header")
	r.copyRange(m.at("f"), m.at("own"))
	r.holds("/own", "header")

	end := r.startWith(file, "read x; exit 0")
	defer end()
	r.ok(file.Close())
	r.copyRange(m.at("f"), m.at("copy"))
	r.holdsUnfinished("/copy", "header")
}

func TestACopyOfADeadWritersFileIsNotWholeThoughTheCopierMayWriteThat(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.leaveUnfinished("/f", "half a li")
	r.open(m.at("f"), 0, "")
	r.copyRange(m.at("f"), m.at("copy"))
	r.holdsUnfinished("/copy", "half a li")
}

// The source was opened while it was unfinished, as it may be straight after a close that was in doubt.
func TestACopyOfAFileThatHasBeenFinishedSinceIsWhole(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.leaveUnfinished("/f", "all of it")
	source, target := r.openToRead(m.at("f")), r.open(m.at("copy"), os.O_CREATE, "")
	r.declareWhole("/f")
	_, err := io.Copy(target, source)
	r.ok(errors.Join(err, target.Close()))
	r.holds("/copy", "all of it")
}

func TestAnEditOfADeadWritersFileThatIsDisplacedIsNotWhole(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.leaveUnfinished("/f", "half a li")
	file := r.open(m.at("f"), 0, "H")
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.closesDisplaced(m, file, "/f")
	r.holdsUnfinished("/f", "Half a li")
}

func TestARewriteOfADeadWritersFileThatIsDisplacedIsWhole(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	for _, flags := range []int{0, os.O_TRUNC} {
		r.leaveUnfinished("/f", "half a li")
		file := r.open(m.at("f"), flags, "")
		if flags == 0 {
			r.ok(file.Truncate(0))
		}
		r.more(file, "all of it")
		r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
		r.closesDisplaced(m, file, "/f")
		r.holds("/f", "all of it")
	}
}

func TestAnEditOfADeadWritersFileThatIsRemovedIsNotWholeInTheTrash(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.leaveUnfinished("/f", "half a li")
	file := r.open(m.at("f"), 0, "H")
	r.committed(r.other.Remove(t.Context(), "/f", client.RemoveOptions{Force: true}))
	r.fails(file.Close(), syscall.ESTALE)
	r.awaitReleases(m)
	_, err := r.other.RestorePath(t.Context(), "/f", client.RestoreOptions{})
	r.ok(err)
	r.holdsUnfinished("/f", "Half a li")
}

func TestADisplacedEditIsNotWholeIfALiveWriterHidADeadOne(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.leaveUnfinished("/f", "half a li")
	r.writeElsewhere("/f")
	file := r.open(m.at("f"), 0, "H")
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true}))
	r.closesDisplaced(m, file, "/f")
	r.holdsUnfinished("/f", "Half a li")
}

// The mount has made the first copy itself, and so has never looked it up as unfinished.
func TestACopyOfTheCopyOfAPartIsNotWhole(t *testing.T) {
	r := newRig(t)
	r.leaveUnfinished("/f", "half a li")
	for name, config := range map[string]Config{"plain": {}, "no leases": {NoLeases: true}} {
		m := r.mount(config)
		r.copyRange(m.at("f"), m.at(name))
		r.awaitReleases(m)
		r.copyRange(m.at(name), m.at(name+" again"))
		r.holdsUnfinished("/"+name+" again", "half a li")
	}
}

func TestACopyOfAPartIsNotWholeThroughADescriptorFromBeforeItsClose(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.leaveUnfinished("/f", "half a li")
	first := r.open(m.at("first"), os.O_CREATE, "")
	source := r.openToRead(m.at("first"))
	_, err := io.Copy(first, r.openToRead(m.at("f")))
	r.ok(errors.Join(err, first.Close()))
	r.awaitReleases(m)
	second := r.open(m.at("second"), os.O_CREATE, "")
	_, err = io.Copy(second, source)
	r.ok(errors.Join(err, second.Close()))
	r.holdsUnfinished("/second", "half a li")
}

func TestACopyOfAFileThatWasLongOpenIsWholeThoughThatIsRemovedMeanwhile(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	file := r.openSynced(m, "f", "all ")
	r.lookAt(m)
	r.more(file, "of it")
	r.ok(file.Close())
	r.awaitReleases(m)
	source, target := r.openToRead(m.at("f")), r.open(m.at("copy"), os.O_CREATE, "")
	r.ok(os.Remove(m.at("f")))
	_, err := io.Copy(target, source)
	r.ok(errors.Join(err, target.Close()))
	r.holds("/copy", "all of it")
}

func TestACopyThroughADescriptorFromBeforeTheLastCloseIsWholeThoughItsSourceIsRemoved(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	file := r.openSynced(m, "f", "all of it")
	source := r.openToRead(m.at("f"))
	r.ok(file.Close())
	r.awaitReleases(m)
	target := r.open(m.at("copy"), os.O_CREATE, "")
	r.ok(os.Remove(m.at("f")))
	_, err := io.Copy(target, source)
	r.ok(errors.Join(err, target.Close()))
	r.holds("/copy", "all of it")
}

func TestACopyOfAFileThatWasOpenedWholeIsNotWholeOnceItShowsHalfAnAppend(t *testing.T) {
	r := newRig(t)
	a, b := r.mount(Config{}), r.mount(Config{})
	r.replace("/log", "a line\n")
	source := r.openToRead(a.at("log"))
	r.ok(r.open(b.at("log"), os.O_APPEND, "half a li").Sync())
	a.fs.calls.lookForAppends(t.Context(), a.node("log"))
	_, err := source.Stat()
	r.ok(err)
	target := r.open(a.at("copy"), os.O_CREATE, "")
	_, err = io.Copy(target, source)
	r.ok(errors.Join(err, target.Close()))
	r.holdsUnfinished("/copy", "a line\nhalf a li")
}

// A link is a clone, so the descriptor stays with the name that is removed.
func TestWritesAfterALinkAndAnUnlinkReachTheLinkOrFail(t *testing.T) {
	for steps, want := range map[string]error{
		"create one link unlink two":                syscall.ESTALE,
		"create one link two sync unlink":           syscall.ESTALE,
		"create link unlink one two":                syscall.ESTALE,
		"open link unlink two":                      syscall.ESTALE,
		"create one link unlink move two":           syscall.ESTALE,
		"create one link unlink two drop":           nil,
		"create one two link unlink chmod":          nil,
		"create one link two drop link unlink":      nil,
		"create one link two sync move link unlink": nil,
	} {
		t.Run(steps, func(t *testing.T) {
			r := newRig(t)
			m := r.mount(Config{})
			var file *os.File
			for step := range strings.FieldsSeq(steps) {
				switch step {
				case "create":
					file = r.open(m.at("temporary"), os.O_CREATE, "")
				case "open":
					r.replace("/temporary", "one")
					file = r.open(m.at("temporary"), os.O_APPEND, "")
				case "link":
					r.ok(os.Link(m.at("temporary"), m.at("final")))
				case "unlink":
					r.ok(os.Remove(m.at("temporary")))
				case "move":
					r.ok(os.Rename(m.at("final"), m.at("moved")))
				case "drop":
					r.ok(os.Remove(m.at("final")))
				case "sync":
					r.ok(file.Sync())
				case "chmod":
					r.ok(file.Chmod(0o600))
				default:
					r.more(file, step)
				}
			}
			if err := file.Close(); !errors.Is(err, want) {
				t.Errorf("the close gives %v", err)
			}
			r.awaitReleases(m)
			r.newestInTrash("onetwo")
		})
	}
}

// A copy by read and write makes the same calls as a rerun, whose output is whole.
func TestACopyByReadsAndWritesIsItsMakersOwnFile(t *testing.T) {
	r := newRig(t)
	r.replace("/part", "half ")
	r.appendAndDie("/part", "of it")
	m := r.mount(Config{})
	r.openSynced(r.mount(Config{}), "log", "live")
	for _, name := range []string{"part", "log"} {
		data, err := os.ReadFile(m.at(name))
		r.ok(err)
		r.ok(os.WriteFile(m.at(name+".copy"), data, 0o644))
	}
	r.ok(os.WriteFile(m.at("other"), []byte("all of it!"), 0o644))
	r.ok(os.WriteFile(m.at("part"), []byte("half of it"), 0o644))
	r.holds("/other", "all of it!")
	r.holds("/part.copy", "half of it")
	r.holds("/log.copy", "live")
	r.holds("/part", "half of it")
}
