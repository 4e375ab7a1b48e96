package leases

import (
	"context"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

// rowsPause is the time between attempts to change rows, while the committer refuses that.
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
		added, removed, rows := t.takeRows()
		if len(rows) == 0 {
			continue
		}
		if t.cfg.Commit(ctx, rows) == nil {
			t.rowsChanged(added, removed)
			continue
		}
		if ctx.Err() != nil {
			return
		}
		t.rowsRefused(added, removed)
		retry.Sleep(ctx, rowsPause)
	}
}

func (t *Table) takeRows() (added, removed []*holder, rows []catalog.Change) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, h := range t.unlisted.take() {
		key := catalog.Ascending(h.lease)
		switch {
		case h.state == listing:
			added = append(added, h)
			rows = append(rows, catalog.ReadLeases.Set(key, &catalog.ReadLease{Client: []byte(h.client)}))
		case t.holders[h.lease] != nil:
			removed = append(removed, h)
			rows = append(rows, catalog.ReadLeases.Delete(key))
		}
	}
	return added, removed, rows
}

func (t *Table) rowsChanged(added, removed []*holder) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, h := range added {
		h.state = max(h.state, live)
		t.release(h)
	}
	for _, h := range removed {
		t.remove(h)
	}
}

// rowsRefused tells new holders that they get no lease. The rows of old ones are tried again.
func (t *Table) rowsRefused(added, removed []*holder) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, h := range added {
		t.lapse(h)
		t.remove(h)
	}
	for _, h := range removed {
		t.unlisted.add(h)
	}
}
