//go:build linux

package mount

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/sdk/read"
)

// Read gives a file's bytes, with this mount's unsaved writes.
func (f *fileCalls) Read(signal <-chan struct{}, in *fuse.ReadIn, buf []byte) (fuse.ReadResult, fuse.Status) {
	n := f.table.node(in.NodeId)
	forCache := in.ReadFlags&fuse.READ_LOCKOWNER == 0
	if forCache {
		signal = nil // A failure would be SIGBUS to a program that has the file mapped.
	}
	c := f.persisting(signal, in.Pid, syscall.EINTR)
	atEnd, refused := false, false
	f.table.locked(func() {
		n.paged = n.paged || forCache
		if forCache && n.file != nil {
			n.fetched.addReader(in.Pid)
		}
		f.table.handles[in.Fh].noteRead()
		atEnd = in.Offset >= n.shown().size
		refused = forCache && atEnd && n.refusesOvershoot(in)
	})
	if refused {
		c.end(nil)
		return nil, fuse.EIO
	}
	if atEnd && !forCache {
		f.followAppends(c, n)
	}
	count, err := f.read(c, n, buf[:in.Size], int64(in.Offset), forCache)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, c.end(err) // With a result beside it, the library would drop the error.
	}
	return fuse.ReadResultData(buf[:count]), c.end(nil)
}

// refusesOvershoot reports whether the kernel is reading ahead beyond the end of a file that has shrunk.
//
// No notification makes a file shorter. Before a splice the kernel learns the size from a read that comes back short,
// unless the answer to a read further on comes first. It then fills the gap with zeros. An error in reading ahead
// reaches nobody. If a program does want those pages, the kernel asks again, and is answered.
func (n *node) refusesOvershoot(in *fuse.ReadIn) bool {
	const maxRanges = 256
	covers := func(r [2]uint64) bool { return r[0] <= in.Offset && in.Offset < r[1] }
	if !n.shifted || slices.ContainsFunc(n.overshoots, covers) {
		return false
	}
	if len(n.overshoots) == maxRanges {
		n.overshoots = nil
	}
	n.overshoots = append(n.overshoots, [2]uint64{in.Offset, in.Offset + uint64(in.Size)})
	return true
}

// read takes a file's mu only if it has something to save, so other reads run in parallel.
func (f *fileCalls) read(ctx context.Context, n *node, data []byte, offset int64, forCache bool) (int, error) {
	begin := func() {
		if forCache {
			f.notePages(n, offset, len(data))
		}
	}
	for {
		begin()
		if body := f.useBody(n); body != nil {
			defer body.reads.Done()
			stored, err := f.openBody(ctx, n, body)
			if err != nil {
				return 0, err
			}
			return stored.ReadAt(ctx, data, offset)
		}
		file, err := f.files.lockFile(ctx, n)
		if err != nil {
			return 0, err
		}
		if file != nil {
			defer file.mu.Unlock()
			begin() // Writes may have come while it waited.
			return file.bytes.ReadAt(ctx, data, offset)
		}
	}
}

// prepareToRead has the open fail for want of the right to read. It makes no request if the kernel has had pages.
func (f *fileCalls) prepareToRead(ctx context.Context, n *node) error {
	if f.table.stateOf(n).paged {
		return nil
	}
	body := f.useBody(n)
	if body == nil {
		return nil
	}
	defer body.reads.Done()
	_, err := f.openBody(ctx, n, body)
	return err
}

// storedBody is the bytes of a file in one version, which it keeps from expiring.
type storedBody struct {
	at    sight
	unpin func()
	reads sync.WaitGroup

	mu   conn.LongMutex
	file atomic.Pointer[read.File] // The first read opens it.
}

// holdBody sees to it that n's readers can go on reading. Like dropBody, it runs under the table's mutex.
func (f *openFiles) holdBody(n *node) {
	if n.body == nil && n.has(func(h *handle) bool { return mayRead(h.flags) }) {
		n.body = f.newBody(n.at)
	}
}

func (f *openFiles) newBody(s sight) *storedBody {
	body := &storedBody{at: s, unpin: func() {}}
	if f.at == nil && s.GetSize() > 0 {
		body.unpin = sync.OnceFunc(f.conn.PinLater(s.version))
	}
	return body
}

func (f *openFiles) dropBody(n *node) {
	if n.body != nil {
		n.unchecked = n.hasUncheckedPages()
		go n.body.close()
		n.body = nil
	}
}

