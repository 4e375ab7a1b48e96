//go:build linux

package mount

import (
	"context"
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

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// eachCache runs a test without a cache, with one, and with one in which the kernel keeps the names of files.
func eachCache(t *testing.T, test func(*rig, mounted)) {
	for _, kind := range []string{"no cache", "cache", "kernel's cache"} {
		t.Run(kind, func(t *testing.T) {
			r := newRig(t)
			config := Config{blind: kind == "kernel's cache"}
			if kind != "no cache" {
				config.Cache = time.Hour
			}
			test(r, r.mount(config))
		})
	}
}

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
			eachCache(t, func(r *rig, m mounted) {
				for name, use := range uses {
					top := "/" + name
					r.replace(top+"/known", "another")
					r.shows(m.at(top+"/known"), "another")
					r.ok(os.Mkdir(m.at(top+"/d"), 0o755))
					file, _ := r.openMarked(m, top+"/d/f", "saved,")
					r.more(file, "unsaved,")
					for i := range len(paths) - 2 {
						r.moves(top+paths[i], top+paths[i+1])
					}
					path := top + paths[len(paths)-1]
					if name == "truncate" && m.fs.Cache > 0 {
						r.ok(r.openToRead(m.at(path)).Close()) // Only an open is sure not to be stale.
					}
					want := use(r, m.at(path))
					r.ok(file.Close())
					r.awaitReleases(m)
					r.holds(path, want)
				}
			})
		})
	}
}

// The program's own directory and the new name are two nodes of one directory.
func TestANewFileInAMovedDirectoryIsOneFileThroughBothNames(t *testing.T) {
	eachCache(t, func(r *rig, m mounted) {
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
	})
}

