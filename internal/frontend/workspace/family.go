//go:build linux

package workspace

// A command may end before the processes that write its outputs, such as the gzip of >(gzip >out). The supervisor
// inherits those orphans and waits for them. Each must exit with 0, or end by SIGPIPE as in "head <(yes)".
//
// A helper that the command stops ends just as a worker does that an operator kills, and Linux does not tell a user who
// has sent a signal. So both fail the task, unless it was told Command.StopsDaemons: see journal/stopped-helpers.md.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// echoTime is how long after the command's end a signal may be one that the command has had already.
// What is sent to a whole job comes to the supervisor twice.
const echoTime = time.Second

// A daemon that is at work in the task's directory, as git's maintenance is after a commit, is between two files at
// times. It is waited for until it has rested for restTime, but no longer than maxChores after the command's end.
const (
	restTime  = 50 * time.Millisecond
	maxChores = 30 * time.Second
)

var (
	// stopSignals end the wait for orphans. The other signals that are caught may be mere notices.
	stopSignals = []os.Signal{unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGTERM, unix.SIGXCPU}

	// killSignals are those with which a script stops a daemon.
	killSignals = []os.Signal{unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGKILL, unix.SIGTERM}

	// ErrStopped matches the failure of a task that Command.StopsDaemons would have let pass.
	ErrStopped = errors.New("a process was stopped, and nobody waited for it")

	errInterrupted = errors.New("interrupted while processes of the command were still running")
)

// family is a child of this process, and all that it starts.
type family struct {
	signals <-chan os.Signal
	census  census
	child   int // This is its pid, once that is known.

	received map[os.Signal]bool
	status   syscall.WaitStatus // This is the child's.
	busyAt   time.Time          // A daemon was last found at work in the task's directory then.
	endedAt  time.Time

	failures map[syscall.WaitStatus]string // Orphans have failed so. Each status has the name of one of them.
	writers  writers

	beforeJudging func() // Only tests set this.
}

func newFamily(signals <-chan os.Signal) *family {
	return &family{
		signals: signals, received: map[os.Signal]bool{}, failures: map[syscall.WaitStatus]string{},
		writers: writers{cut: map[identity]bool{}, oomKills: oomKills()},
	}
}

// run runs this program in a role, and passes signals on to it. Meanwhile it reaps all children.
func (f *family) run(args []string, role string, attributes *syscall.SysProcAttr) error {
	runtime.LockOSThread() // Pdeathsig comes when the thread ends.
	defer runtime.UnlockOSThread()
	child, err := os.StartProcess(self, args, &os.ProcAttr{
		Env: append(os.Environ(), role), Files: []*os.File{os.Stdin, os.Stdout, os.Stderr}, Sys: attributes,
	})
	if err != nil {
		return err
	}
	f.child = child.Pid
	ended := make(chan error, 1)
	go func() { ended <- f.reapUntilChild() }()
	for {
		select {
		case err := <-ended:
			f.endedAt = time.Now()
			return err
		case s := <-f.signals:
			f.received[s] = true
			if !fromKeyboard(s) {
				_ = child.Signal(s) // It may just have ended.
			}
		}
	}
}

func (f *family) reapUntilChild() error {
	for {
		pid, status, err := f.reap(0)
		if err != nil && !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("wait", err)
		}
		if pid == f.child {
			f.status = status
			return exitOf(status)
		}
	}
}

// reap waits for one process to end. With WNOHANG it returns the pid 0 if none has.
// An orphan is judged while it is still a zombie, since each look then finds it and keeps what is known of it.
func (f *family) reap(options int) (pid int, status syscall.WaitStatus, err error) {
	var info unix.Siginfo
	err = unix.Waitid(unix.P_ALL, 0, &info, unix.WEXITED|unix.WNOWAIT|options, nil)
	pid, status = endOf(&info)
	if err != nil || pid == 0 {
		return 0, 0, err
	}
	if pid != f.child || options&unix.WNOHANG != 0 {
		f.judge(pid, status)
	}
	_, _ = syscall.Wait4(pid, nil, syscall.WNOHANG, nil) // It has just been found to be ready for that.
	return pid, status, nil
}

// childInfo is the start of Linux's siginfo_t, as waitid fills it.
type childInfo struct {
	_ [3]int32
	_ [0]uintptr // The rest is a union, which is aligned as a pointer is.

	pid, _, status int32
}

// endOf translates what waitid tells of a child into what wait would.
func endOf(raw *unix.Siginfo) (pid int, status syscall.WaitStatus) {
	const exited, killed, dumped = 1, 2, 3 // These are CLD_EXITED, CLD_KILLED and CLD_DUMPED.
	info := (*childInfo)(unsafe.Pointer(raw))
	pid, status = int(info.pid), syscall.WaitStatus(info.status)
	switch raw.Code {
	case exited:
		return pid, status << 8
	case killed, dumped:
		return pid, status
	}
	return pid, status<<8 | 0x7f // It has asked to be traced, and has stopped.
}

// judge notes how an orphan has ended.
func (f *family) judge(pid int, status syscall.WaitStatus) {
	if f.beforeJudging != nil {
		f.beforeJudging()
	}
	if status == 0 || status.Stopped() || signalOf(status) == unix.SIGPIPE {
		return
	}
	if isKilled(status) {
		f.writers.orphanKilled(pid)
	}
	zombie, _ := readProcess(strconv.Itoa(pid))
	f.failures[status] = zombie.name
}

