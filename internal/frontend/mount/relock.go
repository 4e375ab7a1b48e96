//go:build linux

package mount

// A file that is restored from the trash has no locks. Before a writer follows it there, the mount moves its
// programs' locks too. If another has taken one meanwhile, or has changed the file, the writer stays in the trash.

import (
	"context"
	"errors"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/lockranges"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/sdk/write"
)

// locksOf says which locks the writes to a file may depend on, without asking a server.
func (f *fileLocks) locksOf(file *openFile) write.Locks {
	locks := write.Locks{UnderLock: f.holders.inUse()}
	f.table.locked(func() {
		for n := range file.nodes {
			locks.Locked = locks.Locked || f.holders.isLocked(n.id) || n.has(func(h *handle) bool { return h.locker })
		}
	})
	return locks
}

// relock is write.Options.Relock. It runs under the file's mu.
func (f *fileLocks) relock(ctx context.Context, file *openFile, restored *api.Ref) (write.Locks, bool, error) {
	// Its programs may have released a lock that the unsaved writes depend on.
	locks := write.Locks{Locked: file.outlivedLock}
	if locks.Locked {
		return locks, false, nil
	}
	id := file.first.id
	f.table.locked(func() { f.files.directLocks(file, restored) })
	owners, spares := f.holders.useAll(id)
	defer func() {
		for o := range owners {
			f.holders.done(o)
		}
	}()
	for _, lock := range spares { // A spare would be granted on the old file.
		if err := lock.StopLingering(ctx); err != nil {
			return locks, false, unmoved(err)
		}
	}
	for o, h := range owners {
		switch {
		case h == nil || !f.holders.holdsAny(o):
		case o.file.id == id:
			locks.Locked = true
			if err := f.moveLock(ctx, o, restored); err != nil {
				return locks, false, unmoved(err)
			}
		default:
			_, err := f.names.look(ctx, h.node)
			if err != nil && !isGone(err) {
				return f.locksOf(file), false, unmoved(err)
			}
			locks.UnderLock = locks.UnderLock || err != nil
		}
	}
	return locks, true, nil
}

// seekRestored comes before a lock of a file that another client has removed. If that is back, and open for writing
// here, it goes on there, so that the lock shows the newest bytes.
func (f *fileLocks) seekRestored(ctx context.Context, n *node) error {
	file, err := f.files.lockFile(ctx, n)
	if file == nil {
		return err
	}
	defer file.mu.Unlock()
	written := false
	f.table.locked(func() { written = file.writers > 0 }) // Otherwise it has been finished, and no finish would follow.
	if !written || (file.state != clean && file.state != trashed) || f.table.stateOf(n).gone == errUnlinked {
		return nil
	}
	o := write.SaveOptions{Seeks: true}
	if !file.announced {
		o.Stage = api.Save_RESTING
	}
	return unmoved(f.files.save(ctx, file, o))
}

// unmoved returns the failure of a save whose locks could not be moved. After a refusal it goes on, to the trash.
func unmoved(err error) error {
	if !unanswered(err) {
		return nil
	}
	return api.Errorf(api.Code_UNAVAILABLE, "", "its locks could not follow a restore: %v", err)
}

// directLocks has later requests for locks of a file go to what a restore has made of it.
// It runs under the table's mutex.
func (f *openFiles) directLocks(file *openFile, restored *api.Ref) {
	for _, n := range f.table.open[file.first.id] {
		for h := range n.handles {
			h.heir, h.heirless = restored, false
		}
	}
}

// moveLock takes all that an owner holds to another file, unless somebody is in the way.
func (f *fileLocks) moveLock(ctx context.Context, o *owner, to *api.Ref) error {
	if err := o.lock.MoveTo(ctx, to); err != nil {
		return err
	}
	for _, r := range f.holders.heldHere(o) {
		if err := o.lock.Acquire(ctx, conn.LockRequest{Base: to, Path: "/", Range: r}); err != nil {
			return err
		}
		released := []*api.LockRange{r} // The owner may have given some of it up meanwhile.
		for _, held := range f.holders.heldHere(o) {
			released = lockranges.Without(released, held)
		}
		f.holders.unlockHere(o, r)
		var err error
		for _, r := range released {
			err = errors.Join(err, o.lock.Release(ctx, r))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *lockTable) holdsAny(o *owner) bool { return len(o.lock.Held())+len(t.heldHere(o)) > 0 }

func (t *lockTable) heldHere(o *owner) []*api.LockRange {
	t.mu.Lock()
	defer t.mu.Unlock()
	return o.here
}

// useAll returns every owner with its last handle, and the locks that may have a spare of one file.
// Call done for each owner.
func (t *lockTable) useAll(id entryID) (owners map[*owner]*handle, spares []*conn.Lock) {
	t.mu.Lock()
	defer t.mu.Unlock()
	owners = map[*owner]*handle{}
	for _, file := range t.files {
		for _, o := range file.owners {
			o.users++
			owners[o] = o.handle
			if file.id == id {
				spares = append(spares, o.lock)
			}
		}
	}
	for kind, left := range t.left {
		if kind.file == id {
			spares = append(spares, left.lock)
		}
	}
	return owners, spares
}
