//go:build linux

package workspace

// Once a process is dead, nothing says what it was writing. So while the command runs,
// the supervisor keeps noting what each process has open, and judges a death by that.

import (
	"cmp"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxHandles bounds the writers whose ends are asked for, and maxCut the paths that those may have cut off.
	maxHandles = 256
	maxCut     = 1 << 16
	noHandle   = -1
)

// writerState says who may heed the end of a writer.
type writerState int

const (
	young    writerState = iota // It has not been seen to live for a whole turn, so little is known of it.
	parented                    // Its parent may.
	orphaned                    // Its parent has ended.
	unreaped                    // It has been dead for a whole turn, and its parent lives and has not waited for it.
)

// writer is a process of the task, any of which may write.
type writer struct {
	state  writerState
	writes bool      // It has been seen with a file of the task open for writing, or with a descendant that had.
	bornBy time.Time // A look has first found it then.
	diedBy time.Time // A look has found it exiting then.
	left   bool      // It has lived with a parent, which has then ended. One signal may have come to both.
	// open has the paths of those files in the task's directory by descriptor, as of the last look that found it alive.
	open map[int]string
	// files has the files that had those paths then.
	files map[string]identity
	// inherited has the descriptors of those that its parent has been seen to have too.
	inherited map[int]string
	filter    bool   // It reads from a pipe of the command's.
	oomKills  string // This was the machine's count of those at that look.
	handle    int    // This is a pidfd, or noHandle.
}

func newWriter(oomKills string) *writer {
	return &writer{
		bornBy: time.Now(), oomKills: oomKills, handle: noHandle,
		open: map[int]string{}, files: map[string]identity{}, inherited: map[int]string{},
	}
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

	lost   bool // A kill may have cut off any file.
	struck bool // So may one from outside, unless that has ended the command too.
	layer  string
	cut    map[content]bool // Others whose kills no parent has heeded have left these.
	heeded map[content]bool // Writers have left these, whose kills were the command's to report.
}

// identity stands for a file of the layer under any name. A later one may have its inode.
type identity struct {
	inode uint64
	born  unix.StatxTimestamp
}

// content stands for a file until it is written again, or with anySize for good.
type content struct {
	file  identity
	size  int64
	mtime unix.StatxTimestamp
}

func anyContent(file identity) content { return content{file: file, size: anySize} }

func contentAt(path string) (content, error) {
	var s unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &s)
	return content{identity{s.Ino, s.Btime}, int64(s.Size), s.Mtime}, err
}

func (ws *writers) identify(open map[int]string) map[string]identity {
	files := map[string]identity{}
	for _, path := range open {
		if now, err := contentAt(ws.layer + path); err == nil {
			files[path] = now.file
		}
	}
	return files
}

func oomKills() string {
	counts, _ := os.ReadFile("/proc/vmstat")
	_, rest, _ := strings.Cut(string(counts), "\noom_kill ")
	count, _, _ := strings.Cut(rest, "\n")
	return count
}

