//go:build linux

package mount

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/sdk/write"
)

// maxRaces bounds how often a request starts again because others have changed the name meanwhile.
const maxRaces = 64

// handle is one open of a file. Any number of descriptors and mappings, in any processes, may share it.
type handle struct {
	number uint64
	node   *node
	// file is nil unless the handle may write. Changing it takes the table's mutex, and the mu of both: see unite.go.
	file   *openFile
	flags  uint32
	opener fuse.Caller
	direct bool // Its reads and writes bypass the page cache.
	// needsCache means that it could not be mapped if they did: see cached.go.
	needsCache bool
	// dropsPages has the kernel drop the node's pages at this open.
	dropsPages bool
	// mayWalkAgain means that Linux would answer ESTALE from this open by looking the file up once more.
	mayWalkAgain bool

	failedWrite atomic.Pointer[failedWrite]

	// These are under the table's mutex.
	locker         bool // A lock has been asked for that covers it.
	closedByOpener bool
	heir           *api.Ref // See atLocksOf.
	heirless       bool
	role           role
	writing        *cachedWrite // It is set during a write through the page cache.

	// These are under the file's mu. See noteAppend.
	changed     bool // See noteChange.
	mayContinue bool
	unheard     map[uint64]error // These are by process.
}

// belongsTo reports whether a thread opened h, and has closed no descriptor of it. Thread 0 is any outside the
// mount's PID namespace.
func (h *handle) belongsTo(thread uint32) bool {
	return thread != 0 && h.opener.Pid == thread && !h.closedByOpener
}

func mayRead(flags uint32) bool  { return flags&syscall.O_ACCMODE != syscall.O_WRONLY }
func mayWrite(flags uint32) bool { return flags&syscall.O_ACCMODE != syscall.O_RDONLY }

// Create commits the new file, with its writer's name.
func (f *fileCalls) Create(signal <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	dir := f.table.node(in.NodeId)
	if f.promiseCreate(dir, name, in, out) {
		return fuse.OK
	}
	c := f.changing(signal, in.Caller)
	for range maxRaces {
		h, err := f.create(c, dir, name, in, nil)
		if errors.Is(err, api.Code_EXISTS) && in.Flags&syscall.O_EXCL == 0 {
			h, err = f.openRival(c, dir, name, in)
			if errors.Is(err, api.Code_NOT_FOUND) {
				continue
			}
		}
		if err != nil {
			return c.end(err)
		}
		f.describeHandle(h, &out.OpenOut)
		return c.endWithEntry(h.node, nil, &out.EntryOut)
	}
	return c.end(syscall.EBUSY)
}

// create gives the node and the handle the numbers of p, unless that is nil.
func (f *fileCalls) create(
	ctx context.Context, dir *node, name string, in *fuse.CreateIn, p *promise,
) (*handle, error) {
	a := newAttrs(in.Owner, syscall.S_IFREG|in.Mode&permissions)
	h := f.newHandle(in.Flags, in.Caller)
	if !mayWrite(in.Flags) {
		n, err := f.names.make(ctx, dir, name, a)
		if err != nil {
			return nil, err
		}
		f.table.locked(func() { f.addHandle(h, n) })
		return h, nil
	}
	if err := f.files.roomToWrite(); err != nil {
		return nil, err
	}
	file := newOpenFile(in.Flags)
	s, err := f.names.change(ctx, dir, func(ctx context.Context) (sight, error) {
		o := write.CreateOptions{Exclusive: true, Metadata: a.metadata()}
		bytes, saved, err := f.files.writes.Create(ctx, f.refOf(dir), name, o, f.files.writeOptions(file))
		file.bytes = bytes
		return sight{saved.Entry, saved.Path, saved.Version}, err
	})
	if err != nil {
		return nil, err
	}
	h.file = file
	h.role.Sized = in.Flags&syscall.O_TRUNC != 0
	h.role.Emptied = h.role.Sized
	f.table.locked(func() {
		n := f.adoptCreated(dir, name, s, p)
		if p != nil {
			h.number = p.handle
		}
		f.files.register(n, file)
		f.addHandle(h, n)
	})
	return h, nil
}

