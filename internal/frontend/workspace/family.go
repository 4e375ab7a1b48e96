//go:build linux

package workspace

// A command may end before the processes that write its outputs, such as the gzip of >(gzip >out). The supervisor
// inherits those orphans, waits for them, and judges their ends, since nobody else can:
//
//	it ends by SIGPIPE                  well: its reader had had enough, as in "head <(yes)"
//	it crashes, or ends by a signal     badly
//	that has come to the supervisor too
//	it ends by the task's own signal    well, since commands stop their helpers (senders.go)
//	it ends after the command           well only with exit code 0
//	another signal has ended it before  badly, unless it went with its parent (writers.go)
//
// Where Linux does not tell who has sent a signal, a writer's SIGKILL is taken for another's. So is any signal to a writer
// without a parent, unless the command then ends at once. Others are taken for the task's own.
// That holds after the command's end only for the SIGTERM of a helper that was stopping (helpers.go).

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// echoTime is how long after the command's end a signal may be one that the command has had already.
// What is sent to a whole job comes to the supervisor twice.
const echoTime = time.Second

var (
	// stopSignals end the wait for orphans. The other signals that are caught may be mere notices.
	stopSignals = []os.Signal{unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGTERM, unix.SIGXCPU}

	errInterrupted = errors.New("interrupted while processes of the command were still running")
)

// family is a child of this process, and all that it starts.
type family struct {
	signals <-chan os.Signal
	census  census
	child   atomic.Int64 // This is its pid, once that is known.

	// disturbed is set once a signal has come or the child has ended. A file may then be closed by its writer's death.
	disturbed atomic.Bool
	received  map[os.Signal]bool
	status    syscall.WaitStatus // This is the child's.
	endedAt   time.Time

	names map[int]string                // These are the names of the processes that were last seen, by pid.
	dying map[int]bool                  // These were left when the child ended. With true, they were dead or dying.
	early map[syscall.WaitStatus]bool   // Orphans have ended so, that were dead or dying by then.
	late  map[syscall.WaitStatus]string // Other orphans have ended so, or killed ones. Each status may have the name of one.

	doubted   end // This is the first end that fails the task if the command runs on.
	doubtedAt time.Time

	writers writers
	senders senders

	helpers     map[int]*helper
	stopped     map[int]end // Such helpers have ended by SIGTERM, and are yet to be judged.
	intruded    bool        // A helper has been seen to get SIGTERM from outside.
	closedAtEnd closedFiles
	stopTime    time.Duration

	beforeJudging func() // Only tests set this.
}

// end is how a process of some name has ended.
type end struct {
	status syscall.WaitStatus
	name   string
}

