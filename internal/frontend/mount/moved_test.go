//go:build linux

package mount

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
)

func TestEveryWayToAMovedFileLeadsToItsUnsavedWrites(t *testing.T) {
	moves := map[string][]string{ // Each path is moved to the next, and the last is the file's.
		"itself":        {"/d/f", "/g", "/g"},
		"twice":         {"/d/f", "/h", "/d/g", "/d/g"},
		"away and back": {"/d/f", "/g", "/d/f", "/d/f"},
		"over another":  {"/d/f", "/known", "/known"},
		"its directory": {"/d", "/e", "/e/f"},
	}
	uses := map[string]func(r *rig, path string) (want string){
		"append": func(r *rig, path string) string {
			r.ok(r.open(path, os.O_CREATE|os.O_APPEND, "more").Close())
			return "saved,unsaved,more"
		},
		"listing": func(r *rig, path string) string {
			_, err := os.ReadDir(filepath.Dir(path))
			r.ok(err)
			r.shows(path, "saved,unsaved,")
			return "saved,unsaved,"
		},
		"truncate": func(r *rig, path string) string {
			r.ok(os.Truncate(path, 8))
			return "saved,un"
		},
		"rename": func(r *rig, path string) string {
			r.ok(errors.Join(os.Rename(path, path+"2"), os.Rename(path+"2", path)))
			r.ok(r.open(path, os.O_APPEND, "more").Close())
			return "saved,unsaved,more"
		},
	}
	for how, paths := range moves {
		t.Run(how, func(t *testing.T) {
			r := newRig(t)
			m := r.mount(Config{})
			for name, use := range uses {
				top := "/" + name
				r.replace(top+"/known", "another")
				r.shows(m.at(top+"/known"), "another")
				r.ok(os.Mkdir(m.at(top+"/d"), 0o755))
				file := r.openSynced(m, top+"/d/f", "saved,")
				r.more(file, "unsaved,")
				for i := range len(paths) - 2 {
					r.moves(top+paths[i], top+paths[i+1])
				}
				path := top + paths[len(paths)-1]
				want := use(r, m.at(path))
				r.ok(file.Close())
				r.awaitReleases(m)
				r.holds(path, want)
			}
		})
	}
}

func TestAFileThatIsOpenedOnBothSidesOfAMoveHasOneSetOfPages(t *testing.T) {
	for name, flags := range map[string]int{"a writer": os.O_RDWR, "a reader": os.O_RDONLY} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m := r.mount(Config{})
			r.replace("/d/old", pages("o"))
			before, err := os.OpenFile(m.at("d/old"), flags, 0)
			r.ok(err)
			defer before.Close()
			r.reads(before, pages("o"))
			first := m.node("d/old")
			r.moves("/d/old", "/new")
			r.stat(m.at("new"))
			after := r.open(m.at("new"), 0, "")
			r.stat(m.at("new"))
			if m.node("new") != first {
				t.Fatal("the file has a second node")
			}
			p := r.mapShared(after)
			p.fill(0, "n")
			r.reads(before, pages("n"))
			r.ok(errors.Join(p.end(), after.Close(), before.Close()))
			r.holds("/new", pages("n"))
		})
	}
}

// Linux sends no rename whose two names lead to one inode, and calls it done. Both movers would take the job for theirs.
func TestARenameFailsIfAnotherClientMakesItBetweenItsLookups(t *testing.T) {
	r := newLoneRig(t)
	m := r.mount(Config{})
	r.ok(os.Mkdir(m.at("jobs"), 0o755))
	r.openSynced(m, "jobs/waiting", "job")
	gate, dir := &promise{name: "waiting", done: make(chan struct{})}, m.node("jobs")
	m.fs.table.locked(func() { m.fs.table.promises[dir.id] = []*promise{gate} })
	renamed, opened := make(chan error, 1), make(chan error, 1)
	go func() { renamed <- syscall.Rename(m.at("jobs/waiting"), m.at("jobs/taken")) }()
	r.await("the rename has found the file", func() bool { return isRunning("(*fileNames).awaitPromises(") })
	r.moves("/jobs/waiting", "/jobs/taken")
	go func() { opened <- appendTo(m.at("jobs/taken"), []byte("!")) }()
	close(gate.done)
	r.fails(<-renamed, syscall.ENOENT)
	r.ok(<-opened)
}

