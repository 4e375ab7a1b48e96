// Package api is the contract between clients and servers: the protobuf
// messages, their limits, the rules for paths, and the one error type.
package api

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// Limits on requests. Whatever exceeds one is refused as INVALID.
const (
	MaxName     = 255      // bytes in one element of a path
	MaxPath     = 64 << 10 // bytes in a path
	MaxTarget   = 4 << 10  // bytes in a symlink's target, or a reference's key
	MaxAttrs    = 4 << 10  // bytes in one entry's attributes, names included
	MaxInline   = 64 << 10 // bytes in a body that travels with its Put
	MaxChunk    = 1 << 28  // bytes in a chunk with its index; a backup holds it in memory
	MaxChunks   = 50_000   // chunks in a Put, which then fits MaxWrite
	MaxPatches  = 1000     // patches in a Write
	MaxEdits    = 40_000   // edits in all the patches of a Write
	MaxFile     = 1 << 50  // bytes in a file
	MaxParts    = 256      // chunks signed at a time
	MaxOps      = 10_000   // operations in a Write, which may have as many Mkdirs besides; or paths in a Stat
	MaxWrite    = 4 << 20  // encoded bytes in a Write
	MaxFrame    = 64 << 20 // encoded bytes in a gRPC message
	MaxElements = 1 << 20  // nested messages, and items of lists and maps, in one from a client; more end its call
	MaxInFlight = 4096     // Slots of the unanswered requests in a session; the server reads no more meanwhile
	MaxLease    = 7 * 24 * time.Hour
	ClientSize  = 16 // bytes in Write.client
)

// RecentArrival is how long a move counts as one that a deleter may not know of.
const RecentArrival = time.Minute

// CopyFrameSize is how many bytes of a fresh chunk's copy travel in one message.
const CopyFrameSize = 256 << 10

// PieceSize is how many bytes of a chunk one hash of its index covers. The last piece may be shorter.
const PieceSize = 64 << 10

// IndexSize returns the length of the index that follows a chunk's data of this size. A chunk of one piece has none.
func IndexSize(size uint64) uint64 {
	if size <= PieceSize {
		return 0
	}
	return (size + PieceSize - 1) / PieceSize * sha256.Size
}

// LeastGap is the least by which a recovery or a restore raises the number of the version that it goes on from.
const LeastGap = 1 << 12

// Slots returns how much of MaxInFlight a request of this encoded size takes,
// so that a session holds 8 MiB of requests at most.
func Slots(size int) int { return min(1+size/(2<<10), MaxInFlight) }

// SlotsFor is Slots, but for a Stat, which is small beside its answer. That takes one
// for each path, up to the number from which the limit on an answer's size can bind.
func SlotsFor(req *Request, size int) int {
	const mostForPaths = 256
	return max(Slots(size), min(len(req.GetStat().GetPaths()), mostForPaths))
}

// MaxPace is the most that a server may ask for in Responses.pace_ms.
const MaxPace = 30 * time.Millisecond

// MaxSlack is the most that a server may ask for in Responses.slack_ms.
const MaxSlack = 2 * time.Second

// Rest returns how long to wait after sending a frame of a session, so that the
// next one holds more. That is futile if the frame was well filled, or if no
// other request is under way: a client that asks one thing at a time never waits.
func Rest(pace time.Duration, inFrame, others int) time.Duration {
	const wellFilled = 8
	if others == 0 || inFrame >= wellFilled {
		return 0
	}
	return min(pace, MaxPace)
}

// CheckPath accepts "/" and absolute paths whose every element is a valid name.
// Nothing is cleaned up: a path with "//", "." or ".." is a mistake.
func CheckPath(path string) error {
	switch {
	case path == "/":
		return nil
	case len(path) > MaxPath:
		return Errorf(Code_INVALID, path[:MaxName], "the path is over %d bytes", MaxPath)
	case !strings.HasPrefix(path, "/"):
		return Errorf(Code_INVALID, path, "the path does not start with /")
	case isPlainPath(path):
		return nil
	}
	for name := range strings.SplitSeq(path[1:], "/") {
		if why := badName(name); why != "" {
			return Errorf(Code_INVALID, path, "%s", why)
		}
	}
	return nil
}

