//go:build linux

package workspace

// Once a process is dead, nothing says what it was writing. So while the command runs, the supervisor keeps noting
// what each process has open. That matters only to a task that succeeds, since all that any other wrote is unfinished.

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/internal/base/kernel"
	"github.com/coppicefs/coppice/internal/base/retry"
)

const (
	// maxCut bounds the records of what the killed have cut off.
	maxCut    = 1 << 16
	noHandle  = -1
	lookEvery = 100 * time.Millisecond
)

// spareDescriptors is how many descriptors the supervisor may spend on the task's writers, and again on files that they write.
var spareDescriptors = sync.OnceValue(func() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // Without an answer it spends none.
	return int(min(limit.Cur/3, 1<<16))
})

// fileClock reads the clock from which files get their times.
func fileClock() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now) // Linux has it, and a time of 0 errs on the safe side.
	return now.Nano()
}

// watch looks at the task's processes and its disk until ctx ends, and works for at most a twentieth of the time.
// Most writers start with the command, so the first looks come sooner.
func (t *task) watch(ctx context.Context, f *family, v *view) {
	var c census
	for pause := lookEvery / 32; retry.Sleep(ctx, pause); {
		began, at := time.Now(), fileClock()
		members, self := c.descendants()
		f.writers.look(at, members, self, v.placesFor(members))
		t.held.tidy()
		t.parts.tidy()
		t.watchRoom()
		_ = os.Chtimes(filepath.Join(t.dir, recordName), time.Time{}, time.Unix(0, at)) // It tells when the task was last seen.
		pause = min(2*pause, lookEvery)
		if pause == lookEvery {
			pause = max(pause, 20*time.Since(began))
		}
	}
}

// identity stands for a file of the layer under any name. A later one may have its inode.
type identity struct {
	inode uint64
	born  int64
}

// identify returns the identity of a file, and its change time.
func identify(path string, flags int) (file identity, ctime int64, err error) {
	var s unix.Statx_t
	err = unix.Statx(unix.AT_FDCWD, path, flags, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &s)
	return identity{s.Ino, s.Btime.Sec*1e9 + int64(s.Btime.Nsec)}, s.Ctime.Sec*1e9 + int64(s.Ctime.Nsec), err
}

// writer is a process of the task, as of the last look that found it alive, and could see its files.
type writer struct {
	seenAt   int64
	files    map[identity]bool // It or a descendant had these open or mapped for writing. A signal is often passed on.
	restless bool              // It has gone from one file to another, or hides them, so it may have others by now.
	oomKills string            // This was the machine's count of those.
	handle   int               // This is a pidfd, or noHandle.
	unheld   bool              // It needs a handle, and none was to be had.
	killed   bool              // A look has found it dying of SIGKILL.
}

// span is a stretch of the clock from which files get their times.
type span struct{ from, to int64 }

// writers are those of one command.
type writers struct {
	layer string

	mu       sync.Mutex
	lookedAt int64
	oomKills string // This was the machine's count of those at the last look.
	byPID    map[int]*writer
	handles  int

	cut    map[identity]bool // Killed orphans had these open, or processes that SIGKILL has ended.
	unseen []span            // Such processes were alive during these, when no look saw what they opened.
	lost   bool              // There have been too many to record, so any file may be cut off.
}

// look is given the processes that were running at a time, each before its children.
func (ws *writers) look(at int64, members []process, self process, shown places) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	now, kills := map[int]*writer{}, oomKills()
	beneath := map[int][]identity{}
	for _, p := range slices.Backward(members) {
		w := ws.writerOf(p.pid)
		now[p.pid] = w
		files, err := ws.filesOf(p, self, shown)
		hidden := err != nil && !p.exiting && !p.isDying()
		if len(files) > 0 || hidden {
			ws.hold(w, p.pid)
		}
		for _, file := range beneath[p.pid] {
			files[file] = true
		}
		beneath[p.parent] = slices.AppendSeq(beneath[p.parent], maps.Keys(files))
		w.killed = w.killed || p.exiting && p.status == int(unix.SIGKILL)
		w.restless = w.restless || hidden
		if err != nil || p.isDying() { // Some of its files may be hidden, or closed already.
			maps.Copy(w.files, files)
			continue
		}
		w.restless = w.restless || !isSubset(w.files, files)
		w.seenAt, w.files, w.oomKills = at, files, kills
	}
	for pid, w := range ws.byPID {
		if now[pid] == nil {
			ws.release(w)
		}
	}
	ws.byPID, ws.lookedAt, ws.oomKills = now, at, kills
}

