// Package namespace is the file tree: paths, operations, their preconditions,
// and the totals that make du a lookup. It has no network, clock or disk.
//
// Each directory is a B+tree of entries, and a version of the whole tree is
// just its root Entry. A move relinks one entry, so it costs the same at any
// size, and it would close a cycle exactly when its destination's path runs
// through its source.
//
// Invariants, for every directory:
//   - Its totals are the sums of what lies beneath it.
//   - Changed is no older than the last version that changed anything beneath it.
//
// Together with Attached, the second lets a guard prove in one descent that a
// caller has seen all that it is about to destroy.
package namespace

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/extent"
)

// Form says what an entry is, and so what its Data means.
type Form uint8

// The forms of entry.
const (
	Directory Form = iota
	Small          // a file; Data is its bytes
	Large          // a file that consists of Extents, of whatever size; Data is its lineage
	Foreign        // a file; Data names the object that it refers to
	Symlink        // Data is the target
	forms
)

// Entry is a file, directory or symlink, without its name. One that is
// reachable from a version is immutable.
type Entry struct {
	Form     Form
	Mode     uint16
	Moved    uint32 // when a move put it here, in Unix seconds
	Arrived  uint32 // when a move last brought something beneath it from outside
	Mtime    int64
	Changed  uint64
	Attached uint64
	Size     uint64 // a file's length; the total beneath a directory
	Files    uint64 // beneath a directory
	Dirs     uint64
	Open     uint64 // So many entries beneath a directory have named writers that are not resting.
	Children btree.Tree[*Entry]
	Data     string
	Body     *block.Ref // where Data, or the root of the Extents, went once a checkpoint moved it out of the leaf
	Extra    *Extra

	ctime   int64        // It is 0 if it equals Mtime.
	ident   *identity    // It is nil unless the entry has been moved or overwritten.
	extents *extent.Node // the root of the Extents, unless that is in Body
	owner   btree.Owner
}

// Extra is what few entries have.
type Extra struct {
	Attrs        string // names and values, in order of name
	QuotaBytes   uint64
	QuotaEntries uint64
	Writers      uint64 // This counts dead writers that have no names, as all those of formats before 6 are.
	Resumed      uint64 // Only format 5 set this. It is kept so that its entries encode as they were stored.
	Rules        string // What a directory asks of all beneath it, encoded as Attrs is.
	named        writerSet
}

// NewRoot returns the empty tree, as of version 1.
func NewRoot() *Entry { return &Entry{Mode: 0o755, Changed: 1, Attached: 1} }

// IsDir reports whether e is a directory.
func (e *Entry) IsDir() bool { return e.Form == Directory }

// HasEntries reports whether e is a directory that is not empty. The totals say so even where Skip has left the names unknown.
func (e *Entry) HasEntries() bool { return e.Files != 0 || e.Dirs != 0 }

// Kind is e's form as clients know it.
func (e *Entry) Kind() api.Kind {
	switch e.Form {
	case Directory:
		return api.Kind_DIRECTORY
	case Symlink:
		return api.Kind_SYMLINK
	}
	return api.Kind_FILE
}

// StringBytes returns the length of the data and attributes that e holds itself.
func (e *Entry) StringBytes() int { return len(e.Data) + e.Extra.stringBytes() }

func (x *Extra) stringBytes() int {
	if x == nil {
		return 0
	}
	return len(x.Attrs) + len(x.Rules) + len(x.named)
}

func (e *Entry) extra() Extra {
	if e.Extra == nil {
		return Extra{}
	}
	return *e.Extra
}

func (e *Entry) setExtra(x Extra) {
	e.Extra = nil
	if x != (Extra{}) {
		e.Extra = new(x)
	}
}

// Totals is what an entry adds to each of its ancestors. Differences wrap around.
type Totals struct{ Bytes, Files, Dirs, Open uint64 }

// Totals counts e and all beneath it. A nil entry counts nothing.
func (e *Entry) Totals() Totals {
	switch {
	case e == nil:
		return Totals{}
	case e.IsDir():
		return Totals{e.Size, e.Files, e.Dirs + 1, e.Open + e.ownOpen()}
	}
	return Totals{Bytes: e.Size, Files: 1, Open: e.ownOpen()}
}

func (t Totals) minus(u Totals) Totals {
	return Totals{t.Bytes - u.Bytes, t.Files - u.Files, t.Dirs - u.Dirs, t.Open - u.Open}
}

// Ctime returns when e's content, metadata or name last changed, in Unix nanoseconds.
// Formats before 6 did not record that, and give the mtime.
func (e *Entry) Ctime() int64 { return cmp.Or(e.ctime, e.Mtime) }

// SetCtime gives a time of change, in Unix milliseconds, to an entry that is built without an Editor.
func (e *Entry) SetCtime(timeMs int64) { e.ctime = timeMs * 1e6 }

// Describe returns e as clients see it, but for its id, which depends on where it is.
func (e *Entry) Describe(name string) *api.Entry {
	out := e.describeBare(name)
	out.Attrs = decodeAttrs(e.extra().Attrs)
	if _, linked := out.Attrs[api.LinkAttr]; linked {
		out.Attrs[api.LinkAttr] = []byte(api.BareLinkMark)
	}
	return out
}

