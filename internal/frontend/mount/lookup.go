//go:build linux

package mount

import (
	"bytes"
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/planted"
	"github.com/coppicefs/coppice/internal/frontend/fusedev"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/sdk/lease"
)

// pinnedCache is how long the kernel may remember anything of a version, which cannot change.
const pinnedCache = time.Hour

// Lookup is linearizable.
func (f *fileNames) Lookup(signal <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if len(name) > api.MaxName {
		return fuse.Status(syscall.ENAMETOOLONG)
	}
	c := f.looking(signal, in.Pid)
	dir := f.table.node(in.NodeId)
	n, err := f.lookup(c, dir, name, in.Pid)
	if f.at != nil && errors.Is(err, api.Code_NOT_FOUND) {
		out.SetEntryTimeout(pinnedCache) // With no node, the kernel remembers that the name is missing.
		return c.end(nil)
	}
	if err != nil {
		return f.spareSubmounts(dir, name, err, c.end(err))
	}
	return c.endWithEntry(n, nil, out)
}

// LookupAtOnce is Lookup for a name that the lease covers, unless this mount is writing that file.
func (f *fileNames) LookupAtOnce(in *fuse.InHeader, name string, out *fuse.EntryOut) (fusedev.Answer, bool) {
	if f.at != nil {
		return fusedev.Answer{}, f.missAtOnce(in.NodeId, name, out)
	}
	var aliased *node
	f.table.locked(func() { aliased = f.table.takeAlias(name) })
	if aliased != nil {
		f.describeEntry(aliased, out)
		return fusedev.Answer{}, true
	}
	answer, n, ok := f.lookupInMemory(in, name, out)
	if !ok {
		return fusedev.Answer{}, false
	}
	var result fusedev.Answer
	switch {
	case f.kernelNames == nil:
	case f.kernelNames.IsWalker(in.Pid):
		result.Deadline = f.letKernelKeep(in.NodeId, name, answer, n, out)
	default:
		f.kernelNames.Note(answer.Found.GetPath())
	}
	if n == nil && result.Deadline.IsZero() {
		result.Status = fuse.ENOENT
	}
	if planted.On(planted.KernelNames) {
		out.SetEntryTimeout(time.Second)
	}
	if f.BeforeLeasedAnswer != nil {
		f.BeforeLeasedAnswer(!result.Deadline.IsZero())
	}
	return result, true
}

// lookupInMemory describes a node and counts it as given to the kernel. The node is nil if the name is absent.
func (f *fileNames) lookupInMemory(in *fuse.InHeader, name string, out *fuse.EntryOut) (lease.Answer, *node, bool) {
	t := f.table
	t.mu.Lock()
	defer t.mu.Unlock()
	dir := t.nodes[in.NodeId]
	if dir == nil || dir.gone != nil {
		return lease.Answer{}, nil, false
	}
	answer, held := f.leases.Held(string(dir.id), name)
	s := sightOf(answer)
	if !held || (s.GetKind() == api.Kind_FILE && len(t.files[s.id()]) > 0) {
		return answer, nil, false
	}
	n := t.child(dir, name)
	switch {
	case s.Entry == nil:
		dir.allowance.old = true
		t.unname(n)
		return answer, nil, true
	case n != nil && n.knowsDirectory(s): // Nearly every lookup is like this.
		n.foundAt(s)
		t.countLookup(n)
	case n != nil && n.isReplacedBy(s, attrsOf(s.Entry, f.owner)): // See keepMountPoint.
		return answer, nil, false
	default:
		n = f.adoptFor(in.Pid, dir, name, s, attrsOf(s.Entry, f.owner))
		n.answered(answer, time.Now())
		t.noteFind(in.Pid, s)
		f.recent.add(s, answer.Found.GetBody())
	}
	out.NodeId = n.number
	out.SetAttrTimeout(f.fill(n, &out.Attr))
	return answer, n, true
}

// knowsDirectory reports whether n is the directory of s, with attributes that are no older.
func (n *node) knowsDirectory(s sight) bool {
	if n.kind != syscall.S_IFDIR || string(n.id) != string(s.GetId()) {
		return false
	}
	// A token that only passes through a directory is told of its mode and owners, but not of its changes.
	same := func(attr string) bool { return bytes.Equal(s.GetAttrs()[attr], n.at.GetAttrs()[attr]) }
	return s.GetChanged() <= n.at.GetChanged() && s.GetMode() == n.at.GetMode() && same(api.UIDAttr) && same(api.GIDAttr)
}

