// Package catalog holds what belongs to the newest commit and to no version:
// names, leases, the horizon, and which packs exist and where
// compaction put them. Whatever keeps data alive, or ends that, is a row here,
// and so is ordered with everything else by being part of a commit.
//
// The catalog is one B+tree. Each table is the keys that start with one byte.
package catalog

import (
	"iter"
	"strings"
	"unsafe"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// Row is a table's message, encoded, and for some tables a piece of the file tree.
type Row struct {
	Value string
	Entry *namespace.Entry
}

// Tree is the catalog as of one commit.
type Tree = btree.Tree[Row]

// Format is how the catalog is stored. Some rows are large, hence the small fanout.
var Format = btree.NewFormat(32, func(in *codec.Reader, rows []Row) (weight int) {
	for i := range rows {
		if rows[i].decode(in); rows[i].Entry != nil {
			weight += int(unsafe.Sizeof(namespace.Entry{}))
		}
	}
	return weight + len(rows)*int(unsafe.Sizeof(Row{}))
})

// Append encodes r, using appendEntry for its entry.
func (r Row) Append(b []byte, appendEntry func([]byte, *namespace.Entry) ([]byte, error)) ([]byte, error) {
	b = codec.AppendString(b, r.Value)
	if r.Entry == nil {
		return append(b, 0), nil
	}
	return appendEntry(append(b, 1), r.Entry)
}

func (r *Row) decode(in *codec.Reader) {
	r.Value = in.Text()
	if in.Byte() != 0 {
		r.Entry = new(namespace.Entry)
		r.Entry.Decode(in)
	}
}

// Change sets or deletes one row. Its entry, if any, is checkpointed.
type Change struct {
	Key    string
	Row    Row
	Delete bool
}

// Append encodes c.
func (c *Change) Append(b []byte) []byte {
	b = codec.AppendString(b, c.Key)
	if c.Delete {
		return append(b, 0)
	}
	b, _ = c.Row.Append(append(b, 1), func(b []byte, e *namespace.Entry) ([]byte, error) { return e.Append(b), nil })
	return b
}

// Size returns about how many bytes c takes in its commit.
func (c *Change) Size() int {
	size := len(c.Key) + len(c.Row.Value)
	if c.Row.Entry != nil {
		size += len(c.Row.Entry.Append(nil))
	}
	return size
}

// Decode reads what Append wrote.
func (c *Change) Decode(in *codec.Reader) {
	c.Key = in.Text()
	c.Delete = in.Byte() == 0
	if !c.Delete {
		c.Row.decode(in)
	}
}

// Catalog is a Tree and the means to read it.
type Catalog struct {
	Reader btree.Reader[Row]
	Tree   Tree
	Meter  *Meter // It may be nil.
}

// Meter counts the rows that are read through a Table, in the units of namespace.Editor.Work.
type Meter struct {
	Work  int
	Limit int // Reads fail with namespace.ErrTooCostly once Work is beyond this; 0 means no limit.
}

// read counts one row, or a search for one that is not there.
func (m *Meter) read(row Row) error {
	const perRow, perByte = 512, 8 // A lock's ranges are small, and each is decoded and compared.
	if m == nil {
		return nil
	}
	m.Work += perRow + perByte*len(row.Value)
	if m.Limit != 0 && m.Work > m.Limit {
		return namespace.ErrTooCostly
	}
	return nil
}

func (b Catalog) get(key string) (row Row, found bool, err error) {
	row, found, err = b.Reader.Get(b.Tree, key)
	if err != nil {
		return Row{}, false, err
	}
	if err := b.Meter.read(row); err != nil {
		return Row{}, false, err
	}
	return row, found, nil
}

// Open reads t through src.
func Open(src block.Source, t Tree) Catalog {
	return Catalog{Reader: btree.Reader[Row]{Format: Format, Source: src}, Tree: t}
}

// Table is the rows of one kind. M is a pointer to a message.
type Table[M proto.Message] struct{ prefix string }

// Item is one row of a table.
type Item[M proto.Message] struct {
	Key   string // within the table
	Value M
	Entry *namespace.Entry
}

// Key returns the key in the catalog of a key in the table.
func (t Table[M]) Key(key string) string { return t.prefix + key }

func (t Table[M]) item(key string, row Row) (Item[M], error) {
	var zero M
	value, _ := zero.ProtoReflect().New().Interface().(M)
	if err := proto.Unmarshal(codec.View(row.Value), value); err != nil {
		return Item[M]{}, api.Errorf(api.Code_CORRUPT, "", "row %q of the catalog: %v", t.Key(key), err)
	}
	return Item[M]{key, value, row.Entry}, nil
}

// SetBy returns the row that a change sets. If it sets none of this table, the Value is nil.
func (t Table[M]) SetBy(c Change) (Item[M], error) {
	key, ours := strings.CutPrefix(c.Key, t.prefix)
	if !ours || c.Delete {
		return Item[M]{}, nil
	}
	return t.item(key, c.Row)
}

// Get returns one row. If there is none, its Value is nil.
func (t Table[M]) Get(b Catalog, key string) (Item[M], error) {
	row, found, err := b.get(t.Key(key))
	if !found {
		return Item[M]{}, err
	}
	return t.item(key, row)
}

// Has reports whether there is a row, without decoding it.
func (t Table[M]) Has(b Catalog, key string) (bool, error) {
	_, found, err := b.get(t.Key(key))
	return found, err
}

// Scan yields the rows from this key on, in order. An error ends it.
func (t Table[M]) Scan(b Catalog, from string) iter.Seq2[Item[M], error] {
	return func(yield func(Item[M], error) bool) {
		c := b.Reader.Seek(b.Tree, t.Key(from))
		for key, row, ok := c.Next(); ok && strings.HasPrefix(key, t.prefix); key, row, ok = c.Next() {
			if err := b.Meter.read(row); err != nil {
				yield(Item[M]{}, err)
				return
			}
			if item, err := t.item(key[len(t.prefix):], row); !yield(item, err) || err != nil {
				return
			}
			c.ReadAhead = true // more than the first row is wanted
		}
		if c.Err() != nil {
			yield(Item[M]{}, c.Err())
		}
	}
}

// First returns the first row from this key on. If there is none, its Value is nil.
func (t Table[M]) First(b Catalog, from string) (Item[M], error) {
	for item, err := range t.Scan(b, from) {
		return item, err
	}
	return Item[M]{}, nil
}

// Set returns the change that stores value under key.
func (t Table[M]) Set(key string, value M) Change { return t.SetWithEntry(key, value, nil) }

// SetWithEntry is Set, for the tables whose rows hold an entry.
func (t Table[M]) SetWithEntry(key string, value M, entry *namespace.Entry) Change {
	b, err := proto.MarshalOptions{Deterministic: true}.Marshal(value)
	if err != nil {
		panic(err) // our own messages, with no required fields and no UTF-8 checks
	}
	return Change{Key: t.Key(key), Row: Row{codec.Freeze(b), entry}}
}

// Delete returns the change that removes key.
func (t Table[M]) Delete(key string) Change { return Change{Key: t.Key(key), Delete: true} }

// AsIs returns the change that leaves a row as Get has found it. As an expectation, it requires that the row still is.
func (t Table[M]) AsIs(key string, found Item[M]) Change {
	if !found.Value.ProtoReflect().IsValid() {
		return t.Delete(key)
	}
	return t.Set(key, found.Value)
}

// TreeAt returns the checkpointed catalog whose root is ref; nil gives an empty one.
func TreeAt(ref *block.Ref) Tree { return btree.At[Row](ref) }
