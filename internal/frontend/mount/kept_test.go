//go:build linux

package mount

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/frontend/health"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// refuseToKeep puts a file in the place of the directory. That refuses a failed save as a full disk does, and takes no root.
func (r *rig) refuseToKeep(m mounted) {
	r.ok(os.RemoveAll(m.fs.files.keeper.dir))
	r.ok(os.WriteFile(m.fs.files.keeper.dir, nil, 0o600))
	r.Cleanup(func() { _ = syscall.Unlink(m.fs.files.keeper.dir) }) // Otherwise the mount of a test that has failed would not end.
}

func TestAFailedSaveThatTheSpoolRefusedIsKeptOnceItHasRoom(t *testing.T) {
	for _, when := range []string{"while the mount runs", "as it ends"} {
		t.Run(when, func(t *testing.T) {
			r := newRig(t)
			r.committed(r.other.Mkdir(t.Context(), "/run", client.MkdirOptions{}))
			m := r.mount(Config{})
			r.refuseToKeep(m)
			file := r.open(m.at("run/log"), os.O_CREATE|os.O_APPEND, "result")
			r.committed(r.other.SetQuota(t.Context(), "/run", client.Quota{Bytes: 1}))
			r.fails(file.Close(), syscall.EDQUOT)
			r.awaitReleases(m)

			r.ok(os.Remove(m.fs.files.keeper.dir))
			r.committed(r.other.SetQuota(t.Context(), "/run", client.Quota{}))
			if when == "as it ends" {
				r.ok(m.fs.device.Unmount())
			}
			r.await("it is kept, and resaved", func() bool {
				select {
				case m.fs.files.keeper.wake <- struct{}{}:
				default:
				}
				records, _ := filepath.Glob(filepath.Join(m.fs.files.keeper.dir, "*"+client.RecordSuffix))
				if len(records) == 0 {
					return false
				}
				_, err := r.other.Internal().Files.Resave(t.Context(), strings.TrimSuffix(records[0], client.RecordSuffix), "")
				return err == nil
			})
			r.holds("/run/log", "result")
		})
	}
}

// refusingMount has a spool that refuses failed saves until makeRoom, which returns the record that is then kept.
func (r *rig) refusingMount() (m mounted, makeRoom func() string) {
	m = r.mount(Config{maxUnkept: 3})
	r.refuseToKeep(m)
	return m, func() string {
		r.ok(os.Remove(m.fs.files.keeper.dir))
		var records []string
		r.await("it is kept", func() bool {
			select {
			case m.fs.files.keeper.wake <- struct{}{}:
			default:
			}
			records, _ = filepath.Glob(filepath.Join(m.fs.files.keeper.dir, "*"+client.RecordSuffix))
			return len(records) > 0
		})
		return records[0]
	}
}

func (r *rig) resavesOnceUnlocked(record string) {
	r.await("it is resaved", func() bool {
		_, err := r.other.Internal().Files.Resave(r.Context(), record, "")
		return err == nil
	})
}

func TestAReaderDoesNotStopARefusedSaveFromBeingKept(t *testing.T) {
	r := newRig(t)
	r.committed(r.other.Mkdir(t.Context(), "/run", client.MkdirOptions{}))
	m, makeRoom := r.refusingMount()
	file := r.open(m.at("run/log"), os.O_CREATE|os.O_APPEND, "result")
	reader, err := os.Open(m.at("run/log"))
	r.ok(err)
	defer reader.Close()
	r.committed(r.other.SetQuota(t.Context(), "/run", client.Quota{Bytes: 1}))
	r.fails(file.Close(), syscall.EDQUOT)
	r.awaitReleases(m)

	r.committed(r.other.SetQuota(t.Context(), "/run", client.Quota{}))
	record := makeRoom()
	r.ok(reader.Close())
	r.resavesOnceUnlocked(record)
	r.holds("/run/log", "result")
}

func TestAFileThatIsOpenAsTheMountEndsIsOfferedToTheSpoolAgain(t *testing.T) {
	r := newRig(t)
	m, makeRoom := r.refusingMount()
	file := r.open(m.at("log"), os.O_CREATE|os.O_APPEND, "result")
	m.fs.files.cutOff(m.onlyFile())
	r.fails(file.Close(), syscall.EIO)
	r.resavesOnceUnlocked(makeRoom())
	r.holdsUnfinished("/log", "result")
}

