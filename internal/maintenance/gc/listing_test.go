package gc

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// pagedKeys is a store that only lists, and takes a second for each page.
type pagedKeys struct {
	objstore.Store
	keys      []string
	pagesLeft atomic.Int64 // When this runs out, a page fails.
}

var errPage = errors.New("a page failed")

func (s *pagedKeys) List(_ context.Context, _, after string) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		start, _ := slices.BinarySearch(s.keys, after+"\x00")
		for page := range slices.Chunk(s.keys[start:], 1000) {
			time.Sleep(time.Second)
			if s.pagesLeft.Add(-1) == 0 {
				yield(objstore.Object{}, errPage)
				return
			}
			for _, key := range page {
				if !yield(objstore.Object{Key: key}, nil) {
					return
				}
			}
		}
	}
}

func TestChunksAreListedSideBySideAndInOrder(t *testing.T) {
	const layout, first, end = block.Layout("tree"), 10, 1 << 30
	store := new(pagedKeys)
	add := func(from, to uint64, each int) (keys []string) {
		for number := from; number < to; number++ {
			for nonce := range uint64(each) {
				keys = append(keys, layout.Chunk(block.WriteLease{Number: number, Nonce: nonce}, block.Hash{}))
			}
		}
		store.keys = append(store.keys, keys...)
		return keys
	}
	add(0, first, 10)
	// An even stretch, one lease number that overflows a stripe, a long gap, and the last number of the range.
	want := slices.Concat(add(first, 1000, 100), add(1000, 1001, maxStripeKeys+1500), add(end-1, end, 10))
	add(end, end+1, 10)

	list := func() (keys []string, _ error) {
		for o, err := range (chunkLister{store, layout}).list(context.Background(), first, end) {
			if err != nil {
				return keys, err
			}
			keys = append(keys, o.Key)
		}
		return keys, nil
	}
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		got, err := list()
		if err != nil || !slices.Equal(got, want) {
			t.Fatalf("listed %d keys (%v), want %d in order", len(got), err, len(want))
		}
		if took, serial := time.Since(began), time.Duration(len(want)/1000)*time.Second; took > serial/2 {
			t.Errorf("it took %v of simulated time, and one listing takes %v", took, serial)
		}
		// A failure must not leave a hole that a sweep would take as judged.
		for _, page := range []int64{2, 20} {
			store.pagesLeft.Store(page)
			if got, err := list(); !errors.Is(err, errPage) || !slices.Equal(got, want[:len(got)]) {
				t.Errorf("with page %d failing, it listed %d keys, and returned %v", page, len(got), err)
			}
		}
	})
}

// fromTheStart lists as a store does that does not know the parameter start-after.
type fromTheStart struct{ objstore.Store }

func (s fromTheStart) List(ctx context.Context, prefix, _ string) iter.Seq2[objstore.Object, error] {
	return s.Store.List(ctx, prefix, "")
}

func TestAListingThatStartsTooEarlyCostsNoChunk(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill(100, "/old")
		chunk, large := w.upload("/old/large", time.Second)
		w.do(large)
		for range 2 {
			w.age()
			w.collect(Request{})
		}
		w.do(mkdir("/young"))
		w.age()
		w.gc.cfg.Log.BlockStore.Bulk = fromTheStart{w.store}
		if w.collect(Request{Routine: true}).GetFrom() == 0 {
			t.Fatal("the collection was a full one")
		}
		if !w.stored(chunk) {
			t.Error("the chunk of a live file was deleted")
		}
	})
}
