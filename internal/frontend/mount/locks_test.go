//go:build linux

package mount

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/sdk/write"
)

// A descriptor goes by its id, and a lock by its path. Here the lock is the model.
func TestAnEarlyDescriptorAgreesWithTheCommitterOnWhereItsFileIs(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	for seed := range uint64(90) {
		copiesDirectories := seed >= 60
		random, top := rand.New(rand.NewPCG(seed, 0)), fmt.Sprint("/", seed)
		files := []string{top + "/d/f", top + "/d/g", top + "/e/f", top + "/e/g"}
		r.replace(files[0], "older")
		versions := []uint64{r.version()}
		r.replace(files[0], "first")
		early, holder := r.openToRead(m.at(files[0])), r.other.NewLock(client.Flock)
		r.reads(early, "first")
		r.ok(holder.Acquire(t.Context(), files[0], client.LockOptions{}))
		for step := range 1 + random.IntN(5) {
			tx := r.other.Begin()
			for range 1 + random.IntN(2) {
				from, to := files[random.IntN(len(files))], files[random.IntN(len(files))]
				op := random.IntN(6)
				// The files in the copy of a directory are other files, which have only the locks of the old ones.
				if random.IntN(3) == 0 && (copiesDirectories || (op != 3 && op != 4)) {
					from, to = path.Dir(from), path.Dir(to)
				}
				switch op {
				case 0, 1:
					tx.Put(to, fmt.Append(nil, "step", step), client.PutOptions{Replace: true, Parents: true})
				case 2:
					tx.Move(from, to, client.MoveOptions{Replace: true})
				case 3:
					tx.Copy(from, to, client.CopyOptions{Replace: true, Force: true})
				case 4:
					tx.Copy(to, to, client.CopyOptions{From: r.other.At(versions[random.IntN(len(versions))]), Replace: true, Force: true})
				case 5:
					tx.Remove(to, client.RemoveOptions{})
				}
			}
			version, err := tx.Commit(t.Context())
			if err == nil { // Many of these make no sense.
				versions = append(versions, version)
			}
		}

		t.Log("seed", seed)
		want, locked := []byte("first"), false
		for _, file := range files {
			_, blocker, _ := r.other.NewLock(client.Flock).Test(t.Context(), file, client.LockOptions{}) // There may be no such file.
			if blocker == nil {
				continue
			}
			r.fails(flock(early, unix.LOCK_EX|unix.LOCK_NB), syscall.EAGAIN)
			locked = true
			var err error
			want, _, err = r.other.ReadFile(t.Context(), file)
			r.ok(err)
		}
		r.ok(holder.Close(t.Context()))
		err := flock(early, unix.LOCK_EX|unix.LOCK_NB)
		if copiesDirectories && errors.Is(err, syscall.ESTALE) && string(want) != "first" {
			r.ok(early.Close()) // A restore has given the lock to a file with other bytes.
			continue
		}
		r.ok(err)
		for _, file := range files {
			_, blocker, _ := r.other.NewLock(client.Flock).Test(t.Context(), file, client.LockOptions{})
			if blocker != nil && !locked {
				t.Fatal("it has locked a stranger,", file)
			}
		}
		r.reads(early, string(want))
		r.ok(early.Close())
	}
}

func TestALockDoesNotTakeUpAStrangerAtTheOldPath(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.ok(os.Mkdir(m.at("job"), 0o755))
	r.write(m.at("job/mine"), "1")
	early := r.openToRead(m.at("job/mine"))
	r.ok(os.Rename(m.at("job/mine"), m.at("job/key")))
	r.replace("/job/key", "2")
	r.ok(os.RemoveAll(m.at("job")))
	r.replace("/job/key", "secret")

	r.ok(flock(early, unix.LOCK_EX))
	r.reads(early, "1")
	r.ok(flock(r.openToRead(m.at("job/key")), unix.LOCK_EX|unix.LOCK_NB))
}

