package namespace

// An entry's id is derived on the way down from the root, and not stored:
//
//	natural id = SHA-256(parent's id, attached, name)[:16]
//	id         = natural id, or AES(key: natural id, shift) if the entry has a shift
//
// A clone has a new Attached, so all that is beneath it has new ids without being touched. A move gives one entry the
// shift that keeps its id, and so keeps all the ids beneath it. Trees of older formats have ids as they are.
// With XOR in place of the cipher, a client could combine clones and moves to arrive at an id of its choice.
//
// Invariants:
//   - No two entries of a version share an id, and an id that has left the tree never comes back.
//   - Only the committer works out a shift. It is logged, so a replay hashes nothing.

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/codec"
)

// ID names an entry wherever it is moved.
type ID [api.IDSize]byte

// RootID is the id of "/". The ids beneath do not derive from it, so they are new when the root is restored.
var RootID = ID(api.RootRef().GetId())

// identity is what an entry stores in order to stay itself. It is immutable.
type identity struct {
	shift      ID // It is zero if the entry has its natural id.
	born       uint64
	generation uint64
	journey    journey // It is encoded apart from the rest.
	placed     uint64  // So is this, which is Entry.placed if an emptying has attached the entry, and otherwise 0.
}

func (i *identity) append(b []byte) []byte {
	if i.shift == (ID{}) {
		return codec.AppendUint(b, i.generation<<1)
	}
	b = codec.AppendUint(b, i.generation<<1|1)
	return codec.AppendUint(append(b, i.shift[:]...), i.born)
}

func decodeIdentity(in *codec.Reader) *identity {
	head := in.Uint()
	i := &identity{generation: head >> 1}
	if head&1 != 0 {
		copy(i.shift[:], in.Take(api.IDSize))
		i.born = in.Uint()
	}
	return i
}

func (e *Entry) shifted() bool { return e.ident != nil && e.ident.shift != ID{} }

// Born returns the version that made e, or last replaced it as a whole. A move leaves that alone.
func (e *Entry) Born() uint64 {
	if e.shifted() {
		return e.ident.born
	}
	return e.Attached
}

// placed is Attached, except that no emptying by a save counts.
func (e *Entry) placed() uint64 {
	if e.ident == nil || e.ident.placed == 0 {
		return e.Attached
	}
	return e.ident.placed
}

// Generation counts the times that a file with e's id has had bytes changed, cut off or replaced.
func (e *Entry) Generation() uint64 {
	if e.ident == nil {
		return 0
	}
	return e.ident.generation
}

// nextGeneration is for an entry that is not yet shared.
func (e *Entry) nextGeneration() {
	var next identity
	if e.ident != nil {
		next = *e.ident
	}
	next.generation++
	e.ident = &next
}

func naturalID(parent ID, name string, attached uint64) ID {
	var room [api.IDSize + 8 + api.MaxName]byte
	sum := sha256.Sum256(append(codec.AppendFixed(append(room[:0], parent[:]...), attached), name...))
	return ID(sum[:])
}

func (id ID) cipher() cipher.Block {
	c, _ := aes.NewCipher(id[:]) // It fails only for a key of another size.
	return c
}

// shiftedBy is called on a natural id.
func (id ID) shiftedBy(shift ID) ID {
	id.cipher().Encrypt(shift[:], shift[:])
	return shift
}

// shiftTo is the inverse of shiftedBy.
func (id ID) shiftTo(wanted ID) ID {
	id.cipher().Decrypt(wanted[:], wanted[:])
	return wanted
}

// ID returns the id of e, which has that name in a directory. Parent is that directory's Found.Seed.
func (e *Entry) ID(parent ID, name string) ID {
	id := naturalID(parent, name, e.Attached)
	if e.shifted() {
		return id.shiftedBy(e.ident.shift)
	}
	return id
}

// Identify is Lookup, and also fills in the ids, at the cost of a hash for each name.
func (r Reader) Identify(root *Entry, path string) (Found, error) {
	return r.identify(root, path, nil)
}

func (r Reader) identify(root *Entry, path string, memo *idMemo) (Found, error) {
	top := Found{Entry: root, PathAttached: root.Attached, ID: RootID, Seed: memo.id(0, root, ID{}, "")}
	return r.descend(top, path, 1, memo)
}

// idMemo has the last id that an Editor has derived at each depth, with all that it depends on. A write needs those
// above its path several times, and the next one in a batch shares most of them.
type idMemo [32]struct {
	from derivation
	id   ID
}

type derivation struct {
	parent   ID
	name     string
	attached uint64
	ident    *identity
}

// id is Entry.ID. The memo may be nil.
func (m *idMemo) id(depth int, e *Entry, parent ID, name string) ID {
	if m == nil {
		return e.ID(parent, name)
	}
	slot, from := &m[depth%len(m)], derivation{parent, name, e.Attached, e.ident}
	if slot.from != from {
		slot.from, slot.id = from, e.ID(parent, name)
	}
	return slot.id
}

