//go:build linux

package mount

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Fallocate checks the quotas, and lengthens the file as a write would. It reserves no room, since holes are not stored.
//
// It must never refuse mode 0 as unsupported. Glibc would then write a zero to each block, and the save of those zeros
// would overwrite what other mounts have written meanwhile.
func (f *fileCalls) Fallocate(signal <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	if in.Mode&^unix.FALLOC_FL_KEEP_SIZE != 0 {
		return fuse.ENOTSUP
	}
	h := f.table.handle(in.Fh)
	c := f.changing(signal, in.Caller)
	err := f.allocate(c, h, in)
	f.publishBeside(h.node)
	return c.end(err)
}

func (f *fileCalls) allocate(ctx context.Context, h *handle, in *fuse.FallocateIn) error {
	end := in.Offset + in.Length
	file, err := f.table.lockToWrite(ctx, h)
	if err != nil {
		return err
	}
	defer file.mu.Unlock()
	if err := f.permitSize(ctx, h.node, file, end); err != nil {
		return err
	}
	if in.Mode&unix.FALLOC_FL_KEEP_SIZE != 0 || int64(end) <= file.bytes.Size() {
		return nil
	}
	if err := f.permitChange(ctx, h, end, 0); err != nil {
		return err
	}
	f.noteWrite(h)
	if err := file.bytes.Extend(ctx, int64(end)); err != nil {
		return err
	}
	f.files.modified(file, dropsSetID(in.Caller))
	f.table.locked(func() {
		for other := range file.nodes {
			if other != h.node {
				f.files.shift(other)
			}
		}
	})
	return nil
}
