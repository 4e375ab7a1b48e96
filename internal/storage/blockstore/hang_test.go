package blockstore

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// hanging never answers a GET of some keys.
type hanging struct {
	objstore.Store
	keys []string
}

func (s hanging) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if slices.Contains(s.keys, key) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return s.Store.Get(ctx, key, r)
}

const layout = block.Layout("tree")

func commitID(number int) block.PackID {
	return block.PackID{Number: uint64(number), Kind: block.Commit}
}

func TestPacksThatHangDoNotKeepAnotherFromItsSpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const dead = 2 * maxOtherReads
		keys := layout.Copies(commitID(dead))
		store := hanging{objstore.NewMemory(), keys[:1:1]}
		for i := range dead {
			store.keys = append(store.keys, layout.Copies(commitID(i))...)
		}
		if err := store.Put(t.Context(), keys[1], []byte("good")); err != nil {
			t.Fatal(err)
		}
		d := New(t.Context(), Config{Layout: layout, Store: store})
		open := func([]byte) error { return nil }
		for i := range dead {
			go func() { _ = d.Pack(t.Context(), commitID(i), open) }()
		}
		time.Sleep(time.Hour)
		ctx, cancel := context.WithTimeout(t.Context(), flightTime)
		defer cancel()
		if err := d.Pack(ctx, commitID(dead), open); err != nil {
			t.Error(err)
		}
	})
}

// holder is a peer that has one block.
type holder string

func (h holder) Ask(context.Context, Want, bool) []byte { return []byte(h) }

func TestABlockWhosePackHangsComesFromAPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const data = "a block of the catalog"
		ref := block.NewWriter(block.PackID{Number: 2, Kind: block.Catalog}, nil).Add([]byte(data))
		store := hanging{objstore.NewMemory(), layout.Copies(ref.Pack)}
		d := New(t.Context(), Config{Layout: layout, Store: store, Peers: holder(data), CacheBytes: 1 << 20})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		reads(t, d, d.Source(ctx), ref)
	})
}

func TestAPackIsNotCalledDamagedWhileOneCopyHangs(t *testing.T) {
	for which := range 2 {
		synctest.Test(t, func(t *testing.T) {
			keys := layout.Copies(commitID(2))
			store := hanging{objstore.NewMemory(), keys[which : which+1]}
			if err := store.Put(t.Context(), keys[1-which], []byte("damaged")); err != nil {
				t.Fatal(err)
			}
			d := New(t.Context(), Config{Layout: layout, Store: objstore.Limit(store, time.Minute)})
			err := d.Pack(t.Context(), commitID(2), func([]byte) error { return api.Code_CORRUPT })
			if !errors.Is(err, objstore.ErrUnanswered) || errors.Is(err, api.Code_CORRUPT) {
				t.Error(err)
			}
		})
	}
}

func TestSparesAreReadWhileFirstCopiesThatHangHaveEverySlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys := layout.Copies(commitID(2))
		store := hanging{objstore.NewMemory(), keys[:1]}
		if err := store.Put(t.Context(), keys[1], []byte("good")); err != nil {
			t.Fatal(err)
		}
		d := New(t.Context(), Config{Layout: layout, Store: store})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var g errgroup.Group
		for range maxReads {
			g.Go(func() error { return d.Pack(ctx, commitID(2), func([]byte) error { return nil }) })
		}
		if err := g.Wait(); err != nil {
			t.Error(err)
		}
	})
}

// trickling gives one byte a second.
type trickling struct{ objstore.Store }

func (s trickling) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	data, err := s.Store.Get(ctx, key, r)
	for i := range int64(len(data)) {
		if !retry.Sleep(ctx, time.Second) {
			return nil, ctx.Err()
		}
		objstore.Moved(ctx, i, i+1)
	}
	return data, err
}

