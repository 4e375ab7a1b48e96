//go:build linux

package mount

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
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
	// maxCallPath is the longest path that is read from a thread. A longer one costs a request for each element.
	maxCallPath = 1024
)

// systemCall is what a thread that waits for the mount has asked of the kernel.
type systemCall struct {
	registers string // These are the call's number and arguments, the stack pointer and the program counter.
	path      string // This is the first argument that is an address, read as a string.
	reads     bool   // It opens the path to read it.
	exclusive bool   // It opens the path only if that creates it.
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
	exclusive := numbers[0] == unix.SYS_OPENAT && numbers[3]&unix.O_EXCL != 0
	return systemCall{registers: registers, path: path, reads: reads, exclusive: exclusive}
}

// secondPartFollows reports whether a request is seen to be the first of a write of at most maxRequest, which Linux will go on with.
// It does not if the rest of the buffer cannot be read, or the file has reached the caller's limit.
func (f *fileSystem) secondPartFollows(in *fuse.WriteIn) bool {
	buffer, length := f.writeOf(in.Pid)
	sent := uint64(in.Size)
	if length <= sent || length > maxRequest || in.Offset+sent >= fileSizeLimit(in.Pid) {
		return false
	}
	local := unix.Iovec{Base: new(byte)}
	local.SetLen(1)
	_, err := unix.ProcessVMReadv(int(in.Pid), []unix.Iovec{local}, []unix.RemoteIovec{{Base: uintptr(buffer + sent), Len: 1}}, 0)
	return !errors.Is(err, unix.EFAULT)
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

// writeOf returns what a thread has given to write or pwrite, or zeros if it is not seen to be in either.
func (f *fileSystem) writeOf(thread uint32) (buffer, length uint64) {
	if !f.seesCallers {
		return 0, 0
	}
	name := fmt.Sprintf("/proc/%d/syscall", thread)
	registers, _ := os.ReadFile(name)
	// The thread is about to wait for its answer, though on a busy machine it may not have got so far.
	for began := time.Now(); string(registers) == "running\n" && time.Since(began) < splitWait; {
		time.Sleep(time.Millisecond)
		registers, _ = os.ReadFile(name)
	}
	var call, fd uint64
	_, err := fmt.Sscanf(string(registers), "%d %v %v %v", &call, &fd, &buffer, &length)
	if err != nil || call != unix.SYS_WRITE && call != unix.SYS_PWRITE64 {
		return 0, 0
	}
	return buffer, length
}

func (c caller) readRegisters() string {
	var buffer [256]byte
	for range maxYields {
		n, err := unix.Pread(c.registers, buffer[:], 0)
		if err != nil {
			return ""
		}
		if text := string(buffer[:n]); text != "running\n" {
			return text
		}
		_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // It cannot fail.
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
