//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/sdk/write"
)

// Flush is the close of any one descriptor.
func (f *fileCalls) Flush(signal <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	c := f.changing(signal, in.Caller)
	h := f.table.handle(in.Fh)
	writes := false
	f.table.locked(func() {
		h.closedByOpener = h.closedByOpener || in.Pid == h.opener.Pid
		writes = h.file != nil
	})
	var err error
	if writes {
		f.outlastRival(c, h)
		err = f.saveAnd(c, h.node, onClose, func(ctx context.Context) error { return f.checkClose(ctx, h) })
	}
	return c.end(cmp.Or(err, f.locks.unlockAtClose(c, h.node, in.LockOwner)))
}

// Fsync saves the file, whichever descriptor it was written through.
func (f *fileCalls) Fsync(signal <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	n := f.table.node(in.NodeId)
	if f.table.stateOf(n).file == nil {
		return fuse.OK
	}
	c := f.changing(signal, in.Caller)
	h := f.table.handle(in.Fh)
	return c.end(f.saveAnd(c, n, onSync, func(ctx context.Context) error { return f.checkSync(ctx, h) }))
}

// saveAnd is happen for a close or a sync, which must leave the bytes saved or kept even if it gives up.
// The check follows under the file's mu.
func (f *fileCalls) saveAnd(ctx context.Context, n *node, e event, check func(context.Context) error) error {
	if f.files.awaitFinishes(ctx) != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		cancel() // The save fails at once, and so is kept.
	}
	file, err := f.table.lockFileAt(n, func(file *openFile) error { return f.lockToKeep(ctx, file) })
	if file == nil {
		return err
	}
	err = f.saveAndCheck(ctx, file, e, check)
	file.mu.Unlock()
	if err == nil {
		f.files.uniteAfterSave(ctx, file)
	}
	return err
}

func (f *fileCalls) saveAndCheck(ctx context.Context, file *openFile, e event, check func(context.Context) error) error {
	if err := f.files.step(ctx, file, e); err != nil {
		return err
	}
	if file.lostStart {
		return errLostStart
	}
	return check(ctx)
}

// checkClose follows the save of a close, and fails if the program must hear what has become of its file.
func (f *fileCalls) checkClose(ctx context.Context, h *handle) error {
	file := h.file
	if err := f.keepLive(ctx, file); err != nil {
		return mayYetHappen(err)
	}
	if f.takenAway(ctx, file) {
		return errRemoved // The program should know that its output is not where it put it.
	}
	if err := f.checkClones(ctx, file); err != nil {
		return err
	}
	return f.checkOwner(ctx, h)
}

// keepLive ends every close. Servers ask only about live writers, so a close that leaves the file unfinished succeeds
// only if its writer is live. It runs under the file's mu.
func (f *fileCalls) keepLive(ctx context.Context, file *openFile) error {
	finishes := rules[file.state].on[onRelease] == finish || (file.state == scratch && file.unsaved == nil)
	if !finishes || !file.announced {
		return nil
	}
	for range maxRaces {
		if live, err := file.bytes.StaysNamed(ctx); live || err != nil {
			return err
		}
		if err := f.files.save(ctx, file, write.SaveOptions{}); err != nil {
			return err
		}
	}
	return errNoAnswer
}

// takenAway reports whether another client has removed what was written to a file. That does not count if the file
// was published by a rename while open, and the next publisher has taken the name. It runs under the file's mu.
func (f *fileCalls) takenAway(ctx context.Context, file *openFile) bool {
	if file.state != trashed || !(file.written || file.announced) || f.table.stateOf(file.first).gone != errRemoved {
		return false
	}
	renamed := false
	f.table.locked(func() { renamed = file.renamed })
	if renamed {
		if _, err := f.stat(ctx, f.pathOf(file.first)); err == nil {
			return false
		}
	}
	err := f.files.save(ctx, file, write.SaveOptions{}) // This finds the file if it has been restored.
	return file.written && (err != nil || file.state == trashed)
}

// lockToKeep takes the file's mu. If ctx ends first, it has the timer's save give way.
func (f *fileCalls) lockToKeep(ctx context.Context, file *openFile) error {
	err := f.files.lockBetweenAppends(ctx, file)
	if err == nil {
		return nil
	}
	f.table.locked(func() {
		if file.yield != nil {
			file.yield()
		}
	})
	briefly, cancel := context.WithTimeout(f.ctx, f.timing.interruptLook)
	defer cancel()
	if file.mu.LockWithin(briefly) != nil {
		return err // Another request is at the file, so the RELEASE is yet to come.
	}
	return nil
}

