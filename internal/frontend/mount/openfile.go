//go:build linux

package mount

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/sdk/write"
)

// A save holds writes up. So the timer's next comes pausePerSave times its duration later, but within maxSavePause.
const (
	pausePerSave = 10
	maxSavePause = 10 * time.Second
)

// openFile is a file that this mount is writing, from the first writing open until the last such descriptor has gone.
// One that has lost its name lasts until its readers have gone too, since nothing else has its bytes.
type openFile struct {
	first *node // It was opened through this node, whose sight is the base of the unsaved writes.

	// These are under the table's mutex.
	nodes   map[*node]bool
	ids     []entryID  // The table has it under these. A restore from the trash adds one.
	writers int        // This many handles may write it.
	closing *closing   // It is set if the last of those has gone, and that has yet to be carried out.
	renamed bool       // A program on this mount has moved it while it was open.
	unsaved *edits     // It is nil if the entry has all. It is never changed in place, and setting it takes mu too.
	clones  []*api.Ref // These links to it are finished with it.
	// outranClones means that its bytes have changed since the last of those was made.
	outranClones bool
	// displaced means that another client is known to have emptied or replaced it. Setting it takes mu too.
	displaced bool
	// namedIn is the birth of the content whose entry had the writer's name after its last save, or 0.
	namedIn uint64
	// failedUnderLock means that a program was told of a failed save while a lock was held, and none has succeeded since.
	failedUnderLock bool
	yield           func() // It ends a save that the timer has begun, so that a close which gives up can keep the bytes.

	// mu orders all that uses the rest. It is held while a server is waited for.
	mu        conn.LongMutex
	state     fileState
	bytes     *write.Handle
	timer     *time.Timer
	cut       cutAppend // See cached.go.
	attended  *edits    // This was unsaved when the timer last fired.
	readToo   bool      // Its first descriptor may read. Many programs open a file so, and change nothing.
	announced bool      // A save has made it unfinished, or may have.
	written   bool      // Bytes have been written to it, so a close must tell if it is removed.
	ofPart    bool      // Its entry has been told that it is only a part, as when bytes of an unfinished file were copied in.
	toBePart  bool      // Its next save is to tell the entry that it is only a part.
	lostStart bool      // Bytes that it had saved are lost, so every sync and close fails until it is emptied.
	// outlivedLock means that a lock was released while the file had no name, and unsaved writes.
	outlivedLock bool
	failure      error              // This is why it is in the state failed, or could not become live. A save clears it.
	unkept       *write.SaveOptions // It is set while the spool refuses to keep that save.
	aside        *edits             // It has been set aside, and this was unsaved when it was last kept.
	manual       bool               // Its failed save is left for coppice resave.
}

func (file *openFile) nameless() bool {
	return file.state == removed || file.state == trashed || file.state == scratch
}

func newOpenFile(flags uint32) *openFile {
	return &openFile{nodes: map[*node]bool{}, readToo: mayRead(flags)}
}

func (f *openFiles) writeOptions(file *openFile) write.Options {
	saved := func(saved write.Saved) {
		file.announced = true  // That holds for a create, and for the saves that the handle makes by itself.
		if file.first != nil { // A create has no node yet.
			f.recordSave(file, saved)
		}
	}
	opened := func(change *api.Metadata) *api.Opened { return f.openedForSave(file, change) }
	locks := func() write.Locks { return f.locks.locksOf(file) }
	relock := func(ctx context.Context, restored *api.Ref) (write.Locks, bool, error) {
		return f.locks.relock(ctx, file, restored)
	}
	return write.Options{
		Spool: f.Spool, KeepRecent: true, Settle: true, Saved: saved, Opened: opened, Locks: locks, Relock: relock,
		Stays: func() bool { return f.stays(file) },
	}
}

func targetOf(s sight) write.Target {
	return write.Target{Path: s.path, Version: s.version, Entry: s.Entry}
}

// mergesWith reports whether the file's unsaved writes are to be shown over a sight of its entry.
// They are not if that has replaced the content which they are for. It needs the table's mutex.
func (file *openFile) mergesWith(s sight) bool {
	return s.compareBytes(file.first.at) <= 0 || s.GetBorn() == file.first.at.GetBorn()
}

// fileFor returns the file that n shows, or would show if it were opened now, or nil.
func (f *openFiles) fileFor(n *node) *openFile {
	if n.file != nil || n.kind != syscall.S_IFREG {
		return n.file
	}
	for _, file := range slices.Backward(f.table.files[n.id]) {
		if file.writers > 0 && file.mergesWith(n.at) && !f.shutsOut(file.first.at, n) {
			return file
		}
	}
	return nil
}