// The program's own directory and the new name are two nodes of one directory.
func TestANewFileInAMovedDirectoryIsOneFileThroughBothNames(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.ok(os.Mkdir(m.at("d"), 0o755))
	old := fmt.Sprint("/proc/self/fd/", r.openToRead(m.at("d")).Fd())
	file := r.open(old+"/f", os.O_CREATE|os.O_TRUNC, "unsaved,")
	r.moves("/d", "/e")
	second := r.open(m.at("e/f"), os.O_CREATE|os.O_APPEND, "second,")
	r.lists(old, "f")
	third := r.open(old+"/f", os.O_APPEND, "third")
	r.ok(errors.Join(third.Close(), second.Close(), file.Close()))
	r.awaitReleases(m)
	r.holds("/e/f", "unsaved,second,third")
}

// As when a log is rotated. The kernel may still know the node by its former name.
func TestAFormerNameDoesNotLeadToAMovedFile(t *testing.T) {
	for _, moved := range []string{"/d/f", "/d"} {
		t.Run(moved[1:], func(t *testing.T) {
			r := newRig(t)
			m := r.mount(Config{})
			r.ok(os.Mkdir(m.at("d"), 0o755))
			file := r.openSynced(m, "d/f", "saved,")
			r.more(file, "unsaved")
			r.moves(moved, "/old")
			path := "/old" + "/d/f"[len(moved):]
			r.replace("/d/f", "new")
			r.shows(m.at(path), "saved,unsaved")
			r.write(m.at("d/f"), "rewritten")
			r.ok(file.Close())
			r.awaitReleases(m)
			r.holds(path, "saved,unsaved")
			r.holds("/d/f", "rewritten")
		})
	}
}

func TestACopyOfAMovedFileIsAnotherFile(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.ok(os.Mkdir(m.at("d"), 0o755))
	r.write(m.at("d/f"), "saved,")
	r.awaitReleases(m)
	r.committed(r.other.Begin().Copy("/d", "/copy", client.CopyOptions{}).Commit(t.Context()))
	file := r.open(m.at("d/f"), os.O_APPEND, "unsaved")
	r.moves("/d", "/e")
	r.moves("/copy", "/d")
	r.shows(m.at("d/f"), "saved,")
	r.moves("/d/f", "/g")
	r.shows(m.at("g"), "saved,")
	r.ok(file.Close())
	r.holds("/e/f", "saved,unsaved")
}

func TestALookupWaitsForNoOtherFile(t *testing.T) {
	const open = 40
	r := newRig(t)
	m := r.mount(Config{})
	for i := range open {
		r.open(m.at(fmt.Sprint("f", i)), os.O_CREATE|os.O_EXCL, "unsaved")
	}
	defer m.stall()()
	round := 0
	cost := func() uint64 {
		round++
		name := fmt.Sprint("/published", round)
		r.replace("/part", "result")
		r.moves("/part", name)
		return r.countReads(func() { r.stat(m.at(name)) })
	}
	if reads := min(cost(), cost(), cost()); reads > 2 {
		t.Errorf("a lookup took %d reads", reads)
	}
	r.moves("/f0", "/g")
	r.replace("/part", "result")
	r.moves("/part", "/f0.done")
	r.shows(m.at("f0.done"), "result")
}