func TestALockDoesNotOpenARewrittenFileToThoseItShutsOut(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it takes root")
	}
	r := newRig(t)
	m := r.mount(Config{AllowOther: true})
	r.write(m.at("f"), "public")
	early := r.openAs(1001, m.dir, "f", os.O_RDONLY)
	r.committed(r.other.Put(t.Context(), "/f", []byte("secret"), client.PutOptions{Replace: true, Metadata: client.Metadata{Mode: new(uint32(0o600))}}))
	r.fails(flock(early, unix.LOCK_SH), syscall.EACCES)
	r.reads(early, "public")
}

func TestAnEarlyDescriptorMeetsTheLockOfItsFile(t *testing.T) {
	for name, story := range map[string]func(r *rig, b mounted){
		"rewritten and moved": func(r *rig, b mounted) {
			r.write(b.at("d/f"), "new")
			r.ok(os.Rename(b.at("d/f"), b.at("d/done")))
			r.write(b.at("d/f"), "a stranger")
		},
		"restored": func(r *rig, b mounted) {
			r.write(b.at("d/f"), "new")
			good := r.version()
			r.write(b.at("d/f"), "bad")
			r.restore(good, "/d/f")
		},
		"rewritten often, and moved with its directory": func(r *rig, b mounted) {
			for i := range 20 {
				r.replace("/d/f", fmt.Sprint(i))
			}
			r.ok(os.Rename(b.at("d"), b.at("e")))
			r.replace("/e/f", "new")
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			a, b := r.mount(Config{}), r.mount(Config{})
			r.replace("/d/tmp", "old")
			r.ok(os.Rename(b.at("d/tmp"), b.at("d/f")))
			early, holder := r.openToRead(a.at("d/f")), r.openToRead(b.at("d/f"))
			r.ok(flock(holder, unix.LOCK_EX))
			story(r, b)

			r.fails(flock(early, unix.LOCK_EX|unix.LOCK_NB), syscall.EAGAIN)
			r.reads(early, "old")
			r.ok(flock(holder, unix.LOCK_UN))
			r.ok(flock(early, unix.LOCK_EX|unix.LOCK_NB))
			r.reads(early, "new")
			r.fails(flock(holder, unix.LOCK_EX|unix.LOCK_NB), syscall.EAGAIN)
		})
	}
}

func TestALockOutlastsTheRestoreOfADirectoryAndADescriptorStaysWithTheOldFile(t *testing.T) {
	for _, dir := range []string{"/", "/run", "/run/sample"} {
		t.Run(dir, func(t *testing.T) {
			r := newRig(t)
			m, rival := r.mount(Config{}), r.other.NewLock(client.Flock)
			r.replace("/run/sample/out", "good")
			r.replace("/run/sample/log", "good")
			monday := r.version()
			r.replace("/run/sample/out", "poor")
			r.replace("/run/sample/extra", "mine")
			out, extra := r.open(m.at("run/sample/out"), 0, ""), r.openToRead(m.at("run/sample/extra"))
			r.reads(out, "poor")
			log := r.open(m.at("run/sample/log"), 0, "late")
			early := r.openToRead(r.mount(Config{}).at("run/sample/out"))
			r.ok(flock(out, unix.LOCK_EX))
			r.restore(monday, dir)
			r.fails(flock(early, unix.LOCK_EX|unix.LOCK_NB), syscall.EAGAIN)
			r.restore(monday, dir)
			r.fails(flock(early, unix.LOCK_EX|unix.LOCK_NB), syscall.EAGAIN)
			r.replace("/run/sample/extra", "a stranger")

			r.fails(rival.Acquire(t.Context(), "/run/sample/out", client.LockOptions{}), client.ErrBusy)
			r.reads(out, "poor")
			_, err := out.WriteAt([]byte("w"), 0)
			r.ok(err)
			r.fails(out.Close(), syscall.ESTALE)
			r.holds("/run/sample/out", "good")
			r.newestInTrash("woor")
			r.fails(flock(early, unix.LOCK_EX), syscall.ESTALE)
			r.ok(r.other.NewLock(client.Flock).Acquire(t.Context(), "/run/sample/out", client.LockOptions{}))

			r.ok(flock(extra, unix.LOCK_EX|unix.LOCK_NB))
			r.reads(extra, "mine")
			r.ok(r.other.NewLock(client.Flock).Acquire(t.Context(), "/run/sample/extra", client.LockOptions{}))

			r.ok(flock(log, unix.LOCK_EX|unix.LOCK_NB))
			r.fails(rival.Acquire(t.Context(), "/run/sample/log", client.LockOptions{}), client.ErrBusy)
			r.fails(log.Close(), syscall.ESTALE)
			r.holds("/run/sample/log", "good")
			r.ok(rival.Acquire(t.Context(), "/run/sample/log", client.LockOptions{}))
		})
	}
}