// register makes file that of n. Like attach, detach, moveOn and shift, it runs under the table's mutex.
func (f *openFiles) register(n *node, file *openFile) {
	file.first = n
	file.noteName()
	file.timer = time.AfterFunc(f.timing.announce, func() { f.attend(file) })
	f.table.addFile(n.id, file)
	f.table.addFile(n.at.id(), file)
	f.attach(n, file)
}

// attach has n show what is written to file, so that the processes of one machine see each other's writes at once.
func (f *openFiles) attach(n *node, file *openFile) {
	if n.file == file {
		return
	}
	n.file = file
	file.nodes[n] = true
	if base := file.first; base.at.compareBytes(n.at) != 0 {
		f.moveOn(n, base.at, true)
	}
}

// detach leaves file's nodes with what was last saved.
func (f *openFiles) detach(file *openFile) {
	f.table.dropFile(file)
	for n := range file.nodes {
		n.file = nil
		f.holdBody(n)
		if file.unsaved != nil {
			f.shift(n)
		}
	}
	clear(file.nodes)
}

// moveOn has n show the bytes of s. Foreign means that they are not just what was written through this mount.
func (f *openFiles) moveOn(n *node, s sight, foreign bool) {
	if s.compareBytes(n.at) == 0 {
		n.learn(s, attrsOf(s.Entry, f.owner))
		return
	}
	f.replaceSight(n, s, foreign)
}

// replaceSight is moveOn for bytes that may differ, whatever their age says.
func (f *openFiles) replaceSight(n *node, s sight, foreign bool) {
	a := attrsOf(s.Entry, f.owner)
	before, extends := n.shown().size, s.extends(n.at)
	n.at = s
	n.attrs.size = a.size
	n.attrs.mtime = a.mtime
	n.learn(s, a)
	n.overshoots = nil
	n.diverged = false
	f.dropBody(n)
	f.holdBody(n)
	if foreign {
		n.shrunk = n.shrunk || (!extends && a.size < before)
		f.shift(n)
	}
}

// shift notes that what the kernel has of n is stale.
func (f *openFiles) shift(n *node) {
	if !n.stale {
		go f.publish(n)
	}
	n.shifted = true
	n.stale = true
	n.grown = true
}

// lock takes the mu of a file that may be closing, or whose save may be waiting for room.
func (f *openFiles) lock(ctx context.Context, file *openFile) error {
	if file.mu.TryLock() {
		return nil
	}
	return f.conn.AwaitOthers(ctx, func(ctx context.Context) error {
		return f.outwait(ctx, file.mu.LockWithin, func() (c *closing) {
			f.table.locked(func() { c = file.closing })
			return c
		})
	})
}

// lockFile returns the file that n shows with its mu held, or nil if there is none.
func (f *openFiles) lockFile(ctx context.Context, n *node) (*openFile, error) {
	return f.table.lockFileAt(n, func(file *openFile) error { return f.lock(ctx, file) })
}

// lockToWrite is lockFile for a handle that may write. It waits for as long as the context lasts.
func (t *table) lockToWrite(ctx context.Context, h *handle) (*openFile, error) {
	return t.lockFileAt(h.node, func(file *openFile) error { return file.mu.LockWithin(ctx) })
}

// lockFileAt is lockFile with any way to take the mu. The node and its handles stay with the file until Unlock.
func (t *table) lockFileAt(n *node, lock func(*openFile) error) (*openFile, error) {
	for file := t.stateOf(n).file; file != nil; {
		if err := lock(file); err != nil {
			return nil, err
		}
		now := t.stateOf(n).file
		if now == file {
			return file, nil
		}
		file.mu.Unlock()
		file = now
	}
	return nil, nil
}

// happen is step for a caller who holds no mutex.
func (f *openFiles) happen(ctx context.Context, file *openFile, e event) error {
	if err := f.awaitFinishes(ctx); err != nil {
		return err
	}
	if err := f.lockBetweenAppends(ctx, file); err != nil {
		return err
	}
	err := f.step(ctx, file, e)
	file.mu.Unlock()
	if err == nil {
		f.uniteAfterSave(ctx, file)
	}
	return err
}

// uniteAfterSave is unite for a save that has succeeded, whatever becomes of this. The next lookup tries again.
func (f *openFiles) uniteAfterSave(ctx context.Context, file *openFile) {
	_ = f.unite(ctx, f.table.stateOf(file.first).at.id())
}

func (f *openFiles) filesOf(id entryID) (files []*openFile) {
	f.table.locked(func() { files = slices.Clone(f.table.files[id]) })
	return files
}

