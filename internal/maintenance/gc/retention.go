package gc

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commit"
)

// Any server may come to collect, and what it lets go of is gone. So the catalog says how long history and
// trash are kept, and every commit that ends some of either expects those rows to be as it read them.

// history returns how long every version is kept, as of the snapshot.
func (c *collection) history() time.Duration {
	return cmp.Or(time.Duration(c.stated.HistoryMs)*time.Millisecond, max(c.cfg.History, time.Duration(c.cfg.Usual.HistoryMs)*time.Millisecond))
}

// trashLifetime returns how long the trash keeps an item, as of the snapshot.
func (c *collection) trashLifetime() time.Duration {
	return cmp.Or(time.Duration(c.stated.TrashMs)*time.Millisecond, max(c.cfg.Trash, time.Duration(c.cfg.Usual.TrashMs)*time.Millisecond))
}

// Retain sets the times that want states, and returns the tree's retention.
// It shortens a time only with consent. A tree that states none is taken to have the usual one.
func (g *Collector) Retain(ctx context.Context, want, usual catalog.Retention, shorten bool) (catalog.Retention, error) {
	return g.changeRetention(ctx, func(old catalog.Retention) (catalog.Retention, error) {
		cutsHistory := want.HistoryMs != 0 && want.HistoryMs < cmp.Or(old.HistoryMs, usual.HistoryMs)
		cutsTrash := want.TrashMs != 0 && want.TrashMs < cmp.Or(old.TrashMs, usual.TrashMs)
		if (cutsHistory || cutsTrash) && !shorten {
			return old, api.Errorf(api.Code_CONFLICT, "", "to shorten the history or the trash takes --shorten, and a client as new as the servers")
		}
		return catalog.Retention{HistoryMs: cmp.Or(want.HistoryMs, old.HistoryMs), TrashMs: cmp.Or(want.TrashMs, old.TrashMs)}, nil
	})
}

// RetainAtLeast is Retain, but shortens nothing. A tree from an older binary states no times, and is taken to have the usual ones.
func (g *Collector) RetainAtLeast(ctx context.Context, want, usual catalog.Retention) (catalog.Retention, error) {
	return g.changeRetention(ctx, func(old catalog.Retention) (catalog.Retention, error) {
		return catalog.Retention{
			HistoryMs: lengthened(old.HistoryMs, want.HistoryMs, usual.HistoryMs),
			TrashMs:   lengthened(old.TrashMs, want.TrashMs, usual.TrashMs),
		}, nil
	})
}

// lengthened states no time that nobody has asked for, since that would overrule another server's longer flag.
func lengthened(old, want, usual int64) int64 {
	if want == 0 {
		return old
	}
	return max(want, cmp.Or(old, usual))
}

func (g *Collector) changeRetention(ctx context.Context, change func(catalog.Retention) (catalog.Retention, error)) (catalog.Retention, error) {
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
		next, err := change(c.stated)
		if err != nil || next == c.stated {
			return next, err
		}
		_, err = g.cfg.Commit(ctx, &commit.Amendment{Expect: commit.RowsOf(c.stated.Rows()...), Change: commit.RowsOf(next.Rows()...)})
		if !errors.Is(err, api.Code_CONFLICT) {
			return next, err
		}
	}
}
