//go:build linux

package workspace

// Once a process is dead, nothing says what it was writing, and nothing ever says who has killed it. So while the command
// runs, the supervisor keeps noting what each process has open, and judges a death by that.

import (
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// maxHandles bounds the writers whose ends are asked for, and maxCut the paths that those may have cut off.
	maxHandles = 256
	maxCut     = 1 << 16
	noHandle   = -1
)

// logPath matches the paths that are taken for those of logs.
var logPath = regexp.MustCompile(`(?i)[^a-z]log(s|file)?([^a-z]|$)`)

// writerState says who may heed the end of a writer.
type writerState int

const (
	parented writerState = iota // Its parent may.
	orphaned                    // Its parent has ended.
	unreaped                    // It has been dead for a whole turn, and its parent has not waited for it.
)

// writer is a process that has been seen with a file of the task open for writing, or with a descendant that had.
type writer struct {
	state   writerState
	exiting bool
	// open has the paths of those files in the task's directory by descriptor, as of the last look that found it alive.
	open map[int]string
	// inherited has the descriptors of those that its parent has been seen to have too.
	inherited map[int]string
	filter    bool   // It reads from a pipe of the command's.
	worker    bool   // It, or a descendant, has been seen writing more than a log.
	oomKills  string // This was the machine's count of those at that look.
	handle    int    // This is a pidfd, or noHandle.
}

// paths returns those of the files that w had open, with or without the inherited ones.
func (w *writer) paths(inherited bool) (paths []string) {
	for fd, path := range w.open {
		if inherited || w.inherited[fd] != path {
			paths = append(paths, path)
		}
	}
	return paths
}

// writers are those of one command.
type writers struct {
	mu      sync.Mutex
	byPID   map[int]*writer
	former  map[int]*writer // These are from the look before, for the sake of one that is reaped during a look.
	handles int
	ended   bool // The command has.

	lost   bool            // A worker has met SIGKILL, and no parent has heeded that.
	cut    map[string]bool // Others whose kills no parent has heeded had these paths open. With true, it is a helper's log.
	heeded map[string]bool // Writers had these open, whose kills were the command's to report.
}

func oomKills() string {
	counts, _ := os.ReadFile("/proc/vmstat")
	_, rest, _ := strings.Cut(string(counts), "\noom_kill ")
	count, _, _ := strings.Cut(rest, "\n")
	return count
}

// look is given the family, with each process before its children. It reports whether the command is still running.
func (ws *writers) look(members []process, self process, v *view) bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.ended {
		return false
	}
	now, kills := map[int]*writer{}, oomKills()
	writerOf := func(pid int) *writer {
		if now[pid] == nil {
			now[pid] = ws.byPID[pid]
		}
		if now[pid] == nil {
			now[pid] = &writer{inherited: map[int]string{}, oomKills: kills, handle: noHandle}
		}
		return now[pid]
	}
	for _, p := range slices.Backward(members) {
		open := openInView(p, self, v)
		if len(open) == 0 && now[p.pid] == nil && ws.byPID[p.pid] == nil {
			continue
		}
		w := writerOf(p.pid)
		ws.hold(w, p.pid)
		w.update(p, self, open, kills)
		if p.parent != self.pid {
			parent := writerOf(p.parent)
			parent.worker = parent.worker || w.worker
		}
	}
	for _, p := range members {
		if w, parent := now[p.pid], now[p.parent]; w != nil && parent != nil {
			maps.Copy(w.inherited, parent.open)
		}
	}
	for pid, w := range ws.byPID {
		if now[pid] == nil {
			ws.release(w)
		}
	}
	ws.former, ws.byPID = ws.byPID, now
	return true
}

// openInView leaves out the supervisor's own streams, which may have the paths of files that the view has covered.
func openInView(p, self process, v *view) map[int]string {
	open := map[int]string{}
	descriptors, _ := p.openForWriting()
	for _, descriptor := range descriptors {
		local, _ := os.Readlink(descriptor)
		if path := v.pathOf(local); path != "" && local != self.link("fd/1") && local != self.link("fd/2") {
			fd, _ := strconv.Atoi(strings.TrimPrefix(descriptor, p.file("fd/")))
			open[fd] = path
		}
	}
	return open
}

func (w *writer) update(p, self process, open map[int]string, oomKills string) {
	input := p.link("fd/0")
	if w.exiting {
		w.state = unreaped
	}
	w.exiting = p.exiting
	if again, found := readProcess(strconv.Itoa(p.pid)); !found || again.isDying() { // Its files may be closed already.
		return
	}
	if p.parent == self.pid {
		w.state = orphaned
	}
	w.open, w.oomKills = open, oomKills
	w.filter = strings.HasPrefix(input, "pipe:") && input != self.link("fd/0")
	for fd, path := range open {
		isLog := fd <= unix.Stderr && path == open[unix.Stderr] || logPath.MatchString(path)
		w.worker = w.worker || w.filter || !isLog
	}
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

// release notes whether a writer has been killed and waited for. Before Linux 6.15, only the OOM killer's count tells.
func (ws *writers) release(w *writer) {
	info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
	err := unix.IoctlPidfdInfo(w.handle, &info)
	if w.handle != noHandle {
		_ = unix.Close(w.handle)
		w.handle = noHandle
		ws.handles--
	}
	s := signalOf(syscall.WaitStatus(info.Exit_code))
	if err != nil && w.oomKills != oomKills() {
		s = unix.SIGKILL
	}
	violent := s == unix.SIGKILL || slices.Contains(crashSignals, s)
	if violent || slices.Contains(stopSignals, s) && w.worker {
		ws.note(ws.heeded, w.paths(violent), false)
	}
}

func (ws *writers) note(in map[string]bool, paths []string, isLog bool) {
	if len(in)+len(paths) > maxCut {
		ws.lost = true
		return
	}
	for _, path := range paths {
		in[path] = in[path] || isLog
	}
}

// reaped judges an orphan that was dead or dying when the command ended. With atEnd, it was reaped only after that.
func (ws *writers) reaped(pid int, status syscall.WaitStatus, atEnd bool) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	w := ws.byPID[pid]
	if w == nil {
		w = ws.former[pid]
	}
	if w == nil {
		return
	}
	// One that dies as its parent or the command ends, as under "timeout -s KILL", has most likely been stopped by that.
	alone := w.state == unreaped || w.state == orphaned && !atEnd
	switch s := signalOf(status); {
	case s == unix.SIGTERM && w.filter && alone:
		ws.note(ws.cut, w.paths(false), false)
	case s != unix.SIGKILL:
	case alone && w.worker, w.oomKills != oomKills():
		ws.lost = true
	default:
		ws.note(ws.cut, w.paths(alone), alone)
	}
}

// end is called when the command has ended.
func (ws *writers) end() {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.ended = true
	for _, w := range ws.byPID {
		ws.release(w)
	}
}

// cutPaths returns those of the files that killed writers had open, once all are reaped.
// A helper's log that has gone may have become an output, so that the helper was a worker after all.
func (ws *writers) cutPaths(w *work, failed bool) (paths []string) {
	cut := map[string]bool{}
	if failed { // A command such as make tells of a kill by a plain failure.
		maps.Copy(cut, ws.heeded)
	}
	maps.Copy(cut, ws.cut)
	for path, isLog := range cut {
		if _, err := os.Lstat(w.upper() + path); err == nil {
			paths = append(paths, path)
		} else if isLog {
			ws.lost = true
		}
	}
	return paths
}
