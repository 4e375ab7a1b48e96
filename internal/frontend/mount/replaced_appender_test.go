//go:build linux

package mount

import (
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/coppicefs/coppice/api"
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
	r.lacks("/f")
	r.trashed("/f", "one two")
	r.holds("/g", "another")
}

func TestAFileThatIsReplacedWhileItsLastAppendIsInDoubtIsWholeInTheTrash(t *testing.T) {
	r := newQuietRig(t)
	m, file := r.appendInDoubt()
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.ok(file.Close())
	r.awaitReleases(m)
	r.holds("/f", "another")
	r.trashedBeside("/f", "one two")
}

func TestTheLastAppendsToAReplacedFileDoNotPassForTheWholeOnceItsNameIsFree(t *testing.T) {
	r := newQuietRig(t)
	m := r.mount(Config{})
	file := r.open(m.at("f"), os.O_CREATE|os.O_APPEND, "one ")
	r.ok(file.Sync())
	r.more(file, "two")
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.moves("/f", "/g")
	r.fails(file.Close(), syscall.ESTALE)
	r.awaitReleases(m)
	r.lacks("/f")
	r.holds("/g", "another")
	r.trashed("/f", "one two")
}

// The writer does not come back to the tree with only its later lines, when a file has the name again.
func TestALogThatIsEmptiedAndThenRotatedIsWholeInTheTrashOnlyAtItsClose(t *testing.T) {
	r := newQuietRig(t)
	m, other := r.mount(Config{}), r.mount(Config{})
	file := r.open(m.at("log"), os.O_CREATE|os.O_APPEND, "one ")
	r.ok(file.Sync())
	r.write(other.at("log"), "")
	r.ok(os.Rename(other.at("log"), other.at("log.1")))
	r.more(file, "two ")
	m.keepTrack()
	m.attend()
	r.lacks("/log")
	r.write(other.at("log"), "new")
	r.ok(file.Sync())
	if whole := r.wholeInTrash(); len(whole) > 0 {
		t.Fatalf("%q pass for whole", whole)
	}
	r.more(file, "three")
	r.fails(file.Close(), syscall.ESTALE)
	r.awaitReleases(m)
	r.holds("/log", "new")
	r.holds("/log.1", "")
	r.trashedBeside("/log", "one two three")
}

func TestAFileThatIsReplacedWhileItsLastAppendIsInDoubtLeavesTheOtherAlone(t *testing.T) {
	r := newQuietRig(t)
	m, file := r.appendInDoubt()
	r.ok(file.Chmod(0o666))
	version, err := r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true})
	r.ok(err)
	r.ok(file.Sync())
	r.ok(file.Close())
	r.awaitReleases(m)
	if info, err := r.other.Stat(t.Context(), "/f"); err != nil || info.Changed != version {
		t.Fatal("it has become", info, err)
	}
}

// The other client's attribute shows that the file's last version is still read.
func TestAChmodAfterASaveInDoubtIsInTheTrashItemOfAReplacedFile(t *testing.T) {
	const note = xattrPrefix + "user.note"
	r := newQuietRig(t)
	m, file := r.appendInDoubt()
	r.ok(file.Chmod(0o600))
	r.committed(r.other.Update(t.Context(), "/f", client.Metadata{Attrs: map[string][]byte{note: []byte("=theirs")}}))
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.ok(file.Close())
	r.awaitReleases(m)
	for item, err := range r.other.Trash(t.Context()) {
		r.ok(err)
		if e := item.Entry; !e.Unfinished && (e.Mode != 0o600 || string(e.Attrs[note]) != "=theirs") {
			t.Errorf("the whole item has mode %o and the attributes %q", e.Mode, e.Attrs)
		}
	}
	r.trashedBeside("/f", "one two")
}

func TestAFileThatIsLookedAtAndReplacedWhileItsLastAppendIsInDoubtIsWholeInTheTrash(t *testing.T) {
	r := newQuietRig(t)
	m, file := r.appendInDoubt()
	r.lookAt(m)
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.ok(file.Close())
	r.awaitReleases(m)
	r.trashedBeside("/f", "one two")
}

// The file counts the mount as alive, whatever has become of its save.
func TestAMountWhoseSaveIsInDoubtDoesNotTakeADeadWriterForItself(t *testing.T) {
	r := newQuietRig(t)
	m, file := r.appendInDoubt()
	r.appendAndDie("/f", " half")
	r.lookAt(m)
	r.more(file, " three")
	r.committed(r.other.Remove(t.Context(), "/f", client.RemoveOptions{Force: true}))
	r.fails(file.Close(), syscall.ESTALE)
	r.awaitReleases(m)
	if whole := r.wholeInTrash(); len(whole) > 0 {
		t.Fatalf("%q pass for whole", whole)
	}
}

