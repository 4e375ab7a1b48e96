//go:build linux

package mount

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestAProgramThatDropsItsOwnFilesNameClosesItWithoutAnError(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	for name, drop := range map[string]func(){
		"removed": func() { r.ok(os.Remove(m.at("f"))) },
		"replaced, as a log is by its compaction": func() {
			r.write(m.at("next"), "")
			r.ok(os.Rename(m.at("next"), m.at("f")))
		},
	} {
		for _, later := range []string{"", " and more"} {
			t.Log(name, later)
			file, err := os.OpenFile(m.at("f"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
			r.ok(err)
			defer file.Close()
			r.more(file, name)
			drop()
			r.more(file, later)
			r.ok(file.Close())
			r.awaitReleases(m)
			r.newestInTrash(name + later)
		}
	}
}

func TestAProgramIsToldThatAnotherHasRemovedAllThatItWrote(t *testing.T) {
	r := newRig(t)
	m, elsewhere := r.mount(Config{}), r.mount(Config{})
	for name, remove := range map[string]func(){
		"removed": func() { r.ok(os.Remove(elsewhere.at("f"))) },
		"renamed over": func() {
			r.write(elsewhere.at("new"), "")
			r.ok(os.Rename(elsewhere.at("new"), elsewhere.at("f")))
		},
	} {
		file := r.open(m.at("f"), os.O_CREATE|os.O_TRUNC, name)
		remove()
		r.fails(file.Close(), syscall.ESTALE)
		r.newestInTrash(name)
	}
}

// Up to the answer to this close, Linux sends just what it would for the last, which must give ESTALE.
func TestEveryCloseTellsOfARemoval(t *testing.T) {
	r := newRig(t)
	file := r.open(r.mount(Config{}).at("f"), os.O_CREATE, "text")
	r.committed(r.other.Remove(t.Context(), "/f", client.RemoveOptions{Force: true}))
	r.fails(closeACopy(file), syscall.ESTALE)
	r.fails(file.Close(), syscall.ESTALE)
}

// A log is rotated twice on another machine, while its writer holds on to the first.
func TestAFileThatIsMovedElsewhereAndThenReplacedGoesToTheTrash(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	file := r.open(m.at("log"), os.O_CREATE|os.O_APPEND, "one ")
	r.ok(file.Sync())
	r.moves("/log", "/log.1")
	r.replace("/log", "another")
	r.moves("/log", "/log.1")
	r.more(file, "two")
	r.fails(file.Close(), syscall.ESTALE)
	r.holds("/log.1", "another")
	r.newestInTrash("one two")
}

func TestAFileThatIsMovedElsewhereAndThenReplacedIsWholeInTheTrashOnlyAtItsClose(t *testing.T) {
	for name, flags := range map[string]int{"written": os.O_TRUNC, "appended": os.O_APPEND} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m := r.mount(Config{})
			file := r.open(m.at("log"), os.O_CREATE|flags, "one ")
			r.ok(file.Sync())
			r.moves("/log", "/log.1")
			r.replace("/log", "another")
			r.moves("/log", "/log.1")
			r.more(file, "two ")
			r.ok(file.Sync())
			if whole := r.wholeInTrash(); len(whole) > 0 {
				t.Fatalf("%q pass for whole", whole)
			}
			r.more(file, "three")
			r.fails(file.Close(), syscall.ESTALE)
			r.awaitReleases(m)
			r.holds("/log.1", "another")
			r.trashedBeside("/log.1", "one two three")
		})
	}
}

func TestTheCloseOfAFileThatIsMovedElsewhereAndThenReplacedSucceedsIfAllWasSaved(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	file := r.openSynced(m, "log", "all of it")
	r.moves("/log", "/log.1")
	r.replace("/log", "another")
	r.moves("/log", "/log.1")
	r.replace("/log", "the next")
	r.ok(file.Close())
	r.holds("/log.1", "another")
}