// look is given the family, with each process before its children.
func (ws *writers) look(members []process, self process, v *view) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.ended {
		return
	}
	now, kills := map[int]*writer{}, oomKills()
	writerOf := func(pid int) *writer {
		if now[pid] == nil {
			now[pid] = ws.byPID[pid]
		}
		if now[pid] == nil {
			now[pid] = newWriter(kills)
		}
		return now[pid]
	}
	for _, p := range slices.Backward(members) {
		open := openInView(p, self, v)
		w := writerOf(p.pid)
		w.writes = w.writes || len(open) > 0
		if w.writes {
			ws.hold(w, p.pid)
		}
		w.update(p, self, open, ws.identify(open), kills)
		if w.writes && p.parent != self.pid {
			writerOf(p.parent).writes = true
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

func (w *writer) update(p, self process, open map[int]string, files map[string]identity, oomKills string) {
	input := p.link("fd/0")
	if p.exiting && w.diedBy.IsZero() {
		w.diedBy = time.Now()
	} else if p.exiting && p.parent != self.pid && time.Since(w.diedBy) >= noteEvery && !(process{pid: p.parent}).isDying() {
		w.state = unreaped
	}
	if p.isDying() { // Some of its files may be closed already.
		maps.Copy(w.open, open)
		maps.Copy(w.files, files)
		return
	}
	if p.parent == self.pid && w.state == parented {
		w.left = true
	}
	if p.parent == self.pid {
		w.state = orphaned
	} else if w.state == young && time.Since(w.bornBy) >= noteEvery {
		w.state = parented
	}
	w.open, w.files, w.oomKills = open, files, oomKills
	w.filter = strings.HasPrefix(input, "pipe:") && input != self.link("fd/0")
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
	if !w.writes {
		return
	}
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
	violent := s == unix.SIGKILL || isCrash(s)
	if violent || isStop(s) {
		ws.note(ws.heeded, w, w.paths(violent))
	}
}

// note records what a killed writer has left at some paths. A later write is taken for a retry's,
// unless the file has been moved already, or another writer has it open still.
func (ws *writers) note(in map[content]bool, w *writer, paths []string) {
	if len(in)+2*len(paths) > maxCut {
		ws.lost = true
		return
	}
	for _, path := range paths {
		left, err := contentAt(ws.layer + path)
		if err == nil {
			in[left] = true
		}
		if file, seen := w.files[path]; seen && (left.file != file || ws.isStillOpen(file)) {
			in[anyContent(file)] = true
		}
	}
}

// isStillOpen reports whether a process lives on that had a file open at the last look.
func (ws *writers) isStillOpen(file identity) bool {
	for pid, w := range ws.byPID {
		if !slices.Contains(slices.Collect(maps.Values(w.files)), file) {
			continue
		}
		if !(process{pid: pid}).isDying() {
			return true
		}
	}
	return false
}

// death is how a signal has ended an orphan.
type death struct {
	pid    int
	signal os.Signal
	origin origin
	wrote  bool // Linux has counted a write to some disk, by it or by a child that it has waited for.
	atEnd  bool // It was reaped only after the command's end.
}

func (ws *writers) hasWritten(d death) bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	return d.wrote || cmp.Or(ws.byPID[d.pid], ws.former[d.pid], &writer{}).writes
}

// verdict says whether a death fails the task.
type verdict int

const (
	excused  verdict = iota
	doubtful         // It does unless the command was about to end, and so has most likely been tidying up.
	fatal
)

// judge also notes the files that a death may have cut off.
func (ws *writers) judge(d death) verdict {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	w := cmp.Or(ws.byPID[d.pid], ws.former[d.pid], &writer{oomKills: oomKills()})
	// One that dies as its parent or the command ends, as by PR_SET_PDEATHSIG, has most likely been stopped by that.
	alone := w.state == unreaped || w.state == orphaned && (!d.atEnd || d.origin == fromOutside || d.origin == fromElsewhere)
	unseen := w.state == young && !w.writes && d.wrote
	cut := d.signal == unix.SIGKILL
	var fails, doubted bool
	switch {
	case d.origin == fromTask:
		cut = cut || alone && w.filter
	case d.origin != unknownOrigin:
		fails = alone || unseen
		cut = true
	case d.signal == unix.SIGKILL:
		fails = alone && (w.writes || d.wrote) || unseen
	default: // That is how scripts stop their helpers, but another may have sent it.
		cut = alone
		doubted = alone && w.state == orphaned && d.wrote && !w.left
	}
	if d.signal == unix.SIGKILL && d.origin != fromTask && w.oomKills != oomKills() {
		fails = true
	}
	if fails {
		ws.lost = true
		return fatal
	}
	if cut {
		ws.note(ws.cut, w, w.paths(false))
	}
	if d.origin == fromOutside {
		ws.struck = true
		return fatal
	}
	if doubted {
		return doubtful
	}
	return excused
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

// cutPaths returns those of the files that are as killed writers have left them, once all are reaped.
func (ws *writers) cutPaths(failed bool) (paths []string) {
	if failed { // A command such as make tells of a kill by a plain failure.
		maps.Copy(ws.cut, ws.heeded)
	}
	if len(ws.cut) == 0 {
		return nil
	}
	_ = walkLayer(ws.layer, func(path string, entry fs.DirEntry, _ error) error {
		left, err := contentAt(path)
		if err == nil && (ws.cut[left] || ws.cut[anyContent(left.file)]) && entry.Type().IsRegular() {
			paths = append(paths, path[len(ws.layer):])
		}
		return nil
	})
	return paths
}
