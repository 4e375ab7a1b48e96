//go:build linux

package mount

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/sdk/write"
)

// maxWithdrawal is how long a close waits for a commit that only tidies up.
const maxWithdrawal = 2 * time.Second

// fileState is the state of a file that is open for writing.
type fileState int

const (
	clean    fileState = iota // The tree has all that was written.
	dirty                     // Some of it is only in the spool.
	failed                    // A close or sync could not save it. The bytes are kept on the local disk.
	removed                   // The file has lost its name or been displaced, and the trash lacks some of what was written.
	trashed                   // Likewise, but the trash has all that was written, as unfinished.
	scratch                   // It was opened to be read too, and unlinked here before its first byte.
	setAside                  // A lock ended before it could be saved. The bytes are kept, and never sent.
	ended                     // It has no descriptor any more.
)

// event is what can happen to such a file, other than a write.
type event int

const (
	onTimer   event = iota
	onPublish       // It is about to be renamed, linked or locked, or has been truncated.
	onUnlock        // It is about to be unlocked.
	onSync          // This is fsync, msync, or a write with O_SYNC.
	onClose         // This is any close of a writing descriptor.
	onRelease       // The last writing descriptor has gone. Nobody hears of a failure.
	events
)

// action is what the mount does about an event.
type action int

const (
	none     action = iota
	announce        // Put the writer's name in the entry, unless it is there or the file may never be written.
	try             // Save, with the name.
	resend          // Save, with the name, unless what has failed is left for coppice resave.
	pass            // Save if it has been displaced and has new appends, since those go to the name.
	save            // Save, with the name. If that fails, keep the bytes on the local disk.
	check           // If anything was written, ask whether the file still has its name.
	finish          // Save, and take the name off. If that fails, keep both for later.
	leave           // Record that the kept bytes are the last, so that their save finishes the file.
	outlive         // Save if another client has removed or displaced the file. Otherwise the writes have outlived their lock.
	abandon         // Finish, unless there are bytes to drop. Then the item in the trash stays unfinished.
	refuse          // Keep what a mapping has written since the file was set aside, and fail with EIO.
)

// rules is the whole life of an open file. A save that succeeds leads to clean, or to trashed if the file has been
// removed or displaced. An unlink on this mount leads to scratch, removed or trashed, and a lost lock to setAside.
var rules = [...]struct {
	written fileState // A write leads here.
	on      [events]action
}{
	//                                  timer, publish, unlock, sync, close, release
	clean:    {dirty, [events]action{announce, none, none, none, check, finish}},
	dirty:    {dirty, [events]action{try, try, try, save, save, finish}},
	failed:   {dirty, [events]action{resend, try, try, save, save, leave}},
	removed:  {removed, [events]action{try, pass, outlive, save, save, finish}},
	trashed:  {removed, [events]action{none, none, none, none, none, finish}},
	scratch:  {scratch, [events]action{none, none, none, save, none, abandon}},
	setAside: {setAside, [events]action{none, refuse, refuse, refuse, refuse, refuse}},
	ended:    {ended, [events]action{none, none, none, none, none, none}},
}

// step does what the rules say about an event. It runs under the file's mu.
func (f *openFiles) step(ctx context.Context, file *openFile, e event) error {
	err := f.act(ctx, file, e)
	if e != onTimer {
		f.noteFailure(file, err)
	}
	return err
}

func (f *openFiles) act(ctx context.Context, file *openFile, e event) error {
	switch rules[file.state].on[e] {
	case announce:
		if !file.bytes.Named() && (file.written || !file.readToo) {
			return f.save(ctx, file, write.SaveOptions{})
		}
	case try:
		return f.save(ctx, file, write.SaveOptions{})
	case pass:
		if file.displaced && file.bytes.HasNewAppends() {
			return f.save(ctx, file, write.SaveOptions{})
		}
	case resend:
		if !file.manual {
			return f.resend(ctx, file)
		}
	case save:
		o := write.SaveOptions{}
		if e == onClose && f.onlyAddsToLog(file) {
			o.Stage = api.Save_RESTING
		}
		if err := f.save(ctx, file, o); err != nil || o.Stage != api.Save_RESTING {
			return f.keepIfFailed(file, o, err)
		}
		f.withdrawName(ctx, file, file.bytes.Base().Entry.GetBorn())
	case check:
		f.checkName(ctx, file)
	case outlive:
		return f.outlive(ctx, file)
	case abandon:
		if file.unsaved == nil && file.bytes.Saves() {
			f.table.markQueued(file.closing) // No later write needs to wait for it.
			return f.finish(ctx, file, nil)
		}
	case finish:
		c := file.closing // Only letGo ends it, which comes later.
		return f.finish(ctx, file, func() { f.table.markQueued(c) })
	case leave:
		f.keep(file, api.Save_FINISHED, file.failure)
	case refuse:
		f.keepAside(file)
		return errSetAside
	case none:
	}
	return nil
}

