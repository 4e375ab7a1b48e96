//go:build linux

package mount

import (
	"math"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
)

// The signal must end the call, and not the client's timeout. It does if no other file is open for writing.
func TestASignalEndsAWaitThatBeganInAnOutageBesideAnOpenFile(t *testing.T) {
	r := newRig(t)
	var cut atomic.Bool
	m := r.mount(Config{Client: r.patientClient(&cut)})
	r.replace("/lock", "")
	r.replace("/unrelated", "")
	r.openToRead(m.at("lock"))
	r.open(m.at("unrelated"), 0, "")
	n := m.fs.nodes.child(m.fs.nodes.get(fuse.FUSE_ROOT_ID), "lock")
	in := &fuse.LkIn{InHeader: fuse.InHeader{NodeId: n.id}, Owner: 1, LkFlags: fuse.LK_FLOCK, Lk: fuse.FileLock{End: math.MaxInt64, Typ: unix.F_WRLCK}}
	interrupt := make(chan struct{})
	close(interrupt)
	cut.Store(true)
	defer cut.Store(false)
	if status := m.fs.SetLkw(interrupt, in); status != fuse.EINTR {
		t.Errorf("the wait ended with %v", status)
	}
}

// waitFor asks for an exclusive lock on a file in the root, and has a signal come once ready has returned.
func (m mounted) waitFor(name string, in fuse.LkIn, ready func(*node)) fuse.Status {
	n := m.fs.nodes.child(m.fs.nodes.get(fuse.FUSE_ROOT_ID), name)
	in.NodeId = n.id
	in.Lk = fuse.FileLock{End: math.MaxInt64, Typ: unix.F_WRLCK}
	interrupt := make(chan struct{})
	status := make(chan fuse.Status)
	go func() { status <- m.fs.SetLkw(interrupt, &in) }()
	ready(n)
	close(interrupt)
	return <-status
}

// As in: exec 9>lock; flock -w 5 9
func TestASignalEndsAWaitForALockOnAFileThatCannotBeSavedYet(t *testing.T) {
	r := newRig(t)
	var cut atomic.Bool
	m := r.mount(Config{Client: r.patientClient(&cut)})
	file := r.open(m.at("lock"), os.O_CREATE, "pid")
	cut.Store(true)
	status := m.waitFor("lock", fuse.LkIn{LkFlags: fuse.LK_FLOCK}, func(n *node) {
		r.await("the save has begun", func() bool {
			free := n.mu.TryLock()
			if free {
				n.mu.Unlock()
			}
			return !free
		})
	})
	cut.Store(false)
	if status != fuse.EINTR {
		t.Errorf("the wait ended with %v", status)
	}
	r.ok(flock(r.openToRead(m.at("lock")), unix.LOCK_EX|unix.LOCK_NB))
	r.ok(file.Close())
	r.awaitReleases(m)
	r.holds("/lock", "pid")
}

func TestASignalEndsAWaitThatBeganInAnOutageBesideAnotherLock(t *testing.T) {
	r := newRig(t)
	var cut atomic.Bool
	m := r.mount(Config{Client: r.patientClient(&cut)})
	for _, name := range []string{"held", "lock"} {
		r.replace("/"+name, "")
		r.openToRead(m.at(name))
	}
	held := m.fs.nodes.child(m.fs.nodes.get(fuse.FUSE_ROOT_ID), "held")
	if status := m.fs.SetLk(nil, &fuse.LkIn{InHeader: fuse.InHeader{NodeId: held.id}, Owner: 1, Lk: fuse.FileLock{Typ: unix.F_RDLCK}}); !status.Ok() {
		t.Fatal(status)
	}
	cut.Store(true)
	defer cut.Store(false)
	if status := m.waitFor("lock", fuse.LkIn{Owner: 1}, func(*node) {}); status != fuse.EINTR {
		t.Errorf("the wait ended with %v", status)
	}
}

// A program with a fast timer has a signal before any commit can end, however often it asks.
func TestASignalDoesNotKeepAProgramFromALockThatIsFree(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{timing: timing{mark: time.Hour, release: time.Hour, save: time.Hour, signal: time.Hour}})
	r.open(m.at("lock"), os.O_CREATE, "pid")
	if status := m.waitFor("lock", fuse.LkIn{Owner: 1}, func(*node) {}); !status.Ok() {
		t.Fatalf("asking for a free lock ended with %v", status)
	}
	if status := m.waitFor("lock", fuse.LkIn{Owner: 2}, func(*node) {}); status != fuse.EINTR {
		t.Errorf("the wait for a held one ended with %v", status)
	}
}

