//go:build linux

package mount

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/coppicefs/coppice/client"
)

// wholeInTrash returns the paths of the items that are not unfinished.
func (r *rig) wholeInTrash() (paths []string) {
	r.Helper()
	for item, err := range r.other.Trash(r.Context()) {
		r.ok(err)
		if !item.Entry.Unfinished {
			paths = append(paths, item.Path)
		}
	}
	return paths
}

// trashedBeside checks the one whole item, which was saved to the trash when another file had its path.
func (r *rig) trashedBeside(path, want string) {
	r.Helper()
	whole := r.wholeInTrash()
	if len(whole) != 1 {
		r.Fatalf("the whole items are %q", whole)
	}
	_, err := fmt.Sscanf(whole[0], path+".~%d~", new(uint64))
	r.ok(err)
	r.trashed(whole[0], want)
}

func TestAFileThatIsReplacedBetweenItsLastSaveAndItsCloseIsWholeInTheTrash(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	file, _ := r.openMarked(m, "f", "all of it")
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.ok(file.Close())
	r.awaitReleases(m)
	r.holds("/f", "another")
	r.trashedBeside("/f", "all of it")
}

func TestAnOpenDraftThatIsPublishedAndThenReplacedIsWholeInTheTrash(t *testing.T) {
	r := newRig(t)
	m, rival := r.mount(Config{}), r.mount(Config{})
	file, _ := r.openMarked(m, "draft", "all")
	r.ok(os.Rename(m.at("draft"), m.at("f")))
	r.more(file, " of it")
	r.ok(file.Sync())
	r.write(rival.at("another"), "another")
	r.ok(os.Rename(rival.at("another"), rival.at("f")))
	r.ok(file.Close())
	r.awaitReleases(m)
	r.holds("/f", "another")
	r.trashedBeside("/f", "all of it")
}

func TestAReplacedFileWhoseCloseTimedOutBecomesWholeInTheTrash(t *testing.T) {
	r := newRig(t)
	var cut atomic.Bool
	m := r.mount(Config{Client: r.impatientClient(&cut)})
	file, n := r.openMarked(m, "f", "all of it")
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.await("the mount knows", func() bool {
		m.fs.keepTrack(n)
		return m.fs.nodes.stateOf(n).gone == errOverwritten
	})
	cut.Store(true)
	err := file.Close()
	cut.Store(false)
	if !errors.Is(err, syscall.ETIMEDOUT) && !errors.Is(err, syscall.EHOSTDOWN) {
		r.ok(err) // A close that is not known to be the last leaves the finish to the release.
	}
	r.await("it is whole", func() bool {
		m.fs.attend(n)
		return len(r.wholeInTrash()) > 0
	})
	r.trashed(r.wholeInTrash()[0], "all of it")
}

func TestAReplacedFileThatHasAnotherWritersPartIsNotWholeInTheTrash(t *testing.T) {
	for _, when := range []string{"before the open", "before a save", "before a look"} {
		t.Run(when, func(t *testing.T) {
			r := newRig(t)
			m, rival := r.mount(Config{}), r.mount(Config{})
			part := func(now string) {
				if when == now {
					r.ok(r.open(rival.at("f"), os.O_CREATE|os.O_APPEND, "half a li").Sync())
				}
			}
			part("before the open")
			file := r.open(m.at("f"), os.O_CREATE|os.O_APPEND, "one\n")
			r.ok(file.Sync())
			part("before a save")
			r.more(file, "two\n")
			r.ok(file.Sync())
			part("before a look")
			n := m.fs.nodes.beingWritten()[0]
			r.await("the mount has looked", func() bool {
				if when == "before a look" {
					m.fs.keepTrack(n)
				}
				return m.fs.nodes.stateOf(n).saved.size == uint64(len("one\ntwo\nhalf a li"))
			})
			r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
			r.ok(file.Close())
			r.awaitReleases(m)
			if whole := r.wholeInTrash(); len(whole) > 0 {
				t.Fatalf("%q pass for whole", whole)
			}
		})
	}
}

