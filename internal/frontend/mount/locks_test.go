//go:build linux

package mount

import (
	"fmt"
	"io"
	"math"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
)

// flock repeats the call if one of the runtime's signals interrupts it.
func flock(file *os.File, how int) error {
	for {
		if err := unix.Flock(int(file.Fd()), how); err != unix.EINTR {
			return err
		}
	}
}

func fcntl(file *os.File, command int, mode int16, start, length int64) (unix.Flock_t, error) {
	for {
		lk := unix.Flock_t{Type: mode, Start: start, Len: length}
		if err := unix.FcntlFlock(file.Fd(), command, &lk); err != unix.EINTR {
			return lk, err
		}
	}
}

func setLk(file *os.File, command int, mode int16, start, length int64) error {
	_, err := fcntl(file, command, mode, start, length)
	return err
}

func (r *rig) openToRead(path string) *os.File {
	r.Helper()
	file, err := os.Open(path)
	r.ok(err)
	r.Cleanup(func() { file.Close() })
	return file
}

func (r *rig) reads(file *os.File, want string) {
	r.Helper()
	got, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<30))
	r.same(file.Name(), got, err, want)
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
	r.ok(holder.Close())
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
	mounts := []mounted{r.mount(Config{}), r.mount(Config{Cache: time.Hour}), r.mount(Config{})}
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

func TestASignalEndsAWaitForALock(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.write(m.at("f"), "")
	holder := r.other.NewLock(client.Flock)
	r.ok(holder.Acquire(t.Context(), "/f", client.LockOptions{}))

	file := r.openToRead(m.at("f"))
	interrupt := make(chan struct{})
	close(interrupt)
	var id uint64
	m.fs.nodes.locked(func() { id = m.fs.nodes.nodes[fuse.FUSE_ROOT_ID].children["f"].id })
	in := &fuse.LkIn{InHeader: fuse.InHeader{NodeId: id}, Owner: 1, LkFlags: fuse.LK_FLOCK, Lk: fuse.FileLock{End: math.MaxInt64, Typ: unix.F_WRLCK}}
	if status := m.fs.SetLkw(interrupt, in); status != fuse.EINTR {
		t.Errorf("the wait ended with %v", status)
	}
	r.ok(holder.Close(t.Context()))
	r.ok(flock(file, unix.LOCK_EX))
}

// The kernel gives a new open file the number of one that has just been closed, and may deliver the release of that one later.
func TestALateReleaseLeavesTheNextOwnerItsLock(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.write(m.at("f"), "")
	r.openToRead(m.at("f"))
	n := m.fs.nodes.child(m.fs.nodes.get(fuse.FUSE_ROOT_ID), "f")
	request := func(handle uint64) *fuse.LkIn {
		lk := fuse.FileLock{End: math.MaxInt64, Typ: unix.F_RDLCK}
		return &fuse.LkIn{InHeader: fuse.InHeader{NodeId: n.id}, Fh: handle, Owner: 1, LkFlags: fuse.LK_FLOCK, Lk: lk}
	}
	r.ok(m.fs.setLock(t.Context(), nil, request(1000)))
	closing := m.fs.locks.beginClose(1000)[0]
	r.ok(m.fs.setLock(t.Context(), nil, request(2000)))
	r.ok(m.fs.unlock(n, closing, client.LockOptions{}))
	m.fs.locks.endClose(closing)
	r.fails(r.other.NewLock(client.Flock).Acquire(t.Context(), "/f", client.LockOptions{}), client.ErrBusy)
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
	r.lists(other.dir, "data", "db", "dir", "log")
	for _, name := range []string{"db", "log", "data"} {
		r.holds("/"+name, "old")
		r.shows(sleeper.at(name), "old")
	}
}
