//go:build linux

package mount

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
)

// refuseToKeep puts a file in the place of the directory. That refuses a failed save as a full disk does, and takes no root.
func (r *rig) refuseToKeep(m mounted) {
	r.ok(os.RemoveAll(m.fs.keptDir()))
	r.ok(os.WriteFile(m.fs.keptDir(), nil, 0o600))
	r.Cleanup(func() { _ = syscall.Unlink(m.fs.keptDir()) }) // Otherwise the mount of a test that has failed would not end.
}

func TestAFailedSaveThatTheSpoolRefusedIsKeptOnceItHasRoom(t *testing.T) {
	for _, when := range []string{"while the mount runs", "as it ends"} {
		t.Run(when, func(t *testing.T) {
			r := newQuietRig(t)
			r.committed(r.other.Mkdir(t.Context(), "/run", client.MkdirOptions{}))
			m := r.mount(Config{})
			r.refuseToKeep(m)
			file := r.open(m.at("run/log"), os.O_CREATE|os.O_APPEND, "result")
			r.committed(r.other.SetQuota(t.Context(), "/run", client.Quota{Bytes: 1}))
			r.fails(file.Close(), syscall.EDQUOT)
			r.await("the file is released", func() bool { return len(m.fs.nodes.beingWritten()) == 0 })

			r.ok(os.Remove(m.fs.keptDir()))
			r.committed(r.other.SetQuota(t.Context(), "/run", client.Quota{}))
			if when == "as it ends" {
				r.ok(m.fs.kernel.Unmount())
			}
			r.await("it is kept, and resaved", func() bool {
				select {
				case m.fs.keptMore <- struct{}{}:
				default:
				}
				records, _ := filepath.Glob(filepath.Join(m.fs.keptDir(), "*"+client.RecordSuffix))
				if len(records) == 0 {
					return false
				}
				_, err := r.other.Resave(t.Context(), strings.TrimSuffix(records[0], client.RecordSuffix), "")
				return err == nil
			})
			r.holds("/run/log", "result")
		})
	}
}

// refusingMount has a spool that refuses failed saves until makeRoom, which returns the record that is then kept.
func (r *rig) refusingMount() (m mounted, makeRoom func() string) {
	m = r.mount(Config{timing: timing{mark: time.Hour, release: time.Hour, save: time.Hour, look: time.Second}, maxUnkept: 3})
	r.refuseToKeep(m)
	return m, func() string {
		r.ok(os.Remove(m.fs.keptDir()))
		var records []string
		r.await("it is kept", func() bool {
			select {
			case m.fs.keptMore <- struct{}{}:
			default:
			}
			records, _ = filepath.Glob(filepath.Join(m.fs.keptDir(), "*"+client.RecordSuffix))
			return len(records) > 0
		})
		return records[0]
	}
}

func (r *rig) resavesOnceUnlocked(record string) {
	r.await("it is resaved", func() bool {
		_, err := r.other.Resave(r.Context(), record, "")
		return err == nil
	})
}

func TestAReaderDoesNotStopARefusedSaveFromBeingKept(t *testing.T) {
	r := newQuietRig(t)
	r.committed(r.other.Mkdir(t.Context(), "/run", client.MkdirOptions{}))
	m, makeRoom := r.refusingMount()
	file := r.open(m.at("run/log"), os.O_CREATE|os.O_APPEND, "result")
	reader, err := os.Open(m.at("run/log"))
	r.ok(err)
	defer reader.Close()
	r.committed(r.other.SetQuota(t.Context(), "/run", client.Quota{Bytes: 1}))
	r.fails(file.Close(), syscall.EDQUOT)
	r.await("the file is released", func() bool { return len(m.fs.nodes.beingWritten()) == 0 })

	r.committed(r.other.SetQuota(t.Context(), "/run", client.Quota{}))
	record := makeRoom()
	r.ok(reader.Close())
	r.resavesOnceUnlocked(record)
	r.holds("/run/log", "result")
}

func TestAFileThatIsOpenAsTheMountEndsIsOfferedToTheSpoolAgain(t *testing.T) {
	r := newQuietRig(t)
	m, makeRoom := r.refusingMount()
	file := r.open(m.at("log"), os.O_CREATE|os.O_APPEND, "result")
	defer file.Close()
	m.fs.abandon()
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
	r := newQuietRig(t)
	r.committed(r.other.Mkdir(t.Context(), "/run", client.MkdirOptions{}))
	m, makeRoom := r.refusingMount()
	file := r.refusedFile(m, "log")
	makeRoom()
	r.await("it waits no more", func() bool { return m.fs.unkeptCount() == 0 })
	r.kept(m, "result")

	r.committed(r.other.SetQuota(t.Context(), "/run", client.Quota{}))
	r.ok(file.Close())
	r.holds("/run/log", "result")
	r.lists(m.fs.keptDir())
}

func TestAMountDoesNotEndWithTheOnlyCopyOfAFile(t *testing.T) {
	r := newQuietRig(t)
	r.committed(r.other.Mkdir(t.Context(), "/run", client.MkdirOptions{}))
	m, makeRoom := r.refusingMount()
	r.fails(r.refusedFile(m, "log").Close(), syscall.EDQUOT)
	r.awaitReleases(m)
	r.ok(m.fs.kernel.Unmount())
	<-m.fs.ctx.Done()
	for range 3 { // By the last of these, it has tried again since it was unmounted.
		select {
		case m.fs.keptMore <- struct{}{}:
		case <-m.done:
			t.Fatal("the mount has ended")
		}
	}

	record := makeRoom()
	r.await("the mount ends", func() bool {
		select {
		case <-m.done:
			return true
		case m.fs.keptMore <- struct{}{}:
			return false
		}
	})
	r.committed(r.other.SetQuota(t.Context(), "/run", client.Quota{}))
	r.resavesOnceUnlocked(record)
	r.holds("/run/log", "result")
}

func TestAMountWithTooManyRefusedSavesOpensNoMoreFilesAndLosesNone(t *testing.T) {
	r := newQuietRig(t)
	r.committed(r.other.Mkdir(t.Context(), "/run", client.MkdirOptions{}))
	r.replace("/old", "old")
	m, makeRoom := r.refusingMount()
	var files []*os.File
	for i := range m.fs.maxUnkept + 2 {
		files = append(files, r.open(m.at(fmt.Sprint("run/", i)), os.O_CREATE|os.O_APPEND, "result"))
	}
	for _, n := range m.fs.nodes.beingWritten() {
		m.fs.drop(n, client.ErrLockLost)
	}
	for _, file := range files {
		r.fails(file.Close(), syscall.EIO)
	}
	r.awaitReleases(m)
	r.fails(os.WriteFile(m.at("new"), nil, 0o644), syscall.ENOSPC)
	r.fails(os.WriteFile(m.at("old"), nil, 0o644), syscall.ENOSPC)
	r.shows(m.at("old"), "old")

	makeRoom()
	r.await("all are kept", func() bool { return m.fs.unkeptCount() == 0 })
	records, err := filepath.Glob(filepath.Join(m.fs.keptDir(), "*"+client.RecordSuffix))
	r.ok(err)
	if len(records) != len(files) {
		t.Fatalf("%d of %d files are kept", len(records), len(files))
	}
	r.write(m.at("new"), "new")
}