func TestAFileThatIsReplacedBetweenItsLastSaveAndItsCloseIsWholeInTheTrash(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	file := r.openSynced(m, "f", "all of it")
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.fails(file.Close(), syscall.ESTALE)
	r.awaitReleases(m)
	r.holds("/f", "another")
	r.trashedBeside("/f", "all of it")
}

func TestAnOpenDraftThatIsPublishedAndThenReplacedIsWholeInTheTrash(t *testing.T) {
	r := newRig(t)
	m, rival := r.mount(Config{}), r.mount(Config{})
	file := r.openSynced(m, "draft", "all")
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

func TestAnOpenDraftThatIsPublishedMayBeWrittenOnAfterTheNextHasTakenItsName(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	for _, replaced := range []bool{true, false} {
		file := r.open(m.at("draft"), os.O_CREATE, fmt.Sprint(replaced))
		r.ok(os.Rename(m.at("draft"), m.at("f")))
		r.committed(r.other.Remove(t.Context(), "/f", client.RemoveOptions{Force: true}))
		r.more(file, " to the end")
		if replaced {
			r.replace("/f", "another")
			r.ok(file.Close())
		} else {
			r.fails(file.Close(), syscall.ESTALE)
		}
		r.newestInTrash(fmt.Sprint(replaced, " to the end"))
	}
}

func TestOfJobsThatTruncateOneEmptyFileEachLeavesItsOutputWhole(t *testing.T) {
	outputs := []string{"the first, and the longest", "the second", "the last"}
	for _, jobs := range []int{2, 3} {
		for _, syncing := range []bool{false, true} {
			t.Run(fmt.Sprint(jobs, " jobs, syncing: ", syncing), func(t *testing.T) {
				r := newLoneRig(t)
				var files []*os.File
				for _, output := range outputs[:jobs] {
					files = append(files, r.open(r.mount(Config{}).at("f"), os.O_CREATE|os.O_TRUNC, output))
				}
				if syncing {
					r.ok(files[jobs-1].Sync())
				}
				for _, file := range files[:jobs-1] {
					r.fails(file.Close(), syscall.ESTALE)
				}
				r.ok(files[jobs-1].Close())
				r.settle()
				r.isWhole("/f", outputs[jobs-1])
				if whole := r.wholeInTrash(); len(whole) != jobs-1 {
					t.Fatalf("%q are whole in the trash", whole)
				}
			})
		}
	}
}

func TestARemovedFileIsWholeInTheTrashOnceItsLastCloseHasReturned(t *testing.T) {
	r := newLoneRig(t)
	m := r.mount(Config{})
	for range 5 {
		file := r.openSynced(m, "f", "all of it")
		r.ok(os.Remove(m.at("f")))
		r.ok(file.Close())
		for item, err := range r.other.ListTrash(t.Context(), client.TrashOptions{NewestFirst: true}) {
			if err != nil || item.Entry.Unfinished {
				t.Fatalf("the newest item is %v: %v", item, err)
			}
			break
		}
	}
}

func TestAReplacedFileThatIsClosedInAnOutageBecomesWholeInTheTrash(t *testing.T) {
	r := newRig(t)
	var cut atomic.Bool
	m := r.mount(Config{Client: r.impatientClient(&cut)})
	file := r.openSynced(m, "f", "all of it")
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.lookAt(m)
	cut.Store(true)
	err := file.Close()
	cut.Store(false)
	r.fails(err, syscall.ETIMEDOUT)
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
			if when == "before a look" {
				r.lookAt(m)
			}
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
				file := r.openSynced(m, "f", "all of it")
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
					r.lookAt(m)
				}
				r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
				r.fails(file.Close(), syscall.ESTALE)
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
	file := r.openSynced(m, "f", "all of it")
	r.committed(r.other.Put(t.Context(), "/f", []byte("rewritten"), client.PutOptions{Replace: true, Force: true}))
	r.ok(r.open(rival.at("f"), 0, "RE").Sync())
	r.ok(flock(file, syscall.LOCK_EX))
	r.ok(flock(file, syscall.LOCK_UN))
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.fails(file.Close(), syscall.ESTALE)
	r.awaitReleases(m)
	if whole := r.wholeInTrash(); !slices.Equal(whole, []string{"/f"}) { // That is what the edit overwrote.
		t.Fatalf("%q pass for whole", whole)
	}
}

