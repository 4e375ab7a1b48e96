//go:build linux

package mount

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/sdk/write"
)

const (
	// A request holds 256 pages, so Linux sends any write of up to wholeWrite bytes in one.
	maxRequest = 1 << 20
	wholeWrite = maxRequest - blockSize
	// A shorter range is not worth a commit and an extent of its own, so the kernel is left to copy it.
	leastShared = maxRequest
	// maxShared keeps the length of one copy within what its answer can say.
	maxShared = 1 << 31
)

// Write goes to the spool. The kernel's offset for an append is only where it thinks that the file ends.
func (f *fileCalls) Write(signal <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	h := f.table.handle(in.Fh)
	c := f.changing(signal, in.Caller)
	offset := int64(in.Offset)
	earlier := h.failedWrite.Load()
	var err error
	switch {
	case in.WriteFlags&fuse.WRITE_CACHE != 0:
		err = f.writeBack(c, h, data, offset)
		f.dropPages(h, offset, len(data), true)
	case h.direct:
		offset, err = f.write(c, h, in, data)
		f.dropPages(h, offset, len(data), false)
	default:
		err = f.writeCached(c, h, in, data)
	}
	status := c.end(err)
	if in.WriteFlags&fuse.WRITE_CACHE == 0 {
		h.noteOutcome(in, status, earlier)
	}
	if err != nil {
		return 0, status
	}
	return uint32(len(data)), status
}

// write returns the offset at which this mount shows the data.
func (f *fileCalls) write(ctx context.Context, h *handle, in *fuse.WriteIn, data []byte) (offset int64, err error) {
	offset = int64(in.Offset)
	// Linux sends an fsync only after a write through its cache. O_SYNC includes O_DSYNC.
	synchronous := h.direct && in.Flags&syscall.O_DSYNC != 0
	if synchronous {
		if err := f.files.awaitFinishes(ctx); err != nil {
			return offset, err
		}
	}
	file, err := f.table.lockFileAt(h.node, func(file *openFile) error {
		if err := file.mu.LockWithin(ctx); err != nil {
			return err
		}
		return f.files.awaitRest(ctx, file, h.node)
	})
	if err != nil {
		return offset, err
	}
	defer file.mu.Unlock()
	appending := f.appends(in)
	if appending {
		offset = file.bytes.Size()
	}
	if err := h.unheard[in.LockOwner]; err != nil && appending {
		delete(h.unheard, in.LockOwner)
		return offset, err
	}
	if err := f.permitSize(ctx, h.node, file, uint64(offset)+uint64(len(data))); err != nil {
		return offset, err
	}
	if !appending {
		if err := f.permitChange(ctx, h, uint64(offset), uint64(len(data))); err != nil {
			return offset, err
		}
		f.noteWrite(h)
	}
	file.written = true
	if appending {
		offset, err = file.bytes.Append(ctx, data)
	} else {
		err = file.bytes.WriteAt(ctx, data, offset)
	}
	f.files.modified(file, in.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0)
	if err == nil && !h.direct {
		f.noteCachedWrite(h, in, offset, appending)
	}
	if err == nil {
		f.noteBypass(h, offset, len(data))
	}
	if err != nil || !synchronous {
		return offset, err
	}
	err = f.files.step(ctx, file, onSync)
	if appending {
		h.noteAppend(in, err)
	} else if err == nil {
		err = f.checkSync(ctx, h)
	}
	return offset, err
}

// noteAppend follows a synchronous append. If the save of a write's second request fails, Linux reports a short write.
// The program then sends the rest again, which the spool has already, so that must fail instead.
func (h *handle) noteAppend(in *fuse.WriteIn, err error) {
	if h.mayContinue && err != nil {
		if h.unheard == nil {
			h.unheard = map[uint64]error{}
		}
		h.unheard[in.LockOwner] = err
	}
	h.mayContinue = err == nil && in.Size > wholeWrite
}

// dropPages empties the page caches that a write has bypassed. The kernel does so for the writer's own node,
// but a reader may have fetched a page again while the write was on its way.
func (f *fileCalls) dropPages(h *handle, offset int64, length int, mapped bool) {
	var nodes []*node
	f.table.locked(func() {
		for n := range h.file.nodes {
			if n != h.node || (n.paged && !mapped && !h.writing.isIntact()) {
				nodes = append(nodes, n)
			}
			if n != h.node && !mapped { // The kernel's size of it may now be too small: see publish.
				n.grown = true
				n.shifted = true
			}
		}
	})
	for _, n := range nodes {
		if mapped { // Two nodes' pages that are being written back must not wait for each other.
			go f.kernel().InodeNotify(n.number, offset, int64(length))
		} else {
			f.dropBypassed(h, n, offset, length)
		}
	}
	if !mapped && h.direct { // A write through the cache has a page locked, for which another node's might wait.
		f.publishBeside(h.node)
	}
}

