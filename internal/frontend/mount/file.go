//go:build linux

package mount

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/client"
)

// A handle says only how the file was opened. All else belongs to the node,
// so that the processes of one machine see each other's writes at once.
const (
	forReading = iota + 1
	forWriting
	forWritingPastCache

	useBits = 2
)

// useOf returns which of the above a handle is. Its other bits make it unique, for the locks that belong to it.
func useOf(handle uint64) uint64 { return handle & (1<<useBits - 1) }

// content is where a file's bytes are. It is under the node's mu.
type content struct {
	handles int
	openers map[uint64]opener  // by handle
	unheard map[appender]error // The next append of each of these fails so. See noteUnheard.
	readers int                // The handles that may read.
	cached  bool               // The kernel may have pages of it.
	// refreshed is the last change of the file for which a lock has had the kernel drop its pages.
	refreshed uint64

	stored *storedFile // It serves reads while there is nothing to save.
	writer *client.Writer
	unkept *unkept // The last save that failed could not be kept either.

	// replaces means that it was opened with O_TRUNC, and has not been saved since. If it has been written
	// to, other than by appends, its next save puts a new file in place of any other.
	replaces bool
	ours     bool // What the file held when it was last opened is in the trash, or was nothing.
	// temporary means that it was unlinked by a process that could write it and read it back. Until it is synced it
	// is also scratch, and its bytes are not meant to last.
	temporary, scratch bool
	discarded          bool // Its own writer has taken its name away, and nothing has been written since.
	failed             bool // The last save failed, and nothing has been written since.
	inTrash            bool // It was removed, has been saved to the trash, and nothing has been written since.
	partInTrash        bool // It was still open then, so the item is unfinished.
	// lastAttrs is the version from which learnLastAttrs has taken its attributes.
	lastAttrs uint64
}

// storedFile is one version of a file, and the reads of it that are under way.
type storedFile struct {
	*client.File
	reads sync.WaitGroup
}

