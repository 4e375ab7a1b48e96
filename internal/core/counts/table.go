// Package counts holds the collector's reference counts: how many roots and nodes refer to each node, body and chunk.
//
// Blocks never change, so a node's references are counted once, after it is first reached, and uncounted once, after
// the last reference to it has gone. A clone or a name costs one count, and no work follows the size of the tree.
//
//	             first reference            Adopt              last reference goes           Release
//	not in table ───────────────▶ Born queue ────▶ counted ───────────────────────▶ Dying queue ────▶ not in table
//
// Invariants:
//   - An object's count is one if it is a root, plus the references to it from the nodes that are in the table and
//     not in the Born queue. Nothing is inferred from an object's age, so the audit can check every count.
//   - References are taken away only while the Born queue is empty. Then the table has all that the roots reach,
//     and a count of zero proves that they do not reach an object.
//   - The queues are rows like any other. So the work can be stored between any two calls, and go on elsewhere.
//
// Storing only the counts above one was rejected: see journal/counts.md.
package counts

import (
	"errors"
	"fmt"
	"sort"
	"strings"
	"unsafe"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/codec"
)

// The table is one B+tree. Each section is the keys that start with one byte. Packs and leases sort newest first.
const (
	deadSection    = "a" // A version and a chunk. It comes first, so that old lists can be dropped unread.
	blockSection   = "b" // A pack and a stripe of it.
	chunkSection   = "c" // The number of a chunk's write lease, and a fingerprint.
	leaseSection   = "l" // A write lease whose packs and chunks have yet to be judged.
	noteSection    = "n" // Any key that the table's owner chooses.
	suspectSection = "p" // A pack that may be dead or sparse.
	queueSection   = "q" // A Queue and a node.
	rootSection    = "r" // An object.
)

const (
	// minRenewal is the fewest leaves that a Write renews.
	minRenewal = 16
	// pageRows is how many rows are in memory at a time, on their way to being deleted.
	pageRows = 4096
)

var (
	// ErrMiscount is within the error for counts that contradict the tree.
	ErrMiscount = errors.New("the reference counts are wrong")
	// ErrLost is within the error for a table that cannot be read. It can be made again from the tree.
	ErrLost = errors.New("the reference counts cannot be read")
)

var format = btree.NewFormat(128, func(in *codec.Reader, values []string) int {
	for i := range values {
		values[i] = in.Text()
	}
	return len(values) * int(unsafe.Sizeof(""))
})

// Table is the counts, with the changes made since they were stored. After an error it must be thrown away.
// Any number of goroutines may read it while none changes it.
type Table struct {
	// Row is what the catalog says of the table. The caller commits it after Write.
	Row *catalog.Counts

	rows btree.Editor[string]
	tree btree.Tree[string]
}

// Open returns the table that a row of the catalog describes. The row is not changed.
func Open(src block.Source, row *catalog.Counts) (*Table, error) {
	t := &Table{Row: proto.CloneOf(row), rows: btree.NewEditor(btree.Reader[string]{Format: format, Source: src})}
	if len(row.GetRoot()) == 0 {
		return t, nil
	}
	root, err := decodeRef(string(row.GetRoot()))
	t.tree = btree.At[string](&root)
	return t, err
}

// Unsaved returns how many nodes of the table are only in memory. Each takes some tens of kilobytes at most.
func (t *Table) Unsaved() int { return t.tree.DirtyNodes() }