func (n *node) hasUncheckedPages() bool {
	if n.unchecked || n.body == nil {
		return n.unchecked
	}
	file := n.body.file.Load()
	return file != nil && file.Unchecked()
}

func (b *storedBody) close() {
	b.reads.Wait()
	b.unpin()
	if file := b.file.Load(); file != nil {
		file.Close()
	}
}

// useBody begins a read of n's stored bytes. It returns nil if n has unsaved writes.
func (f *fileCalls) useBody(n *node) *storedBody {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	if n.file != nil && n.file.unsaved != nil {
		return nil
	}
	if n.body == nil { // It is the mount itself that reads.
		n.body = f.files.newBody(n.at)
		defer f.files.dropBody(n)
	}
	n.body.reads.Add(1)
	return n.body
}

func (f *fileCalls) openBody(ctx context.Context, n *node, b *storedBody) (*read.File, error) {
	if err := b.mu.LockWithin(ctx); err != nil {
		return nil, err
	}
	defer b.mu.Unlock()
	if file := b.file.Load(); file != nil {
		return file, nil
	}
	if data, ok := f.names.recent.find(b.at); ok {
		return f.fillBody(b, data), nil
	}
	file, err := f.reader.Open(ctx, b.at.request())
	if errors.Is(err, api.Code_EXPIRED) { // The sight was old, or an outage has outlasted its pin.
		file, err = f.openUnchanged(ctx, n, b.at, err)
	}
	if err != nil {
		return nil, err
	}
	if file.Size() > api.MaxInline {
		file.Prefetch(f.table.directoriesAbove(n))
	}
	b.opened(file)
	// A save's answer tells of the file just after it. Another client's save may have followed in the same version.
	if s := sightOfFile(file); s.compareBytes(b.at) != 0 {
		return file, f.files.advance(ctx, n, s)
	}
	return file, nil
}

// directoriesAbove returns the last that was seen of the directories in which n was found, innermost first.
func (t *table) directoriesAbove(n *node) []*api.Entry {
	const most = 16 // After moves by others, the parents may lead round in a circle.
	t.mu.Lock()
	defer t.mu.Unlock()
	var above []*api.Entry
	for dir := t.nodes[n.parent]; dir != nil && len(above) < most; dir = t.nodes[dir.parent] {
		above = append(above, dir.at.Entry)
	}
	return above
}

// openUnchanged opens n's file in the newest version, if that still has the bytes of a sight which has expired.
func (f *fileCalls) openUnchanged(ctx context.Context, n *node, old sight, expiry error) (*read.File, error) {
	now, err := f.names.look(ctx, n)
	if unanswered(err) {
		return nil, err
	}
	if err != nil || now.compareBytes(old) != 0 {
		return nil, expiry
	}
	return f.reader.Open(ctx, now.request())
}

// fillBody opens a small file whose bytes are at hand.
func (f *fileCalls) fillBody(b *storedBody, data []byte) *read.File {
	content := &api.Content{Path: b.at.path, Version: b.at.version, Entry: b.at.Entry, Data: data}
	file := f.reader.FileOf(b.at.request(), content)
	b.opened(file)
	return file
}

func (b *storedBody) opened(file *read.File) {
	b.file.Store(file)
	b.unpin() // The File has come to share the pin, if it needs that.
}

func (s sight) request() *api.Read {
	return &api.Read{Base: s.ref(), Path: "/", At: conn.At(s.version), AsIs: true}
}

func sightOfFile(file *read.File) sight { return sight{file.Entry(), file.Path(), file.Version()} }

// recentBodies has the small files that the latest lookups have brought, so that an open need not ask for them.
type recentBodies struct {
	mu    sync.Mutex
	slots [256]recentBody // Each has up to api.MaxInline bytes.
}

type recentBody struct {
	at   sight
	data []byte
}

func (r *recentBodies) slot(s sight) *recentBody {
	return &r.slots[s.id().inode()%uint64(len(r.slots))]
}

func (r *recentBodies) add(s sight, body *api.Content) {
	if body == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	*r.slot(s) = recentBody{s, body.Data}
}

func (r *recentBodies) find(s sight) ([]byte, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	slot := r.slot(s)
	return slot.data, slot.at.id() == s.id() && slot.at.compareBytes(s) == 0
}
