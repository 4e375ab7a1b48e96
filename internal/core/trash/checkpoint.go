package trash

import (
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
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
func (c Checkpointer) Checkpoint(t Trash) (Stored, error) {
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
	if err := r.applyRemovals(&e, t, runs); err != nil {
		return Stored{}, err
	}
	runs = r.appendRecent(&e, t, runs)

	writer := btree.Checkpointer[*namespace.Entry]{Reader: NewReader(c.Resident).nodes, Writer: c.Nodes, Append: c.Entries.Append}
	stored := Stored{Summary: t.Summary}
	for _, run := range runs {
		written, err := writer.Checkpoint(run.tree)
		if err != nil {
			return Stored{}, err
		}
		if !written.Empty() {
			stored.Runs = append(stored.Runs, Run{Root: written.Ref(), End: run.end})
		}
	}
	return stored, nil
}

// unlessDamaged lets a checkpoint go on without an edit to a node that nobody can read.
func unlessDamaged(err error) error {
	if errors.Is(err, api.Code_CORRUPT) {
		return nil
	}
	return err
}

// applyRemovals deletes from runs the items that have been restored or discarded.
func (r Reader) applyRemovals(e *btree.Editor[*namespace.Entry], t Trash, runs []editedRun) error {
	var ids []ID
	removed := r.nodes.Seek(t.removed, t.Floor.ID.prefix())
	for key, _, ok := removed.Next(); ok; key, _, ok = removed.Next() {
		ids = append(ids, decodeID(codec.NewReader(key)))
	}
	before := t.base.Open()
	for batch := range slices.Chunk(ids, parallelRemovals) {
		items := make([]Item, len(batch))
		var lookups errgroup.Group
		for i, id := range batch {
			lookups.Go(func() (err error) {
				items[i], err = r.Get(before, id)
				return unlessDamaged(err)
			})
		}
		if err := lookups.Wait(); err != nil {
			return err
		}
		for _, item := range items {
			if item.Entry == nil {
				continue // It was never stored.
			}
			run := slices.IndexFunc(runs, func(run editedRun) bool { return item.ID.Before(run.end.ID) })
			if err := unlessDamaged(e.Delete(&runs[run].tree, item.key())); err != nil {
				return err
			}
		}
	}
	return nil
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
