package blockstore

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// slowFirstCopies answers at once for a spare, and late for any other key.
type slowFirstCopies struct{ objstore.Store }

func (s slowFirstCopies) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if !strings.HasSuffix(key, "-spare") && !retry.Sleep(ctx, 2*otherCopyAfter-time.Second) {
		return nil, ctx.Err()
	}
	return s.Store.Get(ctx, key, r)
}

func TestADamagedSpareDoesNotDisplaceASlowGoodCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := slowFirstCopies{objstore.NewMemory()}
		d := New(t.Context(), Config{Layout: "tree", Store: store, Bulk: store, CacheBytes: 1 << 20})
		w := block.NewWriter(block.PackID{Number: 2, Kind: block.Catalog}, func(id block.PackID, pack []byte) {
			for i, stored := range [][]byte{pack, make([]byte, len(pack))} {
				if err := store.Put(t.Context(), d.Layout.Copies(id)[i], stored); err != nil {
					t.Fatal(err)
				}
			}
		})
		ref := w.Add([]byte("a block of the catalog"))
		w.Flush()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		reads(t, d, d.Source(ctx), ref)
	})
}
