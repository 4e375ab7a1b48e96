package mend_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

func (w *world) dirBlock() *block.Ref {
	dir, err := w.Reader().Lookup(w.Latest().Root, "/dir")
	w.must(err)
	return dir.Children.Ref()
}

func TestAServerRepairsACopyByItself(t *testing.T) {
	objects := map[string]func(*world) *block.Ref{
		"commit":    func(w *world) *block.Ref { return &block.Ref{Pack: w.Latest().Head.Pack(), Offset: 50} },
		"catalog":   func(w *world) *block.Ref { return w.Latest().Checkpoint.Catalog },
		"directory": (*world).dirBlock,
	}
	// A read meets the first copy. Only a patrol meets the spare, and the first one begins anywhere.
	for i, within := range []time.Duration{2 * time.Minute, 25 * time.Minute} {
		for kind, object := range objects {
			for how, harm := range harms {
				t.Run(fmt.Sprint(kind, "/", how, "/", i), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						w := newWorld(t, 1)
						w.start()
						w.Do("mkdir /dir; put /dir/f")
						Pass(2 * time.Minute)
						ref := object(w)
						w.crash()
						key := w.Log.BlockStore.Layout.Copies(ref.Pack)[i]
						w.harm(key, harm(w.store.recordOf(key).data, int(ref.Offset)+1))
						w.start()
						w.Paths()
						Pass(within)
						w.wantMended(key)
						// The store may hide the first repair from a read.
						if written := w.mender.Written.Load(); written > 2 {
							t.Errorf("%d copies were written", written)
						}
					})
				})
			}
		}
	}
}

// The missing copy may come back, and be the good one.
func TestADamagedCopyDoesNotStandInForAMissingOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.start()
		w.Do("mkdir /dir; put /dir/f")
		Pass(2 * time.Minute)
		ref := w.dirBlock()
		w.crash()
		keys := w.Log.BlockStore.Layout.Copies(ref.Pack)
		w.harm(keys[0], nil)
		w.harm(keys[1], harms["flipped"](w.store.recordOf(keys[1]).data, int(ref.Offset)))
		w.start()
		Pass(time.Hour)
		if written := w.mender.Written.Load(); written != 0 {
			t.Errorf("%d copies were written", written)
		}
	})
}

// oldStore takes objects as an old release stored them: once, and with nothing that a checksum would match.
type oldStore struct {
	objstore.Store
	tree block.Layout
}

func (s oldStore) Put(ctx context.Context, key string, data []byte) error {
	id, isPack := s.tree.ParsePack(key)
	if isPack && key != s.tree.Pack(id) {
		return nil
	}
	if isPack && id.Kind == block.Nodes {
		data = harms["flipped"](data, len(data)-1)
	}
	return s.Store.Put(ctx, key, data)
}

func TestAnOldTreeGetsSecondCopies(t *testing.T) {
	for how, harm := range harms {
		t.Run(how, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 1)
				tree := w.Register.Root().Tree
				w.Store = oldStore{w.store, tree}
				w.Node = w.Lead("old", commit.Options{})
				w.Do("mkdir /dir; put /dir/f")
				_, err := committing(w.Node)(t.Context(),
					&commit.Amendment{Change: commit.RowsOf(catalog.Settings.Delete(catalog.CopiesFromKey))})
				w.must(err)
				Pass(2 * time.Minute)
				w.crash()

				w.Store = w.store
				w.start()
				Pass(3 * time.Minute)
				ref := w.dirBlock()
				if single, err := w.Log.Catalog(t.Context(), w.Latest()).MayBeSingle(ref.Pack); single || err != nil {
					t.Fatalf("the tree does not count on its second copies: %v", err)
				}
				if found := w.check(); len(found) > 0 {
					t.Fatal(found)
				}

				w.crash()
				key := tree.Pack(ref.Pack)
				w.harm(key, harm(w.store.recordOf(key).data, int(ref.Offset)+1))
				w.start()
				if paths := w.Paths(); len(paths) != 2 {
					t.Errorf("the tree holds %v", paths)
				}
				w.repairFindings(key)
			})
		})
	}
}

// Nothing reads such a commit from the store until the next start.
func TestTheLossOfBothCopiesOfTheNewestCommitIsRepaired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.start()
		w.Do("mkdir /first")
		for _, idle := range []time.Duration{time.Second, time.Hour} {
			w.Do("put /first/%d", idle)
			Pass(idle)
			keys := w.Log.BlockStore.Layout.Copies(w.Latest().Head.Pack())
			w.must(w.Committer.AwaitCopies(t.Context(), w.Latest().Number))
			for _, key := range keys {
				w.harm(key, nil)
			}
			Pass(2 * time.Minute)
			for _, key := range keys {
				w.wantMended(key)
			}
		}
	})
}
