//go:build linux

package mount

import (
	"bytes"
	"context"
	"errors"
	"math"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// It forks, so it does not run in parallel.
func TestASignalEndsALookupThatOtherwiseWaitsThroughAnOutage(t *testing.T) {
	r := newRigOn(t, fakestore.Calm())
	c, line := r.cluster.ClientOnLine() // It has no timeout.
	m := r.mount(Config{Client: c, timing: timing{interruptLook: time.Millisecond}})
	r.replace("/a", "one")
	defer line.Mend()
	startLookup := func(script string) (*os.Process, <-chan error) {
		cmd := exec.Command("sh", "-c", script, m.at("a"))
		r.ok(cmd.Start())
		exit := make(chan error, 1)
		go func() { exit <- cmd.Wait() }()
		stacks := make([]byte, 8<<20)
		for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(10 * time.Millisecond) {
			if bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("(*fileNames).find(")) {
				return cmd.Process, exit
			}
			if time.Now().After(deadline) {
				t.Fatal("no lookup arrived")
			}
		}
	}
	line.Cut()
	process, exit := startLookup(`test -e "$0"`)
	r.ok(process.Signal(syscall.SIGTERM))
	select {
	case <-exit:
	case <-time.After(2 * time.Minute):
		t.Fatal("the process outlived SIGTERM")
	}

	_, exit = startLookup(`test -e "$0"`)
	line.Mend()
	r.ok(<-exit)
}

// The test holds the file's mutex, as a save does while the store is out.
func TestALookupThatWaitsForASaveCanBeKilled(t *testing.T) {
	r := newLoneRig(t)
	m := r.mount(Config{timing: timing{interruptLook: time.Second}})
	r.write(m.at("log"), "")
	r.awaitReleases(m)
	stat := exec.Command("sh", "-c", `echo; read go; exec stat "$0"`, m.at("log"))
	begin, err := stat.StdinPipe()
	r.ok(err)
	started, err := stat.StdoutPipe()
	r.ok(errors.Join(err, stat.Start()))
	_, err = started.Read(make([]byte, 1))
	r.ok(err)
	r.open(m.at("log"), os.O_APPEND, "from here")
	r.ok(appendTo(r.mount(Config{}).at("log"), []byte("from elsewhere")))
	defer m.stall()()
	r.ok(begin.Close())
	stacks := make([]byte, 16<<20)
	r.await("the lookup waits", func() bool { return bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte(".settleWriters(")) })
	r.ok(stat.Process.Kill())
	ended := make(chan error, 1)
	go func() { ended <- stat.Wait() }()
	r.await("stat has ended", func() bool { return len(ended) > 0 })
}

// lockRequest opens a file in the root, and returns the kernel's request for an exclusive flock through that handle.
func (r *rig) lockRequest(m mounted, name string) *fuse.LkIn {
	h := &handle{}
	r.stat(m.at(name))
	m.fs.table.locked(func() { m.fs.calls.addHandle(h, m.fs.table.child(m.fs.table.nodes[fuse.FUSE_ROOT_ID], name)) })
	lk := fuse.FileLock{End: math.MaxInt64, Typ: unix.F_WRLCK}
	return &fuse.LkIn{InHeader: fuse.InHeader{NodeId: h.node.number}, Fh: h.number, LkFlags: fuse.LK_FLOCK, Lk: lk}
}

func (r *rig) answers(got, want fuse.Status) {
	r.Helper()
	if got != want {
		r.Fatalf("the request ended with %v, want %v", got, want)
	}
}

// signalled is the channel of a request whose caller has had a signal.
var signalled = func() <-chan struct{} {
	c := make(chan struct{})
	close(c)
	return c
}()

