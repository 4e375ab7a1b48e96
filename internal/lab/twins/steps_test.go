//go:build linux

package twins

import (
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// steps has each kind of step, with its weight. A step does nothing if it finds nothing that it may work on.
var steps = []struct {
	weight int
	take   func(*world, *site)
}{
	{5, (*world).mkdir}, {9, (*world).rename}, {3, (*world).remove}, {1, (*world).symlink}, {2, (*world).chmod},
	{3, (*world).chdir}, {10, (*world).look}, {14, (*world).open}, {13, (*world).letGo}, {12, (*world).write},
	{2, (*world).truncate}, {14, (*world).read}, {4, (*world).sync}, {6, (*world).share}, {9, (*world).lock},
	{3, (*world).inspectAny}, {1, (*world).handOverLock}, {2, (*world).writeAfterCut},
}

func (w *world) step(s *site) {
	for {
		if step := pick(w, steps...); w.IntN(14) < step.weight {
			step.take(w, s)
			return
		}
	}
}

// pick returns the zero value if there are no items.
func pick[T any](w *world, items ...T) (item T) {
	if len(items) == 0 {
		return item
	}
	return items[w.IntN(len(items))]
}

// someEntry favours files that are open already, so that mounts meet on them.
func (w *world) someEntry(kind uint32) *entry {
	if h := pick(w, w.holders...); h != nil && kind == unix.S_IFREG && h.file.path != "" && w.IntN(3) != 0 {
		return h.file
	}
	return pick(w, filter(w.present, func(e *entry) bool { return e.kind == kind })...)
}

func (w *world) someHolder(s *site, test func(*holder) bool) *holder {
	return pick(w, filter(w.holders, func(h *holder) bool { return h.site == s && test(h) })...)
}

func (w *world) indexOf(slot int) int {
	return slices.IndexFunc(w.holders, func(h *holder) bool { return h.slot == slot })
}

// newPath returns a path in some directory, which may or may not be taken.
func (w *world) newPath() string {
	return path.Join(w.someEntry(unix.S_IFDIR).path, pick(w, "a", "a", "b", "c", "d"))
}

// oldPath most often returns the path of an entry of one of these kinds, but never the root.
func (w *world) oldPath(kinds ...uint32) string {
	if e := w.someEntry(pick(w, kinds...)); e != nil && e.path != "/" && w.IntN(8) != 0 {
		w.used = append(w.used, e.path)
		return e.path
	}
	return w.newPath()
}

// spell most often makes a path relative, if it is beneath the working directory.
func (w *world) spell(s *site, full string) string {
	if rest, ok := strings.CutPrefix(full, s.cwd.path+"/"); ok && s.cwd.path != "" && w.IntN(4) != 0 {
		return rest
	}
	return full
}

func (w *world) mkdir(s *site) {
	if len(w.present) < 24 {
		w.do(s, call{Op: "mkdir", Path: w.spell(s, w.newPath())})
	}
}

func (w *world) symlink(s *site) {
	w.do(s, call{Op: "symlink", Path: w.spell(s, w.newPath()), To: pick(w, "a", "b/a")})
}

func (w *world) rename(s *site) {
	c := call{Op: "rename", Flags: pick(w, 0, 0, unix.RENAME_NOREPLACE)}
	c.Path = w.spell(s, w.oldPath(unix.S_IFDIR, unix.S_IFREG))
	c.To = w.spell(s, w.newPath())
	// Linux checks a rename against its own tree of names: see docs/guide/rules.md#differences-from-posix.
	if !s.astray || path.IsAbs(c.Path) == path.IsAbs(c.To) {
		w.do(s, c)
	}
}

func (w *world) remove(s *site) {
	if w.IntN(2) == 0 {
		w.do(s, call{Op: "rmdir", Path: w.spell(s, w.oldPath(unix.S_IFDIR))})
	} else {
		w.do(s, call{Op: "unlink", Path: w.spell(s, w.oldPath(unix.S_IFREG, unix.S_IFLNK))})
	}
}

func (w *world) chmod(s *site) {
	if e := w.someEntry(pick[uint32](w, unix.S_IFDIR, unix.S_IFREG)); e != nil && e.knownTo(s) {
		w.do(s, call{Op: "chmod", Path: e.path, Flags: 0o700 | w.IntN(0o100)})
		w.partViews(e, s)
	}
}

func (w *world) chdir(s *site) { w.enter(s, w.oldPath(unix.S_IFDIR)) }

func (w *world) enter(s *site, dir string) {
	if _, ok := w.do(s, call{Op: "chdir", Path: dir}); ok {
		s.cwd, _ = w.do(s, call{Op: "stat", Path: "."})
		s.astray = false
	}
}

// look often goes by a path that was used lately, which a move may have made stale.
func (w *world) look(s *site) {
	target := w.oldPath(unix.S_IFDIR, unix.S_IFREG)
	if len(w.used) > 0 && w.IntN(2) == 0 {
		target = pick(w, w.used[max(0, len(w.used)-12):]...)
	}
	target = w.spell(s, target)
	if s.cwd.path != "" && w.IntN(8) == 0 {
		target = "."
	}
	w.do(s, call{Op: pick(w, "stat", "stat", "list", "reach"), Path: target})
}

func (w *world) open(s *site) {
	flags := pick(w, unix.O_RDONLY, unix.O_RDWR, unix.O_RDWR, unix.O_WRONLY, unix.O_WRONLY|unix.O_APPEND)
	target := w.oldPath(unix.S_IFREG)
	if flags != unix.O_RDONLY {
		flags |= pick(w, 0, 0, unix.O_CREAT, unix.O_CREAT|unix.O_TRUNC, unix.O_CREAT|unix.O_EXCL)
	}
	if flags&unix.O_EXCL != 0 {
		target = w.newPath()
	}
	var st unix.Stat_t
	if unix.Stat(w.local+target, &st) == nil && !w.entries[st.Ino].knownTo(s) {
		flags &^= unix.O_TRUNC
	}
	w.openAs(s, w.spell(s, target), flags)
}

// openAs returns nil unless it has opened a regular file.
func (w *world) openAs(s *site, target string, flags int) *holder {
	w.slots++
	known := len(w.entries)
	file, ok := w.do(s, call{Op: "open", Path: target, Flags: flags, New: w.slots})
	if !ok {
		return nil
	}
	if file.kind != unix.S_IFREG {
		w.do(s, call{Op: "close", Slot: w.slots})
		return nil
	}
	emptied := flags&unix.O_TRUNC != 0
	d := &description{site: s, file: file, flags: flags, named: emptied || len(w.entries) > known}
	d.view, d.since = file.views[s], file.firstUnsaved
	if !file.knownTo(s) {
		d.stale, d.stalePages, d.cut = true, true, true
		file.views[s]++
	}
	h := &holder{d, descriptor, w.slots}
	if emptied {
		w.changed(h, call{Op: "truncate"})
	}
	w.holders = append(w.holders, h)
	return h
}

// share gives an open file another holder.
func (w *world) share(s *site) {
	h := w.someHolder(s, func(h *holder) bool { return h.kind == descriptor && h.file.path != "" })
	if h == nil {
		return
	}
	w.slots++
	kind := pick(w, descriptor, mapping, mapping, childProcess)
	c := call{Op: [...]string{"dup", "map", "fork"}[kind], Slot: h.slot, New: w.slots, Flags: unix.PROT_READ}
	if h.writes() {
		c.Flags |= unix.PROT_WRITE
	}
	if _, ok := w.do(s, c); ok {
		w.holders = append(w.holders, &holder{h.description, kind, c.New})
	}
}

func (w *world) someBytes(op string, h *holder) call {
	size := 1 + w.IntN(pick(w, 10, 10, 300, 300, 5000, 5000, 100_000))
	offset := w.IntN(h.file.size + 10)
	return call{Op: op, Slot: h.slot, Offset: offset, Size: size, Fill: byte(1 + w.IntN(255))}
}

func (w *world) write(s *site) {
	h := w.someHolder(s, func(h *holder) bool {
		return h.mayChange() && (h.kind == descriptor || h.kind == mapping && h.showsBytes())
	})
	if h == nil {
		return
	}
	c := w.someBytes("write", h)
	if h.kind == mapping {
		c.Op = "store"
		c.Offset %= h.file.size
		c.Size = min(c.Size, h.file.size-c.Offset)
	}
	w.do(s, c)
	w.changed(h, c)
}

func (h *holder) showsBytes() bool { return !h.stalePages && h.file.path != "" && h.file.size > 0 }

func (w *world) truncate(s *site) {
	fits := func(h *holder) bool { return h.kind == descriptor && h.mayChange() && !h.stale }
	if h := w.someHolder(s, fits); h != nil {
		size := pick(w, 0, w.IntN(h.file.size+5000))
		c := call{Op: "truncate", Slot: h.slot, Size: size}
		w.do(s, c)
		w.changed(h, c)
	}
}

func (w *world) read(s *site) {
	switch h := w.someHolder(s, func(h *holder) bool { return h.reads() && !h.stale }); {
	case h == nil:
	case h.kind == descriptor:
		w.do(s, call{Op: "read", Slot: h.slot})
	case h.kind == mapping && h.showsBytes():
		w.do(s, call{Op: "load", Slot: h.slot, Size: h.file.size})
	}
}

func (w *world) sync(s *site) {
	fits := func(h *holder) bool { return slices.ContainsFunc(h.file.unsaved, h.sees) && h.canSave() }
	if h := w.someHolder(s, fits); h != nil {
		w.save(h)
	}
}

func (h *holder) canSave() bool { return h.writes() && h.kind != childProcess && h.file.path != "" }

func (w *world) save(h *holder) {
	w.do(h.site, call{Op: [...]string{"fsync", "msync"}[h.kind], Slot: h.slot})
	w.saved(h, true)
}

func (w *world) letGo(s *site) {
	if h := w.someHolder(s, func(*holder) bool { return true }); h != nil {
		w.release(h)
	}
}

// release ends a holder. If that was the file's last writer, the SDK must find it whole at once.
func (w *world) release(h *holder) {
	c := call{Op: [...]string{"close", "unmap", pick(w, "exit", "kill")}[h.kind], Slot: h.slot}
	if c.Op == "exit" && h.mayChange() {
		c = w.someBytes("exit", h)
	}
	w.do(h.site, c)
	if c.Size > 0 {
		w.changed(h, c)
	}
	w.holders = filter(w.holders, func(other *holder) bool { return other != h })
	if h.kind != mapping {
		w.saved(h, false)
	}
	if h.writes() && h.file.path != "" && w.IntN(3) != 0 {
		w.inspect(h.file)
	}
}

func (w *world) lock(s *site) {
	h := w.someHolder(s, w.mayLock)
	if h == nil {
		return
	}
	if w.IntN(3) != 0 {
		how := pick(w, unix.LOCK_EX, unix.LOCK_EX, unix.LOCK_SH, unix.LOCK_UN)
		w.lockBy(h, call{Op: "flock", Flags: how}, how != unix.LOCK_UN)
		return
	}
	how := pick(w, unix.F_WRLCK, unix.F_RDLCK, unix.F_UNLCK)
	w.lockBy(h, call{Op: "fcntl", Flags: how, Offset: w.IntN(4), Size: w.IntN(4)}, how != unix.F_UNLCK)
}

// mayLock leaves out a lock beside another reader of older bytes, which waits for seconds before it is refused.
func (w *world) mayLock(h *holder) bool {
	bystander := func(other *holder) bool { return h.isBeside(other) && other.stale && !other.writes() }
	return h.kind == descriptor && h.file.path != "" && !h.file.deadLock && len(w.holdersOf(h.file, bystander)) == 0
}

func (h *holder) isBeside(other *holder) bool {
	return other.site == h.site && other.description != h.description
}

// hasOldWriter reports whether a lock may be refused, since a writer without locks shares the locker's replaced bytes.
func (w *world) hasOldWriter(h *holder) bool {
	old := func(other *holder) bool { return h.isBeside(other) && other.replaced && other.edited && !other.locker }
	return h.replaced && len(w.holdersOf(h.file, old)) > 0
}

// lockBy checks that a lock which is taken shows the newest bytes.
func (w *world) lockBy(h *holder, c call, takes bool) {
	c.Slot = h.slot
	h.locker = h.locker || takes
	if _, ok := w.do(h.site, c); !ok || !takes {
		return
	}
	if w.last.Errno == unix.ESTALE { // Only the twin has the lock, so both give up all of that kind.
		unlock := map[string]int{"flock": unix.LOCK_UN, "fcntl": unix.F_UNLCK}
		w.do(h.site, call{Op: c.Op, Slot: c.Slot, Flags: unlock[c.Op]})
		return
	}
	h.file.lockers[h.site] = true
	if h.seesAll() {
		h.stale, h.cut = false, false
		h.stalePages = h.stalePages && len(h.file.unsaved) > 0
	}
	if h.reads() && !h.stale {
		w.do(h.site, call{Op: "read", Slot: h.slot})
	}
}

// handOverLock has another descriptor try a lock as soon as its holder's close has returned.
func (w *world) handOverLock(s *site) {
	file := w.someEntry(unix.S_IFREG)
	if file == nil {
		return
	}
	first, second := w.openAs(s, file.path, unix.O_RDONLY), w.openAs(pick(w, w.running()...), file.path, unix.O_RDONLY)
	if w.mayLock(first) && w.mayLock(second) {
		w.lockBy(first, call{Op: "flock", Flags: unix.LOCK_EX}, true)
		w.release(first)
		w.lockBy(second, call{Op: "flock", Flags: unix.LOCK_EX}, true)
	}
}
