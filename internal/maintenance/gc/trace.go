package gc

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/counts"
)

// crossCheck traces the whole tree, if Options.Miscounted is set, and compares each count with what it has found.
// It shares no queue and no count with the table. A tree with a node that cannot be read is not compared.
func (c *collection) crossCheck(ctx context.Context, roots counts.References) error {
	if c.cfg.Miscounted == nil || c.forgotten != math.MaxUint64 {
		return nil
	}
	seen := map[block.Ref]bool{}
	var waiting []block.Ref
	reach := func(references counts.References) {
		for _, ref := range references {
			if ref.Pack.Kind == block.Nodes && !seen[ref] {
				seen[ref] = true
				waiting = append(waiting, ref)
			}
		}
	}
	reach(roots)
	var traced []counts.Node
	for reader := c.newNodeReader(); len(waiting) > 0; {
		slices.SortStableFunc(waiting, func(a, b block.Ref) int {
			return cmp.Or(cmp.Compare(b.Pack.Number, a.Pack.Number), cmp.Compare(b.Pack.Part, a.Pack.Part))
		})
		nodes, err := reader.read(ctx, waiting)
		if block.Unreadable(err) {
			return nil
		}
		if err != nil {
			return err
		}
		waiting = waiting[len(nodes):]
		for _, n := range nodes {
			reach(n.References)
		}
		traced = append(traced, nodes...)
	}
	c.CrossChecks.Add(1)
	return c.table.Compare(roots, traced)
}
