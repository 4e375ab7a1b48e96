package gc

import (
	"cmp"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/internal/base/planted"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// kept is the versions that must stay readable: those from the horizon on, and those held before it.
type kept struct {
	horizon *commitlog.Checkpoint
	tails   []tail               // in order
	named   []*commitlog.Version // those held before the horizon that have trees of their own, in order
	trash   trash.Stored         // that of the newest checkpoint
}

// tail is a checkpoint before the horizon, and its commits up to the last held version that is built on it.
type tail struct {
	checkpoint *commitlog.Checkpoint
	last       uint64
}

func (c *collection) keptFrom(horizon *commitlog.Checkpoint) (*kept, error) {
	k := &kept{horizon: horizon, trash: c.state.Checkpoint.Trash}
	trees, err := namedTreesBefore(c.catalog, horizon.Number)
	if err != nil {
		return nil, err
	}
	for hold, err := range catalog.Holds.Scan(c.catalog, "") {
		version := catalog.Number(hold.Key)
		if err != nil || version >= horizon.Number {
			return k, err
		}
		if planted.On(planted.IgnorePins) && strings.HasPrefix(hold.Key, catalog.HoldKey(version, catalog.Leases.Key(""))) {
			continue
		}
		if tree := trees[version]; tree != nil {
			k.named = append(k.named, tree)
			continue
		}
		checkpoint, err := c.checkpointAt(version)
		if err != nil {
			return nil, err
		}
		if n := len(k.tails); n > 0 && k.tails[n-1].checkpoint.Number == checkpoint.Number {
			k.tails[n-1].last = version
		} else {
			k.tails = append(k.tails, tail{checkpoint, version})
		}
	}
	return k, nil
}

func namedTreesBefore(b catalog.Catalog, version uint64) (map[uint64]*commitlog.Version, error) {
	trees := map[uint64]*commitlog.Version{}
	for row, err := range catalog.NamedTrees.Scan(b, "") {
		if err != nil || catalog.Number(row.Key) >= version {
			return trees, err
		}
		tree, err := commitlog.DecodeNamedTree(row)
		if err != nil {
			return nil, err
		}
		trees[tree.Number] = tree
	}
	return trees, nil
}

func (k *kept) needsNamedTree(version uint64) bool {
	_, held := slices.BinarySearchFunc(k.named, version, func(v *commitlog.Version, number uint64) int { return cmp.Compare(v.Number, number) })
	return held || version >= k.horizon.Number
}

// tailFrom returns the first tail that ends at or after a version, or nil.
func (k *kept) tailFrom(version uint64) *tail {
	i, _ := slices.BinarySearchFunc(k.tails, version, func(t tail, v uint64) int { return cmp.Compare(t.last, v) })
	if i == len(k.tails) {
		return nil
	}
	return &k.tails[i]
}

// replays reports whether opening some kept version replays the commit that made
// this one. If so, all that the commit brought into the tree is needed too.
func (k *kept) replays(version uint64) bool { return k.replaysAny(version, version) }

func (k *kept) replaysAny(first, last uint64) bool {
	t := k.tailFrom(first)
	return last > k.horizon.Number || t != nil && t.checkpoint.Number < last
}

func (k *kept) needsCheckpoint(number uint64) bool {
	t := k.tailFrom(number)
	return number >= k.horizon.Number || t != nil && t.checkpoint.Number == number
}

// roots visits the entries from which every live block in a pack added by the horizon
// can be reached. Later versions and later
// trash need no visit: they were made from these, and from blocks added since.
func (k *kept) roots(b catalog.Catalog, items trash.Reader, visit func(*namespace.Entry)) error {
	visit(k.horizon.Root)
	for _, t := range k.tails {
		visit(t.checkpoint.Root)
	}
	for _, v := range k.named {
		visit(v.Root)
	}
	for external, err := range catalog.Externals.Scan(b, "") {
		if err != nil {
			return err
		}
		if k.replays(catalog.Number(external.Key)) {
			visit(external.Entry)
		}
	}
	return items.Roots(k.trash, k.horizon.Number, visit)
}

// spentRows returns the edits that remove the rows which only versions no longer kept had a use for.
func (k *kept) spentRows(b catalog.Catalog) (edits []edit, err error) {
	for checkpoint, err := range catalog.Checkpoints.Scan(b, catalog.Descending(k.horizon.Number)) {
		if err != nil {
			return nil, err
		}
		if !k.needsCheckpoint(^catalog.Number(checkpoint.Key)) {
			edits = append(edits, changing(catalog.Checkpoints.Delete(checkpoint.Key)))
		}
	}
	for tree, err := range catalog.NamedTrees.Scan(b, "") {
		if err != nil {
			return nil, err
		}
		if !k.needsNamedTree(catalog.Number(tree.Key)) {
			edits = append(edits, changing(catalog.NamedTrees.Delete(tree.Key)))
		}
	}
	last := ^uint64(0) // of the epoch; they come newest first
	for epoch, err := range catalog.Epochs.Scan(b, "") {
		if err != nil {
			return nil, err
		}
		first := ^catalog.Number(epoch.Key)
		if !k.replaysAny(first, last) {
			edits = append(edits, changing(catalog.Epochs.Delete(epoch.Key)))
		}
		last = first - 1
	}
	for external, err := range catalog.Externals.Scan(b, "") {
		if err != nil || catalog.Number(external.Key) > k.horizon.Number {
			return edits, err
		}
		if !k.replays(catalog.Number(external.Key)) {
			edits = append(edits, changing(catalog.Externals.Delete(external.Key)))
		}
	}
	return edits, nil
}