// publishBeside follows a change through n, and tells the kernel the size of the other open nodes that show it.
// Linux ends a sendfile or a copy_file_range at the size that it has, and sends no request first.
func (f *fileCalls) publishBeside(n *node) {
	var others []*node
	f.table.locked(func() {
		for _, other := range f.table.open[n.id] {
			if other != n && other.file != nil && other.file == n.file {
				others = append(others, other)
			}
		}
	})
	for _, other := range others {
		f.publish(other)
	}
}

// permitSize refuses a change that reaches up to end, if it is known that the change could not be saved.
// Like resize, it runs under the file's mu.
func (f *fileCalls) permitSize(ctx context.Context, n *node, file *openFile, end uint64) error {
	switch {
	case file.state == setAside:
		return errSetAside
	case f.conn.Fenced():
		return client.ErrLockLost
	case end > api.MaxFile:
		return syscall.EFBIG
	case end > uint64(file.bytes.Size()):
		return f.names.permit(ctx, n, intent{size: end})
	}
	return nil
}

func (f *fileCalls) resize(ctx context.Context, n *node, file *openFile, size uint64, dropSetID bool) error {
	if err := f.permitSize(ctx, n, file, size); err != nil {
		return err
	}
	discard := size == 0 && f.table.stateOf(n).at.GetSize() > 0
	if err := f.names.permit(ctx, n, intent{discard: discard}); err != nil {
		return err
	}
	if err := file.bytes.Truncate(ctx, int64(size)); err != nil {
		return err
	}
	file.ofPart = file.ofPart && size > 0
	file.toBePart = file.toBePart && size > 0
	file.lostStart = file.lostStart && size > 0
	f.files.modified(file, dropSetID)
	f.table.locked(func() {
		for other := range file.nodes {
			if other != n {
				other.shrunk = true
				f.files.shift(other)
			}
		}
	})
	return nil
}

// unresized is what resize changes of a file, beside its bytes.
type unresized struct {
	state                       fileState
	ofPart, toBePart, lostStart bool
	roles                       map[*handle]role
}

func (f *fileCalls) beforeResize(file *openFile) (before unresized) {
	f.table.locked(func() { before = unresized{file.state, file.ofPart, file.toBePart, file.lostStart, file.roles()} })
	return before
}

// afterResize returns what a program is told of the save of its truncation. One that is refused must never happen, so
// it is taken back. If it has cut into other unsaved changes it cannot be, and the program is told that it may yet.
func (f *fileCalls) afterResize(file *openFile, before unresized, err error) error {
	err = noRoom(err)                                                      // That is a refusal too.
	if err == nil || unanswered(err) || errors.Is(err, client.ErrFenced) { // A lost lock sets the file aside.
		return mayYetHappen(err)
	}
	if before.state != clean || !file.bytes.Revert() {
		return fmt.Errorf("%w, and the truncation goes with the next save: %v", syscall.ETIMEDOUT, err)
	}
	file.state, file.ofPart, file.toBePart, file.lostStart = before.state, before.ofPart, before.toBePart, before.lostStart
	f.table.locked(func() {
		file.unsaved = nil
		for h, r := range before.roles {
			h.role = r
		}
		for n := range file.nodes {
			f.files.shift(n)
		}
	})
	return err
}

// CopyFileRange shares the source's chunks. On EOPNOTSUPP the kernel reads and writes instead.
func (f *fileCalls) CopyFileRange(signal <-chan struct{}, in *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	to := f.table.handle(in.FhOut)
	c := f.changing(signal, in.Caller)
	length, err := f.copyRange(c, f.table.handle(in.FhIn), to, in)
	if err != nil {
		return 0, c.end(err)
	}
	f.dropPages(to, int64(in.OffOut), int(length), false)
	return uint32(length), c.end(nil)
}

