package chain

import (
	"testing"

	"github.com/coppicefs/coppice/internal/block"
	"github.com/coppicefs/coppice/internal/books"
	"github.com/coppicefs/coppice/internal/depot"
	"github.com/coppicefs/coppice/internal/objstore"
)

// A billion entries have tens of thousands of packs, each a row. Read a node at
// a time, those took a committer with nothing cached longer than a fold may last.
func TestLargeColdBooksAreRewrittenInFewRequests(t *testing.T) {
	ctx, store := t.Context(), objstore.NewMemory()
	cold := func() Log {
		return Log{depot.New(ctx, depot.Config{Layout: "tree", Store: store, Bulk: store, CacheBytes: 1})}
	}
	fold := func(l Log, s *State, nonce uint64) *Fold {
		p := l.NewPacker(ctx, block.Ticket{Number: s.Number, Nonce: nonce})
		f, err := p.FoldState(t.Context(), s, nil)
		if err != nil || p.Wait() != nil {
			t.Fatal(err)
		}
		return f
	}
	d := NewDraft(nil, genesis().state())
	for n := range uint64(30_000) {
		if err := d.apply(books.Packs.Set(books.Ascending(n), &books.Pack{Size: n})); err != nil {
			t.Fatal(err)
		}
	}
	f, l := fold(cold(), d.Freeze(), 1), cold()
	f.BooksMore = f.BooksWhole
	fold(l, f.state(), 2)
	if n := l.Depot.BlockReads.Load(); n == 0 || n > 50 {
		t.Errorf("%d requests for about a thousand nodes", n)
	}
}
