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
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/frontend/fusedev"
)

// appendLook is the time between a save's looks for the rest of an append.
const appendLook = time.Millisecond

// newHandle must not be called under the table's mutex.
func (f *fileCalls) newHandle(flags uint32, opener fuse.Caller) *handle {
	appender := mayWrite(flags) && flags&syscall.O_APPEND != 0
	needsCache := mayRead(flags) && !appender && !f.kernel().Has(fuse.CAP_DIRECT_IO_ALLOW_MMAP)
	return &handle{flags: flags, opener: opener, needsCache: needsCache}
}

// maxReaders bounds the threads that fetches has.
const maxReaders = 16

// fetches is what the kernel has read into a node's pages since the last write through them.
type fetches struct {
	start, end int64    // All are within this range.
	readers    []uint32 // These are the threads that read last.
}

func (s *fetches) addRange(offset int64, length int) {
	if s.end == 0 {
		s.start = offset
	}
	s.start = min(s.start, offset)
	s.end = max(s.end, offset+int64(length))
}

func (s *fetches) addReader(thread uint32) {
	if !slices.Contains(s.readers, thread) {
		s.readers = append(s.readers[max(0, len(s.readers)+1-maxReaders):], thread)
	}
}

func (s *fetches) overlaps(offset int64, length int) bool {
	return s.start < offset+int64(length) && offset < s.end
}

// cachedWrite is a WRITE whose bytes the kernel has copied into its pages. A node has at most one at a time.
type cachedWrite struct {
	offset  int64
	data    []byte
	readers []uint32 // These threads may have read its pages again.
	intact  bool     // It has been applied at that offset, and no page of it can have been read again before.
}

func (w *cachedWrite) isIntact() bool { return w != nil && w.intact }

// writeCached is write and dropPages for a handle that uses the page cache.
func (f *fileCalls) writeCached(ctx context.Context, h *handle, in *fuse.WriteIn, data []byte) error {
	w := &cachedWrite{offset: int64(in.Offset), data: data}
	f.table.locked(func() { h.writing, h.node.paged = w, true })
	defer f.table.locked(func() { h.writing = nil })
	offset, err := f.write(ctx, h, in, data)
	f.dropPages(h, offset, len(data), false)
	if offset != w.offset { // The kernel's pages have the append in the wrong place.
		f.dropForWrite(h, h.node, w.offset, len(data))
	}
	return err
}

// noteCachedWrite follows a write through h's pages, which went to an offset. It runs under the file's mu.
func (f *fileCalls) noteCachedWrite(h *handle, in *fuse.WriteIn, offset int64, appending bool) {
	page := uint64(os.Getpagesize())
	h.file.cut = cutAppend{}
	if appending && in.Offset%page != 0 && in.Offset%page+uint64(in.Size) == page {
		h.file.cut = cutAppend{h.node, time.Now()}
	}
	f.table.locked(func() {
		if w := h.writing; w != nil {
			w.intact = offset == w.offset && !h.node.fetched.overlaps(offset, len(w.data))
			w.readers = h.node.fetched.readers
		}
		h.node.fetched = fetches{}
	})
}

// dropForWrite has the kernel drop some pages of n before a write through h is answered. If one is locked until then,
// it returns a channel that is closed when they have been dropped.
func (f *fileCalls) dropForWrite(h *handle, n *node, offset int64, length int) (later <-chan struct{}) {
	var w *cachedWrite
	f.table.locked(func() { w = h.writing })
	if w == nil {
		f.kernel().InodeNotify(n.number, offset, int64(length))
		return nil
	}
	drop := fusedev.Drop{Node: n.number, Offset: offset, Length: int64(length), Readers: w.readers}
	if n == h.node && offset == w.offset {
		drop.Copied = w.data
	}
	later = f.kernel().DropUnlessLocked(f.ctx, drop)
	if later != nil && drop.Copied == nil { // The node's next read waits for the rest.
		f.table.locked(func() { f.files.shift(n) })
	}
	return later
}

// cutAppend is an append whose rest may be on its way.
type cutAppend struct {
	node *node
	at   time.Time
}

// lockBetweenAppends is lock for a save, which must not cut an append in two.
func (f *openFiles) lockBetweenAppends(ctx context.Context, file *openFile) error {
	if err := f.lock(ctx, file); err != nil {
		return err
	}
	return f.awaitRest(ctx, file, nil)
}

// awaitRest waits for the rest of an append, unless that is through own: Linux lets no other write through a node come
// between. It is called under the file's mu, which it gives up while it waits, and for good if it fails.
func (f *openFiles) awaitRest(ctx context.Context, file *openFile, own *node) error {
	for file.cut.node != own && time.Since(file.cut.at) < f.timing.restOfAppend {
		file.mu.Unlock()
		if !retry.Sleep(ctx, appendLook) {
			return ctx.Err()
		}
		if err := f.lock(ctx, file); err != nil {
			return err
		}
	}
	return nil
}