// refusedFile has failed to save, and the spool has refused its bytes. It is still open.
func (r *rig) refusedFile(m mounted, name string) *os.File {
	r.committed(r.other.SetQuota(r.Context(), "/run", client.Quota{}))
	file := r.open(m.at("run/"+name), os.O_CREATE|os.O_APPEND, "result")
	r.committed(r.other.SetQuota(r.Context(), "/run", client.Quota{Bytes: 1}))
	r.fails(file.Sync(), syscall.EDQUOT)
	return file
}

func TestARefusedSaveIsKeptWhileItsFileIsStillOpen(t *testing.T) {
	r := newRig(t)
	r.committed(r.other.Mkdir(t.Context(), "/run", client.MkdirOptions{}))
	m, makeRoom := r.refusingMount()
	file := r.refusedFile(m, "log")
	makeRoom()
	r.await("it waits no more", func() bool { return m.fs.files.keeper.unkeptCount() == 0 })
	r.kept(m, "result")

	r.committed(r.other.SetQuota(t.Context(), "/run", client.Quota{}))
	r.ok(file.Close())
	r.holds("/run/log", "result")
	r.lists(m.fs.files.keeper.dir)
}

func TestAMountDoesNotEndWithTheOnlyCopyOfAFile(t *testing.T) {
	r := newRig(t)
	r.committed(r.other.Mkdir(t.Context(), "/run", client.MkdirOptions{}))
	m, makeRoom := r.refusingMount()
	r.fails(r.refusedFile(m, "log").Close(), syscall.EDQUOT)
	r.awaitReleases(m)
	r.ok(m.fs.device.Unmount())
	<-m.fs.ctx.Done()
	for range 3 { // By the last of these, it has tried again since it was unmounted.
		select {
		case m.fs.files.keeper.wake <- struct{}{}:
		case <-m.done:
			t.Fatal("the mount has ended")
		}
	}

	record := makeRoom()
	r.await("the mount ends", func() bool {
		select {
		case <-m.done:
			return true
		case m.fs.files.keeper.wake <- struct{}{}:
			return false
		}
	})
	r.committed(r.other.SetQuota(t.Context(), "/run", client.Quota{}))
	r.resavesOnceUnlocked(record)
	r.holds("/run/log", "result")
}

func TestAMountWithTooManyRefusedSavesOpensNoMoreFilesAndLosesNone(t *testing.T) {
	r := newRig(t)
	r.committed(r.other.Mkdir(t.Context(), "/run", client.MkdirOptions{}))
	r.replace("/old", "old")
	m, makeRoom := r.refusingMount()
	var files []*os.File
	for i := range m.fs.maxUnkept + 2 {
		files = append(files, r.open(m.at(fmt.Sprint("run/", i)), os.O_CREATE|os.O_APPEND, "result"))
	}
	for _, n := range m.fs.files.allFiles() {
		m.fs.files.setAside(n, client.ErrLockLost)
	}
	for _, file := range files {
		r.fails(file.Close(), syscall.EIO)
	}
	r.awaitReleases(m)
	r.fails(os.WriteFile(m.at("new"), nil, 0o644), syscall.ENOSPC)
	r.fails(os.WriteFile(m.at("old"), nil, 0o644), syscall.ENOSPC)
	r.shows(m.at("old"), "old")

	makeRoom()
	r.await("all are kept", func() bool { return m.fs.files.keeper.unkeptCount() == 0 })
	records, err := filepath.Glob(filepath.Join(m.fs.files.keeper.dir, "*"+client.RecordSuffix))
	r.ok(err)
	if len(records) != len(files) {
		t.Fatalf("%d of %d files are kept", len(records), len(files))
	}
	r.write(m.at("new"), "new")
}