// LinkMark returns the api.LinkAttr of e as it is stored, which is not for clients.
func (e *Entry) LinkMark() []byte { return decodeAttrs(e.extra().Attrs)[api.LinkAttr] }

// describeBare is Describe without the attributes.
func (e *Entry) describeBare(name string) *api.Entry {
	out := &api.Entry{
		Name: name, Kind: e.Kind(), Size: e.Size, Files: e.Files, Directories: e.Dirs,
		Mode: uint32(e.Mode), MtimeNs: e.Mtime, Changed: e.Changed, Attached: e.Attached,
		MovedS: int64(e.Moved), ArrivedS: int64(e.Arrived), Entered: e.entered(),
		Born: e.Born(), Generation: e.Generation(), CtimeNs: e.Ctime(), Open: e.Open,
	}
	switch e.Form {
	case Symlink:
		out.Target = e.Data
	case Foreign:
		out.Reference = e.Reference()
	}
	if x := e.Extra; x != nil {
		out.Unfinished = !e.IsDir() && e.Unfinished() // A task leaves its directory whole.
		if x.QuotaBytes != 0 || x.QuotaEntries != 0 {
			out.Quota = &api.Quota{Bytes: x.QuotaBytes, Entries: x.QuotaEntries}
		}
	}
	return out
}

// Reference returns the object that a Foreign entry refers to.
func (e *Entry) Reference() *api.Reference {
	r := DecodeReference(e.Data)
	r.Size = e.Size
	return r
}

// DecodeReference reads the Data of a Foreign entry or extent. It leaves the size unset.
func DecodeReference(data string) *api.Reference {
	in := codec.NewReader(data)
	r := &api.Reference{Bucket: in.Text(), Key: in.Text(), Etag: in.Text()}
	if in.More() {
		r.VersionId, r.Region, r.RequesterPays = in.Text(), in.Text(), in.Byte() != 0
	}
	return r
}

// SetReference makes e a file that refers to r.
func (e *Entry) SetReference(r *api.Reference) {
	b := make([]byte, 0, len(r.GetBucket())+len(r.GetKey())+len(r.GetEtag())+4)
	b = codec.AppendString(codec.AppendString(codec.AppendString(b, r.GetBucket()), r.GetKey()), r.GetEtag())
	if r.GetVersionId() != "" || r.GetRegion() != "" || r.GetRequesterPays() {
		b = append(codec.AppendString(codec.AppendString(b, r.GetVersionId()), r.GetRegion()), 0)
		if r.GetRequesterPays() {
			b[len(b)-1] = 1
		}
	}
	e.Form, e.Size, e.Data = Foreign, r.GetSize(), codec.Freeze(b)
}

func decodeAttrs(s string) map[string][]byte {
	if s == "" {
		return nil
	}
	in, attrs := codec.NewReader(s), map[string][]byte{}
	for range in.Count(2) {
		attrs[in.Text()] = []byte(in.Text())
	}
	return attrs
}

// setMetadata changes what m mentions, on an entry that is not yet shared.
func (e *Entry) setMetadata(m *api.Metadata) error {
	if m == nil {
		return nil
	}
	if m.Mode != nil {
		e.Mode = uint16(m.GetMode())
	}
	if m.MtimeNs != nil {
		e.Mtime = m.GetMtimeNs()
	}
	if len(m.GetAttrs()) == 0 {
		return nil
	}
	x := e.extra()
	attrs := mergeAttrs(x.Attrs, m.GetAttrs())
	x.Attrs = encodeAttrs(attrs)
	e.setExtra(x)
	return checkAttrs(attrs)
}

// mergeAttrs returns encoded attributes after some changes, in which an empty value removes one.
func mergeAttrs(encoded string, changes map[string][]byte) map[string][]byte {
	attrs := maps.Clone(changes)
	for name, value := range decodeAttrs(encoded) {
		if _, changed := attrs[name]; !changed {
			attrs[name] = value
		}
	}
	maps.DeleteFunc(attrs, func(_ string, value []byte) bool { return len(value) == 0 })
	return attrs
}

// dropContentAttrs is for an entry that is not yet shared, and whose bytes change.
func (e *Entry) dropContentAttrs() {
	x := e.extra()
	if !strings.Contains(x.Attrs, api.ContentAttr) {
		return
	}
	attrs := decodeAttrs(x.Attrs)
	maps.DeleteFunc(attrs, func(name string, _ []byte) bool { return strings.HasPrefix(name, api.ContentAttr) })
	x.Attrs = encodeAttrs(attrs)
	e.setExtra(x)
}

func encodeAttrs(attrs map[string][]byte) string {
	if len(attrs) == 0 {
		return ""
	}
	b := codec.AppendUint(nil, uint64(len(attrs)))
	for _, name := range slices.Sorted(maps.Keys(attrs)) {
		b = codec.AppendString(codec.AppendString(b, name), string(attrs[name]))
	}
	return string(b)
}
