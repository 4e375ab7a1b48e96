//go:build linux

package mount

// Linux locks a directory for as long as a CREATE in it takes, so threads that create there take turns, a commit each.
// But where the kernel checks permissions, the same open asks for the new file's attributes once it has unlocked the
// directory, and fails if that fails. So under AllowOther the CREATE only hands out numbers, and that GETATTR commits:
//
//	directory locked:  LOOKUP, CREATE (answered at once, with a stand-in node and handle)
//	unlocked:          GETATTR (commits, and the real node and handle take over those numbers)
//
// No other request can reach the stand-in, since no lookup finds it. If the GETATTR never comes, nothing has happened.

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
)

// rivalsFor is how long creates in a directory commit at once, after a plain open there has met another client's file.
const rivalsFor = time.Minute

// promise is a create that the kernel has been told of, and that has not been committed.
type promise struct {
	dir    *node
	name   string
	in     fuse.CreateIn
	node   *node // This is the stand-in.
	handle uint64
	begun  bool          // It is under the table's mutex.
	done   chan struct{} // It is closed when its GETATTR ends.
}

// promiseCreate reports false if a create must be committed at once.
func (f *fileCalls) promiseCreate(dir *node, name string, in *fuse.CreateIn, out *fuse.CreateOut) bool {
	if !f.AllowOther || !mayWrite(in.Flags) {
		return false
	}
	direct := !f.newHandle(in.Flags, in.Caller).needsCache
	t := f.table
	t.mu.Lock()
	defer t.mu.Unlock()
	if in.Flags&syscall.O_EXCL == 0 && time.Since(dir.metRival) < rivalsFor {
		return false
	}
	a := newAttrs(in.Owner, syscall.S_IFREG|in.Mode&permissions)
	n := t.add(sight{Entry: &api.Entry{}}, a)
	n.gone = errUnlinked
	t.last++
	n.promise = &promise{dir: dir, name: name, in: *in, node: n, handle: t.last, done: make(chan struct{})}
	out.NodeId = n.number
	a.fill(&out.Attr)
	out.Ino = n.id.inode()
	f.describeHandle(&handle{number: t.last, direct: direct}, &out.OpenOut)
	return true
}

// keepPromise is the GETATTR of a stand-in.
func (f *fileCalls) keepPromise(signal <-chan struct{}, p *promise, out *fuse.AttrOut) fuse.Status {
	c := f.changing(signal, p.in.Caller)
	t := f.table
	again := false
	t.locked(func() {
		again, p.begun = p.begun, true
		if !again {
			t.promises[p.dir.id] = append(t.promises[p.dir.id], p)
		}
	})
	if again {
		return c.end(errUnlinked)
	}
	defer close(p.done)
	defer t.locked(func() { without(t.promises, p.dir.id, p) })

	h, err := f.create(c, p.dir, p.name, &p.in, p)
	if errors.Is(err, api.Code_EXISTS) && p.in.Flags&syscall.O_EXCL == 0 {
		// The kernel walks the path again, and checks the rival's permissions. It does that only once.
		f.table.locked(func() { p.dir.metRival = time.Now() })
		f.table.noteRetry(p.in.Pid)
		err = syscall.ESTALE
	}
	if err == nil {
		out.SetTimeout(f.describe(h.node, &out.Attr))
	}
	return c.end(err)
}

// awaitPromises is for a lookup that has found a file. If this mount has just made that, its node is on its way.
func (f *fileNames) awaitPromises(ctx context.Context, dir *node, name string) error {
	var awaited []*promise
	f.table.locked(func() {
		for _, p := range f.table.promises[dir.id] {
			if p.name == name {
				awaited = append(awaited, p)
			}
		}
	})
	for _, p := range awaited {
		select {
		case <-p.done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// adoptCreated returns the node for a file that has just been made, and counts it as given to the kernel.
// It takes the place of p's stand-in, unless p is nil. It runs under the table's mutex.
func (f *fileCalls) adoptCreated(dir *node, name string, s sight, p *promise) *node {
	t := f.table
	n := t.add(s, attrsOf(s.Entry, f.owner))
	n.allowance = dir.allowance
	if p != nil {
		delete(t.nodes, n.number)
		n.number = p.node.number
		t.nodes[n.number] = n
	}
	t.countLookup(n)
	// Another thread may have looked the file up already. Its node may be in use, and of later bytes.
	if other := t.child(dir, name); other == nil || other.ref.Version < s.version {
		t.setName(n, dir, name)
	}
	return n
}
