package block

import (
	"encoding/hex"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/coppicefs/coppice/internal/core/codec"
)

// Layout is a tree's id, and names the tree's objects in the bucket:
//
//	log/TREE/EPOCH/NUMBER    one commit
//	log/TREE/EPOCH-record    an epoch's record
//	log/TREE/stop-ERA        the marker that a recovery leaves
//	packs/TREE/SHARD/PACK    blocks
//	packs/TREE/counts/PACK   blocks of the collector's reference counts, in order of age
//	data/TREE/LEASE/HASH     a chunk of a large file
//	KEY-spare                the second of two Copies
//
// Stores throttle by prefix, so packs, which take most reads, are spread over many.
type Layout string

// AllLogs starts the key of every commit of every tree.
const AllLogs = "log/"

// LogPrefix starts the key of every commit.
func (l Layout) LogPrefix() string { return AllLogs + string(l) + "/" }

// PackPrefix starts the key of every pack.
func (l Layout) PackPrefix() string { return "packs/" + string(l) + "/" }

// CountsPrefix starts the key of every pack of Counts.
func (l Layout) CountsPrefix() string { return l.PackPrefix() + "counts/" }

// DataPrefix starts the key of every chunk.
func (l Layout) DataPrefix() string { return "data/" + string(l) + "/" }

// EpochRecord is the key of an epoch's record. It sorts just after the epoch's commits.
func (l Layout) EpochRecord(epoch uint32) string {
	return fmt.Sprintf("%s%08x-record", l.LogPrefix(), epoch)
}

// ParseEpochRecord is the inverse of EpochRecord.
func (l Layout) ParseEpochRecord(key string) (epoch uint32, ok bool) {
	_, err := fmt.Sscanf(path.Base(key), "%8x", &epoch)
	return epoch, err == nil && l.EpochRecord(epoch) == key
}

// StopMarkerPrefix starts the key of every stop marker. They sort after all commits.
func (l Layout) StopMarkerPrefix() string { return l.LogPrefix() + "stop-" }

// StopMarker is the key of the object that stops the servers of an era.
func (l Layout) StopMarker(era uint32) string {
	return fmt.Sprintf("%s%04x", l.StopMarkerPrefix(), era)
}

// Pack is a pack's key.
func (l Layout) Pack(id PackID) string {
	if id.Kind == Commit {
		return fmt.Sprintf("%s%08x-%016x/%016x", l.LogPrefix(), id.Part, id.Nonce, id.Number)
	}
	if id.Kind == Counts {
		return l.CountsPrefix() + id.String()
	}
	shard := byte(id.Number*31 + id.Nonce + uint64(id.Part))
	return fmt.Sprintf("%s%02x/%s", l.PackPrefix(), shard, id)
}

const spareSuffix = "-spare"

// Copies returns the keys under which a pack is stored, all with the same bytes. The first is the one that Pack gives.
// All but the bodies of files have a second object, the spare, which sorts just after the first.
// An object of an old tree may still lack it: see catalog.Catalog.MayBeSingle.
func (l Layout) Copies(id PackID) []string {
	key := l.Pack(id)
	if id.Kind == Commit || id.Kind == Catalog || id.Kind == Nodes {
		return []string{key, key + spareSuffix}
	}
	return []string{key}
}

// ParsePack returns the pack of which key is one of the Copies.
func (l Layout) ParsePack(key string) (id PackID, ok bool) {
	if rest, isCommit := strings.CutPrefix(key, l.LogPrefix()); isCommit {
		if len(rest) < 8+1+16+1+16 {
			return PackID{}, false
		}
		id = PackID{Kind: Commit, Part: uint32(hexOrZero(rest[:8])), Nonce: hexOrZero(rest[9:25]), Number: hexOrZero(rest[26:42])}
		ok = true
	} else {
		id, ok = ParsePackID(strings.TrimSuffix(path.Base(key), spareSuffix))
	}
	return id, ok && slices.Contains(l.Copies(id), key)
}

// Chunk is a chunk's key. The hash in it means that a key has only one possible content.
func (l Layout) Chunk(t WriteLease, hash Hash) string {
	return l.DataPrefix() + t.String() + "/" + hash.String()
}

// ParseChunk is the inverse of Chunk.
func (l Layout) ParseChunk(key string) (t WriteLease, hash Hash, ok bool) {
	t, ok = ParseWriteLease(path.Base(path.Dir(key)))
	digest, err := hex.DecodeString(path.Base(key))
	copy(hash[:], digest)
	if !ok || err != nil || l.Chunk(t, hash) != key {
		return WriteLease{}, Hash{}, false
	}
	return t, hash, true
}

// BeforeChunks sorts just before the keys of the chunks whose write leases have at least this number.
func (l Layout) BeforeChunks(number uint64) string {
	return fmt.Sprintf("%s%016x", l.DataPrefix(), number)
}

// WriteLease names a lease. Whoever writes to the bucket, other than the committer,
// does so under one, and the catalog says whether it is still live.
type WriteLease struct {
	Number uint64 // the version that granted it
	Nonce  uint64
}

func (t WriteLease) String() string {
	return codec.Freeze(codec.AppendHex(append(codec.AppendHex(make([]byte, 0, 33), t.Number), '-'), t.Nonce))
}

// ParseWriteLease is the inverse of String.
func ParseWriteLease(s string) (t WriteLease, ok bool) {
	number, nonce, _ := strings.Cut(s, "-")
	t.Number, _ = strconv.ParseUint(number, 16, 64) // The comparison finds whatever is malformed.
	t.Nonce, _ = strconv.ParseUint(nonce, 16, 64)
	return t, t.String() == s
}

// Pack names the first pack of a kind that is written under t.
func (t WriteLease) Pack(kind Kind) PackID {
	return PackID{Number: t.Number, Nonce: t.Nonce, Kind: kind}
}
