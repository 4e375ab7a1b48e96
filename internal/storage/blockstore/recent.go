package blockstore

import (
	"context"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/core/block"
)

// maxBacklog is how many packs a follower may be behind before it skips to the
// newest. It can ask for those that it turns out to need.
const maxBacklog = 256

// freshFor is how long a store may hide a new object, as a rule, and a little more.
const freshFor = 12 * time.Second

// Fresh is a pack on its way to the followers.
type Fresh struct {
	ID         block.PackID
	Pack       []byte
	BaseBlocks [][]byte // of a commit
}

type kept struct {
	pack       []byte
	baseBlocks [][]byte
	since      time.Time
}

// minRecent is how many packs are kept even if there is no room. Otherwise a checkpoint
// could push out a commit before its followers had used it, and all would wait for the store.
const minRecent = 8

// recent is the packs written lately, first in, first out.
type recent struct {
	mu      sync.RWMutex
	packs   map[block.PackID]kept
	order   []block.PackID
	dropped int // packs that have left the front of order
	room    int64
	credit  int64         // how far room may be overdrawn for fresh packs
	arrival chan struct{} // closed, and replaced, when a pack arrives
}

func newRecent(bytes, freshBytes int64) *recent {
	return &recent{packs: map[block.PackID]kept{}, room: bytes, credit: max(0, freshBytes-bytes), arrival: make(chan struct{})}
}

// Keep holds a fresh pack in memory for a while, and passes it on to followers.
// It proves nothing: the pack may never be stored, or never committed.
func (r *recent) Keep(id block.PackID, pack []byte) { r.Send(Fresh{ID: id, Pack: pack}) }

// Send is Keep, for a pack that may have base blocks.
func (r *recent) Send(f Fresh) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, have := r.packs[f.ID]; have {
		return
	}
	r.packs[f.ID], r.order = kept{f.Pack, f.BaseBlocks, time.Now()}, append(r.order, f.ID)
	r.room -= int64(cap(f.Pack))
	if i := len(r.order) - 1 - keptBaseBlocks; i >= 0 {
		k := r.packs[r.order[i]]
		r.packs[r.order[i]] = kept{pack: k.pack, since: k.since}
	}
	for r.room < 0 && len(r.order) > minRecent {
		oldest := r.packs[r.order[0]]
		if r.room >= -r.credit && time.Since(oldest.since) < freshFor {
			break
		}
		r.room += int64(cap(oldest.pack))
		delete(r.packs, r.order[0])
		r.order, r.dropped = r.order[1:], r.dropped+1
	}
	close(r.arrival)
	r.arrival = make(chan struct{})
}

func (r *recent) pack(id block.PackID) []byte {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.packs[id].pack
}

// staying reports whether a pack is here, and so new that it should be for a while yet.
func (r *recent) staying(id block.PackID) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	k, ok := r.packs[id]
	return ok && time.Since(k.since) < freshFor/2
}

// Await returns once a pack has been kept, or ctx ends.
func (r *recent) Await(ctx context.Context, id block.PackID) {
	for ctx.Err() == nil {
		r.mu.RLock()
		_, have := r.packs[id]
		arrival := r.arrival
		r.mu.RUnlock()
		if have {
			return
		}
		select {
		case <-arrival:
		case <-ctx.Done():
		}
	}
}

// Lately returns the packs, other than commits, that are so new that the store may hide them.
func (r *recent) Lately() []Fresh {
	packs, _ := r.newerThan(freshFor)
	return packs
}

// newerThan returns the packs of less than some age, other than commits, and the place in the order of the next to come.
func (r *recent) newerThan(age time.Duration) (packs []Fresh, next int) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, id := range r.order {
		if k := r.packs[id]; id.Kind != block.Commit && time.Since(k.since) < age {
			packs = append(packs, Fresh{ID: id, Pack: k.pack})
		}
	}
	return packs, r.dropped + len(r.order)
}

// Feed calls send with each pack that is kept from now on, until send fails or ctx ends.
func (r *recent) Feed(ctx context.Context, send func(Fresh) error) error {
	return r.FeedFrom(ctx, 0, send)
}

// FeedFrom is Feed, but begins with the packs, other than commits, that were kept up to some time ago.
func (r *recent) FeedFrom(ctx context.Context, ago time.Duration, send func(Fresh) error) error {
	missed, next := r.newerThan(ago)
	for _, f := range missed {
		if err := send(f); err != nil {
			return err
		}
	}
	for {
		r.mu.RLock()
		end, arrival := r.dropped+len(r.order), r.arrival
		if end-next > maxBacklog {
			next = end
		}
		var id block.PackID
		if next = max(next, r.dropped); next < end {
			id = r.order[next-r.dropped]
		}
		k := r.packs[id]
		r.mu.RUnlock()

		if next < end {
			if err := send(Fresh{id, k.pack, k.baseBlocks}); err != nil {
				return err
			}
			next++
			continue
		}
		select {
		case <-arrival:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
