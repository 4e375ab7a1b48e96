//go:build !race

package sockets

import (
	"io"
	"net"
	"sync"
	"syscall"
	"unsafe"
)

// Direct returns a connection that reads and writes without telling the Go runtime of each system call.
//
// A socket never blocks, so the runtime has no need to know. Telling it wakes its monitor thread if the process has
// just been idle, which costs more than a small message does. Concurrent writes may be interleaved.
func Direct(conn net.Conn) net.Conn {
	tcp, isTCP := conn.(*net.TCPConn)
	if _, off := syscall.Getenv("NORAW"); off || !isTCP {
		return conn
	}
	raw, _ := tcp.SyscallConn() // Only a nil connection has none.
	d := &direct{Conn: conn}
	d.in.init(syscall.SYS_READ, "read", raw.Read)
	d.out.init(syscall.SYS_WRITE, "write", raw.Write)
	return d
}

// mostDirect bounds the bytes of such a call, since its goroutine cannot be preempted.
const mostDirect = 32 << 10

type direct struct {
	net.Conn
	in, out transfer
}

func (d *direct) Read(b []byte) (int, error) {
	if len(b) == 0 || len(b) > mostDirect {
		return d.Conn.Read(b)
	}
	n, err := d.in.do(b)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (d *direct) Write(b []byte) (written int, err error) {
	if len(b) > mostDirect {
		return d.Conn.Write(b)
	}
	for written < len(b) && err == nil {
		var n int
		n, err = d.out.do(b[written:])
		written += n
	}
	return written, err
}

// transfer is one direction of a connection. It holds the arguments and results of a call, so that none allocates.
type transfer struct {
	name string
	run  func() error

	mu    sync.Mutex
	bytes []byte
	n     uintptr
	errno syscall.Errno
}

func (t *transfer) init(trap uintptr, name string, whenReady func(func(fd uintptr) bool) error) {
	attempt := func(fd uintptr) bool {
		for {
			t.n, _, t.errno = syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(&t.bytes[0])), uintptr(len(t.bytes)))
			if t.errno != syscall.EINTR {
				return t.errno != syscall.EAGAIN
			}
		}
	}
	t.name = name
	t.run = func() error { return whenReady(attempt) }
}

func (t *transfer) do(b []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.bytes = b
	err := t.run()
	t.bytes = nil
	switch {
	case err != nil:
		return 0, err
	case t.errno != 0:
		return 0, &net.OpError{Op: t.name, Net: "tcp", Err: t.errno}
	}
	return int(t.n), nil
}