func TestTheLocksOfAMovedFileExcludeEachOtherOnceItIsRemoved(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.replace("/f", "")
	before := r.openToRead(m.at("f"))
	r.moves("/f", "/g")
	after := r.openToRead(m.at("g"))
	r.ok(os.Remove(m.at("g")))
	r.ok(flock(before, unix.LOCK_EX|unix.LOCK_NB))
	r.fails(flock(after, unix.LOCK_EX|unix.LOCK_NB), syscall.EAGAIN)
}

func TestALockedDirectoryStaysLockedWhenItIsMovedElsewhere(t *testing.T) {
	r := newRig(t)
	m := r.relay(Config{})
	r.ok(os.MkdirAll(m.at("run/db"), 0o755))
	holder := r.openToRead(m.at("run/db"))
	r.ok(flock(holder, unix.LOCK_EX))
	for _, move := range [][3]string{{"/run", "/moved", "moved/db"}, {"/moved/db", "/db", "db"}, {"/db", "/other", "other"}} {
		r.moves(move[0], move[1])
		r.fails(flock(r.openToRead(m.at(move[2])), unix.LOCK_EX|unix.LOCK_NB), syscall.EAGAIN)
		r.ok(m.start(m.config))
	}
	r.ok(flock(holder, unix.LOCK_UN))
	r.ok(flock(r.openToRead(m.at("other")), unix.LOCK_EX|unix.LOCK_NB))
}

// Linux answers both from its own tree of names, without a request.
func TestAMovedDirectoryKeepsItsParentUntilItIsOpenedByItsNewPath(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.ok(os.MkdirAll(m.at("parent/work"), 0o755))
	parentOf := func(dir int) uint64 {
		var stat unix.Stat_t
		r.ok(unix.Fstatat(dir, "..", &stat, 0))
		return stat.Ino
	}
	before := int(r.openToRead(m.at("parent/work")).Fd())
	r.moves("/parent/work", "/work")
	after := int(r.openToRead(m.at("work")).Fd())
	if parentOf(before) != m.node("parent").id.inode() || parentOf(after) == parentOf(before) {
		t.Error("the parents are", parentOf(before), "and", parentOf(after))
	}
	r.fails(unix.Renameat(unix.AT_FDCWD, m.at("parent"), before, "former"), syscall.EINVAL)
	r.ok(unix.Renameat(unix.AT_FDCWD, m.at("parent"), after, "former"))
}

func TestALockedDirectoryIsNotOpenedThroughItsFormerNode(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.ok(os.Mkdir(m.at("db"), 0o755))
	former, err := unix.Open(m.at("db"), unix.O_PATH|unix.O_CLOEXEC, 0) // This is as a working directory.
	r.ok(err)
	defer unix.Close(former)
	r.moves("/db", "/moved")
	r.ok(flock(r.openToRead(m.at("moved")), unix.LOCK_EX))
	opened, err := unix.Openat(former, ".", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	defer unix.Close(opened)
	r.fails(err, syscall.ESTALE)
}

// Another client moves the files, and the directory above them. Calls come by its new name, or through a descriptor from before.
func TestRandomCallsBesideMovesMatchALocalDirectory(t *testing.T) {
	const calls = 240
	for seed := *firstStory; seed < *firstStory+*stories; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			w := &twins{rig: newLoneRig(t), rng: rand.New(rand.NewPCG(seed, 3)), shared: true}
			var config Config
			if seed%2 == 1 {
				config.timing = timing{announce: 5 * time.Millisecond, save: 5 * time.Millisecond, tail: time.Millisecond}
			}
			m := w.mount(config)
			top := "/top"
			w.roots[0] = t.TempDir()
			w.ok(errors.Join(os.Mkdir(w.roots[0]+"/d", 0o755), os.MkdirAll(m.at("top/d"), 0o755)))
			var former []string
			for call := range calls {
				ways := append(former, m.at(top))
				way := w.rng.IntN(len(ways))
				w.roots[1] = ways[way]
				w.calls = append(w.calls, fmt.Sprint("by way ", way))
				switch w.rng.IntN(40) {
				case 0:
					former = append(former, fmt.Sprint("/proc/self/fd/", w.openToRead(m.at(top)).Fd()))
					next := fmt.Sprint("/top", call)
					w.moves(top, next)
					top = next
				case 1, 2, 3, 4, 5:
					w.moveElsewhere(top, w.randomName(), w.randomName())
				default:
					w.randomCall()
				}
			}
			for len(w.files) > 0 {
				w.close(0)
			}
			w.awaitReleases(m)
			w.moves(top, "/done")
			for _, name := range twinNames {
				if want, err := os.ReadFile(w.roots[0] + name); err == nil {
					w.holds("/done"+name, string(want))
				} else {
					w.lacks("/done" + name)
				}
			}
		})
	}
}

