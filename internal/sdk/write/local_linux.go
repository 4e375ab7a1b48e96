package write

import (
	"os"

	"golang.org/x/sys/unix"
)

// punchHole gives a range of a file back to its disk, if the file system can.
func punchHole(file *os.File, offset, length int64) {
	_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

// isAmongLastDescriptors reports whether three quarters of the process's descriptors were in use when a file was opened.
// Linux gives out the lowest number that is free.
func isAmongLastDescriptors(file *os.File) bool {
	var limit unix.Rlimit
	return unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) == nil && uint64(file.Fd()) >= limit.Cur/4*3
}
