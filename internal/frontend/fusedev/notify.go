//go:build linux

package fusedev

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/internal/base/planted"
)

// These are the kernel's numbers for notifications.
const (
	notifyInvalidate = 2
	notifyStore      = 4
	notifyRetrieve   = 5
)

// Drain returns once Mount's released has been called for each handle of these regular files whose last close had
// returned before. The exception is a file that the kernel itself still holds, as it briefly does for io_uring.
//
// A read-ahead keeps its handle, and so does the write-back of a mapped page. The RELEASE is queued only when those
// have been answered. Hence two drains.
func (d *Device) Drain(ctx context.Context, nodes ...uint64) error {
	if err := d.drainOnce(ctx, nodes); err != nil || planted.On(planted.DrainOnce) {
		return err
	}
	if err := d.awaitTransfers(ctx, func(t transfer) bool { return slices.Contains(nodes, t.node) }); err != nil {
		return err
	}
	return d.drainOnce(ctx, nodes)
}

// AwaitWriteBacks returns once the write-backs that the kernel has queued for a node have been answered.
func (d *Device) AwaitWriteBacks(ctx context.Context, node uint64) error {
	if err := d.drainOnce(ctx, []uint64{node}); err != nil {
		return err
	}
	return d.awaitTransfers(ctx, func(t transfer) bool { return t == transfer{node, opWrite} })
}

// drainOnce puts a marker at the end of the kernel's queue, and waits until that has been read. The marker is the reply
// to a request for no bytes of a file's cache. A node that the kernel has forgotten cannot serve, but has no handles.
func (d *Device) drainOnce(ctx context.Context, nodes []uint64) error {
	for _, node := range nodes {
		if _, err := d.retrieve(ctx, node, 0, 0); !errors.Is(err, syscall.ENOENT) {
			return err
		}
	}
	return nil
}

// marker is the reply to a request for bytes of a file's cache.
type marker struct {
	read  chan struct{} // It is closed once the reply has been read.
	bytes []byte
}

// retrieve returns bytes of a node's cache, up to the first page that is absent, or the kernel's size of the file.
// It waits for no page's lock.
func (d *Device) retrieve(ctx context.Context, node uint64, offset int64, length int) ([]byte, error) {
	m := &marker{read: make(chan struct{})}
	d.mu.Lock()
	d.serial++
	serial := d.serial
	d.markers[serial] = m
	d.mu.Unlock()
	defer d.sawMarker(serial, nil)

	wanted := fuse.NotifyRetrieveOut{NotifyUnique: serial, Nodeid: node, Offset: uint64(offset), Size: uint32(length)}
	if err := notify(d, notifyRetrieve, wanted, nil); err != nil {
		return nil, err
	}
	if err := d.await(ctx, m.read); err != nil {
		return nil, err
	}
	return m.bytes, nil
}

func (d *Device) await(ctx context.Context, event <-chan struct{}) error {
	select {
	case <-event:
		return nil
	case <-d.gone:
		return syscall.ENODEV
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (d *Device) sawMarker(serial uint64, bytes []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if m := d.markers[serial]; m != nil {
		m.bytes = bytes
		close(m.read)
		delete(d.markers, serial)
	}
}

// transfer is a READ or a write-back.
type transfer struct {
	node   uint64
	opcode uint32
}

func (d *Device) beginTransfer(in *fuse.InHeader) (answered chan struct{}) {
	answered = make(chan struct{})
	d.mu.Lock()
	defer d.mu.Unlock()
	d.transfers[answered] = transfer{in.NodeId, in.Opcode}
	return answered
}

func (d *Device) endTransfer(answered chan struct{}) {
	d.mu.Lock()
	defer d.mu.Unlock()
	close(answered)
	delete(d.transfers, answered)
}

// awaitTransfers waits for those of the transfers under way that matter.
func (d *Device) awaitTransfers(ctx context.Context, matters func(transfer) bool) error {
	var awaited []chan struct{}
	d.mu.Lock()
	for answered, t := range d.transfers {
		if matters(t) {
			awaited = append(awaited, answered)
		}
	}
	d.mu.Unlock()
	for _, answered := range awaited {
		if err := d.await(ctx, answered); err != nil {
			return err
		}
	}
	return nil
}

// InodeNotify drops a node's attributes from the kernel's cache, and a range of its pages unless offset is negative.
// A length of 0 means up to the end.
func (d *Device) InodeNotify(node uint64, offset, length int64) fuse.Status {
	pages := fuse.NotifyInvalInodeOut{Ino: node, Off: offset, Length: length}
	return fuse.ToStatus(notify(d, notifyInvalidate, pages, nil))
}

// Extend raises the kernel's size of a file, and changes none of its pages.
//
// Only a store into the cache does that, and a stored byte could land on one that a mapping has just written. But Linux
// sets the size before it copies anything (fuse_notify_store). So this announces the last byte, at an address that
// cannot be read. The notification then ends with EFAULT.
func (d *Device) Extend(node, size uint64) fuse.Status {
	message := struct {
		fuse.OutHeader
		fuse.NotifyStoreOut
	}{fuse.OutHeader{Status: notifyStore}, fuse.NotifyStoreOut{Nodeid: node, Offset: size - 1, Size: 1}}
	message.Length = uint32(unsafe.Sizeof(message)) + 1
	parts := [2]syscall.Iovec{{Base: &bytesOf(&message)[0]}, {Base: nil}}
	parts[0].SetLen(int(unsafe.Sizeof(message)))
	parts[1].SetLen(1)
	errno := syscall.ENODEV
	_ = d.raw.Control(func(fd uintptr) { // If it fails, the device is closed.
		_, _, errno = syscall.Syscall(syscall.SYS_WRITEV, fd, uintptr(unsafe.Pointer(&parts)), uintptr(len(parts)))
	})
	if errno == syscall.EFAULT {
		return fuse.OK
	}
	return fuse.Status(errno)
}

func notify[T any](d *Device, code int32, body T, data []byte) error {
	header := fuse.OutHeader{Status: code}
	header.Length = uint32(unsafe.Sizeof(header)+unsafe.Sizeof(body)) + uint32(len(data))
	return d.write(slices.Concat(bytesOf(&header), bytesOf(&body), data))
}

func bytesOf[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}