func (f *fileCalls) copyRange(ctx context.Context, from, to *handle, in *fuse.CopyFileRangeIn) (uint64, error) {
	part, err := f.showsPart(ctx, from, f.table.stateOf(to.node).file, in.Pid)
	if err != nil {
		return 0, err
	}
	if err := f.files.awaitFinishes(ctx); err != nil {
		return 0, err
	}
	source, err := f.storedSource(ctx, from.node)
	if err != nil {
		return 0, err
	}
	length := min(in.Len, source.GetSize()-min(in.OffIn, source.GetSize()), maxShared)
	shares, err := f.mayShare(ctx, source, in.OffIn, length)
	if err != nil {
		return 0, err
	}
	file, err := f.table.lockToWrite(ctx, to)
	if err != nil {
		return 0, err
	}
	defer file.mu.Unlock()
	if !shares || file.nameless() {
		length = 0 // The kernel will write those bytes.
	}
	if err := f.permitChange(ctx, to, in.OffOut, length); err != nil {
		return 0, err
	}
	if part && !file.ofPart && file.state != scratch {
		if err := f.files.save(ctx, file, write.SaveOptions{Partial: true}); err != nil {
			return 0, err
		}
	}
	if length == 0 {
		return 0, syscall.EOPNOTSUPP
	}
	if err := f.permitSize(ctx, to.node, file, in.OffOut+length); err != nil {
		return 0, err
	}
	file.written = true
	f.noteWrite(to)
	shared := &api.FileRange{Path: source.path, At: conn.At(source.version), Offset: in.OffIn, Length: length}
	err = file.bytes.CopyRange(ctx, int64(in.OffOut), shared)
	f.files.modified(file, dropsSetID(in.Caller))
	if err == nil {
		f.noteBypass(to, int64(in.OffOut), int(length))
	}
	f.files.noteFailure(file, err)
	return length, err
}

// dropsSetID is for a change whose request does not say whether its caller may keep the set-id bits.
// Linux leaves those to the mount (HANDLE_KILLPRIV_V2), and does not tell it of capabilities.
func dropsSetID(caller fuse.Caller) bool { return caller.Uid != 0 }

// mayShare reports false if a range is short, or if its file only refers to some of it, as an imported one does.
func (f *fileCalls) mayShare(ctx context.Context, source sight, offset, length uint64) (bool, error) {
	if length < leastShared {
		return false, nil
	}
	content := &api.Content{Path: source.path, Version: source.version, Entry: source.Entry}
	stored := f.reader.FileOf(source.request(), content)
	defer stored.Close()
	refers, err := stored.Refers(ctx, int64(offset), int64(length))
	return !refers, err
}

// storedSource returns where a version has the bytes that n shows. That is empty if n has writes to save.
func (f *fileCalls) storedSource(ctx context.Context, n *node) (sight, error) {
	body := f.useBody(n)
	if body == nil {
		return sight{}, nil
	}
	defer body.reads.Done()
	stored, err := f.openBody(ctx, n, body)
	if err != nil {
		return sight{}, err
	}
	return sightOfFile(stored), nil
}

// showsPart reports whether a copy from a handle is of less than a whole file.
// A thread that is writing the file knows best what it copies, unless a dead writer has left that.
func (f *fileCalls) showsPart(ctx context.Context, from *handle, to *openFile, thread uint32) (bool, error) {
	n := from.node
	if err := f.files.awaitCloses(ctx, n.id); err != nil {
		return false, err
	}
	file, err := f.files.lockFile(ctx, n)
	if err != nil {
		return false, err
	}
	var at sight
	ownWork := false
	f.table.locked(func() {
		at = n.at
		ownWork = n.has(func(h *handle) bool { return h.file != nil && (h == from || h.belongsTo(thread)) })
	})
	if file != nil {
		defer file.mu.Unlock()
		switch {
		case file == to:
			return false, nil
		case ownWork:
			return file.ofPart || at.GetDeadWriters() > 0, nil
		}
		return at.GetUnfinished() || file.unsaved != nil, nil
	}
	if !at.GetUnfinished() {
		return false, nil
	}
	now, err := f.askWriters(ctx, n)
	return now.Entry == nil || now.GetUnfinished() || now.compareBytes(at) != 0, err
}

// askWriters looks at a file once its writers have said whether they have closed it. The sight is empty if it is gone.
func (f *fileCalls) askWriters(ctx context.Context, n *node) (sight, error) {
	answer, err := f.askServer(ctx, &api.Stat{Base: f.refOf(n), Paths: []string{"/"}})
	if errors.Is(err, api.Code_STALE) {
		return sight{}, nil
	}
	if err != nil {
		return sight{}, err
	}
	return sightOf(answer), nil
}