// openRival opens what another client has made since the kernel found the name free.
//
// The kernel checks no permissions on a file that it believes to be new, and the mount can neither follow a symlink
// nor see the caller's other groups. In those cases ESTALE has the kernel walk the path again.
func (f *fileCalls) openRival(ctx context.Context, dir *node, name string, in *fuse.CreateIn) (*handle, error) {
	n, err := f.names.lookup(ctx, dir, name, in.Pid)
	if err != nil {
		return nil, err
	}
	h := f.newHandle(in.Flags, in.Caller)
	switch {
	case n.kind == syscall.S_IFDIR:
		err = syscall.EISDIR
	case n.kind != syscall.S_IFREG || (f.AllowOther && !f.table.stateOf(n).attrs.admits(h)):
		f.table.noteRetry(in.Pid)
		err = syscall.ESTALE
	default:
		err = f.open(ctx, n, h, sight{}, dropsSetID(in.Caller))
	}
	if err != nil {
		f.names.Forget(n.number, 1)
		return nil, err
	}
	return h, nil
}

// Open fixes the bytes that will be read, which are the newest: see fresh.go. Only O_TRUNC commits.
func (f *fileCalls) Open(signal <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	var c call
	if in.Flags&syscall.O_TRUNC != 0 {
		c = f.changing(signal, in.Caller)
	} else {
		c = f.looking(signal, in.Pid)
	}
	if err := f.names.refusePart(c, f.table.node(in.NodeId), in); err != nil {
		return c.end(err)
	}
	h := f.newHandle(in.Flags, in.Caller)
	if err := f.openFresh(c, f.table.node(in.NodeId), h, in.Mode&fuse.OPEN_KILL_SUIDGID != 0); err != nil {
		return c.end(err)
	}
	f.names.noteOpened(in.Caller, h.node)
	f.describeHandle(h, out)
	return c.end(nil)
}

// open gives n a handle. If that joins the mount's writers of the file, they first catch up with a sight of it.
func (f *fileCalls) open(ctx context.Context, n *node, h *handle, s sight, dropSetID bool) error {
	truncating := h.flags&syscall.O_TRUNC != 0
	if mayWrite(h.flags) || truncating {
		if err := f.addWriter(ctx, n, h); err != nil {
			return err
		}
	} else {
		f.table.locked(func() { f.addHandle(h, n) })
	}
	var err error
	if s.Entry != nil && s.compareBytes(f.table.stateOf(n).at) > 0 {
		err = f.files.catchUp(ctx, s)
	}
	switch {
	case err != nil:
	case truncating:
		err = f.rewrite(ctx, h, dropSetID)
	case mayRead(h.flags):
		err = f.prepareToRead(ctx, n)
	}
	if err != nil {
		f.files.released(n.number, h.number)
		return err
	}
	f.publish(n)
	return nil
}

// addWriter has h join the mount's other writers of n's file, if there are any.
func (f *fileCalls) addWriter(ctx context.Context, n *node, h *handle) error {
	if err := f.files.roomToWrite(); err != nil {
		return err
	}
	if err := f.names.permit(ctx, n, intent{}); err != nil {
		return err
	}
	if f.names.protectedFrom(n, h.opener) {
		return syscall.EACCES
	}
	if err := f.permitClone(ctx, n); err != nil {
		return err
	}
	if f.table.stateOf(n).file == nil {
		f.files.seeFinished(ctx, n)
		if err := f.files.leadAppenders(ctx, n); err != nil {
			return err
		}
	}
	for {
		if joined, err := f.joinWriters(n, h); joined || err != nil {
			return err
		}
		if err := f.files.awaitCloses(ctx, n.id); err != nil {
			return err
		}
		f.files.seeFinished(ctx, n)
	}
}