// moveElsewhere replaces no file, since one that is open would take its name back.
func (w *twins) moveElsewhere(top, from, to string) {
	if _, err := os.Stat(w.roots[0] + to); err == nil {
		return
	}
	_, err := w.other.Move(w.Context(), top+from, top+to, client.MoveOptions{Force: true})
	if client.Absent(err) {
		return
	}
	w.ok(errors.Join(err, os.Rename(w.roots[0]+from, w.roots[0]+to)))
	w.calls = append(w.calls, "move elsewhere "+from+" "+to)
}

// The writes come one after another, so each must see all before it, whichever moves and lookups race with it.
func TestWritesInTurnBesideAStreamOfMovesAreAllKept(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{timing: timing{announce: time.Millisecond, save: time.Millisecond}})
	r.ok(os.Mkdir(m.at("d"), 0o755))
	old := fmt.Sprint("/proc/self/fd/", r.openToRead(m.at("d")).Fd())
	file := r.openSynced(m, "d/f", "start,")
	ways := []string{old + "/f", old + "/g", m.at("d/f"), m.at("d/g"), m.at("e/f"), m.at("e/g")}
	var stop atomic.Bool
	var others sync.WaitGroup
	allowed := make(chan struct{}, 4)
	finish := sync.OnceFunc(func() {
		stop.Store(true)
		close(allowed)
		others.Wait()
	})
	defer finish()
	others.Go(func() {
		for !stop.Load() {
			for _, move := range [][2]string{{"/d/f", "/d/g"}, {"/d", "/e"}, {"/e/g", "/e/f"}, {"/e", "/d"}} {
				<-allowed
				if _, err := r.other.Move(t.Context(), move[0], move[1], client.MoveOptions{Force: true}); err != nil {
					t.Error(err)
				}
				_, _ = os.Stat(ways[rand.IntN(len(ways))]) // It only has to race.
			}
		}
	})
	want := "start,"
	for i := 0; len(want) < 1000; i++ {
		second, err := os.OpenFile(ways[i%len(ways)], os.O_WRONLY|os.O_APPEND, 0)
		if errors.Is(err, syscall.ENOENT) {
			continue
		}
		r.ok(err)
		_, err = file.WriteAt([]byte("first,"), int64(len(want)))
		r.ok(err)
		r.more(second, "second,")
		r.ok(second.Close())
		want += "first,second,"
		for range cap(allowed) - len(allowed) {
			allowed <- struct{}{}
		}
	}
	finish()
	r.ok(file.Close())
	r.awaitReleases(m)
	r.holds("/d/f", want)
}

func TestAFileIsWholeIfItRewritesOneThatItsMountHasOpenAsAnotherNode(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.replace("/f", "first")
	former := fmt.Sprint("/proc/self/fd/", r.openToRead(m.at("f")).Fd())
	r.moves("/f", "/g")
	file := r.open(m.at("g"), 0, "saved")
	r.ok(file.Sync())
	r.more(file, "unsaved")
	r.moves("/g", "/h")
	r.ok(r.open(former, os.O_TRUNC, "rewritten").Close())
	r.ok(file.Close())
	r.awaitReleases(m)
	r.holds("/h", "rewritten")
}