func TestALockCoversWritesThroughAnotherDescriptor(t *testing.T) {
	for _, reopen := range []bool{true, false} {
		t.Run(fmt.Sprint("reopen=", reopen), func(t *testing.T) {
			r := newRig(t)
			mounts := []mounted{r.mount(Config{}), r.mount(Config{})}
			r.replace("/counter", "")
			locks := []*os.File{r.openToRead(mounts[0].at("counter")), r.openToRead(mounts[1].at("counter"))}
			r.replace("/counter", "0")
			var files [2]*os.File
			for turn := range 6 {
				i := turn % 2
				r.ok(flock(locks[i], unix.LOCK_EX))
				if files[i] == nil || reopen {
					files[i] = r.open(mounts[i].at("counter"), 0, "")
				}
				r.reads(files[i], strconv.Itoa(turn))
				_, err := files[i].WriteAt([]byte(strconv.Itoa(turn+1)), 0)
				r.ok(err)
				r.ok(flock(locks[i], unix.LOCK_UN))
			}
		})
	}
}

func TestAProcessIsOneOwnerThroughAllItsDescriptors(t *testing.T) {
	for path, change := range map[string]func(r *rig){
		"f":     func(r *rig) { r.replace("/f", "new") },
		"moved": func(r *rig) { r.committed(r.other.Move(r.Context(), "/f", "/moved", client.MoveOptions{})) },
	} {
		t.Run(path, func(t *testing.T) {
			r := newRig(t)
			m, rival := r.mount(Config{}), r.other.NewLock(client.Fcntl)
			r.replace("/f", "old")
			first := r.open(m.at("f"), 0, "")
			r.ok(setLk(first, unix.F_SETLK, unix.F_WRLCK, 0, 0))
			change(r)
			second := r.open(m.at(path), 0, "")
			r.ok(setLk(second, unix.F_SETLK, unix.F_WRLCK, 0, 0))
			r.fails(rival.Acquire(t.Context(), "/"+path, client.LockOptions{}), client.ErrBusy)
			r.ok(second.Close())
			r.ok(rival.Acquire(t.Context(), "/"+path, client.LockOptions{}))
		})
	}
}

func TestARestoredTreeHasInodeNumbersOfItsOwn(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.replace("/run/sample/out", "good")
	monday := r.version()
	old := r.open(m.at("run/sample/out"), 0, "")
	r.ok(os.Rename(m.at("run"), m.at("run.old")))
	r.restore(monday, "/run")
	for _, path := range []string{"/sample", "/sample/out"} {
		if os.SameFile(r.stat(m.at("run"+path)), r.stat(m.at("run.old"+path))) {
			t.Errorf("%s has one inode number in both trees", path)
		}
	}
	r.ok(setLk(old, unix.F_SETLK, unix.F_WRLCK, 0, 0))
	r.ok(setLk(r.open(m.at("run/sample/out"), 0, ""), unix.F_SETLK, unix.F_WRLCK, 0, 0))
	r.fails(r.other.NewLock(client.Fcntl).Acquire(t.Context(), "/run/sample/out", client.LockOptions{}), client.ErrBusy)
}