// isPlainPath reports whether a path is too short for a long name, has no NUL, and has no name that is empty or starts
// with a dot. Most are so, and to look at each name takes three times as long.
func isPlainPath(path string) bool {
	for i := 1; i < len(path); i++ {
		if c := path[i]; c == 0 || ((c == '/' || c == '.') && path[i-1] == '/') {
			return false
		}
	}
	return len(path) <= MaxName && !strings.HasSuffix(path, "/")
}

// SkippedPrefix starts the name of each version that keeps writes which needed a damaged block.
const SkippedPrefix = "skipped-writes-"

// CheckName accepts what may be one element of a path.
func CheckName(name string) error {
	why := badName(name)
	if strings.Contains(name, "/") {
		why = "a name cannot hold /"
	}
	if why != "" {
		return Errorf(Code_INVALID, name[:min(len(name), MaxName)], "%s", why)
	}
	return nil
}

func badName(name string) string {
	switch {
	case name == "":
		return "a name cannot be empty"
	case name == "." || name == "..":
		return "a name cannot be . or .."
	case len(name) > MaxName:
		return "a name cannot be over 255 bytes"
	case strings.IndexByte(name, 0) >= 0:
		return "a name cannot hold NUL"
	}
	return ""
}

// Within reports whether path is dir or lies beneath it. Both must be valid.
func Within(path, dir string) bool {
	return dir == "/" || strings.HasPrefix(path, dir) && (len(path) == len(dir) || path[len(dir)] == '/')
}

// Join appends a name, or a relative path, to a valid path.
func Join(dir, name string) string {
	if dir == "/" {
		return dir + name
	}
	return dir + "/" + name
}

// CopiesRanges reports whether any edit of the patch takes its content from a file.
func (x *Patch) CopiesRanges() bool {
	return slices.ContainsFunc(x.GetEdits(), func(edit *Edit) bool { return edit.GetFile() != nil })
}

// StartVersion returns the version of the file that the patch starts from, or nil if it starts from none.
func (x *Patch) StartVersion() *At {
	if x.GetFromFile() == nil {
		return nil
	}
	return &At{Which: &At_Number{Number: x.GetFromFile().GetVersion()}}
}

// NamesChunks reports whether any edit of the patch takes its content from an uploaded chunk.
func (x *Patch) NamesChunks() bool {
	return slices.ContainsFunc(x.GetEdits(), func(edit *Edit) bool { return edit.GetChunk() != nil })
}

// TrashID returns the id of the item that one change of a version has added to the trash.
func TrashID(version uint64, index uint32) string { return fmt.Sprintf("%016x-%08x", version, index) }

// SplitTrashID takes apart the id of a RestoreTrash. A path may follow the item's id, as in ID/lane/reads. Only a clone
// of that part of the item is then restored, to a place that must be given, and the item stays.
func SplitTrashID(name string) (id, part string) {
	if slash := strings.IndexByte(name, '/'); slash >= 0 {
		return name[:slash], name[slash:]
	}
	return name, ""
}

// RuleKey stands for the path of a rule of expiry in a Question, which also reaches clients that may not read there.
func RuleKey(path string) uint64 {
	sum := sha256.Sum256([]byte(path))
	return binary.BigEndian.Uint64(sum[:])
}

// MaxFailedSaveExamples is how many saves one FailedSaves names.
const MaxFailedSaveExamples = 3

// Source is the same for the reports that take each other's place.
func (r *FailedSaves) Source() string {
	return r.GetMachine() + "\x00" + r.GetDirectory() + "\x00" + r.GetWho()
}

// ContentAttr starts the name of an attribute that is true only of a file's present bytes. A patch that has edits removes it.
const ContentAttr = "content."

// RefusedOps returns the operations of a write that changes nothing, and still gets an outcome.
func RefusedOps() []*Op {
	return []*Op{{Op: &Op_Guard{Guard: &Guard{Path: "/", Seen: math.MaxInt64}}}}
}

// MaxPlaces bounds each list in a Poll.
const MaxPlaces = 256

// MaxDirectories bounds Stat.directories.
const MaxDirectories = 64

// MaxSubtrees bounds the subtrees that one Poll asks for.
const MaxSubtrees = 32
