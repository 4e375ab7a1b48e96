//go:build linux

package mount

import (
	"cmp"
	"errors"
	"os"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
)

// as makes system calls as a user.
func as(uid int, calls func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		if err := errors.Join(syscall.Setfsgid(uid), syscall.Setfsuid(uid)); err != nil {
			result <- err
			return
		}
		result <- calls()
	}()
	return <-result
}

func writeAs(uid int, file *os.File, text string) error {
	return as(uid, func() error {
		_, err := file.WriteString(text)
		return err
	})
}

// awaitFree returns once nobody holds the flock of a file. It takes no lock.
func (r *rig) awaitFree(path string) {
	r.await("the lock has lapsed", func() bool {
		holder, _, err := r.other.NewLock(client.Flock).Test(r.Context(), path, client.LockOptions{})
		return err == nil && holder == nil
	})
}

// Root under "flock LOCK sudo" makes the calls of any other job of root's.
func TestALostLockFencesEveryUser(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it takes root")
	}
	const holder, neighbour = 1001, 1002
	r := newRig(t)
	c, line := r.cluster.ClientOnLine()
	m := r.mount(Config{Client: c, AllowOther: true})
	r.ok(os.Chmod(m.dir, 0o777))
	files := map[string]*os.File{}
	for name, user := range map[string]int{
		"lock": holder, "result": holder, "mapped": holder, "shared": neighbour, "own": neighbour, "own lock": neighbour,
	} {
		r.committed(r.other.Put(t.Context(), "/"+name, []byte("old"), client.PutOptions{Metadata: client.Metadata{Mode: new(uint32(0o666))}}))
		files[name] = r.openAs(user, m.dir, name, os.O_RDWR)
	}
	r.ok(as(holder, func() error { return flock(files["lock"], unix.LOCK_EX) }))
	r.ok(as(neighbour, func() error { return flock(files["own lock"], unix.LOCK_EX) }))
	r.ok(errors.Join(writeAs(holder, files["result"], "bad"), writeAs(holder, files["shared"], "bad")))
	r.ok(writeAs(neighbour, files["own"], "new"))
	pages, err := syscall.Mmap(int(files["mapped"].Fd()), 0, 3, syscall.PROT_WRITE, syscall.MAP_SHARED)
	r.ok(err)
	r.storeIn(pages, "bad")

	line.Cut()
	next := r.other.NewLock(client.Flock)
	r.ok(next.Acquire(t.Context(), "/lock", client.LockOptions{Wait: true}))
	r.ok(next.Close(t.Context()))
	line.Mend()

	dir := r.openToRead(m.dir)
	mkdir := func(user int, name string) error {
		return as(user, func() error { return unix.Mkdirat(int(dir.Fd()), name, 0o755) })
	}
	r.fails(as(neighbour, files["own"].Sync), syscall.EIO)
	r.fails(mkdir(neighbour, "neighbour's"), syscall.EIO)
	r.fails(mkdir(0, "root's"), syscall.EIO)
	r.fails(mkdir(holder, "holder's"), syscall.EIO)
	r.fails(as(neighbour, files["shared"].Sync), syscall.EIO)
	r.fails(writeAs(holder, files["own"], "bad"), syscall.EIO)
	r.fails(writeAs(neighbour, files["own"], " and more"), syscall.EIO)
	r.await("the other lock is resumed", func() bool { return !isRunning("(*Lock).resume") })
	r.fails(next.Acquire(t.Context(), "/own lock", client.LockOptions{}), client.ErrBusy)

	r.fails(as(holder, func() error { return flock(files["lock"], unix.LOCK_UN) }), syscall.EIO)
	r.ok(mkdir(holder, "holder's"))
	r.ok(syscall.Munmap(pages))
	for _, name := range []string{"result", "mapped", "shared", "own"} {
		r.fails(files[name].Close(), syscall.EIO)
		r.holds("/"+name, "old")
	}
	r.ok(mkdir(neighbour, "neighbour's"))
	r.ok(as(neighbour, func() error { return flock(files["own lock"], unix.LOCK_UN) }))
}

