package gc

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/internal/base/planted"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/counts"
	"github.com/coppicefs/coppice/internal/core/extent"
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

	live map[block.WriteLease]bool // These write leases were live at the horizon.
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

// liveFrom returns, in order, the write leases from a number on that were live at the horizon.
func (k *kept) liveFrom(number uint64) []block.WriteLease {
	leases := slices.SortedFunc(maps.Keys(k.live), func(a, b block.WriteLease) int {
		return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(a.Nonce, b.Nonce))
	})
	return slices.DeleteFunc(leases, func(lease block.WriteLease) bool { return lease.Number < number })
}

// roots returns the objects from which every live object of a settled write lease can be reached.
// For chunks that holds from the lease number knownFrom on: a commit that cannot be read may name
// any chunk as old as itself, but must not stop the collection of newer ones.
func (c *collection) roots(ctx context.Context, k *kept) (roots counts.References, knownFrom uint64, err error) {
	if err := k.entries(c.catalog, c.trashReader(ctx), roots.AddEntry); err != nil {
		return nil, 0, err
	}
	gaps, err := c.catalog.Gaps()
	if err != nil {
		return nil, 0, err
	}
	const stride = 64 // So many commits are in memory at a time.
	for _, t := range slices.Backward(k.tails) {
		for last := t.last; last > t.checkpoint.Number; {
			after := max(t.checkpoint.Number, gaps.AtOrBefore(last-min(last, stride)))
			if err := c.addChunksOfCommits(ctx, &roots, after, last); err != nil {
				c.cfg.Logger.Warn("keeping older chunks: the commits of a held version cannot be read", "version", t.last, "error", err)
				return roots, last + 1, ctx.Err()
			}
			last = after
		}
	}
	return roots, 0, nil
}

func (c *collection) addChunksOfCommits(ctx context.Context, roots *counts.References, after, last uint64) error {
	ctx, cancel := context.WithTimeout(ctx, showTimeout)
	defer cancel()
	commits, err := c.cfg.Log.Between(ctx, c.state, after, last)
	if err != nil {
		return err
	}
	for _, commit := range commits {
		for _, change := range commit.Changes {
			if change.Entry != nil {
				// Extents that are in blocks came from another version, and are among the roots as an external
				// subtree.
				change.Entry.Extents().Walk(roots.AddExtent, func(extent.Tree) {})
			}
			for _, edit := range change.Edits {
				for _, x := range edit.Extents {
					roots.AddExtent(x)
				}
			}
		}
	}
	return nil
}

// entries visits the entries that are roots. Later versions and later trash need
// no visit: they were made from these, and from objects added since.
func (k *kept) entries(b catalog.Catalog, items trash.Reader, visit func(*namespace.Entry)) error {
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
// It reports whether any of those has bytes of a file.
func (k *kept) spentRows(b catalog.Catalog) (edits []edit, hadBytes bool, err error) {
	for checkpoint, err := range catalog.Checkpoints.Scan(b, catalog.Descending(k.horizon.Number)) {
		if err != nil {
			return nil, false, err
		}
		if !k.needsCheckpoint(^catalog.Number(checkpoint.Key)) {
			edits = append(edits, changing(catalog.Checkpoints.Delete(checkpoint.Key)))
		}
	}
	for tree, err := range catalog.NamedTrees.Scan(b, "") {
		if err != nil {
			return nil, false, err
		}
		if !k.needsNamedTree(catalog.Number(tree.Key)) {
			edits = append(edits, changing(catalog.NamedTrees.Delete(tree.Key)))
		}
	}
	last := ^uint64(0) // of the epoch; they come newest first
	for epoch, err := range catalog.Epochs.Scan(b, "") {
		if err != nil {
			return nil, false, err
		}
		first := ^catalog.Number(epoch.Key)
		if !k.replaysAny(first, last) {
			edits = append(edits, changing(catalog.Epochs.Delete(epoch.Key)))
		}
		last = first - 1
	}
	for external, err := range catalog.Externals.Scan(b, "") {
		if err != nil || catalog.Number(external.Key) > k.horizon.Number {
			return edits, hadBytes, err
		}
		if !k.replays(catalog.Number(external.Key)) {
			edits = append(edits, changing(catalog.Externals.Delete(external.Key)))
			hadBytes = hadBytes || holdsBytes(external.Entry)
		}
	}
	return edits, hadBytes, nil
}