// Identify returns the entry at path and its ids, in the tree as it stands. The entry is good until the next edit.
// In an Editor that Spread has handed out, path must be within the scope of the job or above it, and only those fields
// are right. A directory above the scope may not show yet what the jobs have done.
func (e *Editor) Identify(path string) (Found, error) {
	if e.top == nil {
		return e.reader().identify(e.root, path, &e.memo)
	}
	if len(path) < e.skip || path == "/" {
		dirs := e.above[:strings.Count(string(ScopeOf(path)), "/")+1]
		found := Found{Entry: dirs[len(dirs)-1], ID: RootID, Seed: e.memo.seedOf(ID{}, 0, path, dirs)}
		if path != "/" {
			found.ID = found.Seed
		}
		return found, nil
	}
	return e.reader().descend(Found{Entry: e.top, Seed: e.topSeed(path)}, path, e.skip, &e.memo)
}

// IDAt returns the id of the entry at path.
func (e *Editor) IDAt(path string) (ID, error) {
	if path == "/" {
		return RootID, nil
	}
	e.work += hashWork * strings.Count(path, "/")
	found, err := e.Identify(path)
	return found.ID, err
}

// Holds reports whether path leads to the entry with this id.
func (r Reader) Holds(root *Entry, path string, id ID) (bool, error) {
	found, err := r.Identify(root, path)
	return found.ID == id && err == nil, unlessAbsent(err)
}

// Holds reports whether path leads to the entry with this id, in the tree as it stands.
func (e *Editor) Holds(path string, id ID) (bool, error) {
	found, err := e.IDAt(path)
	return found == id && err == nil, unlessAbsent(err)
}

func unlessAbsent(err error) error {
	if Absent(err) {
		return nil
	}
	return err
}

// seedOf returns the Seed of the last of some directories, whose names path starts with.
// The first is at that depth, in a directory with that Seed.
func (m *idMemo) seedOf(seed ID, depth int, path string, dirs []*Entry) ID {
	for i, dir := range dirs {
		var name string
		name, path, _ = strings.Cut(path, "/")
		seed = m.id(depth+i, dir, seed, name)
	}
	return seed
}

// topSeed returns the Seed of the directory that top stands in for, which path leads through.
func (e *Editor) topSeed(path string) ID {
	if e.seed == (ID{}) {
		e.seed = e.memo.seedOf(ID{}, 0, path, e.above)
	}
	return e.seed
}

// parentSeed returns the Seed of the directory that holds p.
func (e *Editor) parentSeed(p place) ID {
	if e.top != nil {
		return e.memo.seedOf(e.topSeed(p.path), len(e.above), p.path[e.skip:], p.dirs[1:])
	}
	return e.memo.seedOf(ID{}, 0, p.path, p.dirs)
}

// retire notes that the entry at p, if any, is leaving it. If it came in this version, the next entry to come there
// would have the same natural id.
func (e *Editor) retire(p place) {
	if p.entry == nil || p.entry.Attached != e.version {
		return
	}
	natural := naturalID(e.parentSeed(p), p.name, e.version)
	e.setUses(natural, e.usesOf(natural)+1)
}

func (e *Editor) setUses(natural ID, uses uint64) {
	if e.uses == nil {
		e.uses = map[ID]uint64{}
	}
	e.uses[natural] = uses
}

func (e *Editor) usesOf(natural ID) uint64 {
	if e.parent != nil {
		return max(e.uses[natural], e.parent.uses[natural])
	}
	return e.uses[natural]
}

// movedIdentity returns what keeps the entry at from itself when it is at to.
func (e *Editor) movedIdentity(from, to place) *identity {
	e.retire(from)
	e.retire(to)
	id := from.entry.ID(e.parentSeed(from), from.name)
	shift := naturalID(e.parentSeed(to), to.name, e.version).shiftTo(id)
	return &identity{shift: shift, born: from.entry.Born(), generation: from.entry.Generation(), journey: e.journeyOf(from, to)}
}

// newIdentity returns the identity of an entry that is made or copied at to. Nearly always it needs none.
func (e *Editor) newIdentity(to place, entry *Entry) *identity {
	e.retire(to)
	rewrite := to.entry != nil && to.entry.Kind() == api.Kind_FILE && entry.Kind() == api.Kind_FILE
	anyUsed := e.uses != nil || (e.parent != nil && e.parent.uses != nil)
	if !rewrite && !anyUsed {
		return nil
	}
	parent := e.parentSeed(to)
	natural := naturalID(parent, to.name, e.version)
	if rewrite {
		return &identity{shift: natural.shiftTo(to.entry.ID(parent, to.name)), born: e.version, generation: to.entry.Generation() + 1}
	}
	uses := e.usesOf(natural)
	if uses == 0 {
		return nil
	}
	return &identity{shift: naturalID(natural, "", uses), born: e.version}
}