// A daemon locks its file and then drops its rights, and sudo is given its caller's descriptors.
func TestALostLockFencesADescriptorThatTwoUsersShare(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it takes root")
	}
	const opener, heir = 1001, 1002
	changes := map[string]func(*os.File) error{
		"write":    func(file *os.File) error { _, err := file.WriteString("bad"); return err },
		"truncate": func(file *os.File) error { return file.Truncate(1) },
		"allocate": func(file *os.File) error { return unix.Fallocate(int(file.Fd()), 0, 0, 10) },
	}
	for name, c := range map[string]struct{ locker, writer int }{
		"the opener locks": {opener, heir}, "the other locks": {heir, opener},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			connection, line := r.cluster.ClientOnLine()
			m := r.mount(Config{Client: connection, AllowOther: true})
			files := map[string]*os.File{}
			for _, name := range []string{"before", "write", "truncate", "allocate"} {
				r.committed(r.other.Put(t.Context(), "/"+name, []byte("old"), client.PutOptions{Metadata: client.Metadata{Mode: new(uint32(0o666))}}))
				files[name] = r.openAs(opener, m.dir, name, os.O_RDWR)
			}
			r.ok(as(c.locker, func() error { return flock(files["write"], unix.LOCK_EX) }))
			r.ok(writeAs(c.writer, files["before"], "bad"))

			line.Cut()
			next := r.other.NewLock(client.Flock)
			r.ok(next.Acquire(t.Context(), "/write", client.LockOptions{Wait: true}))
			line.Mend()

			r.fails(as(c.writer, files["before"].Sync), syscall.EIO)
			for name, change := range changes {
				r.fails(as(c.writer, func() error { return cmp.Or(change(files[name]), files[name].Sync()) }), syscall.EIO)
			}
			for name := range files {
				r.holds("/"+name, "old")
			}
		})
	}
}

func TestAMountResumesALockThatNobodyHasWanted(t *testing.T) {
	for name, first := range map[string]func(*os.File) error{
		"by a sync":    (*os.File).Sync,
		"by a release": func(db *os.File) error { return flock(db, unix.LOCK_UN) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			c, line := r.cluster.ClientOnLine()
			m := r.mount(Config{Client: c})
			r.replace("/db", "old")
			db := r.open(m.at("db"), 0, "")
			r.ok(flock(db, unix.LOCK_EX))
			log := r.open(m.at("log"), os.O_CREATE, "written under the lock")
			if name == "by a sync" {
				r.more(db, "new")
			}

			line.Cut()
			result := make(chan error)
			go func() { result <- first(db) }()
			r.awaitFree("/db")
			line.Mend()
			r.ok(<-result)
			r.ok(log.Close())
			r.holds("/log", "written under the lock")
			if name == "by a sync" {
				r.fails(r.other.NewLock(client.Flock).Acquire(t.Context(), "/db", client.LockOptions{}), client.ErrBusy)
				r.ok(db.Close())
				r.holds("/db", "new")
			}
			r.ok(r.other.NewLock(client.Flock).Acquire(t.Context(), "/db", client.LockOptions{}))
		})
	}
}

func TestASharedLockIsReleasedAtOnceAndPassedOnAfterTheWritesOnTheirWay(t *testing.T) {
	r := newLoneRig(t)
	m := r.mount(Config{})
	r.replace("/db", "")
	db := r.openToRead(m.at("db"))
	r.ok(flock(db, unix.LOCK_SH))
	_, land := m.fs.conn.BeginWrite(t.Context())
	r.ok(flock(db, unix.LOCK_UN))

	// Whoever it was in the way of, here or elsewhere, still comes after the write.
	granted := make(chan error, 2)
	go func() {
		lock := r.other.NewLock(client.Flock)
		err := lock.Acquire(t.Context(), "/db", client.LockOptions{Wait: true})
		granted <- errors.Join(err, lock.Close(t.Context()))
	}()
	go func() { granted <- errors.Join(flock(db, unix.LOCK_EX), flock(db, unix.LOCK_UN)) }()
	r.await("the spare waits for the write", func() bool { return len(granted) > 0 || isRunning("(*Lock).awaitFlights") })
	if len(granted) > 0 {
		t.Error("the lock was passed on before the write had ended")
	}
	land()
	r.ok(errors.Join(<-granted, <-granted))
}
