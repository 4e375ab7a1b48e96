package namespace

import (
	"iter"
	"sort"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/codec"
)

// Writer is what an entry records of one named writer. Name and Opened together are its key.
type Writer struct {
	Name    uint64           // The client chooses it at random.
	Opened  uint64           // This stands for the id and the birth of the entry that it opened.
	Lease   block.WriteLease // This is its claim lease. It is zero if it has none, or is resting.
	Rested  uint64           // It came to rest in this version. It is 0 if it has not, or if that is not known.
	Saved   uint64           // This is the number of its last save.
	Resting bool             // The record only remembers Saved, and does not make the entry unfinished.
	// Overtaken says that the file has been replaced since that save. The writer is then resting.
	Overtaken bool
	// Lasting says that it goes on writing if its own client puts a file over this one.
	Lasting bool
}

// writerSet holds records of one size, in order of their keys. So it is used as it is stored, and compared with ==.
// In a Change it holds only the records that differ, and may say of some that they are removed.
type writerSet string

const (
	writerKeySize = 16
	writerSize    = writerKeySize + 3*8 + 1
)

// A record's last byte is its state.
const (
	writing   = 0
	resting   = 1
	removed   = 2
	overtaken = 3
	lasting   = 5
)

func (w Writer) state() byte {
	switch {
	case w.Overtaken:
		return overtaken
	case w.Resting:
		return resting
	case w.Lasting:
		return lasting
	}
	return writing
}

// rest brings w to rest in a version, unless it is resting already.
func (w *Writer) rest(version uint64) {
	if !w.Resting {
		w.Resting, w.Rested = true, version
	}
}

func writerKey(name, opened uint64) []byte {
	return codec.AppendFixed(codec.AppendFixed(make([]byte, 0, writerSize), name), opened)
}

// record encodes w. A writer that rests needs no lease, so it has Rested in that place, with a nonce of 0.
func (w Writer) record(state byte) writerSet {
	lease := w.Lease
	if state == resting || state == overtaken {
		lease = block.WriteLease{Number: w.Rested}
	}
	b := codec.AppendFixed(codec.AppendFixed(writerKey(w.Name, w.Opened), lease.Number), lease.Nonce)
	return writerSet(append(codec.AppendFixed(b, w.Saved), state))
}

// These methods are about the first record of a set that is not empty.
func (s writerSet) key() string     { return string(s[:writerKeySize]) }
func (s writerSet) state() byte     { return s[writerSize-1] }
func (s writerSet) writes() bool    { return s.state() == writing || s.state() >= oldRival }
func (s writerSet) rest() writerSet { return s[writerSize:] }

func (s writerSet) first() Writer {
	in := codec.NewReader(string(s))
	w := Writer{
		Name: in.Fixed(), Opened: in.Fixed(), Lease: block.WriteLease{Number: in.Fixed(), Nonce: in.Fixed()},
		Saved: in.Fixed(), Resting: !s.writes(), Overtaken: s.state() == overtaken,
		Lasting: s.state() == lasting,
	}
	if w.Resting {
		w.Rested = flag(w.Lease.Nonce == 0, w.Lease.Number)
		w.Lease = block.WriteLease{}
	}
	return w
}

func decodeWriterSet(in *codec.Reader) writerSet {
	set := writerSet(in.Text())
	for s, last := set, ""; s != ""; s = s.rest() {
		if len(s) < writerSize || s.key() <= last || s.state() > oldInPlace {
			in.Fail()
			return ""
		}
		last = s.key()
	}
	return set
}

// cut returns the records before a key, the one that has it if there is one, and those after it.
func (s writerSet) cut(key string) (before, at, after writerSet) {
	i := writerSize * sort.Search(len(s)/writerSize, func(i int) bool { return s[i*writerSize:].key() >= key })
	if i < len(s) && s[i:].key() == key {
		return s[:i], s[i : i+writerSize], s[i+writerSize:]
	}
	return s[:i], "", s[i:]
}

// open reports whether any of the writers is not resting.
func (s writerSet) open() bool {
	for ; s != ""; s = s.rest() {
		if s.writes() {
			return true
		}
	}
	return false
}