// The short block is damaged in each first half, so it takes a read of the whole pack.
func TestASearchGoesOnWhileItsBytesMove(t *testing.T) {
	for i, name := range []string{"short", "long"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := trickling{objstore.NewMemory()}
				w := block.NewWriter(block.PackID{Number: 2, Kind: block.Catalog}, func(id block.PackID, pack []byte) {
					pack[len(block.PackHeader)+1] ^= 1
					if err := PutCopies(t.Context(), store, layout, id, pack); err != nil {
						t.Fatal(err)
					}
				})
				refs := []*block.Ref{w.Add([]byte("a")), w.Add([]byte("a block that takes longer than a search that stands still"))}
				w.Flush()
				d := New(t.Context(), Config{Layout: layout, Store: store, CacheBytes: 1 << 20})
				ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
				defer cancel()
				reads(t, d, d.Source(ctx), refs[i])
			})
		})
	}
}

// breaking gives the first bytes of each GET, again and again.
type breaking struct{ objstore.Store }

func (breaking) Get(ctx context.Context, _ string, _ objstore.Range) ([]byte, error) {
	for retry.Sleep(ctx, time.Second) {
		objstore.Moved(ctx, 0, 10)
	}
	return nil, ctx.Err()
}

func TestABlockWhosePackAlwaysBreaksOffComesFromAPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const data = "a block of the catalog"
		ref := block.NewWriter(block.PackID{Number: 2, Kind: block.Catalog}, nil).Add([]byte(data))
		d := New(t.Context(), Config{Layout: layout, Store: breaking{}, Peers: holder(data), CacheBytes: 1 << 20})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		reads(t, d, d.Source(ctx), ref)
	})
}

// slowAtFirst trickles for its first GET, and then is quick.
type slowAtFirst struct {
	objstore.Store
	asked atomic.Bool
}

func (s *slowAtFirst) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if s.asked.Swap(true) {
		return s.Store.Get(ctx, key, r)
	}
	return trickling{s.Store}.Get(ctx, key, r)
}

// slowBlock stores a block that a trickling store takes this many seconds to give.
func slowBlock(t *testing.T, seconds int, kind block.Kind) (store objstore.Store, ref *block.Ref, data []byte) {
	store, data = objstore.NewMemory(), make([]byte, seconds)
	rand.Read(data)
	w := block.NewWriter(block.PackID{Number: 2, Kind: kind}, func(id block.PackID, pack []byte) {
		if err := PutCopies(t.Context(), store, layout, id, pack); err != nil {
			t.Fatal(err)
		}
	})
	ref = w.Add(data)
	w.Flush()
	return store, ref, data
}

func TestABlockThatTricklesComesFromAPeerOrAnotherRequest(t *testing.T) {
	for _, from := range []string{"peer", "request"} {
		t.Run(from, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store, ref, data := slowBlock(t, 4000, block.Bodies)
				cfg := Config{Layout: layout, Store: &slowAtFirst{Store: store}, CacheBytes: 1 << 20}
				if from == "peer" {
					cfg.Store, cfg.Peers = trickling{store}, holder(data)
				}
				d := New(t.Context(), cfg)
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				reads(t, d, d.Source(ctx), ref)
			})
		})
	}
}

func TestACommandsScanWaitsForABlockOnlyWhileItMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, ref, _ := slowBlock(t, 100, block.Catalog)
		d := New(t.Context(), Config{Layout: layout, Store: trickling{store}, CacheBytes: 1 << 20, GiveUpAfter: objstore.Patience})
		reads(t, d, d.Scan(t.Context(), 30*time.Second), ref)

		d = New(t.Context(), Config{Layout: layout, Store: breaking{}, CacheBytes: 1 << 20, GiveUpAfter: objstore.Patience})
		ctx, cancel := context.WithTimeout(t.Context(), objstore.Patience/2)
		defer cancel()
		if _, err := d.Scan(ctx, 30*time.Second).Load(ref, nil); !errors.Is(err, objstore.ErrUnanswered) || ctx.Err() != nil {
			t.Errorf("a block that always breaks off gives %v, and the context %v", err, ctx.Err())
		}
	})
}
