package trash

import (
	"slices"
	"sync"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// parallelRemovals is how many removed items a checkpoint looks up at a time. After a restart each may be on a cold path.
const parallelRemovals = 256

// Checkpointer writes the trash out.
type Checkpointer struct {
	Source   block.Source // It waits for the nodes that must change.
	Brief    block.Source // It waits only a moment, for the nodes of removed items. Those can be left to the next checkpoint.
	Resident block.Source // It yields neighbours to merge with, which are not worth waiting for.
	Nodes    *block.Writer
	Entries  *namespace.Checkpointer
}

// editedRun is a Run that a checkpoint is changing.
type editedRun struct {
	tree tree
	end  Position
}

// Checkpoint applies to the stored tree what has changed since it was stored, and writes the result.
// It also returns the removed items that the result may still hold, because a node could not be read.
// The caller must remove those again, or they would be back in the trash once the node can be read.
func (c Checkpointer) Checkpoint(t Trash) (stored Stored, unremoved []ID, err error) {
	r := NewReader(c.Source)
	e := btree.NewEditor(r.nodes)
	var runs []editedRun
	for _, run := range t.base.Runs {
		if t.Floor.ID.Before(run.End.ID) {
			runs = append(runs, editedRun{btree.At[*namespace.Entry](run.Root), run.End})
		}
	}
	if len(runs) > 0 && t.Floor.ID != t.base.Floor.ID {
		// If the path cannot be read, the floor still hides what has expired, and the next expiry tries again.
		_ = e.DeleteBefore(&runs[0].tree, t.Floor.ID.prefix())
	}
	unremoved = NewReader(&noRetries{Source: c.Brief}).applyRemovals(&e, t, runs)
	runs = r.appendRecent(&e, t, runs)

	writer := btree.Checkpointer[*namespace.Entry]{Reader: NewReader(c.Resident).nodes, Writer: c.Nodes, Append: c.Entries.Append}
	stored = Stored{Summary: t.Summary}
	for _, run := range runs {
		written, err := writer.Checkpoint(run.tree)
		if err != nil {
			return Stored{}, nil, err
		}
		if !written.Empty() {
			stored.Runs = append(stored.Runs, Run{Root: written.Ref(), End: run.end})
		}
	}
	return stored, unremoved, nil
}

// noRetries is a Source that waits only once for a block that it cannot get, however many items are beneath that.
type noRetries struct {
	block.Source
	failed sync.Map // It holds each block.Hash that has failed.
}

func (s *noRetries) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	if _, failed := s.failed.Load(ref.Hash); failed {
		return nil, block.ErrCold
	}
	value, err := s.Source.Load(ref, decode)
	if err != nil {
		s.failed.Store(ref.Hash, true)
	}
	return value, err
}

// applyRemovals deletes from runs the items that have been restored or discarded. It returns those whose nodes it could not read.
func (r Reader) applyRemovals(e *btree.Editor[*namespace.Entry], t Trash, runs []editedRun) (unremoved []ID) {
	var ids []ID
	removed := r.nodes.Seek(t.removed, t.Floor.ID.prefix())
	for key, _, ok := removed.Next(); ok; key, _, ok = removed.Next() {
		ids = append(ids, decodeID(codec.NewReader(key)))
	}
	before := t.base.Open()
	for batch := range slices.Chunk(ids, parallelRemovals) {
		items, failures := make([]Item, len(batch)), make([]error, len(batch))
		var lookups sync.WaitGroup
		for i, id := range batch {
			lookups.Go(func() { items[i], failures[i] = r.Get(before, id) })
		}
		lookups.Wait()
		for i, item := range items {
			if item.Entry != nil { // Otherwise it was never stored, or could not be looked up.
				run := slices.IndexFunc(runs, func(run editedRun) bool { return item.ID.Before(run.end.ID) })
				failures[i] = e.Delete(&runs[run].tree, item.key())
			}
			if failures[i] != nil {
				unremoved = append(unremoved, batch[i])
			}
		}
	}
	return unremoved
}

// appendRecent adds the new items to the last of runs, or to a new one if the end of that cannot be read.
func (r Reader) appendRecent(e *btree.Editor[*namespace.Entry], t Trash, runs []editedRun) []editedRun {
	recent := r.nodes.Seek(t.recent, t.Floor.ID.prefix())
	for key, entry, ok := recent.Next(); ok; key, entry, ok = recent.Next() {
		if r.isRemoved(t, decodeID(codec.NewReader(key))) {
			continue
		}
		if len(runs) == 0 {
			runs = append(runs, editedRun{})
		}
		if err := e.Put(&runs[len(runs)-1].tree, key, entry); err != nil {
			runs = append(runs, editedRun{})
			_ = e.Put(&runs[len(runs)-1].tree, key, entry) // An empty tree needs no block.
		}
		runs[len(runs)-1].end = t.End
	}
	return runs
}
