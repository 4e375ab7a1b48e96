//go:build linux

package fusedev

// The library answers by itself for one name in the root, so that a mount can poll a file before it has any. A real
// file may have that name too. So once the probe is over, such a request passes the library under another number.

import (
	"bytes"
	"math"
	"path/filepath"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	probeName     = ".go-fuse-epoll-hack"
	probeNode     = math.MaxUint64
	disguisedRoot = probeNode - 1
)

// refusePolls has the kernel learn that files cannot be polled. Go's runtime polls each file that it opens, without
// giving up its processor. So a program that used its own mount could be left with none on which to answer.
func (d *Device) refusePolls() {
	defer d.probed.Store(true)
	fd, err := unix.Open(filepath.Join(d.dir, probeName), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return // This process may not enter the mount, so it will poll nothing there.
	}
	_, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
	_ = unix.Close(fd)
}

// disguiseRoot comes before the library sees a request.
func (d *Device) disguiseRoot(request []byte) {
	const opSymlink, opMknod, opUnlink, opRmdir, opLink, opRename2 = 6, 8, 10, 11, 13, 45
	switch header := as[fuse.InHeader](request); header.Opcode {
	case opLookup, opMknod, opMkdir, opUnlink, opRmdir, opLink, opCreate, opSymlink, opRename, opRename2:
		if header.NodeId == fuse.FUSE_ROOT_ID && bytes.Contains(request, []byte(probeName+"\x00")) && d.probed.Load() {
			header.NodeId = disguisedRoot
		}
	}
}

// undisguised is a file system that is given the root's own number again.
type undisguised struct{ fuse.RawFileSystem }

func undisguise(header *fuse.InHeader) {
	if header.NodeId == disguisedRoot {
		header.NodeId = fuse.FUSE_ROOT_ID
	}
}

func (u undisguised) Lookup(signal <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	undisguise(in)
	return u.RawFileSystem.Lookup(signal, in, name, out)
}

func (u undisguised) Mknod(signal <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	undisguise(&in.InHeader)
	return u.RawFileSystem.Mknod(signal, in, name, out)
}

func (u undisguised) Mkdir(signal <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	undisguise(&in.InHeader)
	return u.RawFileSystem.Mkdir(signal, in, name, out)
}

func (u undisguised) Unlink(signal <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	undisguise(in)
	return u.RawFileSystem.Unlink(signal, in, name)
}

func (u undisguised) Rmdir(signal <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	undisguise(in)
	return u.RawFileSystem.Rmdir(signal, in, name)
}

func (u undisguised) Link(signal <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	undisguise(&in.InHeader)
	return u.RawFileSystem.Link(signal, in, name, out)
}

func (u undisguised) Create(signal <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	undisguise(&in.InHeader)
	return u.RawFileSystem.Create(signal, in, name, out)
}

func (u undisguised) Rename(signal <-chan struct{}, in *fuse.RenameIn, from, to string) fuse.Status {
	undisguise(&in.InHeader)
	return u.RawFileSystem.Rename(signal, in, from, to)
}

func (u undisguised) Symlink(signal <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	undisguise(in)
	return u.RawFileSystem.Symlink(signal, in, target, name, out)
}
