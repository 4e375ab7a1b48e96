//go:build linux

package mount

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
)

// This file moves open nodes on to what other clients have saved, for tail -f and for locks.

const (
	// appendsWait is how long a reader waits for a look for appends. What comes later shows at its next call.
	appendsWait = 250 * time.Millisecond
	// bystanderPause is the time between looks at the readers that are in the way of a lock.
	bystanderPause = 5 * time.Millisecond
)

var errBystander = fmt.Errorf("it has changed since it was opened, and a reader with no lock has the old bytes: %w",
	syscall.ESTALE)

// followAppends now and then has the readers of n see what has been appended. No byte that they had changes.
func (f *fileCalls) followAppends(ctx context.Context, n *node) {
	due, growing := false, false
	f.table.locked(func() {
		read := n.has(func(h *handle) bool { return h.file == nil })
		growing = n.at.GetUnfinished() && n.file == nil
		due = read && f.at == nil && !n.diverged && (growing || time.Since(n.looked) >= f.timing.tail)
		if due {
			n.looked = time.Now()
		}
	})
	if !due {
		return
	}
	if growing {
		f.lookForAppends(ctx, n)
		return
	}
	// The reader of a whole file needs no server, so it is not made to wait out an outage.
	done := make(chan struct{})
	go func() {
		defer close(done)
		ctx, cancel := context.WithTimeout(f.ctx, tendEvery)
		defer cancel()
		f.lookForAppends(ctx, n)
	}()
	select {
	case <-done:
	case <-time.After(appendsWait):
	}
}

// tendReaders looks for appends on behalf of readers that may never ask. Linux ends an asynchronous read that bypasses its
// cache at the size that it has, and so it does a sendfile. A file is looked at less often as its last change ages.
func (f *fileCalls) tendReaders() {
	for retry.Sleep(f.ctx, 2*f.timing.tail) {
		f.lookForReaders()
	}
}

func (f *fileCalls) lookForReaders() {
	const ageShare, maxPause = 8, time.Minute
	var due []*node
	f.table.locked(func() {
		for _, nodes := range f.table.open {
			for _, n := range nodes {
				pause := min(time.Since(time.Unix(0, n.attrs.ctime))/ageShare, maxPause)
				reads := n.has(func(h *handle) bool { return h.file == nil && (h.direct || n.at.GetUnfinished()) })
				if reads && n.gone == nil && !n.diverged && time.Since(n.looked) >= pause {
					due = append(due, n)
				}
			}
		}
	})
	for _, n := range due {
		f.lookForAppends(f.ctx, n)
	}
}

// lookForAppends leaves the readers with what they have if it fails.
func (f *fileCalls) lookForAppends(ctx context.Context, n *node) {
	s, err := f.names.look(ctx, n)
	state := f.table.stateOf(n)
	switch {
	case err != nil || s.compareBytes(state.at) <= 0:
	case s.extends(state.at):
		_ = f.files.advance(ctx, n, s)
	case state.file == nil:
		f.table.locked(func() { n.diverged = true })
	}
}

// advance has n show a later sight of its file.
func (f *openFiles) advance(ctx context.Context, n *node, s sight) error {
	for done := !f.mayFollow(n, s); !done; {
		file, err := f.lockFile(ctx, n)
		if err != nil {
			return err
		}
		if file != nil {
			f.rebase(file, s)
			file.mu.Unlock()
			return nil
		}
		f.table.locked(func() {
			done = n.file == nil
			if done && s.compareBytes(n.at) > 0 {
				f.moveOn(n, s, true)
			}
		})
	}
	return nil
}

// publish has the kernel drop its pages and its size of n, if n has moved on since it was last told.
//
// The kernel asks for the size again at the next read. But it drops the answer if another notification comes
// meanwhile, and the read then ends at the old size. For a mapping it never asks.
// Nor does it before an append, whose position it takes from the size. So it is also given the size.
func (f *common) publish(n *node) {
	if n.kind != syscall.S_IFREG || !f.table.stateOf(n).shifted {
		return
	}
	n.publishing.Lock()
	defer n.publishing.Unlock()
	var stale, grown bool
	var size uint64
	f.table.locked(func() {
		stale, grown, size = n.stale, n.grown, n.shown().size
		n.stale = false
		n.grown = false
	})
	if grown && size > 0 { // This comes first, since the kernel cuts what it writes back at its own size.
		f.kernel().Extend(n.number, size)
	}
	if stale {
		f.kernel().InodeNotify(n.number, 0, 0)
	}
}

