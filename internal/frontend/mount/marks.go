//go:build linux

package mount

import (
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// A file is unfinished until its last close. Every commit that makes or changes a file which may still be open for
// writing marks it in the same transaction, and any other finishes it. One that stays open is saved now and then:
//
//	open ── timing.mark ──▶ mark, save ── timing.save ──▶ save ── … ── last close: save and finish
//
// Linux does not say which close is the last. It sends a flush for each, and a release after the last, for which
// close does not wait. So a flush finishes the file only if /proc shows that nobody has it open (holders.go).
// Otherwise the release does. Should a write follow a close that was taken for the last, or no release, the file is marked again.
//
// Invariants:
//   - Every save gets its transaction from withMark.
//   - A mark is finished only when all that was written has been saved, or its file has been replaced by another's. Otherwise it is abandoned.
//   - A new file that is closed before its first timer costs nothing more than its save.

// timing is when the mount attends to a file that is open.
type timing struct {
	mark    time.Duration // It is marked this long after it was opened.
	release time.Duration // After a close that was taken for the last, it is looked at this often.
	save    time.Duration // This is the least time between saves.
	look    time.Duration // It bounds a look at one process in /proc.
	tail    time.Duration // This is the least time between looks for what others have appended to a file that is being read.
	split   time.Duration // This is the time between looks at a thread that may be halfway through an append.
	signal  time.Duration // After a signal, a request for a lock has this long to learn whether it must wait at all.
}

var defaultTiming = timing{
	mark: 700 * time.Millisecond, release: 100 * time.Millisecond, save: 2 * time.Second,
	look: time.Second, tail: 500 * time.Millisecond, split: 100 * time.Millisecond, signal: time.Second,
}

const (
	// A save holds writes up. So the next comes pausePerSave times its duration later, but within maxSavePause.
	pausePerSave = 10
	maxSavePause = 10 * time.Second
	// releaseLooks is how often the timer finds no release before it concludes that a close was not the last.
	// It is a count and not a time, so that a mount which was paused first reads what the kernel has for it.
	releaseLooks = 10
	// maxSearches is how often one close looks for the file's holders, if the file is used meanwhile.
	maxSearches = 3
)

// announcement is what others have been told of a file that is open for writing. It is under the node's mu.
type announcement struct {
	timer *time.Timer
	// wanted is false while the file has only been opened to be read and written, as many programs do that change nothing.
	wanted bool
	// ofPart means that it has bytes of a file that was unfinished, so no close makes it whole.
	ofPart bool
	// onPart means that a dead writer has left bytes in it. Its entry says so, but one that takes the name back, or goes to the trash, would not.
	onPart bool
	// stranger means that its file may not count its mark, until the next save. Either it has come to stand for
	// a file which replaced it, or its mark was lost and another has taken the place of the dead.
	stranger bool
	// astray means that a commit which would have given it a new entry has ended in doubt since its last save. Its mark may be there.
	astray bool
	dead   uint64       // This many other writers had died at it when it was opened, or last caught up.
	mark   *client.Mark // Use markOf.
	clones []openClone
	// unclosed has the handles for writing that have had no flush, and so are certainly still open.
	unclosed map[uint64]bool
	older    census // It was taken at the first open.
	users    users
	sendable *atomic.Bool // See search.
	uses     uint64       // It counts opens, writes and closes.
	// awaitRelease is how many more times the timer will take the latest close for the last.
	awaitRelease int
}

// All in this file but attend and lockToClose runs under the node's mu.

func (f *fileSystem) markOf(n *node) *client.Mark {
	if n.mark == nil {
		n.setMark(f.Client.NewMark())
	}
	return n.mark
}

func (n *node) setMark(mark *client.Mark) {
	n.mark = mark
	n.findable.Store(mark)
}

// mayBePart reports whether more may be written to n, or it was made from a part.
func (f *fileSystem) mayBePart(n *node) bool {
	return n.ofPart || n.wanted && n.awaitRelease == 0 && f.nodes.stateOf(n).writers > 0
}

// withMark has tx leave n, at path, unfinished if it may be a part, and else finished.
// Afresh says that no earlier writer counts any more.
func (f *fileSystem) withMark(tx *client.Tx, n *node, path string, afresh bool) *client.Tx {
	if f.mayBePart(n) {
		return tx.Mark(f.markOf(n), path, afresh)
	}
	return tx.Finish(f.markOf(n), path, afresh)
}

// announce notes that n has been opened for writing, or created.
func (f *fileSystem) announce(n *node, handle uint64, wanted bool) {
	a := &n.announcement
	if a.timer == nil {
		a.timer = time.AfterFunc(f.timing.mark, func() { f.attend(n) })
		a.unclosed = map[uint64]bool{}
		a.older = takeCensus()
		a.sendable = new(atomic.Bool)
		a.wanted = false
		at := f.nodes.stateOf(n)
		a.onPart = at.dead > 0 && at.attrs().size > 0
		a.dead = at.dead
	}
	if a.awaitRelease > 0 {
		a.awaitRelease = 0
		a.wanted = false
		a.timer.Reset(f.timing.mark)
	}
	a.wanted = a.wanted || wanted
	a.unclosed[handle] = true
	a.uses++
}

// noteDeaths follows the writers who die while n is open for writing. This mount counts among them while its own mark is lost.
func (f *fileSystem) noteDeaths(n *node, s sighting) {
	if n.timer == nil || s.seen < f.nodes.stateOf(n).seen {
		return
	}
	others := s.dead
	mark := f.markOf(n)
	claimless := mark.Lost() || mark.AmongTheDead(s.seen) // A save in doubt does not end a claim.
	displaced := mark.Displaced(s.seen, s.resumed)
	if others > 0 && !displaced && mark.MayCount(s.seen) && (claimless || !s.live) {
		others--
	}
	noOthers := s.dead == 0 || s.dead == 1 && !displaced && mark.AmongTheDead(s.seen) // In doubt, what is known of a death stands.
	n.onPart = !noOthers && (n.onPart || others > n.dead && s.saved.size > 0)
	n.dead = others
	n.stranger = n.stranger || claimless && s.dead == 0
}

// lockToClose is lockToSave for a close, and finds out whether that is the last.
// The search runs with n unlocked, since it may wait for a process that is closing n too.
func (f *fileSystem) lockToClose(n *node, in *fuse.FlushIn) openness {
	closer := processOf(in.Pid)
	n.lockToSave(in.Pid)
	delete(n.unclosed, in.Fh)
	n.users.add(in.Pid)
	n.uses++
	for range maxSearches {
		switch {
		case len(n.unclosed) > 0:
			return stillOpen
		case !n.wanted:
			return maybeOpen // It does not matter.
		}
		s := search{fileID: f.idOf(n), older: n.older, openers: []uint32{closer}, users: slices.Clone(n.users), sendable: n.sendable}
		f.nodes.locked(func() { s.names = append(slices.Collect(maps.Keys(n.formerNames)), n.known.name) })
		for handle, o := range n.openers {
			if useOf(handle) != forReading && !slices.Contains(s.openers, o.process) {
				s.openers = append(s.openers, o.process)
			}
			s.mappable = s.mappable || mayRead(o.flags) && mayWrite(o.flags)
		}
		uses := n.uses
		n.mu.Unlock()
		found := s.run()
		n.lockToSave(in.Pid)
		if found >= stillOpen || n.uses == uses {
			return found
		}
	}
	return maybeOpen
}

// expectRelease takes a close for the last.
func (f *fileSystem) expectRelease(n *node) {
	n.awaitRelease = releaseLooks
	n.timer.Reset(f.timing.release)
}

// attend is what n's timer runs. No failure is reported from here: it is tried again, and the close has the last word.
func (f *fileSystem) attend(n *node) {
	n.lockToSave(0)
	defer f.unlockIdle(n)
	if n.timer == nil || f.ctx.Err() != nil {
		return
	}
	at := f.nodes.stateOf(n)
	switch {
	case at.writers == 0:
		f.endAnnouncement(n)
		return
	case n.failed, !n.wanted && at.unsaved == nil:
		n.timer.Reset(f.timing.mark)
		return
	case n.awaitRelease > 0:
		n.awaitRelease--
		n.timer.Reset(f.timing.release)
		return
	}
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
	if err := f.adoptLateEntry(n); err != nil {
		return err
	}
	if f.removed(n) {
		return errRemoved
	}
	at := f.nodes.stateOf(n)
	if at.gone == errOverwritten && at.unsaved != nil && n.writer.OnlyAppended() {
		return f.trySave(n)
	}
	if at.gone != nil {
		return at.gone
	}
	if n.wanted && !f.markOf(n).Live() {
		if err := f.markAhead(n); err != nil {
			return err
		}
	}
	at = f.nodes.stateOf(n)
	if at.unsaved == nil || at.pending() {
		return f.trySave(n)
	}
	return f.saveOwnEntry(n)
}

// markAhead marks n in a commit of its own, which does not wait for uploads as a save does. A new file is put there empty.
func (f *fileSystem) markAhead(n *node) error {
	at := f.nodes.stateOf(n)
	if at.pending() {
		err := f.putEmpty(n)
		if errors.Is(err, client.ErrExists) {
			return nil // The save deals with that.
		}
		return err
	}
	_, err := f.commit(n, func(tx *client.Tx, path string) { f.withMark(tx, n, path, false) })
	if err == nil && at.saved.size == 0 {
		n.replaces = false
	}
	return err
}

// finish says that n, which has nothing left to save, is whole. The copy of a part is left as a dead writer's file is.
func (f *fileSystem) finish(n *node) error {
	if n.ofPart {
		n.abandonClones()
		f.nodes.locked(func() { n.state.unfinished = true })
	}
	if err := f.finishClones(n); err != nil {
		return err
	}
	mark := f.markOf(n)
	if !mark.Set() {
		return nil
	}
	_, err := f.commit(n, func(tx *client.Tx, path string) { f.withMark(tx, n, path, false) })
	switch {
	case err == nil:
		f.abandonMark(n) // If it has been finished, that sends nothing.
		return nil
	case f.removed(n):
		return f.saveToTrash(n)
	case f.nodes.stateOf(n).gone == nil:
		return err
	}
	if f.nodes.stateOf(n).gone == errOverwritten {
		return f.finishReplaced(n)
	}
	mark.Forget()
	return nil
}

// finishReplaced is finish for a file that has gone to the trash with all its bytes, but unfinished. It adds a whole item,
// unless some of the bytes may be a part of another's work: nothing records what became of the file's other writers.
func (f *fileSystem) finishReplaced(n *node) error {
	at := f.nodes.stateOf(n)
	alone, err := f.aloneUnfinished(n)
	if alone {
		f.learnLastAttrs(n)
		_, err = f.writerOf(n).SaveToTrash(at.path, f.nodes.stateOf(n).saved.metadata())
	}
	if api.CodeOf(err).Transient() {
		return err
	}
	f.releaseSuccessor(n)
	if errors.Is(err, client.ErrExpired) || client.Absent(err) { // No version has it any more, but the trash has every byte.
		f.Logger.Warn("a file was saved and then replaced, and stays unfinished in the trash", "path", at.path, "error", err)
		return nil
	}
	return err
}

// releaseSuccessor ends the mark of a file that has been replaced. If this mount replaced it, the new file has that mark.
func (f *fileSystem) releaseSuccessor(n *node) {
	_, _ = f.markOf(n).Finish(f.ctx, nil) // If that fails, the new file may stay unfinished.
	f.markOf(n).Forget()
}

// aloneUnfinished reports whether n shows saved bytes, of a version in which no other writer had left its file unfinished.
func (f *fileSystem) aloneUnfinished(n *node) (bool, error) {
	at := f.nodes.stateOf(n)
	if at.saved.size == 0 || n.ofPart || n.onPart || n.stranger {
		return false, nil
	}
	base, err := f.baseOf(n) // That is what the Writer has pinned, and would copy.
	if err != nil {
		return false, err
	}
	counted, err := f.markOf(n).Counted(f.ctx, base.Version)
	if err != nil {
		return false, err
	}
	info, err := f.Client.At(base.Version).Stat(f.ctx, base.Path)
	if err != nil {
		return false, err
	}
	counted = counted && !f.markOf(n).Displaced(base.Version, info.Resumed)
	// The size differs if another's change followed n's last save in the same version.
	return info.Size == at.saved.size && (!info.Unfinished || counted && info.Writers == 1), nil
}

// leaveReplaced comes before n stands for the file that has replaced it. A live mark moves there with the next save.
// Any other is counted by the old file, and must not take a dead writer's place in the new one.
func (f *fileSystem) leaveReplaced(n *node) {
	n.onPart = false
	n.dead = 0
	n.stranger = true
	if mark := f.markOf(n); !mark.Live() {
		mark.Forget()
	}
}

func (f *fileSystem) abandonMark(n *node) {
	n.abandonClones()
	f.markOf(n).Abandon(f.ctx)
}

// endAnnouncement follows the last release. If no server answers, or the mount has lost a lock, the timer has it try again.
func (f *fileSystem) endAnnouncement(n *node) {
	if n.timer == nil {
		return
	}
	at := f.nodes.stateOf(n)
	if at.unsaved != nil && at.gone == errOverwritten && !n.astray {
		f.releaseSuccessor(n)
	}
	if at.unsaved == nil {
		err := f.finish(n)
		if api.CodeOf(err).Transient() || errors.Is(err, client.ErrFenced) {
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
