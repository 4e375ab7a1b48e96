//go:build linux

package mount

// Nearly every open or stat of a file follows a lookup in the same system call, which has found its newest bytes.
// But the kernel looks nothing up for a file that is bound into a container, or that is reached by /dev/fd, and its
// request does not say so. So a lookup counts only for what its own thread asks right afterwards. Any other request
// looks for itself.

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
)

const (
	// sameCall is how long a lookup counts. A system call that takes longer only makes one more request.
	sameCall = time.Millisecond
	// maxFinds bounds the threads whose last lookups are remembered.
	maxFinds = 4096
	// openedToRun is the kernel's __FMODE_EXEC, which is among the flags of the open that execve makes.
	openedToRun = 0x20
)

var errOldInode = fmt.Errorf("it has changed, and its old bytes are still open through this inode: %w", syscall.ESTALE)

// lastFind is the last file that a thread has found.
type lastFind struct {
	sight
	at time.Time
	// refused means that its open has given ESTALE. Linux then walks the path again, once, in the same system call.
	refused   bool
	rejoining *rejoining // It is set if that is to lead to another node.
	// retried means that its create has given ESTALE, so that the open which follows cannot have another walk.
	retried bool
}

// noteFind follows a lookup. It runs under the table's mutex.
func (t *table) noteFind(thread uint32, s sight) {
	if last := t.finds[thread]; s.GetKind() == api.Kind_FILE && (!last.refused || last.id() != s.id()) {
		t.setFind(thread, lastFind{sight: s, at: time.Now(), retried: last.retried})
	}
}

func (t *table) setFind(thread uint32, find lastFind) {
	if len(t.finds) == maxFinds {
		clear(t.finds)
	}
	t.finds[thread] = find
}

func (last lastFind) mayWalkAgain() bool { return !last.refused && !last.retried }

// noteRetry follows a thread's create that gives ESTALE.
func (t *table) noteRetry(thread uint32) {
	if thread != 0 {
		t.locked(func() { t.setFind(thread, lastFind{retried: true}) })
	}
}

// justFound reports whether a request about n is part of the system call that made a lookup.
// Thread 0 is any outside the mount's PID namespace.
func (last lastFind) justFound(n *node, thread uint32) bool {
	return thread != 0 && last.id() == n.id && time.Since(last.at) < sameCall
}

// sightToOpen returns the oldest bytes that an open may show. The sight is empty if n's own will do.
func (f *fileCalls) sightToOpen(ctx context.Context, n *node, h *handle, last lastFind) (s sight, err error) {
	switch {
	case f.at != nil:
		return sight{}, nil
	case last.refused && last.id() == n.id:
		return last.sight, nil
	case last.justFound(n, h.opener.Pid):
		s = last.sight
	default:
		s, err = f.names.look(ctx, n)
	}
	if isGone(err) {
		return sight{}, nil // It is the old file that is opened, as on a local disk.
	}
	if err != nil || h.onlyAppends() || !f.writtenElsewhere(s) {
		return s, err
	}
	return f.askWriters(ctx, n) // What a mapping wrote is saved only after its program has gone: see mapped.go.
}

func (h *handle) onlyAppends() bool {
	return !mayRead(h.flags) && h.flags&(syscall.O_APPEND|syscall.O_TRUNC) == syscall.O_APPEND
}

// writtenElsewhere reports whether a file may have a live writer other than this mount.
func (f *fileCalls) writtenElsewhere(s sight) bool {
	others := int(s.GetWriters()) - int(s.GetDeadWriters())
	f.table.locked(func() {
		for _, file := range f.table.files[s.id()] {
			if file.namedIn != 0 && file.namedIn == s.GetBorn() {
				others--
			}
		}
	})
	return others > 0
}

