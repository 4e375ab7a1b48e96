//go:build linux

package workspace

// A task has three processes, each of which is this program:
//
//	the one that was started ─▶ the supervisor, in a mount namespace of its own ─▶ a launcher, which becomes the command
//
// A Go program cannot enter a user namespace by itself, hence the second. The third is there because the supervisor
// serves the mount. A child that touched the mount before its exec could wait for a runtime that is waiting for it.
// The first also starts a short-lived one, which asks the machine's mounts what they show: see ask.go.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/internal/base/kernel"
)

const (
	self = "/proc/self/exe"
	// These variables tell a process its role. The command sees none of them.
	envIsolated = "COPPICE_RUN_ISOLATED" // Its value is a descriptor of the machine's table of mounts.
	envAnswers  = "COPPICE_RUN_ANSWERS"  // Its value is a descriptor of the asker's output.
	envAskFor   = "COPPICE_RUN_ASK_FOR"
	envLaunchIn = "COPPICE_RUN_LAUNCH_IN"
)

// ExitError is a process's exit code, or 128 plus the number of the signal that ended it.
type ExitError int

func (e ExitError) Error() string { return fmt.Sprintf("the command exited with %d", int(e)) }

func codeOf(status syscall.WaitStatus) int {
	if status.Signaled() {
		return 128 + int(status.Signal())
	}
	return status.ExitStatus()
}

func exitOf(status syscall.WaitStatus) error {
	if code := codeOf(status); code != 0 {
		return ExitError(code)
	}
	return nil
}

// Isolated reports whether Isolate has started this process.
func Isolated() bool { return os.Getenv(envIsolated) != "" }

// Isolate runs this program again, with the same arguments, where it may mount and nobody else sees its mounts.
// It passes signals on, and returns when that process has ended.
//
// For Run, askFor is how long the machine's mounts have to say what they show. For Publish and Drop it is 0.
func Isolate(askFor time.Duration) error {
	if err := checkKernel(); err != nil && askFor > 0 {
		return err
	}
	mounts, err := readOwnMounts()
	if err != nil {
		return fmt.Errorf("reading the machine's mounts: %w", err)
	}
	if askFor > 0 && len(mounts.coppiceDirs()) > 0 {
		if err := startAsker(askFor); err != nil {
			return fmt.Errorf("asking the machine's mounts: %w", err)
		}
	}
	table, err := unix.Open(ownTable, unix.O_RDONLY, 0) // The supervisor inherits it.
	if err != nil {
		return &fs.PathError{Op: "open", Path: ownTable, Err: err}
	}
	attributes := &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	if !mayMount() {
		uid, gid := os.Geteuid(), os.Getegid()
		attributes.Cloneflags |= syscall.CLONE_NEWUSER
		attributes.UidMappings = []syscall.SysProcIDMap{{ContainerID: uid, HostID: uid, Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{ContainerID: gid, HostID: gid, Size: 1}}
		attributes.AmbientCaps = []uintptr{
			unix.CAP_SYS_ADMIN, unix.CAP_DAC_OVERRIDE, unix.CAP_FOWNER, unix.CAP_CHOWN, unix.CAP_FSETID,
		}
	}
	err = supervise(os.Args, envIsolated+"="+strconv.Itoa(table), attributes, catchSignals())
	if _, ran := errors.AsType[ExitError](err); err != nil && !ran {
		return kernel.ExplainUserNamespace(fmt.Errorf("a task needs root, or user namespaces, and this machine allows neither: %w", err))
	}
	return err
}

// checkKernel fails if overlayfs is too old: it has "volatile" from Linux 5.10, and works in a user namespace from 5.11.
func checkKernel() error {
	if !mayMount() || inUserNamespace() {
		return kernel.Running().Require("a task without root", 5, 11)
	}
	return kernel.Running().Require("a task", 5, 10)
}

func mayMount() bool {
	var sets [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
	return err == nil && sets[0].Effective&(1<<unix.CAP_SYS_ADMIN) != 0
}

func inUserNamespace() bool {
	mapping, err := os.ReadFile("/proc/self/uid_map")
	return err == nil && !slices.Equal(strings.Fields(string(mapping)), []string{"0", "0", "4294967295"})
}

// interruptIgnored is noted before the program catches SIGINT for ends of its own.
var interruptIgnored = signal.Ignored(unix.SIGINT)

// catchSignals leaves alone those that are ignored, as under nohup, so that the command inherits that.
func catchSignals() chan os.Signal {
	if interruptIgnored {
		signal.Ignore(unix.SIGINT)
	}
	signals := make(chan os.Signal, 16)
	for _, s := range []os.Signal{
		unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGTERM, unix.SIGUSR1, unix.SIGUSR2, unix.SIGALRM, unix.SIGXCPU,
	} {
		if !signal.Ignored(s) {
			signal.Notify(signals, s)
		}
	}
	return signals
}

// fromKeyboard reports whether a signal is one that the terminal sends to this whole process group.
func fromKeyboard(s os.Signal) bool {
	if s != unix.SIGINT && s != unix.SIGQUIT {
		return false
	}
	terminal, err := os.Open("/dev/tty")
	if err != nil {
		return false
	}
	defer terminal.Close()
	foreground, err := unix.IoctlGetInt(int(terminal.Fd()), unix.TIOCGPGRP)
	return err == nil && foreground == unix.Getpgrp()
}

// supervise runs this program in a role, and passes signals on to it.
func supervise(args []string, role string, attributes *syscall.SysProcAttr, signals <-chan os.Signal) error {
	return newFamily(signals).run(args, role, attributes)
}

// Launch takes up the role in which this process was started, if any. It does not return in a launcher or an asker.
// A program that calls Run must call this first of all.
func Launch() {
	switch {
	case os.Getenv(envLaunchIn) != "":
		launch(os.Getenv(envLaunchIn))
	case os.Getenv(envAskFor) != "":
		askMounts(os.Getenv(envAskFor))
		os.Exit(0)
	case Isolated():
		askerOutput = inheritedFile(envAnswers)
		go followUnmounts(ownMounts(), inheritedFile(envIsolated))
	}
}

// inheritedFile returns the file whose descriptor a variable has, or nil. The command will not inherit it.
func inheritedFile(variable string) *os.File {
	fd, err := strconv.Atoi(os.Getenv(variable))
	if err != nil {
		return nil
	}
	unix.CloseOnExec(fd)
	return os.NewFile(uintptr(fd), variable)
}

func launch(dir string) {
	err := become(dir, os.Args[1:])
	fmt.Fprintln(os.Stderr, "coppice:", err)
	if errors.Is(err, exec.ErrNotFound) || errors.Is(err, fs.ErrNotExist) {
		os.Exit(127) // These are a shell's codes.
	}
	os.Exit(126)
}

func become(dir string, args []string) error {
	runtime.LockOSThread() // These settings are a thread's, and this may not be the one that was started with them.
	err := errors.Join(
		unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0),
		unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0),
		os.Chdir(dir), os.Setenv("PWD", dir),
		os.Unsetenv(envLaunchIn), os.Unsetenv(envIsolated), os.Unsetenv(envAnswers),
	)
	if err != nil {
		return err
	}
	program, err := exec.LookPath(args[0])
	if err != nil {
		return err
	}
	err = syscall.Exec(program, args, os.Environ())
	if errors.Is(err, unix.ENOEXEC) { // As for execvp, a script needs no #! line.
		err = syscall.Exec("/bin/sh", append([]string{"sh", program}, args[1:]...), os.Environ())
	}
	return fmt.Errorf("%s: %w", program, err)
}
