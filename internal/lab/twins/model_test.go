//go:build linux

package twins

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// entry is a file, symlink or directory of the local tree.
type entry struct {
	path         string // It is empty once the entry is gone.
	number       int    // This is for the story of a run.
	kind         uint32
	size         int
	inode        uint64 // This is its number on the mounts, once one has shown it.
	remover      *site
	parent       *entry
	unsaved      []*holder      // What was written through these may not have been saved yet.
	views        map[*site]int  // This counts, for each mount, the changes that others have made to it.
	lockers      map[*site]bool // These may hold locks on it.
	past         []state        // Each change has added one.
	arrivals     []arrival      // It has come so from other directories, alone or with a directory.
	firstUnsaved int            // So many of those are known to have been saved.
	displacing   bool           // It has been emptied while another mount may have been writing it.
	deadLock     bool           // A killed mount may still hold one.
	killedWriter bool           // A mount was killed while it had the file open for writing.
	deadName     bool           // A killed mount, a mix, or a gap while it was displacing, may have left it unfinished.
}

// state is what a change has left of a file.
type state struct {
	by     *holder
	change call
	bytes  []byte
}

func (e *entry) String() string {
	if e == nil {
		return ""
	}
	return fmt.Sprintf("[file %d] ", e.number)
}

// description is what one open makes. It lasts as long as a holder has it.
type description struct {
	site     *site
	file     *entry
	flags    int
	view     int  // Those of one mount that have the same share one inode in its kernel.
	since    int  // It has seen so many of its file's changes, or more.
	position int  // Only children write at this offset.
	named    bool // Its open made or emptied the file, which is so unfinished while it lasts.

	stale      bool // It need not show a change that was made since it was opened or locked.
	stalePages bool // Its mappings need not.
	cut        bool // That change was a truncation, after which a write here may go to the trash.
	parted     bool // It has been cut at some time, so descriptors that were opened since may have another buffer.
	edited     bool // Something has been written through it at an offset.
	replaced   bool // A holder that it does not share its buffer with has emptied its file.
	locker     bool // A lock has been asked for through it.
	emptier    bool // It has emptied its file with no lock.
}

// crosses reports whether a lock may have taken an emptier on to another's content. Its next change then empties the
// file again, or may leave it unfinished.
func (d *description) crosses() bool {
	return d.emptier && d.replaced && d.locker && d.flags&unix.O_APPEND == 0
}

func (d *description) writes() bool { return d.flags&unix.O_ACCMODE != unix.O_RDONLY }
func (d *description) reads() bool  { return d.flags&unix.O_ACCMODE != unix.O_WRONLY }

type holderKind int

const (
	descriptor holderKind = iota
	mapping
	childProcess
)

type holder struct {
	*description
	kind holderKind
	slot int
}

// sees reports whether h must show at once what is written through another holder. If not, they are close-to-open.
func (h *holder) sees(writer *holder) bool {
	direct := func(h *holder) bool { return h.writes() && h.kind != mapping && !h.cut && !h.parted }
	return h.site == writer.site && (h.view == writer.view || direct(h) && direct(writer))
}

// seesAll reports whether h need not wait for another's save.
func (h *holder) seesAll() bool { return len(filter(h.file.unsaved, h.sees)) == len(h.file.unsaved) }

// knownTo reports whether a lookup on a mount must show all that has been written to e.
func (e *entry) knownTo(s *site) bool {
	return (&holder{description: &description{site: s, file: e, flags: unix.O_RDWR, view: e.views[s]}}).seesAll()
}

// mayChange reports whether a write through h must have the effect that it has locally.
// For the others, see writeAfterCut.
func (h *holder) mayChange() bool {
	return h.writes() && h.seesAll() && (!h.cut || h.flags&unix.O_APPEND != 0)
}

// model is what the test knows beside the local tree.
type model struct {
	entries map[uint64]*entry // These are by local inode number, which tmpfs does not reuse.
	present []*entry          // These are in order of path.
	holders []*holder
}

