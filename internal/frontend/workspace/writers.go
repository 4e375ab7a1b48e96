//go:build linux

package workspace

// Once a process is dead, nothing says what it was writing. So while the command runs, the supervisor keeps noting
// what each process has open. That never decides whether a task is published, but only which files are unfinished.

import (
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// maxHandles bounds the writers whose ends are asked for, and maxCut the records of what the killed have cut off.
	maxHandles = 256
	maxCut     = 1 << 16
	noHandle   = -1
)

// identity stands for a file of the layer under any name. A later one may have its inode.
type identity struct {
	inode uint64
	born  int64
}

// identify returns the identity of a file, and its change time.
func identify(path string) (file identity, ctime int64, err error) {
	var s unix.Statx_t
	err = unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &s)
	return identity{s.Ino, s.Btime.Sec*1e9 + int64(s.Btime.Nsec)}, s.Ctime.Sec*1e9 + int64(s.Ctime.Nsec), err
}

// writer is a process of the task, as of the last look that found it alive, and could see its files.
type writer struct {
	seenAt   int64
	files    map[identity]bool // It or a descendant had these open or mapped for writing. A signal is often passed on.
	oomKills string            // This was the machine's count of those.
	handle   int               // This is a pidfd, or noHandle.
}

// span is a stretch of the clock from which files get their times.
type span struct{ from, to int64 }

// writers are those of one command.
type writers struct {
	layer string

	mu       sync.Mutex
	lookedAt int64
	byPID    map[int]*writer
	handles  int

	orphaned map[identity]bool // Killed orphans had these open.
	unseen   []span            // Killed orphans were alive during these, when no look saw what they opened.
	awaited  map[identity]bool // Killed processes had these open, whose ends were the command's to report.
	lost     bool              // There have been too many to record, so any file may be cut off.
}

// look is given the processes that were running at a time, each before its children.
func (ws *writers) look(at int64, members []process, self process, v *view) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	now, kills := map[int]*writer{}, oomKills()
	beneath := map[int][]identity{}
	for _, p := range slices.Backward(members) {
		w := ws.writerOf(p.pid)
		now[p.pid] = w
		files, err := ws.filesOf(p, self, v)
		for _, file := range beneath[p.pid] {
			files[file] = true
		}
		beneath[p.parent] = slices.AppendSeq(beneath[p.parent], maps.Keys(files))
		if len(files) > 0 {
			ws.hold(w, p.pid)
		}
		if err != nil || p.isDying() { // Some of its files may be hidden, or closed already.
			maps.Copy(w.files, files)
			continue
		}
		w.seenAt, w.files, w.oomKills = at, files, kills
	}
	for pid, w := range ws.byPID {
		if now[pid] == nil {
			ws.release(w)
		}
	}
	ws.byPID, ws.lookedAt = now, at
}

// writerOf takes a process that no look has found for one that has started since the last.
func (ws *writers) writerOf(pid int) *writer {
	if w := ws.byPID[pid]; w != nil {
		return w
	}
	return &writer{seenAt: ws.lookedAt, files: map[identity]bool{}, handle: noHandle}
}

// filesOf fails for a process that Linux hides from its own user, such as ssh-agent.
func (ws *writers) filesOf(p, self process, v *view) (map[identity]bool, error) {
	files := map[identity]bool{}
	paths := openInView(p, self, v)
	mapped, err := p.mappedForWriting()
	for _, local := range mapped {
		if v.contains(local) {
			paths = append(paths, v.pathOf(local))
		}
	}
	for _, path := range paths {
		if file, _, err := identify(ws.layer + path); err == nil {
			files[file] = true
		}
	}
	return files, err
}

// hold makes it possible to ask how a writer has ended, though its parent has waited for it.
func (ws *writers) hold(w *writer, pid int) {
	if w.handle != noHandle || ws.handles == maxHandles {
		return
	}
	if handle, err := unix.PidfdOpen(pid, 0); err == nil {
		w.handle = handle
		ws.handles++
	}
}

// release notes whether a writer that has gone was killed. Before Linux 6.15, only the OOM killer's count tells.
func (ws *writers) release(w *writer) {
	info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
	err := unix.IoctlPidfdInfo(w.handle, &info)
	if w.handle != noHandle {
		_ = unix.Close(w.handle)
		ws.handles--
	}
	if isKilled(syscall.WaitStatus(info.Exit_code)) || err != nil && len(w.files) > 0 && w.oomKills != oomKills() {
		ws.note(ws.awaited, w)
	}
}

func (ws *writers) note(cut map[identity]bool, w *writer) {
	if len(cut)+len(ws.unseen) >= maxCut {
		ws.lost = true
		return
	}
	maps.Copy(cut, w.files)
}

// orphanKilled must be called before the orphan is reaped.
func (ws *writers) orphanKilled(pid int) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	w := ws.writerOf(pid)
	ws.note(ws.orphaned, w)
	if !ws.lost {
		const tick = 10e6 // A file's time may be so many nanoseconds ahead of fileClock.
		ws.unseen = append(ws.unseen, span{w.seenAt, fileClock() + tick})
	}
}

// cutPaths returns those of the files that killed processes may have had open. It is called once all have ended.
// A command such as make tells of a kill by a plain failure, and a daemon by its own death. After either, their children count too.
func (ws *writers) cutPaths(failed bool) (paths []string) {
	ws.look(fileClock(), nil, process{}, nil)
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if len(ws.orphaned)+len(ws.unseen) == 0 && (!failed || len(ws.awaited) == 0) {
		return nil
	}
	_ = filepath.WalkDir(ws.layer, func(path string, entry fs.DirEntry, _ error) error {
		file, ctime, err := identify(path)
		unseen := slices.ContainsFunc(ws.unseen, func(s span) bool { return ctime >= s.from && file.born <= s.to })
		cut := unseen || ws.orphaned[file] || ws.awaited[file]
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
