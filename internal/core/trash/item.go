package trash

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// ID names an item by the change that displaced it. IDs are in order of time.
type ID struct {
	Version uint64
	Index   uint32 // The change's position in its commit.
}

// Newest is an ID that comes after that of every item.
var Newest = ID{Version: ^uint64(0)}

func (id ID) String() string { return api.TrashID(id.Version, id.Index) }

// ParseID is the inverse of String.
func ParseID(s string) (id ID, ok bool) {
	_, err := fmt.Sscanf(s, "%16x-%8x", &id.Version, &id.Index)
	return id, err == nil && id.String() == s
}

// IDOf is ParseID for one who looks an item up: a malformed name gives an ID that no item has.
func IDOf(name string) ID {
	if id, ok := ParseID(name); ok {
		return id
	}
	return Newest
}

// Before reports whether id is older than other.
func (id ID) Before(other ID) bool {
	return cmp.Or(cmp.Compare(id.Version, other.Version), cmp.Compare(id.Index, other.Index)) < 0
}

// Next returns the lowest ID that comes after id.
func (id ID) Next() ID {
	if id.Index == ^uint32(0) {
		return ID{Version: id.Version + 1}
	}
	return ID{id.Version, id.Index + 1}
}

// append encodes id in bytes that sort as IDs do.
func (id ID) append(b []byte) []byte {
	return binary.BigEndian.AppendUint32(codec.AppendFixed(b, id.Version), id.Index)
}

func decodeID(in *codec.Reader) ID {
	id := ID{Version: in.Fixed()}
	for range 4 {
		id.Index = id.Index<<8 | uint32(in.Byte())
	}
	return id
}

// prefix is what the key of the item starts with.
func (id ID) prefix() string { return codec.Freeze(id.append(nil)) }

// Tally counts items, and the entries and bytes in them. Sums wrap around, so only their differences mean anything.
type Tally struct{ Items, Entries, Bytes uint64 }

// TallyOf counts one item.
func TallyOf(e *namespace.Entry) Tally {
	totals := e.Totals()
	return Tally{Items: 1, Entries: totals.Files + totals.Dirs, Bytes: totals.Bytes}
}

func (t Tally) plus(u Tally) Tally {
	return Tally{t.Items + u.Items, t.Entries + u.Entries, t.Bytes + u.Bytes}
}

// Minus returns what t has gained since it was u.
func (t Tally) Minus(u Tally) Tally {
	return Tally{t.Items - u.Items, t.Entries - u.Entries, t.Bytes - u.Bytes}
}

func (t Tally) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(b, t.Items), t.Entries), t.Bytes)
}

func decodeTally(in *codec.Reader) Tally { return Tally{in.Uint(), in.Uint(), in.Uint()} }

// Position is a point in the sequence of all that has ever been put in the trash: the one just before ID.
type Position struct {
	ID      ID
	TimeMs  int64 // No item before this point is newer, and none after it is older.
	Earlier Tally // This counts every item before this point, so that a stretch can be measured without reading it.
}

// Append encodes p.
func (p Position) Append(b []byte) []byte {
	return p.Earlier.append(codec.AppendFixed(p.ID.append(b), uint64(p.TimeMs)))
}

// DecodePosition reads what Append wrote.
func DecodePosition(in *codec.Reader) Position {
	return Position{ID: decodeID(in), TimeMs: int64(in.Fixed()), Earlier: decodeTally(in)}
}

// Item is an entry that was taken out of the tree.
type Item struct {
	Position
	Path     string
	Who      string
	Origin   *api.Origin
	Replaced bool // Something else took its place.
	Entry    *namespace.Entry
}

// key holds all that is known of the item but its entry. So the values of the tree are plain
// entries, and the collector traces its nodes as it does those of a directory.
func (item Item) key() string {
	b := item.Position.Append(make([]byte, 0, 48+len(item.Who)+len(item.Path)))
	flags := byte(0)
	if item.Replaced {
		flags |= wasReplaced
	}
	if item.Origin != nil {
		flags |= hasOrigin
	}
	b = codec.AppendString(codec.AppendString(append(b, flags), item.Who), item.Path)
	if item.Origin != nil {
		b = codec.AppendString(codec.AppendString(b, item.Origin.GetUser()), item.Origin.GetMachine())
	}
	return codec.Freeze(b)
}

// These are the flags in a key.
const (
	wasReplaced = 1 << iota
	hasOrigin
)

func decodeItem(key string, entry *namespace.Entry) (Item, error) {
	in := codec.NewReader(key)
	at, flags := DecodePosition(in), in.Byte()
	item := Item{Position: at, Replaced: flags&wasReplaced != 0, Who: in.Text(), Path: in.Text(), Entry: entry}
	if flags&hasOrigin != 0 {
		item.Origin = &api.Origin{User: in.Text(), Machine: in.Text()}
	}
	return item, in.Close()
}

// Removal records that an item was restored or discarded.
type Removal struct {
	ID        ID
	Discarded Tally // It is zero if the item was restored.
}

// MinRemovalSize is the length of the shortest encoded Removal.
const MinRemovalSize = 15

// Append encodes r.
func (r Removal) Append(b []byte) []byte { return r.Discarded.append(r.ID.append(b)) }

// DecodeRemoval reads what Append wrote.
func DecodeRemoval(in *codec.Reader) Removal {
	return Removal{ID: decodeID(in), Discarded: decodeTally(in)}
}
