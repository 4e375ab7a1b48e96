//go:build linux

package mount

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// procTimeout bounds a look at /proc, which may wait for a lock that the process holds while it waits for us.
const procTimeout = 100 * time.Millisecond

// redirected reports whether a process that is closing one descriptor of a
// file still has that file open for writing as its standard input, output or
// error. Then the kernel is certain to send another flush. A shell does this for
// every ">": it opens the file, duplicates the descriptor and closes the original.
// When in doubt, the answer is no.
func redirected(pid uint32, ino uint64) bool {
	answer := make(chan bool, 1)
	go func() { answer <- writesTo(pid, 1, ino) || writesTo(pid, 2, ino) || writesTo(pid, 0, ino) }()
	select {
	case yes := <-answer:
		return yes
	case <-time.After(procTimeout):
		return false
	}
}

// writesTo reads fdinfo, because a stat of the descriptor would send this mount a request.
func writesTo(pid uint32, fd int, ino uint64) bool {
	info, err := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/%d", pid, fd))
	if err != nil {
		return false
	}
	var same, writable bool
	for line := range strings.Lines(string(info)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":\t")
		switch name {
		case "ino":
			same = value == strconv.FormatUint(ino, 10)
		case "flags":
			flags, err := strconv.ParseUint(value, 8, 64)
			writable = err == nil && flags&syscall.O_ACCMODE != syscall.O_RDONLY
		}
	}
	return same && writable
}
