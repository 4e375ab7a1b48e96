//go:build linux

package mount

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// procIsOwn reports whether /proc numbers threads as the mount's requests do.
var procIsOwn = sync.OnceValue(func() bool {
	self, _ := os.Readlink("/proc/self") // Without one it is empty.
	return self == strconv.Itoa(os.Getpid())
})

// statusOf returns the fields of a thread's status by name, or nil if /proc does not show it.
func statusOf(thread uint32) map[string]string {
	if !procIsOwn() {
		return nil
	}
	return fieldsIn(fmt.Sprintf("/proc/%d/status", thread))
}

// fieldsIn returns the lines of a file of /proc by their names, or nil if it cannot be read.
func fieldsIn(file string) map[string]string {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil
	}
	fields := map[string]string{}
	for line := range strings.Lines(string(text)) {
		name, value, _ := strings.Cut(line, ":")
		fields[name] = strings.TrimSpace(value)
	}
	return fields
}

// processAndParent returns the process of a thread, and the one that has started that. If /proc does not show the thread,
// it counts as a process with the parent 0. So all that are outside the mount's PID namespace count as one.
func processAndParent(thread uint32) (process fuse.Caller, parent uint32) {
	status := statusOf(thread)
	var other uint32 // Requests carry the last of a thread's four user ids.
	fields := status["Tgid"] + " " + status["PPid"] + " " + status["Uid"]
	if _, err := fmt.Sscan(fields, &process.Pid, &parent, &other, &other, &other, &process.Uid); err != nil {
		return fuse.Caller{Pid: thread}, 0
	}
	return process, parent
}

// sinceBoot counts a suspend too. Every request calls it, so the runtime is not told of the system call, which never
// waits: that would wake its monitor thread. See journal/a-thin-mounts-processor.md.
func sinceBoot() time.Duration {
	var now unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0) // The clock exists.
	return time.Duration(now.Nano())
}
