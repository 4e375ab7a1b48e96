//go:build linux

package workspace

// The access times in the layer tell which entries are copies: see sources.go. The overlay leaves them as they are, and
// so do these ways to read the layer from outside.

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

func openInLayer(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, flags|unix.O_NOATIME, 0)
	if errors.Is(err, unix.EPERM) { // It is another user's.
		return os.OpenFile(path, flags, 0)
	}
	return file, err
}

// layerFS takes the paths of the os package.
type layerFS struct{}

func (layerFS) Open(path string) (fs.File, error)     { return openInLayer(path, os.O_RDONLY) }
func (layerFS) Stat(path string) (fs.FileInfo, error) { return os.Lstat(path) }

func (layerFS) ReadFile(path string) ([]byte, error) {
	file, err := openInLayer(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func (layerFS) ReadDir(path string) ([]fs.DirEntry, error) {
	dir, err := openInLayer(path, unix.O_DIRECTORY) // It may be a FIFO by now.
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	entries, err := dir.ReadDir(-1)
	slices.SortFunc(entries, func(a, b fs.DirEntry) int { return strings.Compare(a.Name(), b.Name()) })
	return entries, err
}