func (f *openFiles) allFiles() (all []*openFile) {
	f.table.locked(func() {
		for id, files := range f.table.files {
			for _, file := range files {
				if id == file.first.id {
					all = append(all, file)
				}
			}
		}
	})
	return all
}

// saveForOthers saves all that this mount has written to an entry, before an act that hands it to others.
func (f *openFiles) saveForOthers(ctx context.Context, id entryID) error {
	for _, file := range f.filesOf(id) {
		f.collectPages(file)
		unsaved := false
		f.table.locked(func() { unsaved = file.unsaved != nil })
		if !unsaved {
			continue // Its mu may be held for its finish, which need not be waited for.
		}
		if err := f.happen(ctx, file, onPublish); err != nil {
			return err
		}
	}
	return nil
}

// attend saves a file that stays open.
func (f *openFiles) attend(file *openFile) {
	began := time.Now()
	ctx, cancel := context.WithCancel(f.unasked())
	defer cancel()
	open := false
	f.table.locked(func() {
		open = file.writers > 0
		file.yield = cancel
	})
	if !open {
		return
	}
	if f.fillsChunk(file) {
		file.timer.Reset(f.timing.save)
		return
	}
	if err := f.happen(ctx, file, onTimer); err != nil && ctx.Err() == nil {
		f.Logger.Warn("an open file could not be saved yet", "path", f.pathOf(file.first), "error", err)
	}
	pause := max(f.timing.save, min(pausePerSave*time.Since(began), maxSavePause))
	file.timer.Reset(pause)
}

// fillsChunk reports whether the timer's save should wait for more bytes. It would cut a chunk short, and hold up a
// program that is still writing. So such a file is saved only once in maxSavePause.
func (f *openFiles) fillsChunk(file *openFile) bool {
	if file.mu.LockWithin(f.ctx) != nil {
		return false
	}
	defer file.mu.Unlock()
	if file.state == ended {
		return false
	}
	flowing := file.unsaved != file.attended
	file.attended = file.unsaved
	inTime := time.Since(file.bytes.SavedAt())+f.timing.save < maxSavePause
	return flowing && inTime && file.bytes.Named() && file.bytes.NeedsChunks()
}

func (f *common) pathOf(n *node) string { return f.table.stateOf(n).ref.Path }

// The rest of this file runs under the file's mu.

// save commits what has been written, with the changes of attributes that wait for it.
func (f *openFiles) save(ctx context.Context, file *openFile, o write.SaveOptions) error {
	if e := file.unsaved; e != nil {
		if err := f.names.renewMode(ctx, file.first, *e); err != nil {
			return err
		}
	}
	o = f.withMetadata(file, o)
	file.bytes.FoundAt(f.refOf(file.first))
	announced, hadBytes := file.announced, file.bytes.Dirty()
	saved, err := file.bytes.Save(ctx, o)
	mayBeApplied := err == nil || errors.Is(err, api.Code_UNKNOWN)
	file.announced = announced || (o.Stage == api.Save_WRITING && mayBeApplied)
	if err != nil {
		return err
	}
	if o.Partial {
		file.ofPart, file.toBePart = true, false
	}
	file.unkept = nil
	file.manual = false
	file.outlivedLock = false
	file.failure = nil
	f.table.locked(func() { file.failedUnderLock = false })
	if saved.Gone || (saved.Displaced && (hadBytes || file.nameless())) {
		file.state = trashed
		return nil
	}
	file.state = clean
	f.resized(file)
	f.table.locked(func() { file.unsaved = nil })
	return nil
}

// withMetadata adds the changes of attributes that wait for a save.
func (f *openFiles) withMetadata(file *openFile, o write.SaveOptions) write.SaveOptions {
	o.Partial = o.Partial || file.toBePart
	if e := file.unsaved; e != nil {
		o.Metadata = e.metadata(f.table.stateOf(file.first).attrs)
		o.MtimeOfWrite = e.mtime != nil && *e.mtime == e.wrote
	}
	return o
}

