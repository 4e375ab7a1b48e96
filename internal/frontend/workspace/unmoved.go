//go:build linux

package workspace

// In a user namespace, mv moves a directory that existed by copying and removing it. A file that is open there stays
// behind, and what is written to it afterwards would be lost. Mv lists the directory first, which the pinned mount
// hears of. So the supervisor then takes hold of the files that are open there, and looks at them after the command.
// A copy and a removal by two programs make the same calls as a move, and get the same answer.

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/durable"
	"github.com/coppicefs/coppice/internal/frontend/mount"
)

const (
	unmovedName = "unmoved"
	maxHeld     = 256
)

// heldFile was open for writing when a directory above it was listed.
type heldFile struct {
	file, parent *os.File
	owners       map[string]string // This has the mount.OwnerXattr of each such directory, which a copy of it has too.
}

// heldFiles has those of one command.
type heldFiles struct {
	mu     sync.Mutex
	view   *view // It is nil unless the command is running.
	files  map[string]heldFile
	census census
}

func (h *heldFiles) start(v *view) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.view, h.files = v, map[string]heldFile{}
}

// listing is told the path in the tree of each directory that is about to be listed.
func (t *task) listing(at string) {
	if !t.Unprivileged || at == string(t.Path) || !api.Within(at, string(t.Path)) {
		return
	}
	dir := t.inDirectory(at)
	owner, err := getXattr(t.upper()+dir, mount.OwnerXattr)
	if err != nil { // Then nothing in it has been written.
		return
	}
	h := &t.held
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.view == nil {
		return
	}
	open := h.releaseClosed()
	for path := range open {
		if !api.Within(path, dir) {
			continue
		}
		if _, held := h.files[path]; !held && len(h.files) < maxHeld {
			h.hold(t.upper(), path)
		}
		if held, found := h.files[path]; found {
			held.owners[dir] = owner
		}
	}
}

// hold does not open a FIFO, whose writer would take that for a reader.
func (h *heldFiles) hold(layer, path string) {
	if info, err := os.Lstat(layer + path); err != nil || !info.Mode().IsRegular() {
		return
	}
	file, err := os.OpenFile(layer+path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	parent, parentErr := os.OpenFile(filepath.Dir(layer+path), unix.O_PATH, 0)
	h.files[path] = heldFile{file, parent, map[string]string{}}
	if err != nil || parentErr != nil {
		h.release(path)
	}
}

// tidy lets the disk have the room of held files that have been closed and removed.
func (h *heldFiles) tidy() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.view != nil && len(h.files) > 0 {
		h.releaseClosed()
	}
}

// releaseClosed lets go of the files that have been closed while their directories stayed. It returns the open paths.
func (h *heldFiles) releaseClosed() map[string]bool {
	open := map[string]bool{}
	members, self := h.census.descendants()
	for _, p := range members {
		for _, path := range openInView(p, self, h.view) {
			open[strings.TrimSuffix(path, " (deleted)")] = true
		}
	}
	for path, held := range h.files {
		if !open[path] && held.stays() {
			h.release(path)
		}
	}
	return open
}

func (h *heldFiles) release(path string) {
	_ = h.files[path].file.Close()
	_ = h.files[path].parent.Close()
	delete(h.files, path)
}

// stays reports whether the file's directory has not been removed.
func (f heldFile) stays() bool {
	var s unix.Stat_t
	return unix.Fstat(int(f.parent.Fd()), &s) == nil && s.Nlink > 0
}

// checkMoves fails if a file was written after mv had copied it. Its copy is then cut, and the work keeps its bytes.
func (t *task) checkMoves() (failure error) {
	h := &t.held
	h.mu.Lock()
	defer h.mu.Unlock()
	h.view = nil
	copies := sync.OnceValue(t.directoriesByOwner)
	for path, held := range h.files {
		checked := map[string]bool{}
		for dir, owner := range held.owners {
			if held.stays() {
				break
			}
			for _, copied := range copies()[owner] {
				checked[copied+path[len(dir):]] = true
			}
		}
		for copied := range checked {
			failure = errors.Join(failure, t.checkCopy(held.file, copied))
		}
		h.release(path)
	}
	return failure
}

func (w *work) directoriesByOwner() map[string][]string {
	dirs := map[string][]string{}
	_ = filepath.WalkDir(w.upper(), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			owner, _ := getXattr(path, mount.OwnerXattr)
			dirs[owner] = append(dirs[owner], path[len(w.upper()):])
		}
		return nil
	})
	return dirs
}

func (w *work) checkCopy(file *os.File, path string) error {
	var left, copied unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &left); err != nil || left.Nlink > 0 {
		return err
	}
	// A removal sets only the change time, and a write sets both. A copy has its source's mtime, until it is changed.
	written := left.Mtim.Nano() >= left.Ctim.Nano()
	if err := unix.Lstat(w.upper()+path, &copied); err == nil {
		older := copied.Mtim.Nano() < left.Mtim.Nano() || copied.Mtim == left.Mtim && copied.Size < left.Size
		written = older || written && copied.Mtim != left.Mtim
	}
	if !written {
		return nil
	}
	w.CutLogs = append(w.CutLogs, []byte(path))
	kept := filepath.Join(w.dir, unmovedName, path)
	const text = "%s was written after its directory was moved, which a user's task does by a copy; all its bytes are in %s"
	return errors.Join(fmt.Errorf(text, path[1:], kept), keepBytes(file, kept))
}

func keepBytes(from *os.File, path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	to, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(to, io.NewSectionReader(from, 0, 1<<62))
	return errors.Join(err, durable.Sync(to), to.Close())
}
