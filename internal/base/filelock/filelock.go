// Package filelock gives a local file to one user at a time.
package filelock

import (
	"os"
	"syscall"
)

// Take locks a file, and fails if somebody else has it locked.
func Take(file *os.File) error {
	return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
}

// Close closes a file, and ends its lock at once. Closing alone would leave
// the lock to a child that is being started, which has a copy of every descriptor.
func Close(file *os.File) error {
	_ = syscall.Flock(int(file.Fd()), syscall.LOCK_UN) // If this fails, the lock ends with the last copy.
	return file.Close()
}