// runCommand runs a command in a view. Its orphans become this process's children.
func (f *family) runCommand(v *view, command Command) error {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl", err)
	}
	attributes := &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if command.Group != nil && !inUserNamespace() { // That has only one group: see owners.go.
		attributes.Credential = &syscall.Credential{Uid: uint32(os.Geteuid()), Gid: *command.Group, NoSetGroups: true}
	}
	return f.run(append([]string{os.Args[0]}, command.Args...), envLaunchIn+"="+v.start, attributes)
}

// hasChildren counts zombies too. With P_PGID it counts only those in this process's group.
func hasChildren(which int) bool {
	var info unix.Siginfo
	return !errors.Is(unix.Waitid(which, 0, &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil), unix.ECHILD)
}

// isWorking reports whether any process but a daemon is left. A zombie counts, so one that forks and
// ends during the count is not missed.
func (f *family) isWorking(v *view) bool {
	for pid := -1; pid != 0; {
		pid, _, _ = f.reap(unix.WNOHANG) // It fails if there are no children.
	}
	if !hasChildren(unix.P_ALL) {
		return false
	}
	if hasChildren(unix.P_PGID) {
		return true
	}
	members, self := f.census.descendants()
	places := v.placesFor(members)
	if slices.ContainsFunc(members, func(p process) bool { return p.busy && places.contain(p.link("cwd")) }) {
		f.busyAt = time.Now()
	}
	if time.Since(f.busyAt) < restTime && time.Since(f.endedAt) < maxChores {
		return true
	}
	return slices.ContainsFunc(members, func(p process) bool {
		hasLeader := slices.ContainsFunc(members, func(leader process) bool { return leader.pid == p.session })
		switch {
		case p.session == self.session:
			return true
		case p.exiting: // A daemon's files are closed before wait can tell how it has ended.
			return p.parent == self.pid && p.status != 0
		case !hasLeader && places.contain(p.link("cwd")) && hasStream(p):
			// It is left over from the likes of "su -c". A daemon that forks twice lets go of those.
			return true
		}
		mapped, _ := p.mappedForWriting() // A remount does not notice these.
		return slices.ContainsFunc(mapped, func(local string) bool {
			return places.contain(local) && !strings.HasSuffix(local, deletedMark)
		})
	})
}

func hasStream(p process) bool {
	streams := []string{p.link("fd/0"), p.link("fd/1"), p.link("fd/2")}
	return slices.ContainsFunc(streams, func(target string) bool { return target != "" && target != os.DevNull })
}

// await waits for what the command has left running, and then freezes the view.
func (f *family) await(ctx context.Context, v *view, log *slog.Logger) error {
	slow := time.AfterFunc(3*time.Second, func() { log.Warn("waiting for processes that the command has left") })
	defer slow.Stop()
	for {
		if !f.isWorking(v) {
			err := v.freeze()
			if err != nil && !errors.Is(err, unix.EBUSY) {
				return err
			}
			if err == nil && !f.isWorking(v) { // A daemon may have died in between.
				for len(f.signals) > 0 {
					f.received[<-f.signals] = true
				}
				return nil
			}
		}
		select {
		case s := <-f.signals:
			echo := (f.received[s] || f.status != 0) && time.Since(f.endedAt) < echoTime
			f.received[s] = true
			if !echo && slices.Contains(stopSignals, s) {
				return errInterrupted
			}
		case <-ctx.Done():
			return errInterrupted
		case <-time.After(10 * time.Millisecond):
		}
	}
}

// signalOf returns the signal that has ended a process, or the child whose end a shell passes on.
func signalOf(status syscall.WaitStatus) syscall.Signal {
	return syscall.Signal(max(codeOf(status)-128, 0))
}

// isKilled reports whether a signal other than SIGPIPE has ended a process, or its exit code says so of a child.
// The first two codes are those of timeout and xargs. A shell adds 128 to the signal, and Python takes it from 256.
func isKilled(status syscall.WaitStatus) bool {
	code := codeOf(status)
	return code == 124 || code == 125 || code > 128 && code < 255 && signalOf(status) != unix.SIGPIPE
}

// isStopped reports whether an orphan has ended as a daemon does that a script stops.
// A signal that has come to the supervisor too was meant for the whole job.
func (f *family) isStopped(status syscall.WaitStatus) bool {
	s := os.Signal(signalOf(status))
	return slices.Contains(killSignals, s) && !f.received[s]
}

// excuseStopped forgets the failures of such orphans.
func (f *family) excuseStopped() {
	maps.DeleteFunc(f.failures, func(status syscall.WaitStatus, _ string) bool { return f.isStopped(status) })
}

// orphansFailure returns an error unless all orphans have ended well.
func (f *family) orphansFailure() error {
	if len(f.failures) == 0 {
		return nil
	}
	var all []error
	stopped := true
	for _, status := range slices.Sorted(maps.Keys(f.failures)) {
		end := fmt.Sprint("exited with ", status.ExitStatus())
		if status.Signaled() {
			end = "was ended by " + cmp.Or(unix.SignalName(status.Signal()), status.Signal().String())
		}
		all = append(all, fmt.Errorf("a process that the command left in the background, %q, %s", f.failures[status], end))
		stopped = stopped && f.isStopped(status)
	}
	if stopped {
		return stoppedError{errors.Join(all...)}
	}
	return errors.Join(all...)
}

type stoppedError struct{ error }

func (stoppedError) Is(target error) bool { return target == ErrStopped }

// untilSignal returns a context that SIGINT or SIGTERM ends, unless that may be one that the command has had.
func (f *family) untilSignal(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		for ctx.Err() == nil {
			select {
			case s := <-f.signals:
				if (s == unix.SIGINT || s == unix.SIGTERM) && time.Since(f.endedAt) > echoTime {
					cancel()
				}
			case <-ctx.Done():
			}
		}
	}()
	return ctx, cancel
}
