//go:build linux

package mount

import (
	"errors"
	"io"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/client"
)

// A handle says only how the file was opened. All else belongs to the node,
// so that the processes of one machine see each other's writes at once.
const (
	forReading = iota + 1
	forWriting
	forWritingPastCache
)

// content is where a file's bytes are. It is under the node's mu.
type content struct {
	handles int
	cached  bool         // the kernel may have pages of it
	stored  *client.File // while the file is open, unless there is a spool
	spool   *spool       // all the bytes, from the first write until some time after the last close
	upload  *upload      // what has been sent of the spool since it was last saved
	ours    bool         // the entry in the tree was saved since the file was last opened
	failed  bool         // the last save did, and nothing has been written since
	kept    string       // where the bytes of a failed save are
}

// Create commits only if it is exclusive. Any other new file waits for its
// close, and so costs one commit in all.
func (f *fileSystem) Create(_ <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	dir := f.nodes.get(in.NodeId)
	a := f.newAttrs(dir, in.Owner, syscall.S_IFREG|in.Mode&permissions)
	n, err := f.create(dir, name, a, in.Flags&syscall.O_EXCL != 0)
	if err != nil {
		return f.status(err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if at := f.nodes.stateOf(n); !at.saved.mayShareContent(a) && !at.pending() {
		// It has been replaced already, and another thread has seen that.
		f.nodes.forget(n.id, 1)
		return f.status(errOverwritten)
	}
	f.opened(n, in.Flags|syscall.O_TRUNC, &out.OpenOut) // even one made to be read has to be saved
	if n.spool == nil {
		n.spool = &spool{dir: f.Spool}
	}
	return f.answerEntry(n, nil, &out.EntryOut)
}

func (f *fileSystem) create(dir *node, name string, a attrs, exclusive bool) (n *node, err error) {
	if gone := f.nodes.stateOf(dir).gone; gone != nil {
		return nil, gone
	}
	allowed, err := f.permitNew(dir, name)
	if err != nil {
		return nil, err
	}
	if exclusive {
		n, err = f.commitNew(dir, name, a)
		if err != nil {
			return nil, err
		}
	} else {
		n = f.nodes.addPending(dir, name, a)
	}
	f.nodes.locked(func() { n.state.allowance = allowed })
	return n, nil
}

// Open fixes the bytes that will be read: those that the lookup before it saw.
func (f *fileSystem) Open(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	n := f.nodes.get(in.NodeId)
	n.mu.Lock()
	defer n.mu.Unlock()
	err := f.recheck(n)
	if err == nil && in.Flags&syscall.O_ACCMODE != syscall.O_RDONLY {
		err = f.permit(n, intent{})
	}
	switch {
	case err != nil:
	case in.Flags&syscall.O_TRUNC != 0:
		err = f.resize(n, 0)
	default:
		err = f.openStored(n)
	}
	if err != nil {
		return f.status(err)
	}
	f.opened(n, in.Flags, out)
	return fuse.OK
}

// recheck keeps files close-to-open when the kernel caches lookups: on ESTALE it looks again.
func (f *fileSystem) recheck(n *node) error {
	at := f.nodes.stateOf(n)
	if at.unsaved != nil && n.spool == nil {
		return at.gone // its bytes were given up after the lookup
	}
	if f.Cache == 0 || f.Pin != nil || at.pending() || at.parent == nil || at.gone == errUnlinked {
		return nil
	}
	s, err := f.statChild(at.parent, at.name)
	if err != nil {
		return err
	}
	err = errOverwritten
	f.nodes.locked(func() {
		if n.is(s) {
			n.confirm(s)
			err = nil
		}
	})
	return err
}

func (f *fileSystem) openStored(n *node) (err error) {
	if n.spool != nil || n.stored != nil {
		return nil
	}
	at := f.nodes.stateOf(n)
	n.stored, err = f.Client.At(at.seen).Open(f.ctx, at.path)
	if client.Absent(err) {
		return errRemoved // in the version that made it
	}
	return err
}

// opened makes a handle. A file that has only ever been opened to be written
// bypasses the page cache, where a second copy of the spool costs a third of the time.
func (f *fileSystem) opened(n *node, flags uint32, out *fuse.OpenOut) {
	switch access := flags & syscall.O_ACCMODE; {
	case access == syscall.O_RDONLY && flags&syscall.O_TRUNC == 0:
		out.Fh, out.OpenFlags, n.cached = forReading, fuse.FOPEN_KEEP_CACHE|fuse.FOPEN_NOFLUSH, true
	case access == syscall.O_WRONLY && !n.cached:
		out.Fh, out.OpenFlags = forWritingPastCache, fuse.FOPEN_DIRECT_IO
	default:
		out.Fh, out.OpenFlags, n.cached = forWriting, fuse.FOPEN_KEEP_CACHE, true
	}
	if n.handles++; out.Fh != forReading {
		n.ours = false
		f.nodes.countWriter(n, +1)
	}
}

// Read waits for the store with the node unlocked, so that reads run in parallel.
func (f *fileSystem) Read(_ <-chan struct{}, in *fuse.ReadIn, buf []byte) (fuse.ReadResult, fuse.Status) {
	n := f.nodes.get(in.NodeId)
	n.mu.Lock()
	var from io.ReaderAt = n.stored
	if n.spool != nil {
		from = n.spool
		defer n.mu.Unlock()
	} else {
		n.mu.Unlock()
	}
	count, err := from.ReadAt(buf[:in.Size], int64(in.Offset))
	if err != nil && !errors.Is(err, io.EOF) {
		// With a result beside it, the library would drop the error, and the kernel take that for the end of the file.
		return nil, f.status(err)
	}
	return fuse.ReadResultData(buf[:count]), fuse.OK
}

// Flush is close, of any one descriptor: the kernel does not say which is the last.
// It puts off saving an empty file if it can tell that another close will follow.
func (f *fileSystem) Flush(_ <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	if in.Fh == forReading {
		return fuse.OK
	}
	n := f.nodes.get(in.NodeId)
	n.mu.Lock()
	defer n.mu.Unlock()
	if at := f.nodes.stateOf(n); at.unsaved != nil && at.unsaved.size == 0 && redirected(in.Pid, n.ino) {
		return fuse.OK
	}
	err := f.save(n)
	if err != nil {
		f.nodes.locked(n.unlink) // Release comes too late: the caller may look at once
	}
	return f.status(err)
}

// Fsync saves the file.
func (f *fileSystem) Fsync(_ <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	n := f.nodes.get(in.NodeId)
	n.mu.Lock()
	defer n.mu.Unlock()
	return f.status(f.save(n))
}

// Release saves what was written after the close, through a mapping. Nobody
// hears its answer, so it does not try again what a close has reported as failed.
func (f *fileSystem) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	n := f.nodes.get(in.NodeId)
	n.mu.Lock()
	if in.Fh != forReading && f.nodes.countWriter(n, -1) == 0 {
		if !n.failed {
			_ = f.save(n) // logged, and the bytes kept
		}
		f.endWriting(n)
	}
	n.handles--
	f.unlockIdle(n)
}

// endWriting takes a file that could not be saved out of sight: the tree has other bytes, or none.
func (f *fileSystem) endWriting(n *node) {
	n.dropUpload()
	f.nodes.locked(func() {
		if n.state.unsaved != nil {
			n.end(errRemoved)
		}
	})
}

// unlockIdle unlocks n, and lets go of what only an open file needs if it is not one.
func (f *fileSystem) unlockIdle(n *node) {
	var stored *client.File
	var size int64
	if n.handles == 0 {
		stored, n.stored = n.stored, nil
		if n.spool.large() && f.nodes.stateOf(n).gone == nil {
			size = n.spool.size
		} else {
			n.dropSpool()
		}
	}
	n.mu.Unlock()
	if stored != nil {
		stored.Close()
	}
	if size > 0 {
		f.recent.add(n, size)
	}
}

func (c *content) dropSpool() {
	c.dropUpload()
	c.spool.close()
	c.spool = nil
}
