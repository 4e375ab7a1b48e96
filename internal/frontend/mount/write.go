//go:build linux

package mount

import (
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

const (
	// splitLooks bounds the wait for the rest of an append, where nothing shows whether there is any.
	// It is a count and not a time, so that a mount which was paused first reads what the kernel has for it.
	splitLooks = 50
	// A shorter range is not worth a commit and an extent of its own, so the kernel is left to copy it.
	leastShared = maxRequest
	// maxShared keeps the length of one copy within what its answer can say.
	maxShared = 1 << 31
)

// Write goes to the file's Writer. The kernel's offset for an append is only where it thinks that the file ends.
func (f *fileSystem) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	n := f.nodes.get(in.NodeId)
	appending := f.appends(n, in)
	offset := int64(in.Offset)
	pastCache := useOf(in.Fh) == forWritingPastCache && in.WriteFlags&fuse.WRITE_CACHE == 0
	if pastCache {
		f.dropPages(n, offset, len(data)) // One that a mapping has changed must not be written back over this.
	}
	var rest restOfWrite
	var later, middle bool
	if appending {
		later, middle = n.split.takeLaterPart(in)
	}
	if appending && !later {
		rest = f.restOf(in)
	}
	if rest.possible {
		n.split.begin()
	}
	if !appending && in.WriteFlags&fuse.WRITE_CACHE == 0 {
		n.split.end() // No append is halfway, so this must land at its offset.
	}
	// Linux sends an fsync only after a write through its cache. O_SYNC includes O_DSYNC.
	synchronous := pastCache && in.Flags&syscall.O_DSYNC != 0
	n.mu.Lock()
	n.users.add(in.Pid)
	var err error
	if appending && len(n.unheard) > 0 {
		who := appender{in.Fh, processOf(in.Pid)}
		err = n.unheard[who]
		delete(n.unheard, who)
	}
	if err == nil {
		offset, err = f.write(n, data, offset, appending)
	}
	if err == nil && in.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0 {
		f.dropPrivileges(n)
	}
	if synchronous && err != nil && n.split.halfway() {
		_ = f.sync(n) // The program is told that the first part has been written.
	}
	if synchronous && err == nil && !rest.certain() { // Otherwise the second part saves both.
		err = f.sync(n)
		if err != nil && appending {
			f.noteUnheard(n, in, err)
		}
	}
	if rest.possible {
		n.split.await(in.Pid, f.timing.split, rest)
	}
	n.mu.Unlock()
	if err != nil && appending || !rest.possible && !middle && in.WriteFlags&fuse.WRITE_CACHE == 0 {
		n.split.end()
	}
	if pastCache {
		f.dropPages(n, offset, len(data)) // A reader may have fetched one meanwhile.
	}
	if err != nil {
		return 0, f.status(err)
	}
	return uint32(len(data)), fuse.OK
}

// appends reports whether a request is an append. It has the descriptor's flags, whatever the call has asked for.
// The caller is looked at only if that could make a difference.
func (f *fileSystem) appends(n *node, in *fuse.WriteIn) bool {
	if in.WriteFlags&fuse.WRITE_CACHE != 0 {
		return false
	}
	at := f.nodes.stateOf(n)
	atEnd := in.Offset == at.attrs().size
	if in.Flags&syscall.O_APPEND != 0 {
		return atEnd || f.writeOf(in.Pid).flags&unix.RWF_NOAPPEND == 0
	}
	// The kernel may have the end of a shared file anywhere. Once a plain write has made
	// a file longer, its next save overwrites what others have appended in any case.
	mayAppend := at.shared || atEnd && !n.extended.Load()
	return mayAppend && f.writeOf(in.Pid).flags&unix.RWF_APPEND != 0
}

// noteUnheard follows an append whose save has failed, under n's mu. If that is not the first request of a write, Linux drops the
// error and reports a short write. The program then sends the rest again, which the Writer has already, so that must fail instead.
func (f *fileSystem) noteUnheard(n *node, in *fuse.WriteIn, err error) {
	if f.writeOf(in.Pid).length == uint64(in.Size) {
		return
	}
	if n.unheard == nil {
		n.unheard = map[appender]error{}
	}
	n.unheard[appender{in.Fh, processOf(in.Pid)}] = err
}

// appender is one of the processes that share a handle.
type appender struct {
	handle  uint64
	process uint32
}

// dropPages empties the page cache under a write that bypasses it, which not
// every kernel does. That waits for reads under way, so n must be unlocked.
func (f *fileSystem) dropPages(n *node, offset int64, length int) {
	n.mu.Lock()
	cached := n.cached
	n.mu.Unlock()
	if cached {
		f.kernel.InodeNotify(n.id, offset, int64(length))
	}
}

// splitAppend holds saves back between the parts of one append. Linux lets no other write to the file come between them, but that of a mapped page.
//   - A request holds 256 pages, so 1 MiB from a buffer that starts inside a page takes two.
//   - A handle that is given O_APPEND after its open may write through the cache. Linux then cuts a write that starts inside
//     a page of the file at the end of one, and any write where it has to fetch a page of the buffer.
type splitAppend struct {
	gate    sync.Mutex // It is held from a request that may be a first part until the last, and taken before the node's mu.
	waiting atomic.Pointer[firstPart]
}

