//go:build linux

package mount

import (
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/coppicefs/coppice/client"
)

func TestAFileIsWholeIfItRewritesOneThatItsMountHasOpenUnderAFormerName(t *testing.T) {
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

// syncInDoubt opens /f and writes to it. Its first save is applied, but the mount is not told.
func (r *rig) syncInDoubt(flags int, text string) (mounted, *os.File) {
	r.Helper()
	var deaf atomic.Bool
	m := r.garbledMount(&deaf)
	r.replace("/other", "")
	_, _, err := m.fs.Client.Mark(r.Context(), "/other", client.MarkOptions{}) // That gives the mount its lease.
	r.ok(err)
	file := r.open(m.at("f"), flags, text)
	deaf.Store(true)
	r.fails(file.Sync(), syscall.ETIMEDOUT)
	deaf.Store(false)
	r.awaitMarked("/f", text)
	return m, file
}

func TestAFileThatIsMovedWhileItsFirstSaveIsInDoubtIsFinishedWhereItIs(t *testing.T) {
	for name, flags := range map[string]int{
		"truncated": os.O_CREATE | os.O_TRUNC, "created": os.O_CREATE, "appended": os.O_CREATE | os.O_APPEND, "found empty": os.O_TRUNC,
	} {
		for _, more := range []string{"", " and more"} {
			t.Run(name+more, func(t *testing.T) {
				r := newQuietRig(t)
				if flags&os.O_CREATE == 0 {
					r.replace("/f", "")
				}
				m, file := r.syncInDoubt(flags, "result")
				r.committed(r.other.Move(t.Context(), "/f", "/g", client.MoveOptions{}))
				if more != "" {
					r.more(file, more)
				}
				r.ok(file.Close())
				r.awaitReleases(m)
				r.lacks("/f")
				r.holds("/g", "result"+more)
			})
		}
	}
}

// Its node takes it for replaced, but the mark is on its own part.
func TestAFileThatItsOwnSaveInDoubtHasReplacedStaysUnfinishedIfItsCloseFails(t *testing.T) {
	r := newQuietRig(t)
	r.replace("/f", "")
	m, file := r.syncInDoubt(os.O_TRUNC, "part")
	r.more(file, " and the rest")
	n := m.fs.nodes.beingWritten()[0]
	n.mu.Lock()
	_, err := m.fs.locate(n)
	m.fs.endAnnouncement(n) // As after a close that no server answered.
	m.fs.announce(n, 0, true)
	n.mu.Unlock()
	r.fails(err, errOverwritten)
	r.holdsUnfinished("/f", "part")
}

// Both programs are on one machine, where the second would see what the first has written and append after it.
func TestAnAppendUnderAFilesNewNameFollowsItsMountsUnsavedWrites(t *testing.T) {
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
