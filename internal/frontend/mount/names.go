//go:build linux

package mount

import (
	"cmp"
	"context"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// Lookup is linearizable, unless Cache lets its answer be remembered.
func (f *fileSystem) Lookup(interrupt <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	dir := f.nodes.get(in.NodeId)
	if f.recall(in.Pid, dir, name, out) {
		return fuse.OK
	}
	ctx, answered := f.untilKilled(interrupt, in.Pid)
	defer answered()
	known := f.nodes.kernelHas(dir, name)
	n, err := f.walkTo(ctx, in.Pid, dir, name)
	if refusal := f.recheckLookup(in.Pid, dir, known, n, err); refusal != nil {
		return f.status(refusal)
	}
	if err == nil {
		f.nodes.locked(func() {
			n.refused = false
			n.noteSeeker(in.Pid, kernelName{dir, name})
		})
	}
	f.noteLookup(in.Pid, dir, n)
	return f.answerEntry(n, err, out)
}

// Forget undoes lookups.
func (f *fileSystem) Forget(id, lookups uint64) { f.nodes.forget(id, lookups) }

func (f *fileSystem) lookup(ctx context.Context, dir *node, name string) (*node, error) {
	if len(name) > api.MaxName {
		return nil, syscall.ENAMETOOLONG
	}
	s, err := f.statChildWithin(ctx, dir, name)
	if err != nil {
		return nil, err // on ESTALE, the kernel walks the path again
	}
	return f.recordLookup(ctx, dir, name, s)
}

// recordLookup counts a lookup of the node that stands for s, which dir has under that name.
func (f *fileSystem) recordLookup(ctx context.Context, dir *node, name string, s sighting) (*node, error) {
	n, s, err := f.findWriter(ctx, dir, name, s)
	if err != nil {
		return nil, err
	}
	if n != nil {
		kept, err := f.keepsNode(ctx, n, s)
		if kept {
			f.nodes.locked(func() { n.state.allowance = s.allowed })
			return n, nil
		}
		f.nodes.forget(n.id, 1)
		if err != nil {
			return nil, err
		}
	}
	n, rival := f.nodes.recognise(dir, name, s)
	if rival != nil {
		// The difference may be this mount's own commit, whose answer is still on its way.
		if err := rival.lockWithin(ctx); err != nil {
			return nil, err
		}
		defer rival.mu.Unlock()
		// A file that is open for writing keeps its node, so that this machine's processes go on seeing each other's writes.
		if at := f.nodes.stateOf(rival); at.writers > 0 && at.gone == nil && at.sameEntry(s) && s.seen >= at.attached {
			f.catchUp(rival, s)
		}
	}
	if n == nil {
		n = f.nodes.adopt(dir, name, s)
	}
	if n == nil {
		f.nodes.locked(func() { dir.state.allowance = s.allowed })
		return nil, syscall.ENOENT
	}
	if !s.saved.isDir() {
		f.nodes.locked(func() { n.state.allowance = s.allowed })
	}
	return n, nil
}

// commitNew commits a new entry with no content. A file gets the mark, unless that is nil.
func (f *fileSystem) commitNew(dir *node, name string, a attrs, mark *client.Mark) (*node, error) {
	p, err := f.commit(dir, func(tx *client.Tx, path string) {
		path, m := api.Join(path, name), a.metadata()
		switch a.kind() {
		case syscall.S_IFDIR:
			tx.Mkdir(path, client.MkdirOptions{Metadata: m})
		case syscall.S_IFLNK:
			tx.Symlink(a.target, path, client.PutOptions{Metadata: m})
		default:
			tx.Put(path, nil, client.PutOptions{Metadata: m})
		}
		if mark != nil {
			tx.Mark(mark, path, false)
		}
	})
	if err != nil {
		return nil, err
	}
	return f.nodes.adopt(dir, name, sighting{place: p.child(name), attached: p.seen, changed: p.seen, saved: a}), nil
}

// Mkdir commits before it returns, as do all the requests in this file.
func (f *fileSystem) Mkdir(_ <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	dir := f.nodes.get(in.NodeId)
	a := f.newAttrs(dir, in.Owner, syscall.S_IFDIR|in.Mode&permissions)
	a.size = blockSize
	n, err := f.commitNew(dir, name, a, nil)
	return f.answerEntry(n, err, out)
}

// Mknod makes an empty file, or a name for a FIFO, socket or device of each machine's own.
func (f *fileSystem) Mknod(_ <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	dir := f.nodes.get(in.NodeId)
	a := f.newAttrs(dir, in.Owner, in.Mode)
	a.rdev = in.Rdev
	n, err := f.commitNew(dir, name, a, nil)
	return f.answerEntry(n, err, out)
}

// Symlink makes a symlink.
func (f *fileSystem) Symlink(_ <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	dir := f.nodes.get(in.NodeId)
	a := f.newAttrs(dir, in.Owner, syscall.S_IFLNK|0o777)
	a.target, a.size = target, uint64(len(target))
	n, err := f.commitNew(dir, name, a, nil)
	return f.answerEntry(n, err, out)
}

// Unlink sends a file to the trash: rm -rf arrives here, and cannot be guarded.
func (f *fileSystem) Unlink(_ <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return f.status(f.remove(in.Pid, f.nodes.get(in.NodeId), name, client.RemoveOptions{Only: api.Kind_FILE, Force: true}))
}

// Rmdir removes a directory that is empty when the commit is made. It goes to the trash, so that an rm -rf can be undone whole.
func (f *fileSystem) Rmdir(_ <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return f.status(f.remove(in.Pid, f.nodes.get(in.NodeId), name, client.RemoveOptions{Only: api.Kind_DIRECTORY}))
}

func (f *fileSystem) remove(thread uint32, dir *node, name string, o client.RemoveOptions) error {
	v, err := f.victimAt(dir, name)
	if err != nil {
		return err
	}
	v.lock()
	defer v.unlock()
	if v.node != nil {
		if err := f.adoptLateEntry(v.node); err != nil {
			return err
		}
	}
	by := f.stakeIn(v, thread)
	if by != tempStake {
		f.saveVictim(v)
	}
	if v.node != nil && f.nodes.stateOf(v.node).pending() {
		f.unlinked(v.node, by, place{})
		return nil
	}
	var hit bool
	p, err := f.guarded(dir, func(tx *client.Tx, path string) (version uint64, err error) {
		path = api.Join(path, name)
		version, hit, err = f.displace(v, tx, path, func() { tx.Remove(path, o) })
		return version, err
	})
	if err == nil && hit {
		f.unlinked(v.node, by, p.child(name))
	}
	return err
}

// unlinked records that n, whose mu is held, has lost its name through this mount.
func (f *fileSystem) unlinked(n *node, by stake, grave place) {
	f.nodes.locked(func() {
		n.end(errUnlinked)
		n.state.grave = grave
	})
	n.temporary = by == tempStake
	n.scratch = by == tempStake
	n.discarded = by == writerStake
	if n.writer != nil && n.scratch {
		n.writer.Detach()
	}
}

// victim is what this mount last knew by a name that is about to be removed or replaced. Its node may be nil.
type victim struct{ *node }

// lock keeps what is about to lose its name from being saved meanwhile.
func (v victim) lock() {
	if v.node != nil {
		v.mu.Lock()
	}
}

// lockWith locks n too. Through twin directories, another rename may want the same two in the opposite roles.
func (v victim) lockWith(n *node) {
	if v.node != nil && v.id < n.id {
		v.lock()
		n.mu.Lock()
		return
	}
	n.mu.Lock()
	v.lock()
}

func (v victim) unlock() {
	if v.node != nil {
		v.mu.Unlock()
	}
}

func (f *fileSystem) victimAt(dir *node, name string) (victim, error) {
	n := f.nodes.child(dir, name)
	if n == nil {
		return victim{}, nil
	}
	if len(f.nodes.pendingIn(n)) > 0 {
		return victim{}, syscall.ENOTEMPTY
	}
	return victim{n}, nil
}

// stakeIn returns what the process of a thread has to do with v.
func (f *fileSystem) stakeIn(v victim, thread uint32) stake {
	if v.node == nil || f.nodes.stateOf(v.node).writers == 0 {
		return noStake
	}
	return f.idOf(v.node).stakeOf(thread)
}

// saveVictim saves a program's output, so that it goes to the trash with its bytes.
func (f *fileSystem) saveVictim(v victim) {
	if v.node != nil && v.wouldBeLost() {
		_ = f.save(v.node) // If that fails, it is logged and the bytes are kept.
	}
}

// displace commits tx with the operation that add appends, which removes or replaces what is at path. It reports whether
// that was v: another mount may have moved it away. If a guard fails, the caller must bring its own places up to date.
func (f *fileSystem) displace(v victim, tx *client.Tx, path string, add func()) (version uint64, hit bool, err error) {
	guarded := false
	if v.node != nil {
		if at := f.nodes.stateOf(v.node); at.path != path && v.inUse(at) {
			if err := f.locateUnlessGone(v.node); err != nil {
				return 0, false, err
			}
		}
		at := f.nodes.stateOf(v.node)
		hit = !v.inUse(at) || at.gone == nil && at.path == path
		guarded = hit && v.inUse(at)
		if guarded {
			tx.IfSame(path, at.seen)
		}
	}
	add()
	version, err = tx.Commit(f.ctx)
	if guarded && misplaced(err) {
		err = cmp.Or(f.locateUnlessGone(v.node), err)
	}
	return version, hit, err
}

// inUse reports whether a program may go on using v's entry, wherever that is.
func (v victim) inUse(at state) bool { return !at.pending() && (v.handles > 0 || at.saved.isDir()) }

// locateUnlessGone is locate for a caller to whom it is no failure that n has left the tree.
func (f *fileSystem) locateUnlessGone(n *node) error {
	_, err := f.locate(n)
	if f.nodes.stateOf(n).gone != nil {
		return nil
	}
	return err
}

// Rename is one move, whose cycle check is the committer's: no kernel sees the other mounts.
func (f *fileSystem) Rename(_ <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	if in.Flags&^unix.RENAME_NOREPLACE != 0 {
		return fuse.EINVAL
	}
	from, to := f.nodes.get(in.NodeId), f.nodes.get(in.Newdir)
	for range maxMoves {
		n, err := f.lookup(f.ctx, from, oldName)
		if err != nil {
			return f.status(err)
		}
		err = f.move(in.Pid, n, to, newName, client.MoveOptions{Replace: in.Flags == 0, Force: true})
		f.nodes.forget(n.id, 1)
		if !misplaced(err) {
			return f.status(err)
		}
		if _, err := f.locate(to); err != nil {
			return f.status(err)
		}
	}
	return f.status(errLost)
}

// move saves n first, so that a file published by rename is never seen without its bytes.
func (f *fileSystem) move(thread uint32, n, dir *node, name string, o client.MoveOptions) error {
	if f.nodes.child(dir, name) == n {
		return nil
	}
	v, err := f.victimAt(dir, name)
	if err != nil || v.node == n { // A lookup may just have linked it there.
		return err
	}
	v.lockWith(n)
	defer v.unlock()
	defer n.mu.Unlock()
	by := min(f.stakeIn(v, thread), writerStake) // A rename makes no file a temporary one.
	f.saveVictim(v)
	if err := f.save(n); err != nil {
		return err
	}
	from, to := f.nodes.stateOf(n), f.nodes.stateOf(dir)
	path := api.Join(to.path, name)
	tx := f.Client.Begin().IfSame(from.path, from.seen).IfSame(to.path, to.seen)
	version, hit, err := f.displace(v, tx, path, func() { tx.Move(from.path, path, o) })
	if err != nil {
		return err
	}
	if hit {
		f.unlinked(v.node, by, place{path, version})
	}
	f.nodes.locked(func() {
		n.state.changed = version
		n.state.moved = true
		n.state.place, n.state.attached = place{path, version}, version
		n.link(dir, name)
	})
	return nil
}
