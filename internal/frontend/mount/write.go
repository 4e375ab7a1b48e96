//go:build linux

package mount

import (
	"io"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// Write goes to the spool.
func (f *fileSystem) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	n := f.nodes.get(in.NodeId)
	if in.Fh == forWritingPastCache {
		f.dropPages(n, in)       // one that a mapping has changed must not be written back over this
		defer f.dropPages(n, in) // and a reader may have fetched one meanwhile
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := f.write(n, data, int64(in.Offset)); err != nil {
		return 0, f.status(err)
	}
	if in.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0 {
		f.dropPrivileges(n)
	}
	return uint32(len(data)), fuse.OK
}

// dropPages empties the page cache under a write that bypasses it, which not
// every kernel does. That waits for reads under way, so n must be unlocked.
func (f *fileSystem) dropPages(n *node, in *fuse.WriteIn) {
	n.mu.Lock()
	cached := n.cached
	n.mu.Unlock()
	if cached {
		f.kernel.InodeNotify(n.id, int64(in.Offset), int64(in.Size))
	}
}

// The rest of this file runs under the node's mu.

func (f *fileSystem) write(n *node, data []byte, offset int64) error {
	end := offset + int64(len(data))
	if end > maxFile {
		return syscall.EFBIG
	}
	if uint64(end) > f.nodes.stateOf(n).attrs().size {
		if err := f.permit(n, intent{size: uint64(end)}); err != nil {
			return err
		}
	}
	if err := f.fillSpool(n, maxFile); err != nil {
		return err
	}
	defer f.modified(n) // a write that fails may be half done
	was := n.spool.size
	n.upload.spoil(min(offset, was), end)
	if err := n.spool.writeAt(data, offset); err != nil {
		return err
	}
	if offset == n.spool.frontier || offset == was {
		n.spool.frontier = end
		f.uploadAhead(n, offset, end)
	}
	return nil
}

func (f *fileSystem) resize(n *node, size uint64) error {
	if size > maxFile {
		return syscall.EFBIG
	}
	at := f.nodes.stateOf(n)
	change := intent{discard: size == 0 && at.saved.size > 0}
	if size > at.attrs().size {
		change.size = size
	}
	if err := f.permit(n, change); err != nil {
		return err
	}
	if err := f.fillSpool(n, int64(size)); err != nil {
		return err
	}
	defer f.modified(n)
	n.upload.spoil(min(int64(size), n.spool.size), maxFile)
	return n.spool.truncate(int64(size))
}

func (f *fileSystem) modified(n *node) {
	n.failed = false
	f.nodes.locked(func() {
		a := n.state.attrs()
		a.size, a.mtime = uint64(n.spool.size), time.Now().UnixNano()
		n.state.unsaved = &a
	})
}

// dropPrivileges takes the set-id bits off a program that has just been
// written to. The kernel does that itself only for a write through its cache.
func (f *fileSystem) dropPrivileges(n *node) {
	f.nodes.locked(func() {
		a := n.state.attrs()
		if a.mode &^= syscall.S_ISUID; a.mode&syscall.S_IXGRP != 0 {
			a.mode &^= syscall.S_ISGID
		}
		n.state.unsaved = &a
	})
}

// fillSpool gives n a spool, if it has none, with up to limit of the stored bytes.
func (f *fileSystem) fillSpool(n *node, limit int64) error {
	if n.spool != nil {
		return nil
	}
	s := &spool{dir: f.Spool}
	if limit > 0 {
		err := f.openStored(n)
		if err == nil {
			err = s.fill(io.NewSectionReader(n.stored, 0, min(limit, n.stored.Size())))
		}
		if err != nil {
			s.close()
			return err
		}
	}
	n.spool = s
	return nil
}
