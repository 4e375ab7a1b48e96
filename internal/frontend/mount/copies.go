//go:build linux

package mount

// A move to another file system is a copy and then a delete, which lists every directory again. What is moved in behind
// the copy is in neither place afterwards, so that delete has begun to look when the copy did.
//
// A copy is told by its calls: one thread lists a directory and all beneath it, and opens each file just once.

import (
	"context"
	"hash/fnv"
	"path"
	"syscall"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/frontend/sweep"
)

// reading says how far a visit's thread has read what was beneath its directory.
type reading struct {
	Thread uint32
	Unread uint64 // This is the sum of the tallies of the names that have been listed, less those that have been opened.
	Opened bool   // Some file has been.
	Copied uint64 // If this is not 0, the process had copied the directory before this listing, and began in that version.
}

// tally returns a hash of a name, or 0 if a copy would not open an entry of that type.
func tally(name string, kind uint32) uint64 {
	if kind != syscall.S_IFREG && kind != syscall.S_IFDIR {
		return 0
	}
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return hash.Sum64() * hash.Sum64() // The hashes of similar names lie evenly apart, so their sums would meet.
}

// copiedSince returns the version in which the process began to copy v's directory, or 0 if it has not copied all.
func (v *visit) copiedSince() uint64 {
	if v.Whole && v.Reading.Opened && v.Reading.Unread == 0 && v.Since == 0 {
		return v.Version
	}
	return 0
}

// countUnread adds to what is unread in v, and in the visits above it that its thread has made. The sums wrap around.
func (v *visit) countUnread(more uint64, opened bool) {
	for thread := v.Reading.Thread; v != nil && v.Reading.Thread == thread; v = v.above {
		v.Reading.Unread += more
		v.Reading.Opened = v.Reading.Opened || opened
	}
}

// opened notes that a thread has opened a file in a directory.
func (w *walks) opened(thread uint32, dir entryID, name string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, v := range w.byID[dir] {
		if v.Reading.Thread == thread {
			v.countUnread(-tally(name, syscall.S_IFREG), true)
			v.touch()
		}
	}
}

// copyBegan returns the version in which a thread began to copy a directory, or 0 if it has not copied all.
func (w *walks) copyBegan(thread uint32, dir entryID) (version uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, v := range w.byID[dir] {
		if v.Reading.Thread == thread {
			version = max(version, v.copiedSince())
		}
	}
	return version
}

// listedIn returns the version of a thread's last listing at a path, or 0.
func (w *walks) listedIn(thread uint32, at string) (version uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, v := range w.byPath[at] {
		if v.Reading.Thread == thread {
			version = max(version, v.Version)
		}
	}
	return version
}

// noteAwaited is for a thread that is about to list a directory. If it has read all of that, and has since asked for
// an arrival by a name that it was never shown, it has waited for that one, and may remove it. No copy does so.
func (f *fileSystem) noteAwaited(ctx context.Context, thread uint32, dir sight) error {
	began := f.walks.copyBegan(thread, dir.id())
	if began == 0 {
		return nil
	}
	var last lastFind
	f.table.locked(func() { last = f.table.finds[thread] })
	if last.GetMovedS() == 0 || last.GetAttached() <= began || !api.Within(last.path, dir.path) {
		return nil
	}
	shown, err := f.conn.MayHaveHad(ctx, max(began, f.walks.listedIn(thread, path.Dir(last.path))), last.path)
	if err == nil && !shown {
		f.walks.learn(thread, last.id(), last.GetAttached())
	}
	return err
}

// guardCopies has a removal refuse what has come into a directory since its process began to copy that.
func (w *walks) guardCopies(r *removal, visits []*visit) {
	for i, v := range visits {
		if v.Reading.Copied == 0 || v.by.Process.ID != r.line[0].ID {
			continue
		}
		since := max(v.Reading.Copied, w.known(r, r.line[:1], i+1))
		for level := range i + 1 {
			sweep.Guard(r.look, level, since)
		}
	}
}
