//go:build linux

package mount

import (
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// rewriteBeside rewrites /f on a mount. Ahead of each attempt to replace it, change is called with the number of that.
func (r *rig) rewriteBeside(old string, change func(attempt uint32)) {
	r.Helper()
	r.replace("/f", old)
	var attempts atomic.Uint32
	m := r.tappedMount(new(atomic.Bool), func(write *api.Write) {
		if slices.ContainsFunc(write.GetOps(), func(op *api.Op) bool { return op.GetPatch().GetSave().GetRewrite() }) {
			change(attempts.Add(1))
		}
	})
	r.write(m.at("f"), "new")
	r.holds("/f", "new")
}

// chmod may be called from any goroutine.
func (r *rig) chmod(path string, mode uint32) {
	if _, err := r.other.Begin().Update(path, client.Metadata{Mode: &mode}).Commit(r.Context()); err != nil {
		r.Error(err)
	}
}

func TestARewriteKeepsAModeThatIsSetJustBeforeEveryAttempt(t *testing.T) {
	r := newRig(t)
	var last atomic.Uint32
	r.rewriteBeside("old", func(attempt uint32) {
		last.Store(0o600 | attempt%0o100)
		r.chmod("/f", last.Load())
	})
	r.hasMode(r.mount(Config{}).at("f"), os.FileMode(last.Load()))
}

// A job writes its log, somebody on another machine shuts others out of it, and somebody on the job's machine looks at it.
func TestAWriterDoesNotUndoAChangeOfModeThatWasMadeElsewhere(t *testing.T) {
	r := newRig(t)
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
	r := newRig(t)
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
			r := newRig(t)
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
			r := newRig(t)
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
	r := newRig(t)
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

func TestADisplacedFileHasItsLastMode(t *testing.T) {
	r := newRig(t)
	m, other := r.mount(Config{}), r.mount(Config{})
	file := r.openSynced(m, "log", "one")
	r.ok(os.Chmod(other.at("log"), 0o600))
	r.write(other.at("log"), "another's")
	r.more(file, "two")
	r.closesDisplaced(m, file, "/log")
	r.shows(other.at("log"), "onetwo")
	r.hasMode(other.at("log"), 0o600)
}

func TestAFileThatIsSavedToTheTrashHasItsLastMode(t *testing.T) {
	r := newRig(t)
	m, other := r.mount(Config{}), r.mount(Config{})
	file := r.openSynced(m, "log", "one")
	r.ok(os.Chmod(other.at("log"), 0o600))
	r.committed(r.other.Remove(t.Context(), "/log", client.RemoveOptions{Force: true}))
	r.more(file, "two")
	r.fails(file.Close(), syscall.ESTALE)
	r.awaitReleases(m)
	_, err := r.other.RestorePath(t.Context(), "/log", client.RestoreOptions{To: "/restored"})
	r.ok(err)
	r.holds("/restored", "onetwo")
	r.hasMode(other.at("restored"), 0o600)
}

func TestAFileThatIsRewrittenElsewhereKeepsItsExtendedAttributes(t *testing.T) {
	r := newRig(t)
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
			r := newRig(t)
			var deaf atomic.Bool
			m, other := r.garbledMount(&deaf), r.mount(Config{})
			file := r.open(m.at("log"), os.O_CREATE|flags, "one")
			r.ok(file.Chmod(0o600))
			r.ok(file.Sync())
			r.more(file, "two")
			r.ok(file.Chmod(0o666))
			deaf.Store(true)
			r.fails(file.Sync(), syscall.ETIMEDOUT)
			deaf.Store(false)
			r.awaitWriter("/log", "onetwo")
			r.ok(file.Chmod(0o600))
			r.ok(file.Close())
			r.hasMode(other.at("log"), 0o600)
		})
	}
}

func TestARewriteInDoubtDoesNotUndoAChangeOfModeThatWasMadeElsewhere(t *testing.T) {
	r := newRig(t)
	var deaf atomic.Bool
	m, other := r.garbledMount(&deaf), r.mount(Config{})
	file := r.open(m.at("log"), os.O_CREATE|os.O_TRUNC, "one")
	deaf.Store(true)
	r.fails(file.Sync(), syscall.ETIMEDOUT)
	deaf.Store(false)
	r.awaitWriter("/log", "one")
	r.ok(os.Chmod(other.at("log"), 0o600))
	r.ok(file.Close())
	r.hasMode(other.at("log"), 0o600)
}

// The writer's own commit comes between its open and the other's chmod.
func TestARewriteOfAnEmptyFileKeepsAModeThatWasSetAfterItsOwnChange(t *testing.T) {
	r := newRig(t)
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

// The requests are made by hand, since the kernel spares the set-id bits when root truncates.
func TestChownAndTruncateTakeTheSetIDBitsOff(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.write(m.at("f"), "program")
	for name, change := range map[string]func(id uint64){
		"chown": func(uint64) { r.ok(os.Chown(m.at("f"), os.Getuid(), os.Getgid())) },
		"truncate": func(id uint64) {
			var in fuse.SetAttrIn
			in.NodeId = id
			in.Valid = fuse.FATTR_SIZE | fuse.FATTR_KILL_SUIDGID
			m.fs.SetAttr(nil, &in, new(fuse.AttrOut))
		},
	} {
		r.ok(syscall.Chmod(m.at("f"), 0o6755))
		r.stat(m.at("f"))
		change(m.node("f").number)
		info, err := r.other.Stat(t.Context(), "/f")
		if err != nil || info.Mode != 0o755 {
			t.Fatalf("after %s: mode %o, %v", name, info.GetMode(), err)
		}
	}
}

func TestTheChangeTimeCannotBeSetBack(t *testing.T) {
	r := newRig(t)
	m, elsewhere, old := r.mount(Config{}), r.mount(Config{}), time.Unix(1e9, 0)
	r.write(m.at("f"), "text")
	r.ok(os.Chtimes(m.at("f"), old, old))
	for _, on := range []mounted{m, elsewhere} {
		if s := r.stat(on.at("f")).Sys().(*syscall.Stat_t); s.Mtim.Sec != old.Unix() || s.Ctim.Sec <= old.Unix() {
			t.Errorf("it was modified at %d, and changed at %d", s.Mtim.Sec, s.Ctim.Sec)
		}
	}
}