// letKernelKeep gives an answer to the walker its timeouts, if the lease allows. It returns the time after which they
// must not reach the kernel, or zero if there are none.
func (f *fileNames) letKernelKeep(parent uint64, name string, a lease.Answer, n *node, out *fuse.EntryOut) time.Time {
	deadline, ok := f.kernelNames.Give(a.Found.GetPath(), a.Until)
	if !ok {
		return time.Time{}
	}
	// From now on a recall waits for this answer. One that came before has left nothing to find.
	again, held := f.leases.Held(string(f.table.node(parent).id), name)
	same := again.Found.GetEntry() == a.Found.GetEntry() && again.Found.GetPath() == a.Found.GetPath()
	if !held || !same || again.Until.IsZero() {
		return time.Time{}
	}
	out.SetEntryTimeout(fusedev.Kept)
	if n != nil && (a.Still || f.leaseDescribes(n)) {
		out.SetAttrTimeout(fusedev.Kept)
	}
	return deadline
}

// answered notes what came with a sight of n that was asked for at some time.
func (n *node) answered(answer lease.Answer, asked time.Time) {
	if !answer.Leased || answer.Still {
		n.looked = asked
	}
	if n.kind != syscall.S_IFDIR {
		n.allowance = allowanceOf(answer)
	}
}

// Forget undoes lookups.
func (f *fileNames) Forget(number, lookups uint64) {
	f.table.locked(func() {
		if n := f.table.nodes[number]; n != nil {
			f.table.forget(n, lookups)
		}
	})
}

// lookup returns the node for a name, and counts it as given to the kernel.
func (f *fileNames) lookup(ctx context.Context, dir *node, name string, thread uint32) (*node, error) {
	asked := time.Now()
	answer, err := f.find(ctx, dir, name, f.leases.Lookup)
	if errors.Is(err, api.Code_NOT_FOUND) {
		f.table.locked(func() {
			dir.allowance = allowanceOf(answer)
			f.table.unname(f.table.child(dir, name))
		})
	}
	if err != nil {
		return nil, err
	}
	s := sightOf(answer)
	if s.Kind == api.Kind_FILE {
		if err := f.awaitPromises(ctx, dir, name); err != nil {
			return nil, err
		}
		// After a refusal the name must still be found, if only to be removed. It is the open that fails.
		if err := f.writers.catchUp(ctx, s); unanswered(err) {
			return nil, err
		}
	}
	a := attrsOf(s.Entry, f.owner)
	n, err := f.keepMountPoint(ctx, dir, name, s, a)
	if err != nil {
		return nil, err
	}
	f.table.locked(func() {
		if n != nil && f.table.nodes[n.number] == n {
			f.table.countLookup(n)
			f.writers.join(n)
		} else {
			n = f.adoptFor(thread, dir, name, s, a)
		}
		n.answered(answer, asked)
		f.table.noteFind(thread, s)
	})
	f.recent.add(s, answer.Found.GetBody())
	f.publish(n)
	f.noteStep(thread, n, answer)
	return n, nil
}

// finder is a way to look a name up on a live mount.
type finder func(ctx context.Context, dir *api.Ref, name string) (lease.Answer, error)

// find asks about a name in a directory, or about n itself if the name is empty.
func (f *fileNames) find(ctx context.Context, n *node, name string, ask finder) (lease.Answer, error) {
	answer, err := f.findByRef(ctx, n, name, ask)
	if !isGone(err) || n.number != fuse.FUSE_ROOT_ID {
		return answer, err
	}
	if err := f.followRestoredRoot(ctx, n, err); err != nil {
		return answer, err
	}
	return f.findByRef(ctx, n, name, ask)
}

// followRestoredRoot is for the mount's own directory, which is gone. If a restore of it, or of a directory above it,
// has only given it another id, the mount goes on there, since the kernel cannot look its root up again.
func (f *fileNames) followRestoredRoot(ctx context.Context, root *node, gone error) error {
	was := f.refOf(root)
	from := &api.Ref{Id: was.Id, Path: was.Path, Version: was.Version, AsRoot: true}
	answer, err := f.askServer(ctx, &api.Stat{Base: from, Paths: []string{"/"}, AsIs: true})
	if unanswered(err) {
		return err
	}
	heir := sightOf(answer)
	if err != nil || heir.GetKind() != api.Kind_DIRECTORY {
		return gone
	}
	f.table.locked(func() {
		root.gone = nil
		if heir.version > root.ref.Version {
			root.ref, root.at, root.attrs = heir.ref(), heir, attrsOf(heir.Entry, f.owner)
		}
	})
	return nil
}