// Create commits only if it is exclusive. Any other new file waits for its
// close, and so costs one commit in all.
func (f *fileSystem) Create(_ <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	f.lookingAgain.Delete(in.Pid) // The thread's open ends here, and its next is to be checked (recheck.go).
	dir := f.nodes.get(in.NodeId)
	a := f.newAttrs(dir, in.Owner, syscall.S_IFREG|in.Mode&permissions)
	mark := f.Client.NewMark()
	n, err := f.create(dir, name, a, in.Flags, mark)
	if err != nil {
		mark.Forget()
		return f.status(err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if at := f.nodes.stateOf(n); !at.saved.mayShareContent(a) && !at.pending() {
		// It has been replaced already, and another thread has seen that.
		f.nodes.forget(n.id, 1)
		mark.Forget()
		return f.status(errOverwritten)
	}
	f.opened(n, in.Flags, true, &out.OpenOut) // even one made to be read has to be saved
	n.addOpener(out.Fh, in.Caller, in.Flags)
	f.announce(n, out.Fh, mayWrite(in.Flags))
	n.setMark(mark)
	f.writerOf(n)
	n.replaces = in.Flags&syscall.O_TRUNC != 0 && f.nodes.stateOf(n).pending()
	return f.answerEntry(n, nil, &out.EntryOut)
}

func (f *fileSystem) create(dir *node, name string, a attrs, flags uint32, mark *client.Mark) (n *node, err error) {
	if gone := f.nodes.stateOf(dir).gone; gone != nil {
		return nil, gone
	}
	if f.Client.Fenced() {
		return nil, client.ErrLockLost
	}
	if err := f.roomToWrite(); err != nil {
		return nil, err
	}
	allowed, err := f.permitNew(dir, name)
	if err != nil {
		return nil, err
	}
	if !mayWrite(flags) {
		mark = nil
	}
	if flags&syscall.O_EXCL != 0 {
		n, err = f.commitNew(dir, name, a, mark)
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
	if in.Flags&syscall.O_TRUNC != 0 {
		n.lockToSave(in.Pid) // Linux does not have it wait for a write, as it does a truncate.
	} else {
		n.mu.Lock()
	}
	defer n.mu.Unlock()
	defer f.nodes.countWriter(n, 0) // That undoes admitWriter, if the open fails.
	writing := mayWrite(in.Flags) || in.Flags&syscall.O_TRUNC != 0
	if err := f.recheck(n, in.Pid, writing); err != nil {
		return f.status(err)
	}
	if writing {
		if f.nodes.stateOf(n).saved.linked {
			return fuse.EPERM
		}
		if err := f.roomToWrite(); err != nil {
			return f.status(err)
		}
		if err := f.permit(n, intent{}); err != nil {
			return f.status(err)
		}
		n.ours = false
	}
	switch {
	case in.Flags&syscall.O_TRUNC != 0:
		if err := f.truncateAtOpen(n, in.Mode&fuse.OPEN_KILL_SUIDGID != 0); err != nil {
			return f.status(err)
		}
	case mayRead(in.Flags) && f.nodes.stateOf(n).unsaved == nil:
		f.takeFetched(in.Pid, n)
		if err := f.openStored(n); err != nil {
			return f.status(err)
		}
	}
	f.opened(n, in.Flags, writing, out)
	n.addOpener(out.Fh, in.Caller, in.Flags)
	if !writing {
		f.nodes.addBystander(n, out.Fh, in.Pid)
	}
	if writing {
		f.announce(n, out.Fh, !mayRead(in.Flags) || in.Flags&syscall.O_TRUNC != 0)
	}
	return fuse.OK
}

func mayRead(flags uint32) bool  { return flags&syscall.O_ACCMODE != syscall.O_WRONLY }
func mayWrite(flags uint32) bool { return flags&syscall.O_ACCMODE != syscall.O_RDONLY }

func (f *fileSystem) openStored(n *node) error {
	if n.stored != nil {
		return nil
	}
	body := f.nodes.stateOf(n).body
	file, err := f.Client.At(body.seen).WithUnfinished().Open(f.ctx, body.path)
	if client.Absent(err) {
		return errRemoved // in the version that made it
	}
	if err != nil {
		return err
	}
	n.stored = &storedFile{File: file}
	return nil
}

// dropStored closes the stored file once its reads are done.
func (c *content) dropStored() {
	if stored := c.stored; stored != nil {
		c.stored = nil
		go func() {
			stored.reads.Wait()
			stored.Close()
		}()
	}
}

// opened makes a handle, which bypasses the page cache in three cases:
//   - The node is shared, so neither the kernel's pages nor its size can be trusted.
//   - The handle appends. The kernel would cut its writes at pages, and cache them at the wrong offset.
//   - The file has only ever been opened to be written. A second copy costs a third of the time.
func (f *fileSystem) opened(n *node, flags uint32, writing bool, out *fuse.OpenOut) {
	f.nodes.locked(func() { n.state.shared = n.state.shared || !writing && f.growing(n.state) })
	shared := f.nodes.stateOf(n).shared
	direct := shared || writing && (flags&syscall.O_APPEND != 0 || !mayRead(flags) && !n.cached)
	switch {
	case !writing:
		out.Fh = forReading
	case direct:
		out.Fh = forWritingPastCache
	default:
		out.Fh = forWriting
	}
	out.Fh |= f.lastHandle.Add(1) << useBits
	if direct {
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	}
	if !shared {
		out.OpenFlags |= fuse.FOPEN_KEEP_CACHE
	}
	n.handles++
	if mayRead(flags) {
		n.readers++
		f.nodes.locked(func() { n.tailing.looked = time.Now() })
		n.cached = true // Even a handle that bypasses the cache can be mapped.
	}
	if writing {
		f.nodes.countWriter(n, +1)
	}
}

// Read gives a file's bytes, with this mount's unsaved writes.
func (f *fileSystem) Read(_ <-chan struct{}, in *fuse.ReadIn, buf []byte) (fuse.ReadResult, fuse.Status) {
	n := f.nodes.get(in.NodeId)
	if at := f.nodes.stateOf(n); f.growing(at) && at.shared && in.Offset >= at.saved.size {
		f.followGrowth(n)
	}
	if f.nodes.overshoots(n, in) {
		return nil, fuse.EIO
	}
	count, err := f.read(n, buf[:in.Size], int64(in.Offset))
	if f.nodes.superseded(n, in.Fh) {
		return nil, f.status(errSuperseded)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		// With a result beside it, the library would drop the error, and the kernel take that for the end of the file.
		return nil, f.status(err)
	}
	return fuse.ReadResultData(buf[:count]), fuse.OK
}

// growing reports whether a file may be being written elsewhere. Its readers then see it grow, as tail -f needs.
func (f *fileSystem) growing(at state) bool {
	return at.unfinished && !at.wasWhole && at.writers == 0 && at.gone == nil && f.Pin == nil
}

// read waits for a file that has nothing to save with the node unlocked, so that such reads run in parallel.
func (f *fileSystem) read(n *node, data []byte, offset int64) (int, error) {
	n.mu.Lock()
	if f.nodes.stateOf(n).unsaved != nil {
		defer n.mu.Unlock()
		return n.writer.ReadAt(data, offset)
	}
	if err := f.openStored(n); err != nil {
		n.mu.Unlock()
		return 0, err
	}
	stored := n.stored
	stored.reads.Add(1)
	defer stored.reads.Done()
	n.mu.Unlock()
	return stored.ReadAt(data, offset)
}

// Flush is close, of any one descriptor: the kernel does not say which is the last. See marks.go.
func (f *fileSystem) Flush(_ <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	n := f.nodes.get(in.NodeId)
	status := fuse.OK
	if useOf(in.Fh) != forReading {
		status = f.flush(n, in)
	}
	return cmp.Or(status, f.status(f.unlockAtClose(n, in.LockOwner)))
}

func (f *fileSystem) flush(n *node, in *fuse.FlushIn) fuse.Status {
	found := f.lockToClose(n, in)
	defer n.mu.Unlock()
	at := f.nodes.stateOf(n)
	switch {
	case found == closed:
		f.expectRelease(n)
	case found == redirected && at.unsaved != nil && at.unsaved.size == 0:
		return fuse.OK // Another close will follow, so the save can wait for some content.
	case found >= stillOpen && f.removed(n):
		return fuse.OK // Each save would make another item in the trash.
	}
	if err := f.save(n); err != nil {
		f.nodes.locked(func() { // Release comes too late: the caller may look at once.
			n.unlink()
			n.state.withdrawn = true
		})
		return f.status(err)
	}
	if found == closed {
		if err := f.finish(n); err != nil {
			return f.status(err)
		}
	}
	// Where /proc shows nothing, a temporary file cannot be told from other files that are being read.
	temporary := n.temporary || found == maybeOpen && at.gone == errUnlinked && n.readers > 0
	if n.inTrash && found < stillOpen && !temporary && !n.discarded {
		return f.status(errRemoved) // The program should know that its output is not where it put it.
	}
	return fuse.OK
}

// Fsync saves the file.
func (f *fileSystem) Fsync(_ <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	n := f.nodes.get(in.NodeId)
	n.lockToSave(in.Pid)
	defer n.mu.Unlock()
	return f.status(f.sync(n))
}

// Release saves what was written after the close, through a mapping. Nobody
// hears its answer, so it does not try again what a close has reported as failed.
func (f *fileSystem) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	n := f.nodes.get(in.NodeId)
	f.unlockHandle(n, in.Fh)
	f.nodes.dropBystander(n, in.Fh)
	n.mu.Lock()
	n.handles--
	delete(n.unclosed, in.Fh)
	delete(n.openers, in.Fh)
	maps.DeleteFunc(n.unheard, func(a appender, _ error) bool { return a.handle == in.Fh })
	if mayRead(in.Flags) {
		n.readers--
	}
	if n.readers == 0 {
		f.nodes.locked(func() { n.tailing.looked = time.Time{} })
	}
	if useOf(in.Fh) != forReading && f.nodes.countWriter(n, -1) == 0 {
		if !n.failed {
			_ = f.save(n) // logged, and the bytes kept
		}
		f.endAnnouncement(n)
		f.endWriting(n)
	}
	f.unlockIdle(n)
}

// endWriting takes a file that could not be saved out of sight: the tree has other bytes, or none.
func (f *fileSystem) endWriting(n *node) {
	f.nodes.locked(func() {
		if n.state.unsaved != nil {
			n.end(errRemoved)
		}
	})
	if n.readers > 0 && f.nodes.stateOf(n).unsaved == nil {
		_ = f.openStored(n) // That pins the version for readers who stay. If it fails, their next read says so.
	}
}

// unlockIdle unlocks n, and lets go of what only an open file needs if it is not one.
func (f *fileSystem) unlockIdle(n *node) {
	var writer *client.Writer
	if n.handles == 0 {
		n.dropStored()
		writer = n.writer
		n.writer = nil
		if n.failed && n.unkept != nil {
			n.unkept.closed = true
			writer = nil
		}
		n.unkept = nil
	}
	n.mu.Unlock()
	if writer != nil {
		writer.Close()
	}
}