// closing is a RELEASE that leaves something to commit: the finish of a file, or the end of locks.
type closing struct {
	ids    []entryID     // These are of the file, and of its clones.
	queued chan struct{} // It is closed once this mount's later writes are sure to commit after the finish.
	// finished is closed once the file is, and done once its locks have ended too.
	finished, done chan struct{}
	// endless is set once it is known to have no bytes to lose. No program waits for it, and none would hear of a
	// failure. So it then ignores the client's Timeout, and those who wait for it give up instead: see outwait.
	endless atomic.Bool
}

// beginClosing runs under the table's mutex.
func (t *table) beginClosing(c *closing) {
	c.queued, c.finished, c.done = make(chan struct{}), make(chan struct{}), make(chan struct{})
	t.closing[c] = true
	t.unqueued = append(t.unqueued, c)
}

// markQueued may be called again.
func (t *table) markQueued(c *closing) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := slices.Index(t.unqueued, c); i >= 0 {
		t.unqueued = slices.Delete(t.unqueued, i, i+1)
		close(c.queued)
	}
}

func (t *table) endClosing(c *closing) {
	t.locked(func() { delete(t.closing, c) })
	close(c.done)
}

// released is RELEASE. The reader of the device calls it before it reads any later request, so it must not wait.
func (f *openFiles) released(_, number uint64) {
	t := f.table
	t.mu.Lock()
	defer t.mu.Unlock()
	h := t.handles[number]
	if h == nil {
		return
	}
	n, file := h.node, h.node.file
	delete(t.handles, number)
	delete(n.handles, h)
	if len(n.handles) == 0 {
		without(t.open, n.id, n)
		f.dropBody(n)
	}
	if h.file != nil {
		file.writers--
	}
	if file != nil && (file.writers > 0 || file.closing != nil) {
		file = nil
	}
	var owners []*owner
	if h.locker {
		owners = f.locks.endingWith(h)
	}
	if file == nil && len(owners) == 0 {
		return
	}
	if h.file != nil && file != nil && len(owners) == 0 && f.joinGroup(file) {
		return
	}
	c := &closing{ids: []entryID{n.id, n.at.id()}}
	if file != nil {
		file.closing = c
		for _, clone := range file.clones {
			c.ids = append(c.ids, entryID(clone.Id))
		}
	}
	t.beginClosing(c)
	go f.carryOut(c, h, file, owners)
}

// carryOut finishes the file, unless that is nil, and then ends the locks. So the next holder finds it whole.
func (f *openFiles) carryOut(c *closing, h *handle, file *openFile, owners []*owner) {
	if file != nil {
		file.mu.Lock()
		if h.file != nil {
			ctx := f.ctx
			if !file.bytes.Dirty() {
				ctx = f.endless(c)
			}
			_ = f.step(ctx, file, onRelease) // A failure is logged, and the bytes are kept.
		}
		f.letGo(file)
		file.mu.Unlock()
	}
	f.table.markQueued(c)
	close(c.finished)
	f.locks.unlockAtRelease(f.endless(c), h.node, owners)
	f.table.endClosing(c)
}

func (f *openFiles) endless(c *closing) context.Context {
	c.endless.Store(true)
	return conn.WithoutTimeout(f.ctx)
}

// outwait runs a wait for what another is doing. If that is an endless closing, the client's Timeout bounds the wait.
func (f *openFiles) outwait(ctx context.Context, wait func(context.Context) error, cause func() *closing) error {
	for {
		bounded, cancel := conn.Bound(ctx, f.conn.Options().Timeout)
		err := wait(bounded)
		cancel()
		if err == nil || ctx.Err() != nil {
			return err
		}
		if c := cause(); c != nil && c.endless.Load() {
			return errNoAnswer
		}
	}
}

// finish saves any rest, and takes the writer's name off. It runs under the file's mu.
// Queued is as in write.SaveOptions.
func (f *openFiles) finish(ctx context.Context, file *openFile, queued func()) error {
	if file.unsaved == nil && !file.announced && !file.bytes.Saves() {
		return nil
	}
	if (file.state == clean || file.state == trashed) && file.announced && file.bytes.CanBeNoted() {
		file.bytes.FoundAt(f.refOf(file.first))
		notes := f.keeper.notebook.NewNotes()
		defer notes.Erase()
		f.note(notes, file)
	}
	if file.state == clean || file.state == trashed {
		f.finishClones(ctx, file)
	}
	// What another has removed is in no later version, and takes long to reach the trash. So no write waits for it.
	if queued != nil && f.table.stateOf(file.first).gone == errRemoved {
		queued()
		queued = nil
	}
	o := write.SaveOptions{Stage: api.Save_FINISHED, Queued: queued}
	err := f.save(ctx, file, o)
	// After a long outage the servers may no longer know what became of it. It is then sent as a new write.
	if errors.Is(err, api.Code_UNKNOWN) && !file.bytes.Dirty() {
		err = f.save(ctx, file, o)
	}
	return f.keepIfFailed(file, o, err)
}