// lookAt has a mount's one open file catch up.
func (r *rig) lookAt(m mounted) {
	r.Helper()
	version, n := r.version(), m.fs.nodes.beingWritten()[0]
	r.await("the mount has looked", func() bool {
		m.fs.keepTrack(n)
		return m.fs.nodes.stateOf(n).body.seen >= version
	})
}

func (r *rig) appendAndDie(path, text string) {
	r.Helper()
	dead := r.other.NewMark()
	edit := &api.Edit{Append: true, Content: &api.Edit_Data{Data: []byte(text)}}
	r.committed(r.other.Begin().Patch(&api.Patch{Path: path, Edits: []*api.Edit{edit}}).Mark(dead, path, false).Commit(r.Context()))
	dead.Abandon(r.Context())
}

func TestAMountWhoseFirstMarkWasNotAppliedDoesNotTakeADeadWriterForItself(t *testing.T) {
	r := newQuietRig(t)
	var cut atomic.Bool
	m := r.tappedMount(&cut, func(write *api.Write) {
		if cut.Load() {
			write.Ops = api.RefusedOps()
		}
	})
	r.replace("/other", "")
	_, _, err := m.fs.Client.Mark(t.Context(), "/other", client.MarkOptions{}) // That gives the mount its lease.
	r.ok(err)
	r.replace("/f", "")
	file := r.open(m.at("f"), os.O_APPEND, "one")
	cut.Store(true)
	m.attend()
	cut.Store(false)
	r.appendAndDie("/f", "half ")
	r.lookAt(m)
	r.committed(r.other.Remove(t.Context(), "/f", client.RemoveOptions{Force: true}))
	r.fails(file.Close(), syscall.ESTALE)
	r.awaitReleases(m)
	if whole := r.wholeInTrash(); len(whole) > 0 {
		t.Fatalf("%q pass for whole", whole)
	}
}

// The file's one live writer is the mount, which does not know yet that it has its claim back.
func TestAReplacedFileIsWholeInTheTrashThoughItsNewClaimWasInDoubt(t *testing.T) {
	r := newQuietRig(t)
	var deaf atomic.Bool
	m := r.garbledMount(&deaf)
	file, n := r.openMarked(m, "f", "all of it")
	r.loseMark(n)
	r.replace("/other", "")
	_, _, err := m.fs.Client.Mark(t.Context(), "/other", client.MarkOptions{}) // That gives the mount a new lease.
	r.ok(err)
	deaf.Store(true)
	m.attend()
	r.lookAt(m)
	deaf.Store(false)
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.ok(file.Close())
	r.awaitReleases(m)
	r.trashedBeside("/f", "all of it")
}

// The file's one writer is another, who has resumed it. The mount knew that it had lost its claim, and has not got that back.
func TestAMountWhoseNewClaimIsInDoubtDoesNotTakeALiveWriterForItself(t *testing.T) {
	r := newQuietRig(t)
	var cut atomic.Bool
	m := r.tappedMount(&cut, func(write *api.Write) {
		if cut.Load() {
			write.Ops = api.RefusedOps()
		}
	})
	file, n := r.openMarked(m, "f", "all of it")
	r.loseMark(n)
	r.replace("/other", "")
	_, _, err := m.fs.Client.Mark(t.Context(), "/other", client.MarkOptions{}) // That gives the mount a new lease.
	r.ok(err)
	cut.Store(true)
	m.attend()
	cut.Store(false)
	edit := &api.Edit{Append: true, Content: &api.Edit_Data{Data: []byte(" half")}}
	r.committed(r.other.Begin().Patch(&api.Patch{Path: "/f", Edits: []*api.Edit{edit}}).Mark(r.other.NewMark(), "/f", true).Commit(t.Context()))
	r.lookAt(m)
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.ok(file.Close())
	r.awaitReleases(m)
	if whole := r.wholeInTrash(); len(whole) > 0 {
		t.Fatalf("%q pass for whole", whole)
	}
}

// At its look, the mount cannot tell whether the one dead writer is itself.
func TestARemovedFileIsWholeInTheTrashThoughItsFirstMarkWasInDoubtAndLost(t *testing.T) {
	known.Bug(t)
	r := newQuietRig(t)
	var deaf atomic.Bool
	m := r.leasedMount(&deaf)
	r.replace("/f", "")
	file := r.open(m.at("f"), os.O_APPEND, "one ")
	deaf.Store(true)
	r.fails(file.Sync(), syscall.ETIMEDOUT)
	r.endLeases()
	r.lookAt(m)
	deaf.Store(false)
	r.committed(r.other.Remove(t.Context(), "/f", client.RemoveOptions{Force: true}))
	r.more(file, "two")
	r.fails(file.Close(), syscall.ESTALE)
	r.awaitReleases(m)
	r.trashed("/f", "one two")
}
