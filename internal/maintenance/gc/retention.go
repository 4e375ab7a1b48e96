package gc

import (
	"cmp"
	"context"
	"errors"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commit"
)

// Any server may come to collect, and what it lets go of is gone. So the catalog says how long history and
// trash are kept, and every commit that ends some of either expects those rows to be as it read them.

// keep returns the retention at the snapshot.
func (c *collection) keep() catalog.Retention {
	return catalog.Retention{History: cmp.Or(c.stated.History, c.cfg.History), Trash: cmp.Or(c.stated.Trash, c.cfg.Trash)}
}

// Retain sets the times that want states, and returns the tree's retention.
func (g *Collector) Retain(ctx context.Context, want catalog.Retention) (catalog.Retention, error) {
	return g.changeRetention(ctx, func(old catalog.Retention) catalog.Retention {
		return catalog.Retention{History: cmp.Or(want.History, old.History), Trash: cmp.Or(want.Trash, old.Trash)}
	})
}

// RetainAtLeast is Retain, but shortens nothing.
func (g *Collector) RetainAtLeast(ctx context.Context, want catalog.Retention) (catalog.Retention, error) {
	return g.changeRetention(ctx, func(old catalog.Retention) catalog.Retention {
		return catalog.Retention{History: max(want.History, old.History), Trash: max(want.Trash, old.Trash)}
	})
}

func (g *Collector) changeRetention(ctx context.Context, change func(catalog.Retention) catalog.Retention) (catalog.Retention, error) {
	for {
		c := &collection{Collector: g}
		if err := c.look(ctx); err != nil {
			return catalog.Retention{}, err
		}
		if c.state.Number == 1 { // The tree's first commit states the retention that it starts with.
			if _, err := g.cfg.Commit(ctx, new(commit.Amendment)); err != nil {
				return catalog.Retention{}, err
			}
			continue
		}
		next := change(c.stated)
		if next == c.stated {
			return next, nil
		}
		_, err := g.cfg.Commit(ctx, &commit.Amendment{Expect: commit.RowsOf(c.stated.Rows()...), Change: commit.RowsOf(next.Rows()...)})
		if !errors.Is(err, api.Code_CONFLICT) {
			return next, err
		}
	}
}
