//go:build linux

package mount

import (
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
)

func TestAFileIsWholeIfItRewritesOneThatItsMountHasOpenUnderAFormerName(t *testing.T) {
	known.Bug(t)
	r := newQuietRig(t)
	m := r.mount(Config{})
	file, _ := r.openMarked(m, "f", "saved")
	r.more(file, "unsaved")
	r.committed(r.other.Move(t.Context(), "/f", "/g", client.MoveOptions{}))
	r.write(m.at("g"), "rewritten")
	_ = file.Close() // It may fail, since its file has been replaced.
	r.awaitReleases(m)
	r.holds("/g", "rewritten")
}

func TestAFileThatIsMovedWhileItsFirstSaveIsInDoubtIsFinishedWhereItIs(t *testing.T) {
	known.Bug(t)
	r := newQuietRig(t)
	var deaf atomic.Bool
	m := r.impatientMount(&deaf)
	r.replace("/other", "")
	_, _, err := m.fs.Client.Mark(t.Context(), "/other", client.MarkOptions{}) // That gives the mount its lease.
	r.ok(err)
	file := r.open(m.at("f"), os.O_CREATE|os.O_TRUNC, "result")
	deaf.Store(true)
	r.fails(file.Sync(), syscall.ETIMEDOUT)
	deaf.Store(false)
	r.awaitMarked("/f", "result")
	r.committed(r.other.Move(t.Context(), "/f", "/g", client.MoveOptions{}))
	r.await("the mount is back in touch", func() bool { _, err := m.fs.Client.Version(t.Context()); return err == nil })
	r.ok(file.Close())
	r.awaitReleases(m)
	r.holds("/g", "result")
	r.lacks("/f")
}

// Both programs are on one machine, where the second would see what the first has written and append after it.
func TestAnAppendUnderAFilesNewNameFollowsItsMountsUnsavedWrites(t *testing.T) {
	known.Bug(t)
	r := newQuietRig(t)
	m := r.mount(Config{})
	file, _ := r.openMarked(m, "f", "saved,")
	r.more(file, "unsaved,")
	r.committed(r.other.Move(t.Context(), "/f", "/g", client.MoveOptions{}))
	r.ok(r.open(m.at("g"), os.O_APPEND, "appended").Close())
	r.ok(file.Close())
	r.awaitReleases(m)
	r.holds("/g", "saved,unsaved,appended")
}