func TestALockLeavesAChangedMappingAlone(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.replace("/table", strings.Repeat("old", 100))
	file := r.open(m.at("table"), 0, "")
	mapping, err := unix.Mmap(int(file.Fd()), 0, 300, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	r.ok(err)
	defer func() { r.ok(unix.Munmap(mapping)) }()
	r.committed(r.other.Begin().Update("/table", client.Metadata{ModTime: time.Unix(1, 0)}).Commit(t.Context()))
	lock := r.openToRead(m.at("table"))

	// A system call fills the mapping, since a thread that faults cannot be stopped while this process serves the fault.
	want := strings.Repeat("NEW", 100)
	source := t.TempDir() + "/source"
	r.write(source, want)
	_, err = r.openToRead(source).Read(mapping)
	r.ok(err)
	r.ok(flock(lock, unix.LOCK_EX))
	r.ok(unix.Msync(mapping, unix.MS_SYNC))
	got, _, err := r.other.WithUnfinished().ReadFile(t.Context(), "/table")
	r.same("/table", got, err, want)
}

func TestAnUnansweredReleaseOfALostLockSavesNothingLater(t *testing.T) {
	r := newRig(t)
	var cut atomic.Bool
	c := r.impatientClient(&cut)
	m := r.mount(Config{Client: c})
	r.replace("/lock", "")
	r.replace("/result", "-------")
	lock := r.openToRead(m.at("lock"))
	r.ok(flock(lock, unix.LOCK_EX))
	result := r.open(m.at("result"), 0, "fenced!")

	cut.Store(true)
	released := flock(lock, unix.LOCK_UN)
	r.ok(r.other.NewLock(client.Flock).Acquire(t.Context(), "/lock", client.LockOptions{Wait: true}))
	r.replace("/result", "present")
	cut.Store(false)
	r.await("the mount may write again", func() bool { return os.Mkdir(m.at(fmt.Sprint(time.Now().UnixNano())), 0o755) == nil })
	r.fails(result.Close(), syscall.EIO)
	r.holds("/result", "present")
	r.fails(released, syscall.ETIMEDOUT)
}

// Renewals and checkpoints make versions too, and a spare ends on a slow machine, so one quiet round is enough.
func TestALockThatNobodyElseWantsIsTakenAgainWithoutACommit(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.replace("/db", "")
	r.await("a round makes no version", func() bool {
		before := r.version()
		file := r.open(m.at("db"), 0, "")
		for _, mode := range []int16{unix.F_RDLCK, unix.F_WRLCK, unix.F_RDLCK, unix.F_UNLCK} {
			r.ok(setLk(file, unix.F_SETLK, mode, 10, 5))
		}
		r.ok(errors.Join(flock(file, unix.LOCK_EX), file.Close()))
		r.awaitReleases(m)
		return r.version() == before
	})
	for _, kind := range []client.LockKind{client.Flock, client.Fcntl} {
		r.ok(r.other.NewLock(kind).Acquire(t.Context(), "/db", client.LockOptions{}))
	}
}

func TestFlockHoldsAcrossMounts(t *testing.T) {
	r := newRig(t)
	a, b := r.mount(Config{}), r.mount(Config{})
	r.ok(os.Mkdir(a.at("dir"), 0o755))
	holder := r.open(a.at("dir/lock"), os.O_CREATE, "4711")
	r.ok(flock(holder, unix.LOCK_EX))

	r.ok(os.Rename(b.at("dir"), b.at("moved")))
	r.write(b.at("moved/lock"), "a shell's > rewrites it")
	rival, neighbour := r.openToRead(b.at("moved/lock")), r.openToRead(a.at("moved/lock"))
	r.fails(flock(rival, unix.LOCK_SH|unix.LOCK_NB), syscall.EAGAIN)
	r.fails(flock(neighbour, unix.LOCK_SH|unix.LOCK_NB), syscall.EAGAIN)

	r.ok(flock(holder, unix.LOCK_SH))
	r.reads(holder, "a shell's > rewrites it")
	r.ok(flock(rival, unix.LOCK_SH|unix.LOCK_NB))
	r.fails(flock(neighbour, unix.LOCK_EX|unix.LOCK_NB), syscall.EAGAIN)
	r.fails(holder.Close(), syscall.ESTALE) // What it wrote before its lock is in the trash.
	r.ok(rival.Close())
	r.ok(flock(neighbour, unix.LOCK_EX))
}

func TestFcntlLocksHoldAcrossMounts(t *testing.T) {
	r := newRig(t)
	a, b := r.mount(Config{}), r.mount(Config{})
	r.write(a.at("f"), "")
	here, there := r.open(a.at("f"), 0, ""), r.open(b.at("f"), 0, "")
	r.ok(setLk(here, unix.F_SETLK, unix.F_WRLCK, 10, 0))
	r.ok(setLk(here, unix.F_SETLK, unix.F_UNLCK, 20, 10))
	r.ok(setLk(there, unix.F_SETLK, unix.F_WRLCK, 20, 10))
	r.fails(setLk(there, unix.F_SETLK, unix.F_RDLCK, 5, 6), syscall.EAGAIN)
	r.ok(flock(there, unix.LOCK_EX|unix.LOCK_NB))
	lk, err := fcntl(there, unix.F_GETLK, unix.F_RDLCK, 25, 0)
	if err != nil || lk.Type != unix.F_WRLCK || lk.Start != 30 || lk.Len != 0 {
		t.Errorf("F_GETLK gives %+v: %v", lk, err)
	}

	// The close of any descriptor releases the locks of a process, but not those of an open file.
	ofd := r.open(a.at("f"), 0, "")
	r.ok(setLk(ofd, unix.F_OFD_SETLK, unix.F_WRLCK, 0, 1))
	r.ok(r.openToRead(a.at("f")).Close())
	r.ok(setLk(there, unix.F_SETLK, unix.F_WRLCK, 1, 0))
	r.fails(setLk(there, unix.F_SETLK, unix.F_WRLCK, 0, 0), syscall.EAGAIN)
	r.ok(ofd.Close())
	r.ok(setLk(there, unix.F_SETLKW, unix.F_WRLCK, 0, 0))
}

// The files stay open throughout, so only the locks save them and bring them up to date.
func TestALockShowsWhatTheLastHolderWrote(t *testing.T) {
	const turns = 8
	r := newRig(t)
	mounts := []mounted{r.mount(Config{}), r.mount(Config{}), r.mount(Config{})}
	r.write(mounts[0].at("f"), "")
	var group errgroup.Group
	for _, m := range append(mounts, mounts[0]) {
		file := r.open(m.at("f"), 0, "")
		group.Go(func() error {
			for range turns {
				if err := flock(file, unix.LOCK_EX); err != nil {
					return err
				}
				data, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<30))
				if err != nil {
					return err
				}
				if _, err := file.WriteAt(fmt.Appendln(nil, strings.Count(string(data), "\n")), int64(len(data))); err != nil {
					return err
				}
				if err := flock(file, unix.LOCK_UN); err != nil {
					return err
				}
			}
			return nil
		})
	}
	r.ok(group.Wait())
	var want []byte
	for i := range 4 * turns {
		want = fmt.Appendln(want, i)
	}
	r.holdsUnfinished("/f", string(want))
}

