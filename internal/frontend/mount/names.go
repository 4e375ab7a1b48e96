//go:build linux

package mount

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

func (f *common) refOf(n *node) *api.Ref { return f.table.stateOf(n).ref }

// change sends one write that concerns n or a name in it. Displaced are the entries that it moves, removes or replaces.
// It returns the entry that the write has left, as send does.
func (f *fileNames) change(
	ctx context.Context, n *node, send func(context.Context) (sight, error), displaced ...*node,
) (s sight, err error) {
	if gone := f.table.stateOf(n).gone; gone != nil {
		return sight{}, gone
	}
	if err := f.writers.awaitFinishes(ctx); err != nil {
		return sight{}, err
	}
	directories := f.leases.Around(f.refOf(n))
	for _, each := range displaced {
		if each != nil && each.kind == syscall.S_IFDIR {
			directories = append(directories, f.refOf(each))
		}
	}
	for _, entry := range append([]*api.Ref{f.refOf(n)}, directories...) {
		if err := f.leases.Confirm(ctx, entry); err != nil {
			return sight{}, err
		}
	}
	err = f.leases.Change(conn.WaitingForRoom(ctx, roomWait), func(ctx context.Context) (err error) {
		s, err = send(ctx)
		return err
	}, directories...)
	f.touched(n, s)
	if s.placedVia(n) {
		f.leases.WorksIn(f.refOf(n).GetPath())
	}
	return s, noRoom(err)
}

// commit is change for operations. It returns the entry that the last of them has left.
func (f *fileNames) commit(ctx context.Context, n *node, ops []*api.Op, displaced ...*node) (sight, error) {
	return f.change(ctx, n, func(ctx context.Context) (sight, error) {
		outcome, err := f.conn.Describe(ctx, ops...)
		return sight{outcome.GetEntry(), outcome.GetPath(), outcome.GetVersion()}, err
	}, displaced...)
}

// make commits a new entry with no content.
func (f *fileNames) make(ctx context.Context, dir *node, name string, a attrs) (*node, error) {
	put := &api.Put{Path: "/" + name, Metadata: a.metadata()}
	op := &api.Op{Base: f.refOf(dir), Op: &api.Op_Put{Put: put}}
	switch a.kind() {
	case syscall.S_IFDIR:
		op.Op = &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: put.Path, Metadata: put.Metadata}}
	case syscall.S_IFLNK:
		put.Content = &api.Put_Target{Target: a.target}
	}
	s, err := f.commit(ctx, dir, []*api.Op{op})
	if err != nil {
		return nil, err
	}
	return f.adoptNew(dir, name, s), nil
}

func (f *fileNames) adoptNew(dir *node, name string, s sight) (n *node) {
	f.table.locked(func() { n = f.adopt(dir, name, s, attrsOf(s.Entry, f.owner)) })
	return n
}

// Mkdir commits before it returns, as do all the requests in this file.
func (f *fileNames) Mkdir(signal <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	c := f.changing(signal, in.Caller)
	dir := f.table.node(in.NodeId)
	n, err := f.make(c, dir, name, newAttrs(in.Owner, syscall.S_IFDIR|in.Mode&permissions))
	if err == nil {
		f.deletes.Made(learnerOf(in.Caller), string(n.id), f.table.stateOf(n).at.GetAttached())
	}
	return c.endWithEntry(n, err, out)
}

// Mknod makes an empty file, or a name for a FIFO, socket or device of each machine's own.
func (f *fileNames) Mknod(signal <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	c := f.changing(signal, in.Caller)
	dir := f.table.node(in.NodeId)
	a := newAttrs(in.Owner, in.Mode)
	a.rdev = in.Rdev
	n, err := f.make(c, dir, name, a)
	return c.endWithEntry(n, err, out)
}

// Symlink makes a symlink.
func (f *fileNames) Symlink(
	signal <-chan struct{}, in *fuse.InHeader, to, name string, out *fuse.EntryOut,
) fuse.Status {
	c := f.changing(signal, in.Caller)
	dir := f.table.node(in.NodeId)
	a := newAttrs(in.Owner, syscall.S_IFLNK|0o777)
	a.target = to
	n, err := f.make(c, dir, name, a)
	return c.endWithEntry(n, err, out)
}

// Unlink sends a file to the trash: rm -rf arrives here, and POSIX does not let it fail for an open file.
func (f *fileNames) Unlink(signal <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	c := f.changing(signal, in.Caller)
	return c.end(f.remove(c, in.Caller, f.table.node(in.NodeId), name, api.Kind_FILE))
}

// Rmdir sends an empty directory to the trash, so that an rm -rf can be undone whole.
func (f *fileNames) Rmdir(signal <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	c := f.changing(signal, in.Caller)
	return c.end(f.remove(c, in.Caller, f.table.node(in.NodeId), name, api.Kind_DIRECTORY))
}

