//go:build linux

package mount

import (
	"cmp"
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
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// This file answers flock(2) and fcntl(2). Each owner of each file has a conn.Lock, so
// the committer decides between the processes of one mount as it does between mounts. What an owner releases stays
// with the mount for a moment, unless another asks for it (sdk/conn/spare.go).
//
// Invariants:
//   - When a lock is granted, the file shows all that was saved before the grant (refresh.go).
//   - When a lock is released, what was written to the file is saved first, or else never. So is any other file
//     whose save has failed while a lock was held, since nothing says which files a lock is for.
//   - A request for a lock that fails leaves its owner with no more than it had.
//   - A lost lock is given up only after all the mount's unsaved writes have been set aside. Until
//     then the SDK refuses every write, so nothing that was done under the lock lands after it.
//     That holds too while it is unknown whether a lock that has been released was lost before.
//   - A release that a signal has left running ends before its owner's next request, which hears of a failure.
//   - No mutex is held while a request waits for a lock, or while the kernel is notified.

// verdictPause is the time between attempts to learn whether a lock had been lost.
const verdictPause = 100 * time.Millisecond

var errUnconfirmed = fmt.Errorf("the lock will be released, but it may have been lost before: %w", syscall.ETIMEDOUT)

// SetLk takes or releases a lock, and never waits for another owner.
func (f *fileLocks) SetLk(signal <-chan struct{}, in *fuse.LkIn) fuse.Status {
	c := f.changing(signal, in.Caller)
	return c.end(lockError(f.setLock(c, nil, in, nil)))
}

// SetLkw is the one request that a signal ends at once. It first asks without waiting, and a signal leaves that
// time to end. Otherwise a program whose timer is faster than a commit would never get even a free lock.
func (f *fileLocks) SetLkw(signal <-chan struct{}, in *fuse.LkIn) fuse.Status {
	if in.Lk.Typ == syscall.F_UNLCK {
		return f.SetLk(signal, in)
	}
	trying, waiting := f.begin(signal, f.timing.interruptLook, syscall.EINTR), f.begin(signal, 0, syscall.EINTR)
	trying.began, waiting.began = 0, 0
	defer trying.end(nil)
	place := f.holders.takePlace(in.Unique)
	err := f.setLock(trying, waiting, in, &place)
	if err != nil && place != 0 && f.kernel().Pausing() {
		f.holders.keepPlace(in.Unique, place)
	}
	if trying.Err() != nil {
		<-waiting.Done() // The same signal ends both, in either order, and only that of waiting makes it EINTR.
	}
	return waiting.end(lockError(err))
}

func lockError(err error) error {
	switch {
	case errors.Is(err, client.ErrBusy):
		return syscall.EAGAIN
	case errors.Is(err, client.ErrOverQuota) && api.AsError(err).GetOp() == "lock":
		return syscall.ENOLCK
	}
	return err
}

func lockOptions(lk fuse.FileLock) client.LockOptions {
	o := client.LockOptions{Shared: lk.Typ == syscall.F_RDLCK, Offset: lk.Start}
	if lk.End < math.MaxInt64 {
		o.Length = lk.End - lk.Start + 1
	}
	return o
}

func requestFor(file *api.Ref, o client.LockOptions) conn.LockRequest {
	return conn.LockRequest{Base: file, Path: "/", Range: o.Range(), Wait: o.Wait}
}

// GetLk gives the process id 0 for the owner that is in the way, as NFS may.
func (f *fileLocks) GetLk(signal <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	c := f.looking(signal, in.Pid)
	h := f.table.handle(in.Fh)
	if err := f.files.awaitCloses(c, h.node.id); err != nil {
		return c.end(err)
	}
	o := f.holders.use(f.conn, h, in, false)
	defer f.holders.done(o)
	want := lockOptions(in.Lk)
	blocker := f.holders.blockerHere(o, want.Range())
	if blocker == nil {
		err := f.atLocksOf(c, h, func(file *api.Ref) (err error) {
			_, blocker, err = o.lock.Test(c, requestFor(file, want))
			return err
		})
		if err != nil && !errors.Is(err, api.Code_STALE) {
			return c.end(err)
		}
	}
	out.Lk = fuse.FileLock{Start: blocker.GetFirst(), End: min(blocker.GetLast(), math.MaxInt64), Typ: syscall.F_RDLCK}
	if blocker == nil {
		out.Lk.Typ = syscall.F_UNLCK
	} else if blocker.GetExclusive() {
		out.Lk.Typ = syscall.F_WRLCK
	}
	return c.end(nil)
}

// setLock waits for an owner that is in the way for as long as waiting lasts, unless that is nil.
func (f *fileLocks) setLock(ctx, waiting context.Context, in *fuse.LkIn, place *uint64) error {
	h := f.table.handle(in.Fh)
	n, want := h.node, lockOptions(in.Lk)
	o := f.holders.use(f.conn, h, in, in.Lk.Typ != syscall.F_UNLCK)
	defer f.holders.done(o)
	err := f.holders.awaitRelease(ctx, o)
	if in.Lk.Typ == syscall.F_UNLCK {
		return errors.Join(err, f.unlock(ctx, n, o, want))
	}
	if err != nil {
		return err
	}
	flock := in.LkFlags&fuse.LK_FLOCK != 0
	f.table.locked(func() {
		for other := range n.handles { // An fcntl lock counts for all of its process's descriptors.
			other.locker = other.locker || other == h || (!flock && other.belongsTo(in.Pid))
		}
	})
	held := o.lock.Held()
	if flock && len(held) > 0 && held[0].GetExclusive() == want.Shared {
		// As on Linux, a flock is released before it changes mode, or two that upgrade would wait for each other.
		f.holders.beginRelease(o, func() error { return f.unlock(f.ctx, n, o, client.LockOptions{}) })
		if err := f.holders.awaitRelease(ctx, o); err != nil {
			return err
		}
		held = nil
	}
	// The kernel does not wait for a RELEASE, so the process that closed the file may have started this one.
	if err := f.files.awaitCloses(ctx, n.id); err != nil {
		return err
	}
	if err := f.files.saveForOthers(ctx, n.id); err != nil { // A change of mode may let others in.
		return err
	}
	if !lockranges.Equal(lockranges.With(held, want.Range()), lockranges.Strongest(held, want.Range())) {
		// A signal must not have other files set aside.
		f.holders.beginRelease(o, func() error { f.files.settleFailures(f.ctx); return nil })
		if err := f.holders.awaitRelease(ctx, o); err != nil {
			return err
		}
	}
	err = f.acquire(ctx, h, o, want, nil)
	if errors.Is(err, client.ErrBusy) && waiting != nil {
		want.Wait = true
		err = f.acquire(waiting, h, o, want, place)
	}
	if err != nil {
		return err
	}
	err = f.refresh(ctx, h, in.Pid)
	if err != nil {
		// A signal may have ended ctx.
		f.holders.beginRelease(o, func() error { return f.giveBack(f.ctx, o, want.Range(), held) })
		_ = f.holders.awaitRelease(ctx, o) // err says more.
	}
	return err
}

// giveBack undoes the grant of a range to an owner that held some others. Nothing has been written under it.
func (f *fileLocks) giveBack(ctx context.Context, o *owner, granted *api.LockRange, held []*api.LockRange) (err error) {
	gained := []*api.LockRange{granted}
	for _, r := range held {
		gained = lockranges.Without(gained, r)
		shared := &api.LockRange{First: max(r.First, granted.First), Last: min(r.Last, granted.Last)}
		if granted.Exclusive && !r.Exclusive && shared.First <= shared.Last {
			err = errors.Join(err, o.lock.Acquire(ctx, conn.LockRequest{Range: shared}))
		}
	}
	for _, r := range gained {
		err = errors.Join(err, f.release(ctx, o, r))
	}
	return err
}

func (f *fileLocks) acquire(ctx context.Context, h *handle, o *owner, want client.LockOptions, place *uint64) error {
	take := func(file *api.Ref) error {
		request := requestFor(file, want)
		request.Place = place
		return o.lock.Acquire(ctx, request)
	}
	if len(o.lock.Held()) > 0 {
		return take(nil)
	}
	err := f.atLocksOf(ctx, h, take)
	if errors.Is(err, api.Code_STALE) {
		if err := f.seekRestored(ctx, h.node); err != nil {
			return err
		}
		err = f.atLocksOf(ctx, h, take)
	}
	if errors.Is(err, api.Code_STALE) {
		return f.holders.lockHere(ctx, o, want)
	}
	return err
}

// atLocksOf makes a request about the file that has the locks of a handle's. That is another, its heir, once a
// directory above it has been restored. It fails as STALE if there is none.
func (f *fileLocks) atLocksOf(ctx context.Context, h *handle, request func(*api.Ref) error) error {
	var file *api.Ref
	f.table.locked(func() {
		if !h.heirless && h.node.gone != errUnlinked {
			file = cmp.Or(h.heir, h.node.ref)
		}
	})
	if file == nil {
		return api.Code_STALE
	}
	for range maxRaces {
		if err := request(file); !errors.Is(err, api.Code_STALE) {
			return err
		}
		from := &api.Ref{Id: file.Id, Path: file.Path, Version: file.Version, AsLocks: true}
		answer, err := f.askServer(ctx, &api.Stat{Base: from, Paths: []string{"/"}, AsIs: true})
		if err != nil {
			f.table.locked(func() { h.heirless = errors.Is(err, api.Code_STALE) })
			return err
		}
		heir := sightOf(answer)
		if !f.files.mayFollow(h.node, heir) {
			return syscall.EACCES
		}
		file = heir.ref()
		f.table.locked(func() { h.heir = file })
	}
	return syscall.EBUSY
}

// unlock releases a range, whatever it returns. If it fails, what was written under the lock may not have been saved.
func (f *fileLocks) unlock(ctx context.Context, n *node, o *owner, bytes client.LockOptions) error {
	var unsaved error
	if f.holders.holdsAny(o) {
		unsaved = f.files.saveOrSetAside(ctx, n)
		f.files.settleFailures(ctx)
	}
	return errors.Join(unsaved, f.release(ctx, o, bytes.Range()))
}

// release is unlock without the saves.
func (f *fileLocks) release(ctx context.Context, o *owner, r *api.LockRange) error {
	defer f.holders.unlockHere(o, r)
	if len(o.lock.Held()) == 0 {
		return nil
	}
	fence := o.lock.Fence()
	err := o.lock.Release(ctx, r)
	if unanswered(err) {
		go f.awaitVerdict(fence)
		return errUnconfirmed
	}
	defer fence.Close()
	if !errors.Is(err, client.ErrFenced) {
		return err
	}
	f.files.setAllAside(err)
	// An owner that gives up only a part still counts on the rest, so the mount stays fenced.
	if len(lockranges.Without(o.lock.Held(), r)) == 0 {
		_ = o.lock.Close(ctx) // It fails as Release did.
	}
	return err
}

// saveOrSetAside sees to it that what has been written to n's file is saved now or never.
func (f *openFiles) saveOrSetAside(ctx context.Context, n *node) (unsaved error) {
	for _, file := range f.filesOf(n.id) {
		f.collectPages(file)
		if err := f.happen(ctx, file, onUnlock); err != nil {
			f.setAside(file, err)
			unsaved = err
		}
	}
	return unsaved
}

// noteFailure follows a save that a program has asked for.
func (f *openFiles) noteFailure(file *openFile, err error) {
	if err != nil && f.locks.anyLock() {
		f.table.locked(func() { file.failedUnderLock = true })
	}
}

// settleFailures comes before a lock is released or weakened.
// Each save that has failed under a lock is made now or never.
func (f *openFiles) settleFailures(ctx context.Context) {
	files := f.allFiles()
	f.table.locked(func() {
		files = slices.DeleteFunc(files, func(file *openFile) bool { return !file.failedUnderLock })
	})
	var err error
	for _, file := range files {
		if !unanswered(err) { // One timeout is enough.
			err = cmp.Or(f.awaitCloses(ctx, file.first.id), f.happen(ctx, file, onSync))
		}
		if err != nil {
			f.setAside(file, err)
		}
	}
}

// awaitVerdict follows a release that no server has answered.
// The mount's writes stay fenced until one tells whether the lock had been lost.
func (f *fileLocks) awaitVerdict(fence *client.Fence) {
	for retry.Sleep(f.ctx, verdictPause) {
		err := fence.Check(f.ctx)
		if errors.Is(err, client.ErrFenced) {
			f.files.setAllAside(err)
		} else if err != nil {
			continue
		}
		fence.Close()
		return
	}
}

func (f *openFiles) setAllAside(why error) {
	for _, file := range f.allFiles() {
		f.setAside(file, why)
	}
}

// setAside sees to it that a file's unsaved writes, if it has any, are never saved. They are kept on this machine.
func (f *openFiles) setAside(file *openFile, why error) {
	f.collectPages(file)
	if f.lock(context.WithoutCancel(f.ctx), file) != nil {
		return // It is closing, and has no unsaved writes.
	}
	defer file.mu.Unlock()
	if file.state != dirty && file.state != failed {
		return
	}
	f.withdraw(file)
	f.keep(file, api.Save_WRITING, why)
}

// unlockAtClose releases a process's fcntl locks on a file, as POSIX has it do at the close of any descriptor.
func (f *fileLocks) unlockAtClose(ctx context.Context, n *node, process uint64) error {
	o := f.holders.useProcess(n.id, process)
	if o == nil {
		return nil
	}
	defer f.holders.done(o)
	return f.unlock(ctx, n, o, client.LockOptions{})
}

// unlockAtRelease ends the locks that belong to an open file, and not to a process: those of flock(2) and F_OFD_SETLK.
func (f *fileLocks) unlockAtRelease(ctx context.Context, n *node, owners []*owner) {
	for _, o := range owners {
		unheard := f.holders.awaitRelease(ctx, o)
		if err := errors.Join(unheard, f.unlock(ctx, n, o, client.LockOptions{})); err != nil {
			f.Logger.Warn("a lock ended badly at a close", "path", f.pathOf(n), "error", err)
		}
		f.holders.done(o)
	}
}

// anyLock reports whether a lock is held on this mount, or is being asked for.
func (f *fileLocks) anyLock() bool { return f.holders.inUse() }

func (f *fileLocks) endingWith(h *handle) []*owner { return f.holders.endingWith(h) }

// yieldLocks follows the unmount. What it cannot give back soon ends with the lease.
func (f *fileLocks) yieldLocks() {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(f.ctx), tendEvery)
	defer cancel()
	_ = f.conn.YieldAll(ctx)
}
