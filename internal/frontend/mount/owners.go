//go:build linux

package mount

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/lockranges"
)

// lockTable holds the owners that have locks, or a request about one under way. Files are
// known by their inode numbers, since one that has changed from elsewhere has several nodes.
// A file that was rewritten or moved from elsewhere may have several numbers too: see aliasOf.
type lockTable struct {
	mu    sync.Mutex
	files map[uint64]*lockedFile
}

// lockedFile is under the table's mutex.
type lockedFile struct {
	ino     uint64
	owners  map[ownerID]*owner
	changed chan struct{} // It is closed, and replaced, at each release.
	// kin has the other numbers of a file that has lost its name. No server keeps their owners apart any more.
	kin map[*lockedFile]bool
	// These count the releases at a last close.
	closesBegun, closesDone uint64
}

// ownerID is a process or an open file. The kernel may give an open file's number to
// another before the first one's release has arrived, so the handle tells the two apart.
type ownerID struct {
	id    uint64
	flock bool
	// openFile is the handle of an owner that is known to be an open file. That of
	// F_OFD_SETLK looks like a process until its release.
	openFile uint64
}

type owner struct {
	ownerID
	file *lockedFile
	node *node // It made its first request through this one.
	lock *client.Lock

	// The rest is under the table's mutex.
	users  int
	handle uint64 // It is the last through which a lock was taken.
	// here is what it has locked of a file that has no name any more. Such a lock holds on this mount alone.
	here []*client.LockRange
	// release is the one with which a flock changes its mode, until a request has heard how that ended.
	release *release
}

// release is one that goes on if a signal ends the request that began it.
type release struct {
	done chan struct{}
	err  error
}

// beginRelease runs unlock, unless o has a release already. Call awaitRelease afterwards.
func (t *lockTable) beginRelease(o *owner, unlock func() error) *release {
	t.mu.Lock()
	defer t.mu.Unlock()
	if o.release == nil {
		r := &release{done: make(chan struct{})}
		o.release = r
		go func() {
			defer close(r.done)
			r.err = unlock()
		}()
	}
	return o.release
}

func (t *lockTable) releaseOf(o *owner) *release {
	t.mu.Lock()
	defer t.mu.Unlock()
	return o.release
}

// awaitRelease returns how a release of o's has ended, if r is one. If ctx ends first, that is left for o's next request to hear.
func (t *lockTable) awaitRelease(ctx context.Context, o *owner, r *release) error {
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

// use returns the owner that makes a request, and notes the handle if it is for a lock. Call done afterwards.
func (t *lockTable) use(c *client.Client, n *node, in *fuse.LkIn, locking bool) *owner {
	t.mu.Lock()
	defer t.mu.Unlock()
	file := t.files[n.ino]
	if file == nil {
		file = &lockedFile{ino: n.ino, owners: map[ownerID]*owner{}, changed: make(chan struct{}), kin: map[*lockedFile]bool{}}
		t.files[n.ino] = file
	}
	id, kind := ownerID{id: in.Owner}, client.Fcntl
	if in.LkFlags&fuse.LK_FLOCK != 0 {
		id = ownerID{flock: true, openFile: in.Fh}
		kind = client.Flock
	}
	o := file.owners[id]
	if o == nil {
		o = &owner{ownerID: id, file: file, node: n, lock: c.NewLock(kind)}
		file.owners[id] = o
	}
	o.users++
	if locking {
		o.handle = in.Fh
	}
	return o
}

// lockedBy returns a node of each file on which a process has locks, or nil if n is known to be of one of those.
func (t *lockTable) lockedBy(process uint64, n *node) (nodes []*node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, file := range t.files {
		o := file.owners[ownerID{id: process}]
		switch {
		case o == nil:
		case file.ino == n.ino:
			return nil
		default:
			nodes = append(nodes, o.node)
		}
	}
	return nodes
}

// useProcess is use, for a process that may have no lock on n. Then it returns nil.
func (t *lockTable) useProcess(n *node, process uint64) *owner {
	t.mu.Lock()
	defer t.mu.Unlock()
	file := t.files[n.ino]
	if file == nil {
		return nil
	}
	o := file.owners[ownerID{id: process}]
	if o != nil {
		o.users++
	}
	return o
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
	if len(o.file.owners) == 0 {
		delete(t.files, o.file.ino)
		for other := range o.file.kin {
			delete(other.kin, o.file)
		}
	}
}

// nodesBeside returns the nodes of the owners that have another inode number than o.
func (t *lockTable) nodesBeside(o *owner) (nodes []*node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, file := range t.files {
		for _, other := range file.owners {
			if file != o.file {
				nodes = append(nodes, other.node)
			}
		}
	}
	return nodes
}

// relate records that these nodes are of o's file. Of two owners that ask at once, at least one finds the other, since both are in the table by then.
func (t *lockTable) relate(o *owner, nodes []*node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, n := range nodes {
		if other := t.files[n.ino]; other != nil && other != o.file {
			o.file.kin[other] = true
			other.kin[o.file] = true
		}
	}
}

// withKin returns file and its kin.
func (file *lockedFile) withKin() []*lockedFile {
	return slices.AppendSeq([]*lockedFile{file}, maps.Keys(file.kin))
}

// owners returns how many owners o's file has on this mount.
func (t *lockTable) owners(o *owner) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(o.file.owners)
}

