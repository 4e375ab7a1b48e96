//go:build linux

package workspace

// Overlayfs cannot rename a directory that existed in a user namespace, nor for root if its path is long. Mv then copies
// and removes it. A file that is open there stays behind, and what is written to it afterwards would be lost.
// So a task fails if an open or mapped file loses a directory that existed, whichever program has removed that.
//
// A program lists a directory before it copies or removes it, which the pinned mount hears of. The supervisor then takes
// hold of the files that are open there, and looks at them after the command.

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/durable"
)

const unmovedName = "unmoved"

// heldEntry is a file or a directory of the layer.
type heldEntry struct {
	path   string
	was    identity
	handle *os.File // This is nil if no descriptor was to be had. The entry then counts as removed once it leaves its path.
}

func (e heldEntry) isRemoved() bool {
	if e.handle == nil {
		now, _, err := identify(e.path, unix.AT_SYMLINK_NOFOLLOW)
		return err != nil || now != e.was
	}
	var s unix.Stat_t
	return unix.Fstat(int(e.handle.Fd()), &s) != nil || s.Nlink == 0
}

// heldFile was open for writing when a directory above it was listed. Dir is the nearest of those.
type heldFile struct {
	file, dir heldEntry
	movers    []int // These ids are of the mv processes that ran then. To their callers, the directory has gone already.
}

// heldFiles has those of one command.
type heldFiles struct {
	mu     sync.Mutex
	view   *view // It is nil unless the command is running.
	files  map[string]heldFile
	lost   map[string]heldFile // These have been removed with their directories.
	census census
}

func (h *heldFiles) start(v *view) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.view, h.files, h.lost = v, map[string]heldFile{}, map[string]heldFile{}
}

// listing is told the path in the tree of each directory that is about to be listed.
func (t *task) listing(at string) {
	if at == string(t.Path) || !api.Within(at, string(t.Path)) {
		return
	}
	dir := t.inDirectory(at)
	if info, err := os.Lstat(t.upper() + dir); err != nil || !info.IsDir() { // Then nothing in it has been written.
		return
	}
	h := &t.held
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.view == nil {
		return
	}
	open, movers := h.review()
	for path := range open {
		if api.Within(path, dir) {
			h.hold(t.upper(), path, dir, movers)
		}
	}
}

// hold does not open a FIFO, whose writer would take that for a reader.
func (h *heldFiles) hold(layer, path, dir string, movers []int) {
	if info, err := os.Lstat(layer + path); err != nil || !info.Mode().IsRegular() {
		return
	}
	if held, found := h.files[path]; found {
		if !held.file.isRemoved() && len(held.dir.path) >= len(layer+dir) {
			h.files[path] = heldFile{held.file, held.dir, movers}
			return
		}
		held.close()
	}
	h.files[path] = heldFile{h.open(layer+path, unix.O_NONBLOCK), h.open(layer+dir, unix.O_PATH), movers}
}

func (h *heldFiles) open(path string, flags int) heldEntry {
	e := heldEntry{path: path}
	e.was, _, _ = identify(path, unix.AT_SYMLINK_NOFOLLOW)
	if 2*(len(h.files)+len(h.lost)) < spareDescriptors() {
		e.handle, _ = os.OpenFile(path, flags|unix.O_NOFOLLOW, 0)
	}
	return e
}

func (f heldFile) close() {
	_ = f.file.handle.Close() // Either may be nil.
	_ = f.dir.handle.Close()
}

// tidy lets the disk have the room of held files that have been closed and removed.
func (h *heldFiles) tidy() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.view != nil && len(h.files) > 0 {
		h.review()
	}
}

// review sets the lost files aside, and lets go of those that have been closed.
// It returns the open paths, and the ids of the processes that are mv.
func (h *heldFiles) review() (open map[string]bool, movers []int) {
	open = map[string]bool{}
	members, self := h.census.descendants()
	shown := h.view.placesFor(members)
	for _, p := range members {
		if p.name == "mv" {
			movers = append(movers, p.pid)
		}
		files, _ := shown.writtenBy(p, self)
		for _, file := range files {
			open[strings.TrimSuffix(file.path, deletedMark)] = true
		}
	}
	for path, held := range h.files {
		switch {
		case held.dir.isRemoved() && held.file.isRemoved():
			h.lost[path].close()
			h.lost[path] = held
			delete(h.files, path)
		case !open[path] && !slices.ContainsFunc(held.movers, func(pid int) bool { return slices.Contains(movers, pid) }):
			held.close()
			delete(h.files, path)
		}
	}
	return open, movers
}

// checkMoves fails if a file has lost its directory while it was open. The work keeps its bytes.
func (t *task) checkMoves() (failure error) {
	h := &t.held
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.files) > 0 {
		h.review()
	}
	h.view = nil
	for _, held := range h.files {
		held.close()
	}
	for _, path := range slices.Sorted(maps.Keys(h.lost)) {
		held := h.lost[path]
		err := fmt.Errorf("%s was open for writing when its directory was removed, or moved by a copy", path[1:])
		if held.file.handle != nil {
			kept := filepath.Join(t.dir, unmovedName, path)
			err = errors.Join(fmt.Errorf("%w; all its bytes are in %s", err, kept), keepBytes(held.file.handle, kept))
		}
		held.close()
		failure = errors.Join(failure, err)
	}
	return failure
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
