package gc

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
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

// badGateway damages the reads of the packs of one kind, each time alike, while it is on.
type badGateway struct {
	objstore.Store
	layout block.Layout
	kind   block.Kind
	on     atomic.Bool
}

func (s *badGateway) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	data, err := s.Store.Get(ctx, key, r)
	if id, _ := s.layout.ParsePack(key); id.Kind != s.kind || !s.on.Load() {
		return data, err
	}
	data = slices.Clone(data)
	for i := 0; i < len(data); i += 16 {
		data[i] ^= 1
	}
	return data, err
}

func TestCompactionCopiesNoDamageHoweverOftenItRepeats(t *testing.T) {
	for _, kind := range []block.Kind{block.Bodies, block.Nodes} {
		t.Run(string(kind), func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.fill(40, "/0", "/1", "/2", "/3", "/4", "/5", "/6", "/7")
				gateway := &badGateway{Store: w.store, layout: w.log.BlockStore.Layout, kind: kind}
				w.gc.cfg.Log.BlockStore.Bulk = gateway
				// The second time, the sources are copies themselves.
				for _, doomed := range [][]string{{"/0", "/2", "/4", "/6"}, {"/1", "/5"}} {
					w.age()
					for _, dir := range doomed {
						w.destroy(dir)
					}
					w.age()
					want := w.snapshot()
					w.gc.cfg.AtPoint = func(_ context.Context, p Point) { gateway.on.Store(p == BeforeCopy) }
					w.collect(Request{})
					w.readsBack(want)

					w.gc.cfg.AtPoint = func(context.Context, Point) {}
					if w.collect(Request{}).GetCompactedPacks() == 0 {
						w.t.Error("no pack was compacted once the reads were sound")
					}
					w.readsBack(w.snapshot())
				}
			})
		})
	}
}

func TestALostPackDoesNotStopTheCompactionOfOthers(t *testing.T) {
	inWorld(t, func(w *world) {
		for _, dir := range []string{"/lost", "/sound"} {
			w.fill(20, dir+"/live", "/dead"+dir)
			w.age()
		}
		bodyOf := func(path string) *block.Ref {
			found, err := namespace.NewReader(w.log.BlockStore.Source(w.ctx)).Lookup(w.latest().Checkpoint.Root, path)
			w.must(err)
			return found.Body
		}
		layout := w.log.BlockStore.Layout
		lost, sound := layout.Pack(bodyOf("/lost/live/0").Pack), layout.Pack(bodyOf("/sound/live/0").Pack)
		original, err := w.store.Get(w.ctx, lost, objstore.Range{})
		w.must(err)
		w.must(w.store.Delete(w.ctx, lost))
		w.destroy("/dead")
		w.age()
		w.collect(Request{})
		if w.stored(sound) {
			t.Error("the sound pack was not compacted")
		}
		w.must(w.store.Put(w.ctx, lost, original))
		w.readsBack(w.snapshot())
	})
}

// It does not run in parallel, since it shrinks limits that all tests share.
func TestCompactionChecksTheBlocksOfEveryRound(t *testing.T) {
	set(t, &maxMergeSources, 1)
	set(t, &mergesPerRound, 1)
	bubble(t, options{1, checkpointEvery}, func(w *world) {
		dirs := []string{"/0", "/1", "/2", "/3"}
		for _, dir := range dirs {
			w.fill(20, "/live"+dir, "/dead"+dir)
			w.age()
		}
		w.destroy("/dead")
		w.age()
		gateway := &badGateway{Store: w.store, layout: w.log.BlockStore.Layout, kind: block.Bodies}
		w.gc.cfg.Log.BlockStore.Bulk = gateway
		want := w.snapshot()
		gateway.on.Store(true)
		w.collect(Request{})
		w.readsBack(want)

		gateway.on.Store(false)
		if compacted := w.collect(Request{}).GetCompactedPacks(); compacted < uint64(len(dirs)) {
			t.Errorf("only %d packs were compacted", compacted)
		}
		w.readsBack(w.snapshot())
	})
}

// A server keeps the packs that its peers send it without checking them, and on a quiet tree they stay for good.
func TestADamagedPackInMemoryFailsNoTrace(t *testing.T) {
	inWorld(t, func(w *world) {
		w.litter()
		w.age()
		id := w.latest().Checkpoint.Root.Children.Ref().Pack
		pack, err := w.store.Get(w.ctx, w.log.BlockStore.Layout.Pack(id), objstore.Range{})
		w.must(err)
		w.gc.cfg.Log.BlockStore.Keep(id, make([]byte, len(pack)))
		if w.collect(Request{}).GetDeadPacks() == 0 {
			t.Error("nothing was collected")
		}
		w.readsBack(w.snapshot())
	})
}