// Several threads of one mount take shared locks at once, while the file grows. Each one's
// notification to the kernel can meet another's request for the size.
func TestReadersOnOneMountAllSeeTheWholeFile(t *testing.T) {
	const readers, rounds = 8, 20
	r := newRig(t)
	m := r.mount(Config{})
	r.write(m.at("f"), "")
	var files []*os.File
	for range readers {
		files = append(files, r.openToRead(m.at("f")))
	}
	w, err := r.other.OpenWriter(t.Context(), "/f", client.WriterOptions{})
	r.ok(err)
	defer w.Close()
	want := ""
	for round := range rounds {
		more := noise(1 + 150*round)
		want += more
		_, err := w.Append([]byte(more))
		r.ok(err)
		_, err = w.Sync()
		r.ok(err)
		var group errgroup.Group
		for _, file := range files {
			group.Go(func() error {
				if err := flock(file, unix.LOCK_SH); err != nil {
					return err
				}
				got := make([]byte, len(want)+1)
				count, err := unix.Pread(int(file.Fd()), got, 0) // A second call would ask for the size again.
				if err != nil {
					return err
				}
				if string(got[:count]) != want {
					return fmt.Errorf("read %d bytes of %d", count, len(want))
				}
				return flock(file, unix.LOCK_UN)
			})
		}
		r.ok(group.Wait())
	}
}

