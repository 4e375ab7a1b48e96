//go:build linux

package mount

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/lockranges"
	"github.com/coppicefs/coppice/internal/base/retry"
)

// This file answers flock(2) and fcntl(2). Each owner of each file has a client.Lock, so
// the committer decides between the processes of one mount as it does between mounts.
//
// Invariants:
//   - When a lock is granted, the file shows all that was saved before the grant (refresh.go).
//   - When a lock is released, what was written to the file, through any of its nodes, is saved first, or else never.
//   - A lost lock is given up only after all the mount's unsaved writes have been dropped. Until
//     then the SDK refuses every write, so nothing that was done under the lock lands after it.
//     That holds too while it is unknown whether a lock that has been released was lost before.
//   - A release that a signal has left running ends before its owner's next request begins, which hears of a failure.
//   - No mutex is held while a request waits for a lock, or while the kernel is notified.

// verdictPause is the time between attempts to learn whether a lock had been lost.
const verdictPause = 100 * time.Millisecond

var errUnconfirmed = fmt.Errorf("the lock will be released, but it may have been lost before: %w", syscall.ETIMEDOUT)

// SetLk takes or releases a lock, and never waits for another owner.
func (f *fileSystem) SetLk(_ <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return f.lockStatus(f.setLock(f.ctx, nil, in))
}

// SetLkw is the one request that any signal interrupts. It first asks without waiting, and a signal leaves that time to end.
// Otherwise a program whose timer is faster than a commit would never get even a free lock.
func (f *fileSystem) SetLkw(interrupt <-chan struct{}, in *fuse.LkIn) fuse.Status {
	trying, endTry := context.WithCancel(f.ctx)
	defer endTry()
	waiting, endWait := context.WithCancel(trying)
	defer endWait()
	go func() {
		select {
		case <-interrupt:
			endWait()
			retry.Sleep(trying, f.timing.signal)
			endTry()
		case <-trying.Done():
		}
	}()
	err := f.setLock(trying, waiting, in)
	if errors.Is(err, context.Canceled) {
		return fuse.EINTR
	}
	return f.lockStatus(err)
}

func (f *fileSystem) lockStatus(err error) fuse.Status {
	switch {
	case errors.Is(err, client.ErrBusy):
		return fuse.EAGAIN
	case errors.Is(err, client.ErrOverQuota) && api.AsError(err).GetOp() == "lock":
		return fuse.Status(syscall.ENOLCK)
	}
	return f.status(err)
}

func lockOptions(lk fuse.FileLock) client.LockOptions {
	o := client.LockOptions{Shared: lk.Typ == syscall.F_RDLCK, Offset: lk.Start}
	if lk.End < math.MaxInt64 {
		o.Length = lk.End - lk.Start + 1
	}
	return o
}

// GetLk gives the process id 0 for the owner that is in the way, as NFS may.
func (f *fileSystem) GetLk(_ <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	n := f.nodes.get(in.NodeId)
	o, err := f.ownerOf(f.ctx, n, in, false)
	if err != nil {
		return f.status(err)
	}
	defer f.locks.done(o)
	blocker := f.locks.blockerHere(o, lockOptions(in.Lk).Range())
	if blocker == nil && !f.nodes.stateOf(n).pending() {
		s, err := f.findFile(f.ctx, n)
		if err == nil {
			_, blocker, err = o.lock.Test(f.ctx, s.path, lockOptions(in.Lk))
		}
		if err == errNameless {
			err = f.findKin(f.ctx, n, o)
			blocker = f.locks.blockerHere(o, lockOptions(in.Lk).Range())
		}
		if err != nil {
			return f.status(err)
		}
	}
	out.Lk = fuse.FileLock{Start: blocker.GetFirst(), End: min(blocker.GetLast(), math.MaxInt64), Typ: syscall.F_RDLCK}
	if blocker == nil {
		out.Lk.Typ = syscall.F_UNLCK
	} else if blocker.GetExclusive() {
		out.Lk.Typ = syscall.F_WRLCK
	}
	return fuse.OK
}

// ownerOf returns the owner that makes a request. Call done afterwards.
func (f *fileSystem) ownerOf(ctx context.Context, n *node, in *fuse.LkIn, locking bool) (*owner, error) {
	if in.LkFlags&fuse.LK_FLOCK != 0 {
		return f.locks.use(f.Client, n, in, locking), nil
	}
	alias, err := f.aliasOf(ctx, n, in.Owner)
	if err != nil {
		return nil, err
	}
	return f.locks.use(f.Client, alias, in, locking), nil
}

// aliasOf returns the node through which a process has locked n's file, or else n. So the process is one owner through all its descriptors.
func (f *fileSystem) aliasOf(ctx context.Context, n *node, process uint64) (*node, error) {
	locked := f.locks.lockedBy(process, n)
	same, err := f.sameFile(ctx, n, locked)
	if len(same) == 0 && err == nil {
		same, err = f.sameNameless(ctx, n, locked)
	}
	if len(same) == 0 {
		return n, err
	}
	return same[0], nil
}