// with returns s after some changes.
func (s writerSet) with(changes writerSet) writerSet {
	if changes == "" {
		return s
	}
	b := make([]byte, 0, len(s)+len(changes))
	for ; changes != ""; changes = changes.rest() {
		before, _, after := s.cut(changes.key())
		b = append(b, before...)
		if changes.state() != removed {
			b = append(b, changes[:writerSize]...)
		}
		s = after
	}
	return writerSet(codec.Freeze(append(b, s...)))
}

// changesTo is the inverse of with.
func (s writerSet) changesTo(next writerSet) writerSet {
	var b []byte
	for s != "" || next != "" {
		switch {
		case next == "" || (s != "" && s.key() < next.key()):
			b = append(b, s.first().record(removed)...)
			s = s.rest()
		case s == "" || next.key() < s.key():
			b = append(b, next[:writerSize]...)
			next = next.rest()
		default:
			if s[:writerSize] != next[:writerSize] {
				b = append(b, next[:writerSize]...)
			}
			s, next = s.rest(), next.rest()
		}
	}
	return writerSet(b)
}

func (e *Entry) writerSet() writerSet {
	if e.Extra == nil {
		return ""
	}
	return e.Extra.named
}

func (e *Entry) setWriterSet(set writerSet) {
	if set != e.writerSet() {
		x := e.extra()
		x.named = set
		e.setExtra(x)
	}
}

// ownOpen is what e itself adds to the Open of each directory above it.
func (e *Entry) ownOpen() uint64 { return flag(e.writerSet().open(), 1) }

// Named yields e's named writers, in order of their keys.
func (e *Entry) Named() iter.Seq[Writer] {
	set := e.writerSet()
	return func(yield func(Writer) bool) {
		for s := set; s != "" && yield(s.first()); {
			s = s.rest()
		}
	}
}

// NamedCount returns how many named writers e has, resting or not.
func (e *Entry) NamedCount() int { return len(e.writerSet()) / writerSize }

// FindWriter returns the writer with this key.
func (e *Entry) FindWriter(name, opened uint64) (Writer, bool) {
	_, at, _ := e.writerSet().cut(string(writerKey(name, opened)))
	if at == "" {
		return Writer{}, false
	}
	return at.first(), true
}

// has reports whether e has a record with w's key.
func (e *Entry) has(w Writer) bool {
	_, found := e.FindWriter(w.Name, w.Opened)
	return found
}

// SetWriter adds w to an entry that is not yet shared, in place of any writer with the same key.
func (e *Entry) SetWriter(w Writer) { e.setWriterSet(e.writerSet().with(w.record(w.state()))) }

// RemoveWriter takes the writer with w's key, if there is one, off an entry that is not yet shared.
func (e *Entry) RemoveWriter(w Writer) { e.setWriterSet(e.writerSet().with(w.record(removed))) }

// RemoveWriters takes those writers off an entry that is not yet shared for which drop returns true.
func (e *Entry) RemoveWriters(drop func(Writer) bool) {
	var kept []byte
	for s := e.writerSet(); s != ""; s = s.rest() {
		if !drop(s.first()) {
			kept = append(kept, s[:writerSize]...)
		}
	}
	e.setWriterSet(writerSet(kept))
}

// logWriters is for an Update or a Patch of former. It leaves in c only how the writers differ, since a shared
// log can have thousands of them.
func (c *Change) logWriters(former *Entry) {
	c.writers = former.writerSet().changesTo(c.Entry.writerSet())
	c.Entry.setWriterSet("")
}

// alwaysLogWriters is logWriters, but if no writer differs it logs the removal of one that no entry has.
// That marks an Update as a writer's, and a Copy as one that has an Entry.
func (c *Change) alwaysLogWriters(former *Entry) {
	c.logWriters(former)
	if c.writers == "" {
		c.writers = Writer{}.record(removed)
	}
}

// metadataFor is the inverse of logWriters. It returns an entry with the metadata that c gives to former.
func (c *Change) metadataFor(former *Entry) *Entry {
	set := former.writerSet().with(c.writers)
	if set == "" {
		return c.Entry
	}
	like := *c.Entry
	like.setWriterSet(set)
	return &like
}

// IsSaveBy reports whether c gives its file a record of this writer.
func (c *Change) IsSaveBy(writer uint64) bool {
	set := c.writers
	if c.Type == Put {
		set = c.Entry.writerSet()
	}
	for ; set != "" && c.Type != Copy; set = set.rest() {
		if set.first().Name == writer && set.state() != removed {
			return true
		}
	}
	return false
}
