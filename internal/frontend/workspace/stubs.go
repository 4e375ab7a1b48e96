//go:build linux

package workspace

// For an input that root's task has only moved, or given other metadata, the layer has a stub: a file of the right size
// and time, which reads as zeros. Whoever rescues kept work must not take that for the input. So while work is kept,
// its stubs are in another directory, under the same paths.

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

func (w *work) stubs() string { return filepath.Join(w.dir, ".stubs") }

// hideStubs is for work that nothing can write to any more. A stub that it cannot move stays, and is published too.
func (w *work) hideStubs() {
	if w.Unprivileged || os.Mkdir(w.stubs(), 0o700) != nil { // If that exists, they are hidden already.
		return
	}
	_ = fs.WalkDir(layerFS{}, w.upper(), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return nil
		}
		if _, err := getXattr(path, w.overlayXattr("metacopy")); err != nil {
			return nil
		}
		hidden := w.stubs() + path[len(w.upper()):]
		if os.MkdirAll(filepath.Dir(hidden), 0o700) == nil {
			_ = keepingTime(filepath.Dir(path), func() error { return os.Rename(path, hidden) })
		}
		return nil
	})
}

// restoreStubs makes the layer whole again. A file that somebody has put in a stub's place stays.
func (w *work) restoreStubs() error {
	if _, err := os.Lstat(w.stubs()); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	err := filepath.WalkDir(w.stubs(), func(hidden string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		path := w.upper() + hidden[len(w.stubs()):]
		if _, err := os.Lstat(path); err == nil {
			return nil
		}
		return keepingTime(filepath.Dir(path), func() error { return os.Rename(hidden, path) })
	})
	if err != nil {
		return err
	}
	return os.RemoveAll(w.stubs())
}

// keepingTime changes the names in a directory, and leaves that the time which is to be published.
func keepingTime(dir string, change func() error) error {
	before, err := os.Lstat(dir)
	if err != nil {
		return err
	}
	return errors.Join(change(), os.Chtimes(dir, time.Time{}, before.ModTime()))
}