// The client has no timeout, so only the signal can end the call.
func TestASignalEndsAWaitForALock(t *testing.T) {
	for name, prepare := range map[string]func(*rig, mounted, *fuse.LkIn, *servertest.Line){
		"that another holds": func(r *rig, _ mounted, _ *fuse.LkIn, _ *servertest.Line) {
			r.ok(r.other.NewLock(client.Flock).Acquire(r.Context(), "/lock", client.LockOptions{Shared: true}))
		},
		"in an outage, beside an open file": func(r *rig, m mounted, _ *fuse.LkIn, line *servertest.Line) {
			r.open(m.at("unrelated"), os.O_CREATE, "text")
			line.Cut()
		},
		"in an outage, beside another lock": func(r *rig, m mounted, _ *fuse.LkIn, line *servertest.Line) {
			r.replace("/held", "")
			r.answers(m.fs.SetLk(nil, r.lockRequest(m, "held")), fuse.OK)
			line.Cut()
		},
		"on a file that cannot be saved yet": func(r *rig, m mounted, _ *fuse.LkIn, line *servertest.Line) {
			r.open(m.at("lock"), 0, "pid")
			line.Cut()
		},
		"that a last close is releasing": func(r *rig, m mounted, _ *fuse.LkIn, line *servertest.Line) {
			earlier := r.lockRequest(m, "lock")
			r.answers(m.fs.SetLk(nil, earlier), fuse.OK)
			line.Cut()
			m.fs.files.released(earlier.NodeId, earlier.Fh)
		},
		"whose mode changes in an outage": func(r *rig, m mounted, in *fuse.LkIn, line *servertest.Line) {
			shared := *in
			shared.Lk.Typ = unix.F_RDLCK
			r.answers(m.fs.SetLk(nil, &shared), fuse.OK)
			line.Cut()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			c, line := r.cluster.ClientOnLine()
			defer line.Mend()
			m := r.mount(Config{Client: c, timing: timing{interruptLook: 2 * time.Second}})
			r.replace("/lock", "")
			in := r.lockRequest(m, "lock")
			prepare(r, m, in, line)
			r.answers(m.fs.SetLkw(signalled, in), fuse.EINTR)

			line.Mend()
			r.ok(r.other.NewLock(client.Flock).Acquire(t.Context(), "/lock", client.LockOptions{Shared: true, Wait: true}))
		})
	}
}

// A program with a fast timer has a signal before any commit can end, however often it asks.
func TestASignalDoesNotKeepAProgramFromALockThatIsFree(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.open(m.at("lock"), os.O_CREATE, "pid")
	r.answers(m.fs.SetLkw(signalled, r.lockRequest(m, "lock")), fuse.OK)
	r.answers(m.fs.SetLkw(signalled, r.lockRequest(m, "lock")), fuse.EINTR)
}

// interruptedDowngrade has a signal end a flock's change to shared, while the save before its release is held up.
func (r *rig) interruptedDowngrade() (m mounted, in *fuse.LkIn, file *os.File, resume func()) {
	m = r.mount(Config{timing: timing{interruptLook: 2 * time.Second}})
	file = r.open(m.at("lock"), os.O_CREATE, "")
	in = r.lockRequest(m, "lock")
	r.answers(m.fs.SetLk(nil, in), fuse.OK)
	r.more(file, "written under the lock")
	resume = m.stall()
	in.Lk.Typ = unix.F_RDLCK
	r.answers(m.fs.SetLkw(signalled, in), fuse.EINTR)
	return m, in, file, resume
}

func TestAReleaseThatASignalLeftRunningDoesNotTakeALaterLock(t *testing.T) {
	r := newRig(t)
	m, in, _, resume := r.interruptedDowngrade()
	in.Lk.Typ = unix.F_WRLCK
	status := make(chan fuse.Status)
	go func() { status <- m.fs.SetLk(nil, in) }()
	resume()
	r.answers(<-status, fuse.OK)
	r.holdsUnfinished("/lock", "written under the lock")
	other := r.other.NewLock(client.Flock)
	r.fails(other.Acquire(t.Context(), "/lock", client.LockOptions{Shared: true}), client.ErrBusy)

	m.fs.files.released(in.NodeId, in.Fh)
	r.awaitReleases(m)
	r.ok(other.Acquire(t.Context(), "/lock", client.LockOptions{}))
	if m.fs.locks.holders.inUse() {
		t.Error("the owner is still in the table")
	}
}