// findKin has the locks of n's file, which has lost its name, count for o though they were taken through other nodes.
func (f *fileSystem) findKin(ctx context.Context, n *node, o *owner) error {
	same, err := f.sameNameless(ctx, n, f.locks.nodesBeside(o))
	f.locks.relate(o, same)
	return err
}

// withWriters returns the other nodes of n's file that are open for writing, and then n. If that fails, it still returns n.
func (f *fileSystem) withWriters(ctx context.Context, n *node) ([]*node, error) {
	others := slices.DeleteFunc(f.nodes.beingWritten(), func(other *node) bool { return other == n })
	same, err := f.sameFile(ctx, n, others)
	return append(same, n), err
}

// setLock waits for an owner that is in the way for as long as waiting lasts, unless that is nil.
func (f *fileSystem) setLock(ctx, waiting context.Context, in *fuse.LkIn) error {
	n := f.nodes.get(in.NodeId)
	if in.Lk.Typ == syscall.F_UNLCK {
		ctx = f.ctx // No program expects a signal to stop a release.
	}
	o, err := f.ownerOf(ctx, n, in, in.Lk.Typ != syscall.F_UNLCK)
	if err != nil {
		return err
	}
	defer f.locks.done(o)
	want := lockOptions(in.Lk)
	err = f.locks.awaitRelease(ctx, o, f.locks.releaseOf(o))
	if in.Lk.Typ == syscall.F_UNLCK {
		return errors.Join(err, f.unlock(n, o, want))
	}
	if err != nil {
		return err
	}
	held := o.lock.Held()
	if o.flock && len(held) > 0 && held[0].GetExclusive() == want.Shared {
		// As on Linux, a flock is released before it changes mode. Otherwise two that upgrade would wait for each other.
		r := f.locks.beginRelease(o, func() error { return f.unlock(n, o, client.LockOptions{}) })
		if err := f.locks.awaitRelease(ctx, o, r); err != nil {
			return err
		}
		held = nil
	}
	for {
		closes := f.locks.closesDone(o)
		err := f.lock(ctx, in, o, want, len(held) > 0)
		if errors.Is(err, client.ErrBusy) && waiting != nil {
			want.Wait = true
			return f.lock(waiting, in, o, want, len(held) > 0)
		}
		// The kernel does not wait for the release at a last close, so the process that closed may have started this one.
		if !errors.Is(err, client.ErrBusy) || !f.locks.awaitCloses(o, closes) {
			return err
		}
	}
}

// lock takes a range for o, and then shows the file's newest contents.
func (f *fileSystem) lock(ctx context.Context, in *fuse.LkIn, o *owner, want client.LockOptions, holding bool) error {
	n := f.nodes.get(in.NodeId)
	// A change of mode may let others in, and a new file needs a place in the tree.
	nodes, err := f.withWriters(ctx, n)
	if err != nil {
		return err
	}
	for _, each := range nodes {
		if err := f.saveWithin(ctx, each); err != nil {
			return err
		}
	}
	err = f.acquire(ctx, n, o, want)
	if err == errNameless {
		if err := f.findKin(ctx, n, o); err != nil {
			return err
		}
		return f.locks.lockHere(ctx, o, want)
	}
	if err != nil {
		return err
	}
	f.nodes.dropBystander(n, in.Fh)
	if !o.flock {
		f.nodes.dropBystandersOf(n, in.Pid)
	}
	err = f.refreshFile(n, in.Pid, f.locks.owners(o) > 1)
	if err != nil && !holding {
		_ = f.unlock(n, o, client.LockOptions{}) // err says more.
	}
	return err
}

// refreshFile refreshes n, and the other nodes through which its file may be written under the lock.
func (f *fileSystem) refreshFile(n *node, locker uint32, crowded bool) error {
	nodes, err := f.withWriters(f.ctx, n)
	if err != nil {
		return err
	}
	for _, other := range nodes[:len(nodes)-1] {
		err := f.refresh(other, 0, crowded)
		if err != nil && err != syscall.EACCES && err != errRemoved { // Another's descriptor may be unable to go on with the file's heir.
			return err
		}
	}
	return f.refresh(n, locker, crowded)
}

// acquire takes a range, wherever the file is now.
func (f *fileSystem) acquire(ctx context.Context, n *node, o *owner, want client.LockOptions) error {
	for range maxMoves {
		at := f.nodes.stateOf(n)
		p := at.filePlace()
		named := at.gone == nil || at.mayHaveHeir() && p.path != ""
		if named || len(o.lock.Held()) > 0 {
			want.Seen = &p.seen
			if err := o.lock.Acquire(ctx, p.path, want); !misplaced(err) {
				return err
			}
		}
		if _, err := f.findFile(ctx, n); err != nil {
			return err
		}
	}
	return errLost
}