type firstPart struct {
	thread uint32
	open   func() // This unlocks the gate, once.
	rest   restOfWrite
	taken  atomic.Uint64 // This much of the rest has come.
}

// takeLaterPart reports whether an append is known to go on with the write that saves wait for, and whether yet more of that will come.
func (s *splitAppend) takeLaterPart(in *fuse.WriteIn) (later, middle bool) {
	first := s.waiting.Load()
	if first == nil || first.thread != in.Pid || !first.rest.awaited(in.Pid) {
		return false, false
	}
	return true, first.taken.Add(uint64(in.Size)) < first.rest.length
}

func (s *splitAppend) begin() {
	s.end()
	s.gate.Lock()
}

// await keeps the gate locked for the second part. Only while that is not seen to be on its way does the wait run out.
func (s *splitAppend) await(thread uint32, lookEvery time.Duration, rest restOfWrite) {
	opened := make(chan struct{})
	open := sync.OnceFunc(func() {
		close(opened)
		s.gate.Unlock()
	})
	s.waiting.Store(&firstPart{thread: thread, open: open, rest: rest})
	go func() {
		defer open()
		for looks := 0; looks < splitLooks; {
			select {
			case <-opened:
				return
			case <-time.After(lookEvery):
			}
			if !rest.awaited(thread) {
				looks++
			}
		}
	}()
}

// halfway reports whether the last write, but for those of mapped pages, may have been a first part.
func (s *splitAppend) halfway() bool { return s.waiting.Load() != nil }

func (s *splitAppend) end() {
	if first := s.waiting.Swap(nil); first != nil {
		first.open()
	}
}

// lockToSave takes n's mu at a moment when no other thread is halfway through an append.
// Thread 0 is nobody in particular: it stands for the mount itself, and for every thread outside its namespace.
func (n *node) lockToSave(thread uint32) {
	if first := n.split.waiting.Load(); first != nil && thread != 0 && first.thread == thread {
		first.open()
	}
	n.split.gate.Lock()
	defer n.split.gate.Unlock()
	n.mu.Lock()
}

