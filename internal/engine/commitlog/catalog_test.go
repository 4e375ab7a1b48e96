package commitlog

import (
	"testing"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// A billion entries have tens of thousands of packs, each a row. Read a node at
// a time, those took a committer with nothing cached longer than a checkpoint may last.
func TestALargeColdCatalogIsRewrittenInFewRequests(t *testing.T) {
	ctx, store := t.Context(), objstore.NewMemory()
	cold := func() Log {
		return Log{blockstore.New(ctx, blockstore.Config{Layout: "tree", Store: store, Bulk: store, CacheBytes: 1})}
	}
	checkpoint := func(l Log, s *State, nonce uint64) *Checkpoint {
		p := l.NewPacker(ctx, block.WriteLease{Number: s.Number, Nonce: nonce})
		f, err := p.CheckpointState(t.Context(), s, nil)
		if err != nil || p.Wait() != nil {
			t.Fatal(err)
		}
		return f
	}
	d := NewDraft(nil, genesis().state())
	for n := range uint64(30_000) {
		if err := d.apply(catalog.Packs.Set(catalog.Ascending(n), &catalog.Pack{Size: n})); err != nil {
			t.Fatal(err)
		}
	}
	f, l := checkpoint(cold(), d.Freeze(), 1), cold()
	f.CatalogMore = f.CatalogWhole
	checkpoint(l, f.state(), 2)
	if n := l.BlockStore.BlockReads.Load(); n == 0 || n > 50 {
		t.Errorf("%d requests for about a thousand nodes", n)
	}
}
