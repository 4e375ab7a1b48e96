package leases

import (
	"context"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
)

const (
	// A holder whose places come to its share of maxWeight, or to maxHolderWeight, gives them all up and starts afresh.
	maxWeight       = 512 << 20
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

// place is a grant as its holder's record has it.
type place struct {
	key     string
	serial  uint64 // This is that of the last notice that granted it.
	subtree bool
}

func (g grant) less(other grant) bool {
	if g.key != other.key {
		return g.key < other.key
	}
	return other.holder != nil && (g.holder == nil || g.holder.lease < other.holder.lease)
}

// keyOf ends a path with a slash, so that it is a prefix of just the keys at or beneath it.
func keyOf(path string) string { return strings.TrimSuffix(path, "/") + "/" }

// BeginBatch comes before the batch's writes are checked. A place that is granted meanwhile is announced only after
// EndBatch, with its version. So the batch never waits for a grant.
func (t *Table) BeginBatch() { t.applying.Lock() }

// EndBatch takes the version that holds every write that has been applied.
func (t *Table) EndBatch(version uint64) {
	if version != t.applied {
		t.past.note(version, t.cfg.Quiet)
	}
	t.applied = version
	t.applying.Unlock()
}

// afterBatch returns a version that holds every write which has been checked so far.
func (t *Table) afterBatch() uint64 {
	t.applying.Lock()
	defer t.applying.Unlock()
	return t.applied
}

// AfterBatch is afterBatch, for others who make promises about the tree.
func (t *Table) AfterBatch() uint64 { return t.afterBatch() }

// Held is told of each path at which a write of the batch would break places. It reports whether some mount may hold one
// at or beneath that path. A place vouches only for a directory.
func (t *Table) Held(path string, mayBeDirectory func() bool) bool {
	if !mayBeDirectory() {
		return false
	}
	key := keyOf(path)
	t.displaced.slot(key).Store(t.applied + 1)
	t.mu.RLock()
	defer t.mu.RUnlock()
	held := false
	t.grants.AscendGreaterOrEqual(grant{key: key}, func(g grant) bool {
		held = strings.HasPrefix(g.key, key)
		return false
	})
	return held || len(t.unknown) > 0
}

// grant gives a place with the notice that is being made, unless there is a reason not to.
func (t *Table) grant(h *holder, path string) bool {
	key := keyOf(path)
	if len(path) > maxPlace || t.recalling(key) {
		return false
	}
	p, held := h.places.Get(place{key: key})
	if !held {
		if h.weight > min(maxHolderWeight, maxWeight/len(t.holders)) {
			t.recallFrom(h, "/")
			return false
		}
		h.weight += placeWeight + len(key)
		t.grants.ReplaceOrInsert(grant{key, h})
	}
	h.places.ReplaceOrInsert(place{key, h.serial, p.subtree})
	return true
}

// recalling reports whether a write is waiting at or above a key.
func (t *Table) recalling(key string) bool {
	for above := range keysAbove(key) {
		if t.recalls[above] != nil {
			return true
		}
	}
	return false
}

// revoke takes back the places at or beneath a path that were last granted in the notices up to a serial.
func (t *Table) revoke(h *holder, path string, serial uint64) {
	prefix := keyOf(path)
	var beneath []place
	h.places.AscendGreaterOrEqual(place{key: prefix}, func(p place) bool {
		if !strings.HasPrefix(p.key, prefix) {
			return false
		}
		beneath = append(beneath, p)
		return true
	})
	for _, p := range beneath {
		t.revokeOne(h, p, serial)
	}
}

func (t *Table) revokeOne(h *holder, p place, serial uint64) {
	if p.serial > serial {
		return
	}
	h.places.Delete(p)
	h.weight -= placeWeight + len(p.key)
	t.grants.Delete(grant{p.key, h})
	if p.subtree {
		t.revokeSubtree(h, p.key)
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

// takeUnused takes back single places that a holder has given up, having heard the notices up to a serial.
func (t *Table) takeUnused(h *holder, paths []string, heard uint64) {
	for _, path := range paths {
		if p, held := h.places.Get(place{key: keyOf(path)}); held {
			t.revokeOne(h, p, heard)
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
	t.know(o)
	close(o.done)
}

// Recall is the wait of some writes for the places at and beneath one path.
type Recall struct {
	table  *Table
	key    string
	orders []*order
	writes int
	above  bool // It is of the subtrees at and above the key instead, and for one write.
}

// Conflict is a path at which a write would break places.
type Conflict struct {
	Path  string
	Above bool // They are the subtrees at and above it. Otherwise they are all the places at and beneath it.
}

// Recall recalls the places of a conflict from all their holders at once, and grants none there until Close.
func (t *Table) Recall(c Conflict) *Recall {
	t.mu.Lock()
	defer t.mu.Unlock()
	if c.Above {
		return t.recallSubtrees(keyOf(c.Path))
	}
	path := c.Path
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
	if r.above {
		r.table.endRecallOfSubtrees(r.key)
		return
	}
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
