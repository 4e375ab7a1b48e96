package namespace

import (
	"fmt"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/extent"
)

// ChangeType says what a Change does.
type ChangeType = api.Event_Type

// The types of change.
const (
	Put    = api.Event_PUT    // link Entry at Path, in place of whatever is there
	Update = api.Event_UPDATE // give the entry at Path the mode, mtime and Extra of Entry
	Patch  = api.Event_PATCH  // likewise, and apply Edits to it
	Remove = api.Event_REMOVE
	Move   = api.Event_MOVE
	Copy   = api.Event_COPY // link a clone of From at Path; if there is an Entry, as an Update would leave it

	// ToTrash applies Edits to Entry, and puts that straight in the trash, as an item that was at Path. The tree stays as it is, so it is no event.
	ToTrash ChangeType = 64
)

// Change is an operation with its preconditions resolved. Applying one needs
// nothing but the tree that it was worked out on, and has only one result.
type Change struct {
	Type    ChangeType
	Trash   bool // what it displaces goes to the trash
	Parents int  // of a Put: how many of the directories that lead to Path it makes
	Path    string
	From    string
	Entry   *Entry
	Edits   []extent.Edit
	Who     string
	Origin  *api.Origin // It is nil if the client gave none.

	ident   *identity // This is for what a Move or a Copy links, or the first of the parents that a Put makes.
	writers writerSet // An Update or a Patch changes these named writers. Its Entry has none.

	// These are the totals of what was at Path, and of what is there now with the parents that were made. Only Skip needs them.
	// An Update has them only if they differ.
	Before, After Totals
}

// Editor derives one version of the tree from another.
//
// Every operation first reaches the places that it affects, which may fail or
// find a block missing, but changes no meaning. Only then does it link and
// unlink, which cannot fail. So a refused operation leaves nothing to undo.
type Editor struct {
	meter
	nodes   btree.Editor[*Entry]
	root    *Entry
	version uint64
	timeMs  int64
	dirs    [2][]*Entry     // reused by the two places that an operation may have
	vacated map[string]bool // These paths have lost their entries in this version. See Disturbs.
	uses    map[ID]uint64   // So many entries have had each of these natural ids in this version, and left.
	memo    idMemo

	// BeforeFormat6 is for replaying a commit of a format before 6. The checkpoints of those have no
	// change times and no generations, so the replay sets none.
	BeforeFormat6 bool
	// Sender is the claim lease of the write that replaces an open file, while that is being applied.
	Sender block.WriteLease

	// An Editor that Spread hands out starts from top, a stand-in for the directory that skip bytes of every path lead to.
	top    *Entry
	above  []*Entry // These lead from the root to that directory, and end with it.
	seed   ID       // This is that directory's, or zero until it is needed.
	skip   int
	parent *Editor
	worker int
}

// NewEditor starts from root. Call Begin before the first edit.
func NewEditor(r Reader, root *Entry) *Editor {
	e := &Editor{nodes: btree.NewEditor(r.Reader), root: root}
	e.nodes.Copying = e.chargeCopy
	return e
}

// Begin says which version, made at what time, the edits to come belong to.
func (e *Editor) Begin(version uint64, timeMs int64) {
	e.version, e.timeMs = version, timeMs
	e.vacated, e.uses = nil, nil
}

// Freeze returns the tree as it stands. Later edits will not change it.
func (e *Editor) Freeze() *Entry {
	e.nodes.Freeze()
	return e.root
}

// Reset goes back to a tree that Freeze returned.
func (e *Editor) Reset(root *Entry) { e.root = root }

// Mark freezes the tree, and returns a function that goes back to it. The work that is undone still counts.
func (e *Editor) Mark() (undo func()) {
	root, kept := e.Freeze(), e.kept
	if e.top != nil {
		top := *e.top
		return func() { *e.top, e.kept = top, kept }
	}
	return func() {
		e.Reset(root)
		e.kept = kept
	}
}

func (e *Editor) reader() Reader { return Reader{e.nodes.Reader} }