func TestAReplacedFileThatAnotherChangedInPlaceIsWholeInTheTrashOnlyIfThatOneHadFinished(t *testing.T) {
	for _, learnt := range []string{"by a save", "by a look"} {
		for _, finished := range []bool{false, true} {
			t.Run(fmt.Sprint(learnt, ", finished: ", finished), func(t *testing.T) {
				r := newRig(t)
				m, rival := r.mount(Config{}), r.mount(Config{})
				file, n := r.openMarked(m, "f", "all of it")
				edit := r.open(rival.at("f"), 0, "ALL")
				r.ok(edit.Sync())
				if finished {
					r.ok(edit.Close())
					r.awaitReleases(rival)
				}
				if learnt == "by a save" {
					_, err := file.WriteAt([]byte("it"), 7)
					r.ok(err)
					r.ok(file.Sync())
				} else {
					version := r.version()
					r.await("the mount has looked", func() bool {
						m.fs.keepTrack(n)
						return m.fs.nodes.stateOf(n).body.seen >= version
					})
				}
				r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
				r.ok(file.Close())
				r.awaitReleases(m)
				if finished {
					r.trashedBeside("/f", "ALL of it")
				} else if whole := r.wholeInTrash(); len(whole) > 0 {
					t.Fatalf("%q pass for whole", whole)
				}
			})
		}
	}
}

// The file counts one writer, but that is not this mount, whose mark was on the file before.
func TestAReplacedFileThatALockHasBroughtIsNotWholeInTheTrash(t *testing.T) {
	r := newRig(t)
	m, rival := r.mount(Config{}), r.mount(Config{})
	file, _ := r.openMarked(m, "f", "all of it")
	r.committed(r.other.Put(t.Context(), "/f", []byte("rewritten"), client.PutOptions{Replace: true, Force: true}))
	r.ok(r.open(rival.at("f"), 0, "RE").Sync())
	r.ok(flock(file, syscall.LOCK_EX))
	r.ok(flock(file, syscall.LOCK_UN))
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.ok(file.Close())
	r.awaitReleases(m)
	if whole := r.wholeInTrash(); !slices.Equal(whole, []string{"/f"}) { // That is what the edit overwrote.
		t.Fatalf("%q pass for whole", whole)
	}
}

// The file counts one writer, but that has taken the place of this mount's lost mark.
func TestAReplacedFileThatAnotherHadResumedIsNotWholeInTheTrash(t *testing.T) {
	r := newRig(t)
	m, rival := r.mount(Config{}), r.mount(Config{})
	file, n := r.openMarked(m, "f", "all of it")
	leases, err := r.other.Leases(t.Context(), &client.LeaseFilter{})
	r.ok(err)
	for _, lease := range leases {
		_, err := r.other.DropLeases(t.Context(), &client.LeaseFilter{Id: lease.Id})
		r.ok(err)
	}
	r.await("the mount knows that its mark is lost", n.findable.Load().Lost)
	r.committed(r.other.DeclareWhole(t.Context(), "/f"))
	r.ok(r.open(rival.at("f"), 0, "ALL").Sync())
	version := r.version()
	r.await("the mount has looked", func() bool {
		m.fs.keepTrack(n)
		return m.fs.nodes.stateOf(n).body.seen >= version
	})
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.ok(file.Close())
	r.awaitReleases(m)
	if whole := r.wholeInTrash(); !slices.Equal(whole, []string{"/f"}) { // That is what the edit overwrote.
		t.Fatalf("%q pass for whole", whole)
	}
}

// The file counts one dead writer, as it did when the mount lost its mark, but that is another.
func TestAMountWhoseFileWasFinishedByHandDoesNotFinishForAnotherWhoHasDiedSince(t *testing.T) {
	r := newQuietRig(t)
	for _, name := range []string{"replaced", "left"} {
		m, path := r.mount(Config{}), "/"+name
		file, n := r.openMarked(m, name, "all of it")
		r.loseMark(n)
		r.committed(r.other.DeclareWhole(t.Context(), path))
		r.appendAndDie(path, " half")
		r.lookAt(m)
		if name == "replaced" {
			r.committed(r.other.Put(t.Context(), path, []byte("another"), client.PutOptions{Replace: true, Force: true}))
		}
		r.ok(file.Close())
		r.awaitReleases(m)
	}
	if whole := r.wholeInTrash(); len(whole) > 0 {
		t.Errorf("%q pass for whole", whole)
	}
	r.holdsUnfinished("/left", "all of it half")
}

// Its unsaved bytes take the name back, in a new entry that counts nobody else.
func TestAMountWhoseFileWasFinishedByHandKnowsALaterDeadWriterFromItself(t *testing.T) {
	r := newQuietRig(t)
	m := r.mount(Config{})
	file, n := r.openMarked(m, "f", "all of it")
	r.loseMark(n)
	r.committed(r.other.DeclareWhole(t.Context(), "/f"))
	r.appendAndDie("/f", " half")
	r.lookAt(m)
	_, err := file.WriteAt([]byte("A"), 0)
	r.ok(err)
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.ok(file.Close())
	r.awaitReleases(m)
	r.holdsUnfinished("/f", "All of it half")
}