// CopyFileRange shares the source's chunks. On EOPNOTSUPP the kernel reads and writes instead.
func (f *fileSystem) CopyFileRange(_ <-chan struct{}, in *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	source, n := f.nodes.get(in.NodeId), f.nodes.get(in.NodeIdOut)
	if err := f.notePart(in.Pid, source, n); err != nil {
		return 0, f.status(err)
	}
	body, size, ok := f.savedSource(source)
	length := min(in.Len, size-min(in.OffIn, size), maxShared)
	if f.nodes.superseded(source, in.FhIn) {
		return 0, f.status(errSuperseded)
	}
	if !ok || length < leastShared {
		return 0, fuse.ENOTSUP
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if f.nodes.stateOf(n).gone != nil || f.removed(n) {
		return 0, fuse.ENOTSUP
	}
	if err := f.permitSize(n, in.OffOut+length); err != nil {
		return 0, f.status(err)
	}
	if err := f.startOver(n); err != nil {
		return 0, f.status(err)
	}
	err := f.writerOf(n).CopyRange(int64(in.OffOut), f.Client.At(body.seen).WithUnfinished(), body.path, int64(in.OffIn), int64(length))
	if err != nil && f.removed(n) {
		return 0, fuse.ENOTSUP
	}
	if err != nil {
		return 0, f.status(err)
	}
	return uint32(length), fuse.OK
}

// notePart keeps n unfinished for good if a thread is about to copy a part of a file into it.
func (f *fileSystem) notePart(thread uint32, source, n *node) error {
	n.mu.Lock()
	known := n.ofPart
	n.mu.Unlock()
	if known || source == n {
		return nil
	}
	part, err := f.showsPart(thread, source)
	if part {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.ofPart = true
	}
	return err
}

// showsPart reports whether what n shows is less than a whole file. A process that is writing n knows best what it copies from it.
func (f *fileSystem) showsPart(thread uint32, n *node) (bool, error) {
	n.mu.Lock()
	at := f.nodes.stateOf(n)
	unfinished := at.unfinished || f.mayBePart(n)
	ownWork := at.writers > 0 && !n.ofPart && !n.onPart
	n.mu.Unlock()
	if !unfinished || ownWork && f.idOf(n).stakeOf(thread) != noStake {
		return false, nil
	}
	if at.pending() {
		return true, nil
	}
	f.view.AwaitFinish(f.ctx, at.path)
	s, err := f.locate(n)
	if last := f.nodes.stateOf(n); err != nil && last.gone != nil {
		s, err = f.lastSighting(last.place)
	}
	if api.CodeOf(err).Transient() {
		return false, err
	}
	return err != nil || s.unfinished || !s.saved.mayShareContent(at.attrs()), nil
}

// savedSource returns where a version has the bytes that n shows, unless it has writes to save.
func (f *fileSystem) savedSource(n *node) (body place, size uint64, ok bool) {
	at := f.nodes.stateOf(n)
	return at.body, at.saved.size, at.unsaved == nil
}

// The rest of this file runs under the node's mu.

// writerOf returns n's Writer, which it has from the first change until the last handle is released.
func (f *fileSystem) writerOf(n *node) *client.Writer {
	if n.writer != nil {
		return n.writer
	}
	at := f.nodes.stateOf(n)
	o := client.WriterOptions{Spool: f.Spool, KeepRecent: true, Halfway: n.split.halfway}
	o.Save = func() error {
		f.modified(n)
		err := f.trySave(n)
		if err != nil && f.removed(n) {
			_ = n.writer.Orphan() // If that fails, err stands.
		}
		return err
	}
	n.writer = f.Client.NewWriter(f.ctx, at.body.path, at.body.seen, int64(at.saved.size), o)
	if at.gone == errUnlinked && n.scratch {
		n.writer.Detach()
	}
	return n.writer
}

// write returns the offset at which this mount shows the data.
func (f *fileSystem) write(n *node, data []byte, offset int64, appending bool) (int64, error) {
	w := f.writerOf(n)
	if appending {
		offset = w.Size()
	}
	err := f.permitSize(n, uint64(offset)+uint64(len(data)))
	if err != nil {
		return offset, err
	}
	defer f.modified(n) // A write that fails may be half done.
	if appending {
		return w.Append(data)
	}
	if err := f.startOver(n); err != nil {
		return offset, err
	}
	size := w.Size()
	_, err = w.WriteAt(data, offset)
	if w.Size() > size {
		n.extended.Store(true)
	}
	return offset, err
}

// startOver comes before a write at a fixed offset. If that is the first since O_TRUNC found the file empty or new,
// the file will hold what this mount writes and nothing else. So will the copy that is kept if its save fails.
func (f *fileSystem) startOver(n *node) error {
	w := f.writerOf(n)
	if !n.replaces || w.Dirty() {
		return nil
	}
	if late, err := w.Settle(); err != nil || late.Version != 0 {
		return err // It is not the first if a save in doubt has taken earlier appends.
	}
	return w.Truncate(0)
}

// truncateAtOpen commits, unless the file is empty already. If it fails, a file that had nothing to save is as it was.
func (f *fileSystem) truncateAtOpen(n *node, dropPrivileges bool) error {
	before := f.nodes.stateOf(n)
	if err := f.permitSize(n, 0); err != nil {
		return err
	}
	// An empty file that another is writing, or was when it died, is replaced like any other. Otherwise the two would mix.
	anothers := before.unfinished && before.writers == 0 && before.allowance.delete
	empty := before.attrs().size == 0 && !anothers
	if empty {
		f.writerOf(n)
		f.modified(n)
	} else if err := f.resize(n, 0); err != nil {
		return err
	}
	if dropPrivileges {
		f.dropPrivileges(n)
	}
	n.replaces = n.replaces || f.nodes.stateOf(n).allowance.delete
	if empty {
		return nil
	}
	f.nodes.countWriter(n, +1) // The handle is about to be made.
	err := f.trySave(n)
	f.nodes.countWriter(n, -1)
	if err == nil || f.removed(n) {
		return nil
	}
	if before.unsaved == nil {
		n.writer.Close()
		n.writer = nil
		n.replaces = false
		f.nodes.locked(func() { n.state.unsaved = nil })
	}
	if n.timer == nil {
		f.markOf(n).Forget()
	}
	return err
}

// permitSize refuses a change that reaches up to end, if it is known that the change could not be saved.
func (f *fileSystem) permitSize(n *node, end uint64) error {
	at := f.nodes.stateOf(n)
	switch {
	case at.saved.linked && at.writers == 0:
		return syscall.EPERM
	case at.gone == errLost || at.gone == errDropped:
		return at.gone
	case f.Client.Fenced():
		return client.ErrLockLost
	case end > api.MaxFile:
		return syscall.EFBIG
	case end > at.attrs().size:
		return f.permit(n, intent{size: end})
	}
	return nil
}

func (f *fileSystem) resize(n *node, size uint64) error {
	if err := f.permitSize(n, size); err != nil {
		return err
	}
	discard := size == 0 && f.nodes.stateOf(n).saved.size > 0 && !n.ours
	if err := f.permit(n, intent{discard: discard}); err != nil {
		return err
	}
	if err := f.writerOf(n).Truncate(int64(size)); err != nil {
		return err
	}
	if size == 0 {
		n.ofPart, n.onPart = false, false
	}
	f.modified(n)
	return nil
}

func (f *fileSystem) modified(n *node) {
	n.failed = false
	n.inTrash = false
	n.discarded = false
	n.wanted = true
	n.awaitRelease = 0
	n.uses++
	n.abandonClones()
	f.nodes.edit(n, func(e *edits) {
		e.size = uint64(n.writer.Size())
		e.mtime = time.Now().UnixNano()
	})
}

// dropPrivileges takes the set-id bits off a program that has just been written to.
func (f *fileSystem) dropPrivileges(n *node) {
	f.nodes.edit(n, func(e *edits) { e.unprivileged = true })
}
