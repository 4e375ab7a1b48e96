package namespace

import (
	"strings"
	"unsafe"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/extent"
)

// Format is how directories are stored: nodes come to about 4 KiB.
var Format = NewFormat(64)

// NewFormat returns the directory format with another fanout. Answers never depend on it.
func NewFormat(fanout int) *btree.Format[*Entry] {
	f := btree.NewFormat(fanout, decodeLeaf)
	f.Buffers = true
	f.Count = func(e *Entry) uint64 { return e.Totals().Open }
	return f
}

// An entry starts with one byte: its Form in the low bits, and what follows in the others.
const (
	formMask   = 0b111
	hasRef     = 1 << 3 // a directory's root node, or a file's body
	hasMoves   = 1 << 4
	hasExtra   = 1 << 5
	hasWriters = 1 << 6 // only with hasExtra
	hasResumed = 1 << 7 // only with hasExtra
)

// That byte is full, so further flags are added to the mode.
const (
	hasIdentity = 1 << (12 + iota)
	hasCtime
	hasOpen
	hasNamed   // only with hasExtra
	hasRules   // only with hasExtra
	hasJourney // only with hasIdentity
	hasPlaced  // only with hasIdentity
	modeLimit

	modeMask = hasIdentity - 1
)

func flag(set bool, bit uint64) uint64 {
	if set {
		return bit
	}
	return 0
}

// Append encodes e, whose Children must be checkpointed.
func (e *Entry) Append(b []byte) []byte {
	ref, at := e.Body, len(b)
	if e.IsDir() {
		ref = e.Children.Ref()
	}
	mode := uint64(e.Mode) | flag(e.ident != nil, hasIdentity) | flag(e.ctime != 0, hasCtime) | flag(e.Open != 0, hasOpen)
	mode |= flag(e.ident.hasJourney(), hasJourney) | flag(e.placed() != e.Attached, hasPlaced)
	if x := e.Extra; x != nil {
		mode |= flag(x.named != "", hasNamed) | flag(x.Rules != "", hasRules)
	}
	b = codec.AppendUint(append(b, byte(e.Form)), mode)
	b = codec.AppendFixed(b, uint64(e.Mtime))
	b = codec.AppendUint(codec.AppendUint(b, e.Attached), e.Changed-e.Attached)
	b = codec.AppendUint(b, e.Size)
	if e.IsDir() {
		b = codec.AppendUint(codec.AppendUint(b, e.Files), e.Dirs)
	}
	if e.Moved != 0 || e.Arrived != 0 {
		b[at] |= hasMoves
		b = codec.AppendUint(codec.AppendUint(b, uint64(e.Moved)), uint64(e.Arrived))
	}
	if x := e.Extra; x != nil {
		b[at] |= hasExtra
		b = codec.AppendString(b, x.Attrs)
		b = codec.AppendUint(codec.AppendUint(b, x.QuotaBytes), x.QuotaEntries)
		if x.Writers != 0 {
			b[at] |= hasWriters
			b = codec.AppendUint(b, x.Writers)
		}
		if x.Resumed != 0 {
			b[at] |= hasResumed
			b = codec.AppendUint(b, x.Resumed)
		}
	}
	b = e.appendFlagged(b, mode)
	switch {
	case e.Form == Large:
		b = e.Extents().Append(append(b, e.Data...))
	case ref != nil:
		b[at] |= hasRef
		b = ref.Append(b)
	case !e.IsDir():
		b = codec.AppendString(b, e.Data)
	}
	return b
}

// appendFlagged encodes the fields that the flags in mode announce.
func (e *Entry) appendFlagged(b []byte, mode uint64) []byte {
	if mode&hasIdentity != 0 {
		b = e.ident.append(b)
	}
	if mode&hasCtime != 0 {
		b = codec.AppendUint(b, uint64(e.ctime/1e6))
	}
	if mode&hasOpen != 0 {
		b = codec.AppendUint(b, e.Open)
	}
	if mode&hasNamed != 0 {
		b = codec.AppendString(b, string(e.Extra.named))
	}
	if mode&hasRules != 0 {
		b = codec.AppendString(b, e.Extra.Rules)
	}
	if mode&hasJourney != 0 {
		b = e.ident.journey.append(b)
	}
	if mode&hasPlaced != 0 {
		b = codec.AppendUint(b, e.Attached-e.placed())
	}
	return b
}

