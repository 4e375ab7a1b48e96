//go:build linux

package workspace

// In a user namespace every entry seems to be of the user's own group. So a program that gives a copy its source's
// mode and group, as cp -p, gzip and rsync -a do, opens it to the wrong one. Such programs copy times too, and by
// those the source's group is found again: the supervisor notes them for each entry that the view shows.
//
// A mount shows the mtime as the atime, and the overlay keeps no atimes. So the atime still tells after the copy is changed.

import (
	"encoding/binary"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/internal/base/localmode"
)

const (
	groupsName = "groups"
	// A note is a trace and a model, in that file.
	noteSize = 13
	maxNotes = 4 << 20
	// mixedGroups stands for the group of a source that is not known for sure.
	mixedGroups = noID
)

// A trace is a hash of what a copy may have in common with its source.
type trace uint64

// A model is what is known of the entries that have a trace.
type model struct {
	gid     uint32
	readers byte // These are the bits 0o044 of their modes, or unknownReaders.
}

const unknownReaders = 0xff

// anySize is for a copy that may have another size than its source.
const anySize = -1

func traceOf(mode uint32, time, size int64) trace {
	if mode&unix.S_IFMT != unix.S_IFREG {
		size = anySize
	}
	return trace(xxhash.Sum64(fmt.Append(nil, mode&unix.S_IFMT, time, size)))
}

// traceOfName is all that is left of a copy by tar or rsync that has been changed, since those keep no atime.
func traceOfName(mode uint32, path string) trace {
	return trace(xxhash.Sum64(fmt.Append(nil, mode&(unix.S_IFMT|0o044), "/", filepath.Base(path))))
}

// shownGroups has the groups of the entries that a view has shown, if their modes set the group apart.
type shownGroups struct {
	mu     sync.Mutex
	groups map[trace]model
	notes  int      // Once there are maxNotes, entries may be missing.
	file   *os.File // This has the notes, for the process that publishes kept work.
}

// loadGroups returns none for work that has no such file.
func (w *work) loadGroups() (*shownGroups, error) {
	notes, err := os.ReadFile(filepath.Join(w.dir, groupsName))
	if err != nil && !os.IsNotExist(err) {
		return nil, err
	}
	g := &shownGroups{groups: map[trace]model{}, notes: len(notes) / noteSize}
	for ; len(notes) >= noteSize; notes = notes[noteSize:] {
		g.groups[trace(binary.LittleEndian.Uint64(notes))] = model{binary.LittleEndian.Uint32(notes[8:]), notes[12]}
	}
	return g, nil
}

// startGroups returns what the view is to tell of each entry that it shows.
func (w *work) startGroups() (func(string, *fuse.Attr), error) {
	file, err := os.OpenFile(filepath.Join(w.dir, groupsName), os.O_WRONLY|os.O_CREATE, 0o600)
	w.shown = &shownGroups{groups: map[trace]model{}, file: file}
	return w.shown.note, err
}

// keepAtimes is chattr +A of an empty directory, which all that is made there inherits. So no look at that changes an atime.
func keepAtimes(dir string) {
	const noAtime = 0x80 // This is Linux's FS_NOATIME_FL.
	top, err := os.Open(dir)
	if err != nil {
		return
	}
	defer top.Close()
	if flags, err := unix.IoctlGetUint32(int(top.Fd()), unix.FS_IOC_GETFLAGS); err == nil {
		_ = unix.IoctlSetPointerInt(int(top.Fd()), unix.FS_IOC_SETFLAGS, int(flags|noAtime)) // Not every disk has it.
	}
}

// walkLayer is filepath.WalkDir, but changes no atime, even on a disk where keepAtimes has no effect.
func walkLayer(top string, visit fs.WalkDirFunc) error {
	return fs.WalkDir(quietDirs(top), ".", func(name string, entry fs.DirEntry, err error) error {
		return visit(filepath.Join(top, name), entry, err)
	})
}

// quietDirs opens the directories beneath a path with O_NOATIME.
type quietDirs string

func (top quietDirs) Open(name string) (fs.File, error) {
	path := filepath.Join(string(top), name)
	if dir, err := os.OpenFile(path, unix.O_DIRECTORY|unix.O_NOATIME, 0); err == nil {
		return dir, nil
	}
	return os.OpenFile(path, unix.O_DIRECTORY, 0) // Only its owner may ask for that.
}

func (g *shownGroups) note(path string, a *fuse.Attr) {
	if !localmode.GroupMatters(a.Mode) {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	second := int64(a.Mtime) * 1e9
	exact := second + int64(a.Mtimensec)
	m := model{a.Gid, byte(a.Mode & 0o044)}
	g.add(traceOf(a.Mode, exact, int64(a.Size)), m)
	g.add(traceOf(a.Mode, exact, anySize), m)
	g.add(traceOfName(a.Mode, path), m)
	g.add(traceOf(a.Mode, second, int64(a.Size)), m) // Tar keeps only whole seconds.
	if second != exact && a.IsRegular() {            // So does bzip2, which changes the size. That is too little to go by.
		g.add(traceOf(a.Mode, second, anySize), model{a.Gid, unknownReaders})
	}
}

func (g *shownGroups) add(t trace, m model) {
	former, known := g.groups[t]
	if known && former.gid != m.gid {
		m.gid = mixedGroups
	}
	if known && former.readers != m.readers {
		m.readers = unknownReaders
	}
	if known && former == m || g.notes >= maxNotes {
		return
	}
	g.groups[t] = m
	g.notes++
	note := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, uint64(t)), m.gid)
	if _, err := g.file.Write(append(note, m.readers)); err != nil {
		_ = g.file.Truncate(maxNotes * noteSize) // That says that some are missing, and takes no room.
	}
}

// find returns the model of the first known one of some traces.
func (g *shownGroups) find(traces ...trace) (m model, found bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, t := range traces {
		if m, found := g.groups[t]; found {
			return m, true
		}
	}
	return model{gid: mixedGroups}, false
}

// ofSource returns the model of the entry of which a new one is a copy, if it is one. The task began at that time.
func (g *shownGroups) ofSource(n *node, began int64) (m model, found bool) {
	m, found = g.find(traceOf(n.mode, n.mtime, n.size), traceOf(n.mode, n.mtime, anySize), traceOf(n.mode, n.atime, anySize))
	if n.isDir() && n.mtime%1e9 == 0 && n.mtime > began-1e9 { // It may be tar's copy of one that the task has made.
		m.readers = unknownReaders
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return m, found || g.notes >= maxNotes && min(n.mtime, n.atime) < began
}

func (g *shownGroups) close() {
	if g != nil {
		_ = g.file.Close() // It may be nil.
	}
}