func (r *rig) opensAMovedFile(m mounted, displace func()) {
	r.ok(errors.Join(os.MkdirAll(m.at("d"), 0o755), os.Mkdir(m.at("e"), 0o755)))
	file := r.openSynced(m, "d/f", "saved,")
	r.more(file, "unsaved")
	displace()
	r.moves("/d", "/e")
	r.shows(m.at("e/f"), "saved,unsaved")
}

func TestAMovedFileOpensInADirectoryThatHasReplacedAnother(t *testing.T) {
	t.Run("removed", func(t *testing.T) {
		r := newRig(t)
		m := r.mount(Config{})
		r.opensAMovedFile(m, func() { r.committed(r.other.Remove(r.Context(), "/e", client.RemoveOptions{})) })
	})
	t.Run("moved aside", func(t *testing.T) {
		r := newRig(t)
		m := r.mount(Config{})
		r.opensAMovedFile(m, func() { r.moves("/e", "/aside") })
	})
}

// Linux does nothing for a rename between two names of one inode.
func (r *rig) rotatesALogAfterAnother(m mounted) {
	file := r.openSynced(m, "log", "first")
	r.moves("/log", "/log.1")
	r.replace("/log", "second")
	r.ok(os.Rename(m.at("log"), m.at("log.1")))
	r.ok(file.Close())
	r.holds("/log.1", "second")
}

func TestARenameFromAFormerNameMovesWhatIsThereNow(t *testing.T) {
	r := newRig(t)
	r.rotatesALogAfterAnother(r.mount(Config{}))
}

func TestAllNodesOfAFileShareItsLocksHoweverItLosesItsName(t *testing.T) {
	splits := map[string]func(*rig){
		"moved":           func(r *rig) { r.moves("/d/g", "/g"); r.moves("/g", "/d/g") },
		"directory moved": func(r *rig) { r.moves("/d", "/e"); r.moves("/e", "/d") },
		"rewritten":       func(r *rig) { r.replace("/d/g", "new") },
	}
	ends := map[string]func(*rig, mounted){
		"unlinked":     func(r *rig, m mounted) { r.ok(os.Remove(m.at("d/g"))) },
		"renamed over": func(r *rig, m mounted) { r.ok(os.Rename(m.at("other"), m.at("d/g"))) },
		"moved over":   func(r *rig, _ mounted) { r.moves("/other", "/d/g") },
		"removed": func(r *rig, _ mounted) {
			r.committed(r.other.RemoveAll(r.Context(), "/d", client.Guarded{Force: true}))
		},
	}
	for how, split := range splits {
		t.Run(how, func(t *testing.T) {
			r := newRig(t)
			m := r.mount(Config{})
			for name, end := range ends {
				for _, early := range []bool{false, true} {
					t.Log(name, early)
					r.replace("/other", "")
					r.replace("/d/g", "another")
					another := r.openToRead(m.at("d/g"))
					r.ok(os.Remove(m.at("d/g")))
					r.ok(flock(another, unix.LOCK_EX|unix.LOCK_NB))
					r.replace("/d/g", "")
					before := r.openToRead(m.at("d/g"))
					split(r)
					after := r.openToRead(m.at("d/g"))
					if early {
						r.ok(flock(before, unix.LOCK_EX|unix.LOCK_NB))
					}
					end(r, m)
					r.ok(flock(before, unix.LOCK_EX|unix.LOCK_NB))
					r.fails(flock(after, unix.LOCK_SH|unix.LOCK_NB), syscall.EAGAIN)
					granted := make(chan error)
					go func() { granted <- flock(after, unix.LOCK_EX) }()
					r.ok(errors.Join(flock(before, unix.LOCK_UN), <-granted))
					r.fails(flock(before, unix.LOCK_SH|unix.LOCK_NB), syscall.EAGAIN)
					r.ok(errors.Join(before.Close(), after.Close(), another.Close()))
				}
			}
		})
	}
}