// survey reads the local tree after a step of one mount, or of the SDK if that is nil.
func (w *world) survey(actor *site) {
	before, byPath := w.present, map[string]*entry{}
	w.present = nil
	w.check(filepath.WalkDir(w.local, func(path string, _ fs.DirEntry, _ error) error {
		var st unix.Stat_t
		if err := unix.Lstat(path, &st); err != nil {
			return err
		}
		e := w.entries[st.Ino]
		if e == nil {
			e = &entry{number: len(w.entries), kind: st.Mode & unix.S_IFMT}
			e.lockers, e.views = map[*site]bool{}, map[*site]int{}
			w.entries[st.Ino] = e
		}
		path = filepath.Join("/", strings.TrimPrefix(path, w.local))
		for _, s := range w.sites {
			s.astray = s.astray || s.cwd == e && s != actor && path != e.path
		}
		parent := byPath[filepath.Dir(path)]
		if parent != e.parent || filepath.Base(path) != filepath.Base(e.path) {
			w.partViews(e, actor)
		}
		e.path, e.parent, e.size = path, parent, int(st.Size)
		byPath[path] = e
		w.present = append(w.present, e)
		return nil
	}))
	for _, e := range before {
		if !slices.Contains(w.present, e) {
			e.path, e.remover = "", actor
		}
	}
}

// holdersOf returns the holders of a file that pass a test.
func (m *model) holdersOf(file *entry, test func(*holder) bool) []*holder {
	return filter(m.holders, func(h *holder) bool { return h.file == file && test(h) })
}

func (m *model) mustBeWhole(file *entry) bool {
	return !file.deadName && len(m.holdersOf(file, (*holder).writes)) == 0
}

// partViews notes that every mount but one may make a new inode of a file at its next lookup.
func (w *world) partViews(file *entry, but *site) {
	for _, s := range w.sites {
		if s != but {
			file.views[s]++
		}
	}
}

// changed notes a write or a truncation through a holder.
func (w *world) changed(writer *holder, c call) {
	file, cut := writer.file, c.Op == "truncate"
	if c.Op == "exit" {
		c.Offset = writer.position
		writer.position += c.Size
	}
	if !cut && writer.flags&unix.O_APPEND != 0 {
		c.Offset = file.size - c.Size
	}
	file.unsaved = append(file.unsaved, writer)
	writer.edited = writer.edited || (!cut && writer.flags&unix.O_APPEND == 0)
	switch {
	case cut && c.Size == 0:
		writer.emptier = writer.emptier || !writer.locker
		w.emptied(writer)
	case writer.crosses():
		cut, file.deadName = true, true
		w.emptied(writer)
	}
	if file.path != "" {
		now, err := os.ReadFile(w.local + file.path)
		w.check(err)
		file.past = append(file.past, state{writer, c, now})
		file.deadName = file.deadName || (file.displacing && slices.Contains(now, 0))
	}
	w.partViews(file, writer.site)
	apart := func(h *holder) bool { return h.site != writer.site || h.view != writer.view }
	for _, h := range w.holdersOf(file, apart) {
		h.stalePages = true
		if !(&holder{description: h.description}).sees(writer) {
			h.stale = true
			h.cut = h.cut || cut
			h.parted = h.parted || cut
			h.named = h.named && !cut
		}
	}
}

// emptied notes that a holder has taken its file from those who do not share its buffer.
func (w *world) emptied(writer *holder) {
	file := writer.file
	var former []byte
	if len(file.past) > 0 {
		former = file.past[len(file.past)-1].bytes
	}
	stillOpen := file.displacing && (len(w.holdersOf(file, (*holder).writes)) > 0 || len(former) == 0)
	file.displacing = stillOpen || file.deadName || slices.ContainsFunc(file.past, func(s state) bool { return s.by.site != writer.site && s.by.kind == mapping })
	for _, h := range w.holdersOf(file, func(h *holder) bool { return h.site != writer.site || h.cut || writer.parted }) {
		h.replaced = h.replaced || h.description != writer.description
		file.displacing = file.displacing || (h.writes() && h.site != writer.site)
	}
	file.deadName = file.deadName || (file.displacing && slices.Contains(former, 0)) // That may have been a rank's part.
}

// saved notes a sync through a holder or, if mappings is false, a close.
func (w *world) saved(h *holder, mappings bool) {
	if !h.writes() {
		return
	}
	h.file.unsaved = filter(h.file.unsaved, func(writer *holder) bool {
		return !h.sees(writer) || writer.kind == mapping && !mappings
	})
	if len(h.file.unsaved) == 0 {
		h.file.firstUnsaved = len(h.file.past)
	}
	if h.view == h.file.views[h.site] {
		w.partViews(h.file, h.site)
	} else {
		w.partViews(h.file, nil)
	}
}

// savedAll notes that nothing of a file is unsaved any more.
func (w *world) savedAll(file *entry) {
	if len(file.unsaved) > 0 {
		w.partViews(file, nil)
	}
	file.unsaved = nil
}

func filter[T any](items []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !keep(item) })
}