func isSubset(some, all map[identity]bool) bool {
	for file := range some {
		if !all[file] {
			return false
		}
	}
	return true
}

// writerOf takes a process that no look has found for one that has started since the last.
func (ws *writers) writerOf(pid int) *writer {
	if w := ws.byPID[pid]; w != nil {
		return w
	}
	return &writer{seenAt: ws.lookedAt, oomKills: ws.oomKills, files: map[identity]bool{}, handle: noHandle}
}

// filesOf fails for a process that Linux hides from its own user, such as ssh-agent.
func (ws *writers) filesOf(p, self process, shown places) (map[identity]bool, error) {
	files := map[identity]bool{}
	written, err := shown.writtenBy(p, self)
	for _, w := range written {
		file, _, err := identify(ws.layer+w.path, unix.AT_SYMLINK_NOFOLLOW)
		if err != nil && w.descriptor != "" { // It may have another name by now, as after O_TMPFILE and linkat.
			file, _, err = identify(w.descriptor, unix.AT_STATX_DONT_SYNC)
		}
		if err == nil {
			files[file] = true
		}
	}
	return files, err
}

// hold makes it possible to ask how a writer has ended, though its parent has waited for it.
func (ws *writers) hold(w *writer, pid int) {
	if w.handle != noHandle {
		return
	}
	if ws.handles >= spareDescriptors() {
		w.unheld = true
		return
	}
	handle, err := unix.PidfdOpen(pid, 0)
	w.unheld = err != nil && !errors.Is(err, unix.ESRCH) && !errors.Is(err, unix.EINVAL) // Those say that it has just gone.
	if err == nil {
		w.handle = handle
		ws.handles++
	}
}

// tellsOfEnds reports whether a pidfd tells how a process has ended.
var tellsOfEnds = sync.OnceValue(func() bool { return !kernel.Running().Before(6, 15) })

// mayBeKilled reports whether SIGKILL may have ended a writer that has gone.
// Before Linux 6.15, only the OOM killer's count tells.
func (w *writer) mayBeKilled() bool {
	if w.killed || w.unheld && tellsOfEnds() {
		return true
	}
	info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
	if unix.IoctlPidfdInfo(w.handle, &info) != nil {
		return len(w.files) > 0 && w.oomKills != oomKills()
	}
	return signalOf(syscall.WaitStatus(info.Exit_code)) == unix.SIGKILL
}

// release notes the end of a writer that has gone.
func (ws *writers) release(w *writer) {
	if w.mayBeKilled() {
		ws.note(w, w.restless)
	}
	if w.handle != noHandle {
		_ = unix.Close(w.handle)
		ws.handles--
	}
}

// note records the files of a killed writer, and perhaps all that has changed since it was last seen.
func (ws *writers) note(w *writer, withUnseen bool) {
	if len(ws.cut)+len(ws.unseen) >= maxCut {
		ws.lost = true
		return
	}
	maps.Copy(ws.cut, w.files)
	if withUnseen {
		const tick = 10e6 // A file's time may be so many nanoseconds ahead of fileClock.
		ws.unseen = append(ws.unseen, span{w.seenAt, fileClock() + tick})
	}
}

// orphanKilled must be called before the orphan is reaped.
func (ws *writers) orphanKilled(pid int) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.note(ws.writerOf(pid), true)
}

// cutPaths returns those of the files that killed processes may have had open. It is called once all have ended.
func (ws *writers) cutPaths() (paths []string) {
	ws.look(fileClock(), nil, process{}, nil)
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if len(ws.cut)+len(ws.unseen) == 0 {
		return nil
	}
	_ = fs.WalkDir(layerFS{}, ws.layer, func(path string, entry fs.DirEntry, _ error) error {
		file, ctime, err := identify(path, unix.AT_SYMLINK_NOFOLLOW)
		unseen := slices.ContainsFunc(ws.unseen, func(s span) bool { return ctime >= s.from && file.born <= s.to })
		cut := unseen || ws.cut[file]
		if err == nil && cut && entry.Type().IsRegular() {
			paths = append(paths, path[len(ws.layer):])
		}
		return nil
	})
	return paths
}

// hasLostTrack reports whether cutPaths may be incomplete.
func (ws *writers) hasLostTrack() bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	return ws.lost
}
