package namespace

import (
	"encoding/binary"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/extent"
)

// lineageSize is the length of the Data of a Large file. That is a hash of the edits that made
// its content. Two files with the same lineage have the same bytes, so a diff need read neither.
const lineageSize = 16

// ExtentReader returns the reader of the extents of files.
func (r Reader) ExtentReader() extent.Reader {
	return extent.Reader{Source: r.Source, Fanout: max(4, r.Format.Fanout/2)}
}

// Extents returns the extents of a Large file, and an empty tree for any other entry.
func (e *Entry) Extents() extent.Tree {
	if e.Form != Large {
		return extent.Tree{}
	}
	return extent.Tree{Size: e.Size, Node: e.extents, Ref: e.Body}
}

// WithContentOf returns e with the blocks of other, which must have the same content.
func (e *Entry) WithContentOf(other *Entry) *Entry {
	c := *e
	c.Children = other.Children
	c.Data = other.Data
	c.Body = other.Body
	c.extents = other.extents
	c.owner = 0
	return &c
}

func (e *Entry) setExtents(t extent.Tree) {
	e.Form = Large
	e.Size = t.Size
	e.extents = t.Node
	e.Body = t.Ref
}

// Content returns the extents of a file of any form.
func (r Reader) Content(file *Entry) (extent.Tree, error) {
	switch file.Form {
	case Large:
		return file.Extents(), nil
	case Foreign:
		return r.ExtentReader().Build([]extent.Extent{{Kind: extent.Foreign, Size: file.Size, Data: file.Data}}), nil
	}
	data, err := r.Data(file)
	if err != nil {
		return extent.Tree{}, err
	}
	if uint64(len(data)) != file.Size {
		return extent.Tree{}, api.Errorf(api.Code_CORRUPT, "", "a file of %d bytes has a body of %d", file.Size, len(data))
	}
	return r.ExtentReader().Build([]extent.Extent{{Kind: extent.Inline, Size: file.Size, Data: data}}), nil
}

// onlyData returns the bytes that some edits write, if all they do is write a small file's worth at the start.
func onlyData(edits []extent.Edit) (string, bool) {
	if len(edits) != 1 || edits[0].Offset != 0 || len(edits[0].Extents) != 1 {
		return "", false
	}
	x := &edits[0].Extents[0]
	return x.Data, x.Kind == extent.Inline && x.Size <= api.MaxInline
}

// edit applies edits to a file that is not yet shared. It reports whether any of the file's bytes were lost.
func (r Reader) edit(file *Entry, edits []extent.Edit) (lost bool, err error) {
	if len(edits) == 0 {
		return false, nil
	}
	if data, ok := onlyData(edits); ok && file.Size == 0 { // Most files are written once, and are small.
		file.setExtents(extent.Tree{Size: uint64(len(data))})
		file.Form, file.Data = Small, data
		return false, nil
	}
	t, err := r.Content(file)
	if err != nil {
		return false, err
	}
	former := t.Size
	for _, edit := range edits {
		var lostNow bool
		t, lostNow, err = r.ExtentReader().Apply(t, edit)
		if err != nil {
			return false, err
		}
		// What an earlier edit of the same patch appended was never the former file's.
		lost = lost || lostNow && edit.Offset < former
	}
	data, small, err := r.flatten(t, file.keepsHoles())
	if err != nil {
		return false, err
	}
	if small {
		file.setExtents(extent.Tree{Size: t.Size})
		file.Form = Small
		file.Data = data
		return lost, nil
	}
	file.Data = lineage(file, edits)
	file.setExtents(t)
	return lost, nil
}

// flatten returns the bytes of t, if they fit a Small file and are in no object.
// Large holes stay holes, or a few bytes of a request could make many of a commit.
func (r Reader) flatten(t extent.Tree, keepHoles bool) (data string, ok bool, err error) {
	if t.Size > api.MaxInline {
		return "", false, nil
	}
	const maxFilled = 4 << 10
	b := make([]byte, t.Size)
	var at, filled uint64
	for x, err := range r.ExtentReader().Range(t, 0, t.Size) {
		if err != nil || x.Kind == extent.Stored || x.Kind == extent.Foreign {
			return "", false, err
		}
		filled += x.Size - uint64(len(x.Data))
		if filled > maxFilled || (filled > 0 && keepHoles) {
			return "", false, nil
		}
		copy(b[at:], x.Data)
		at += x.Size
	}
	return codec.Freeze(b), true, nil
}

