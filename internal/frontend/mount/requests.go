//go:build linux

package mount

// This file says which part answers each request of the kernel.

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/internal/frontend/fusedev"
)

// nameRequests are answered by fileNames.
type nameRequests interface {
	Access(signal <-chan struct{}, in *fuse.AccessIn) fuse.Status
	Forget(number, lookups uint64)
	FsyncDir(<-chan struct{}, *fuse.FsyncIn) fuse.Status
	GetAttrAtOnce(in *fuse.InHeader, out *fuse.AttrOut) bool
	GetXAttr(signal <-chan struct{}, in *fuse.InHeader, name string, dest []byte) (uint32, fuse.Status)
	ListXAttr(signal <-chan struct{}, in *fuse.InHeader, dest []byte) (uint32, fuse.Status)
	Lookup(signal <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status
	LookupAtOnce(in *fuse.InHeader, name string, out *fuse.EntryOut) (fusedev.Answer, bool)
	Mkdir(signal <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status
	Mknod(signal <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status
	OpenDir(signal <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status
	ReadDir(signal <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status
	ReadDirPlus(signal <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status
	Readlink(signal <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status)
	ReleaseDir(in *fuse.ReleaseIn)
	RemoveXAttr(signal <-chan struct{}, in *fuse.InHeader, name string) fuse.Status
	Rename(signal <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status
	Rmdir(signal <-chan struct{}, in *fuse.InHeader, name string) fuse.Status
	SetXAttr(signal <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status
	StatFs(signal <-chan struct{}, in *fuse.InHeader, out *fuse.StatfsOut) fuse.Status
	Symlink(signal <-chan struct{}, in *fuse.InHeader, to, name string, out *fuse.EntryOut) fuse.Status
	Unlink(signal <-chan struct{}, in *fuse.InHeader, name string) fuse.Status
}

// lockRequests are answered by fileLocks.
type lockRequests interface {
	GetLk(signal <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status
	SetLk(signal <-chan struct{}, in *fuse.LkIn) fuse.Status
	SetLkw(signal <-chan struct{}, in *fuse.LkIn) fuse.Status
}

// fileRequests are answered by fileCalls.
type fileRequests interface {
	CopyFileRange(signal <-chan struct{}, in *fuse.CopyFileRangeIn) (uint32, fuse.Status)
	Create(signal <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status
	Fallocate(signal <-chan struct{}, in *fuse.FallocateIn) fuse.Status
	Flush(signal <-chan struct{}, in *fuse.FlushIn) fuse.Status
	Fsync(signal <-chan struct{}, in *fuse.FsyncIn) fuse.Status
	Link(signal <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status
	Open(signal <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status
	Read(signal <-chan struct{}, in *fuse.ReadIn, buf []byte) (fuse.ReadResult, fuse.Status)
	SetAttr(signal <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status
	Write(signal <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status)
}
