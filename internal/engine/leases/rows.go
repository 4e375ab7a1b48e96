package leases

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

// rowsPause is the time between attempts to remove rows, while the committer refuses that.
const rowsPause = 250 * time.Millisecond

// Check refuses a request that carries a lease which has ended.
func Check(rows catalog.Catalog, carried *api.ReadLease) error {
	if carried.GetLease() == 0 {
		return nil
	}
	listed, err := catalog.ReadLeases.Has(rows, catalog.Ascending(carried.GetLease()))
	if err != nil || listed {
		return err
	}
	return api.Errorf(api.Code_LAPSED, "", "the mount was silent for too long")
}

// keepRows lists new leases in the catalog and removes those that have lapsed, many in one commit.
func (t *Table) keepRows(ctx context.Context) {
	for {
		select {
		case <-t.unlisted.ready:
		case <-ctx.Done():
			return
		}
		added, removed := t.takeUnlisted()
		// A committer that is short of room still takes removals, so they go in a write of their own.
		var listed sync.WaitGroup
		listed.Go(func() { t.addRows(ctx, added) })
		t.removeRows(ctx, removed)
		listed.Wait()
	}
}

// takeUnlisted returns the rows that are to be set, and the holders whose rows are to go.
func (t *Table) takeUnlisted() (added map[*holder]*catalog.ReadLease, removed []*holder) {
	t.mu.Lock()
	defer t.mu.Unlock()
	added = map[*holder]*catalog.ReadLease{}
	for _, h := range t.unlisted.take() {
		switch {
		case h.state != lapsed:
			added[h] = h.row()
		case t.holders[h.lease] != nil:
			removed = append(removed, h)
		}
	}
	return added, removed
}

// row returns what the catalog is to have.
func (h *holder) row() *catalog.ReadLease {
	if h.unheard {
		passed := min(Term-time.Until(h.until), Term)
		return &catalog.ReadLease{AbsentClient: []byte(h.client), AbsentMs: uint32(passed.Milliseconds()), Quiet: h.quiet}
	}
	return &catalog.ReadLease{Client: []byte(h.client), Quiet: h.wantedQuiet}
}

func (t *Table) commit(ctx context.Context, holders []*holder, change func(*holder) catalog.Change) error {
	if len(holders) == 0 {
		return nil
	}
	rows := make([]catalog.Change, len(holders))
	for i, h := range holders {
		rows[i] = change(h)
	}
	return t.cfg.Commit(ctx, rows)
}

// addRows gives new holders their leases or, if the committer refuses, tells them that there are none.
// It also rewrites the rows of others.
func (t *Table) addRows(ctx context.Context, rows map[*holder]*catalog.ReadLease) {
	holders := slices.SortedFunc(maps.Keys(rows), func(a, b *holder) int { return cmp.Compare(a.lease, b.lease) })
	err := t.commit(ctx, holders, func(h *holder) catalog.Change {
		return catalog.ReadLeases.Set(catalog.Ascending(h.lease), rows[h])
	})
	if ctx.Err() != nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, h := range holders {
		switch {
		case err == nil:
			h.quiet = rows[h].GetQuiet()
			h.listedAbsent = len(rows[h].GetClient()) == 0
		case h.listed:
			h.wantedQuiet = h.quiet
		default:
			t.lapse(h)
			t.remove(h)
		}
		t.endNote(h)
		if h.state == listing {
			h.listed = true
			h.heededFrom = t.cfg.Published()
			h.state = live
			t.release(h)
		}
	}
}

// removeRows ends lapsed leases or, if the committer refuses, leaves them for another attempt.
func (t *Table) removeRows(ctx context.Context, holders []*holder) {
	err := t.commit(ctx, holders, func(h *holder) catalog.Change {
		return catalog.ReadLeases.Delete(catalog.Ascending(h.lease))
	})
	if err != nil {
		retry.Sleep(ctx, rowsPause)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, h := range holders {
		if err == nil {
			t.remove(h)
		} else {
			t.unlisted.add(h)
		}
	}
}
