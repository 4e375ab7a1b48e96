// Package segment stores several commits in one object, for a tree that commits faster than it should make PUTs.
//
// A segment holds 8 or 64 commits of one epoch, from a number that is a multiple of that count:
//
//	commit   61  62  63  64 ……………………… 127  128 … 135  136
//	object   [·] [·] [·] [·················]  [·······]  [·]
//
// So a commit can be in only three places, which follow from its number: no index or listing is needed to find it.
// And a key has only one possible content, whoever stores it. A commit may be in more than one of its places.
//
// Only some epochs have segments. Their nonces bear a mark, so that a key says whether it is worth looking further.
package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/internal/core/block"
)

const (
	// MaxBytes bounds the commits of one segment, since whoever wants one of them reads them all.
	MaxBytes = 1 << 20

	header      = "coppice segment 1\n"
	entryHeader = 8 // Each commit follows its length and its checksum.

	// mark is the top bits of the nonce of an epoch that may have segments.
	mark, markShift = 0x5e65e6, 40
)

// counts are the lengths that a segment can have, the longest first.
var counts = []int{64, 8}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum covers a commit's index too, since a damaged length may lead to another commit.
func checksum(i int, pack []byte) uint32 { return crc32.Update(uint32(i), castagnoli, pack) }

// Mark returns a nonce for an epoch that may have segments.
func Mark(nonce uint64) uint64 { return mark<<markShift | nonce&(1<<markShift-1) }

// Marked reports whether an epoch with this nonce may have segments.
func Marked(nonce uint64) bool { return nonce>>markShift == mark }

// ID names a segment or, if Count is 1, the object of a single commit.
type ID struct {
	First block.PackID
	Count int
}

// Commit returns the commit at an index of the segment.
func (id ID) Commit(i int) block.PackID {
	commit := id.First
	commit.Number += uint64(i)
	return commit
}

// Copies returns the keys of the object and of its spare. They sort just after those of its last commit.
func (id ID) Copies(tree block.Layout) []string {
	keys := tree.Copies(id.Commit(id.Count - 1))
	if id.Count == 1 {
		return keys
	}
	last := keys[0]
	for i, key := range keys {
		keys[i] = last + suffix(id.Count) + key[len(last):]
	}
	return keys
}

func suffix(count int) string { return fmt.Sprint("-x", count) }

// Parse is the inverse of Copies.
func Parse(tree block.Layout, key string) (ID, bool) {
	id, keyOfLast := ID{Count: 1}, key
	for _, count := range counts {
		if before, after, found := strings.Cut(key, suffix(count)); found {
			id.Count, keyOfLast = count, before+after
		}
	}
	last, ok := tree.ParsePack(keyOfLast)
	id = around(last, id.Count)
	return id, ok && last.Kind == block.Commit && slices.Contains(id.Copies(tree), key)
}

func around(commit block.PackID, count int) ID {
	commit.Number -= commit.Number % uint64(count)
	return ID{commit, count}
}

// Holding returns the segments that may hold a commit, the longest first.
func Holding(commit block.PackID) (ids []ID) {
	if Marked(commit.Nonce) {
		for _, count := range counts {
			ids = append(ids, around(commit, count))
		}
	}
	return ids
}

// Longest returns the longest object that can be made of the first of some commits, whose packs these are, and those
// that follow it. It also reports whether more commits could make a longer one.
func Longest(first block.PackID, packs [][]byte) (id ID, couldGrow bool) {
	for _, count := range counts {
		size := 0
		for _, pack := range packs[:min(count, len(packs))] {
			size += len(pack)
		}
		if !Marked(first.Nonce) || first.Number%uint64(count) != 0 || size > MaxBytes {
			continue
		}
		if len(packs) >= count {
			return ID{first, count}, couldGrow
		}
		couldGrow = true
	}
	return ID{first, 1}, couldGrow
}

// Cover yields the fewest objects that hold some consecutive commits. It leaves out those whose packs are nil.
func Cover(first block.PackID, packs [][]byte) iter.Seq2[ID, []byte] {
	return func(yield func(ID, []byte) bool) {
		for len(packs) > 0 {
			known := packs
			if gap := slices.IndexFunc(packs, func(pack []byte) bool { return pack == nil }); gap >= 0 {
				known = packs[:gap]
			}
			id, _ := Longest(first, known)
			if len(known) > 0 && !yield(id, Encode(known[:id.Count])) {
				return
			}
			first, packs = id.Commit(id.Count), packs[id.Count:]
		}
	}
}

// Encode returns the object that holds these packs.
func Encode(packs [][]byte) []byte {
	if len(packs) == 1 {
		return packs[0]
	}
	object := []byte(header)
	for i, pack := range packs {
		object = binary.BigEndian.AppendUint32(object, uint32(len(pack)))
		object = binary.BigEndian.AppendUint32(object, checksum(i, pack))
		object = append(object, pack...)
	}
	return object
}

// decode returns the packs of a segment, of which those that are damaged are empty, and whether none is.
func decode(object []byte, count int) (packs [][]byte, whole bool) {
	packs = make([][]byte, count)
	rest, ok := bytes.CutPrefix(object, []byte(header))
	for i := 0; ok && i < count && len(rest) >= entryHeader; i++ {
		end := min(entryHeader+int(binary.BigEndian.Uint32(rest)), len(rest))
		if pack := rest[entryHeader:end]; checksum(i, pack) == binary.BigEndian.Uint32(rest[4:]) {
			packs[i] = pack
		}
		rest = rest[end:]
	}
	return packs, !slices.ContainsFunc(packs, func(pack []byte) bool { return len(pack) == 0 })
}
