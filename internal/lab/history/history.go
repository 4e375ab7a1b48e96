// Package history records what clients asked and were told, and decides whether
// a correct tree could have told them so. It knows the wire contract and the
// SDK and nothing of the servers, and it runs inside testing/synctest too.
//
// A History covers one directory that nobody else touches. Histories are
// independent, so each is checked and dropped as soon as it ends, and a run of
// any length fits in memory. What ties them together is their Recorder, which
// knows the newest version that anyone has been told.
//
// Check makes three passes:
//
//   - Rules on single answers: versions follow real time, a client reads its
//     own writes, what is held stays readable, nothing expires early.
//   - Replay. Answers carry versions, so the order of writes is known but for
//     those within one version and those of unknown outcome. A search finds an
//     order in which a plain model gives every answer. The model is a tree, so
//     a cycle, an orphan, a torn listing or a fork is a difference from it.
//   - Porcupine, which is given the times of calls and returns, and no versions.
//     The replay's order tells it where to look first.
package history

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/coppicefs/coppice/api"
)

// Verb says what a Record is of.
type Verb string

// The verbs.
const (
	Write     Verb = "write"
	Stat      Verb = "stat"
	Read      Verb = "read"
	List      Verb = "list"
	Watch     Verb = "watch"
	ListTrash Verb = "trash"
)

// At selects the version of a read. The zero At is linearizable.
type At struct {
	Number  uint64
	Name    string
	Lagging bool
}

// Entry is what is checked of an api.Entry.
type Entry struct {
	Name              string
	Kind              api.Kind
	Mode              uint32
	Size, Files, Dirs uint64
	Tag               int64 // a file's mtime, from which its bytes follow: see Body
	Note              string
	Changed, Attached uint64
	Sum               uint32 // in the answer to a read of a file that IsPatched, the checksum of its bytes
}

// NoteAttr is the one attribute that is checked.
const NoteAttr = "note"

func entryOf(e *api.Entry) Entry {
	entry := Entry{
		Name: e.GetName(), Kind: e.GetKind(), Mode: e.GetMode(), Size: e.GetSize(), Files: e.GetFiles(), Dirs: e.GetDirectories(),
		Note: string(e.GetAttrs()[NoteAttr]), Changed: e.GetChanged(), Attached: e.GetAttached(),
	}
	if entry.Kind != api.Kind_DIRECTORY {
		entry.Tag = e.GetMtimeNs()
	}
	return entry
}

// IsPatched reports whether a tag is that of a patch. The bytes of such a file follow from all that was done to it, and not from its tag.
func IsPatched(tag int64) bool { return tag < 0 }

// Body returns the bytes that a file with this tag must be given. So a read can
// be checked against its own entry, and no history has to keep what was read.
func Body(tag int64, size int) []byte {
	random := rand.NewPCG(uint64(tag), uint64(size))
	body := make([]byte, 0, size+8)
	for len(body) < size {
		body = binary.LittleEndian.AppendUint64(body, random.Uint64())
	}
	return body[:size]
}

// Event is what is checked of an api.Event.
type Event struct {
	Version    uint64
	Type       api.Event_Type
	Path, From string
}

// Trashed is an item of the trash.
type Trashed struct {
	ID, Path string
	Version  uint64
	Entry    Entry
}

// Record is one request and its answer.
type Record struct {
	Client       int
	Verb         Verb
	Call, Return time.Duration
	// Floor is the newest version that anyone had been told before the call;
	// for a lagging read, that this client had.
	Floor uint64

	Ops       []*api.Op
	Path      string
	At        At // of a watch, Number is the version that it follows
	Recursive bool
	After     string
	Limit     uint64

	Version uint64 // 0 if the answer names none; of a watch, the last that it covered
	Code    api.Code
	Detail  string
	Flaw    string // what is wrong with the answer in itself
	Entries []Entry
	Events  []Event
	Trash   []Trashed
}

// decided reports whether r is a write that some version applied or refused.
func (r *Record) decided() bool { return r.Verb == Write && r.Version != 0 }

func (r *Record) unknown() bool {
	return r.Verb == Write && r.Version == 0 && r.Code == api.Code_UNKNOWN
}

// observes reports whether r says what some version of the tree holds.
func (r *Record) observes() bool {
	return (r.Verb == Stat || r.Verb == Read || r.Verb == List) && !r.Code.Transient() && r.Code != api.Code_EXPIRED
}

// request describes what was asked.
func (r *Record) request() string {
	if r.Verb == Write {
		ops := make([]string, len(r.Ops))
		for i, op := range r.Ops {
			if put := op.GetPut(); put != nil {
				ops[i] = fmt.Sprintf("put:{path:%q replace:%v skip_trash:%v tag:%d}", put.GetPath(), put.GetReplace(), put.GetSkipTrash(), put.GetMetadata().GetMtimeNs())
			} else {
				ops[i] = op.String()
			}
		}
		return strings.Join(ops, "; ")
	}
	text := string(r.Verb) + " " + r.Path
	if r.At != (At{}) {
		text += fmt.Sprintf(" at %+v", r.At)
	}
	if r.Verb == List {
		text += fmt.Sprintf(" recursive:%v after:%q limit:%d", r.Recursive, r.After, r.Limit)
	}
	return text
}

// String describes r on one line, without what it listed.
func (r *Record) String() string {
	return strings.TrimSpace(fmt.Sprintf("client %d, %.3fs to %.3fs, after version %d: %s -> %s in version %d %s",
		r.Client, r.Call.Seconds(), r.Return.Seconds(), r.Floor, r.request(), r.Code.String(), r.Version, r.Detail))
}