// Totals returns those of the whole tree as it stands.
func (e *Editor) Totals() Totals { return e.root.Totals() }

// TotalsAt returns those of the entry at path, or zero if there is none.
func (e *Editor) TotalsAt(path string) (Totals, error) {
	found, err := e.reader().Lookup(e.root, path)
	if Absent(err) {
		return Totals{}, nil
	}
	return found.Totals(), err
}

// place is where a path leads. The root's has no dirs.
type place struct {
	path    string
	dirs    []*Entry // the root and on down, all ours to change
	name    string   // in the last of dirs
	entry   *Entry   // nil if there is none
	missing string   // if a directory on the way is absent, name is that one, and this the rest of the path
}

// own makes the entry in slot one that e may change.
func (e *Editor) own(slot **Entry) *Entry {
	if (*slot).owner != e.nodes.Owner() {
		*slot = new(**slot)
		(*slot).owner = e.nodes.Owner()
	}
	return *slot
}

// approach follows path as far as it exists. Side says which of an operation's two places this is.
func (e *Editor) approach(path string, side int) (place, error) {
	if path == "/" {
		return place{path: path, entry: e.root}, nil
	}
	p := place{path: path, dirs: e.dirs[side][:0], missing: path[1:]}
	if e.top != nil {
		p.dirs, p.missing = append(p.dirs, e.top), path[e.skip:]
	} else {
		p.dirs = append(p.dirs, e.own(&e.root))
	}
	err := e.descend(&p)
	if e.dirs[side] = p.dirs; err == nil && p.entry != nil && p.missing != "" {
		err = notDirectory(path, p.missing)
	}
	return p, err
}

// Reach makes the nodes on the way to a path ours to change, as far as that exists. It changes no meaning.
func (e *Editor) Reach(path string) error {
	_, err := e.approach(path, 0)
	return err
}

// descend follows p.missing from the last of p.dirs, until it ends or meets something that is not a directory.
func (e *Editor) descend(p *place) error {
	for dir := p.dirs[len(p.dirs)-1]; ; p.dirs = append(p.dirs, dir) {
		if e.exhausted() {
			return ErrTooCostly
		}
		p.name, p.missing, _ = strings.Cut(p.missing, "/")
		slot, err := e.nodes.Slot(&dir.Children, p.name)
		if slot == nil {
			return err
		}
		if p.missing == "" || !(*slot).IsDir() {
			p.entry = *slot
			return nil
		}
		dir = e.own(slot)
	}
}

// walkToParent is approach, for a path whose parent must exist.
func (e *Editor) walkToParent(path string, side int) (place, error) {
	p, err := e.approach(path, side)
	if err == nil && p.missing != "" {
		err = refuse(api.Code_NOT_FOUND, path[:len(path)-len(p.missing)-1])
	}
	return p, err
}

// walkToEntry is approach, for a path that must exist.
func (e *Editor) walkToEntry(path string, side int) (place, error) {
	p, err := e.approach(path, side)
	if err == nil && p.entry == nil {
		err = refuse(api.Code_NOT_FOUND, path)
	}
	return p, err
}

// link puts another entry, or nothing, at p. As in POSIX, that modifies its directory.
func (e *Editor) link(p place, entry *Entry) {
	if e.set(p, entry); len(p.dirs) > 0 {
		e.modify(p.dirs[len(p.dirs)-1])
	}
}

// linkFor is link, for a Put or a Copy. New content for a file changes no name, and so leaves its directory alone.
func (e *Editor) linkFor(c *Change, p place, entry *Entry) {
	if c.rewrites() {
		e.set(p, entry)
	} else {
		e.link(p, entry)
	}
}

// rewrites reports whether c puts a file over a file, or mends a directory. Only then is the entry beyond its first generation.
func (c *Change) rewrites() bool {
	if c.Type == Copy {
		return c.ident != nil && c.ident.generation > 0
	}
	return c.Type == Put && c.Entry.Generation() > 0
}

