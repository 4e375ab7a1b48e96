//go:build linux

package mount

import (
	"context"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// Lookup is linearizable, unless Cache lets the kernel remember its answer.
func (f *fileSystem) Lookup(interrupt <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	ctx, answered := f.untilKilled(interrupt, in.Pid)
	defer answered()
	dir := f.nodes.get(in.NodeId)
	// The kernel asks again in any case about a name that it had, and would not pass an error on.
	unknown := f.nodes.child(dir, name) == nil
	n, err := f.walkTo(ctx, in.Pid, dir, name)
	if err == syscall.ENOENT && unknown && f.looksInTheWrongPlace(in.Pid, dir) {
		return f.status(errOverwritten)
	}
	f.noteLookup(in.Pid, n)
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
	return f.recordLookup(dir, name, s)
}

// recordLookup counts a lookup of the node that stands for s, which dir has under that name.
func (f *fileSystem) recordLookup(dir *node, name string, s sighting) (*node, error) {
	n, rival := f.nodes.recognise(dir, name, s)
	if rival != nil {
		// The difference may be this mount's own commit, whose answer is still on its way.
		rival.mu.Lock()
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

// commitNew commits a new entry with no content.
func (f *fileSystem) commitNew(dir *node, name string, a attrs) (*node, error) {
	p, err := f.commit(dir, func(tx *client.Tx, path string) {
		path, m := api.Join(path, name), a.metadata(f.owner)
		switch a.kind() {
		case syscall.S_IFDIR:
			tx.Mkdir(path, client.MkdirOptions{Metadata: m})
		case syscall.S_IFLNK:
			tx.Symlink(a.target, path, client.PutOptions{Metadata: m})
		default:
			tx.Put(path, nil, client.PutOptions{Metadata: m})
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
	n, err := f.commitNew(dir, name, a)
	return f.answerEntry(n, err, out)
}

// Mknod makes an empty file, or a name for a FIFO, socket or device of each machine's own.
func (f *fileSystem) Mknod(_ <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	dir := f.nodes.get(in.NodeId)
	a := f.newAttrs(dir, in.Owner, in.Mode)
	a.rdev = in.Rdev
	n, err := f.commitNew(dir, name, a)
	return f.answerEntry(n, err, out)
}

// Symlink makes a symlink.
func (f *fileSystem) Symlink(_ <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	dir := f.nodes.get(in.NodeId)
	a := f.newAttrs(dir, in.Owner, syscall.S_IFLNK|0o777)
	a.target, a.size = target, uint64(len(target))
	n, err := f.commitNew(dir, name, a)
	return f.answerEntry(n, err, out)
}

// Unlink sends a file to the trash: rm -rf arrives here, and cannot be guarded.
func (f *fileSystem) Unlink(_ <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return f.status(f.remove(f.nodes.get(in.NodeId), name, client.RemoveOptions{Only: api.Kind_FILE, Force: true}))
}

// Rmdir removes a directory that is empty when the commit is made. It goes to the trash, so that an rm -rf can be undone whole.
func (f *fileSystem) Rmdir(_ <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return f.status(f.remove(f.nodes.get(in.NodeId), name, client.RemoveOptions{Only: api.Kind_DIRECTORY}))
}

func (f *fileSystem) remove(dir *node, name string, o client.RemoveOptions) (err error) {
	n, unlock, err := f.lockVictim(dir, name)
	if err != nil {
		return err
	}
	defer unlock()
	if n == nil || !f.nodes.stateOf(n).pending() {
		_, err = f.commit(dir, func(tx *client.Tx, path string) { tx.Remove(api.Join(path, name), o) })
	}
	if err == nil && n != nil {
		f.unlinked(n)
	}
	return err
}

// unlinked records that n, whose mu is held, has lost its name through this mount.
func (f *fileSystem) unlinked(n *node) {
	f.nodes.locked(func() { n.end(errUnlinked) })
	n.scratch = n.readers > 0
	if n.writer != nil && n.scratch {
		n.writer.Detach()
	}
}

// lockVictim keeps what is about to lose its name, if the kernel knows it, from being saved meanwhile.
// A program's output is saved first, so that it goes to the trash with its bytes.
func (f *fileSystem) lockVictim(dir *node, name string) (n *node, unlock func(), err error) {
	if n = f.nodes.child(dir, name); n == nil {
		return nil, func() {}, nil
	}
	if len(f.nodes.pendingIn(n)) > 0 {
		return nil, nil, syscall.ENOTEMPTY
	}
	n.mu.Lock()
	if n.readers == 0 && n.wouldBeLost() {
		_ = f.save(n) // If that fails, it is logged and the bytes are kept.
	}
	return n, n.mu.Unlock, nil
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
		err = f.move(n, to, newName, client.MoveOptions{Replace: in.Flags == 0, Force: true})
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
func (f *fileSystem) move(n, dir *node, name string, o client.MoveOptions) error {
	if f.nodes.child(dir, name) == n {
		return nil
	}
	// The kernel holds both directories, so no other request locks these two.
	victim, unlock, err := f.lockVictim(dir, name)
	if err != nil {
		return err
	}
	defer unlock()
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := f.save(n); err != nil {
		return err
	}
	from, to := f.nodes.stateOf(n), f.nodes.stateOf(dir)
	path := api.Join(to.path, name)
	version, err := f.Client.Begin().IfSame(from.path, from.seen).IfSame(to.path, to.seen).Move(from.path, path, o).Commit(f.ctx)
	if err != nil {
		return err
	}
	if victim != nil {
		f.unlinked(victim)
	}
	f.nodes.locked(func() {
		n.state.changed = version
		n.state.place, n.state.attached = place{path, version}, version
		n.link(dir, name)
	})
	return nil
}
