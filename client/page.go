package client

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
)

// pageCodec is protobuf, for the List call alone. It allocates by the page and not by
// the entry, which takes a fifth off a long listing; so one entry that is kept keeps
// the text of its page. It leaves any entry that is out of the ordinary to the library.
type pageCodec struct{}

func (pageCodec) Name() string { return "proto" }

func (pageCodec) Marshal(v any) ([]byte, error) { return proto.Marshal(v.(*api.ListRequest)) }

func (pageCodec) Unmarshal(data []byte, v any) error {
	if page := v.(*Page); !decodePage(data, page) {
		return proto.Unmarshal(data, page)
	}
	return nil
}

// slab is how many entries are allocated together.
const slab = 128

// The tags of fields, as they are on the wire, are a number and one of these.
const (
	varint  = uint64(protowire.VarintType)
	fixed64 = uint64(protowire.Fixed64Type)
	sized   = uint64(protowire.BytesType)
)

// fields reads a message, which it has in two forms so that its strings need no memory of their own.
type fields struct {
	bytes []byte
	text  string
	bad   bool
}

func (f *fields) more() bool { return !f.bad && len(f.bytes) > 0 }

func (f *fields) skip(n int) {
	if n < 0 {
		f.bad = true
		return
	}
	f.bytes, f.text = f.bytes[n:], f.text[n:]
}

func (f *fields) uint() uint64 {
	v, n := protowire.ConsumeVarint(f.bytes)
	f.skip(n)
	return v
}

func (f *fields) fixed() uint64 {
	v, n := protowire.ConsumeFixed64(f.bytes)
	f.skip(n)
	return v
}

func (f *fields) inner() fields {
	v, n := protowire.ConsumeBytes(f.bytes)
	inner := fields{bytes: v, text: f.text[max(n, 0)-len(v) : max(n, 0)]}
	f.skip(n)
	return inner
}

func decodePage(data []byte, page *Page) bool {
	var entries []api.Entry
	var references []api.Reference
	f := fields{bytes: data, text: string(data)}
	for f.more() {
		switch f.uint() {
		case 1<<3 | varint:
			page.Version = f.uint()
		case 2<<3 | sized:
			if len(entries) == 0 {
				n := min(slab, len(f.bytes)/32+1)
				entries, references = make([]api.Entry, n), make([]api.Reference, n)
			}
			if in := f.inner(); !decodeEntry(in, &entries[0], &references[0]) && proto.Unmarshal(in.bytes, &entries[0]) != nil {
				return false
			}
			page.Entries, entries, references = append(page.Entries, &entries[0]), entries[1:], references[1:]
		default:
			return false
		}
	}
	return !f.bad
}

func decodeEntry(f fields, e *api.Entry, spare *api.Reference) bool {
	for f.more() {
		switch f.uint() {
		case 1<<3 | sized:
			e.Name = f.inner().text
		case 2<<3 | varint:
			e.Kind = api.Kind(f.uint())
		case 3<<3 | varint:
			e.Size = f.uint()
		case 4<<3 | varint:
			e.Files = f.uint()
		case 5<<3 | varint:
			e.Directories = f.uint()
		case 6<<3 | varint:
			e.Mode = uint32(f.uint())
		case 7<<3 | fixed64:
			e.MtimeNs = int64(f.fixed())
		case 10<<3 | varint:
			e.Changed = f.uint()
		case 11<<3 | varint:
			e.Attached = f.uint()
		case 12<<3 | varint:
			e.MovedS = int64(f.uint())
		case 13<<3 | varint:
			e.ArrivedS = int64(f.uint())
		case 15<<3 | sized:
			if e.Reference = spare; !decodeReference(f.inner(), spare) {
				return false
			}
		default:
			return false
		}
	}
	return !f.bad
}

func decodeReference(f fields, r *api.Reference) bool {
	for f.more() {
		switch f.uint() {
		case 1<<3 | sized:
			r.Bucket = f.inner().text
		case 2<<3 | sized:
			r.Key = f.inner().text
		case 3<<3 | varint:
			r.Size = f.uint()
		case 4<<3 | sized:
			r.Etag = f.inner().text
		default:
			return false
		}
	}
	return !f.bad
}
