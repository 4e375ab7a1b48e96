//go:build linux

package workspace

// A task may replace or remove an unfinished file, and may add to it, as a rerun does to its log. It may not read it.
// Before a program can add to a file, overlayfs copies that, and the view hears of no read afterwards. So the supervisor
// watches such a file itself.

import (
	"cmp"
	"encoding/binary"
	"errors"
	"os"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/frontend/fusedev"
)

// continuedPart is an unfinished file that the command has opened only for writing, and has not emptied by that.
type continuedPart struct {
	path string   // This is its path in the task's version.
	file *os.File // This follows its renames.
}

// parts has what the command has done with unfinished files.
type parts struct {
	mu        sync.Mutex
	refusal   *api.Error // The first read fails the task, since a pipeline may swallow the error.
	overlay   string     // It is empty unless the command is running.
	reads     *os.File   // This is an inotify instance, once one is needed.
	continued map[int32]continuedPart
}

func (p *parts) start(v *view) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.overlay, p.continued = v.overlay, map[int32]continuedPart{}
}

// refusesPart is asked about each open of an unfinished file.
func (t *task) refusesPart(path string, onlyWrites bool) bool {
	p := &t.parts
	p.mu.Lock()
	defer p.mu.Unlock()
	if onlyWrites && t.watchPart(path) {
		return false
	}
	t.noteRead(path)
	return true
}

func (t *task) noteRead(path string) {
	if t.parts.refusal == nil {
		t.parts.refusal = api.Errorf(api.Code_UNFINISHED, path, "the task has tried to read it, and it may be only a part")
		t.Logger.Warn("this file is unfinished, so the task may read it only with --unfinished", "path", path)
	}
}

// watchPart reports whether the supervisor will hear of each read of a file. It finds none that the task has moved.
func (t *task) watchPart(path string) bool {
	p := &t.parts
	if p.overlay == "" || !api.Within(path, string(t.Path)) || len(p.continued) >= spareDescriptors()/2 {
		return false
	}
	if !t.isInItsPlace(path) {
		return false
	}
	if p.reads == nil {
		fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
		if err != nil {
			return false
		}
		p.reads = os.NewFile(uintptr(fd), "inotify")
	}
	local := p.overlay + t.inDirectory(path)
	var watch int
	err := fusedev.Aside(func() (err error) {
		watch, err = unix.InotifyAddWatch(int(p.reads.Fd()), local, unix.IN_ACCESS|unix.IN_CLOSE_NOWRITE|unix.IN_DONT_FOLLOW)
		return err
	})
	if err != nil {
		return false
	}
	if _, known := p.continued[int32(watch)]; known {
		return true
	}
	fd, err := unix.Open(local, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	p.continued[int32(watch)] = continuedPart{path, os.NewFile(uintptr(fd), local)}
	return true
}

// isInItsPlace reports whether the layer has nothing at a file's path, or only other metadata for it.
func (t *task) isInItsPlace(path string) bool {
	xattrs, err := readXattrs(t.upper() + t.inDirectory(path))
	_, metacopy := xattrs[t.overlayXattr("metacopy")]
	return errors.Is(err, unix.ENOENT) || metacopy && xattrs[t.overlayXattr("redirect")] == ""
}

// tidy lets go of the files that have been removed, since the view cannot be frozen while any such is held.
func (p *parts) tidy() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for watch, part := range p.continued {
		if links, err := countLinks(part.file); err == nil && links == 0 {
			_, _ = unix.InotifyRmWatch(int(p.reads.Fd()), uint32(watch)) // An older kernel would take the close for a reader's.
			_ = part.file.Close()
			delete(p.continued, watch)
		}
	}
}

func countLinks(file *os.File) (uint32, error) {
	var s unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_NLINK, &s)
	return s.Nlink, err
}

// checkParts keeps the files unfinished that the command has added to. It fails if that has read any such file.
func (t *task) checkParts() error {
	p := &t.parts
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.reads != nil {
		t.noteReads()
		_ = p.reads.Close()
	}
	for _, part := range p.continued {
		t.keepUnfinished(part.file)
		_ = part.file.Close()
	}
	p.overlay, p.continued = "", nil
	if p.refusal != nil {
		return p.refusal
	}
	return nil
}

// noteReads goes through the events of inotify(7), none of which has a name.
func (t *task) noteReads() {
	events := make([]byte, 1<<20)
	n, _ := unix.Read(int(t.parts.reads.Fd()), events) // It fails if there are none.
	for rest := events[:max(n, 0)]; len(rest) > 0; rest = rest[unix.SizeofInotifyEvent:] {
		watch, mask := int32(binary.NativeEndian.Uint32(rest)), binary.NativeEndian.Uint32(rest[4:])
		if mask&(unix.IN_ACCESS|unix.IN_CLOSE_NOWRITE|unix.IN_Q_OVERFLOW) != 0 {
			t.noteRead(cmp.Or(t.parts.continued[watch].path, string(t.Path)))
		}
	}
}

func (t *task) keepUnfinished(file *os.File) {
	local, _ := os.Readlink("/proc/self/fd/" + strconv.Itoa(int(file.Fd())))
	path, found := strings.CutPrefix(local, t.parts.overlay)
	if _, err := os.Lstat(t.upper() + path); found && err == nil {
		t.Logger.Warn("this file was unfinished, and stays so unless it is replaced, or 'coppice finish' accepts it", "path", path)
		t.CutLogs = append(t.CutLogs, []byte(path))
	}
	if links, err := countLinks(file); err != nil || links > 1 || links == 1 && strings.HasSuffix(local, deletedMark) {
		// It has names that are not known, so all that began as an unfinished file must stay so.
		t.RefusedParts = false
	}
}
