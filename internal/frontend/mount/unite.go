//go:build linux

package mount

// One content has one openFile, or each would have unsaved writes and a size that the other does not see. A file that
// another client has replaced is another content, so an open makes a second openFile for it. But the first may come to
// that content later: by a lock, by an append, or by a restore from the trash. The two are then made one.
//
//	first    |== old content ==|--- lock --->|== new ==|
//	second                 open |== new content =======|== both ==>

import (
	"context"
	"maps"
	"slices"
	"syscall"

	"github.com/coppicefs/coppice/internal/sdk/write"
)

// isTwinOf reports whether two files are being written, and show one content. It needs the table's mutex.
func (file *openFile) isTwinOf(other *openFile) bool {
	a, b := file.first, other.first
	inTree := a.gone == nil && b.gone == nil && !file.displaced && !other.displaced
	same := a.at.id() == b.at.id() && a.at.GetBorn() == b.at.GetBorn()
	return file != other && file.writers > 0 && other.writers > 0 && inTree && same
}

// twins returns two files of an entry that are to be made one, or nil. A file's clones are finished with it, so one that
// has any cannot end early. It needs the table's mutex.
func (t *table) twins(id entryID) (from, into *openFile) {
	for _, from := range t.files[id] {
		for _, into := range t.files[id] {
			if from.isTwinOf(into) && len(from.clones) == 0 {
				return from, into
			}
		}
	}
	return nil, nil
}

// unite follows whatever may have taken a file of an entry on to another content. No mutex may be held.
func (f *openFiles) unite(ctx context.Context, id entryID) error {
	for range maxRaces {
		var from, into *openFile
		f.table.locked(func() { from, into = f.table.twins(id) })
		if from == nil {
			return nil
		}
		if err := f.lockBoth(ctx, from, into); err != nil {
			return err
		}
		moved, err := f.absorb(ctx, from, into)
		from.mu.Unlock()
		into.mu.Unlock()
		if !moved {
			return err
		}
	}
	return syscall.EBUSY
}

// lockBoth never waits for one file's mu while it has the other's.
func (f *openFiles) lockBoth(ctx context.Context, a, b *openFile) error {
	for {
		if err := f.lockBetweenAppends(ctx, a); err != nil {
			return err
		}
		if b.mu.TryLock() {
			return nil
		}
		a.mu.Unlock()
		a, b = b, a
	}
}

// absorb saves one file, gives its nodes and handles to its twin, and finishes it. It runs under the mu of both, and
// reports false if it has failed, or they are twins no longer.
func (f *openFiles) absorb(ctx context.Context, from, into *openFile) (bool, error) {
	movable := func() bool { return from.isTwinOf(into) && len(from.clones) == 0 }
	var goesOn bool
	f.table.locked(func() { goesOn = movable() })
	if !goesOn {
		return false, nil
	}
	if err := f.step(ctx, from, onSync); err != nil {
		return false, err
	}
	if from.announced && !into.bytes.Named() { // The entry must have a writer's name all along.
		if err := f.save(ctx, into, write.SaveOptions{}); err != nil {
			return false, err
		}
	}
	saved := f.table.stateOf(from.first).at
	if err := f.resolve(ctx, into, saved); err != nil {
		return false, err
	}
	f.rebase(into, saved)

	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	if !movable() || from.state != clean || into.state > failed {
		return false, nil
	}
	into.written = into.written || from.written
	into.renamed = into.renamed || from.renamed
	into.lostStart = into.lostStart || from.lostStart
	for _, id := range from.ids {
		f.table.addFile(id, into)
	}
	for h := range from.roles() {
		h.file, h.changed = into, false
	}
	for _, n := range slices.Collect(maps.Keys(from.nodes)) {
		before := n.shown().size
		f.attach(n, into)
		n.shrunk = n.shrunk || n.shown().size < before
		f.shift(n)
	}
	clear(from.nodes)
	into.writers += from.writers
	from.writers = 0
	from.closing = &closing{ids: from.ids}
	f.table.beginClosing(from.closing)
	go f.carryOut(from.closing, &handle{node: from.first, file: from}, from, nil)
	return true, nil
}

// leadAppenders comes before a writing open of n. A file that only appenders have open would follow the name to n's
// content with its next save. It goes there now, so that the opener's writes and theirs keep their order.
func (f *openFiles) leadAppenders(ctx context.Context, n *node) error {
	s := f.table.stateOf(n).at
	for _, file := range f.filesOf(n.id) {
		follows := func() (does bool) {
			f.table.locked(func() {
				does = file.writers > 0 && s.GetBorn() > file.first.at.GetBorn() && !f.shutsOut(s, file.first)
				for h := range file.roles() {
					does = does && h.flags&syscall.O_APPEND != 0 && !h.hasOutput()
				}
			})
			return does
		}
		if !follows() {
			continue
		}
		if err := f.lockBetweenAppends(ctx, file); err != nil {
			return err
		}
		var err error
		if follows() {
			err = f.follow(ctx, file, s)
		}
		file.mu.Unlock()
		if unanswered(err) { // A refusal is for the appenders to hear.
			return errNoAnswer
		}
	}
	return nil
}

// writtenNode returns the node through which this mount is writing what a lookup has found under a name, or nil.
// It needs the table's mutex.
func (t *table) writtenNode(name kernelName, s sight, a attrs) *node {
	for _, n := range t.open[s.id()] {
		if n.name == name && n.gone == nil && n.standsFor(s, a) && slices.Contains(t.files[n.id], n.file) &&
			n.has(func(h *handle) bool { return h.file != nil }) {
			return n
		}
	}
	return nil
}

// isRunning reports whether n is a program that is being run. Linux lets nobody write that node, but knows nothing of
// another of the same file. So it never shows this mount's writes. It needs the table's mutex.
func (n *node) isRunning() bool {
	return n.has(func(h *handle) bool { return h.flags&openedToRun != 0 })
}