func (e *Editor) modify(dir *Entry) { dir.Mtime, dir.ctime = e.timeMs*1e6, 0 }

// stamp sets the change time of an entry that is not yet shared, and whose mtime is final.
func (e *Editor) stamp(entry *Entry) {
	entry.ctime = e.timeMs * 1e6
	if e.BeforeFormat6 || entry.ctime == entry.Mtime {
		entry.ctime = 0
	}
}

// set changes what is at p, and brings the stamps and totals above it up to date.
func (e *Editor) set(p place, entry *Entry) {
	if len(p.dirs) == 0 {
		e.root = entry
		return
	}
	parent := p.dirs[len(p.dirs)-1]
	if p.entry == nil {
		p.name = strings.Clone(p.name) // A new key must not keep its whole path in memory.
	}
	var err error
	if entry == nil {
		err = e.nodes.Delete(&parent.Children, p.name)
	} else {
		err = e.nodes.Put(&parent.Children, p.name, entry)
	}
	if err != nil {
		panic(fmt.Sprintf("namespace: a place that was reached needed a block: %v", err))
	}
	e.account(p.dirs, entry.Totals().minus(p.entry.Totals()))
}

// account notes a change beneath dirs.
func (e *Editor) account(dirs []*Entry, delta Totals) {
	for _, dir := range dirs {
		dir.Size, dir.Files, dir.Dirs = dir.Size+delta.Bytes, dir.Files+delta.Files, dir.Dirs+delta.Dirs
		dir.Open += delta.Open
		dir.Changed = e.version
	}
}

// attached returns a copy of entry, stamped as newly put in place.
func (e *Editor) attached(entry *Entry) *Entry {
	c := *entry
	c.Attached, c.Changed, c.Moved, c.owner = e.version, e.version, 0, 0
	c.ident = nil
	e.stamp(&c)
	return &c
}

// withParents returns entry inside a new directory for each name that is missing at p.
func (e *Editor) withParents(p place, entry *Entry) *Entry {
	leaf := entry
	for rest := p.missing; rest != ""; {
		slash := strings.LastIndexByte(rest, '/')
		dir := e.newEntry(Directory)
		dir.setOwnership(e.parentsOwnership(p, leaf))
		e.keep(nodeBytes)
		e.link(place{dirs: []*Entry{dir}, name: rest[slash+1:]}, entry)
		entry, rest = dir, rest[:max(slash, 0)]
	}
	return entry
}

func (e *Editor) newEntry(form Form) *Entry {
	entry := &Entry{Form: form, Mode: 0o644, Mtime: e.timeMs * 1e6, Attached: e.version, Changed: e.version}
	if form == Directory {
		entry.Mode = 0o755
	}
	return entry
}

// shared returns how many directories lead to both places.
func shared(a, b place) (n int) {
	for n < min(len(a.dirs), len(b.dirs)) && a.dirs[n] == b.dirs[n] {
		n++
	}
	return n
}

func (e *Editor) move(from, to place, as *identity) {
	moved := e.attached(from.entry)
	moved.ident = as
	moved.Moved = uint32(e.timeMs / 1000)
	if to.entry != nil && as.hasJourney() { // A move of a format before 7 dropped the quota, and replays so.
		moved.addQuota(to.entry)
	}
	e.arrive(from, to)
	// Link first: unlinking may drop a leaf, and send to.name to one that is not in memory.
	e.link(to, moved)
	e.link(from, nil)
}

// arrive stamps the directories that a move enters.
func (e *Editor) arrive(from, to place) {
	for _, dir := range to.dirs[shared(from, to):] {
		dir.Arrived = uint32(e.timeMs / 1000)
	}
}

// update gives the entry at p the metadata of like, which becomes part of the change.
func (e *Editor) update(p place, like *Entry) Effect {
	c := Change{Type: Update, Path: p.path, Entry: like}
	c.logWriters(p.entry)
	return e.newUpdate(p, c)
}

