// Package extent is the content of a large file: a sequence of extents, each a range of a
// chunk, a range of a referenced object, a few bytes held inline, or a hole.
//
// The sequence is a copy-on-write tree whose nodes are blocks. A node records the lengths
// of its children, not their offsets, so dropping any range touches only the paths to its two ends.
//
// Invariants:
//   - No node and no extent is empty, and a tree's Size is the sum of its extents' sizes.
//   - A node never changes once it is made, so versions and clones share nodes freely.
//   - An edit loads only the nodes on the paths to its ends. So nodes split, but never
//     merge with a neighbour. A node that loses everything is dropped.
//   - A checkpoint loads nothing, so a damaged node fails only the requests that need it.
package extent

import (
	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
)

// Kind says where the bytes of an extent are.
type Kind uint8

// The kinds of extent.
const (
	Hole    Kind = iota // They are all zero, and stored nowhere.
	Inline              // They are Data.
	Stored              // They are in Chunk, from Offset on.
	Foreign             // They are in the object that Data names, from Offset on.
)

// Extent is a run of bytes of a file.
type Extent struct {
	Kind   Kind
	cut    uint32 // So many bytes have been cut off Data, which still keeps them in memory.
	Size   uint64
	Offset uint64
	Chunk  *Chunk
	Data   string
}

// Chunk is an immutable object in the store. Any number of extents, files and versions may share it.
// If it is longer than one piece, its data is followed by an index: the hash of each piece in turn.
type Chunk struct {
	Lease block.WriteLease // It was uploaded under this lease, which is part of its key.
	Hash  block.Hash       // This covers the whole object, and is the rest of its key.
	Index block.Hash       // This covers the index, and is zero if there is none.
	Size  uint64           // This does not count the index.
}

// ObjectSize returns the length of the chunk's data and index together.
func (c *Chunk) ObjectSize() uint64 { return c.Size + api.IndexSize(c.Size) }

// DataBytes returns how much memory x.Data keeps alive.
func (x Extent) DataBytes() int { return len(x.Data) + int(x.cut) }

// slice returns the bytes of x from start up to end.
func (x Extent) slice(start, end uint64) Extent {
	x.Size = end - start
	switch x.Kind {
	case Inline:
		x.cut += uint32(uint64(len(x.Data)) - x.Size)
		x.Data = x.Data[start:end]
	case Stored, Foreign:
		x.Offset += start
	}
	return x
}

// maxJoined is the size up to which inline extents are joined. Each small append copies that much.
const maxJoined = 4 << 10

// continues reports whether x and the extent before it can be one.
func (x Extent) continues(before Extent) bool {
	if x.Kind != before.Kind {
		return false
	}
	switch x.Kind {
	case Inline:
		return before.Size+x.Size <= maxJoined
	case Stored:
		return *x.Chunk == *before.Chunk && x.Offset == before.Offset+before.Size
	case Foreign:
		return x.Data == before.Data && x.Offset == before.Offset+before.Size
	}
	return true
}

// join appends x to list, as part of the last extent if it continues that.
func join(list []Extent, x Extent) []Extent {
	if x.Size == 0 {
		return list
	}
	if len(list) == 0 || !x.continues(list[len(list)-1]) {
		return append(list, x)
	}
	last := &list[len(list)-1]
	last.Size += x.Size
	if x.Kind == Inline {
		last.Data += x.Data
		last.cut = 0
	}
	return list
}

// Length returns the number of bytes that these extents hold.
func Length(list []Extent) (size uint64) {
	for _, x := range list {
		size += x.Size
	}
	return size
}