func TestAFileWithoutANameIsLockedOnItsMount(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.write(m.at("f"), "")
	first, second := r.openToRead(m.at("f")), r.openToRead(m.at("f"))
	r.ok(flock(first, unix.LOCK_EX))
	r.ok(os.Remove(m.at("f")))
	r.ok(flock(r.open(m.at("f"), os.O_CREATE, ""), unix.LOCK_EX|unix.LOCK_NB))
	r.fails(flock(second, unix.LOCK_EX|unix.LOCK_NB), syscall.EAGAIN)
	r.ok(flock(first, unix.LOCK_UN))
	r.ok(flock(second, unix.LOCK_EX|unix.LOCK_NB))
	r.fails(flock(first, unix.LOCK_EX|unix.LOCK_NB), syscall.EAGAIN)
	r.ok(second.Close())
	r.ok(flock(first, unix.LOCK_EX))
}

func TestAMountThatLostALockChangesNothingUntilItGivesThatUp(t *testing.T) {
	r := newRig(t)
	c, line := r.cluster.ClientOnLine()
	sleeper, other := r.mount(Config{Client: c}), r.mount(Config{})
	for _, name := range []string{"db", "log", "data"} {
		r.write(other.at(name), "old")
	}
	db := r.open(sleeper.at("db"), 0, "")
	r.ok(flock(db, unix.LOCK_EX))
	log := r.open(sleeper.at("log"), os.O_APPEND, "stale")
	data := r.open(sleeper.at("data"), 0, "stale")
	fresh := r.open(sleeper.at("fresh"), os.O_CREATE, "stale")

	line.Cut()
	next := r.open(other.at("db"), 0, "")
	r.ok(flock(next, unix.LOCK_EX))
	line.Mend()

	r.fails(log.Sync(), syscall.EIO)
	r.fails(os.Mkdir(sleeper.at("dir"), 0o755), syscall.EIO)
	r.fails(os.Remove(sleeper.at("log")), syscall.EIO)
	r.fails(os.WriteFile(sleeper.at("new"), nil, 0o644), syscall.EIO)
	_, err := db.WriteString("stale")
	r.fails(err, syscall.EIO)
	r.fails(flock(db, unix.LOCK_UN), syscall.EIO)

	r.ok(os.Mkdir(sleeper.at("dir"), 0o755))
	for _, file := range []*os.File{log, data, fresh} {
		r.fails(file.Close(), syscall.EIO)
	}
	r.ok(flock(next, unix.LOCK_UN))
	r.ok(flock(db, unix.LOCK_EX))
	r.lists(other.dir, "data", "db", "dir", "fresh", "log")
	r.holdsUnfinished("/fresh", "")
	for _, name := range []string{"db", "log", "data"} {
		r.holds("/"+name, "old")
		r.shows(sleeper.at(name), "old")
	}
}

// A helper process lowers the kernel's size, so this does not run in parallel.
func TestAnAppenderThatHoldsALockIsToldWhereItsRecordIs(t *testing.T) {
	r := newLoneRig(t)
	a, b := r.mount(Config{}), r.mount(Config{})
	for _, mode := range []int{os.O_WRONLY, os.O_RDWR} {
		r.write(b.at("pack"), "")
		pack, err := os.OpenFile(a.at("pack"), mode|os.O_APPEND, 0)
		r.ok(err)
		r.Cleanup(func() { pack.Close() })
		for i, change := range []func() error{
			func() error { return appendTo(b.at("pack"), []byte("another's record")) },
			func() error { return os.Truncate(b.at("pack"), 3) },
			func() error { return os.WriteFile(b.at("pack"), nil, 0o644) },
		} {
			r.ok(change())
			r.ok(flock(pack, unix.LOCK_EX))
			r.more(pack, "record")
			told, err := pack.Seek(0, io.SeekCurrent)
			r.ok(errors.Join(err, flock(pack, unix.LOCK_UN)))
			if end := r.stat(b.at("pack")).Size(); told != end {
				t.Fatalf("after change %d the record ends at %d, and its writer is told %d", i, end, told)
			}
		}
		r.ok(pack.Close())
	}
}

