package leases

import (
	"context"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
)

const (
	// A holder whose places come to its share of maxWeight, or to maxHolderWeight, gives them all up and starts afresh.
	maxWeight       = 256 << 20
	maxHolderWeight = 2 << 20
	placeWeight     = 128 // This is about what a place takes beside its path.
	// maxPlace is the length of the longest path that is granted.
	maxPlace = 1024
	// maxOrders bounds a notice. Further recalls from that holder are of "/".
	maxOrders = 256
)

// grant is one place of one holder.
type grant struct {
	key    string
	holder *holder
}

func (g grant) less(other grant) bool {
	if g.key != other.key {
		return g.key < other.key
	}
	return other.holder != nil && (g.holder == nil || g.holder.lease < other.holder.lease)
}

// keyOf ends a path with a slash, so that it is a prefix of just the keys at or beneath it.
func keyOf(path string) string { return strings.TrimSuffix(path, "/") + "/" }

// BeginBatch keeps places from being granted until EndBatch. Between the two, what Held has denied stays false.
func (t *Table) BeginBatch() { t.applying.Lock() }

// EndBatch takes the version that holds every write that has been applied.
func (t *Table) EndBatch(version uint64) {
	t.applied = version
	t.applying.Unlock()
}

// Held reports whether some mount may hold a place at or beneath a path. It asks mayBeDirectory only while
// there are holders whose places this epoch does not know.
func (t *Table) Held(path string, mayBeDirectory func() bool) bool {
	t.mu.RLock()
	held, unknown := false, len(t.unknown) > 0
	key := keyOf(path)
	t.grants.AscendGreaterOrEqual(grant{key: key}, func(g grant) bool {
		held = strings.HasPrefix(g.key, key)
		return false
	})
	t.mu.RUnlock()
	return held || unknown && mayBeDirectory()
}

// grant gives a place with the notice that is being made, unless there is a reason not to.
func (t *Table) grant(h *holder, path string) bool {
	key := keyOf(path)
	if len(path) > maxPlace || t.recalling(key) {
		return false
	}
	if _, held := h.places[key]; !held {
		if h.weight > min(maxHolderWeight, maxWeight/len(t.holders)) {
			t.recallFrom(h, "/")
			return false
		}
		h.weight += placeWeight + len(key)
		t.grants.ReplaceOrInsert(grant{key, h})
	}
	h.places[key] = h.serial
	return true
}

// recalling reports whether a write is waiting at or above a key.
func (t *Table) recalling(key string) bool {
	for i := range len(key) {
		if key[i] == '/' && t.recalls[key[:i+1]] != nil {
			return true
		}
	}
	return false
}

// revoke takes back the places at or beneath a path that were last granted in the notices up to a serial.
func (t *Table) revoke(h *holder, path string, serial uint64) {
	prefix := keyOf(path)
	for key, granted := range h.places {
		if granted <= serial && strings.HasPrefix(key, prefix) {
			delete(h.places, key)
			h.weight -= placeWeight + len(key)
			t.grants.Delete(grant{key, h})
		}
	}
}

// Return takes back the places that a client has given up before a write of its own.
func (t *Table) Return(carried *api.ReadLease) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if h := t.holders[carried.GetLease()]; h != nil && h.sent(carried.GetSeen()) {
		for _, path := range carried.GetReturned() {
			t.revoke(h, path, carried.GetSeen())
		}
	}
}

// recallFrom returns an order that takes from a holder all that it now has at or beneath a path.
func (t *Table) recallFrom(h *holder, path string) *order {
	if len(h.orders) >= maxOrders {
		path = "/"
	}
	if i := slices.IndexFunc(h.orders, func(o *order) bool { return o.serial == 0 && o.recall == path }); i >= 0 {
		return h.orders[i]
	}
	return t.give(h, &order{recall: path})
}

// acknowledge is for an order that its holder has seen. The grants in a recall's own notice came after it.
func (t *Table) acknowledge(h *holder, o *order) {
	if o.question != nil {
		return // Its answer comes later.
	}
	if o.serial != 0 {
		t.revoke(h, o.recall, o.serial-1)
	}
	delete(t.unknown, o)
	close(o.done)
}

// Recall is the wait of some writes for the places at and beneath one path.
type Recall struct {
	table  *Table
	key    string
	orders []*order
	writes int
}

// Recall recalls the places at and beneath a path from all their holders at once, and grants none there until Close.
func (t *Table) Recall(path string) *Recall {
	t.mu.Lock()
	defer t.mu.Unlock()
	key := keyOf(path)
	if r := t.recalls[key]; r != nil {
		r.writes++
		return r
	}
	r := &Recall{table: t, key: key, writes: 1}
	t.recalls[key] = r
	for o := range t.unknown {
		r.orders = append(r.orders, o)
	}
	told := map[*holder]bool{}
	t.grants.AscendGreaterOrEqual(grant{key: key}, func(g grant) bool {
		beneath := strings.HasPrefix(g.key, key)
		if beneath && !told[g.holder] {
			told[g.holder] = true
			r.orders = append(r.orders, t.recallFrom(g.holder, path))
		}
		return beneath
	})
	return r
}

// Wait returns once nobody holds the places, or ctx has ended.
func (r *Recall) Wait(ctx context.Context) { await(ctx, r.orders) }

// Close is called once for each call of Table.Recall, when that write has an outcome.
func (r *Recall) Close() {
	r.table.mu.Lock()
	defer r.table.mu.Unlock()
	r.writes--
	if r.writes == 0 {
		delete(r.table.recalls, r.key)
	}
}

func await(ctx context.Context, orders []*order) {
	for _, o := range orders {
		select {
		case <-o.done:
		case <-ctx.Done():
			return
		}
	}
}