// recordSave follows every save, also one that the handle makes by itself.
func (f *openFiles) recordSave(file *openFile, saved write.Saved) {
	if saved.Gone && file.written {
		f.Logger.Warn("a file was removed while it was being written, and has been saved to the trash",
			"path", f.pathOf(file.first))
	}
	if saved.Incomplete && !file.lostStart {
		file.lostStart = true
		f.Logger.Error("a file has been saved only in part", "path", f.pathOf(file.first), "error", errLostStart)
	}
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	file.noteName()
	if file.displaced && !saved.Displaced { // It has come to another content.
		file.ofPart = false
	}
	file.displaced = saved.Displaced && !saved.Gone
	if file.displaced && saved.HadNews {
		file.noteDisplaced()
	}
	switch {
	case saved.ShutOut: // The id is still in the tree, and others may have the successor open.
		file.state = removed
		for n := range file.nodes {
			f.table.unname(n)
			n.gone = errRemoved
		}
	case saved.Gone:
		file.state = removed
		f.table.end(file.first)
	case !saved.Displaced && entryID(saved.Entry.GetId()) != file.first.at.id():
		f.followRestore(file, sight{saved.Entry, saved.Path, saved.Version})
	case !saved.Displaced:
		for n := range file.nodes {
			f.moveOn(n, sight{saved.Entry, saved.Path, saved.Version}, saved.Merged)
		}
	}
}

// followRestore has a file go on in what a restore from the trash has made of it. Its nodes keep their inode numbers.
// It runs under the table's mutex too.
func (f *openFiles) followRestore(file *openFile, s sight) {
	f.table.addFile(s.id(), file)
	f.directLocks(file, s.ref())
	for n := range file.nodes {
		f.table.unname(n)
		n.ref, n.gone, n.displacedHere = s.ref(), nil, false
		f.replaceSight(n, s, true)
	}
}

// rebase lays the unsaved writes over a later sight of the file, unless that is of another content.
func (f *openFiles) rebase(file *openFile, s sight) {
	if s.GetBorn() == f.table.stateOf(file.first).at.GetBorn() {
		f.layOver(file, s)
	}
}

// layOver is rebase, for any content.
func (f *openFiles) layOver(file *openFile, s sight) {
	if file.state > failed || s.compareBytes(f.table.stateOf(file.first).at) <= 0 {
		return
	}
	file.bytes.Rebase(targetOf(s))
	if file.bytes.Base().Entry != s.Entry {
		return // A save is in doubt, so s may have some of the unsaved writes already.
	}
	f.table.locked(func() {
		for n := range file.nodes {
			f.moveOn(n, s, true)
		}
	})
	f.resized(file)
}

// resized follows whatever may have laid the unsaved writes over other bytes, and so changed the file's size.
// The kernel may have been told of those bytes already, but with the old size. It runs under the file's mu.
func (f *openFiles) resized(file *openFile) {
	if file.unsaved == nil || *file.unsaved.size == uint64(file.bytes.Size()) {
		return
	}
	f.edit(file, func(*edits) {})
	f.table.locked(func() {
		for n := range file.nodes {
			f.shift(n)
		}
	})
}

// edit changes what the next save does to the attributes.
func (f *openFiles) edit(file *openFile, change func(*edits)) {
	var e edits
	if file.unsaved != nil {
		e = *file.unsaved
	}
	e.size = new(uint64(file.bytes.Size()))
	change(&e)
	f.table.locked(func() { file.unsaved = &e })
}

// modified follows a write or a truncation, also one that has failed halfway.
func (f *openFiles) modified(file *openFile, dropSetID bool) {
	file.state = rules[file.state].written
	f.table.locked(func() { file.outranClones = len(file.clones) > 0 })
	f.edit(file, func(e *edits) {
		e.ctime = time.Now().UnixNano()
		e.mtime, e.wrote = new(e.ctime), e.ctime
		e.unprivileged = e.unprivileged || dropSetID
	})
}

// markAsPart has the next save leave the file unfinished, until it is emptied.
func (f *openFiles) markAsPart(file *openFile) {
	if !file.ofPart {
		file.toBePart = true
		file.state = rules[file.state].written
		f.edit(file, func(*edits) {})
	}
}

// join has n show the file that this mount is writing there, if any. It runs under the table's mutex.
func (f *openFiles) join(n *node) {
	if file := f.fileFor(n); file != nil && !n.isRunning() {
		f.attach(n, file)
	}
}

// nameLost tells the writers of an entry that this mount has removed or replaced it.
func (f *openFiles) nameLost(ctx context.Context, victim *node, unlinking bool) {
	// The kernel keeps the directory locked, so this does not wait for a save that may itself wait for room.
	ctx, cancel := context.WithTimeout(ctx, roomWait)
	defer cancel()
	for _, file := range f.filesOf(victim.id) {
		if f.lock(ctx, file) == nil {
			// A file that another has emptied is not the one that was unlinked, and so is no scratch file.
			f.loseName(file, unlinking && f.table.stateOf(file.first).at.GetBorn() >= f.table.stateOf(victim).at.GetBorn())
			file.mu.Unlock()
		}
	}
}
