// Package trash holds what has been removed from the file tree and can still be restored.
//
// The trash may have hundreds of millions of items, nearly all of them cold. It is a B+tree in order
// of time, stored in the same packs as the directories and collected as they are. What has changed
// since the last checkpoint is held beside that tree, in memory, and the next checkpoint applies it:
//
//	         Floor                              End
//	expired    │   stored tree    │   recent     │
//	───────────┼────x────────x────┼─────x────────┤     x: restored or discarded
//
// Invariants:
//   - No edit reads a block. So a write never waits for the trash, and neither does a replay.
//   - Expiry only moves Floor. A checkpoint then drops whole subtrees, and reads one path to do so.
//   - A damaged or missing block fails the reads that need it, and never a checkpoint. It stays referred to until it expires.
//   - As with the catalog, only the newest state counts. The collector keeps the items of the newest checkpoint alone.
//     Of earlier ones it keeps just the nodes, from which a recovery can rebuild a later tree that is lost.
package trash

import (
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

type tree = btree.Tree[*namespace.Entry]

// Summary is what is known of the trash without reading it.
type Summary struct {
	Floor     Position // Everything before it has expired.
	End       Position // It comes just after the newest item.
	Discarded Tally    // This counts all that was ever discarded before its time.
}

// Empty reports whether every item has expired. One that was restored or discarded counts until it would have.
func (s Summary) Empty() bool { return !s.Floor.ID.Before(s.End.ID) }

// Run is one stored tree. There is at most one, unless a checkpoint could not read the end of the last, to append to it.
type Run struct {
	Root *block.Ref
	End  Position
}

// Stored is the trash as a checkpoint records it.
type Stored struct {
	Summary
	Runs []Run // The oldest comes first.
}

// Append encodes s.
func (s Stored) Append(b []byte) []byte {
	b = s.Discarded.append(s.End.Append(s.Floor.Append(b)))
	b = codec.AppendUint(b, uint64(len(s.Runs)))
	for _, run := range s.Runs {
		b = run.End.Append(run.Root.Append(b))
	}
	return b
}

// DecodeStored reads what Append wrote.
func DecodeStored(in *codec.Reader) Stored {
	s := Stored{Summary: Summary{Floor: DecodePosition(in), End: DecodePosition(in), Discarded: decodeTally(in)}}
	for range in.Count(block.MinRefSize) {
		root := new(block.Ref)
		root.Decode(in)
		s.Runs = append(s.Runs, Run{Root: root, End: DecodePosition(in)})
	}
	return s
}

// Open returns the trash as it was stored.
func (s Stored) Open() Trash { return Trash{Summary: s.Summary, base: s} }

// Trash is the trash as of one commit. It is immutable once its Editor has frozen.
type Trash struct {
	Summary
	base    Stored
	recent  tree // These items have come since base. All its nodes are in memory.
	removed tree // Its keys are the prefixes of the items that have been removed since base. It is in memory too.
}

// format is that of directories, without insert buffers: keys are only ever appended.
func format() *btree.Format[*namespace.Entry] {
	f := *namespace.Format
	f.Buffers = false
	return &f
}

// Editor changes a Trash. Its trees are all in memory, so its edits cannot fail.
type Editor struct {
	nodes btree.Editor[*namespace.Entry]
}

// NewEditor returns an Editor that leaves alone whatever others can see.
func NewEditor() Editor { return Editor{btree.NewEditor(NewReader(nil).nodes)} }

// Freeze makes what has been edited so far immutable.
func (e *Editor) Freeze() { e.nodes.Freeze() }

// Add puts in an item that is newer than all others. It fills in Earlier.
func (e *Editor) Add(t *Trash, item Item) {
	item.Earlier = t.End.Earlier
	if t.Empty() {
		t.Floor = item.Position
	}
	t.End = Position{ID: item.ID.Next(), TimeMs: item.TimeMs, Earlier: item.Earlier.plus(TallyOf(item.Entry))}
	_ = e.nodes.Put(&t.recent, item.key(), item.Entry)
}

// Remove takes out one item.
func (e *Editor) Remove(t *Trash, r Removal) {
	t.Discarded = t.Discarded.plus(r.Discarded)
	_ = e.nodes.Put(&t.removed, r.ID.prefix(), nil)
}

// Expire ends all the items before a position that Reader.Cut returned. An expiry that has been overtaken does nothing.
func (t *Trash) Expire(floor Position) {
	if !floor.ID.Before(t.Floor.ID) {
		t.Floor = floor
	}
}
