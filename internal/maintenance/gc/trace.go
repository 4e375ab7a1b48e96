package gc

import (
	"cmp"
	"context"
	"fmt"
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
		nodes, err := reader.Read(ctx, waiting)
		if block.Unreadable(err) {
			return nil
		}
		if err != nil {
			return err
		}
		waiting = waiting[len(nodes):]
		for _, n := range nodes {
			if err := checkOlder(n); err != nil {
				return err
			}
			reach(n.References)
		}
		traced = append(traced, nodes...)
	}
	c.CrossChecks.Add(1)
	return c.table.Compare(roots, traced)
}

// checkOlder checks what a collection of a full bucket relies on: that a node refers to no object with a higher number.
func checkOlder(n counts.Node) error {
	for _, ref := range n.References {
		if ref.Pack.Number > n.Pack.Number {
			return fmt.Errorf("%w: a node of pack %s refers to the later %s", counts.ErrMiscount, n.Pack, ref.Pack)
		}
	}
	return nil
}
