//go:build linux

package mount

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/sdk/write"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestARemovedFileIsSavedToTheTrashThoughItsLastSaveHasLeftTheHistory(t *testing.T) {
	r := newForgetfulRig(t)
	m := r.mount(Config{})
	file := r.openSynced(m, "f", "first ")
	r.unseenBy(m, func() {})
	r.committed(r.other.Remove(t.Context(), "/f", client.RemoveOptions{Force: true}))
	r.more(file, "second")
	r.fails(file.Close(), syscall.ESTALE)
	r.trashed("/f", "first second")
}

func TestAFileThatIsOnlyOpenFollowsAMoveThatHasLeftTheHistory(t *testing.T) {
	r := newForgetfulRig(t)
	m := r.mount(Config{})
	r.replace("/f", "old")
	file := r.open(m.at("f"), 0, "")
	r.unseenBy(m, func() { r.moves("/f", "/moved") })
	r.more(file, "new")
	r.ok(file.Close())
	r.comesToHold("/moved", "new")
}

// closeReplacedLongAgo closes a file that was replaced with all its bytes saved, in a version that the history no longer has.
func (r *rig) closeReplacedLongAgo() {
	r.Helper()
	m := r.mount(Config{})
	file := r.openSynced(m, "f", "all of it")
	r.unseenBy(m, func() {
		r.committed(r.other.Put(r.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	})
	r.fails(file.Close(), syscall.ESTALE)
	r.awaitReleases(m)
}

func TestAReplacedFileLeavesItsSuccessorAloneThoughItsLastSaveHasLeftTheHistory(t *testing.T) {
	r := newForgetfulRig(t)
	r.closeReplacedLongAgo()
	r.comesToHold("/f", "another")
}

func TestAReplacedFileIsWholeInTheTrashThoughItsLastSaveHasLeftTheHistory(t *testing.T) {
	r := newForgetfulRig(t)
	r.closeReplacedLongAgo()
	if !slices.ContainsFunc(r.wholeInTrash(), func(path string) bool { return strings.HasPrefix(path, "/f.~") }) {
		t.Fatal("the trash has no whole item of it")
	}
}

func newForgetfulRig(t *testing.T) *rig {
	return newRig(t, servertest.RealTick, func(_ int, cfg *server.NodeConfig) {
		cfg.History, cfg.Commit.CheckpointEvery = 200*time.Millisecond, 50*time.Millisecond
	})
}

// unseenBy keeps the mount from saving until what change does has left the history.
func (r *rig) unseenBy(m mounted, change func()) {
	r.Helper()
	defer m.stall()()
	change()
	r.passHistory()
}

// passHistory returns once the newest version has left the history.
func (r *rig) passHistory() {
	r.Helper()
	r.replace("/clock", "tick") // The mount may have pinned the version before this.
	version := r.version()
	r.await("the history has passed", func() bool {
		r.replace("/clock", "tick")
		_, err := r.other.At(version).Stat(r.Context(), "/")
		return errors.Is(err, client.ErrExpired)
	})
}

// comesToHold reads a file again if the history passes in the middle of the read, or the release has yet to finish it.
func (r *rig) comesToHold(path, want string) {
	r.Helper()
	r.await(path+" is whole", func() bool {
		got, _, _ := r.other.ReadFile(r.Context(), path)
		return string(got) == want
	})
}

func TestAFileBeingWrittenFollowsAMoveThatHasLeftTheHistory(t *testing.T) {
	for name, c := range map[string]struct{ from, after string }{
		"the file":      {"/run/out", "/moved"},
		"its directory": {"/run", "/moved/out"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newForgetfulRig(t)
			m := r.mount(Config{})
			r.ok(os.Mkdir(m.at("run"), 0o755))
			file := r.openSynced(m, "run/out", "first ")
			r.unseenBy(m, func() { r.moves(c.from, "/moved") })
			r.more(file, "second")
			r.ok(file.Close())
			r.comesToHold(c.after, "first second")
			r.lacks("/run/out")
		})
	}
}

func TestAShortHistoryDoesNotLeadAnOpenFileToAnotherThatHasReplacedIt(t *testing.T) {
	r := newForgetfulRig(t)
	m := r.mount(Config{})
	file := r.openSynced(m, "out", "first ")
	r.unseenBy(m, func() {
		r.replace("/another", "another file")
		r.moves("/another", "/out")
		r.moves("/out", "/moved")
	})
	_, err := file.WriteString("second")
	r.fails(errors.Join(err, file.Close()), syscall.ESTALE)
	r.await("the other file is read", func() bool {
		got, _, _ := r.other.WithUnfinished().ReadFile(t.Context(), "/moved")
		return string(got) == "another file"
	})
}

func TestAnUnchangedFileIsOpenedThoughItsLookupHasLeftTheHistory(t *testing.T) {
	r := newForgetfulRig(t)
	m := r.mount(Config{})
	large := noise(300_000)
	r.replace("/input", large)
	place, err := os.OpenFile(m.at("input"), unix.O_PATH, 0)
	r.ok(err)
	defer place.Close()
	r.passHistory()
	r.await("it is read before the history passes again", func() bool {
		got, _ := os.ReadFile(fmt.Sprint("/proc/self/fd/", place.Fd()))
		return string(got) == large
	})
}

func TestWhatNoVersionHasIsStillReadAfterATakeOver(t *testing.T) {
	r := newForgetfulRig(t)
	m := r.relay(Config{})
	r.replace("/script", "text")
	script := r.openToRead(m.at("script"))
	dir := r.openToRead(m.dir)
	_, err := unix.Getdents(int(dir.Fd()), make([]byte, 24)) // This holds "." alone.
	r.ok(err)
	r.replace("/script", "another")
	r.passHistory()
	r.ok(errors.Join(m.start(m.config), m.start(m.config)))
	if names, err := dir.Readdirnames(0); err != nil || !slices.Equal(names, []string{"script"}) {
		t.Errorf("the listing went on with %q: %v", names, err)
	}
	r.reads(script, "text")
}

func TestAnIdleWorkingDirectoryLearnsOfAMoveWhileTheHistoryHasIt(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.ok(os.MkdirAll(m.at("run/job"), 0o755))
	dir := r.openToRead(m.at("run/job"))
	job := m.node("run/job")
	r.moves("/run", "/moved")
	moved := r.version()
	m.fs.names.findIdle(moved, time.Second)
	if ref := m.fs.refOf(job); ref.Path != "/moved/job" || ref.Version < moved {
		t.Fatalf("to find it from %v would take the history of version %d", ref, moved)
	}
	r.ok(unix.Mkdirat(int(dir.Fd()), "out", 0o755))
	r.lists(m.at("moved/job"), "out")
}

// outlast keeps a mount cut off until what change does has left the history, and so has all that the mount had pinned.
func (r *rig) outlast(line *servertest.Line, change func()) {
	r.Helper()
	line.Cut()
	defer line.Mend()
	change()
	var before []uint64
	for version := range r.version() {
		before = append(before, version+1)
	}
	r.await("the history has passed", func() bool {
		r.replace("/clock", "tick")
		leases, err := admin.Of(r.other).Leases(r.Context(), &admin.LeaseFilter{})
		for _, lease := range leases {
			_, err = admin.Of(r.other).DropLeases(r.Context(), &admin.LeaseFilter{Id: lease.GetId()})
		}
		before = slices.DeleteFunc(before, func(version uint64) bool {
			_, err := r.other.At(version).Stat(r.Context(), "/")
			return errors.Is(err, client.ErrExpired)
		})
		return err == nil && len(before) == 0
	})
}

func TestAWriterWhoseStartHasExpiredGoesOnFromTheTrashOrFails(t *testing.T) {
	replace := func(r *rig) {
		r.committed(r.other.Put(r.Context(), "/run/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	}
	for name, c := range map[string]struct {
		change func(*rig)
		close  error
		want   string
	}{
		"replaced": {replace, syscall.ESTALE, "head tail"},
		"removed with its directory": {func(r *rig) {
			r.committed(r.other.Begin().RemoveAll("/run", client.Guarded{Force: true}).Commit(r.Context()))
		}, syscall.ESTALE, "head tail"},
		"replaced, and discarded": {func(r *rig) {
			replace(r)
			for item, err := range r.other.Trash(r.Context()) {
				r.ok(err)
				r.committed(r.other.Begin().EmptyTrash(item.Id).Commit(r.Context()))
			}
		}, syscall.EIO, "another"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newForgetfulRig(t)
			distant, line := r.cluster.ClientOnLine()
			m := r.mount(Config{Client: distant, NoLeases: true})
			r.ok(os.Mkdir(m.at("run"), 0o755))
			file := r.openSynced(m, "run/f", "head ")
			r.endLeases()
			r.outlast(line, func() { c.change(r) })
			r.more(file, "tail")
			r.fails(file.Close(), c.close)
			r.awaitReleases(m)
			if name == "replaced" {
				r.holds("/run/f", "another")
				whole := slices.DeleteFunc(r.wholeInTrash(), func(path string) bool { return path == "/clock" })
				r.trashed(whole[0], c.want)
				return
			}
			if c.close == syscall.ESTALE {
				_, err := r.other.RestorePath(t.Context(), "/run", client.RestoreOptions{})
				r.ok(err)
			}
			r.comesToHold("/run/f", c.want)
		})
	}
}

func TestAnEditedFileIsReadThoughItsOpenHasLeftTheHistory(t *testing.T) {
	r := newForgetfulRig(t)
	r.replace("/f", "old")
	info, err := r.other.Stat(t.Context(), "/f")
	r.ok(err)
	r.passHistory() // No pin holds it, as after an outage.
	target := write.Target{Path: "/f", Version: info.Version, Entry: info.Entry}
	h := r.other.Internal().Files.Open(target, write.Options{Settle: true})
	defer h.Close()
	r.ok(h.WriteAt(t.Context(), []byte("O"), 0))
	got := make([]byte, 3)
	_, err = h.ReadAt(t.Context(), got, 0)
	r.same("/f", got, err, "Old")
}

func TestAWorkingDirectoryIsFollowedWithinAShortHistory(t *testing.T) {
	r := newRigOn(t, fakestore.Calm(), func(_ int, cfg *server.NodeConfig) { cfg.History = 8 * time.Second })
	m := r.mount(Config{timing: timing{inUse: time.Second}})
	r.ok(os.Mkdir(m.at("run"), 0o755))
	job := exec.Command("sh", "-c", `cd "$0" && echo && exec cat`, m.at("run"))
	input, err := job.StdinPipe()
	r.ok(err)
	output, err := job.StdoutPipe()
	r.ok(err)
	r.ok(job.Start())
	defer func() { r.ok(errors.Join(input.Close(), job.Wait())) }()
	_, err = output.Read(make([]byte, 1))
	r.ok(err)
	dir := m.node("run")
	r.moves("/run", "/moved")
	r.await("the mount has followed it", func() bool { return m.fs.pathOf(dir) == "/moved" })
}