// lineage returns that of the content which edits make of a file.
func lineage(file *Entry, edits []extent.Edit) string {
	sum := block.Sum(appendEdits(file.identity(), edits))
	return string(sum[:lineageSize])
}

// identity returns bytes that two files share only if they have the same content.
func (e *Entry) identity() []byte {
	hash := e.dataHash()
	return codec.AppendUint(append(hash[:], byte(e.Form)), e.Size)
}

// EmptyContent is the fingerprint of every empty file. It tells no more than the size does, so any writer may have it.
var EmptyContent = shorten((&Entry{Form: Small}).identity())

// fingerprint is a short form of identity. It is never 0.
func (e *Entry) fingerprint() uint64 {
	if e.Size == 0 {
		return EmptyContent
	}
	return shorten(e.identity())
}

func shorten(identity []byte) uint64 {
	sum := block.Sum(identity)
	return binary.BigEndian.Uint64(sum[:]) | 1
}

func appendEdits(b []byte, edits []extent.Edit) []byte {
	b = codec.AppendUint(b, uint64(len(edits)))
	for _, edit := range edits {
		b = extent.AppendList(codec.AppendUint(b, edit.Offset), edit.Extents)
	}
	return b
}

func decodeEdits(in *codec.Reader) []extent.Edit {
	edits := make([]extent.Edit, in.Count(2))
	for i := range edits {
		edits[i] = extent.Edit{Offset: in.Uint(), Extents: extent.DecodeList(in)}
		if edits[i].Offset > api.MaxFile-extent.Length(edits[i].Extents) {
			in.Fail()
		}
	}
	return edits
}

// WriteLeaseOf converts a lease to the name that it has in the bucket and the catalog.
func WriteLeaseOf(l *api.Lease) block.WriteLease {
	return block.WriteLease{Number: l.GetVersion(), Nonce: l.GetNonce()}
}

// chunkExtent returns a range of a chunk. A length of 0 means up to the end.
func chunkExtent(lease *api.Lease, c *api.Chunk, offset, length uint64) extent.Extent {
	chunk := &extent.Chunk{Lease: WriteLeaseOf(lease), Size: c.GetSize()}
	copy(chunk.Hash[:], c.GetSha256())
	if api.IndexSize(chunk.Size) > 0 {
		copy(chunk.Index[:], c.GetIndexSha256())
	}
	if length == 0 {
		length = chunk.Size - offset
	}
	return extent.Extent{Kind: extent.Stored, Chunk: chunk, Offset: offset, Size: length}
}

// setUpload gives an empty file its content.
func (r Reader) setUpload(file *Entry, u *api.Upload) error {
	var all extent.Edit
	for _, c := range u.GetChunks() {
		all.Extents = append(all.Extents, chunkExtent(u.GetWriteLease(), c, 0, 0))
	}
	_, err := r.edit(file, []extent.Edit{all})
	return err
}

// Slice returns the extents of a range of a file, unless there are more than limit.
func (r Reader) Slice(root *Entry, from *api.FileRange, limit int) ([]extent.Extent, error) {
	path := from.GetPath()
	file, err := r.Lookup(root, path)
	if err != nil {
		return nil, err
	}
	if err := checkFile(file.Entry, path); err != nil {
		return nil, err
	}
	end := from.GetOffset() + from.GetLength()
	if end > file.Size {
		return nil, api.Errorf(api.Code_INVALID, path, "the range ends at %d, and the file at %d", end, file.Size)
	}
	t, err := r.Content(file.Entry)
	if err != nil {
		return nil, err
	}
	var list []extent.Extent
	held := 0
	for x, err := range r.ExtentReader().Range(t, from.GetOffset(), end) {
		if err != nil {
			return nil, err
		}
		held += len(x.Data)
		if len(list) == limit || held > api.MaxWrite {
			return nil, api.Errorf(api.Code_INVALID, path, "the range is too fragmented for one write: copy it in smaller ranges")
		}
		list = append(list, x)
	}
	return list, nil
}

// FileOf returns a file that consists of these extents, of which there must be some. It depends on no block.
func FileOf(list []extent.Extent) *Entry {
	file := &Entry{Form: Small}
	file.Data = lineage(file, []extent.Edit{{Extents: list}})
	file.setExtents(NewReader(nil).ExtentReader().Build(list))
	return file
}

func checkFile(e *Entry, path string) error {
	switch e.Form {
	case Directory:
		return refuse(api.Code_IS_DIRECTORY, path)
	case Symlink:
		return api.Errorf(api.Code_INVALID, path, "it is a symlink")
	}
	return nil
}
