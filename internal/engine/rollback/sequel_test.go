package rollback_test

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// hindered is a store that calls hinder before each GET and PUT of some keys.
type hindered struct {
	objstore.Store
	keys   []string
	hinder func(ctx context.Context, verb string) error
}

func (h hindered) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if slices.Contains(h.keys, key) {
		if err := h.hinder(ctx, "GET"); err != nil {
			return nil, err
		}
	}
	return h.Store.Get(ctx, key, r)
}

func (h hindered) Put(ctx context.Context, key string, data []byte) error {
	if slices.Contains(h.keys, key) {
		if err := h.hinder(ctx, "PUT"); err != nil {
			return err
		}
	}
	return h.Store.Put(ctx, key, data)
}

func TestAFaultOfTheStoreDoesNotDropTheLastBatch(t *testing.T) {
	var began time.Time
	for name, hinder := range map[string]func(context.Context, string) error{
		"a read that stalls for a while": func(ctx context.Context, _ string) error {
			retry.Sleep(ctx, 10*time.Second-time.Since(began))
			return ctx.Err()
		},
		"a thin link": func(ctx context.Context, verb string) error {
			for i := int64(0); verb == "PUT" && i < 100 && retry.Sleep(ctx, time.Second); i++ {
				objstore.Moved(ctx, i, i+1)
			}
			return ctx.Err()
		},
		"a full bucket": func(_ context.Context, verb string) error {
			if verb == "PUT" {
				return objstore.ErrFull
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := fakestore.NewInProcess(fakestore.Calm(), 1)
				c := committest.New(t, store)
				a := c.Lead("a", commit.Options{})
				committest.Pass(time.Second)
				old := c.Register.Root()
				a.Do("mkdir /last")
				a.Kill()
				acknowledged := c.Register.Root()
				keys := append(old.Tree.Copies(acknowledged.Head.Pack()), old.Tree.EpochRecord(old.Epoch.Number))
				began = time.Now()
				g, reg := guard(t, hindered{unlisted{store, nil}, keys, hinder}, old)
				if !allows(t, g.ForWrites()) {
					t.Fatalf("writes still wait: %v", g.Failure())
				}
				if !bytes.Equal(reg.view.Load().Value, acknowledged.Encode()) {
					t.Error("writes go on without the acknowledged one")
				}
			})
		})
	}
}

func TestTheLastBatchIsPublishedAfterCommitsThatTheRootCarries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, root := fakestore.NewInProcess(fakestore.Calm(), 1), commitlog.NewRoot()
		root.Replicated = true
		c := committest.At(t, store, root)
		a := c.Lead("a", commit.Options{})
		a.Do("mkdir /first")
		a.Do("mkdir /carried")
		old, parcels := c.Register.Root(), c.Register.Parcels()
		last := a.Do("mkdir /last")
		committest.Pass(time.Second)
		a.Kill()
		if old.Unstored == 0 {
			t.Fatal("the old root carries nothing")
		}
		g, reg := guard(t, store, old, parcels...)
		value, err := g.ForWrites().Read(t.Context())
		if got, _ := commitlog.DecodeRoot(value); got.Stored() != last || len(reg.parcels) != 0 {
			t.Errorf("want version %d with no parcels, and got %d with %d: %v", last, got.Head.Number, len(reg.parcels), err)
		}
	})
}
