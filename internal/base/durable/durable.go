// Package durable makes files and directories survive a power cut.
//
// No test that only kills a process can tell whether a sync was made, since the kernel keeps what
// was written. So every sync goes through this package, where package durabletest can see it.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
)

// Observer is told of each file or directory that has been synced. Only package durabletest sets it.
var Observer atomic.Pointer[func(*os.File)]

// Sync makes a file's contents, or a directory's list of names, durable.
// A new file also needs SyncDir, or it may lose its name.
func Sync(f *os.File) error { return observed(f, (*os.File).Sync) }

// SyncIfSupported is Sync, but does not fail on a file system that has no such call. It is for copies, never for the only one.
func SyncIfSupported(f *os.File) error {
	err := Sync(f)
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

// SyncData is Sync without the file's times, which is faster for a file that does not grow.
func SyncData(f *os.File) error { return observed(f, syncData) }

func observed(f *os.File, sync func(*os.File) error) error {
	if err := sync(f); err != nil {
		return err
	}
	if observe := Observer.Load(); observe != nil {
		(*observe)(f)
	}
	return nil
}

// SyncDir makes the names in a directory durable.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(Sync(dir), dir.Close())
}

// MkdirAll is os.MkdirAll, and makes the name of each new directory durable. It does so
// for path even if that exists, since whoever made it may have died before the sync.
func MkdirAll(path string, mode os.FileMode) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	_, err := os.Stat(parent)
	if errors.Is(err, fs.ErrNotExist) && parent != path {
		if err := MkdirAll(parent, mode); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	return SyncDir(parent)
}
