package diskcache

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"unsafe"

	"github.com/coppicefs/coppice/internal/base/diskring"
	"github.com/coppicefs/coppice/internal/core/block"
)

const (
	// partial starts the name of a file that is being written.
	partial = "partial-"
	// sector is what a direct read's offset, length and memory must be multiples of.
	sector = 4096
	// assumedFree stands in for the free space on a system that cannot tell it.
	assumedFree = 8 << 30
)

// Directory is a Disk that has a file for each pack. It is made when it is needed, for its owner alone.
type Directory struct {
	Path string
	// Direct has reads go past the kernel's cache, on Linux. It is off because that cache only helps.
	// Turn it on to measure a tree that is larger than memory with one that is not: see journal/cold-trees.md.
	Direct bool
}

func (d Directory) file(id block.PackID) string { return filepath.Join(d.Path, id.String()) }

// List implements Disk. It removes the files that a crash has left half written.
func (d Directory) List() map[block.PackID]int64 {
	sizes := map[block.PackID]int64{}
	files, _ := os.ReadDir(d.Path)
	for _, f := range files {
		if strings.HasPrefix(f.Name(), partial) {
			_ = os.Remove(filepath.Join(d.Path, f.Name()))
		}
		id, isPack := block.ParsePackID(f.Name())
		if info, err := f.Info(); isPack && err == nil {
			sizes[id] = info.Size()
		}
	}
	return sizes
}

// Read implements Disk.
func (d Directory) Read(id block.PackID, offset, length int64) ([]byte, error) {
	flags, skip := os.O_RDONLY, int64(0)
	var buffer []byte
	if d.Direct {
		flags, skip = flags|direct, offset%sector
		buffer = wholeSectors(skip + length)
	} else {
		buffer = make([]byte, length)
	}
	f, err := os.OpenFile(d.file(id), flags, 0)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if n, err := f.ReadAt(buffer, offset-skip); int64(n) < skip+length {
		return nil, errors.Join(io.ErrUnexpectedEOF, err)
	}
	return buffer[skip : skip+length], nil
}

// wholeSectors returns aligned memory for n bytes or a few more.
func wholeSectors(n int64) []byte {
	n = (n + sector - 1) / sector * sector
	b := make([]byte, n+sector)
	return b[-uintptr(unsafe.Pointer(unsafe.SliceData(b)))%sector:][:n]
}

// Write implements Disk. It syncs only so that no backlog builds up ahead of the register's syncs.
func (d Directory) Write(id block.PackID, pack []byte) error {
	if err := os.MkdirAll(d.Path, 0o700); err != nil {
		return err
	}
	f, err := os.CreateTemp(d.Path, partial)
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = f.Write(pack)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return os.Rename(f.Name(), d.file(id))
}

// Remove implements Disk.
func (d Directory) Remove(id block.PackID) { _ = os.Remove(d.file(id)) }

// Free implements Disk.
func (d Directory) Free() int64 {
	for _, path := range []string{d.Path, filepath.Dir(d.Path)} {
		if free, _, ok := diskring.Space(path); ok {
			return free
		}
	}
	return assumedFree
}
