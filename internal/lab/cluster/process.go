package cluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// StopWithin is how long a process has between SIGTERM and SIGKILL.
const StopWithin = 10 * time.Second

// Process is a server or the store, through all of its incarnations. Its fields may be changed only while it is down.
type Process struct {
	Role     string // "server", "store" or "relay"
	Name     string
	Address  string // by which others know it
	Listen   string // the same, unless there is a proxy
	HTTP     string // where a server has its profiles and console
	StoreKey string // the access key that a server has to itself
	Member   bool   // of the register
	Data     string
	Log      string
	Argv     []string
	Env      []string // beside the caller's own

	mu          sync.Mutex
	incarnation *incarnation
	paused      bool
	forked      *forked // The next Start uses it, unless it is nil.
}

// forked is a shell that becomes the process once it reads a line, and ends if its input is closed.
type forked struct {
	*incarnation
	input *os.File
}

// incarnation is one run of a Process.
type incarnation struct {
	process *os.Process
	exited  chan struct{}
	state   *os.ProcessState // once it has exited
}

// environment is the caller's, less what would point a new cluster at another.
func environment() []string {
	return slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return name == "COPPICE_SERVER" || name == "COPPICE_TOKEN" || name == "COPPICE_CA"
	})
}

// Start starts a process that is down, and does not wait for it to be ready.
func (p *Process) Start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.incarnation.alive() {
		return fmt.Errorf("%s is running already", p.Name)
	}
	inc, err := p.nextIncarnation()
	if err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	p.incarnation, p.paused = inc, false
	return nil
}

func (p *Process) nextIncarnation() (*incarnation, error) {
	shell := p.forked
	if shell == nil {
		return p.spawn(exec.Command(p.Argv[0], p.Argv[1:]...))
	}
	p.forked = nil
	defer shell.input.Close()
	_, err := shell.input.WriteString("\n")
	return shell.incarnation, err
}

// ForkAhead does now the fork that the next Start needs, until the function that it returns is called.
//
// A child closes the files that it has inherited, and on a mount each close waits for a save. So a caller that is going
// to keep files open there must not fork meanwhile.
func (p *Process) ForkAhead() (undo func(), err error) {
	read, write, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer read.Close()
	cmd := exec.Command("sh", slices.Concat([]string{"-c", `read -r _ && exec "$@" </dev/null`, "sh"}, p.Argv)...)
	cmd.Stdin = read
	p.mu.Lock()
	defer p.mu.Unlock()
	inc, err := p.spawn(cmd)
	if err != nil {
		write.Close()
		return nil, fmt.Errorf("fork for %s: %w", p.Name, err)
	}
	p.forked = &forked{inc, write}
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.forked = nil
		write.Close()
	}, nil
}

func (p *Process) spawn(cmd *exec.Cmd) (*incarnation, error) {
	log, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr, cmd.Env, cmd.SysProcAttr = log, log, append(environment(), p.Env...), childAttributes()
	inc, started := &incarnation{exited: make(chan struct{})}, make(chan error)
	go inc.run(cmd, started)
	return inc, <-started
}

func (inc *incarnation) run(cmd *exec.Cmd, started chan<- error) {
	// The kernel kills a child when the thread that started it ends, so keep that thread.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := cmd.Start()
	inc.process = cmd.Process
	if started <- err; err == nil {
		_ = cmd.Wait() // the state says how it ended
		inc.state = cmd.ProcessState
		close(inc.exited)
	}
}

func (inc *incarnation) alive() bool {
	if inc == nil {
		return false
	}
	select {
	case <-inc.exited:
		return false
	default:
		return true
	}
}

func (p *Process) current() *incarnation {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.incarnation
}

// signal does nothing to a process that is down, and returns the incarnation that it went to.
func (p *Process) signal(sig syscall.Signal) *incarnation {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.incarnation.alive() {
		return nil
	}
	_ = p.incarnation.process.Signal(sig) // fails only if it has just ended
	p.paused = sig == syscall.SIGSTOP
	return p.incarnation
}

// Kill ends the process with SIGKILL, and waits until it has gone.
func (p *Process) Kill() {
	if inc := p.signal(syscall.SIGKILL); inc != nil {
		<-inc.exited
	}
}

// Stop ends the process with SIGTERM, or kills it if that takes too long.
func (p *Process) Stop() {
	inc := p.signal(syscall.SIGTERM)
	if inc == nil {
		return
	}
	p.Resume()
	select {
	case <-inc.exited:
	case <-time.After(StopWithin):
		p.Kill()
	}
}

// Pause freezes the process.
func (p *Process) Pause() { p.signal(syscall.SIGSTOP) }

// Resume undoes Pause.
func (p *Process) Resume() { p.signal(syscall.SIGCONT) }

// Wipe deletes the data of a process that is down.
func (p *Process) Wipe() error {
	if p.current().alive() {
		return errors.New(p.Name + " cannot be wiped while it runs")
	}
	return os.RemoveAll(p.Data)
}

// Running reports whether the process is up and not paused.
func (p *Process) Running() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.incarnation.alive() && !p.paused
}

// PID is that of the latest incarnation. It, and all below, need the process to have been started.
func (p *Process) PID() int { return p.current().process.Pid }

// Exited is closed when the latest incarnation has ended.
func (p *Process) Exited() <-chan struct{} { return p.current().exited }

// State says how the latest incarnation ended, and is nil while it lasts.
func (p *Process) State() *os.ProcessState {
	if inc := p.current(); !inc.alive() {
		return inc.state
	}
	return nil
}

// LogTail returns the last lines that the process wrote.
func (p *Process) LogTail() string {
	f, err := os.Open(p.Log)
	if err != nil {
		return err.Error()
	}
	defer f.Close()
	tail := make([]byte, 2<<10)
	var offset int64
	if info, err := f.Stat(); err == nil {
		offset = max(info.Size()-int64(len(tail)), 0)
	}
	n, _ := f.ReadAt(tail, offset) // whatever could be read will do
	return strings.TrimSpace(string(tail[:n]))
}
