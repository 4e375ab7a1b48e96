//go:build linux

package mount

import (
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
)

// A job writes its log, somebody on another machine shuts others out of it, and somebody on the job's machine looks at it.
func TestAWriterDoesNotUndoAChangeOfModeThatWasMadeElsewhere(t *testing.T) {
	r := newQuietRig(t)
	m, other := r.mount(Config{}), r.mount(Config{})
	file := r.open(m.at("log"), os.O_CREATE, "one")
	r.ok(file.Sync())
	r.ok(os.Chmod(other.at("log"), 0o600))
	r.more(file, "two")
	r.ok(file.Sync())
	r.more(file, "three")
	r.stat(m.at("log"))
	r.ok(file.Close())
	if mode := r.stat(other.at("log")).Mode(); mode != 0o600 {
		t.Errorf("the mode is %v", mode)
	}
}

// The mode that is asked for is the one that the mount last saw, and not the one that the file has.
func TestAWritersChangeOfModeIsSavedThoughItsMountSeesNoDifference(t *testing.T) {
	r := newQuietRig(t)
	m, other := r.mount(Config{}), r.mount(Config{})
	file := r.open(m.at("log"), os.O_CREATE, "one")
	r.ok(file.Chmod(0o600))
	r.ok(file.Sync())
	r.ok(os.Chmod(other.at("log"), 0o666))
	r.more(file, "two")
	r.ok(file.Chmod(0o600))
	r.ok(file.Close())
	if mode := r.stat(other.at("log")).Mode(); mode != 0o600 {
		t.Errorf("the mode is %v", mode)
	}
}

func (r *rig) hasMode(path string, want os.FileMode) {
	r.Helper()
	if mode := r.stat(path).Mode(); mode != want {
		r.Errorf("the mode is %v, want %v", mode, want)
	}
}

func (r *rig) hasOwner(path string, uid, gid uint32) {
	r.Helper()
	if s := r.stat(path).Sys().(*syscall.Stat_t); s.Uid != uid || s.Gid != gid {
		r.Errorf("the owner is %d:%d, want %d:%d", s.Uid, s.Gid, uid, gid)
	}
}

func TestAWritersChownChangesWhatItNamesAndNothingElse(t *testing.T) {
	for name, unsaved := range map[string]string{"saved": "", "unsaved": "two"} {
		t.Run(name, func(t *testing.T) {
			r := newQuietRig(t)
			m, other := r.mount(Config{}), r.mount(Config{})
			file := r.open(m.at("log"), os.O_CREATE, "one")
			r.ok(file.Chown(1, 2))
			r.ok(file.Sync())
			r.ok(os.Chown(other.at("log"), 3, 4))
			r.more(file, unsaved)
			r.ok(file.Chown(1, -1))
			r.ok(file.Close())
			r.hasOwner(other.at("log"), 1, 4)
		})
	}
}

func TestTakingTheSetIDBitsOffDoesNotUndoAChangeOfModeThatWasMadeElsewhere(t *testing.T) {
	for name, unsaved := range map[string]string{"saved": "", "unsaved": "two"} {
		t.Run(name, func(t *testing.T) {
			r := newQuietRig(t)
			m, other := r.mount(Config{}), r.mount(Config{})
			file := r.open(m.at("tool"), os.O_CREATE, "one")
			r.ok(file.Chmod(os.ModeSetuid | 0o755))
			r.ok(file.Sync())
			r.ok(os.Chmod(other.at("tool"), os.ModeSetuid|0o700))
			r.more(file, unsaved)
			r.ok(file.Chown(-1, 7))
			r.ok(file.Close())
			r.hasMode(other.at("tool"), 0o700)
		})
	}
}

func TestARewriteOfAnEmptyFileKeepsAttributesThatWereSetElsewhere(t *testing.T) {
	r := newQuietRig(t)
	m, other := r.mount(Config{}), r.mount(Config{})
	r.write(m.at("log"), "")
	r.awaitReleases(m)
	file := r.open(m.at("log"), os.O_TRUNC, "one")
	r.ok(os.Chmod(other.at("log"), 0o600))
	r.ok(unix.Setxattr(other.at("log"), "user.sample", []byte("7"), 0))
	r.ok(file.Close())
	r.hasMode(other.at("log"), 0o600)
	_, err := unix.Getxattr(other.at("log"), "user.sample", nil)
	r.ok(err)
}

func TestAFileThatTakesItsNameBackHasItsLastMode(t *testing.T) {
	r := newQuietRig(t)
	m, other := r.mount(Config{}), r.mount(Config{})
	file, _ := r.openMarked(m, "log", "one")
	r.ok(os.Chmod(other.at("log"), 0o600))
	r.write(other.at("log"), "another's")
	r.more(file, "two")
	r.ok(file.Close())
	r.shows(other.at("log"), "onetwo")
	r.hasMode(other.at("log"), 0o600)
}

func TestAFileThatIsSavedToTheTrashHasItsLastMode(t *testing.T) {
	r := newQuietRig(t)
	m, other := r.mount(Config{}), r.mount(Config{})
	file, _ := r.openMarked(m, "log", "one")
	r.ok(os.Chmod(other.at("log"), 0o600))
	r.committed(r.other.Remove(t.Context(), "/log", client.RemoveOptions{Force: true}))
	r.more(file, "two")
	r.fails(file.Close(), syscall.ESTALE)
	_, err := r.other.RestorePath(t.Context(), "/log", client.RestoreOptions{To: "/restored"})
	r.ok(err)
	r.holds("/restored", "onetwo")
	r.hasMode(other.at("restored"), 0o600)
}