func TestFailedSavesAreNotKeptInAnotherUsersDirectory(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it takes root")
	}
	r := newRig(t)
	spool := t.TempDir()
	r.ok(os.Chmod(spool, 0o777))
	r.ok(os.Mkdir(spool+"/kept", 0o777))
	r.ok(os.Chown(spool+"/kept", 1001, 1001))
	f, err := newFileSystem(t.Context(), Config{Client: r.other, Spool: spool})
	r.ok(err)
	if owner := r.stat(f.files.keeper.dir).Sys().(*syscall.Stat_t).Uid; owner != 0 {
		t.Fatalf("%s belongs to user %d", f.files.keeper.dir, owner)
	}
}

func TestAFailedSaveShowsInTheStatusUntilItIsMadeGood(t *testing.T) {
	r := newRig(t, servertest.WithKeys(t))
	r.committed(r.other.Mkdir(t.Context(), "/run", client.MkdirOptions{}))
	grant := &admin.Grant{Path: "/run", Read: true, Write: true}
	credential, err := admin.Of(r.other).CreateToken(t.Context(), "worker", admin.TokenOptions{Grants: []*admin.Grant{grant}})
	r.ok(err)
	worker, err := client.Dial(t.Context(), r.cluster.Config(credential.Bearer()))
	r.ok(err)
	defer worker.Close()
	m := r.mount(Config{Client: worker})
	file := r.open(m.at("run/log"), os.O_CREATE|os.O_APPEND, "result")
	r.committed(r.other.Begin().SetQuota("/run", client.Quota{Bytes: 1}).Commit(t.Context()))
	r.fails(file.Close(), syscall.EDQUOT)

	machine, err := os.Hostname()
	r.ok(err)
	shown := func(token string) bool {
		for _, f := range health.Survey(t.Context(), r.cluster.Config(token)).Findings {
			if strings.HasPrefix(f.Problem, machine+" (token worker)") && strings.Contains(f.Problem, "/run/log in "+m.spool) {
				return true
			}
		}
		return false
	}
	r.await("the status shows it", func() bool { return shown(r.cluster.Admin) })
	if shown(credential.Bearer()) {
		t.Error("it is shown to a token that administers nothing")
	}

	r.committed(r.other.Begin().SetQuota("/run", client.Quota{}).Commit(t.Context()))
	kept, _ := filepath.Glob(filepath.Join(m.spool, "kept", "*"+client.RecordSuffix))
	r.await("the mount has let go of it", func() bool { _, err := worker.Internal().Files.Resave(t.Context(), kept[0], ""); return err == nil })
	r.holds("/run/log", "result")
	r.await("the status is clear", func() bool {
		m.fs.files.keeper.wake <- struct{}{}
		return !shown(r.cluster.Admin)
	})
}

func TestAKeptFileThatHasBeenReplacedGoesToTheTrash(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.ok(os.Mkdir(m.at("run"), 0o755))
	file := r.open(m.at("run/f"), os.O_CREATE|os.O_TRUNC, "short")
	r.committed(r.other.SetQuota(t.Context(), "/run", client.Quota{Bytes: 1}))
	r.fails(file.Close(), syscall.EDQUOT)
	r.committed(r.other.Begin().SetQuota("/run", client.Quota{}).Put("/run/f", []byte("a longer file"), client.PutOptions{Replace: true, Force: true}).Commit(t.Context()))
	kept, err := filepath.Glob(m.spool + "/kept/*" + client.RecordSuffix)
	r.ok(err)
	for { // The mount holds the file until its release, which follows the close.
		if _, err = r.other.Internal().Files.Resave(t.Context(), kept[0], ""); !errors.Is(err, syscall.EWOULDBLOCK) {
			break
		}
		runtime.Gosched()
	}
	r.ok(err)
	r.holds("/run/f", "a longer file")
	r.trashedBeside("/run/f", "short")
}