// The release may have a long save to make first, or be in an outage.
func TestASignalEndsAWaitForALockThatALastCloseIsReleasing(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{timing: timing{mark: time.Hour, release: time.Hour, save: time.Hour, signal: time.Hour}})
	r.replace("/lock", "")
	r.openToRead(m.at("lock"))
	const handle = math.MaxUint64
	if status := m.waitFor("lock", fuse.LkIn{Fh: handle, LkFlags: fuse.LK_FLOCK}, func(*node) {}); !status.Ok() {
		t.Fatal(status)
	}
	defer m.fs.locks.endClose(m.fs.locks.beginClose(handle)[0])
	status := make(chan fuse.Status, 1)
	go func() { status <- m.waitFor("lock", fuse.LkIn{LkFlags: fuse.LK_FLOCK}, func(*node) {}) }()
	r.await("the wait has ended", func() bool { return len(status) > 0 })
	if got := <-status; got != fuse.EINTR {
		t.Errorf("the wait ended with %v", got)
	}
}

func TestASignalEndsAChangeOfAFlocksModeInAnOutage(t *testing.T) {
	r := newRig(t)
	var cut atomic.Bool
	m := r.mount(Config{Client: r.impatientClient(&cut)})
	r.replace("/lock", "")
	r.openToRead(m.at("lock"))
	n := m.fs.nodes.child(m.fs.nodes.get(fuse.FUSE_ROOT_ID), "lock")
	in := fuse.LkIn{InHeader: fuse.InHeader{NodeId: n.id}, LkFlags: fuse.LK_FLOCK, Lk: fuse.FileLock{End: math.MaxInt64, Typ: unix.F_RDLCK}}
	if status := m.fs.SetLk(nil, &in); !status.Ok() {
		t.Fatal(status)
	}
	cut.Store(true)
	defer cut.Store(false)
	if status := m.waitFor("lock", in, func(*node) {}); status != fuse.EINTR {
		t.Errorf("the wait ended with %v", status)
	}
}

// interruptedDowngrade has a signal end a flock's change from exclusive to shared, while the save before its release is held up.
func (r *rig) interruptedDowngrade(m mounted) (in fuse.LkIn, file *os.File, resume func()) {
	file = r.open(m.at("lock"), os.O_CREATE, "")
	n := m.fs.nodes.beingWritten()[0]
	in = fuse.LkIn{InHeader: fuse.InHeader{NodeId: n.id}, Fh: math.MaxUint64, LkFlags: fuse.LK_FLOCK, Lk: fuse.FileLock{End: math.MaxInt64, Typ: unix.F_WRLCK}}
	if status := m.fs.SetLk(nil, &in); !status.Ok() {
		r.Fatal(status)
	}
	r.more(file, "written under the lock")
	n.mu.Lock()
	interrupt := make(chan struct{})
	close(interrupt)
	in.Lk.Typ = unix.F_RDLCK
	status := make(chan fuse.Status, 1)
	go func() { status <- m.fs.SetLkw(interrupt, &in) }()
	r.await("the call has ended", func() bool { return len(status) > 0 })
	if got := <-status; got != fuse.EINTR {
		r.Errorf("the call ended with %v", got)
	}
	return in, file, n.mu.Unlock
}

func TestAReleaseThatASignalLeftRunningDoesNotTakeALaterLock(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	in, _, resume := r.interruptedDowngrade(m)
	in.Lk.Typ = unix.F_WRLCK
	status := make(chan fuse.Status)
	go func() { status <- m.fs.SetLk(nil, &in) }()
	resume()
	if got := <-status; !got.Ok() {
		t.Fatal(got)
	}
	r.holdsUnfinished("/lock", "written under the lock")
	other := r.other.NewLock(client.Flock)
	r.fails(other.Acquire(t.Context(), "/lock", client.LockOptions{Shared: true}), client.ErrBusy)
	m.fs.unlockHandle(m.fs.nodes.get(in.NodeId), in.Fh)
	r.ok(other.Acquire(t.Context(), "/lock", client.LockOptions{}))
	if len(m.fs.locks.files) > 0 {
		t.Error("the owner is still in the table")
	}
}

func TestTheNextRequestHearsOfAFailedReleaseThatASignalLeftRunning(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	in, file, resume := r.interruptedDowngrade(m)
	r.committed(r.other.Begin().SetQuota("/", client.Quota{Bytes: 1}).Commit(t.Context()))
	resume()
	if status := m.fs.SetLk(nil, &in); status != fuse.Status(unix.EDQUOT) {
		t.Errorf("the next request ended with %v", status)
	}
	if file.Close() == nil {
		t.Error("the close succeeded")
	}
	r.kept(m, "written under the lock")
}