// joinWriters reports false if the file's last writer has gone, and its finish must be waited for.
func (f *fileCalls) joinWriters(n *node, h *handle) (bool, error) {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	// Another node has been opened for writing since n was looked up, and both may come to be mapped.
	if h.mayWalkAgain && mayRead(h.flags) && len(n.handles) == 0 && f.table.writtenNode(n.name, n.at, n.attrs) != nil {
		f.table.setFind(h.opener.Pid, lastFind{sight: n.at, refused: true})
		return false, errSecondInode
	}
	f.noteOpener(n, h)
	file := f.files.fileFor(n)
	if file != nil && file.closing != nil {
		return false, nil
	}
	if file == nil {
		file = newOpenFile(h.flags)
		file.bytes = f.files.writes.Open(targetOf(n.at), f.files.writeOptions(file))
		f.files.register(n, file)
		for _, other := range f.table.open[n.id] {
			if other.file == nil && other.at.compareBytes(n.at) == 0 && !other.isRunning() {
				f.files.attach(other, file)
			}
		}
	}
	h.file = file
	f.files.attach(n, file)
	f.addHandle(h, n)
	return true, nil
}

// addHandle runs under the table's mutex.
//
// Every writer bypasses the page cache, where Linux would cut an append at each page and keep it at the wrong offset.
// So does a reader of a file that is being written, since the kernel's idea of its size cannot be trusted.
// Older kernels are the exception: see cached.go.
func (f *fileCalls) addHandle(h *handle, n *node) {
	t := f.table
	f.noteOpener(n, h)
	f.files.join(n)
	if h.number == 0 {
		t.last++
		h.number = t.last
	}
	h.node = n
	h.direct = !h.needsCache && (n.file != nil || n.shifted || (n.at.GetUnfinished() && f.at == nil))
	f.keepHandle(h)
}

// keepHandle puts a handle in the table.
func (f *fileCalls) keepHandle(h *handle) {
	t, n := f.table, h.node
	if h.file != nil {
		h.file.writers++
	}
	t.handles[h.number] = h
	if len(n.handles) == 0 {
		n.handles = map[*handle]bool{}
		t.open[n.id] = append(t.open[n.id], n)
	}
	n.handles[h] = true
	h.dropsPages = n.unchecked
	n.unchecked = false
	f.files.holdBody(n)
}

func (f *fileCalls) describeHandle(h *handle, out *fuse.OpenOut) {
	out.Fh = h.number
	out.OpenFlags = fuse.FOPEN_KEEP_CACHE
	if h.dropsPages {
		out.OpenFlags = 0
	}
	if h.direct {
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	}
	if f.at != nil { // Otherwise even a reader's close matters: it releases the process's fcntl locks.
		out.OpenFlags |= fuse.FOPEN_NOFLUSH
	}
}

// rewrite is O_TRUNC. The file is born again, so what other clients are writing to it does not mix with what follows.
func (f *fileCalls) rewrite(ctx context.Context, h *handle, dropSetID bool) error {
	if err := f.files.awaitFinishes(ctx); err != nil {
		return err
	}
	ctx = conn.WaitingForRoom(ctx, roomWait)
	file, err := f.table.lockFileAt(h.node, func(file *openFile) error { return f.files.lock(ctx, file) })
	if err != nil {
		return noRoom(err)
	}
	defer file.mu.Unlock()
	return noRoom(f.empty(ctx, h, dropSetID))
}

// empty is rewrite under the file's mu.
func (f *fileCalls) empty(ctx context.Context, h *handle, dropSetID bool) error {
	file := h.file
	before := f.beforeResize(file)
	if err := f.resize(ctx, h.node, file, 0, dropSetID); err != nil {
		return err
	}
	f.noteResize(h, 0)
	if file.nameless() && !file.displaced {
		return nil
	}
	err := f.files.save(ctx, file, write.SaveOptions{Rewrite: true})
	alone := false
	f.table.locked(func() { alone = file.writers == 1 })
	if err != nil && before.state == clean && alone {
		f.files.withdraw(file) // The call has failed, so its truncation is never to be sent again.
		return err
	}
	f.files.noteFailure(file, err)
	return f.afterResize(file, before, err)
}
