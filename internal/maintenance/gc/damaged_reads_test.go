package gc

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// everyOther damages the first, third and so on of each object's first whole reads, each time alike.
type everyOther struct {
	objstore.Store
	mu    sync.Mutex
	reads map[string]int
}

func (s *everyOther) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	data, err := s.Store.Get(ctx, key, r)
	if err != nil || r != (objstore.Range{}) {
		return data, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reads[key]++
	if n := s.reads[key]; n%2 == 1 && n < 4*retry.MaxDamaged {
		data = slices.Clone(data)
		for i := 0; i < len(data); i += 64 {
			data[i] ^= 1
		}
	}
	return data, nil
}

func TestCompactionOutlastsDamageThatRepeats(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill(20, "/live", "/dead")
		w.age()
		w.destroy("/dead")
		w.age()
		w.gc.cfg.Log.BlockStore.Bulk = &everyOther{Store: w.store, reads: map[string]int{}}
		if w.collect(Request{}).GetCompactedPacks() == 0 {
			t.Error("no pack was compacted")
		}
		w.readsBack(w.snapshot())
	})
}
