//go:build linux

package twins

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/frontend/mount"
)

const (
	// role is the variable that makes this binary a mount or a program.
	role = "COPPICE_TWINS_ROLE"
	// stuck is how long anything may take.
	stuck = 2 * time.Minute
)

func TestMain(m *testing.M) {
	var err error
	switch os.Getenv(role) {
	case "program":
		err = runProgram(os.Args[1])
	case "mount":
		err = runMount(os.Args[1], os.Args[2], os.Args[3] == "true", os.Args[4] == "true", os.Args[5:])
	default:
		m.Run()
	}
	if err != nil {
		log.Fatal(err)
	}
}

// runMount serves a mount, and obeys these lines on its input:
//
//	watch   Say "leased" at the next answer from memory. With kernel names, that must be one which is to be kept.
//	stall   The same, and then stop, before the reply and with the network held up.
//	mend    Let the network go on.
//	cut     Hold the network up.
//	heal    Let it go on, and give no answer.
func runMount(dir, spool string, kernelNames, allowOther bool, servers []string) error {
	var network sync.RWMutex
	var order atomic.Value
	order.Store("")
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return heldConn{conn, &network}, err
	}
	atAnswer := func(kept bool) {
		if kernelNames && !kept {
			return
		}
		switch order.Swap("") {
		case "watch":
			fmt.Println("leased")
		case "stall":
			network.Lock()
			fmt.Println("leased")
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			_ = unix.Tgkill(os.Getpid(), unix.Gettid(), unix.SIGSTOP)
		}
	}
	options := []grpc.DialOption{grpc.WithContextDialer(dial)}
	c, err := client.Dial(context.Background(), client.Config{Servers: servers, DialOptions: options, Timeout: stuck})
	if err != nil {
		return err
	}
	config := mount.Config{Client: c, Spool: spool, Logger: slog.Default(), BeforeLeasedAnswer: atAnswer}
	config.KernelNames, config.AllowOther = kernelNames, allowOther
	if _, err := mount.Start(context.Background(), dir, config); err != nil {
		return err
	}
	fmt.Println("ok")
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		switch lines.Text() {
		case "cut":
			network.Lock()
		case "mend":
			network.Unlock()
		case "heal":
			network.Unlock()
			continue
		}
		order.Store(lines.Text())
		fmt.Println("ok")
	}
	return nil
}

// heldConn delivers nothing while its lock is held.
type heldConn struct {
	net.Conn
	lock *sync.RWMutex
}

func (c heldConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.lock.RLock()
	defer c.lock.RUnlock()
	return n, err
}

// process is this binary in another role. It answers in lines.
type process struct {
	*exec.Cmd
	input io.Writer
	lines chan string
}

func start(as string, errorLog *os.File, args ...string) (*process, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(self, args...)
	// A signal may end a lookup that has to wait, and the runtime would preempt by signals.
	cmd.Env = append(os.Environ(), role+"="+as, "GOMAXPROCS=2", "GODEBUG=asyncpreemptoff=1")
	cmd.Stderr = errorLog
	cmd.SysProcAttr = &unix.SysProcAttr{Setpgid: true, Pdeathsig: unix.SIGKILL}
	input, inputErr := cmd.StdinPipe()
	output, outputErr := cmd.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, cmd.Start()); err != nil {
		return nil, err
	}
	p := &process{Cmd: cmd, input: input, lines: make(chan string, 8)}
	go func() {
		defer close(p.lines)
		for lines := bufio.NewScanner(output); lines.Scan(); {
			p.lines <- lines.Text()
		}
	}()
	return p, nil
}

// send ignores a failure, which the next receive reports.
func (p *process) send(line string) { _, _ = fmt.Fprintln(p.input, line) }

func (p *process) receive() (string, error) {
	select {
	case line, ok := <-p.lines:
		if !ok {
			return "", fmt.Errorf("the process for %s has ended", p.Args[1])
		}
		return line, nil
	case <-time.After(stuck):
		return "", fmt.Errorf("the process for %s is stuck", p.Args[1])
	}
}

// kill ends the process and its children, unless it is nil or has been killed.
func (p *process) kill() {
	if p != nil && p.ProcessState == nil {
		_ = unix.Kill(-p.Process.Pid, unix.SIGKILL)
		_ = p.Wait()
	}
}