func TestAResavedFileIsWholeJustIfItHadBeenClosed(t *testing.T) {
	r := newRig(t)
	r.committed(r.other.Mkdir(t.Context(), "/d", client.MkdirOptions{}))
	for _, closed := range []bool{true, false} {
		for _, flags := range []int{0, os.O_EXCL} {
			m := r.mount(Config{})
			file := r.open(m.at("d/f"), os.O_CREATE|flags, "text")
			n := m.onlyFile()
			r.committed(r.other.SetQuota(t.Context(), "/d", client.Quota{Bytes: 1}))
			want := syscall.EDQUOT
			if !closed {
				m.fs.files.setAside(n, client.ErrLockLost)
				want = syscall.EIO
			}
			r.fails(file.Close(), want)
			r.awaitReleases(m)
			r.committed(r.other.SetQuota(t.Context(), "/d", client.Quota{}))
			kept, _ := filepath.Glob(filepath.Join(m.spool, "kept", "*"))
			r.await("the mount has let go of it", func() bool {
				_, err := r.other.Internal().Files.Resave(t.Context(), kept[0], "")
				return !errors.Is(err, syscall.EWOULDBLOCK)
			})
			if closed {
				r.isWhole("/d/f", "text")
			} else {
				r.holdsUnfinished("/d/f", "text")
			}
			r.committed(r.other.Remove(t.Context(), "/d/f", client.RemoveOptions{}))
		}
	}
}

// The first mount is cut off between the last close and the finish, and ends.
func TestTheNextMountFinishesAFileThatWasClosed(t *testing.T) {
	r := newRig(t)
	c, line := r.cluster.ClientOnLine()
	m := r.mount(Config{Client: c})
	file := r.open(m.at("f"), os.O_CREATE, "all of it")
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED)
	r.ok(errors.Join(err, file.Close()))
	line.Cut()
	r.ok(unix.Munmap(mapping))

	// This copy of the spool is what a kill would leave.
	spool := t.TempDir()
	r.await("the mount has noted the finish", func() bool {
		notes, _ := filepath.Glob(m.spool + "/closed/*")
		return len(notes) == 1 && r.stat(notes[0]).Size() > 0
	})
	r.ok(os.CopyFS(spool, os.DirFS(m.spool)))
	r.mount(Config{Spool: spool})
	r.comesToHold("/f", "all of it")
}

func TestASaveThatWasRefusedIsNotMadeByAMount(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	file := r.open(m.at("f"), os.O_CREATE, "result")
	r.committed(r.other.SetQuota(t.Context(), "/", client.Quota{Bytes: 1}))
	r.fails(file.Close(), syscall.EDQUOT)
	r.await("its writer counts as dead", func() bool {
		info, _ := r.other.Stat(t.Context(), "/f")
		return info.GetDeadWriters() > 0
	})
	r.committed(r.other.SetQuota(t.Context(), "/", client.Quota{}))
	m.fs.files.resave(t.Context())
	r.holdsUnfinished("/f", "")
	r.kept(m, "result")
}

// The handle of such a file belongs to the goroutine that retires it. The race detector sees any other use.
func TestTheTimersLeaveAFileAloneOnceItHasEnded(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.ok(os.Mkdir(m.at("run"), 0o755))
	refused := r.refusedFile(m, "log")
	file := m.fs.files.allFiles()[0]
	r.fails(refused.Close(), syscall.EDQUOT)
	r.await("it has no live writer", func() bool {
		m.fs.files.keepTrack(file)
		m.fs.files.fillsChunk(file)
		info, err := r.other.Stat(t.Context(), "/run/log")
		r.ok(err)
		return info.GetWriter() == nil
	})
	m.fs.files.keepTrack(file)
	if m.fs.files.fillsChunk(file) {
		t.Error("a file that has ended waits for more bytes")
	}
	r.kept(m, "result")
}

func TestASaveThatTheSpoolHasRefusedIsShownAndRefusesATakeOverAtOnce(t *testing.T) {
	r := newRig(t)
	r.committed(r.other.Mkdir(t.Context(), "/run", client.MkdirOptions{}))
	m := r.relay(Config{})
	r.refuseToKeep(m.mounted)
	r.fails(r.refusedFile(m.mounted, "log").Close(), syscall.EDQUOT)
	r.awaitReleases(m.mounted)
	r.await("the status shows it", func() bool {
		findings := health.Survey(t.Context(), r.cluster.Config(r.cluster.Admin)).Findings
		return strings.Contains(fmt.Sprint(findings), "/run/log only in a mount's memory")
	})
	if err := m.start(m.config); err == nil || !strings.Contains(err.Error(), "make room in the spool") {
		t.Errorf("the take-over gave %v", err)
	}
}