// As when a log is rotated. The kernel may still know the node by its former name.
func TestAFormerNameDoesNotLeadToAMovedFile(t *testing.T) {
	for _, moved := range []string{"/d/f", "/d"} {
		t.Run(moved[1:], func(t *testing.T) {
			eachCache(t, func(r *rig, m mounted) {
				r.ok(os.Mkdir(m.at("d"), 0o755))
				file, _ := r.openMarked(m, "d/f", "saved,")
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
		})
	}
}

func TestACopyOfAMovedFileIsAnotherFile(t *testing.T) {
	eachCache(t, func(r *rig, m mounted) {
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
	})
}

func TestALookupWaitsForNoOtherFileAndAsksAboutAllAtOnce(t *testing.T) {
	const open = 40
	r := newQuietRig(t)
	m := r.mount(Config{})
	for i := range open {
		r.open(m.at(fmt.Sprint("f", i)), os.O_CREATE|os.O_EXCL, "unsaved")
	}
	for _, n := range m.fs.nodes.beingWritten() {
		n.mu.Lock() // So does a save that is stuck.
		defer n.mu.Unlock()
	}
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

// Each has looked the file up before the other opened it.
func TestAnOpenJoinsAWriterThatCameAfterItsLookup(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.replace("/d/f", "saved,")
	old := fmt.Sprint("/proc/self/fd/", r.openToRead(m.at("d")).Fd())
	r.moves("/d", "/e")
	r.stat(m.at("e/f"))
	found := m.fs.nodes.child(m.fs.nodes.child(m.fs.nodes.get(fuse.FUSE_ROOT_ID), "e"), "f")
	reader := r.openToRead(m.at("e/f"))
	r.open(old+"/f", 0, "unsaved")
	r.fails(m.fs.recheck(found, 1, true), syscall.ESTALE)
	r.refusesToOpen(fmt.Sprint("/proc/self/fd/", reader.Fd()), os.O_RDWR, syscall.ESTALE) // No lookup can follow.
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

// Another client moves the files, and the directory above them. Calls come by its new name, or through a descriptor from before.
func TestRandomCallsBesideMovesMatchALocalDirectory(t *testing.T) {
	const calls = 240
	for seed := *firstStory; seed < *firstStory+*stories; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			w := &twins{rig: newQuietRig(t), rng: rand.New(rand.NewPCG(seed, 3))}
			var config Config
			if seed%2 == 1 {
				config.timing = timing{mark: 5 * time.Millisecond, release: 5 * time.Millisecond, save: 5 * time.Millisecond, tail: time.Millisecond}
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
		return // It may be new, and not saved yet.
	}
	w.ok(errors.Join(err, os.Rename(w.roots[0]+from, w.roots[0]+to)))
	w.calls = append(w.calls, "move elsewhere "+from+" "+to)
}

// The writes come one after another, so each must see all before it, whichever moves and lookups race with it.
func TestWritesInTurnBesideAStreamOfMovesAreAllKept(t *testing.T) {
	for _, cache := range []time.Duration{0, time.Hour} {
		t.Run(fmt.Sprint(cache), func(t *testing.T) {
			r := newQuietRig(t)
			m := r.mount(Config{Cache: cache, timing: timing{mark: time.Millisecond, release: time.Millisecond, save: time.Millisecond}})
			r.ok(os.Mkdir(m.at("d"), 0o755))
			old := fmt.Sprint("/proc/self/fd/", r.openToRead(m.at("d")).Fd())
			file, _ := r.openMarked(m, "d/f", "start,")
			ways := []string{old + "/f", old + "/g", m.at("d/f"), m.at("d/g"), m.at("e/f"), m.at("e/g")}
			var stop atomic.Bool
			var others sync.WaitGroup
			allowed := make(chan struct{}, maxMoves/4) // However the threads are run, a request has fewer moves to follow than it may.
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
				if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ESTALE) {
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
		})
	}
}

func TestALookupInATwinDirectoryFindsANewFileThatIsSavedMeanwhile(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.ok(os.Mkdir(m.at("d"), 0o755))
	file := r.open(m.at("d/f"), os.O_CREATE, "unsaved")
	r.moves("/d", "/e")
	r.openToRead(m.at("e"))
	twin := m.fs.nodes.child(m.fs.nodes.get(fuse.FUSE_ROOT_ID), "e")
	absent, err := m.fs.statChild(twin, "f")
	r.ok(errors.Join(err, file.Sync()))
	n, err := m.fs.recordLookup(t.Context(), twin, "f", absent)
	r.ok(err)
	defer m.fs.nodes.forget(n.id, 1)
	if n != m.fs.nodes.beingWritten()[0] {
		t.Error("it has found another node")
	}
}

// A node is passed over between a close that has failed and its next save, so a file can still get a second node that is written.
func TestAFileIsWholeIfItRewritesOneThatItsMountHasOpenAsAnotherNode(t *testing.T) {
	r := newQuietRig(t)
	m := r.mount(Config{})
	r.replace("/f", "first")
	former := fmt.Sprint("/proc/self/fd/", r.openToRead(m.at("f")).Fd())
	r.moves("/f", "/g")
	file := r.open(m.at("g"), 0, "saved")
	r.ok(file.Sync())
	r.more(file, "unsaved")
	r.moves("/g", "/h")
	n := m.fs.nodes.beingWritten()[0]
	m.fs.nodes.locked(func() { n.state.withdrawn = true })
	r.ok(r.open(former, os.O_TRUNC, "rewritten").Close())
	_ = file.Close() // It may fail, since its file has been replaced.
	r.awaitReleases(m)
	r.holds("/h", "rewritten")
}

// The lookup in the directory that the kernel remembers uses up the open's one retry.
func (r *rig) opensAMovedFileAtItsSecondAttempt(m mounted, displace func()) {
	r.ok(errors.Join(os.MkdirAll(m.at("d"), 0o755), os.Mkdir(m.at("e"), 0o755)))
	file, _ := r.openMarked(m, "d/f", "saved,")
	r.more(file, "unsaved")
	displace()
	r.moves("/d", "/e")
	r.shows(m.at("e/f"), "saved,unsaved")
}

func TestAMovedFileOpensInADirectoryThatHasReplacedAnother(t *testing.T) {
	t.Run("removed", func(t *testing.T) {
		eachCache(t, func(r *rig, m mounted) {
			r.opensAMovedFileAtItsSecondAttempt(m, func() { r.committed(r.other.Remove(r.Context(), "/e", client.RemoveOptions{})) })
		})
	})
	t.Run("moved aside", func(t *testing.T) {
		eachCache(t, func(r *rig, m mounted) {
			r.opensAMovedFileAtItsSecondAttempt(m, func() { r.moves("/e", "/aside") })
		})
	})
}

// Linux does nothing for a rename between two names of one inode.
func (r *rig) rotatesALogAfterAnother(m mounted) {
	file, _ := r.openMarked(m, "log", "first")
	r.moves("/log", "/log.1")
	r.replace("/log", "second")
	r.ok(os.Rename(m.at("log"), m.at("log.1")))
	r.ok(file.Close())
	r.holds("/log.1", "second")
}

func TestARenameFromAFormerNameMovesWhatIsThereNow(t *testing.T) {
	eachCache(t, (*rig).rotatesALogAfterAnother)
}

func TestWithACacheAnUnseenCallersRenameFromANameThatWasJustLookedUpMovesWhatIsThereNow(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	r.replace("/log", "")
	r.rotatesALogAfterAnother(r.mount(Config{Cache: time.Hour, blind: true}))
}

func TestWithACacheAnUnseenCallerOpensAMovedFileThatWasJustLookedUp(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	r.replace("/d/f", "")
	r.opensAMovedFileAtItsSecondAttempt(r.mount(Config{Cache: time.Hour, blind: true}), func() { r.moves("/e", "/aside") })
}

// The kernel remembers the directory's former name, and another thread comes by the new one between the lookup and the open.
func TestAnOpenByAFormerNameIsCheckedThoughAnotherHasJustUsedTheNewOne(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{Cache: time.Hour, blind: true})
	r.ok(os.Mkdir(m.at("d"), 0o755))
	_, n := r.openMarked(m, "d/f", "saved")
	former := m.fs.nodes.stateOf(n).parent
	r.moves("/d", "/e")
	r.stat(m.at("e/f"))
	if status := m.fs.Lookup(nil, &fuse.InHeader{NodeId: former.id, Caller: fuse.Caller{Pid: 1}}, "f", new(fuse.EntryOut)); !status.Ok() {
		t.Fatal(status)
	}
	defer m.fs.nodes.forget(n.id, 1)
	r.stat(m.at("e/f"))
	r.fails(m.fs.recheck(n, 1, true), syscall.ESTALE)
}

// Both have looked the file up, one before the move and one after it, and neither open has ended.
func TestOfTwoOverlappingOpensByAFormerAndANewNameOneLooksAgain(t *testing.T) {
	for _, order := range [][2]string{{"f", "g"}, {"g", "f"}} {
		t.Run(order[0]+" first", func(t *testing.T) {
			r := newRig(t)
			m := r.mount(Config{})
			root := m.fs.nodes.get(fuse.FUSE_ROOT_ID)
			lookup := func(name string) *node {
				n, err := m.fs.lookup(t.Context(), root, name)
				r.ok(err)
				return n
			}
			r.replace("/f", "saved")
			found := map[string]*node{"f": lookup("f")}
			r.moves("/f", "/g")
			found["g"] = lookup("g")
			r.ok(m.fs.recheck(found[order[0]], 1, true))
			r.fails(m.fs.recheck(found[order[1]], 2, true), syscall.ESTALE)
			m.fs.nodes.countWriter(found[order[0]], +1) // So the first open ends.
			if lookup("g") != found[order[0]] {
				t.Error("the second lookup has found another node")
			}
		})
	}
}

// It cannot be given the writer's node, and that one's next save would overwrite its appends.
func TestAnOpenByWayOfProcIsRefusedOnlyWhileAnotherNodeOfItsFileIsWritten(t *testing.T) {
	eachCache(t, func(r *rig, m mounted) {
		r.replace("/f", "")
		former := fmt.Sprint("/proc/self/fd/", r.openToRead(m.at("f")).Fd())
		r.moves("/f", "/g")
		file := r.open(m.at("g"), 0, "unsaved,")
		r.refusesToOpen(former, os.O_WRONLY|os.O_APPEND, syscall.ESTALE)
		r.ok(file.Close())
		r.awaitReleases(m)
		r.replace("/part", "")
		r.moves("/part", "/later")
		r.open(m.at("later"), 0, "")
		r.ok(r.open(former, os.O_APPEND, "appended").Close())
		r.comesToHold("/g", "unsaved,appended")
	})
}

// As after a rotation of logs. One by one, thousands would hold an unrelated lookup up for many seconds.
func TestALookupFollowsTheFilesThatHaveMovedAtOnce(t *testing.T) {
	const open = 8
	r := newQuietRig(t)
	var searches atomic.Int32
	resume := make(chan struct{})
	config := r.cluster.Config(r.cluster.Admin)
	hold := func(ctx context.Context, d *grpc.StreamDesc, c *grpc.ClientConn, method string, next grpc.Streamer, o ...grpc.CallOption) (grpc.ClientStream, error) {
		if d.StreamName == "Watch" {
			searches.Add(1)
			<-resume
		}
		return next(ctx, d, c, method, o...)
	}
	config.DialOptions = append(config.DialOptions, grpc.WithChainStreamInterceptor(hold))
	c, err := client.Dial(t.Context(), config)
	r.ok(err)
	t.Cleanup(func() { c.Close() })
	m := r.mount(Config{Client: c})
	letGo := sync.OnceFunc(func() { close(resume) })
	defer letGo()
	tx := r.other.Begin()
	for i := range open {
		name := fmt.Sprint("/log", i)
		r.replace(name, "")
		r.open(m.at(name), 0, "")
		tx.Move(name, name+".1", client.MoveOptions{Force: true})
	}
	r.replace("/part", "result")
	r.committed(tx.Move("/part", "/result", client.MoveOptions{}).Commit(t.Context()))
	done := make(chan error, 1)
	go func() {
		_, err := os.Stat(m.at("result"))
		done <- err
	}()
	r.await("all are being followed", func() bool { return searches.Load() >= open })
	letGo()
	r.ok(<-done)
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

// The lookup in the directory that the kernel remembers uses up the open's one retry, and the second finds the old node busy.
func TestWithACacheAFileOpensWhileOneThatWasRemovedFromItsPathIsBeingSaved(t *testing.T) {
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
			m := r.mount(Config{Cache: time.Hour})
			r.needsToSeeCallers(m)
			r.replace("/d/f", "good,")
			good := r.version()
			_, n := r.openMarked(m, "d/f", "bad")
			n.mu.Lock() // So does a save.
			defer n.mu.Unlock()
			end(r, good)
			r.ok(r.open(m.at("d/f"), os.O_APPEND, "more").Close())
			r.comesToHold("/d/f", "good,more")
		})
	}
}
