package syscalls

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// uninterrupted repeats a call that a signal has ended, as package os does.
func uninterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
}

// rename is one system call, where os.Rename looks first.
func rename(from, to string) error {
	return uninterrupted(func() error { return syscall.Rename(from, to) })
}

func openAt(dir int, path string, flags int) (fd int, err error) {
	err = uninterrupted(func() error {
		fd, err = unix.Openat(dir, path, flags|unix.O_CLOEXEC, 0o644)
		return err
	})
	return fd, err
}
