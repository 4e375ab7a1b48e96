//go:build linux

package mount

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// unmap has the changed pages written first, which saves nothing. Otherwise munmap would wait for this process
// to take them while it keeps the address space locked, and the process would hang for good if its heap had to grow just then.
func unmap(file *os.File, mapping []byte) error {
	err := unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	return errors.Join(err, unix.Munmap(mapping))
}
