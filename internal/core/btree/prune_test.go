package btree_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
)

// storedNodes returns the nodes of t that are in blocks.
func (f *forest) storedNodes(t numbers) (nodes []numbers) {
	if t.Ref() != nil {
		nodes = append(nodes, t)
	}
	n, err := f.Root(t)
	must(f.t, err)
	for _, child := range n.Children {
		nodes = append(nodes, f.storedNodes(child)...)
	}
	return nodes
}

func TestPruneLosesExactlyWhatIsBeneathADamagedNode(t *testing.T) {
	for seed := range uint64(200) {
		f, random := newForest(t, 4+4*int(seed%3)), rand.New(rand.NewPCG(seed, 0))
		f.Format.Buffers = seed%2 == 0
		var all numbers
		for range 1 + random.IntN(6) {
			for range 1 + random.IntN(60) {
				must(t, f.Put(&all, key(random.IntN(100_000)), 1))
			}
			all = f.checkpoint(all)
		}
		for range random.IntN(3) { // Some of it is dirty.
			must(t, f.Put(&all, key(random.IntN(100_000)), 1))
		}
		f.Freeze()
		nodes := f.storedNodes(all)
		if len(nodes) == 0 {
			continue
		}
		damaged := nodes[random.IntN(len(nodes))]
		lost := f.keysFrom(damaged, "")
		want := slices.DeleteFunc(f.keysFrom(all, ""), func(key string) bool { return slices.Contains(lost, key) })

		kept := 0
		reader := btree.Reader[uint64]{Format: f.Format, Source: spoilt{f.blocks, damaged.Ref().Hash}}
		pruned, losses, err := reader.Prune(all, func(uint64) { kept++ })
		must(t, err)
		if len(losses) != 1 || lost[0] < losses[0].From || losses[0].Before != "" && lost[len(lost)-1] >= losses[0].Before {
			t.Fatalf("seed %d: %v are lost, and the losses are %+v", seed, lost, losses)
		}
		f.Source = reader.Source
		pruned = f.checkpoint(pruned)
		if got := f.keysFrom(pruned, ""); !slices.Equal(got, want) || kept != len(want) {
			t.Fatalf("seed %d: %d were kept: %v, want %v", seed, kept, got, want)
		}
		f.shape(pruned)
		must(t, f.Put(&pruned, lost[0], 2))
		if value, _, err := f.Get(f.checkpoint(pruned), lost[0]); value != 2 {
			t.Fatalf("seed %d: a lost key that was put again is %d: %v", seed, value, err)
		}
	}
}

// rescuing is a Source that has had one block from elsewhere than the store.
type rescuing struct {
	block.Source
	hash block.Hash
}

func (r rescuing) Rescued(ref *block.Ref) bool { return ref.Hash == r.hash }

func TestPruneWritesARescuedNodeAnew(t *testing.T) {
	for seed := range uint64(200) {
		f, random := newForest(t, 4+4*int(seed%3)), rand.New(rand.NewPCG(seed, 0))
		f.Format.Buffers = seed%2 == 0
		var all numbers
		for range 1 + random.IntN(6) {
			for range 1 + random.IntN(60) {
				must(t, f.Put(&all, key(random.IntN(100_000)), 1))
			}
			all = f.checkpoint(all)
		}
		f.Freeze()
		nodes := f.storedNodes(all)
		rescued, want := *nodes[random.IntN(len(nodes))].Ref(), f.keysFrom(all, "")

		reader := btree.Reader[uint64]{Format: f.Format, Source: rescuing{f.blocks, rescued.Hash}}
		pruned, losses, err := reader.Prune(all, func(uint64) {})
		must(t, err)
		if slices.ContainsFunc(f.storedNodes(pruned), func(n numbers) bool { return *n.Ref() == rescued }) {
			t.Fatalf("seed %d: the tree still needs the block", seed)
		}
		pruned = f.checkpoint(pruned)
		if got := f.keysFrom(pruned, ""); !slices.Equal(got, want) || len(losses) > 0 {
			t.Fatalf("seed %d: %v were lost, and it has %v, want %v", seed, losses, got, want)
		}
		f.shape(pruned)
		for _, key := range want {
			if _, found, err := f.Get(pruned, key); !found {
				t.Fatalf("seed %d: %s is not found: %v", seed, key, err)
			}
		}
	}
}