func TestAReplacedFileThatAnotherHadResumedIsNotWholeInTheTrash(t *testing.T) {
	r := newRig(t)
	m, rival := r.mount(Config{}), r.mount(Config{})
	file := r.openSynced(m, "f", "all of it")
	r.endLeases()
	r.declareWhole("/f")
	r.ok(r.open(rival.at("f"), 0, "ALL").Sync())
	r.lookAt(m)
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.fails(file.Close(), syscall.ESTALE)
	r.awaitReleases(m)
	if whole := r.wholeInTrash(); !slices.Equal(whole, []string{"/f"}) { // That is what the edit overwrote.
		t.Fatalf("%q pass for whole", whole)
	}
}

// The file counts one dead writer, as it did when the mount lost its mark, but that is another.
func TestAMountWhoseFileWasFinishedByHandDoesNotFinishForAnotherWhoHasDiedSince(t *testing.T) {
	r := newRig(t)
	for _, name := range []string{"replaced", "left"} {
		m, path := r.mount(Config{}), "/"+name
		file := r.openSynced(m, name, "all of it")
		r.endLeases()
		r.declareWhole(path)
		r.appendAndDie(path, " half")
		r.lookAt(m)
		var want error
		if name == "replaced" {
			r.committed(r.other.Put(t.Context(), path, []byte("another"), client.PutOptions{Replace: true, Force: true}))
			want = syscall.ESTALE
		}
		r.fails(file.Close(), want)
		r.awaitReleases(m)
	}
	if whole := r.wholeInTrash(); len(whole) > 0 {
		t.Errorf("%q pass for whole", whole)
	}
	r.holdsUnfinished("/left", "all of it half")
}

func TestAMountWhoseFileWasFinishedByHandKnowsALaterDeadWriterFromItself(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	file := r.openSynced(m, "f", "all of it")
	r.endLeases()
	r.declareWhole("/f")
	r.appendAndDie("/f", " half")
	r.lookAt(m)
	_, err := file.WriteAt([]byte("A"), 0)
	r.ok(err)
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.closesDisplaced(m, file, "/f")
	r.holdsUnfinished("/f", "All of it half")
}

