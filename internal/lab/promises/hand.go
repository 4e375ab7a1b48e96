//go:build linux

package main

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A hand is a child process that makes system calls on a mount, one at a time, as it is told. This program
// never opens a file there itself: each process that it starts would close a copy of the descriptor.
type hand struct {
	*run
	m   *mount
	in  *gob.Encoder
	out *gob.Decoder
}

type syscallRequest struct {
	Op, Path, To string
	FD, Flags    int
	Offset       int64
	Data         []byte
	SignalAfter  time.Duration // If it is set, the calling thread gets a handled signal then.
	Stop         bool          // That signal asks the program to stop.
}

type syscallReply struct {
	Errno syscall.Errno
	N     int64
	Data  []byte
	Names []string

	Identity identity
}

func (r *run) newHand(m *mount) *hand {
	cmd := command(r.ctx, []string{"GODEBUG=asyncpreemptoff=1"}, self, "hand")
	cmd.Stderr = os.Stderr
	h := &hand{run: r, m: m, in: gob.NewEncoder(must(cmd.StdinPipe())), out: gob.NewDecoder(must(cmd.StdoutPipe()))}
	check(cmd.Start())
	r.atEnd(func() { go func() { _ = cmd.Wait() }() })
	return h
}

// do makes a system call. Absolute paths are those of the tree. While the mount is gone, every error is ENOTCONN.
func (h *hand) do(q syscallRequest) (a syscallReply, err error) {
	what := fmt.Sprintf("%s %s", h.m.name(), q.Op)
	for _, p := range []*string{&q.Path, &q.To} {
		if *p != "" {
			what += " " + *p
		}
		if strings.HasPrefix(*p, "/") {
			*p = h.m.dir + *p
		}
	}
	what += fmt.Sprintf(" (fd %d, flags %#o, offset %d, %d bytes)", q.FD, q.Flags, q.Offset, len(q.Data))
	h.pending.Store(&what, nil)
	defer h.pending.Delete(&what)
	life, call := h.m.life.Load(), h.now()
	if err := firstOf(h.in.Encode(q), h.out.Decode(&a)); err != nil {
		h.violation("P8 a program on a mount died", "%s: %v", what, err)
		sleep(1)
		return a, syscall.ENOTCONN
	}
	if a.Errno != 0 {
		if err = a.Errno; h.m.diedSince(life) {
			err = syscall.ENOTCONN
		}
	}
	h.operations.Add(1)
	h.note("%s from %.3f: %d, %v", what, call.Seconds(), a.N, err)
	return a, err
}

func (h *hand) call(op, path, to string) error {
	_, err := h.do(syscallRequest{Op: op, Path: path, To: to})
	return err
}

func (h *hand) readFile(path string) ([]byte, error) {
	f, err := h.open(path, syscall.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.call("close", 0) }()
	return f.read(0)
}

func (h *hand) writeFile(path string, data []byte) error {
	f, err := h.open(path, syscall.O_WRONLY|syscall.O_CREAT|syscall.O_TRUNC)
	if err != nil {
		return err
	}
	return firstOf(f.write("write", data, 0), f.call("close", 0))
}

func firstOf(errs ...error) error {
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}

// descriptor is a file that a hand has open.
type descriptor struct {
	*hand
	path string
	fd   int
}

func (h *hand) open(path string, flags int) (*descriptor, error) {
	a, err := h.do(syscallRequest{Op: "open", Path: path, Flags: flags})
	return &descriptor{h, path, int(a.N)}, err
}

func (d *descriptor) call(op string, flags int) error {
	_, err := d.do(syscallRequest{Op: op, Path: d.path, FD: d.fd, Flags: flags})
	return err
}

func (d *descriptor) write(op string, data []byte, offset int64) error {
	_, err := d.do(syscallRequest{Op: op, Path: d.path, FD: d.fd, Data: data, Offset: offset})
	return err
}

// read returns all from an offset to the end.
func (d *descriptor) read(offset int64) ([]byte, error) {
	a, err := d.do(syscallRequest{Op: "read", Path: d.path, FD: d.fd, Offset: offset})
	return a.Data, err
}