func (e *Entry) decodeFlagged(in *codec.Reader, mode uint64) {
	needsExtra := mode&(hasNamed|hasRules) != 0
	needsIdentity := mode&(hasJourney|hasPlaced) != 0
	if mode >= modeLimit || (needsExtra && e.Extra == nil) || (needsIdentity && mode&hasIdentity == 0) {
		in.Fail()
		return
	}
	if mode&hasIdentity != 0 {
		e.ident = decodeIdentity(in)
	}
	if mode&hasCtime != 0 {
		e.ctime = int64(in.Uint()) * 1e6
	}
	if mode&hasOpen != 0 {
		e.Open = in.Uint()
	}
	if mode&hasNamed != 0 {
		e.Extra.named = decodeWriterSet(in)
	}
	if mode&hasRules != 0 {
		e.Extra.Rules = in.Text()
	}
	if mode&hasJourney != 0 {
		e.ident.journey = decodeJourney(in)
	}
	if mode&hasPlaced != 0 {
		e.ident.placed = e.Attached - in.Uint()
	}
}

// Decode reads what Append wrote.
func (e *Entry) Decode(in *codec.Reader) { e.decode(in, func() *block.Ref { return new(block.Ref) }) }

func (e *Entry) decode(in *codec.Reader, newRef func() *block.Ref) {
	head, mode := in.Byte(), in.Uint()
	e.Form, e.Mode, e.Mtime = Form(head&formMask), uint16(mode&modeMask), int64(in.Fixed())
	e.Attached = in.Uint()
	e.Changed, e.Size = e.Attached+in.Uint(), in.Uint()
	if e.IsDir() {
		e.Files, e.Dirs = in.Uint(), in.Uint()
	}
	if head&hasMoves != 0 {
		e.Moved, e.Arrived = in.Uint32(), in.Uint32()
	}
	if head&hasExtra != 0 {
		e.Extra = &Extra{Attrs: in.Text(), QuotaBytes: in.Uint(), QuotaEntries: in.Uint()}
		if head&hasWriters != 0 {
			e.Extra.Writers = in.Uint()
		}
		if head&hasResumed != 0 {
			e.Extra.Resumed = in.Uint()
		}
	}
	e.decodeFlagged(in, mode)
	switch {
	case e.Form == Large:
		e.Data = in.Take(lineageSize)
		t := extent.Decode(in)
		if t.Size != e.Size {
			in.Fail()
		}
		e.setExtents(t)
	case head&hasRef != 0:
		ref := newRef()
		ref.Decode(in)
		if e.IsDir() {
			e.Children = btree.At[*Entry](ref)
		} else {
			e.Body = ref
		}
	case !e.IsDir():
		e.Data = in.Text()
	}
	if head&(hasResumed|hasExtra) == hasResumed || e.Form >= forms {
		in.Fail()
	}
}

// largeWeight is about the memory that the extents held in a Large file's entry take.
const largeWeight = 256

// decodeLeaf gives a leaf's entries one allocation, and their refs another.
func decodeLeaf(in *codec.Reader, values []*Entry) (weight int) {
	entries := make([]Entry, len(values))
	var refs []block.Ref
	for i := range entries {
		entries[i].decode(in, func() *block.Ref {
			if refs == nil {
				refs = make([]block.Ref, len(entries))
			}
			return &refs[i]
		})
		values[i] = &entries[i]
		if entries[i].Form == Large {
			weight += largeWeight
		}
		if entries[i].ident != nil {
			weight += int(unsafe.Sizeof(identity{}))
		}
	}
	return weight + len(entries)*int(unsafe.Sizeof(Entry{})) + len(refs)*int(unsafe.Sizeof(block.Ref{}))
}