func TestANewFileThatIsGoneNeverComesBack(t *testing.T) {
	for name, end := range map[string]func(*rig, mounted){
		"unlinked": func(r *rig, m mounted) { r.ok(os.Remove(m.at("f"))) },
		"set aside": func(r *rig, m mounted) {
			m.fs.files.setAllAside(client.ErrLockLost)
			r.committed(r.other.Remove(r.Context(), "/f", client.RemoveOptions{Force: true}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m := r.mount(Config{})
			for _, text := range []string{"", "scratch"} {
				for _, flags := range []int{0, os.O_TRUNC} {
					for _, successor := range []bool{false, true} {
						file := r.open(m.at("f"), os.O_CREATE|flags, text)
						end(r, m)
						if successor {
							r.committed(r.other.Put(t.Context(), "/f", []byte("months of results"), client.PutOptions{}))
						}
						_ = closeACopy(file) // It fails for a file that was set aside, as does all that follows.
						m.attend()
						_, _ = file.WriteString("more")
						_ = file.Close()
						r.awaitReleases(m)
						if successor {
							r.isWhole("/f", "months of results")
							r.committed(r.other.Remove(t.Context(), "/f", client.RemoveOptions{}))
						}
						r.lacks("/f")
					}
				}
			}
		})
	}
}

func TestOutputThatAnotherProcessRemovesReachesTheTrash(t *testing.T) {
	r := newLoneRig(t)
	m := r.mount(Config{})
	for _, script := range []string{`rm "$0"`, `exec 3< "$0"; rm "$0"`, `echo other > "$0.new"; mv "$0.new" "$0"`} {
		for _, flags := range []int{os.O_WRONLY, os.O_RDWR} {
			file, err := os.OpenFile(m.at("out"), os.O_CREATE|os.O_TRUNC|flags, 0o644)
			r.ok(err)
			defer file.Close()
			watcher, err := os.Open(m.at("out"))
			r.ok(err)
			defer watcher.Close()
			r.more(file, "before")
			r.ok(exec.Command("sh", "-c", script, m.at("out")).Run())
			r.more(file, script)
			r.ok(file.Close())
			r.newestInTrash("before" + script)
		}
	}
}

func TestATemporaryFileIsSavedOnlyIfItIsSynced(t *testing.T) {
	r := newLoneRig(t)
	m := r.mount(Config{})
	r.ok(exec.Command("sh", "-c", `exec 3<> "$0"; rm "$0"; /bin/echo scratch >&3`, m.at("f")).Run())
	r.awaitReleases(m)
	for path, sizes := range r.trash() {
		if len(sizes) > 1 || sizes[0] != 0 {
			t.Fatal("the trash has", path, sizes)
		}
	}

	text := noise(2*chunkSize + 1)
	file := r.open(m.at("f"), os.O_CREATE, "")
	r.ok(os.Remove(m.at("f")))
	r.more(file, text)
	r.ok(file.Sync())
	r.newestInTrash(text)
	r.ok(file.Close())
	r.lacks("/f")
}

// The request is made directly, as the kernel would make it if its lookup had come just before the other's move.
func TestAFileThatWasMovedAwayIsNotTakenForTheVictim(t *testing.T) {
	root := fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID, Caller: fuse.Caller{Pid: uint32(os.Getpid())}}
	for name, request := range map[string]func(*fileSystem) fuse.Status{
		"unlink": func(f *fileSystem) fuse.Status { return f.Unlink(nil, &root, "out") },
		"rename": func(f *fileSystem) fuse.Status {
			return f.Rename(nil, &fuse.RenameIn{InHeader: root, Newdir: fuse.FUSE_ROOT_ID}, "next", "out")
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m := r.mount(Config{})
			r.write(m.at("next"), "next")
			file := r.open(m.at("out"), os.O_CREATE|os.O_EXCL, "first")
			r.ok(file.Sync())
			r.committed(r.other.Begin().Move("/out", "/kept", client.MoveOptions{}).Put("/out", nil, client.PutOptions{}).Commit(t.Context()))
			if status := request(m.fs); !status.Ok() {
				t.Fatal(status)
			}
			r.more(file, "second")
			r.ok(file.Close())
			r.holds("/kept", "firstsecond")
		})
	}
}

func TestALockFileThatAnotherHasMadeNeedsNoRightToDelete(t *testing.T) {
	r := newRig(t, servertest.WithKeys(t))
	m := r.mountAs("writer", &admin.Grant{Path: "/", Read: true, Write: true})
	r.committed(r.other.Put(t.Context(), "/lock", nil, client.PutOptions{}))
	file := r.open(m.at("lock"), os.O_CREATE|os.O_TRUNC, "")
	r.ok(errors.Join(flock(file, unix.LOCK_EX), file.Close()))
	r.holds("/lock", "")
}

func TestAFileThatWasOpenBeforeARestoreOfTheRootIsNotTheRestoredOne(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.ok(os.Mkdir(m.at("run"), 0o755))
	paths := []string{"/out", "/run/out"}
	for _, path := range paths {
		r.write(m.at(path), "monday")
	}
	monday, err := r.other.Version(t.Context())
	r.ok(err)
	var files []*os.File
	for _, path := range paths {
		r.ok(r.open(m.at(path), 0, "aaaaaaaaaa").Close())
		files = append(files, r.open(m.at(path), 0, ""))
	}
	r.committed(r.other.Restore(t.Context(), r.other.At(monday), "/", client.Guarded{Force: true}))
	for i, path := range paths {
		r.shows(m.at(path), "monday")
		_, err := files[i].WriteAt([]byte("b"), 10)
		r.ok(err)
		r.fails(files[i].Close(), syscall.ESTALE)
		r.holds(path, "monday")
		r.newestInTrash("aaaaaaaaaab")
	}
}