func (f *fileNames) findByRef(ctx context.Context, n *node, name string, ask finder) (lease.Answer, error) {
	state := f.table.stateOf(n)
	if state.gone != nil {
		return lease.Answer{}, state.gone
	}
	if f.at != nil {
		ask = f.findPinned
	}
	answer, err := ask(ctx, state.ref, name)
	if refusal := answer.Found.GetError(); refusal != nil {
		err = refusal
	}
	if errors.Is(err, api.Code_STALE) {
		f.table.locked(func() {
			f.table.end(n)
			err = n.gone
		})
	}
	return answer, err
}

func (f *fileNames) findPinned(ctx context.Context, dir *api.Ref, name string) (lease.Answer, error) {
	if version := f.known.lacks(entryID(dir.GetId()), name); version != 0 {
		absent := &api.Error{Code: api.Code_NOT_FOUND, Path: api.Join(dir.GetPath(), name)}
		return lease.Answer{Found: &api.Found{Error: absent, Path: absent.GetPath()}, Version: version}, nil
	}
	answer, err := f.askServer(ctx, &api.Stat{Base: dir, Paths: []string{"/" + name}, At: f.at, LastBody: true})
	if answer.Found.GetError().GetCode() == api.Code_NOT_FOUND {
		f.noteMiss(ctx, dir)
	}
	return answer, err
}

// stat asks about a path. Like most of the mount's reads, it takes a file as it is, without asking its writers.
func (f *common) stat(ctx context.Context, path string) (sight, error) {
	stats, err := f.conn.Stat(ctx, &api.Stat{Paths: []string{path}, At: f.at, AsIs: true})
	if err != nil {
		return sight{}, err
	}
	return sight{stats.Found[0].GetEntry(), path, stats.Version}, conn.Err(stats.Found[0].GetError())
}

// askServer looks one path up, with no lease.
func (f *common) askServer(ctx context.Context, stat *api.Stat) (lease.Answer, error) {
	stats, err := f.conn.Stat(ctx, stat)
	if err != nil {
		return lease.Answer{}, err
	}
	return lease.Answer{Found: stats.Found[0], Version: stats.Version}, nil
}

func sightOf(a lease.Answer) sight { return sight{a.Found.GetEntry(), a.Found.GetPath(), a.Version} }

func isGone(err error) bool { return err == errRemoved || err == errUnlinked }

// look finds n's entry as it is, wherever it is now. The node keeps its bytes.
func (f *fileNames) look(ctx context.Context, n *node) (sight, error) {
	return f.lookBy(ctx, n, f.leases.Lookup)
}

func (f *fileNames) lookBy(ctx context.Context, n *node, ask finder) (sight, error) {
	asked := time.Now()
	answer, err := f.find(ctx, n, "", ask)
	if err != nil {
		return sight{}, err
	}
	s := sightOf(answer)
	a := attrsOf(s.Entry, f.owner)
	f.table.locked(func() {
		switch {
		case n.standsFor(s, a):
		case n.isFileOf(s, a):
			n.outdated = true // It keeps its name, on which something may be mounted.
		default:
			f.table.unname(n)
		}
		n.learn(s, a)
		n.answered(answer, asked)
	})
	return s, nil
}

// standsFor reports whether a lookup that has found s may answer with n. If s is the older, n is the better answer.
//
// The kernel may keep a file's attributes for a while, and drops an answer that another has overtaken.
// So a file whose attributes another client has changed is a new node too.
func (n *node) standsFor(s sight, a attrs) bool {
	switch {
	case n.id != s.id() || n.kind != a.kind() || n.attrs.target != a.target || s.compareBytes(n.at) > 0:
		return false
	case n.kind != syscall.S_IFREG || n.file != nil:
		return true
	}
	return !n.shifted && (s.version < n.ref.Version || a.equal(n.attrs))
}

// answersFor is standsFor, for the node that has the name.
func (n *node) answersFor(s sight, a attrs) bool { return !n.outdated && n.standsFor(s, a) }

// isFileOf reports whether n is of the same regular file as s, whatever has changed in that.
func (n *node) isFileOf(s sight, a attrs) bool {
	return n.kind == syscall.S_IFREG && a.isFile() && n.id == s.id()
}

