//go:build linux

package fusedev

// A process may make system calls on a mount that it serves. Once it has read the request of such a call, not
// even SIGKILL ends the calling thread's wait. Only the close of /dev/fuse does, which that thread's table of descriptors
// would keep open for good. So those calls are made by a thread that has a table of its own, without that device.

import (
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// threadsFiles has the descriptors of the calling thread.
const threadsFiles = "/proc/thread-self/fd/"

// Aside calls a function on such a thread. What it opens or closes is opened or closed only for itself.
// The process must have no file of its mount open, since the end of that thread would flush it.
func Aside(call func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread then ends with this goroutine.
		if unix.Gettid() == unix.Getpid() {
			defer runtime.UnlockOSThread() // Go never ends the first thread, so it takes another.
			result <- Aside(call)
			return
		}
		leaveDevice()
		result <- call()
	}()
	return <-result
}

// leaveDevice does nothing where a container forbids unshare.
func leaveDevice() {
	if err := unix.Unshare(unix.CLONE_FILES); err != nil {
		return
	}
	open, _ := os.ReadDir(threadsFiles) // Without /proc, the call is only as exposed as any other.
	for _, entry := range open {
		if target, _ := os.Readlink(threadsFiles + entry.Name()); target == "/dev/fuse" {
			fd, _ := strconv.Atoi(entry.Name())
			_ = unix.Close(fd) // It is closed in any case.
		}
	}
}
