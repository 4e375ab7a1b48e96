//go:build linux

package mount

// Before Linux 6.6, a handle that bypasses the page cache cannot be mapped shared, and an open does not tell whether its
// program will map it. So there every handle that can be mapped uses the cache, but for one that is opened to append.
//
// A write through such a handle is copied into the kernel's pages, and then sent, with exactly its own bytes. So writes
// to different parts of a file are kept as ever. Three things differ:
//
//   - While the WRITE is on its way, its page may be dropped and read again, with the old bytes. So the mount drops
//     the pages of a write if any has been read since the write before.
//   - If the write covers a part of a page that the kernel has not read, that page is locked until the answer. To wait
//     until it is dropped would be to wait for good, and the request does not say so: see fusedev.DropUnlessLocked.
//   - The request also ends with that page. A descriptor can be given O_APPEND after its open, so an append can come in
//     two requests, between which no save may come.
//
// See journal/older-kernels.md for the other ways.

import (
	"context"
	"os"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/internal/base/retry"
)

// appendLook is the time between a save's looks for the rest of an append.
const appendLook = time.Millisecond

// newHandle must not be called under the table's mutex.
func (f *fileSystem) newHandle(flags uint32, opener fuse.Caller) *handle {
	appender := mayWrite(flags) && flags&syscall.O_APPEND != 0
	needsCache := mayRead(flags) && !appender && !f.kernel().Has(fuse.CAP_DIRECT_IO_ALLOW_MMAP)
	return &handle{flags: flags, opener: opener, needsCache: needsCache}
}

// span is the least range of bytes that covers some others.
type span struct{ start, end int64 }

func (s span) with(offset int64, length int) span {
	if s == (span{}) {
		s.start = offset
	}
	return span{min(s.start, offset), max(s.end, offset+int64(length))}
}

func (s span) overlaps(offset int64, length int) bool {
	return s.start < offset+int64(length) && offset < s.end
}

// noteCachedWrite follows a write through h's pages, which went to an offset. It runs under the file's mu.
func (f *fileSystem) noteCachedWrite(h *handle, in *fuse.WriteIn, offset int64, appending bool) {
	page := uint64(os.Getpagesize())
	h.file.cutAt = time.Time{}
	if appending && in.Offset%page != 0 && in.Offset%page+uint64(in.Size) == page {
		h.file.cutAt = time.Now()
	}
	f.table.locked(func() {
		h.inPages = offset == int64(in.Offset) && !h.node.fetched.overlaps(offset, int(in.Size))
		h.node.fetched = span{}
		h.node.paged = true
	})
}

// dropForWrite has the kernel drop some pages of n before a write through h is answered.
func (f *fileSystem) dropForWrite(h *handle, n *node, offset int64, length int) {
	if h.direct {
		f.kernel().InodeNotify(n.number, offset, int64(length))
		return
	}
	dropped := f.kernel().DropUnlessLocked(f.ctx, n.number, offset, int64(length))
	if !dropped && n != h.node { // A write through that node has the lock. Its next read waits for the rest.
		f.table.locked(func() { f.shift(n) })
	}
}

// lockBetweenAppends is lock for a save, which must not cut an append in two.
func (f *fileSystem) lockBetweenAppends(ctx context.Context, file *openFile) error {
	for {
		if err := f.lock(ctx, file); err != nil {
			return err
		}
		if time.Since(file.cutAt) >= f.timing.restOfAppend {
			return nil
		}
		file.mu.unlock()
		if !retry.Sleep(ctx, appendLook) {
			return ctx.Err()
		}
	}
}
