package blockstore

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

func plain(data string) (any, int, error) { return data, 0, nil }

// stocked returns a block store with nothing in memory, and n blocks of this size in its store.
func stocked(t testing.TB, cacheBytes int64, n, size int) (*Store, []*block.Ref) {
	store := objstore.NewMemory()
	d := New(t.Context(), Config{Layout: "tree", Store: store, Bulk: store, CacheBytes: cacheBytes})
	w := block.NewWriter(block.PackID{Number: 2, Kind: block.Nodes}, func(id block.PackID, pack []byte) {
		if err := store.Put(t.Context(), d.Layout.Pack(id), pack); err != nil {
			t.Fatal(err)
		}
	})
	defer w.Flush()
	refs, data, random := make([]*block.Ref, n), make([]byte, size), rand.NewChaCha8([32]byte{})
	for i := range refs {
		_, _ = random.Read(data)
		refs[i] = w.Add(data)
	}
	return d, refs
}

// reads loads refs, and returns how many requests to the store that took.
func reads(t *testing.T, d *Store, src block.Source, refs ...*block.Ref) uint64 {
	t.Helper()
	before := d.BlockReads.Load()
	for _, ref := range refs {
		if v, err := src.Load(ref, plain); err != nil || block.Sum([]byte(v.(string))) != ref.Hash {
			t.Fatalf("%s: %v", ref, err)
		}
		d.cache.CleanUp()
	}
	return d.BlockReads.Load() - before
}

func TestASmallNodeBringsItsChildren(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, refs := stocked(t, 1, 100, 500)
		if n := reads(t, d, d.Source(t.Context()), refs[90], refs[89], refs[75]); n != 1 {
			t.Errorf("%d requests for three neighbours", n)
		}
	})
}

func TestAScanNeitherNeedsTheCacheNorFlushesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, refs := stocked(t, 1<<20, 4100, 2000)
		hot, rest := refs[:100], refs[100:]
		for range 10 {
			reads(t, d, d.Source(t.Context()), hot...)
		}
		before, scan := d.BlockReads.Load(), d.Scan(t.Context(), time.Minute)
		scan.Prefetch(rest, plain)
		reads(t, d, scan, rest...)
		if n := d.BlockReads.Load() - before; n > 12 {
			t.Errorf("%d requests to scan 8 MB", n)
		}
		if n := reads(t, d, d.Source(t.Context()), hot...); n > 10 {
			t.Errorf("the scan pushed %d of %d hot blocks out", n, len(hot))
		}
	})
}

func TestAScanWaitsOnlyOnceForABlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, refs := stocked(t, 1, 3, 2000)
		scan := d.Scan(t.Context(), time.Minute)
		if n := reads(t, d, scan, refs[0], refs[1], refs[0], refs[2], refs[0], refs[1]); n != 3 {
			t.Errorf("%d requests for three blocks", n)
		}
	})
}

func TestAnEditedBlockOutlastsTheCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, refs := stocked(t, 1, 2, 2000)
		reads(t, d, d.Editing(t.Context()), refs[0])
		reads(t, d, d.Source(t.Context()), refs[1])
		if _, err := d.Passing().Load(refs[0], plain); err != nil || len(d.Offer(Want{Ref: refs[0]})) == 0 {
			t.Errorf("a replay, here or at a peer, would have to go to the store: %v", err)
		}
		if _, err := d.Passing().Load(refs[1], plain); !errors.Is(err, block.ErrCold) {
			t.Errorf("a block that was only read is kept too: %v", err)
		}
	})
}

func TestPacksStayWhileTheStoreMayHideThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const few, many = 2 * minRecent, 4 * minRecent
		d := New(context.Background(), Config{RecentBytes: few, FreshBytes: many})
		for n := range uint64(2 * many) {
			d.Keep(block.PackID{Number: n}, make([]byte, 1))
		}
		if len(d.packs) != many {
			t.Errorf("held %d fresh packs, with room for %d", len(d.packs), many)
		}
		time.Sleep(freshFor)
		if d.Keep(block.PackID{Part: 1}, make([]byte, 1)); len(d.packs) != few {
			t.Errorf("held %d old packs, with room for %d", len(d.packs), few)
		}
	})
}
