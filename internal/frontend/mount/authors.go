//go:build linux

package mount

// A lock binds the writes of its holder's user (sdk/conn/holds.go). A save may be made for another user, or by a timer,
// so each open file knows the authors of its unsaved writes. Without AllowOther there is one user, and none is named.

import (
	"context"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// changingThrough is changing for a request through a descriptor, which may be nil. The change is its opener's too: a
// daemon drops its rights after it has locked its file, and sudo is given its caller's descriptors.
func (f *common) changingThrough(signal <-chan struct{}, caller fuse.Caller, h *handle) call {
	c := f.changing(signal, caller)
	if f.AllowOther && h != nil && h.opener.Uid != caller.Uid {
		c.Context = conn.WithAuthors(c.Context, []uint32{h.opener.Uid})
	}
	return c
}

// admitAuthor comes before a request changes an open file. It runs under the file's mu.
func (f *fileCalls) admitAuthor(ctx context.Context, file *openFile) error {
	authors := file.authorsWith(conn.UsersOf(ctx)...)
	if f.conn.FencedFor(authors) {
		return client.ErrLockLost
	}
	file.authors.Store(&authors)
	return nil
}

// noteMappers comes before a write-back, which names no user. Whoever has the file open for writing may have mapped it,
// and root may have passed its descriptor to anybody. It runs under the file's mu.
func (f *fileCalls) noteMappers(file *openFile) {
	mappers := f.files.openersOf(file)
	if len(mappers) == 0 || slices.Contains(mappers, 0) {
		mappers = []uint32{conn.NoUser}
	}
	file.authors.Store(new(file.authorsWith(mappers...)))
}

// authorsWith runs under the file's mu. It leaves the stored list as it is.
func (file *openFile) authorsWith(users ...uint32) (authors []uint32) {
	if stored := file.authors.Load(); stored != nil && (file.unsaved != nil || file.bytes.Dirty()) {
		authors = slices.Clip(*stored)
	}
	for _, user := range users {
		if !slices.Contains(authors, user) {
			authors = append(authors, user)
		}
	}
	return authors
}

func (f *openFiles) openersOf(file *openFile) (openers []uint32) {
	f.table.locked(func() {
		for n := range file.nodes {
			for h := range n.handles {
				if h.file != nil && f.AllowOther {
					openers = append(openers, h.opener.Uid)
				}
			}
		}
	})
	return openers
}

// authorsOf returns the users whose locks bind the saves of a file. For one that nobody has written, those are its openers.
func (f *openFiles) authorsOf(file *openFile) []uint32 {
	if stored := file.authors.Load(); stored != nil {
		return *stored
	}
	return f.openersOf(file)
}

// underLock reports whether a lock that binds the saves of a file is held, or is being asked for.
func (f *fileLocks) underLock(file *openFile) bool {
	authors := f.files.authorsOf(file)
	f.holders.mu.Lock()
	defer f.holders.mu.Unlock()
	for _, locked := range f.holders.files {
		for _, o := range locked.owners {
			if conn.Binds(o.lock.User(), authors) {
				return true
			}
		}
	}
	return false
}

// noteLocker has an owner's lock bind the user who asks for it. One that two users share binds everybody, and so does
// one that is taken through another's descriptor.
func (f *fileLocks) noteLocker(o *owner, h *handle, user uint32) {
	if !f.AllowOther {
		return
	}
	f.holders.mu.Lock()
	defer f.holders.mu.Unlock()
	if h.opener.Uid != user || (o.hasLocker && o.lock.User() != user) {
		user = conn.NoUser
	}
	o.hasLocker = true
	o.lock.SetUser(user)
}