// refresh follows the grant of a lock. The handle, and all that write the file here, then show its newest bytes.
func (f *fileLocks) refresh(ctx context.Context, h *handle, thread uint32) error {
	n := h.node
	s, err := f.names.look(ctx, n)
	f.dropAttrs(n.id)
	if isGone(err) {
		return f.checkHeir(ctx, h)
	}
	if err != nil {
		return err
	}
	a := attrsOf(s.Entry, f.owner)
	if !a.isFile() {
		return nil
	}
	if !f.files.mayFollow(n, s) {
		return syscall.EACCES
	}
	if err := f.awaitBystanders(ctx, n, s); err != nil {
		return err
	}
	if file := f.table.stateOf(n).file; file != nil && f.files.staysBehind(file, h, s) {
		return errOldWriter
	}
	nodes := []*node{n}
	for _, file := range f.files.filesOf(n.id) {
		if !f.files.mayFollow(file.first, s) || f.files.staysBehind(file, h, s) {
			continue
		}
		if err := f.files.lock(ctx, file); err != nil {
			return err
		}
		if err := f.files.followLock(ctx, h, file, s); err != nil {
			file.mu.Unlock()
			return err
		}
		f.table.locked(func() { nodes = slices.AppendSeq(nodes, maps.Keys(file.nodes)) })
		file.mu.Unlock()
	}
	if err := f.files.unite(ctx, n.id); err != nil {
		return err
	}
	if err := f.files.advance(ctx, n, s); err != nil {
		return err
	}
	for _, each := range nodes {
		f.publish(each)
		if err := f.names.shorten(ctx, each, thread); err != nil {
			return err
		}
	}
	f.askRivals(ctx, n, s)
	return nil
}

// dropAttrs has the kernel ask again for the attributes of an open file. It keeps none of a node that has shifted.
func (f *common) dropAttrs(id entryID) {
	var numbers []uint64
	f.table.locked(func() {
		for _, n := range f.table.open[id] {
			if !n.shifted {
				numbers = append(numbers, n.number)
			}
		}
	})
	for _, number := range numbers {
		f.kernel().InodeNotify(number, -1, 0)
	}
}

// catchUp is settleWriters, even for a writer whose save is in doubt.
func (f *openFiles) catchUp(ctx context.Context, s sight) error {
	if err := f.settleWriters(ctx, s); err != nil {
		return err
	}
	for _, file := range f.filesOf(s.id()) {
		behind := false
		f.table.locked(func() { behind = file.writers > 0 && s.compareBytes(file.first.at) > 0 && file.mergesWith(s) })
		if !behind {
			continue
		}
		if err := file.mu.LockWithin(ctx); err != nil {
			return err
		}
		err := f.resolve(ctx, file, s)
		file.mu.Unlock()
		if err != nil {
			return err
		}
	}
	if err := f.unite(ctx, s.id()); err != nil {
		return err
	}
	return f.settleWriters(ctx, s)
}

// resolve comes before a rebase that must succeed. If a sight may have some of the unsaved writes already, by a save
// in doubt, it finds that out. It runs under the file's mu.
func (f *openFiles) resolve(ctx context.Context, file *openFile, s sight) error {
	if file.state > failed || !file.bytes.Dirty() || s.compareBytes(f.table.stateOf(file.first).at) <= 0 {
		return nil
	}
	err := file.bytes.Resolve(ctx, s.version)
	if unanswered(err) {
		return fmt.Errorf("%w: %v", errNoAnswer, err) // The caller's own request has changed nothing.
	}
	f.resized(file)
	if !file.bytes.Unsaved() {
		file.state = rules[file.state].written // The kept save is made. The next has the attributes, and the stage.
	}
	return err
}

// mayFollow reports false if the file has been rewritten, and may now shut out somebody who has n open.
func (f *openFiles) mayFollow(n *node, s sight) (may bool) {
	f.table.locked(func() { may = !f.shutsOut(s, n) })
	return may
}

// awaitBystanders waits until no reader would have its bytes changed by another's lock.
//
// Handles on one node share the kernel's pages, and Linux cannot part them. A reader that has never asked for a lock
// is to keep what it opened, so if it stays, it is the lock that fails. The locker can open the file again.
// The readers of a file that is open for writing here follow its changes in place anyway.
func (f *fileLocks) awaitBystanders(ctx context.Context, n *node, s sight) error {
	// The wait is counted in looks, so that a mount which was paused first reads what the kernel has for it.
	for range f.timing.bystander / bystanderPause {
		exposed := false
		f.table.locked(func() {
			inPlace := n.file != nil && s.GetBorn() == n.at.GetBorn()
			changes := s.compareBytes(n.at) > 0 && !s.extends(n.at) && n.at.GetSize() > 0
			exposed = changes && !inPlace && n.has(func(h *handle) bool { return h.file == nil && !h.locker })
		})
		if !exposed {
			return nil
		}
		if !retry.Sleep(ctx, bystanderPause) {
			return ctx.Err()
		}
	}
	return errBystander
}
