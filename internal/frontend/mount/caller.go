//go:build linux

package mount

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// leastMinor is the FUSE protocol of Linux 5.11. Earlier kernels may keep
	// the registers of a thread locked during an exec, which waits for our lookups.
	leastMinor = 33
	// maxYields is how often a thread is given time to go to sleep, after it has sent its request.
	maxYields = 16
	// maxNaps is how many milliseconds it is given after that, as on a busy machine. A count leaves out a pause of the mount.
	maxNaps = 5000
	// running is all that /proc shows of a thread that is not asleep.
	running = "running\n"
	// maxCallPath is the longest path that is read from a thread. A longer one costs a request for each element.
	maxCallPath = 1024
)

// systemCall is what a thread that waits for the mount has asked of the kernel.
type systemCall struct {
	registers string // These are the call's number and arguments, the stack pointer and the program counter.
	path      string // This is the first argument that is an address, read as a string.
	reads     bool   // It opens the path to read it.
	looks     bool   // It only asks about the path, as stat does.
}

// onlyLooks reports whether a system call is one of those that tools make for each file of a listing.
func onlyLooks(number uint64) bool {
	switch number {
	case unix.SYS_STATX, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2, unix.SYS_READLINKAT,
		unix.SYS_GETXATTR, unix.SYS_LGETXATTR, unix.SYS_LISTXATTR, unix.SYS_LLISTXATTR:
		return true
	}
	return slices.Contains(ownLooks[runtime.GOARCH], number)
}

// ownLooks has the calls that not every architecture knows by name.
var ownLooks = map[string][]uint64{
	"amd64": {262, 4, 6, 21, 89}, // These are newfstatat, stat, lstat, access and readlink.
	"arm64": {79},                // This is newfstatat.
}

// caller can tell which system call a thread is in. That takes the right to trace the thread.
type caller struct {
	thread    int
	registers int // This is an open /proc/THREAD/syscall.
}

// maySeeCallers reports whether it is safe to try, and will not fill the kernel's log with denials.
func maySeeCallers(protocolMinor uint32) bool {
	self, _ := os.Readlink("/proc/self")
	setting, _ := os.ReadFile("/proc/sys/kernel/yama/ptrace_scope")
	scope, _ := strconv.Atoi(strings.TrimSpace(string(setting)))
	allowed := scope == 0 || scope < 3 && os.Geteuid() == 0
	return allowed && protocolMinor >= leastMinor && self == strconv.Itoa(os.Getpid())
}