func TestANewFileThatJoinsAnotherKeepsItsExtendedAttributes(t *testing.T) {
	r := newQuietRig(t)
	m, other := r.mount(Config{}), r.mount(Config{})
	file := r.open(m.at("log"), os.O_CREATE|os.O_APPEND, "two")
	r.ok(unix.Fsetxattr(int(file.Fd()), "user.sample", []byte("7"), 0))
	r.write(other.at("log"), "one")
	r.ok(os.Chmod(other.at("log"), 0o600))
	r.ok(file.Close())
	r.shows(other.at("log"), "onetwo")
	r.hasMode(other.at("log"), 0o600)
	_, err := unix.Getxattr(other.at("log"), "user.sample", nil)
	r.ok(err)
}

func TestAChangeOfModeIsTakenBackAfterASaveInDoubt(t *testing.T) {
	for name, flags := range map[string]int{"written": 0, "appended": os.O_APPEND} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newQuietRig(t)
			var deaf atomic.Bool
			m, other := r.impatientMount(&deaf), r.mount(Config{})
			file := r.open(m.at("log"), os.O_CREATE|flags, "one")
			r.ok(file.Chmod(0o600))
			r.ok(file.Sync())
			r.more(file, "two")
			r.ok(file.Chmod(0o666))
			deaf.Store(true)
			r.fails(file.Sync(), syscall.ETIMEDOUT)
			deaf.Store(false)
			r.awaitMarked("/log", "onetwo")
			r.await("the mount is back in touch", func() bool { _, err := m.fs.Client.Version(t.Context()); return err == nil })
			r.ok(file.Chmod(0o600))
			r.ok(file.Close())
			r.hasMode(other.at("log"), 0o600)
		})
	}
}

func TestARewriteInDoubtDoesNotUndoAChangeOfModeThatWasMadeElsewhere(t *testing.T) {
	r := newQuietRig(t)
	var deaf atomic.Bool
	m, other := r.impatientMount(&deaf), r.mount(Config{})
	r.replace("/other", "")
	_, _, err := m.fs.Client.Mark(t.Context(), "/other", client.MarkOptions{}) // That gives the mount its lease.
	r.ok(err)
	file := r.open(m.at("log"), os.O_CREATE|os.O_TRUNC, "one")
	deaf.Store(true)
	r.fails(file.Sync(), syscall.ETIMEDOUT)
	deaf.Store(false)
	r.awaitMarked("/log", "one")
	r.ok(os.Chmod(other.at("log"), 0o600))
	r.await("the mount is back in touch", func() bool { _, err := m.fs.Client.Version(t.Context()); return err == nil })
	r.ok(file.Close())
	r.hasMode(other.at("log"), 0o600)
}

// The writer's own commit comes between its open and the other's chmod.
func TestARewriteOfAnEmptyFileKeepsAModeThatWasSetAfterItsOwnChange(t *testing.T) {
	r := newQuietRig(t)
	m, other := r.mount(Config{}), r.mount(Config{})
	r.write(m.at("log"), "")
	r.awaitReleases(m)
	file := r.open(m.at("log"), os.O_TRUNC, "one")
	r.ok(unix.Fsetxattr(int(file.Fd()), "user.sample", []byte("7"), 0))
	r.ok(os.Chmod(other.at("log"), 0o600))
	r.ok(file.Close())
	r.shows(other.at("log"), "one")
	r.hasMode(other.at("log"), 0o600)
}

func TestANewFileThatJoinsAnotherChangesItsOwnerAndModeOnlyWithTheRight(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it takes root")
	}
	for name, c := range map[string]struct {
		owner, group int
		wantGroup    uint32
		wantMode     os.FileMode
	}{"another's": {1002, 7, 7, 0o666}, "its own": {1001, 7, 1001, 0o600}} {
		t.Run(name, func(t *testing.T) {
			r := newQuietRig(t)
			m, other := r.mount(Config{AllowOther: true}), r.mount(Config{})
			r.ok(os.Chmod(m.dir, 0o777))
			file := r.openAs(1001, m.dir, "log", os.O_CREATE|os.O_WRONLY|os.O_APPEND)
			r.more(file, "two")
			r.ok(file.Chown(1001, 1001))
			r.ok(file.Chmod(0o600))
			r.write(other.at("log"), "one")
			r.ok(os.Chown(other.at("log"), c.owner, c.group))
			r.ok(os.Chmod(other.at("log"), 0o666))
			r.ok(file.Close())
			r.shows(other.at("log"), "onetwo")
			r.hasOwner(other.at("log"), uint32(c.owner), c.wantGroup)
			r.hasMode(other.at("log"), c.wantMode)
		})
	}
}

func TestANewFileJoinsAnotherThatHasNoRoomForItsExtendedAttributes(t *testing.T) {
	r := newQuietRig(t)
	m, other := r.mount(Config{}), r.mount(Config{})
	large := make([]byte, maxXattrs*2/3)
	file := r.open(m.at("log"), os.O_CREATE|os.O_APPEND, "two")
	r.ok(unix.Fsetxattr(int(file.Fd()), "user.mine", large, 0))
	r.write(other.at("log"), "one")
	r.ok(unix.Setxattr(other.at("log"), "user.theirs", large, 0))
	r.ok(file.Close())
	r.shows(other.at("log"), "onetwo")
}