// A change starts with one byte: twice its type, and these flags.
const (
	displacesToTrash = 1
	setsIdentity     = 1 << 4
	touchesWriters   = 1 << 5
	hasTotals        = 1 << 6

	changeFlags = setsIdentity | touchesWriters | hasTotals
)

func (t Totals) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(b, t.Bytes), t.Files), t.Dirs)
}

func decodeTotals(in *codec.Reader) Totals { return Totals{in.Uint(), in.Uint(), in.Uint(), 0} }

func (c *Change) hasTotals() bool { return c.Before != (Totals{}) || c.After != (Totals{}) }

// Append encodes c, but for Who, which a commit stores once for a run of changes.
func (c *Change) Append(b []byte) []byte {
	head := byte(c.Type) << 1
	if c.Trash {
		head |= displacesToTrash
	}
	if c.hasTotals() {
		head |= hasTotals
	}
	if c.ident != nil {
		head |= setsIdentity
	}
	if c.writers != "" || c.Before.Open != 0 || c.After.Open != 0 {
		head |= touchesWriters
	}
	b = codec.AppendString(append(b, head), c.Path)
	if c.hasTotals() {
		b = c.After.append(c.Before.append(b))
	}
	if head&setsIdentity != 0 {
		b = c.ident.append(b)
	}
	if head&touchesWriters != 0 {
		b = codec.AppendUint(codec.AppendUint(b, c.Before.Open), c.After.Open)
		b = codec.AppendString(b, string(c.writers))
	}
	switch c.Type {
	case Put, Update:
		b = c.Entry.Append(codec.AppendUint(b, uint64(c.Parents)))
	case Patch, ToTrash:
		b = appendEdits(c.Entry.Append(b), c.Edits)
	case Move, Copy:
		if c.ident.hasJourney() { // The first byte has no room for a flag, so an empty path announces it.
			b = c.ident.journey.append(codec.AppendString(b, ""))
		}
		b = codec.AppendString(b, c.From)
		if c.writers != "" {
			b = c.Entry.Append(b)
		}
	}
	return b
}

// Decode reads what Append wrote.
func (c *Change) Decode(in *codec.Reader) {
	head := in.Byte()
	c.Type, c.Trash, c.Path = ChangeType(head&^changeFlags>>1), head&displacesToTrash != 0, in.Text()
	if head&hasTotals != 0 {
		c.Before = decodeTotals(in)
		c.After = decodeTotals(in)
	}
	if head&setsIdentity != 0 {
		c.ident = decodeIdentity(in)
	}
	if head&touchesWriters != 0 {
		c.Before.Open, c.After.Open, c.writers = in.Uint(), in.Uint(), decodeWriterSet(in)
	}
	switch c.Type {
	case Put, Update:
		c.Parents, c.Entry = int(in.Uint32()), new(Entry)
		c.Entry.Decode(in)
	case Patch, ToTrash:
		c.Entry = new(Entry)
		c.Entry.Decode(in)
		c.Edits = decodeEdits(in)
	case Move, Copy:
		c.From = in.Text()
		if c.From == "" && c.ident != nil {
			c.ident.journey = decodeJourney(in)
			c.From = in.Text()
		}
		if c.writers != "" {
			c.Entry = new(Entry)
			c.Entry.Decode(in)
		}
	}
	if !c.replayable() {
		in.Fail()
	}
}

// replayable is as much of Check as Replay relies on. Every follower runs it on every change, so it reads no more than it must.
func (c *Change) replayable() bool {
	absolute := func(path string) bool { return strings.HasPrefix(path, "/") }
	switch c.Type {
	case ToTrash:
		return absolute(c.Path) && checkFile(c.Entry, c.Path) == nil
	case Put, Update, Patch:
		return absolute(c.Path) && c.Parents < len(c.Path)
	case Copy:
		return absolute(c.Path) && absolute(c.From)
	case Move:
		return absolute(c.Path) && absolute(c.From) && c.From != "/"
	}
	return c.Type == Remove && absolute(c.Path) && c.Path != "/"
}
