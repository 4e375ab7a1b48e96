package client

import (
	"io/fs"
	"path"
	"time"

	"github.com/coppicefs/coppice/api"
)

// Info is an entry, and the version at which it was seen.
type Info struct {
	*Entry
	Version uint64
	// PathAttached, from Stat and StatAll, is the version since which the path has led to this entry.
	PathAttached uint64
	// Allowance is set only by a view from [View.WithAllowances].
	Allowance *Allowance
	Err       error // only from StatAll: why this path has no Entry
}

// IsDir reports whether there is an entry and it is a directory.
func (i Info) IsDir() bool { return i.GetKind() == api.Kind_DIRECTORY }

// ModTime returns the entry's modification time.
func (i Info) ModTime() time.Time { return time.Unix(0, i.GetMtimeNs()) }

// FileMode returns the entry's kind and permission bits.
func (i Info) FileMode() fs.FileMode {
	mode := fs.FileMode(i.GetMode()).Perm()
	switch i.GetKind() {
	case api.Kind_DIRECTORY:
		return mode | fs.ModeDir
	case api.Kind_SYMLINK:
		return mode | fs.ModeSymlink
	default:
		return mode
	}
}

// ModeText writes the mode for people. Unlike FileMode, it has the setuid, setgid and sticky bits, where ls -l has them.
func (i Info) ModeText() string {
	text := []byte(i.FileMode().String())
	for class, bit := range []uint32{0o4000, 0o2000, 0o1000} {
		execute := &text[3*class+3]
		switch {
		case i.GetMode()&bit == 0:
		case *execute == 'x':
			*execute = "sst"[class]
		default:
			*execute = "SST"[class]
		}
	}
	return string(text)
}

// FileInfo returns the entry as io/fs describes one. Its Sys is the *Entry.
func (i Info) FileInfo() fs.FileInfo { return fileInfo{info: i, name: path.Base(i.GetName())} }

type fileInfo struct {
	info Info
	name string
}

func (f fileInfo) Name() string       { return f.name }
func (f fileInfo) Size() int64        { return int64(f.info.GetSize()) }
func (f fileInfo) Mode() fs.FileMode  { return f.info.FileMode() }
func (f fileInfo) ModTime() time.Time { return f.info.ModTime() }
func (f fileInfo) IsDir() bool        { return f.info.IsDir() }
func (f fileInfo) Sys() any           { return f.info.Entry }