// letGo ends a file that has no writer, unless it has readers and no name. It runs under the file's mu.
func (f *openFiles) letGo(file *openFile) {
	needed := false
	f.table.locked(func() {
		file.timer.Stop()
		file.closing = nil
		for n := range file.nodes {
			needed = needed || (file.nameless() && len(n.handles) > 0)
		}
		if !needed {
			f.detach(file)
		}
	})
	if needed {
		return
	}
	kept := file.state == failed
	file.state = ended
	f.retire(file)
	if kept {
		f.keeper.poke()
	}
}

// awaitFinishes comes before each write.
// So if "mv out final" or "touch done" succeeds, what was closed before is whole.
func (f *openFiles) awaitFinishes(ctx context.Context) error {
	var unqueued []*closing
	f.table.locked(func() { unqueued = slices.Clone(f.table.unqueued) })
	for _, c := range unqueued {
		if err := f.awaitSign(ctx, c, c.queued); err != nil {
			return err
		}
	}
	return nil
}

// awaitCloses waits until the RELEASEs of some files that have been read so far are carried out.
func (f *openFiles) awaitCloses(ctx context.Context, ids ...entryID) error {
	return f.awaitClosings(ctx, func(c *closing) chan struct{} {
		if !c.isOfAny(ids) {
			return nil
		}
		return c.done
	})
}

func (f *openFiles) awaitAllCloses(ctx context.Context) error {
	return f.awaitClosings(conn.WithoutTimeout(ctx), func(c *closing) chan struct{} { return c.done })
}

func (c *closing) isOfAny(ids []entryID) bool {
	return slices.ContainsFunc(c.ids, func(id entryID) bool { return slices.Contains(ids, id) })
}

// awaitClosings waits for one sign of each closing, or for none if signOf returns nil.
func (f *openFiles) awaitClosings(ctx context.Context, signOf func(*closing) chan struct{}) error {
	awaited := map[*closing]chan struct{}{}
	f.table.locked(func() {
		for c := range f.table.closing {
			if sign := signOf(c); sign != nil {
				awaited[c] = sign
			}
		}
	})
	for c, sign := range awaited {
		if err := f.awaitSign(ctx, c, sign); err != nil {
			return err
		}
	}
	return nil
}

func (f *openFiles) awaitSign(ctx context.Context, c *closing, sign <-chan struct{}) error {
	wait := func(ctx context.Context) error {
		select {
		case <-sign:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return f.outwait(ctx, wait, func() *closing { return c })
}

// asked answers a server that is about to refuse somebody because of this mount's open files or locks.
// It returns once those whose last close has returned are finished, and also unlocked if the question names a lock.
// No other answer may wait for a release, which waits for this mount's writes: those may be waiting for the asker.
func (f *fileSystem) asked(ctx context.Context, q *api.Question) {
	defer f.files.keepFromExpiry(ctx, q.GetExpiring())
	ids := f.locks.holders.filesOf(q.GetClaims())
	// From here on a release of those claims is committed. The servers ask again if this fails.
	_ = f.conn.Yield(ctx, q.GetClaims()...)
	for _, id := range q.GetFiles() {
		ids = append(ids, entryID(id))
	}
	var numbers []uint64
	f.table.locked(func() {
		for _, nodes := range f.table.open {
			for _, n := range nodes {
				claimed := n.has(func(h *handle) bool { return h.file != nil || h.locker })
				cloned := n.file != nil && len(n.file.clones) > 0
				if claimed && (q.GetAll() || cloned || slices.Contains(ids, n.id) || slices.Contains(ids, n.at.id())) {
					numbers = append(numbers, n.number)
				}
			}
		}
	})
	// After any failure the files count as still open.
	if len(numbers) > 0 && f.kernel().Drain(ctx, numbers...) != nil {
		return
	}
	_ = f.files.awaitClosings(conn.WithoutTimeout(ctx), func(c *closing) chan struct{} {
		switch {
		case !q.GetAll() && !c.isOfAny(ids):
			return nil
		case len(q.GetClaims()) > 0:
			return c.done
		}
		return c.finished
	})
}
