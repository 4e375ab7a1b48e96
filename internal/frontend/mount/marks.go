//go:build linux

package mount

import (
	"errors"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// A file that stays open for writing is marked, so that others know that it is not whole, and then saved now and then:
//
//	open ── timing.mark ──▶ mark, save ── timing.save ──▶ save ── … ── last close: save, finish
//
// Linux does not say which close is the last. It sends a flush for each, and a release after the
// last, for which close does not wait. So a flush guesses, from what /proc shows (holders.go), and
// takes a close for the last if in doubt. The file is marked again if a write follows, or no release does.
//
// Invariants:
//   - The timer saves only under a mark.
//   - A mark is finished only when all that was written has been saved. Otherwise it is abandoned.
//   - A file that is closed before its first timer costs nothing more than its save.

// timing is when the mount attends to a file that is open.
type timing struct {
	mark    time.Duration // It is marked this long after it was opened.
	release time.Duration // After a close that may have been the last, it is looked at this often.
	save    time.Duration // This is the least time between saves.
	// look bounds a look at /proc, which may wait for a lock that a process holds while it waits for us.
	look time.Duration
	tail time.Duration // This is the least time between looks for what others have appended to a file that is being read.
}

var defaultTiming = timing{
	mark: 700 * time.Millisecond, release: 100 * time.Millisecond, save: 2 * time.Second,
	look: 250 * time.Millisecond, tail: 500 * time.Millisecond,
}

const (
	// A save holds writes up. So the next comes pausePerSave times its duration later, but within maxSavePause.
	pausePerSave = 10
	maxSavePause = 10 * time.Second
	// releaseLooks is how often the timer finds no release before it concludes that a close was not the last.
	// It is a count and not a time, so that a mount which was paused first reads what the kernel has for it.
	releaseLooks = 10
)

// announcement is what others have been told of a file that is open for writing. It is under the node's mu.
type announcement struct {
	timer *time.Timer
	since time.Time // It has been open for writing since then.
	// wanted is false while the file has only been opened to be read and written, as many programs do that change nothing.
	wanted bool
	mark   *client.Mark
	// replaced means that a save has made a new entry. If another writer had marked the old one, all marks went with that.
	replaced bool
	// marked means that it has had a mark. A save that copies it from such a version is then unfinished too, and sets copied.
	marked, copied bool
	// unclosed has the handles for writing that have had no flush, and so are certainly still open.
	unclosed map[uint64]bool
	users    processes
	// awaitRelease is how many more times the timer will take the close by closer for the last.
	awaitRelease int
	closer       uint32
}

// All in this file but attend runs under the node's mu.

// announce notes that a process has opened n for writing.
func (f *fileSystem) announce(n *node, handle uint64, thread uint32, wanted bool) {
	a := &n.announcement
	if a.timer == nil {
		a.timer = time.AfterFunc(f.timing.mark, func() { f.attend(n) })
		a.since = time.Now()
		a.unclosed = map[uint64]bool{}
	}
	if a.awaitRelease > 0 {
		a.awaitRelease = 0
		a.timer.Reset(f.timing.mark)
	}
	a.wanted = a.wanted || wanted
	a.unclosed[handle] = true
	a.users.add(thread)
}

// expectRelease follows a close that is taken for the last, unless some handle is known to be open.
func (f *fileSystem) expectRelease(n *node, closer uint32) {
	if len(n.unclosed) == 0 {
		n.awaitRelease = releaseLooks
		n.closer = closer
		n.timer.Reset(f.timing.release)
	}
}

// attend is what n's timer runs. No failure is reported from here: it is tried again, and the close has the last word.
func (f *fileSystem) attend(n *node) {
	n.lockToSave(0)
	defer f.unlockIdle(n)
	if n.timer == nil || f.ctx.Err() != nil {
		return
	}
	if f.nodes.stateOf(n).writers == 0 {
		f.endAnnouncement(n)
		return
	}
	if !n.wanted || n.failed {
		n.timer.Reset(f.timing.mark)
		return
	}
	if n.awaitRelease > 0 && !f.idOf(n).stillOpen(n.closer, n.users) {
		n.awaitRelease--
		n.timer.Reset(f.timing.release)
		return
	}
	n.awaitRelease = 0
	start := time.Now()
	err := f.saveInBackground(n)
	if err == errRemoved {
		_ = f.writerOf(n).Orphan()
	}
	if err == errOverwritten {
		f.writerOf(n).PinBase()
	}
	n.timer.Reset(max(f.timing.save, min(pausePerSave*time.Since(start), maxSavePause)))
}

// saveInBackground leaves a file alone that has been put in n's place, or two writers would take the name from each other for ever.
func (f *fileSystem) saveInBackground(n *node) error {
	if f.removed(n) {
		return errRemoved
	}
	at := f.nodes.stateOf(n)
	if at.gone == errOverwritten && at.unsaved != nil && n.writer.OnlyAppended() {
		if err := f.adoptSuccessor(n); err != nil {
			return err
		}
	} else if at.gone != nil {
		return at.gone
	}
	if err := f.markFile(n); err != nil {
		return err
	}
	if f.nodes.stateOf(n).unsaved == nil {
		return nil
	}
	return f.saveOwnEntry(n)
}

// adoptSuccessor makes n stand for the file that now has its name.
func (f *fileSystem) adoptSuccessor(n *node) error {
	at := f.nodes.stateOf(n)
	if at.parent == nil {
		return errOverwritten
	}
	s, err := f.statChild(at.parent, at.name)
	if err != nil {
		return err
	}
	if !s.saved.isFile() {
		return errOverwritten
	}
	f.catchUp(n, s)
	f.nodes.locked(func() {
		n.state.gone = nil
		n.link(at.parent, at.name)
	})
	n.ours = false
	n.replaced = true
	return nil
}

// markFile sees to it that n has a live mark. A new file, or one that replaces another, is put there empty in the same commit.
func (f *fileSystem) markFile(n *node) error {
	old := n.mark
	if old != nil && !old.Lost() && !n.replaced {
		return nil
	}
	if f.nodes.stateOf(n).pending() {
		err := f.markNew(n)
		if !errors.Is(err, client.ErrExists) {
			return err
		}
		if err := f.adoptSuccessor(n); err != nil {
			return err
		}
	}
	at := f.nodes.stateOf(n)
	empties := n.replaces && at.saved.size > 0
	var mark *client.Mark
	p, err := f.guarded(n, func(tx *client.Tx, path string) (version uint64, err error) {
		if empties {
			tx.Put(path, nil, client.PutOptions{Replace: true, Force: true, Metadata: at.attrs().metadata(f.owner)})
		}
		mark, version, err = f.Client.Mark(f.ctx, path, client.MarkOptions{Before: tx, Resume: old != nil && old.Lost() || n.replaces || n.copied})
		return version, err
	})
	if err != nil {
		return err
	}
	if empties {
		f.recordEmpty(n, p)
	}
	n.mark = mark
	n.replaces = false
	n.replaced = false
	n.marked = true
	n.copied = false
	if old != nil {
		if _, err := old.Finish(f.ctx, nil); err != nil {
			old.Abandon(f.ctx)
		}
	}
	return nil
}

func (f *fileSystem) markNew(n *node) error {
	at := f.nodes.stateOf(n)
	var mark *client.Mark
	dir, err := f.guarded(at.parent, func(tx *client.Tx, dir string) (version uint64, err error) {
		path := api.Join(dir, at.name)
		tx.Put(path, nil, client.PutOptions{Metadata: at.attrs().metadata(f.owner)})
		mark, version, err = f.Client.Mark(f.ctx, path, client.MarkOptions{Before: tx})
		return version, err
	})
	if err != nil {
		return err
	}
	f.recordEmpty(n, dir.child(at.name))
	n.mark = mark
	n.marked = true
	n.replaces = false
	return nil
}

// recordEmpty makes n stand for the empty file that its mark has put at a place.
func (f *fileSystem) recordEmpty(n *node, p place) {
	n.dropStored()
	n.ours = true
	n.writer.Rebase(p.path, p.seen, 0)
	f.nodes.locked(func() {
		at := &n.state
		at.body = p
		if p.seen >= at.seen {
			at.place = p
		}
		at.attached = p.seen
		at.changed = p.seen
		at.saved = at.attrs()
		at.saved.size = 0
	})
}

// finishMark says that n, which has nothing left to save, is whole.
func (f *fileSystem) finishMark(n *node) error {
	if n.copied && f.nodes.stateOf(n).gone == nil {
		if err := f.markFile(n); err != nil && f.nodes.stateOf(n).gone == nil {
			return err
		}
	}
	if n.mark == nil {
		return nil
	}
	finish := func(tx *client.Tx, _ string) (uint64, error) { return n.mark.Finish(f.ctx, tx) }
	_, err := f.guarded(n, finish)
	if errors.Is(err, client.ErrFenced) {
		err = f.markFile(n)
		if err == nil {
			_, err = f.guarded(n, finish)
		}
	}
	switch {
	case err == nil:
		n.mark = nil
	case f.removed(n):
		return f.saveToTrash(n)
	case f.nodes.stateOf(n).gone != nil: // A file that was replaced has gone to the trash with all its bytes.
		f.abandonMark(n)
	default:
		return err
	}
	return nil
}

func (f *fileSystem) abandonMark(n *node) {
	if n.mark != nil {
		n.mark.Abandon(f.ctx)
		n.mark = nil
	}
}

// endAnnouncement follows the last release. If no server answers, the timer has it try again.
func (f *fileSystem) endAnnouncement(n *node) {
	if n.timer == nil {
		return
	}
	if f.nodes.stateOf(n).unsaved == nil {
		err := f.finishMark(n)
		if api.CodeOf(err).Transient() {
			n.timer.Reset(f.timing.save)
			return
		}
		if err != nil {
			f.Logger.Warn("a file was saved, but still shows as unfinished", "path", f.nodes.stateOf(n).path, "error", err)
		}
	}
	f.abandonMark(n)
	n.timer.Stop()
	n.announcement = announcement{}
}