func TestARemovedFileIsRestoredWithAllThatItsWritersHadSaved(t *testing.T) {
	for name, c := range map[string]struct {
		flags          int
		own, another   string
		want           string
		anotherIsFirst bool
	}{
		"another wrote its own part":    {own: "A", another: "B", want: "A.B"},
		"another finished a log":        {flags: os.O_APPEND, own: "A", another: "B", want: "...BA", anotherIsFirst: true},
		"the last writer wrote nothing": {flags: os.O_APPEND, want: "..."},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m, elsewhere := r.mount(Config{}), r.mount(Config{})
			r.replace("/run/f", "...")
			file, err := os.OpenFile(m.at("run/f"), os.O_WRONLY|c.flags, 0)
			r.ok(err)
			defer file.Close()
			another := r.open(elsewhere.at("run/f"), c.flags, "")
			_, err = another.Seek(2, 0)
			r.ok(err)
			r.more(another, c.another)
			if c.anotherIsFirst {
				r.ok(another.Sync())
			}
			r.more(file, c.own)
			m.attend()
			r.ok(another.Close())
			r.awaitReleases(elsewhere)
			r.committed(r.other.Remove(t.Context(), "/run/f", client.RemoveOptions{Force: true}))
			if err := file.Close(); c.own != "" {
				r.fails(err, syscall.ESTALE)
			}
			r.trashed("/run/f", c.want)
		})
	}
}

func TestWhatAnEarlierOpenWroteGoesToTheTrashThoughTheFileStayedOpen(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	idle := r.open(m.at("f"), os.O_CREATE|os.O_APPEND, "")
	r.ok(appendTo(m.at("f"), []byte("first")))
	r.ok(r.open(m.at("f"), 0, "SECOND").Close())
	r.ok(idle.Close())
	if sizes := r.trash()["/f"]; !slices.Equal(sizes, []uint64{5}) {
		t.Errorf("the trash has files of %v bytes", sizes)
	}
}

func TestAWriterThatFollowsARestoreLeavesALaterModeAlone(t *testing.T) {
	for when, want := range map[string]os.FileMode{"with bytes": 0o600, "by itself": 0o600, "and again": 0o664} {
		t.Run(when, func(t *testing.T) {
			r := newRig(t)
			m := r.mount(Config{})
			file := r.open(m.at("f"), os.O_CREATE, "one ")
			r.committed(r.other.Remove(t.Context(), "/f", client.RemoveOptions{Force: true}))
			if when == "by itself" {
				r.ok(file.Sync())
			}
			r.ok(file.Chmod(0o664))
			r.ok(file.Sync())
			_, err := r.other.RestorePath(t.Context(), "/f", client.RestoreOptions{})
			r.ok(err)
			r.ok(os.Chmod(r.mount(Config{}).at("f"), 0o600))
			r.more(file, "two")
			if when == "and again" {
				r.ok(file.Chmod(0o664))
			}
			r.ok(file.Close())
			r.holds("/f", "one two")
			if mode := r.stat(m.at("f")).Mode(); mode != want {
				t.Errorf("the mode is %v", mode)
			}
		})
	}
}

func TestAnIdleWriterBringsNoLaterBytesToItsFormerPath(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	file := r.openSynced(m, "public", "one ")
	r.committed(r.other.Remove(t.Context(), "/public", client.RemoveOptions{Force: true}))
	_, err := r.other.RestorePath(t.Context(), "/public", client.RestoreOptions{To: "/private"})
	r.ok(err)
	r.ok(appendTo(r.mount(Config{}).at("private"), []byte("secret")))
	r.committed(r.other.Remove(t.Context(), "/private", client.RemoveOptions{Force: true}))
	r.fails(file.Close(), syscall.ESTALE)
	if whole := r.wholeInTrash(); len(whole) != 1 || whole[0] != "/private" {
		t.Errorf("the whole items are %q", whole)
	}
}