// adopt counts a lookup of the node that stands for s under a name. It runs under the table's mutex.
func (f *fileNames) adopt(dir *node, name string, s sight, a attrs) *node {
	n := f.table.child(dir, name)
	fits := n != nil && n.answersFor(s, a)
	if written := f.table.writtenNode(nameIn(dir, name, a.kind()), s, a); written != nil && !(fits && len(n.handles) > 0) {
		n, fits = written, true // All opens are to share its pages and its size.
		n.outdated = false
		f.table.setName(n, dir, name)
	}
	if fits {
		n.learn(s, a)
	} else {
		n = f.table.nodeFor(dir, s, a)
		f.table.setName(n, dir, name)
	}
	f.table.countLookup(n)
	f.writers.join(n)
	return n
}

// settleWriters brings this mount's writers of a file up to a sight of it, so that a lookup can join them.
func (f *openFiles) settleWriters(ctx context.Context, s sight) error {
	var behind []*openFile
	ending := false
	f.table.locked(func() {
		for _, file := range f.table.files[s.id()] {
			ending = ending || (file.writers == 0 && file.unsaved != nil)
			if file.writers > 0 && s.compareBytes(file.first.at) > 0 {
				behind = append(behind, file)
			}
		}
	})
	if ending { // What a mapping wrote is about to be saved, or what a close could not save to go out of sight.
		if err := f.awaitCloses(ctx, s.id()); err != nil {
			return err
		}
	}
	for _, file := range behind {
		// The difference may be the file's own save, whose answer is still on its way.
		if err := file.mu.LockWithin(ctx); err != nil {
			return err
		}
		merges := false
		f.table.locked(func() { merges = file.mergesWith(s) })
		if merges {
			f.rebase(file, s)
		}
		file.mu.Unlock()
	}
	return nil
}

// endWithEntry is end for a request that answers with a node.
func (c call) endWithEntry(n *node, err error, out *fuse.EntryOut) fuse.Status {
	if err == nil {
		c.fs.describeEntry(n, out)
	}
	return c.end(err)
}

func (f *common) describeEntry(n *node, out *fuse.EntryOut) {
	out.NodeId = n.number
	out.SetAttrTimeout(f.describe(n, &out.Attr))
	if f.at != nil {
		out.SetEntryTimeout(pinnedCache)
	}
}

// describe fills in n for the kernel, and returns how long that may keep it.
func (f *common) describe(n *node, out *fuse.Attr) time.Duration {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	return f.fill(n, out)
}

// fill is describe, under the table's mutex.
func (f *common) fill(n *node, out *fuse.Attr) time.Duration {
	n.shown().fill(out)
	out.Ino = n.id.inode()
	if f.OwnAll {
		if f.WhileOwning != nil {
			f.WhileOwning()
		}
		out.Owner = f.owner
	}
	if n.gone != nil {
		out.Nlink = 0
	}
	switch {
	case f.at != nil:
		return pinnedCache
	case n.kind == syscall.S_IFREG && n.file == nil && !n.shifted && !n.at.GetUnfinished():
		return f.timing.tail // A lookup renews them, and so does an open.
	}
	return 0
}

// GetAttr asks a server about a directory, and about a file that is neither open nor just looked up.
func (f *fileSystem) GetAttr(signal <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	n := f.table.node(in.NodeId)
	if n.promise != nil {
		return f.calls.keepPromise(signal, n.promise, out)
	}
	c := f.looking(signal, in.Pid)
	switch {
	case n.kind == syscall.S_IFREG:
		if err := f.calls.renewUnopened(c, n, in.Pid); err != nil {
			return c.end(err)
		}
		f.calls.followAppends(c, n)
		f.publish(n)
	case n.kind == syscall.S_IFDIR && !f.names.lookupDescribes(n, in.Pid) && !f.names.leaseDescribes(n):
		if err := f.names.renewDirectory(c, n); err != nil {
			return c.end(err)
		}
	}
	f.table.locked(func() {
		timeout := f.fill(n, &out.Attr)
		if f.at != nil || len(n.handles) > 0 { // Otherwise the next stat may come with no lookup too.
			out.SetTimeout(timeout)
		}
	})
	return c.end(nil)
}

// renewDirectory brings a directory's attributes up to date. One that has been removed keeps its last.
func (f *fileNames) renewDirectory(ctx context.Context, dir *node) error {
	if f.at != nil {
		return nil
	}
	if _, err := f.look(ctx, dir); !isGone(err) {
		return err
	}
	return nil
}

// Readlink needs no server: a symlink with another target is another node.
func (f *fileNames) Readlink(_ <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status) {
	n := f.table.node(in.NodeId)
	f.noteOpened(in.Caller, n)
	return []byte(f.table.stateOf(n).attrs.target), fuse.OK
}