// remove gives EBUSY for what has been moved there since the caller began to look: see package sweep.
func (f *fileNames) remove(ctx context.Context, caller fuse.Caller, dir *node, name string, kind api.Kind) error {
	victim := f.childOf(dir, name)
	r, err := f.prepareRemoval(ctx, caller, dir, victim, name, kind)
	if err != nil {
		return err
	}
	remove := &api.Remove{Path: "/" + name, Only: kind, Force: kind == api.Kind_FILE, Look: r.Look}
	op := &api.Op{Base: f.refOf(dir), Op: &api.Op_Remove{Remove: remove}}
	return f.displace(ctx, victim, true, func() error {
		s, err := f.commit(ctx, dir, append(f.stickyGuard(caller.Uid, dir, victim, name), op), victim)
		r.Done(s.version, err)
		if errors.Is(err, api.Code_BUSY) {
			f.Logger.Warn("a removal was refused", "error", err)
		}
		return stickyRefusal(err)
	})
}

func (f *fileNames) childOf(dir *node, name string) (n *node) {
	f.table.locked(func() { n = f.table.child(dir, name) })
	return n
}

// Rename is one move, whose cycle check is the committer's: no kernel sees the other mounts.
func (f *fileNames) Rename(signal <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	from, to := f.table.node(in.NodeId), f.table.node(in.Newdir)
	switch {
	case in.Flags&^unix.RENAME_NOREPLACE != 0:
		return fuse.EINVAL
	case from.id == to.id && oldName == newName:
		return fuse.OK
	}
	c := f.changing(signal, in.Caller)
	n, victim := f.childOf(from, oldName), f.childOf(to, newName)
	if n != nil { // A file that is published by a rename must never be seen without its bytes.
		if err := f.writers.saveForOthers(conn.WaitingForRoom(c, roomWait), n.id); err != nil {
			return c.end(noRoom(err))
		}
	}
	move := &api.Move{From: "/" + oldName, To: "/" + newName, Replace: in.Flags == 0, Force: true}
	op := &api.Op{Base: f.refOf(from), ToBase: f.refOf(to), Op: &api.Op_Move{Move: move}}
	return c.end(f.displace(c, victim, false, func() error {
		guards := f.stickyGuard(in.Uid, from, n, oldName)
		if move.Replace {
			guards = append(guards, f.stickyGuard(in.Uid, to, victim, newName)...)
		}
		s, err := f.commit(c, from, append(guards, op), n, victim)
		f.touched(to, s)
		if err == nil {
			f.deletes.Moved(learnerOf(in.Caller), string(s.id()), s.version)
		}
		if err == nil && n != nil && n.id == s.id() {
			f.table.locked(func() {
				f.table.setName(n, to, newName)
				for _, file := range f.table.files[n.id] {
					file.renamed = true
				}
				n.learn(s, attrsOf(s.Entry, f.owner))
			})
		}
		return stickyRefusal(err)
	}))
}

// stickyGuard keeps a user from taking another's name in a sticky directory. The kernel has checked the node that
// it found there, which may be nil, but another entry may come before the commit.
func (f *fileNames) stickyGuard(uid uint32, dir, checked *node, name string) []*api.Op {
	a := f.table.stateOf(dir).attrs
	privileged := uid == 0 || uid == a.owner.Uid || checked != nil && f.table.stateOf(checked).attrs.owner.Uid != uid
	if !f.AllowOther || a.mode&syscall.S_ISVTX == 0 || privileged {
		return nil
	}
	guard := &api.Guard{Path: "/" + name, Owners: []string{strconv.FormatUint(uint64(uid), 10)}}
	if uid == f.owner.Uid {
		guard.Owners = append(guard.Owners, "")
	}
	return []*api.Op{{Base: f.refOf(dir), Op: &api.Op_Guard{Guard: guard}}}
}

// stickyRefusal gives the failure of a stickyGuard the errno that POSIX has for it.
func stickyRefusal(err error) error {
	if errors.Is(err, api.Code_CONFLICT) && api.AsError(err).GetOp() == "guard" {
		return syscall.EPERM
	}
	return err
}

// displace runs a commit that removes or replaces what has a name. The kernel believes that to be victim,
// which may be nil. Another client may have moved it away since, so if it is open, a server is asked afterwards.
func (f *fileNames) displace(ctx context.Context, victim *node, unlinking bool, commit func() error) error {
	if victim == nil {
		return commit()
	}
	blame := func(ours bool) (open bool) {
		f.table.locked(func() {
			open = len(f.table.open[victim.id]) > 0
			for _, n := range append(slices.Clone(f.table.open[victim.id]), victim) {
				n.displacedHere = ours
			}
		})
		return open
	}
	open := blame(true)
	if err := commit(); err != nil {
		blame(false)
		return err
	}
	f.table.locked(func() { f.table.unname(victim) })
	if !open {
		return nil
	}
	// If the rest fails, the file's next save finds out.
	_, err := f.look(ctx, victim)
	if err == nil {
		blame(false)
	}
	if isGone(err) {
		f.writers.nameLost(ctx, victim, unlinking)
	}
	return nil
}
