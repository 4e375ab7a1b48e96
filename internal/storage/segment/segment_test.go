package segment_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/segment"
)

const tree = block.Layout("tree")

func commit(number uint64) block.PackID {
	return block.PackID{Number: number, Nonce: segment.Mark(7), Part: 3, Kind: block.Commit}
}

func packOf(number uint64) []byte {
	if number%100 == 0 {
		return make([]byte, segment.MaxBytes)
	}
	return fmt.Append(nil, "commit ", number)
}

// cover stores the commits from one number up to, but not including, another. It returns how many objects that took.
func cover(t *testing.T, store objstore.Store, from, to uint64) (objects int) {
	t.Helper()
	var packs [][]byte
	for number := from; number < to; number++ {
		packs = append(packs, packOf(number))
	}
	for id, object := range segment.Cover(commit(from), packs) {
		objects++
		for _, key := range id.Copies(tree) {
			if parsed, ok := segment.Parse(tree, key); !ok || parsed != id {
				t.Fatalf("%s was read as %v, want %v", key, parsed, id)
			}
			if old, err := store.Get(t.Context(), key, objstore.Range{}); err == nil && !bytes.Equal(old, object) {
				t.Fatalf("%s has two contents", key)
			}
			if err := store.Put(t.Context(), key, object); err != nil {
				t.Fatal(err)
			}
		}
	}
	return objects
}

func TestACommitIsFoundByItsOwnKeyWhoeverStoredIt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		store, stored := objstore.NewMemory(), map[uint64]bool{}
		for range 3 {
			from := random.Uint64N(200)
			to := from + random.Uint64N(200)
			cover(t, store, from, to)
			for number := from; number < to; number++ {
				stored[number] = true
			}
		}
		unpacked := segment.Unpack(store)
		for number := range uint64(400) {
			key := tree.Copies(commit(number))[random.IntN(2)]
			pack, err := unpacked.Get(t.Context(), key, objstore.Range{})
			object, headErr := unpacked.Head(t.Context(), key)
			found := bytes.Equal(pack, packOf(number)) && object.Size == int64(len(pack))
			missing := errors.Is(err, objstore.ErrMissing) && errors.Is(headErr, objstore.ErrMissing)
			if found != stored[number] || missing == stored[number] {
				t.Fatalf("%s gave %.20q, %v and %v; stored: %v", key, pack, err, headErr, stored[number])
			}
		}
	}
}

func TestCommitsTakeTheFewestObjects(t *testing.T) {
	for _, c := range []struct{ from, to, want uint64 }{
		{128, 192, 1}, {128, 191, 14}, {119, 193, 4},
		{64, 128, 15}, // Commit 100 is too large to share an object.
	} {
		if got := cover(t, objstore.NewMemory(), c.from, c.to); uint64(got) != c.want {
			t.Errorf("commits %d to %d took %d objects, want %d", c.from, c.to-1, got, c.want)
		}
	}
}

func TestDamageIsNeverServedNorCalledMissingAndCanBeMended(t *testing.T) {
	store := objstore.NewMemory()
	cover(t, store, 8, 16)
	key := segment.ID{First: commit(8), Count: 8}.Copies(tree)[0]
	object, err := store.Get(t.Context(), key, objstore.Range{})
	if err = errors.Join(err, store.Put(t.Context(), tree.Pack(commit(15)), packOf(15))); err != nil {
		t.Fatal(err)
	}
	for at := range object {
		flipped := slices.Clone(object)
		flipped[at] ^= 0x10
		for _, damaged := range [][]byte{flipped, object[:at]} {
			if err := store.Put(t.Context(), key, damaged); err != nil {
				t.Fatal(err)
			}
			for number := uint64(8); number < 16; number++ {
				pack, err := segment.Unpack(store).Get(t.Context(), tree.Pack(commit(number)), objstore.Range{})
				if err != nil || !bytes.Equal(pack, packOf(number)) && (len(pack) > 0 || number == 15) {
					t.Fatalf("with damage at byte %d, commit %d is %q, %v", at, number, pack, err)
				}
			}
		}
	}
}

// trickling takes a minute over each GET, whose bytes move all the while.
type trickling struct{ objstore.Store }

func (s trickling) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	for i := range int64(60) {
		if !retry.Sleep(ctx, time.Second) {
			return nil, ctx.Err()
		}
		objstore.Moved(ctx, i, i+1)
	}
	return s.Store.Get(ctx, key, r)
}

func TestAllWhoShareASlowReadSeeItMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		cover(t, store, 128, 192)
		limited := objstore.Limit(segment.Unpack(trickling{store}), 10*time.Second)
		var readers sync.WaitGroup
		for number := range uint64(4) {
			readers.Go(func() {
				if _, err := limited.Get(t.Context(), tree.Pack(commit(128+number)), objstore.Range{}); err != nil {
					t.Error(err)
				}
			})
		}
		readers.Wait()
	})
}