func TestASaveInDoubtHidesNothingFromALockOrAnOpen(t *testing.T) {
	for name, story := range map[string]struct {
		flags      int
		text, want string
		lost       bool
	}{
		"an empty save":           {os.O_APPEND, "", "1 3", false},
		"an append":               {os.O_APPEND, " 2", "1 2 3", false},
		"an append that was lost": {os.O_APPEND, " 2", "1 3 2", true},
		"an edit":                 {0, "2", "2 3", false},
		"an edit that was lost":   {0, "2", "2 3", true},
	} {
		for _, by := range []string{"lock", "open"} {
			t.Run(name+"/"+by, func(t *testing.T) {
				r := newRig(t)
				m, out := r.mountWithOutage(story.lost)
				r.replace("/ledger", "1")
				file := r.open(m.at("ledger"), story.flags, story.text)
				waiter := m.fs.table.handle(r.lockRequest(m, "ledger").Fh)
				out.Store(true)
				open := m.onlyFile()
				open.mu.Lock()
				err := m.fs.files.save(t.Context(), open, write.SaveOptions{}) // The timer does so.
				open.mu.Unlock()
				r.fails(err, client.ErrUnknown)
				out.Store(false)
				r.ok(appendTo(r.mount(Config{}).at("ledger"), []byte(" 3")))
				if by == "open" {
					r.shows(m.at("ledger"), story.want)
					if size := r.stat(m.at("ledger")).Size(); size != int64(len(story.want)) {
						t.Errorf("its size is given as %d", size)
					}
					return
				}
				r.ok(m.fs.locks.refresh(t.Context(), waiter, 0)) // The doubt has arisen during its wait.
				r.reads(file, story.want)
			})
		}
	}
}

func TestASaveThatHasFailedUnderALockIsMadeBeforeTheReleaseOrNever(t *testing.T) {
	for name, mode := range map[string]int16{"released": unix.F_UNLCK, "weakened": unix.F_RDLCK} {
		for _, lasting := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/lasting=", lasting), func(t *testing.T) {
				r := newRig(t)
				m := r.mount(Config{})
				r.replace("/d/data", "old")
				lock := r.open(m.at("lock"), os.O_CREATE, "")
				r.ok(setLk(lock, unix.F_SETLK, unix.F_WRLCK, 0, 0))
				data := r.open(m.at("d/data"), 0, "the first")
				r.committed(r.other.SetQuota(t.Context(), "/d", client.Quota{Bytes: 3}))
				r.fails(data.Sync(), syscall.EDQUOT)
				if !lasting {
					r.committed(r.other.SetQuota(t.Context(), "/d", client.Quota{}))
				}
				r.ok(setLk(lock, unix.F_SETLK, mode, 0, 0))

				r.committed(r.other.SetQuota(t.Context(), "/d", client.Quota{}))
				r.ok(r.open(r.mount(Config{}).at("d/data"), 0, "the second").Close())
				if lasting {
					r.fails(data.Close(), syscall.EIO)
					r.kept(m, "the first")
				} else {
					r.ok(data.Close())
				}
				r.holds("/d/data", "the second")
			})
		}
	}
}

