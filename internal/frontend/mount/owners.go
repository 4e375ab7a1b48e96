//go:build linux

package mount

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/lockranges"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// lockTable holds the owners that have locks, or a request about one under way.
type lockTable struct {
	mu    sync.Mutex // It may be taken under the mutex of the table of nodes.
	files map[entryID]*lockedFile
	// left has the lock of the last owner of each kind that has gone. It may have a spare, or know that it should keep
	// none, so the next owner takes it over.
	left map[lockKind]*leftLock
	// places has, by the number of its request, the conn.LockRequest.Place of each wait that a take-over has interrupted.
	places map[uint64]uint64
}

type lockKind struct {
	file  entryID
	flock bool
}

type leftLock struct {
	lock   *conn.Lock
	forget *time.Timer
}

type lockedFile struct {
	id      entryID
	owners  map[ownerID]*owner
	changed chan struct{} // It is closed, and replaced, at each release.
}

// ownerID is a process or an open file. The kernel may give an open file's number to
// another before the first one's locks have ended, so the handle tells the two apart.
type ownerID struct {
	id    uint64
	flock bool
	// openFile is set for an owner that is known to be an open file.
	// That of F_OFD_SETLK looks like a process until its RELEASE.
	openFile *handle
}

type owner struct {
	file *lockedFile
	lock *conn.Lock

	// The rest is under the table's mutex.
	ownerID
	users  int
	handle *handle // It is the last through which a lock was asked for.

	// here is what it has locked of a file that has no name any more. Such a lock holds on this mount alone.
	here []*client.LockRange
	// release is the one with which a flock changes its mode, until it has succeeded or its failure is heard.
	release *release
}

// release is one that goes on if a signal ends the request that began it.
type release struct {
	done chan struct{}
	err  error
}

func (t *lockTable) keepPlace(request, place uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.places[request] = place
}

// takePlace returns 0 for a request that has not waited before.
func (t *lockTable) takePlace(request uint64) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	place := t.places[request]
	delete(t.places, request)
	return place
}

// beginRelease runs unlock, unless o has a release already. Call awaitRelease afterwards.
func (t *lockTable) beginRelease(o *owner, unlock func() error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if o.release == nil {
		r := &release{done: make(chan struct{})}
		o.release = r
		o.users++
		go func() {
			defer close(r.done)
			defer t.done(o)
			err := unlock()
			t.mu.Lock()
			defer t.mu.Unlock()
			r.err = err
			if err == nil {
				o.release = nil // There is nothing to hear.
			}
		}()
	}
}

