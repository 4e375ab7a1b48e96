//go:build linux

package mount

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
)

// A file in the place of the directory refuses a failed save as a full disk does, and takes no root.
func TestAFailedSaveThatTheSpoolRefusedIsKeptOnceItHasRoom(t *testing.T) {
	for _, when := range []string{"while the mount runs", "as it ends"} {
		t.Run(when, func(t *testing.T) {
			r := newQuietRig(t)
			r.committed(r.other.Mkdir(t.Context(), "/run", client.MkdirOptions{}))
			m := r.mount(Config{})
			r.ok(os.RemoveAll(m.fs.keptDir()))
			r.ok(os.WriteFile(m.fs.keptDir(), nil, 0o600))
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
	m = r.mount(Config{timing: timing{mark: time.Hour, release: time.Hour, save: time.Hour, look: time.Second}})
	r.ok(os.RemoveAll(m.fs.keptDir()))
	r.ok(os.WriteFile(m.fs.keptDir(), nil, 0o600))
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