func TestALockThatFailsLeavesItsOwnerWithWhatItHad(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{timing: timing{bystander: bystanderPause}})
	r.replace("/f", "old")
	r.openToRead(m.at("f"))
	file := r.open(m.at("f"), 0, "")
	request := r.lockRequest(m, "f")
	request.LkFlags, request.Lk = 0, fuse.FileLock{Start: 1, End: 1, Typ: unix.F_RDLCK}
	r.answers(m.fs.SetLk(nil, request), fuse.OK)
	r.replace("/f", "new")
	request.Lk = fuse.FileLock{End: 2, Typ: unix.F_WRLCK}
	r.answers(m.fs.SetLk(nil, request), fuse.Status(syscall.ESTALE))

	rival := r.other.NewLock(client.Fcntl)
	r.ok(rival.Acquire(t.Context(), "/f", client.LockOptions{Shared: true}))
	r.ok(rival.Acquire(t.Context(), "/f", client.LockOptions{Offset: 2}))
	r.fails(rival.Acquire(t.Context(), "/f", client.LockOptions{Offset: 1}), client.ErrBusy)
	r.ok(file.Close())
}

func TestAThreadGetsAFreeRangeWhileAnotherOfItsProcessWaits(t *testing.T) {
	r := newLoneRig(t)
	m, holder := r.mount(Config{}), r.other.NewLock(client.Fcntl)
	file := r.open(m.at("f"), os.O_CREATE, "")
	r.ok(holder.Acquire(t.Context(), "/f", client.LockOptions{}))
	defer holder.Close(t.Context())
	first, second := make(chan error, 1), make(chan error, 1)
	go func() { first <- setLk(file, unix.F_SETLKW, unix.F_WRLCK, 0, 1) }()
	r.await("the first waits", func() bool { return isRunning("(*Lock).await(") })
	go func() { second <- setLk(file, unix.F_SETLKW, unix.F_WRLCK, 1, 1) }()
	r.await("the second waits", func() bool {
		return isRunning("[select]:\ngithub.com/coppicefs/coppice/internal/sdk/conn.(*Lock).Acquire(")
	})
	r.ok(holder.Release(t.Context(), 1, 1))
	r.await("the second has its range", func() bool { return len(second) > 0 })
	r.ok(errors.Join(<-second, holder.Release(t.Context(), 0, 0), <-first))
	r.fails(holder.Acquire(t.Context(), "/f", client.LockOptions{Offset: 1}), client.ErrBusy)
}

func TestAnAppenderCanLockAShortenedFileOnADetachedMount(t *testing.T) {
	r := newLoneRig(t)
	m := r.mount(Config{})
	r.replace("/pack", "old records")
	pack := r.open(m.at("pack"), os.O_APPEND, "")
	r.needDescriptors()
	r.ok(detach(m.dir))
	r.replace("/pack", "")
	r.ok(flock(pack, unix.LOCK_EX))
	r.more(pack, "record")
	if told, err := pack.Seek(0, io.SeekCurrent); told != 6 {
		t.Errorf("the writer is told that its record ends at %d: %v", told, err)
	}
	r.ok(pack.Close())
}

func (r *rig) needDescriptors() {
	if fieldsIn("/proc/self/fdinfo/1")["ino"] == "" {
		r.Skip("before Linux 5.14, /proc does not have the inode numbers of descriptors")
	}
}

// That is how a program tells that the last holder has replaced the file.
func TestALockShowsThatItsFileHasLostItsName(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{timing: timing{tail: time.Hour}})
	r.replace("/f", "old")
	r.replace("/new", "new")
	locker := r.openToRead(m.at("f"))
	var info unix.Stat_t
	r.ok(unix.Fstat(int(locker.Fd()), &info))
	r.moves("/new", "/f")
	r.ok(flock(locker, unix.LOCK_EX))
	r.ok(unix.Fstat(int(locker.Fd()), &info))
	if info.Nlink != 0 {
		t.Errorf("it has %d links", info.Nlink)
	}
}

// A release waits for its mount's writes, and one of those may be waiting for whoever asks.
func TestAQuestionAboutWritersDoesNotWaitForTheReleaseOfALock(t *testing.T) {
	r := newLoneRig(t)
	m := r.mount(Config{})
	file := r.open(m.at("f"), os.O_CREATE, "text")
	r.ok(flock(file, unix.LOCK_EX))
	_, land := m.fs.conn.BeginWrite(t.Context())
	defer land()
	r.ok(file.Close())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	got, _, err := r.other.ReadFile(ctx, "/f")
	r.same("/f", got, err, "text")
}
