//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// proc is one node: a child process, which can be started again. It is a violation if it ends unasked.
type proc struct {
	owner   *run
	log     string
	mayExit atomic.Bool // but not crash

	mu    sync.Mutex
	cmd   *exec.Cmd
	done  chan struct{}
	asked *atomic.Bool
}

// memoryLimit keeps a runaway node from taking the machine down.
const memoryLimit = 6 << 30

var crashed = regexp.MustCompile(`(?m)^(panic: |fatal error: |unexpected fault address|WARNING: DATA RACE).*`)

func (p *proc) name() string { return strings.TrimSuffix(filepath.Base(p.log), ".log") }

func (p *proc) launch(env []string, argv ...string) {
	if p.owner.ctx.Err() != nil {
		return
	}
	out := must(os.OpenFile(p.log, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644))
	from := must(out.Seek(0, io.SeekEnd))
	cmd, done, asked := command(context.Background(), env, argv...), make(chan struct{}), new(atomic.Bool)
	pipe := struct{ io.Writer }{out} // not the file itself, so that a limit on file size spares the log
	cmd.Stdout, cmd.Stderr = pipe, pipe
	check(cmd.Start())
	p.mu.Lock()
	p.cmd, p.done, p.asked = cmd, done, asked
	p.mu.Unlock()
	p.owner.note("%s starts", p.name())
	go p.watchMemory(cmd.Process, done, asked)
	go func() {
		defer close(done)
		_ = cmd.Wait()
		out.Close()
		text, _ := os.ReadFile(p.log)
		text = text[min(int(from), len(text)):]
		if line := crashed.Find(text); line != nil {
			p.owner.violation("P8 a process crashed", "%s: %s", p.name(), line)
		} else if !asked.Load() && !p.mayExit.Load() {
			p.owner.violation("P8 a process ended unasked", "%s: %v: %s", p.name(), cmd.ProcessState, brief(string(text[max(0, len(text)-400):])))
		}
	}()
}

func (p *proc) watchMemory(process *os.Process, done chan struct{}, asked *atomic.Bool) {
	for {
		select {
		case <-done:
			return
		case <-time.After(time.Second):
		}
		var size, resident int
		statm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", process.Pid))
		if _, _ = fmt.Sscan(string(statm), &size, &resident); resident*os.Getpagesize() > memoryLimit {
			p.owner.violation("P75 a process ran away with memory", "%s", p.name())
			asked.Store(true)
			_ = process.Signal(syscall.SIGQUIT)
		}
	}
}

func (p *proc) pid() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.cmd == nil {
		return 0
	}
	select {
	case <-p.done:
		return 0
	default:
		return p.cmd.Process.Pid
	}
}

// signal sends one, and if it is fatal waits for the end.
func (p *proc) signal(s syscall.Signal) {
	if p.pid() == 0 {
		return
	}
	p.mu.Lock()
	cmd, done, asked := p.cmd, p.done, p.asked
	p.mu.Unlock()
	p.owner.note("%s gets the signal %q", p.name(), s)
	if s == syscall.SIGSTOP || s == syscall.SIGCONT {
		_ = cmd.Process.Signal(s)
		return
	}
	asked.Store(true)
	_ = cmd.Process.Signal(s)
	select {
	case <-done:
	case <-time.After(2 * time.Minute):
		if p.owner.violation("P8 a process does not stop", "%s, 2 minutes after the signal %q", p.name(), s); s == syscall.SIGTERM {
			p.signal(syscall.SIGQUIT)
		}
	}
}

func (p *proc) kill()   { p.signal(syscall.SIGKILL) }
func (p *proc) pause()  { p.signal(syscall.SIGSTOP) }
func (p *proc) resume() { p.signal(syscall.SIGCONT) }

// diskFull makes the kernel fail every write of the process to a file, or ends that.
func (p *proc) diskFull(full bool) {
	limit := map[bool]string{true: "0", false: "unlimited"}[full]
	check(exec.Command("prlimit", fmt.Sprint("--pid=", p.pid()), "--fsize="+limit+":unlimited").Run())
}

// command returns one that dies with this program, and knows of no other cluster.
func command(ctx context.Context, env []string, argv ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	own := slices.DeleteFunc(os.Environ(), func(v string) bool {
		return strings.HasPrefix(v, "AWS_") || strings.HasPrefix(v, "COPPICE_") && !strings.HasPrefix(v, "COPPICE_PLANTED=")
	})
	cmd.Env = slices.Concat(own, []string{"COPPICE_STORE_ACCESS_KEY=key", "COPPICE_STORE_SECRET_KEY=secret", "AWS_EC2_METADATA_DISABLED=true", "GOMAXPROCS=4", "LC_ALL=C"}, env)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	cmd.WaitDelay = 5 * time.Second
	return cmd
}

// execute runs a program to its end, and returns what it printed and its exit code.
func (r *run) execute(env []string, input []byte, argv ...string) (stdout []byte, stderr string, code int) {
	what := brief(strings.Join(argv, " "))
	r.pending.Store(&what, nil)
	defer r.pending.Delete(&what)
	ctx, cancel := context.WithTimeout(r.ctx, 9*time.Minute)
	defer cancel()
	var out, complaints bytes.Buffer
	cmd := command(ctx, env, argv...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(input), &out, &complaints
	_ = cmd.Run()
	if line := crashed.Find(complaints.Bytes()); line != nil {
		r.violation("P8 a process crashed", "%s: %s", what, line)
		r.note("%s", complaints.String())
	} else if ctx.Err() != nil {
		r.violation("P8 a call hangs", "%s", what)
	}
	return out.Bytes(), strings.TrimSpace(complaints.String()), cmd.ProcessState.ExitCode()
}

func (r *run) writeOwnStacks() {
	if f, err := os.Create(r.top + "/own-stacks.log"); err == nil {
		defer f.Close()
		_ = pprof.Lookup("goroutine").WriteTo(f, 1)
	}
}
