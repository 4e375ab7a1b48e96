//go:build linux

package twins

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"os/exec"
	"runtime/debug"
	"strings"

	"golang.org/x/sys/unix"
)

// maxFile is more than any file grows to.
const maxFile = 4 << 20

// call is a request to a program.
type call struct {
	Op           string
	Path, To     string `json:",omitempty"` // One that starts with a slash is beneath the program's root.
	Slot, New    int    `json:",omitempty"` // These stand for a descriptor, a child or a mapping.
	Flags        int    `json:",omitempty"`
	Offset, Size int    `json:",omitempty"`
	Fill         byte   `json:",omitempty"`
}

func (c call) String() string {
	text, _ := json.Marshal(c)
	return strings.NewReplacer(`"`, "", ",", " ").Replace(string(text))
}

func (c call) data() []byte { return bytes.Repeat([]byte{c.Fill}, c.Size) }

// result is what a call gave.
type result struct {
	Errno unix.Errno
	Text  string
	Kind  uint32
	Inode uint64
}

func digest(data []byte) string {
	return fmt.Sprintf("%d bytes, sum %x", len(data), crc32.ChecksumIEEE(data))
}

// program is the state of a process that makes calls.
type program struct {
	files    map[int]int
	mappings map[int][]byte
	children map[int]child
}

// child has inherited a descriptor, to which it copies its input.
type child struct {
	*exec.Cmd
	input io.WriteCloser
}

func runProgram(root string) error {
	p := program{files: map[int]int{}, mappings: map[int][]byte{}, children: map[int]child{}}
	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for in.More() {
		var c call
		if err := in.Decode(&c); err != nil {
			return err
		}
		for _, path := range []*string{&c.Path, &c.To} {
			if strings.HasPrefix(*path, "/") {
				*path = root + *path
			}
		}
		var r result
		if err := p.byName(c, &r); err != nil && !errors.As(err, &r.Errno) {
			return err
		}
		if r.Errno != 0 {
			r = result{Errno: r.Errno}
		}
		if err := out.Encode(r); err != nil {
			return err
		}
	}
	return nil
}

func (r *result) identify(st *unix.Stat_t) {
	r.Kind = st.Mode & unix.S_IFMT
	r.Inode = st.Ino
}

func (p *program) byName(c call, r *result) error {
	var st unix.Stat_t
	switch c.Op {
	case "mkdir":
		return unix.Mkdir(c.Path, 0o755)
	case "rmdir":
		return unix.Rmdir(c.Path)
	case "unlink":
		return unix.Unlink(c.Path)
	case "rename":
		return unix.Renameat2(unix.AT_FDCWD, c.Path, unix.AT_FDCWD, c.To, uint(c.Flags))
	case "symlink":
		return unix.Symlink(c.To, c.Path)
	case "chdir":
		return unix.Chdir(c.Path)
	case "chmod":
		return unix.Chmod(c.Path, uint32(c.Flags))
	case "reach": // This makes lookups, and no other request.
		fd, err := unix.Open(c.Path, unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		return unix.Close(fd)
	case "stat":
		err := unix.Lstat(c.Path, &st)
		r.identify(&st)
		if r.Kind == unix.S_IFDIR {
			st.Size = 0
		}
		r.Text = fmt.Sprintf("mode %o, size %d", st.Mode, st.Size)
		return err
	case "list":
		entries, err := os.ReadDir(c.Path)
		r.Text = fmt.Sprint(entries)
		return err
	case "open":
		fd, err := unix.Open(c.Path, c.Flags|unix.O_CLOEXEC, 0o644)
		if err != nil {
			return err
		}
		p.files[c.New] = fd
		err = unix.Fstat(fd, &st)
		r.identify(&st)
		return err
	}
	return p.byDescriptor(p.files[c.Slot], c, r)
}

func (p *program) byDescriptor(fd int, c call, r *result) (err error) {
	switch c.Op {
	case "close":
		return unix.Close(fd)
	case "fsync":
		return unix.Fsync(fd)
	case "truncate":
		return unix.Ftruncate(fd, int64(c.Size))
	case "dup":
		p.files[c.New], err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		return err
	case "write":
		n, err := unix.Pwrite(fd, c.data(), int64(c.Offset)) // With O_APPEND, Linux ignores the offset.
		r.Text = fmt.Sprint(n)
		return err
	case "read":
		data := make([]byte, maxFile)
		n, err := unix.Pread(fd, data, 0)
		r.Text = digest(data[:max(n, 0)])
		return err
	case "flock":
		return unix.Flock(fd, c.Flags|unix.LOCK_NB)
	case "fcntl":
		lock := unix.Flock_t{Type: int16(c.Flags), Start: int64(c.Offset), Len: int64(c.Size)}
		return unix.FcntlFlock(uintptr(fd), unix.F_SETLK, &lock)
	case "map":
		p.mappings[c.New], err = unix.Mmap(fd, 0, maxFile, c.Flags, unix.MAP_SHARED)
		return err
	case "fork":
		return p.fork(fd, c.New)
	}
	return p.byHolder(c, r)
}

func (p *program) byHolder(c call, r *result) error {
	debug.SetPanicOnFault(true)
	defer func() {
		if fault := recover(); fault != nil {
			r.Text = fmt.Sprint(fault)
		}
	}()
	switch mapping := p.mappings[c.Slot]; c.Op {
	case "load":
		r.Text = digest(mapping[:c.Size])
	case "store":
		copy(mapping[c.Offset:], c.data())
	case "msync":
		return unix.Msync(mapping, unix.MS_SYNC)
	case "unmap":
		return unix.Munmap(mapping)
	case "exit": // The child writes its last bytes first.
		child := p.children[c.Slot]
		_, err := child.input.Write(c.data())
		err = errors.Join(err, child.input.Close())
		r.Text = fmt.Sprint(child.Wait())
		return err
	case "kill":
		err := p.children[c.Slot].Process.Kill()
		r.Text = fmt.Sprint(p.children[c.Slot].Wait())
		return err
	default:
		return fmt.Errorf("there is no call %q", c.Op)
	}
	return nil
}

// fork returns once the child has only the one descriptor.
func (p *program) fork(fd, slot int) error {
	copied, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	inherited := os.NewFile(uintptr(copied), "inherited")
	defer inherited.Close()
	cmd := exec.Command("sh", "-c", "echo; exec cat >&3")
	cmd.Dir = "/"
	cmd.ExtraFiles = []*os.File{inherited}
	input, inputErr := cmd.StdinPipe()
	output, outputErr := cmd.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, cmd.Start()); err != nil {
		return err
	}
	p.children[slot] = child{cmd, input}
	_, err = io.ReadAll(output)
	return err
}