func newFamily(signals <-chan os.Signal) *family {
	return &family{
		signals: signals, received: map[os.Signal]bool{}, names: map[int]string{}, dying: map[int]bool{},
		early: map[syscall.WaitStatus]bool{}, late: map[syscall.WaitStatus]string{},
		helpers: map[int]*helper{}, stopped: map[int]end{},
		writers: writers{cut: map[content]bool{}, heeded: map[content]bool{}},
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
	f.child.Store(int64(child.Pid))
	ended := make(chan error, 1)
	go func() { ended <- f.reapUntil(child.Pid) }()
	for {
		select {
		case err := <-ended:
			f.disturbed.Store(true)
			f.endedAt = time.Now()
			return err
		case s := <-f.signals:
			f.disturbed.Store(true)
			f.received[s] = true
			if !fromKeyboard(s) {
				_ = child.Signal(s) // It may just have ended.
			}
		}
	}
}

// isCalm reports whether the child is alive, and no signal has come. It asks Linux, since the reaper may be late.
func (f *family) isCalm() bool {
	return !f.disturbed.Load() && !process{pid: int(f.child.Load())}.isDying()
}

// reapUntil reaps an orphan only once its end is judged. Until then each look finds it, and so keeps what is known of it.
func (f *family) reapUntil(pid int) error {
	for {
		var info unix.Siginfo
		var usage unix.Rusage
		err := unix.Waitid(unix.P_ALL, 0, &info, unix.WEXITED|unix.WNOWAIT, &usage)
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if err != nil {
			return os.NewSyscallError("wait", err)
		}
		ended, status := endOf(&info)
		if ended != pid {
			if f.beforeJudging != nil {
				f.beforeJudging()
			}
			f.endedEarly(status, death{pid: ended, wrote: usage.Oublock > 0})
		}
		_, _ = syscall.Wait4(ended, nil, syscall.WNOHANG, nil) // It has just been found to be ready for that.
		if ended == pid {
			f.status = status
			return exitOf(status)
		}
	}
}

// endOf translates what waitid tells of a child into what wait would.
func endOf(raw *unix.Siginfo) (pid int, status syscall.WaitStatus) {
	const exited, killed, dumped = 1, 2, 3 // These are CLD_EXITED, CLD_KILLED and CLD_DUMPED.
	info := (*signalInfo)(unsafe.Pointer(raw))
	pid, status = int(info.pid), syscall.WaitStatus(info.status)
	switch raw.Code {
	case exited:
		return pid, status << 8
	case killed, dumped:
		return pid, status
	}
	return pid, status<<8 | 0x7f // It has asked to be traced, and has stopped.
}

// endedEarly notes the end of an orphan that was dead, dying or told to stop when the command ended.
func (f *family) endedEarly(status syscall.WaitStatus, d death) {
	if status.ExitStatus() == 128+int(unix.SIGALRM) && !f.writers.hasWritten(d) { // So ends bash's "read -t".
		return
	}
	f.early[status] = true
	d.signal = signalOf(status)
	if status == 0 {
		return
	}
	d.origin = f.senders.of(d.pid, d.signal)
	if !isKill(d.signal) && d.origin != fromOutside {
		return
	}
	switch verdict := f.writers.judge(d); {
	case verdict == fatal:
		f.late[status] = f.names[d.pid]
	case verdict == doubtful && f.doubtedAt.IsZero():
		f.doubted, f.doubtedAt = end{status, f.names[d.pid]}, time.Now()
	}
}

// runCommand runs a command in a view. Its orphans become this process's children.
func (f *family) runCommand(v *view, args []string) error {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl", err)
	}
	args = append([]string{os.Args[0]}, args...)
	err := f.run(args, envLaunchIn+"="+v.start, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL})
	f.senders.end()
	f.writers.end()
	f.settleDoubt()
	left, self := f.members()
	for _, p := range left {
		f.dying[p.pid] = p.isDying()
	}
	if !f.senders.areKnown() {
		f.noteHelpers(left, self, v)
	}
	return err
}

// settleDoubt is called when the command has ended.
func (f *family) settleDoubt() {
	if !f.doubtedAt.IsZero() && f.endedAt.Sub(f.doubtedAt) > f.stopTime/10 {
		f.late[f.doubted.status] = f.doubted.name
		f.writers.lost = true
	}
}

// look notes what the family's members are doing.
func (f *family) look(members []process, self process, v *view) {
	f.senders.look(members)
	f.writers.look(members, self, v)
}

// hasChildren counts zombies too. With P_PGID it counts only those in this process's group.
func hasChildren(which int) bool {
	var info unix.Siginfo
	return !errors.Is(unix.Waitid(which, 0, &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil), unix.ECHILD)
}

func (f *family) members() (members []process, self process) {
	if !hasChildren(unix.P_ALL) {
		return nil, process{}
	}
	members, self = f.census.descendants()
	clear(f.names)
	for _, p := range members {
		f.names[p.pid] = p.name
	}
	return members, self
}