func openCaller(thread uint32) (caller, error) {
	fd, err := unix.Open(fmt.Sprintf("/proc/%d/syscall", thread), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	return caller{int(thread), fd}, err
}

func (c caller) close() { _ = unix.Close(c.registers) } // It was only read.

// systemCall returns the zero value if the thread cannot be seen, or is in no call that has a path.
func (c caller) systemCall() systemCall {
	registers := c.readRegisters()
	fields := strings.Fields(registers)
	// A worker of io_uring has no stack pointer, and the other registers of whoever started it.
	if len(fields) != 9 || fields[7] == "0x0" {
		return systemCall{}
	}
	var numbers [4]uint64
	for i := range numbers {
		numbers[i], _ = strconv.ParseUint(fields[i], 0, 64)
	}
	path, ok := c.readString(numbers[1])
	if !ok {
		path, ok = c.readString(numbers[2]) // The first argument was a descriptor.
	}
	if !ok {
		return systemCall{}
	}
	reads := numbers[0] == unix.SYS_OPENAT && numbers[3]&(unix.O_WRONLY|unix.O_TRUNC|unix.O_PATH) == 0
	return systemCall{registers: registers, path: path, reads: reads, looks: onlyLooks(numbers[0])}
}

// restOfWrite says whether another part follows a request. The zero value means that none does, or that the write is over maxRequest.
type restOfWrite struct {
	possible  bool
	length    uint64 // It is known only if the rest is certain.
	registers string // If it is certain, these are the thread's until it has been sent.
	writes    string // So is this count. It also shows of a thread that is running, as registers do not.
}

func (r restOfWrite) certain() bool { return r.registers != "" }

// awaited reports whether a second part is certain, and its thread is not seen to have left the write.
func (r restOfWrite) awaited(thread uint32) bool {
	if !r.certain() || writesEnded(thread) != r.writes {
		return false
	}
	registers, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", thread))
	return string(registers) == r.registers || string(registers) == running
}

// restOf is for an append that is not known to be a later part. Where the caller cannot be seen, it goes by how the request ends.
// Linux does not go on if the rest of the buffer cannot be read, or the file has reached the caller's limit.
func (f *fileSystem) restOf(in *fuse.WriteIn) restOfWrite {
	sent, page := uint64(in.Size), uint64(os.Getpagesize())
	cached := useOf(in.Fh) == forWriting && in.Flags&unix.O_DIRECT == 0
	looksCut := maxRequest-blockSize < sent && sent < maxRequest
	if cached {
		looksCut = in.Offset%page != 0 && (in.Offset+sent)%page == 0
	} else if !looksCut {
		return restOfWrite{}
	}
	call := f.writeOf(in.Pid)
	if call.length < sent {
		return restOfWrite{possible: looksCut}
	}
	if call.length == sent || call.length > maxRequest || in.Offset+sent >= fileSizeLimit(in.Pid) {
		return restOfWrite{}
	}
	// A write through the cache keeps a page of the file locked, and the buffer may be a mapping of that.
	if !cached && unreadable(in.Pid, call.buffer+sent) {
		return restOfWrite{}
	}
	return restOfWrite{possible: true, length: call.length - sent, registers: call.registers, writes: writesEnded(in.Pid)}
}

// unreadable reports whether it is certain that a thread cannot read at an address.
func unreadable(thread uint32, address uint64) bool {
	local := unix.Iovec{Base: new(byte)}
	local.SetLen(1)
	_, err := unix.ProcessVMReadv(int(thread), []unix.Iovec{local}, []unix.RemoteIovec{{Base: uintptr(address), Len: 1}}, 0)
	return errors.Is(err, unix.EFAULT)
}

// writesEnded returns the count of the writes that a thread has returned from, or "" if Linux does not tell.
func writesEnded(thread uint32) string {
	return procFields(fmt.Sprintf("/proc/%d/task/%[1]d/io", thread))["syscw"]
}

// fileSizeLimit returns a thread's RLIMIT_FSIZE. Unlike prlimit, /proc tells that of any user.
func fileSizeLimit(thread uint32) uint64 {
	limits, _ := os.ReadFile(fmt.Sprintf("/proc/%d/limits", thread))
	_, line, _ := strings.Cut(string(limits), "Max file size")
	var limit uint64
	if _, err := fmt.Sscan(line, &limit); err != nil {
		return math.MaxUint64
	}
	return limit
}

// writeCall is what a thread has given to write or pwrite. Of pwritev2, only the flags are known.
type writeCall struct {
	registers      string
	buffer, length uint64
	flags          uint64
}

// writeOf returns the zero value if the thread is not seen to be in one of those calls.
func (f *fileSystem) writeOf(thread uint32) writeCall {
	if !f.seesCallers {
		return writeCall{}
	}
	c, err := openCaller(thread)
	if err != nil {
		return writeCall{}
	}
	defer c.close()
	w := writeCall{registers: c.readRegisters()}
	var number, unused, flags, stack uint64
	_, err = fmt.Sscanf(w.registers, "%d %v %v %v %v %v %v %v", &number, &unused, &w.buffer, &w.length, &unused, &unused, &flags, &stack)
	// A worker of io_uring has no stack pointer, and the other registers of whoever started it.
	if err != nil || stack == 0 {
		return writeCall{}
	}
	if number == unix.SYS_WRITE || number == unix.SYS_PWRITE64 {
		return w
	}
	if number == unix.SYS_PWRITEV2 {
		return writeCall{flags: flags}
	}
	return writeCall{}
}

func (c caller) readRegisters() string {
	var buffer [256]byte
	for tries := range maxYields + maxNaps {
		n, err := unix.Pread(c.registers, buffer[:], 0)
		if err != nil {
			return ""
		}
		if text := string(buffer[:n]); text != running {
			return text
		}
		if tries < maxYields {
			_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // It cannot fail.
		} else {
			time.Sleep(time.Millisecond)
		}
	}
	return ""
}

func (c caller) readString(address uint64) (string, bool) {
	const lowestAddress = 1 << 16
	if address < lowestAddress || int32(address) == unix.AT_FDCWD {
		return "", false
	}
	var buffer [maxCallPath]byte
	local := unix.Iovec{Base: &buffer[0]}
	local.SetLen(len(buffer))
	// A read that runs into unmapped memory returns what came before it.
	n, err := unix.ProcessVMReadv(c.thread, []unix.Iovec{local}, []unix.RemoteIovec{{Base: uintptr(address), Len: len(buffer)}}, 0)
	if err != nil {
		return "", false
	}
	text, _, ended := bytes.Cut(buffer[:n], []byte{0})
	return string(text), ended
}