// outlive comes before the release of a lock on a file that has no name. Its own save is still under that lock.
func (f *openFiles) outlive(ctx context.Context, file *openFile) error {
	if f.table.stateOf(file.first).gone != errRemoved && !file.displaced {
		file.outlivedLock = true
		return nil
	}
	err := f.save(ctx, file, write.SaveOptions{})
	if err != nil {
		file.outlivedLock = true
	}
	return err
}

// resend makes a kept save of a file that is still open, unless others have changed that since.
// A refusal leaves it for the program's next sync or close, or for coppice resave.
func (f *openFiles) resend(ctx context.Context, file *openFile) error {
	err := f.save(ctx, file, write.SaveOptions{Careful: true})
	if unanswered(err) {
		return err
	}
	return f.keepIfFailed(file, write.SaveOptions{}, err)
}

// onlyAddsToLog reports whether a close may leave the file whole. With many appenders it would otherwise never be.
func (f *openFiles) onlyAddsToLog(file *openFile) bool {
	return !file.announced && file.bytes.OnlyAppended() && f.table.stateOf(file.first).at.GetSize() > 0
}

// withdrawName is write.Handle.Withdraw for a close. All is saved, so that does not wait through an outage.
func (f *openFiles) withdrawName(ctx context.Context, file *openFile, born uint64) {
	ctx, cancel := context.WithTimeout(ctx, maxWithdrawal)
	defer cancel()
	file.bytes.Withdraw(ctx, born)
}

// keepIfFailed follows a save whose bytes must not be left in memory alone.
func (f *openFiles) keepIfFailed(file *openFile, o write.SaveOptions, err error) error {
	if err == nil {
		return nil
	}
	file.state = failed
	file.failure = err
	f.keep(file, o.Stage, err)
	return mayYetHappen(err)
}

// mayYetHappen keeps a save that had no answer from giving EHOSTDOWN, which would say that it never happens.
func mayYetHappen(err error) error {
	if unanswered(err) {
		return fmt.Errorf("%w, and the save will be sent again: %v", syscall.ETIMEDOUT, err)
	}
	return err
}

// withdraw sets a file aside. Those who open it from now on get what the tree has.
func (f *openFiles) withdraw(file *openFile) {
	file.state = setAside
	file.manual = true
	file.aside = file.unsaved
	f.table.locked(func() {
		f.table.dropFile(file)
		for n := range file.nodes {
			f.table.unname(n)
		}
	})
}

// keepAside keeps a file that has been set aside again, if a mapping has changed it since.
func (f *openFiles) keepAside(file *openFile) {
	if file.aside != file.unsaved {
		file.aside = file.unsaved
		f.keep(file, api.Save_WRITING, errSetAside)
	}
}

// loseName follows an unlink of the file on this mount, or a rename over it.
func (f *openFiles) loseName(file *openFile, unlinked bool) {
	linked := false
	f.table.locked(func() { linked = len(file.clones) > 0 })
	switch {
	case file.state == setAside || file.state == ended:
	case unlinked && !linked && file.readToo && !file.written && file.bytes.Size() == 0:
		file.state = scratch
		file.bytes.Detach()
	case file.state == clean:
		file.state = trashed
	case file.state == dirty:
		file.state = removed
	}
}

// checkName finds out whether another client has removed or emptied a file since its last save. It makes nothing of one
// that another file has been moved over: a program that publishes by a rename before it closes must expect that.
func (f *openFiles) checkName(ctx context.Context, file *openFile) {
	if !file.written && !file.announced {
		return
	}
	s, err := f.names.look(ctx, file.first)
	if err == nil {
		f.withdrawName(ctx, file, s.GetBorn())
		f.table.locked(func() { file.displaced = s.GetBorn() > file.bytes.Base().Entry.GetBorn() })
	}
	if !isGone(err) || !file.written {
		return
	}
	if _, err := f.stat(ctx, f.pathOf(file.first)); client.Absent(err) {
		file.state = trashed
	}
}