// awaitReleases waits until no release is under way. It leaves their failures to be heard.
func (t *lockTable) awaitReleases(ctx context.Context) error {
	var releases []*release
	t.mu.Lock()
	for _, file := range t.files {
		for _, o := range file.owners {
			if o.release != nil {
				releases = append(releases, o.release)
			}
		}
	}
	t.mu.Unlock()
	for _, r := range releases {
		select {
		case <-r.done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// awaitRelease returns how o's release has ended, if it has one. If ctx ends first, o's next request hears that.
func (t *lockTable) awaitRelease(ctx context.Context, o *owner) error {
	t.mu.Lock()
	r := o.release
	t.mu.Unlock()
	if r == nil {
		return nil
	}
	select {
	case <-r.done:
	case <-ctx.Done():
		return ctx.Err()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if o.release == r {
		o.release = nil
	}
	return r.err
}

// use returns the owner that makes a request. Call done afterwards.
func (t *lockTable) use(c *conn.Conn, h *handle, in *fuse.LkIn, locking bool) *owner {
	t.mu.Lock()
	defer t.mu.Unlock()
	file := t.fileOf(h.node.id)
	id := ownerID{id: in.Owner}
	if in.LkFlags&fuse.LK_FLOCK != 0 {
		id = ownerID{flock: true, openFile: h}
	}
	o := file.owners[id]
	if o == nil {
		o = &owner{ownerID: id, file: file, lock: t.takeLock(c, lockKind{file.id, id.flock})}
		file.owners[id] = o
	}
	o.users++
	if locking {
		o.handle = h
	}
	return o
}

// fileOf adds a file to the table if need be. It runs under the table's mutex.
func (t *lockTable) fileOf(id entryID) *lockedFile {
	if t.files[id] == nil {
		t.files[id] = &lockedFile{id: id, owners: map[ownerID]*owner{}, changed: make(chan struct{})}
	}
	return t.files[id]
}

// takeLock returns the lock for a new owner. Like leaveLock, it runs under the table's mutex.
func (t *lockTable) takeLock(c *conn.Conn, kind lockKind) *conn.Lock {
	left := t.left[kind]
	if left == nil {
		return c.NewLingeringLock(kind.flock)
	}
	left.forget.Stop()
	delete(t.left, kind)
	return left.lock
}

func (t *lockTable) leaveLock(kind lockKind, lock *conn.Lock) {
	if t.left[kind] != nil {
		return // A spare goes back by itself.
	}
	left := &leftLock{lock: lock}
	left.forget = time.AfterFunc(conn.ContendedFor, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.left[kind] == left {
			delete(t.left, kind)
		}
	})
	t.left[kind] = left
}

// filesOf returns the files on which owners have some claims.
func (t *lockTable) filesOf(claims []uint64) (ids []entryID) {
	if len(claims) == 0 {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, file := range t.files {
		for _, o := range file.owners {
			if slices.Contains(claims, o.lock.Claim()) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// useProcess is use, for a process that may have no lock on a file. Then it returns nil.
func (t *lockTable) useProcess(id entryID, process uint64) *owner {
	t.mu.Lock()
	defer t.mu.Unlock()
	file := t.files[id]
	if file == nil {
		return nil
	}
	o := file.owners[ownerID{id: process}]
	if o != nil {
		o.users++
	}
	return o
}

// endingWith returns the owners whose locks end with a handle. Call done for each.
func (t *lockTable) endingWith(h *handle) (owners []*owner) {
	t.mu.Lock()
	defer t.mu.Unlock()
	file := t.files[h.node.id]
	if file == nil {
		return nil
	}
	for _, o := range file.owners {
		if o.handle == h {
			owners = append(owners, o)
		}
	}
	for _, o := range owners {
		delete(file.owners, o.ownerID)
		o.openFile = h
		file.owners[o.ownerID] = o
		o.users++
	}
	return owners
}

// done forgets an owner that is no longer in use, and holds nothing.
func (t *lockTable) done(o *owner) {
	t.mu.Lock()
	defer t.mu.Unlock()
	o.users--
	if o.users > 0 || o.release != nil || len(o.here) > 0 || len(o.lock.Held()) > 0 {
		return
	}
	delete(o.file.owners, o.ownerID)
	t.leaveLock(lockKind{o.file.id, o.flock}, o.lock)
	if len(o.file.owners) == 0 {
		delete(t.files, o.file.id)
	}
}

func (file *lockedFile) announce() {
	close(file.changed)
	file.changed = make(chan struct{})
}

// blockerHere returns what another owner on this mount holds in the way of a range, or nil.
func (t *lockTable) blockerHere(o *owner, r *client.LockRange) *client.LockRange {
	t.mu.Lock()
	defer t.mu.Unlock()
	return o.blocker(r)
}

func (o *owner) blocker(r *client.LockRange) *client.LockRange {
	for _, other := range o.file.owners {
		if other == o || other.flock != o.flock {
			continue
		}
		for _, held := range [][]*client.LockRange{other.here, other.lock.Held()} {
			if blocker := api.Blocking(held, []*client.LockRange{r}); blocker != nil {
				return blocker
			}
		}
	}
	return nil
}

// lockHere locks a file that has no name any more, against the other owners on this mount.
func (t *lockTable) lockHere(ctx context.Context, o *owner, want client.LockOptions) error {
	// A spare would let its owner pass what is granted here.
	for _, lock := range t.locksBeside(o) {
		if err := lock.StopLingering(ctx); err != nil {
			return err
		}
	}
	for {
		t.mu.Lock()
		changed := o.file.changed
		if o.blocker(want.Range()) == nil {
			o.here = lockranges.With(o.here, want.Range())
			o.file.announce() // A change of mode may let others in.
			t.mu.Unlock()
			return nil
		}
		t.mu.Unlock()
		if !want.Wait {
			return client.ErrBusy
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// locksBeside returns the locks that any owner of o's file and kind has, or may take over.
func (t *lockTable) locksBeside(o *owner) (locks []*conn.Lock) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, other := range o.file.owners {
		locks = append(locks, other.lock)
	}
	if left := t.left[lockKind{o.file.id, o.flock}]; left != nil {
		locks = append(locks, left.lock)
	}
	return locks
}

// unlockHere takes a range out of what lockHere granted, and has those who wait there look again.
func (t *lockTable) unlockHere(o *owner, r *client.LockRange) {
	t.mu.Lock()
	defer t.mu.Unlock()
	o.here = lockranges.Without(o.here, r)
	o.file.announce()
}

// inUse reports whether any program holds a lock, or is asking for one.
func (t *lockTable) inUse() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.files) > 0
}