// openFresh is open for a node that may be out of date.
func (f *fileCalls) openFresh(ctx context.Context, n *node, h *handle, dropSetID bool) error {
	t, thread := f.table, h.opener.Pid
	var last lastFind
	t.locked(func() {
		last = t.finds[thread]
		delete(t.finds, thread)
	})
	s, err := f.sightToOpen(ctx, n, h, last)
	if err != nil {
		return err
	}
	t.locked(func() {
		if s.Entry != nil && len(n.handles) > 0 && f.files.shutsOut(s, n) && !attrsOf(s.Entry, f.owner).admits(h) {
			s = sight{} // To those whom a successor shuts out, their file counts as removed.
		}
		if !mayWrite(h.flags) && n.isRunning() {
			s = sight{} // On a local disk a running program can only be replaced, and its inode keeps its bytes.
		}
	})
	err = f.files.renew(ctx, n, s)
	if errors.Is(err, errOldInode) && last.mayWalkAgain() {
		t.locked(func() {
			t.unname(n)
			t.setFind(thread, lastFind{sight: s, refused: true})
		})
		return err
	}
	// The second walk has led to the same inode, so no other can be had.
	if errors.Is(err, errOldInode) && (h.onlyAppends() || h.flags&syscall.O_TRUNC != 0) {
		err = nil // The old bytes do not matter to it.
	}
	for looks := f.timing.bystander / bystanderPause; errors.Is(err, errOldInode) && looks > 0; looks-- {
		if !retry.Sleep(ctx, bystanderPause) {
			return ctx.Err()
		}
		err = f.files.renew(ctx, n, s)
	}
	if err != nil {
		return err
	}
	if err := f.names.rejoin(n, s, thread, last); err != nil {
		return err
	}
	h.mayWalkAgain = thread != 0 && last.mayWalkAgain()
	return f.open(ctx, n, h, s, dropSetID)
}

// renewInPlace is renew for a lookup, which also gives the attributes. The kernel keeps none of the node from then on.
func (f *openFiles) renewInPlace(ctx context.Context, n *node, s sight) error {
	if err := f.renew(ctx, n, s); err != nil {
		return err
	}
	f.table.locked(func() {
		if a := attrsOf(s.Entry, f.owner); !n.shifted || !a.equal(n.attrs) {
			n.learn(s, a)
			f.shift(n)
		}
	})
	return nil
}

// renew moves a node on to a later sight, unless somebody is to keep its old bytes.
func (f *openFiles) renew(ctx context.Context, n *node, s sight) error {
	if s.Entry == nil || s.compareBytes(f.table.stateOf(n).at) <= 0 {
		return nil
	}
	if err := f.awaitCloses(ctx, n.id); err != nil {
		return err
	}
	if err := f.catchUp(ctx, s); err != nil {
		return err
	}
	a := attrsOf(s.Entry, f.owner)
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	// The kernel may have let an opener in by the old file's permissions.
	sameAccess := !f.AllowOther || s.GetBorn() == n.at.GetBorn() || (a.mode == n.attrs.mode && a.owner == n.attrs.owner)
	switch {
	case s.compareBytes(n.at) <= 0:
		return nil
	case n.file != nil || (len(n.handles) > 0 && !s.extends(n.at)) || !sameAccess || !a.isFile():
		return errOldInode
	}
	f.moveOn(n, s, true)
	return nil
}

// renewUnopened comes before the stat of a file that nobody has open, unless a lookup has.
func (f *fileCalls) renewUnopened(ctx context.Context, n *node, thread uint32) error {
	due := func() (is bool) {
		f.table.locked(func() { is = len(n.handles) == 0 && !f.table.finds[thread].justFound(n, thread) })
		return is
	}
	if f.at != nil || !due() {
		return nil
	}
	s, err := f.names.look(ctx, n)
	if isGone(err) {
		return nil
	}
	if err != nil {
		return err
	}
	if err := f.files.renew(ctx, n, s); due() { // Otherwise somebody has opened it meanwhile.
		return err
	}
	return nil
}

// noteName follows each save. It runs under the table's mutex, and nobody else may be using the file's bytes.
func (file *openFile) noteName() {
	file.namedIn = 0
	if file.bytes.Named() {
		file.namedIn = file.bytes.Base().Entry.GetBorn()
	}
}
