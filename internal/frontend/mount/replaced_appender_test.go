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

// appendInDoubt leaves "one two" in /f, which is open. The save of the second word has been applied, but its mount does not know.
func (r *rig) appendInDoubt() (mounted, *os.File) {
	r.Helper()
	var deaf atomic.Bool
	m := r.garbledMount(&deaf)
	file := r.open(m.at("f"), os.O_CREATE|os.O_APPEND, "one ")
	r.ok(file.Sync())
	r.more(file, "two")
	deaf.Store(true)
	r.fails(file.Sync(), syscall.ETIMEDOUT)
	deaf.Store(false)
	r.holdsUnfinished("/f", "one two")
	return m, file
}

func TestNoEmptyFileStandsInForOneThatWasReplacedWhileALaterSaveWasInDoubt(t *testing.T) {
	r := newQuietRig(t)
	m, file := r.appendInDoubt()
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.moves("/f", "/g")
	r.ok(file.Close())
	r.awaitReleases(m)
	r.holds("/f", "one two")
	r.holds("/g", "another")
}

func TestAFileThatIsReplacedWhileItsLastAppendIsInDoubtIsWholeInTheTrash(t *testing.T) {
	known.Bug(t)
	r := newQuietRig(t)
	m, file := r.appendInDoubt()
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.ok(file.Close())
	r.awaitReleases(m)
	r.holds("/f", "another")
	r.trashedBeside("/f", "one two")
}

func TestTheLastAppendsToAReplacedFileDoNotPassForTheWholeOnceItsNameIsFree(t *testing.T) {
	known.Bug(t)
	r := newQuietRig(t)
	m := r.mount(Config{})
	file := r.open(m.at("f"), os.O_CREATE|os.O_APPEND, "one ")
	r.ok(file.Sync())
	r.more(file, "two")
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.moves("/f", "/g")
	_ = file.Close() // It may count as removed.
	r.awaitReleases(m)
	if got, _, err := r.other.ReadFile(t.Context(), "/f"); err == nil && string(got) != "one two" {
		t.Errorf("%q passes for whole", got)
	}
}