func (f *fileSystem) saveNow(n *node) error {
	n.lockToSave(0)
	defer n.mu.Unlock()
	return f.save(n)
}

// saveWithin is saveNow with a wait that ctx can end. A save that has begun goes on, and the close reports it if it fails.
func (f *fileSystem) saveWithin(ctx context.Context, n *node) error {
	_, err := unlessInterrupted(ctx, func() (any, error) {
		n.lockToSave(0)
		defer n.mu.Unlock()
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		return nil, f.save(n)
	})
	return err
}

// unlock releases a range, whatever it returns. If it fails, what was written under the lock may not have been saved.
func (f *fileSystem) unlock(n *node, o *owner, bytes client.LockOptions) error {
	defer f.locks.unlockHere(o, bytes.Range())
	if len(o.lock.Held()) == 0 {
		return nil
	}
	unsaved := f.saveOrDrop(n)
	fence := o.lock.Fence()
	err := o.lock.Release(f.ctx, bytes.Offset, bytes.Length)
	if api.CodeOf(err).Transient() {
		go f.awaitVerdict(fence)
		return errors.Join(unsaved, errUnconfirmed)
	}
	defer fence.Close()
	if !errors.Is(err, client.ErrFenced) {
		return errors.Join(unsaved, err)
	}
	f.dropAll(err)
	// An owner that gives up only a part still counts on the rest, so the mount stays fenced.
	if len(lockranges.Without(o.lock.Held(), bytes.Range())) == 0 {
		_ = o.lock.Close(f.ctx) // It fails as Release did.
	}
	return err
}

// saveOrDrop sees to it that what has been written to n's file, through any of its nodes, is saved now or never.
func (f *fileSystem) saveOrDrop(n *node) error {
	nodes, err := f.withWriters(f.ctx, n)
	if err != nil {
		// No server answers, so the others are known only by what was last learnt of them.
		at := f.nodes.stateOf(n).filePlace()
		for _, other := range f.nodes.beingWritten() {
			if other != n && (other.ino == n.ino || f.nodes.stateOf(other).filePlace().path == at.path) {
				nodes = append(nodes, other)
			}
		}
	}
	var unsaved error
	for _, each := range nodes {
		if err := f.saveNow(each); err != nil {
			f.drop(each, err)
			unsaved = err
		}
	}
	return unsaved
}

// awaitVerdict follows a release that no server has answered. The mount's writes stay fenced until one tells whether the lock had been lost.
func (f *fileSystem) awaitVerdict(fence *client.Fence) {
	for retry.Sleep(f.ctx, verdictPause) {
		err := fence.Check(f.ctx)
		if errors.Is(err, client.ErrFenced) {
			f.dropAll(err)
		} else if err != nil {
			continue
		}
		fence.Close()
		return
	}
}

func (f *fileSystem) dropAll(why error) {
	for _, written := range f.nodes.beingWritten() {
		f.drop(written, why)
	}
}

// drop sees to it that n's unsaved writes, if it has any, are never saved. They are kept on this machine.
func (f *fileSystem) drop(n *node, why error) {
	f.kernel.InodeNotify(n.id, 0, 0) // That writes back, or discards, what a mapping has changed.
	n.mu.Lock()
	defer n.mu.Unlock()
	at := f.nodes.stateOf(n)
	if at.unsaved == nil || at.gone == errDropped || at.gone == errUnlinked {
		return
	}
	if !n.failed {
		f.keep(n, why)
	}
	n.failed = true
	f.nodes.locked(func() {
		n.unlink()
		n.state.gone = errDropped
	})
}

// unlockAtClose releases a process's fcntl locks on a file, as POSIX has it do at the close of any descriptor.
func (f *fileSystem) unlockAtClose(n *node, process uint64) error {
	alias, _ := f.aliasOf(f.ctx, n, process) // If no server answers, a lock that was taken through another node lasts until that is closed.
	o := f.locks.useProcess(alias, process)
	if o == nil {
		return nil
	}
	defer f.locks.done(o)
	return f.unlock(n, o, client.LockOptions{})
}

// unlockHandle releases the locks that belong to an open file, and not to a process: those of flock(2) and F_OFD_SETLK.
func (f *fileSystem) unlockHandle(n *node, handle uint64) {
	for _, o := range f.locks.beginClose(handle) {
		unheard := f.locks.awaitRelease(f.ctx, o, f.locks.releaseOf(o))
		if err := errors.Join(unheard, f.unlock(n, o, client.LockOptions{})); err != nil {
			f.Logger.Warn("a lock ended badly at a close", "path", f.nodes.stateOf(n).path, "error", err)
		}
		f.locks.endClose(o)
	}
}