func TestTheNextRequestHearsOfAFailedReleaseThatASignalLeftRunning(t *testing.T) {
	r := newRig(t)
	m, in, file, resume := r.interruptedDowngrade()
	r.committed(r.other.SetQuota(t.Context(), "/", client.Quota{Bytes: 1}))
	resume()
	r.answers(m.fs.SetLk(nil, in), fuse.Status(unix.EDQUOT))
	r.fails(file.Close(), syscall.EIO)
	r.kept(m, "written under the lock")
}

// The kernel gives a new open file the number of one that has just been closed.
func TestALateReleaseLeavesTheNextOwnerItsLock(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.replace("/f", "")
	first, second := r.lockRequest(m, "f"), r.lockRequest(m, "f")
	for _, in := range []*fuse.LkIn{first, second} {
		in.Lk.Typ = unix.F_RDLCK
		r.answers(m.fs.SetLk(nil, in), fuse.OK)
	}
	m.fs.files.released(first.NodeId, first.Fh)
	r.awaitReleases(m)
	r.fails(r.other.NewLock(client.Flock).Acquire(t.Context(), "/f", client.LockOptions{}), client.ErrBusy)
}

func TestASignalEndsNoRequestThatHasNotWaitedLong(t *testing.T) {
	r := newRig(t)
	m, root := r.mount(Config{}), fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID}
	r.answers(m.fs.Mkdir(signalled, &fuse.MkdirIn{InHeader: root}, "d", new(fuse.EntryOut)), fuse.OK)
	r.answers(m.fs.Lookup(signalled, &root, "missing", new(fuse.EntryOut)), fuse.ENOENT)
}

func TestAChangeThatASignalEndsMayHaveHappenedAndItsBytesAreSavedLater(t *testing.T) {
	r := newRig(t)
	c, line := r.cluster.ClientOnLine()
	defer line.Mend()
	m, root := r.mount(Config{Client: c}), fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID}
	var made fuse.CreateOut
	r.answers(m.fs.Create(nil, &fuse.CreateIn{InHeader: root, Flags: syscall.O_WRONLY, Mode: 0o644}, "f", &made), fuse.OK)
	_, status := m.fs.Write(nil, &fuse.WriteIn{Fh: made.Fh}, []byte("result"))
	r.answers(status, fuse.OK)
	line.Cut()
	go m.attend() // The timer's save waits through the outage, and must give way.
	stacks := make([]byte, 16<<20)
	r.await("the timer's save has begun", func() bool {
		return slices.ContainsFunc(bytes.Split(stacks[:runtime.Stack(stacks, true)], []byte("\n\n")), func(stack []byte) bool {
			return bytes.Contains(stack, []byte("(*openFiles).save(")) && bytes.Contains(stack, []byte(t.Name()))
		})
	})

	giveUp := func(request func(context.Context) error) fuse.Status {
		c := m.fs.begin(signalled, 0, syscall.ETIMEDOUT)
		return c.end(request(c))
	}
	timedOut, file := fuse.Status(syscall.ETIMEDOUT), m.fs.files.allFiles()[0]
	r.answers(giveUp(func(ctx context.Context) error {
		return m.fs.names.remove(ctx, fuse.Caller{}, m.fs.table.node(root.NodeId), "other", api.Kind_FILE)
	}), timedOut)
	r.answers(giveUp(func(ctx context.Context) error {
		return m.fs.calls.saveAnd(ctx, file.first, onClose, func(context.Context) error { return nil })
	}), timedOut)
	m.fs.files.released(made.NodeId, made.Fh)
	r.kept(m, "result")

	line.Mend()
	r.comesToHold("/f", "result")
}

