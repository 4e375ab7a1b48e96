package leases

import (
	"context"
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
		added, quiet, removed := t.takeUnlisted()
		// A committer that is short of room still takes removals, so they go in a write of their own.
		var listed sync.WaitGroup
		listed.Go(func() { t.addRows(ctx, added, quiet) })
		t.removeRows(ctx, removed)
		listed.Wait()
	}
}

// takeUnlisted returns the holders whose rows are to be set, each with its quiet, and those whose rows are to go.
func (t *Table) takeUnlisted() (added []*holder, quiet map[*holder]uint64, removed []*holder) {
	t.mu.Lock()
	defer t.mu.Unlock()
	quiet = map[*holder]uint64{}
	for _, h := range t.unlisted.take() {
		_, taken := quiet[h]
		switch {
		case taken:
		case h.state != lapsed:
			added = append(added, h)
			quiet[h] = h.wantedQuiet
		case t.holders[h.lease] != nil:
			removed = append(removed, h)
		}
	}
	return added, quiet, removed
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
// It also raises the quiet of live ones.
func (t *Table) addRows(ctx context.Context, holders []*holder, quiet map[*holder]uint64) {
	err := t.commit(ctx, holders, func(h *holder) catalog.Change {
		row := &catalog.ReadLease{Client: []byte(h.client), Quiet: quiet[h]}
		return catalog.ReadLeases.Set(catalog.Ascending(h.lease), row)
	})
	if ctx.Err() != nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, h := range holders {
		switch {
		case err != nil && h.listed:
			h.wantedQuiet = h.quiet
		case err != nil:
			t.lapse(h)
			t.remove(h)
		case h.state == listing:
			h.listed = true
			h.state = live
			t.release(h)
		default:
			h.quiet = quiet[h]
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