// updateWriters is update, for what a writer does.
func (e *Editor) updateWriters(p place, like *Entry) Effect {
	c := Change{Type: Update, Path: p.path, Entry: like}
	c.alwaysLogWriters(p.entry)
	return e.newUpdate(p, c)
}

func (e *Editor) newUpdate(p place, c Change) Effect {
	if before, after := p.entry.Totals(), e.applyUpdate(p, &c).Totals(); before != after {
		c.Before, c.After = before, after
	}
	return Effect{Change: c}
}

// applyUpdate returns the entry that c leaves. A change of writers alone is none that POSIX knows, so it keeps the
// change time: a finish comes after close has returned, and tar would take it for a write.
func (e *Editor) applyUpdate(p place, c *Change) *Entry {
	former := p.entry
	entry := e.updated(former, c.metadataFor(former))
	alike := entry.Mode == former.Mode && entry.Mtime == former.Mtime && entry.extra().Attrs == former.extra().Attrs
	if c.writers != "" && alike {
		entry.ctime = former.ctime
	}
	e.chargeWriters(c, entry)
	e.set(p, entry)
	return entry
}

// metadata returns an entry that has just what an Update sets of e.
func (e *Entry) metadata() *Entry { return &Entry{Mode: e.Mode, Mtime: e.Mtime, Extra: e.Extra} }

// updated returns a copy of entry that has the metadata of like, and is stamped as changed.
func (e *Editor) updated(entry, like *Entry) *Entry {
	c := *entry
	c.Mode = like.Mode
	c.Mtime = like.Mtime
	c.Extra = like.Extra
	c.Changed = e.version
	c.owner = 0
	e.stamp(&c)
	return &c
}

// source returns a clone of the entry at path.
func (e *Editor) source(path string) (*Entry, error) {
	found, err := e.reader().Lookup(e.root, path)
	if err != nil {
		return nil, err
	}
	// From here on two directories share these nodes, so neither may change them in place.
	e.Freeze()
	found.Children.Share()
	return e.attached(found.Entry), nil
}

// Replay applies a change that Do returned, and returns what it displaced.
// If it fails, nothing has changed.
func (e *Editor) Replay(c *Change) (displaced *Entry, err error) {
	e.nodes.Replaying = true
	defer func() { e.nodes.Replaying = false }()
	entry, from := c.Entry, place{}
	switch c.Type {
	case ToTrash:
		return e.itemOf(c)
	case Patch:
		return e.replayPatch(c)
	case Copy:
		entry, err = e.source(c.From)
		if err == nil && c.Entry != nil {
			entry = e.updated(entry, c.metadataFor(entry))
		}
	case Move:
		from, err = e.walkToEntry(c.From, 1)
	}
	if err != nil {
		return nil, err
	}
	to, err := e.approach(c.Path, 0)
	switch {
	case err != nil:
		return nil, err
	case to.missing != "" && c.Parents == 0, to.entry == nil && (c.Type == Update || c.Type == Remove):
		return nil, refuse(api.Code_NOT_FOUND, c.Path)
	case c.Type == Move:
		e.move(from, to, c.ident)
	case c.Type == Update:
		e.applyUpdate(to, c)
		return nil, nil
	default:
		entry = e.withParents(to, entry)
		if entry != c.Entry { // It is a clone, or the first of the parents.
			entry.ident = c.ident
		}
		e.linkFor(c, to, entry)
	}
	return to.entry, nil
}

// ReplayFrom is Replay, through another source.
func (e *Editor) ReplayFrom(src block.Source, c *Change) (displaced *Entry, err error) {
	defer func(own block.Source) { e.nodes.Source = own }(e.nodes.Source)
	e.nodes.Source = src
	return e.Replay(c)
}

// Paths returns the parents that c makes, from the top down, and then its own path.
func (c *Change) Paths() []string {
	paths := make([]string, c.Parents+1)
	for i, path := c.Parents, c.Path; i >= 0; i-- {
		paths[i], path = path, path[:max(0, strings.LastIndexByte(path, '/'))]
	}
	return paths
}
