//go:build linux

package onefile

import (
	"context"
	"errors"
	"math"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/client"
)

// Handlers is a mount without its device.
type Handlers interface {
	fuse.RawFileSystem
	// Released is RELEASE. It does not wait.
	Released(node, handle uint64)
	// Stop ends all that the mount does in the background.
	Stop()
}

// Mounter starts a mount, which is to call drain whenever it would have the kernel's queue emptied.
type Mounter func(ctx context.Context, c *client.Client, spool string, drain func()) (Handlers, error)

// kernel turns system calls into requests. It keeps no names and no pages, as Linux keeps none for a writer.
type kernel struct {
	fs Handlers

	mu     sync.Mutex
	queued []openFile // Their RELEASEs have not been read yet.
}

// openFile is what the kernel knows of a descriptor.
type openFile struct {
	node, handle   uint64
	flags, process uint32
}

func errorOf(s fuse.Status) error {
	if s.Ok() {
		return nil
	}
	return syscall.Errno(s)
}

// header begins a request. The queue is in order, so the RELEASEs in it come first.
func (k *kernel) header(node uint64, process uint32) fuse.InHeader {
	k.drain()
	return fuse.InHeader{NodeId: node, Caller: fuse.Caller{Pid: process}}
}

func (k *kernel) release(f openFile) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.queued = append(k.queued, f)
}

func (k *kernel) drain() {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, f := range k.queued {
		k.fs.Released(f.node, f.handle)
	}
	k.queued = nil
}

func (k *kernel) drained() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return len(k.queued) == 0
}

func (k *kernel) walk(process uint32, names ...string) (node uint64, err error) {
	node = fuse.FUSE_ROOT_ID
	for _, name := range names {
		var out fuse.EntryOut
		if err := errorOf(k.fs.Lookup(nil, new(k.header(node, process)), name, &out)); err != nil {
			return 0, err
		}
		node = out.NodeId
	}
	return node, nil
}

// open walks the path once more after ESTALE, as Linux does.
func (k *kernel) open(process uint32, name string, flags uint32) (openFile, error) {
	f, err := k.openOnce(process, name, flags)
	if errors.Is(err, syscall.ESTALE) {
		return k.openOnce(process, name, flags)
	}
	return f, err
}

func (k *kernel) openOnce(process uint32, name string, flags uint32) (openFile, error) {
	node, err := k.walk(process, directory, name)
	if errors.Is(err, syscall.ENOENT) && flags&syscall.O_CREAT != 0 {
		parent, err := k.walk(process, directory)
		if err != nil {
			return openFile{}, err
		}
		return k.create(process, parent, name, flags)
	}
	if err != nil {
		return openFile{}, err
	}
	var out fuse.OpenOut
	s := k.fs.Open(nil, &fuse.OpenIn{InHeader: k.header(node, process), Flags: flags &^ syscall.O_CREAT}, &out)
	return openFile{node, out.Fh, flags, process}, errorOf(s)
}

func (k *kernel) create(process uint32, parent uint64, name string, flags uint32) (openFile, error) {
	var out fuse.CreateOut
	s := k.fs.Create(nil, &fuse.CreateIn{InHeader: k.header(parent, process), Flags: flags, Mode: 0o644}, name, &out)
	return openFile{out.NodeId, out.Fh, flags, process}, errorOf(s)
}

func (k *kernel) read(f openFile) ([]byte, error) {
	buffer := make([]byte, 64)
	result, s := k.fs.Read(nil, &fuse.ReadIn{
		InHeader: k.header(f.node, f.process), Fh: f.handle, Size: uint32(len(buffer)), ReadFlags: fuse.READ_LOCKOWNER,
	}, buffer)
	if !s.Ok() {
		return nil, errorOf(s)
	}
	data, s := result.Bytes(buffer)
	return data, errorOf(s)
}

func (k *kernel) write(f openFile, offset int, tag byte) error {
	_, s := k.fs.Write(nil, &fuse.WriteIn{
		InHeader: k.header(f.node, f.process), Fh: f.handle, Offset: uint64(offset), Size: 1, Flags: f.flags,
		LockOwner: uint64(f.process),
	}, []byte{tag})
	return errorOf(s)
}

// truncate is by name if the file has no handle.
func (k *kernel) truncate(f openFile, size int) error {
	in := fuse.SetAttrInCommon{InHeader: k.header(f.node, f.process), Valid: fuse.FATTR_SIZE, Size: uint64(size)}
	if f.handle != 0 {
		in.Valid |= fuse.FATTR_FH
		in.Fh = f.handle
	}
	return errorOf(k.fs.SetAttr(nil, &fuse.SetAttrIn{SetAttrInCommon: in}, &fuse.AttrOut{}))
}

func (k *kernel) sync(f openFile) error {
	return errorOf(k.fs.Fsync(nil, &fuse.FsyncIn{InHeader: k.header(f.node, f.process), Fh: f.handle}))
}

func (k *kernel) flush(f openFile) error {
	in := &fuse.FlushIn{InHeader: k.header(f.node, f.process), Fh: f.handle, LockOwner: uint64(f.process)}
	return errorOf(k.fs.Flush(nil, in))
}

func (k *kernel) flock(f openFile, kind uint32) error {
	return errorOf(k.fs.SetLk(nil, &fuse.LkIn{
		InHeader: k.header(f.node, f.process), Fh: f.handle, Owner: f.handle << 32, LkFlags: fuse.LK_FLOCK,
		Lk: fuse.FileLock{End: math.MaxInt64, Typ: kind},
	}))
}

func (k *kernel) unlink(process uint32, name string) error {
	parent, err := k.parentOf(process, name)
	if err != nil {
		return err
	}
	return errorOf(k.fs.Unlink(nil, new(k.header(parent, process)), name))
}

func (k *kernel) rename(process uint32, from, to string) error {
	parent, err := k.parentOf(process, from)
	if err != nil {
		return err
	}
	return errorOf(k.fs.Rename(nil, &fuse.RenameIn{InHeader: k.header(parent, process), Newdir: parent}, from, to))
}

// parentOf looks a file up, and returns its directory.
func (k *kernel) parentOf(process uint32, name string) (uint64, error) {
	if _, err := k.walk(process, directory, name); err != nil {
		return 0, err
	}
	return k.walk(process, directory)
}