func serveHand([]string) {
	runtime.LockOSThread()
	debug.SetPanicOnFault(true)
	in, out := gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout)
	for {
		var q syscallRequest
		if in.Decode(&q) != nil {
			return
		}
		var a syscallReply
		if err := perform(q, &a); err != nil && !errors.As(err, &a.Errno) {
			a.Errno = syscall.EIO
		}
		check(out.Encode(a))
	}
}

func perform(q syscallRequest, a *syscallReply) error {
	if q.SignalAfter > 0 {
		sig := unix.SIGUSR1
		if q.Stop {
			sig = unix.SIGINT
		}
		defer signalThisThread(sig, q.SignalAfter).Stop()
	}
	count := func(n int, err error) error { a.N = int64(n); return err }
	whole := func(n int, err error) error {
		if a.N = int64(n); err == nil && n < len(q.Data) {
			return syscall.EIO
		}
		return err
	}
	switch q.Op {
	case "open":
		return count(unix.Open(q.Path, q.Flags, 0o644))
	case "close":
		return unix.Close(q.FD)
	case "fsync":
		return unix.Fsync(q.FD)
	case "write":
		return whole(unix.Write(q.FD, q.Data))
	case "pwrite":
		return whole(unix.Pwrite(q.FD, q.Data, q.Offset))
	case "write-skewed":
		return whole(writeSkewed(q))
	case "chdir":
		return unix.Chdir(q.Path)
	case "truncate":
		return unix.Ftruncate(q.FD, q.Offset)
	case "mmap":
		return writeMapped(q)
	case "read":
		for buf := make([]byte, 256<<10); ; {
			n, err := unix.Pread(q.FD, buf, q.Offset+a.N)
			if n <= 0 {
				return err
			}
			a.Data, a.N = append(a.Data, buf[:n]...), a.N+int64(n)
		}
	case "flock":
		return unix.Flock(q.FD, q.Flags)
	case "fcntl":
		return unix.FcntlFlock(uintptr(q.FD), unix.F_SETLKW, &unix.Flock_t{Type: int16(q.Flags)})
	case "stat":
		var st unix.Stat_t
		err := unix.Stat(q.Path, &st)
		a.Identity = identity{st.Ino, st.Uid, st.Gid, st.Mode &^ unix.S_IFMT}
		return count(int(st.Size), err)
	case "list":
		entries, err := os.ReadDir(q.Path)
		for _, e := range entries {
			a.Names = append(a.Names, e.Name())
		}
		return count(len(entries), err)
	case "rename":
		return unix.Rename(q.Path, q.To)
	case "rename-new":
		return unix.Renameat2(unix.AT_FDCWD, q.Path, unix.AT_FDCWD, q.To, unix.RENAME_NOREPLACE)
	case "link":
		return unix.Link(q.Path, q.To)
	case "unlink":
		return unix.Unlink(q.Path)
	case "setxattr":
		return unix.Setxattr(q.Path, "user.tag", q.Data, 0)
	case "getxattr":
		a.Data = make([]byte, 4096)
		n, err := unix.Getxattr(q.Path, "user.tag", a.Data)
		a.Data = a.Data[:max(n, 0)]
		return err
	case "chmod":
		return unix.Chmod(q.Path, uint32(q.Flags))
	case "fchmod":
		return unix.Fchmod(q.FD, uint32(q.Flags))
	case "reopen":
		return count(unix.Open(fmt.Sprint("/proc/self/fd/", q.FD), q.Flags, 0))
	case "become":
		return firstOf(syscall.Setgroups(nil), syscall.Setgid(q.Flags), syscall.Setuid(q.Flags))
	case "rmdir":
		return unix.Rmdir(q.Path)
	}
	panic("no such call: " + q.Op)
}

// writeMapped maps the whole file, reads it, changes some pages and syncs them.
func writeMapped(q syscallRequest) (err error) {
	var st unix.Stat_t
	if err := unix.Fstat(q.FD, &st); err != nil {
		return err
	}
	mapped, err := unix.Mmap(q.FD, 0, int(st.Size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	defer func() {
		if recover() != nil { // SIGBUS: a page could not be read
			err = syscall.EIO
		}
		_ = unix.Munmap(mapped)
	}()
	_ = bytes.Count(mapped, []byte{0})
	copy(mapped[q.Offset:], q.Data)
	return unix.Msync(mapped, unix.MS_SYNC)
}