func TestAProcessIsOneOwnerThroughAllNodesOfANamelessFile(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.replace("/f", "")
	before := r.openToRead(m.at("f"))
	r.moves("/f", "/g")
	after := r.open(m.at("g"), 0, "")
	r.ok(unix.FcntlFlock(before.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}))
	r.ok(os.Remove(m.at("g")))
	inTheWay := func() int16 {
		lock := unix.Flock_t{Type: unix.F_WRLCK}
		r.ok(unix.FcntlFlock(after.Fd(), unix.F_OFD_GETLK, &lock))
		return lock.Type
	}
	if inTheWay() != unix.F_RDLCK {
		t.Error("another owner does not see the lock")
	}
	r.ok(unix.FcntlFlock(after.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}))
	if inTheWay() != unix.F_UNLCK {
		t.Error("the lock has outlasted its release")
	}
}

func TestAFileOpensWhileOneThatWasRemovedFromItsPathIsBeingSaved(t *testing.T) {
	ends := map[string]func(r *rig, good uint64){
		"restored": func(r *rig, good uint64) { r.restore(good, "/d") },
		"made again": func(r *rig, _ uint64) {
			r.committed(r.other.RemoveAll(r.Context(), "/d", client.Guarded{Force: true}))
			r.replace("/d/f", "good,")
		},
	}
	for name, end := range ends {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m := r.mount(Config{})
			r.replace("/d/f", "good,")
			good := r.version()
			r.openSynced(m, "d/f", "bad")
			defer m.stall()()
			end(r, good)
			r.ok(r.open(m.at("d/f"), os.O_APPEND, "more").Close())
			r.comesToHold("/d/f", "good,more")
		})
	}
}

func TestAFileIsWholeIfItRewritesOneThatItsMountHasOpenUnderAFormerName(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	file := r.openSynced(m, "f", "saved")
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
	file := r.open(m.at("f"), flags, text)
	deaf.Store(true)
	r.fails(file.Sync(), syscall.ETIMEDOUT)
	deaf.Store(false)
	r.awaitWriter("/f", text)
	return m, file
}

func TestAFileThatIsMovedWhileItsFirstSaveIsInDoubtIsFinishedWhereItIs(t *testing.T) {
	for name, flags := range map[string]int{
		"truncated": os.O_CREATE | os.O_TRUNC, "created": os.O_CREATE, "appended": os.O_CREATE | os.O_APPEND, "found empty": os.O_TRUNC,
	} {
		for _, more := range []string{"", " and more"} {
			t.Run(name+more, func(t *testing.T) {
				r := newRig(t)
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

// Both programs are on one machine, where the second would see what the first has written and append after it.
func TestAnAppendUnderAFilesNewNameFollowsItsMountsUnsavedWrites(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	file := r.openSynced(m, "f", "saved,")
	r.more(file, "unsaved,")
	r.committed(r.other.Move(t.Context(), "/f", "/g", client.MoveOptions{}))
	r.ok(r.open(m.at("g"), os.O_APPEND, "appended").Close())
	r.ok(file.Close())
	r.awaitReleases(m)
	r.holds("/g", "saved,unsaved,appended")
}

func TestEveryNodeOfAFileJoinsItsWriters(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.replace("/f", "")
	reader := r.openToRead(m.at("f"))
	r.moves("/f", "/g")
	file := r.open(m.at("g"), 0, "unsaved,")
	r.reads(reader, "unsaved,")
	r.ok(r.open(fmt.Sprint("/proc/self/fd/", reader.Fd()), os.O_APPEND, "appended").Close())
	r.reads(file, "unsaved,appended")
	r.ok(file.Close())
	r.holds("/g", "unsaved,appended")
}