// The shell waits in a lookup, which keeps its signal pending. The mount's verdict on that can then be read.
func TestOnlyASignalThatIsMeantToEndAProgramEndsItsLookup(t *testing.T) {
	r := newLoneRig(t)
	c, line := r.cluster.ClientOnLine()
	defer line.Mend()
	m := r.mount(Config{Client: c, timing: timing{interruptLook: time.Nanosecond}})
	r.replace("/a", "one")
	for _, story := range []struct {
		trap        string
		first, then syscall.Signal
	}{
		{"CHLD", syscall.SIGCHLD, 0},
		{"USR1", syscall.SIGUSR1, 0},
		{"ALRM", syscall.SIGALRM, syscall.SIGKILL},
		{"CHLD", syscall.SIGCHLD, syscall.SIGUSR2},
		{"CHLD TERM", syscall.SIGCHLD, syscall.SIGTERM},
	} {
		line.Cut()
		shell := exec.Command("sh", "-c", `trap : `+story.trap+`; test -e "$0"`, m.at("a"))
		r.ok(shell.Start())
		exit := make(chan error, 1)
		go func() { exit <- shell.Wait() }()
		r.await("the lookup waits", func() bool { return isRunning(").Lookup(", "(*fileNames).find(") })
		r.ok(shell.Process.Signal(story.first))
		r.await("the signal is judged", func() bool { return len(exit) > 0 || isRunning("beginHeeding", "retry.Sleep") })
		if story.then == 0 {
			line.Mend()
			r.ok(<-exit)
			continue
		}
		r.ok(shell.Process.Signal(story.then))
		r.await("the shell has ended", func() bool { return len(exit) > 0 })
	}
}

// The shell waits in a lookup, which keeps its signal pending. The change is made in its name.
func TestOnlyASignalThatIsMeantToEndAProgramEndsItsChange(t *testing.T) {
	r := newLoneRig(t)
	c, line := r.cluster.ClientOnLine()
	defer line.Mend()
	m := r.mount(Config{Client: c, timing: timing{interruptChange: time.Nanosecond, interruptHandled: time.Hour}})
	r.replace("/a", "one")
	for signal, want := range map[syscall.Signal]fuse.Status{
		syscall.SIGCHLD: fuse.OK, syscall.SIGURG: fuse.OK, syscall.SIGUSR1: fuse.OK,
		syscall.SIGTERM: fuse.Status(syscall.ETIMEDOUT),
	} {
		line.Cut()
		shell := exec.Command("sh", "-c", `trap : CHLD URG USR1 TERM; test -e "$0"`, m.at("a"))
		r.ok(shell.Start())
		r.await("the lookup waits", func() bool { return isRunning(").Lookup(", "(*fileNames).find(") })
		r.ok(shell.Process.Signal(signal))
		header := fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID, Caller: fuse.Caller{Pid: uint32(shell.Process.Pid)}}
		status := make(chan fuse.Status, 1)
		go func() {
			status <- m.fs.Mkdir(signalled, &fuse.MkdirIn{InHeader: header}, unix.SignalName(signal), new(fuse.EntryOut))
		}()
		r.await("the signal is judged", func() bool { return len(status) > 0 || isRunning("beginHeeding", "retry.Sleep") })
		line.Mend()
		r.answers(<-status, want)
		r.ok(shell.Wait())
	}
}

// isRunning reports whether one goroutine is in all of some functions.
func isRunning(functions ...string) bool {
	stacks := make([]byte, 16<<20)
	return slices.ContainsFunc(bytes.Split(stacks[:runtime.Stack(stacks, true)], []byte("\n\n")), func(stack []byte) bool {
		return !slices.ContainsFunc(functions, func(name string) bool { return !bytes.Contains(stack, []byte(name)) })
	})
}
