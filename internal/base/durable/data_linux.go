package durable

import (
	"os"
	"syscall"
)

// syncData skips the file's times, and so the file system's journal, where it
// would queue behind everyone else's writes.
func syncData(f *os.File) error {
	return os.NewSyscallError("fdatasync", syscall.Fdatasync(int(f.Fd())))
}
