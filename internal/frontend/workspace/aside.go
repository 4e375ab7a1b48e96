//go:build linux

package workspace

// The supervisor serves its view, and also makes system calls on it. Once it has read the request of such a call, not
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

// aside calls a function on such a thread. What it opens or closes is opened or closed only for itself.
func aside(call func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread then ends with this goroutine.
		if unix.Gettid() == unix.Getpid() {
			defer runtime.UnlockOSThread() // Go never ends the first thread, so it takes another.
			result <- aside(call)
			return
		}
		if err := leaveDevice(); err != nil {
			result <- err
			return
		}
		result <- call()
	}()
	return <-result
}

func leaveDevice() error {
	if err := unix.Unshare(unix.CLONE_FILES); err != nil {
		return os.NewSyscallError("unshare", err)
	}
	open, err := os.ReadDir(threadsFiles)
	for _, entry := range open {
		if target, _ := os.Readlink(threadsFiles + entry.Name()); target == "/dev/fuse" {
			fd, _ := strconv.Atoi(entry.Name())
			_ = unix.Close(fd) // It is closed in any case.
		}
	}
	return err
}