// reap notes how the orphans that have ended did so.
func (f *family) reap() {
	for {
		var status syscall.WaitStatus
		var usage syscall.Rusage
		pid, _ := syscall.Wait4(-1, &status, syscall.WNOHANG, &usage)
		switch {
		case pid <= 0:
			return
		case status.Stopped():
			f.passOn(pid, status)
		case f.dying[pid], f.senders.of(pid, signalOf(status)) == fromTask:
			delete(f.dying, pid)
			f.endedEarly(status, death{pid: pid, wrote: usage.Oublock > 0, atEnd: true})
		case f.helpers[pid] != nil && signalOf(status) == unix.SIGTERM && time.Since(f.endedAt) < f.stopTime:
			f.stopped[pid] = end{status, f.names[pid]}
		default:
			f.late[status] = f.names[pid]
		}
	}
}

// isWorking reports whether any process but a daemon is left. A zombie counts, so one that forks and
// ends during the count is not missed.
func (f *family) isWorking(v *view) bool {
	f.reap()
	if hasChildren(unix.P_PGID) {
		return true
	}
	members, self := f.members()
	return slices.ContainsFunc(members, func(p process) bool {
		_, hasLeader := f.names[p.session]
		switch {
		case p.session == self.session:
			return true
		case p.exiting: // A daemon's files are closed before wait can tell how it has ended.
			return p.parent == self.pid && p.status != 0
		case !hasLeader && v.contains(p.link("cwd")) && hasStream(p):
			// It is left over from the likes of "su -c". A daemon that forks twice lets go of those.
			return true
		}
		mapped, _ := p.mappedForWriting() // A remount does not notice these.
		return slices.ContainsFunc(mapped, v.contains)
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
	children := make(chan os.Signal, 1) // A traced helper waits at each signal until it is passed on.
	signal.Notify(children, unix.SIGCHLD)
	defer signal.Stop(children)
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
			if !echo && isStop(s) {
				return errInterrupted
			}
		case <-ctx.Done():
			return errInterrupted
		case <-children:
		case <-time.After(10 * time.Millisecond):
		}
	}
}

// signalOf returns the signal that has ended a process, or the child whose end a shell passes on.
func signalOf(status syscall.WaitStatus) syscall.Signal {
	return syscall.Signal(max(codeOf(status)-128, 0))
}

// isCrash reports whether s is a signal with which no program stops another.
func isCrash(s syscall.Signal) bool {
	const last = 64 // This is Linux's SIGRTMAX.
	return s > 0 && s <= last && s != unix.SIGPIPE && !isKill(s)
}

func isKill(s os.Signal) bool { return slices.Contains(killSignals, s) }
func isStop(s os.Signal) bool { return slices.Contains(stopSignals, s) }

// badEnds returns the statuses of the orphans that have not ended well.
func (f *family) badEnds() (bad []syscall.WaitStatus) {
	for status := range f.early {
		if s := signalOf(status); f.received[s] || isCrash(s) {
			bad = append(bad, status)
		}
	}
	for status := range f.late {
		if status != 0 && signalOf(status) != unix.SIGPIPE {
			bad = append(bad, status)
		}
	}
	return bad
}

// orphansFailure returns an error unless all orphans have ended well.
func (f *family) orphansFailure() error {
	bad := f.badEnds()
	if len(bad) == 0 {
		return nil
	}
	status, subject := slices.Min(bad), "a process that the command left in the background"
	if name := f.late[status]; name != "" {
		subject += fmt.Sprintf(", %q,", name)
	}
	if status.Signaled() {
		return fmt.Errorf("%s was ended by %s", subject, unix.SignalName(status.Signal()))
	}
	return fmt.Errorf("%s exited with %d", subject, status.ExitStatus())
}

// kills reports whether a signal has ended the command or an orphan, and whether any process was killed at a time
// that nobody has noted: an early orphan, or a child of which only an exit code tells.
func (f *family) kills() (seen, reported bool) {
	for _, status := range append(f.badEnds(), f.status) {
		seen = seen || status.Signaled()
		// The first two are the codes of timeout and xargs. A shell adds 128 to the signal, and Python takes it from 256.
		code := status.ExitStatus()
		tells := code == 124 || code == 125 || code > 128 && code < 255 && signalOf(status) != unix.SIGPIPE
		reported = reported || tells || f.early[status] && isCrash(signalOf(status))
	}
	return seen, reported
}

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
