package btree_test

import (
	"slices"
	"testing"

	"github.com/coppicefs/coppice/internal/core/block"
)

// hinted counts the loads that came too soon after their hint for a store to have answered.
type hinted struct {
	block.Source
	at            map[block.Hash]int
	loads, sudden int
}

func (h *hinted) Prefetch(refs []*block.Ref, _ block.Decoder) {
	for _, ref := range refs {
		if _, ok := h.at[ref.Hash]; !ok {
			h.at[ref.Hash] = h.loads
		}
	}
}

func (h *hinted) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	if at, ok := h.at[ref.Hash]; !ok || h.loads-at < 4 {
		h.sudden++
	}
	h.loads++
	return h.Source.Load(ref, decode)
}

func TestACursorSeldomWaitsHoweverHighTheTree(t *testing.T) {
	const keys = 1 << 15
	f := newForest(t, 8)
	var all numbers
	for i := range keys {
		must(t, f.Put(&all, key(i), 1))
	}
	all = f.checkpoint(all)
	source, r := &hinted{Source: f.blocks, at: map[block.Hash]int{}}, f.Reader
	r.Source = source
	c := r.Seek(all, "")
	c.ReadAhead = true
	if c.Next(); len(source.at) > 8*5 {
		t.Errorf("%d nodes were prefetched for one key", len(source.at))
	}
	for _, _, ok := c.Next(); ok; _, _, ok = c.Next() {
	}
	// What is left is the first node beneath each high one, which the prefetcher meets.
	if must(t, c.Err()); source.sudden > keys/8/8/8*3/2 {
		t.Errorf("%d of %d loads would have waited", source.sudden, source.loads)
	}
}

// forgetful holds only what it was told of last.
type forgetful struct {
	block.Source
	held     []block.Hash
	unhinted int
}

func (f *forgetful) Prefetch(refs []*block.Ref, _ block.Decoder) {
	for _, ref := range refs {
		f.held = append(f.held, ref.Hash)
	}
}

func (f *forgetful) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	if !slices.Contains(f.held[max(0, len(f.held)-128):], ref.Hash) {
		f.unhinted++
	}
	return f.Source.Load(ref, decode)
}

func TestLeavesThatASourceHasLetGoAreAskedForAgainTogether(t *testing.T) {
	const keys, leaves = 1 << 13, 1 << 10
	f := newForest(t, 8)
	var all numbers
	for i := range keys {
		must(t, f.Put(&all, key(i), 1))
	}
	all = f.checkpoint(all)
	source, r := &forgetful{Source: f.blocks}, f.Reader
	r.Source = source
	c := r.Seek(all, "")
	c.ReadAhead = true
	for _, _, ok := c.Next(); ok; _, _, ok = c.Next() {
	}
	if must(t, c.Err()); source.unhinted > leaves/4 {
		t.Errorf("%d nodes came one by one, of a tree with %d leaves", source.unhinted, leaves)
	}
}
