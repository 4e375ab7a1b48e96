package namespace

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/codec"
)

// Reader reads versions of the tree. Paths given to it must be valid.
type Reader struct{ btree.Reader[*Entry] }

// NewReader reads through src.
func NewReader(src block.Source) Reader {
	return Reader{btree.Reader[*Entry]{Format: Format, Source: src}}
}

// Found is an entry, and what was learnt on the way to it.
type Found struct {
	*Entry
	PathAttached uint64 // the newest Attached of the entry and its ancestors
	PathBorn     uint64 // likewise, Born, but for the root's
	PathMoved    uint32 // likewise, Moved

	// Only Identify sets these. The ids of a directory's entries derive from Seed, which is ID but for the root.
	ID, Seed ID

	taken taken // This is of the directories above the entry.
}

// Describe returns the entry as clients see it, with its id if that is known.
func (f Found) Describe(name string) *api.Entry { return f.describeWith(name, f.ID) }

// AppendDescribed appends the encoding of what Describe returns. It makes no map of the attributes, which would take
// most of the time.
func (f Found) AppendDescribed(b []byte, name string) []byte {
	const attrsField, keyField, valueField = 8, 1, 2
	bare := f.describeBare(name)
	bare.Id = f.ID[:]
	b, _ = proto.MarshalOptions{}.MarshalAppend(b, bare) // It cannot fail.
	attrs := f.extra().Attrs
	if attrs == "" {
		return b
	}
	in := codec.NewReader(attrs)
	for range in.Count(2) {
		key, value := in.Text(), in.Text()
		if key == api.LinkAttr {
			value = api.BareLinkMark
		}
		size := 2*protowire.SizeTag(valueField) + protowire.SizeBytes(len(key)) + protowire.SizeBytes(len(value))
		b = protowire.AppendVarint(protowire.AppendTag(b, attrsField, protowire.BytesType), uint64(size))
		b = protowire.AppendString(protowire.AppendTag(b, keyField, protowire.BytesType), key)
		b = protowire.AppendString(protowire.AppendTag(b, valueField, protowire.BytesType), value)
	}
	return b
}

// At returns the entry with the path at which it was found.
func (f Found) At(path string) Named { return Named{path, f.Entry, f.ID} }

func (e *Entry) describeWith(name string, id ID) *api.Entry {
	out := e.Describe(name)
	if id != (ID{}) {
		out.Id = slices.Clone(id[:])
	}
	return out
}

// Lookup returns the entry at path. It does not follow symlinks.
func (r Reader) Lookup(root *Entry, path string) (Found, error) {
	return r.descend(Found{Entry: root, PathAttached: root.Attached}, path, 1, nil)
}

// descend follows path from a directory that its first skip bytes lead to. It derives ids if that has a Seed.
func (r Reader) descend(found Found, path string, skip int, memo *idMemo) (Found, error) {
	for rest, depth := path[skip:], strings.Count(path[:skip], "/"); rest != ""; depth++ {
		if !found.IsDir() {
			return Found{}, notDirectory(path, rest)
		}
		var name string
		name, rest, _ = strings.Cut(rest, "/")
		e, ok, err := r.Get(found.Children, name)
		if err != nil {
			return Found{}, err
		}
		if !ok {
			return Found{}, refuse(api.Code_NOT_FOUND, path)
		}
		found.taken.add(found.Entry)
		found.Entry = e
		found.PathAttached = max(found.PathAttached, e.Attached)
		found.PathBorn = max(found.PathBorn, e.Born())
		found.PathMoved = max(found.PathMoved, e.Moved)
		if found.Seed != (ID{}) {
			found.ID = memo.id(depth, e, found.Seed, name)
			found.Seed = found.ID
		}
	}
	return found, nil
}

func refuse(code api.Code, path string) error { return &api.Error{Code: code, Path: path} }

// notDirectory is the error for a path that runs into a file with rest still to go.
func notDirectory(path, rest string) error {
	return refuse(api.Code_NOT_DIRECTORY, path[:len(path)-len(rest)-1])
}

// Absent reports whether err says that a path leads nowhere.
func Absent(err error) bool {
	code := api.CodeOf(err)
	return code == api.Code_NOT_FOUND || code == api.Code_NOT_DIRECTORY
}

// Data returns e.Data, from wherever it is kept.
func (r Reader) Data(e *Entry) (string, error) {
	if e.Body == nil || e.Form == Large {
		return e.Data, nil
	}
	return block.Bytes(r.Source, e.Body)
}

// LastChange returns a version after which, up to that of root, nothing happened at or beneath
// path, nor did path come to lead elsewhere. If path exists, something did happen in that version.
//
// If a directory lacks the next name of path, that is returned too. Others may have changed what is beneath it, but
// since the version attached it has been there, and since its change time none of its own names has come or gone.
func (r Reader) LastChange(root *Entry, path string) (changed, attached uint64, lacking *Entry, err error) {
	e, attached := root, root.Attached
	for name := range strings.FieldsFuncSeq(path, func(c rune) bool { return c == '/' }) {
		child, ok, err := r.Get(e.Children, name)
		if err != nil {
			return 0, 0, nil, err
		}
		if !ok {
			if e.IsDir() {
				lacking = e
			}
			break // Whatever came and went at path has stamped e.
		}
		e = child
		attached = max(attached, e.Attached)
	}
	return max(attached, e.Changed), attached, lacking, nil
}