// Write adds the changed nodes to packs of this number, which the caller flushes, and brings Row up to date.
//
// The table's packs are freed by age, as the catalog's are: each Write also renews as many old nodes as it had to
// write anyway, and when a pass has been through them all, Row.Since moves up.
func (t *Table) Write(w *block.Writer, number uint64) error {
	if t.tree.Empty() {
		t.Row.Root, t.Row.Since = nil, number
		t.Row.RenewalStart, t.Row.RenewalNext = 0, ""
		return nil
	}
	if !t.tree.Dirty() {
		return nil
	}
	pass := btree.Renewal{Start: t.Row.GetRenewalStart(), Next: t.Row.GetRenewalNext()}
	if pass.Start == 0 {
		pass.Start = number
	}
	if pass.Start == t.Row.GetSince() || t.rows.Renew(&t.tree, &pass, max(minRenewal, t.Unsaved())) {
		t.Row.Since = pass.Start
		pass = btree.Renewal{}
	}
	t.Row.RenewalStart, t.Row.RenewalNext = pass.Start, strings.Clone(pass.Next)

	appendValue := func(b []byte, value string) ([]byte, error) { return codec.AppendString(b, value), nil }
	writer := btree.Checkpointer[string]{Reader: t.rows.Reader, Writer: w, Append: appendValue}
	tree, err := writer.Checkpoint(t.tree)
	if err != nil {
		return err
	}
	t.tree = tree
	t.Row.Root = tree.Ref().Append(nil)
	return nil
}

// Forget drops the counts of all objects from a number on. Such a table is good only for older objects,
// and must not be stored.
func (t *Table) Forget(number uint64) error {
	for _, section := range []string{blockSection, chunkSection, suspectSection} {
		if err := t.clear(section, after(string(appendNumber([]byte(section), number)))); err != nil {
			return err
		}
	}
	return nil
}

type row struct{ key, value string }

// page returns at most limit rows, from one key up to another.
func (t *Table) page(from, end string, limit int) ([]row, error) {
	var rows []row
	cursor := t.rows.Seek(t.tree, from)
	for len(rows) < limit {
		key, value, ok := cursor.Next()
		if !ok || key >= end {
			break
		}
		rows = append(rows, row{key, value})
		if len(rows) == 2*format.Fanout { // The range is long. A cursor reads ahead only in the nodes that it enters.
			cursor = t.rows.Seek(t.tree, key+"\x00")
			cursor.ReadAhead = true
		}
	}
	return rows, cursor.Err()
}

func (t *Table) clear(from, end string) error {
	for {
		rows, err := t.page(from, end, pageRows)
		if err != nil || len(rows) == 0 {
			return err
		}
		for _, r := range rows {
			if err := t.rows.Delete(&t.tree, r.key); err != nil {
				return err
			}
		}
	}
}

// prefetch asks for the nodes on the way to some sorted keys, a level at a time. Otherwise each would cost a round
// trip.
func (t *Table) prefetch(keys []string) error {
	type branch struct {
		tree btree.Tree[string]
		keys []string
	}
	for level := []branch{{t.tree, keys}}; len(level) > 0 && !t.tree.Empty(); {
		var below []branch
		var wanted []btree.Tree[string]
		for _, b := range level {
			n, err := t.rows.Root(b.tree)
			if err != nil {
				return err
			}
			for i, child := range n.Children {
				within := len(b.keys)
				if i+1 < len(n.Keys) {
					within = sort.SearchStrings(b.keys, n.Keys[i+1].Text)
				}
				if within > 0 {
					below = append(below, branch{child, b.keys[:within]})
					wanted = append(wanted, child)
					b.keys = b.keys[within:]
				}
			}
		}
		t.rows.Prefetch(wanted)
		level = below
	}
	return nil
}

// after sorts after every key that starts with prefix, and before all later ones.
func after(prefix string) string {
	const longestKey = 64
	return prefix + strings.Repeat("\xff", longestKey)
}

func appendNumber(b []byte, number uint64) []byte { return codec.AppendFixed(b, ^number) }

func decodeRef(value string) (ref block.Ref, err error) {
	in := codec.NewReader(value)
	ref.Decode(in)
	return ref, finish(in)
}

func decodeRefs(rows []row) ([]block.Ref, error) {
	refs := make([]block.Ref, len(rows))
	for i, r := range rows {
		ref, err := decodeRef(r.value)
		if err != nil {
			return nil, err
		}
		refs[i] = ref
	}
	return refs, nil
}

// finish reports whether a row was read whole.
func finish(in *codec.Reader) error {
	if in.Close() != nil {
		return fmt.Errorf("%w: a row is malformed", ErrLost)
	}
	return nil
}