func (file *lockedFile) announce() {
	for _, each := range file.withKin() {
		close(each.changed)
		each.changed = make(chan struct{})
	}
}

// beginClose returns the owners whose locks end with a handle. Call endClose for each.
func (t *lockTable) beginClose(handle uint64) (owners []*owner) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, file := range t.files {
		for _, o := range file.owners {
			if o.handle == handle {
				owners = append(owners, o)
			}
		}
	}
	for _, o := range owners {
		file := o.file
		delete(file.owners, o.ownerID)
		o.openFile = handle
		file.owners[o.ownerID] = o
		o.users++
		file.closesBegun++
	}
	return owners
}

func (t *lockTable) endClose(o *owner) {
	t.mu.Lock()
	o.file.closesDone++
	o.file.announce()
	t.mu.Unlock()
	t.done(o)
}

func (t *lockTable) closesDone(o *owner) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return o.file.closesDone
}

// awaitCloses waits for the releases at a last close that are under way, and reports whether any has ended since closesDone returned before.
func (t *lockTable) awaitCloses(o *owner, before uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for begun := o.file.closesBegun; o.file.closesDone < begun; {
		changed := o.file.changed
		t.mu.Unlock()
		<-changed
		t.mu.Lock()
	}
	return o.file.closesDone > before
}

// blockerHere returns what another owner on this mount holds in the way of a range, or nil.
func (t *lockTable) blockerHere(o *owner, r *client.LockRange) *client.LockRange {
	t.mu.Lock()
	defer t.mu.Unlock()
	return o.blocker(r)
}

func (o *owner) blocker(r *client.LockRange) *client.LockRange {
	for _, file := range o.file.withKin() {
		for _, other := range file.owners {
			if other.ownerID == o.ownerID || other.flock != o.flock {
				continue
			}
			for _, held := range [][]*client.LockRange{other.here, other.lock.Held()} {
				if blocker := api.Blocking(held, []*client.LockRange{r}); blocker != nil {
					return blocker
				}
			}
		}
	}
	return nil
}

// closing reports whether a release at a last close is under way.
func (file *lockedFile) closing() bool { return file.closesDone < file.closesBegun }

// lockHere locks a file that has no name any more, against the other owners on this mount.
func (t *lockTable) lockHere(ctx context.Context, o *owner, want client.LockOptions) error {
	for {
		t.mu.Lock()
		changed := o.file.changed
		if o.blocker(want.Range()) == nil {
			o.here = lockranges.With(o.here, want.Range())
			o.file.announce() // A change of mode may let others in.
			t.mu.Unlock()
			return nil
		}
		kinClosing := slices.ContainsFunc(o.file.withKin()[1:], (*lockedFile).closing) // This is awaitCloses for them.
		t.mu.Unlock()
		if !want.Wait && !kinClosing {
			return client.ErrBusy
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// unlockHere takes a range out of what lockHere granted, and has those who wait there look again.
func (t *lockTable) unlockHere(o *owner, r *client.LockRange) {
	t.mu.Lock()
	defer t.mu.Unlock()
	o.here = lockranges.Without(o.here, r)
	o.file.announce()
}
