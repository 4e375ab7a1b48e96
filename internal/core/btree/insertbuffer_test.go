package btree_test

import (
	"math/rand/v2"
	"slices"
	"testing"
)

const bufferFanout = 16

// buffered returns a checkpointed tree of every thousandth key, with insert buffers.
func buffered(t *testing.T, keys int) (*forest, numbers) {
	f := newForest(t, bufferFanout)
	f.Format.Buffers = true
	var all numbers
	for i := range keys {
		must(t, f.Put(&all, key(1000*i), 1))
	}
	return f, f.checkpoint(all)
}

func TestANewKeyNeedsNoLeaf(t *testing.T) {
	f, all := buffered(t, 512)
	height, _ := f.shape(all)
	for i := 1; i < 200_000; i += 7919 {
		if n := f.loads(func() { must(t, f.Put(&all, key(i), 1)) }); n != height-1 {
			t.Fatalf("a Put loaded %d blocks of a tree %d high", n, height)
		}
		all = f.checkpoint(all)
		if n := f.loads(func() { f.Get(all, key(i)) }); n != height {
			t.Fatalf("a Get loaded %d blocks of a tree %d high", n, height)
		}
	}
}

func TestScatteredKeysDoNotRewriteTheTree(t *testing.T) {
	written := map[bool]int{}
	for _, buffers := range []bool{false, true} {
		f, random := newForest(t, 64), rand.New(rand.NewPCG(1, 2))
		f.Format.Buffers = buffers
		var all numbers
		for range 100 {
			for range 1000 {
				must(t, f.Put(&all, key(random.Int()), random.Uint64()))
			}
			all = f.checkpoint(all)
		}
		_, written[buffers] = f.blocks.Counts()
		if keys := f.keysFrom(all, ""); len(keys) != 100_000 || !slices.IsSorted(keys) {
			t.Errorf("buffers %v: %d keys are listed, in order: %v", buffers, len(keys), slices.IsSorted(keys))
		}
	}
	if written[true] > written[false]/2 {
		t.Errorf("with insert buffers %d bytes were written, and without %d", written[true], written[false])
	}
}

// highest returns the most loose leaves that any leaf parent has.
func (f *forest) highest(t numbers) int {
	n, err := f.Root(t)
	must(f.t, err)
	most := len(n.Children) - len(n.Keys)
	for _, child := range n.Children {
		most = max(most, f.highest(child))
	}
	return most
}

func TestABufferIsCompactedOnceItsLeavesCanBeRead(t *testing.T) {
	const limit = bufferFanout * 3 / 2
	f, all := buffered(t, bufferFanout*bufferFanout)
	root, err := f.Root(all)
	must(t, err)
	f.Source = spoilt{f.blocks, root.Children[5].Ref().Hash}
	for i := 1; i <= 4*limit; i++ {
		must(t, f.Put(&all, key(i), 1))
		all = f.checkpoint(all)
		if i == 2*limit {
			if f.Source = f.blocks; f.highest(all) != i {
				t.Fatalf("a leaf parent with a damaged leaf has %d loose ones, want %d", f.highest(all), i)
			}
		} else if i > 2*limit && f.highest(all) > limit {
			t.Fatalf("after %d checkpoints a leaf parent has %d loose leaves", i, f.highest(all))
		}
	}
	if keys := f.keysFrom(all, ""); len(keys) != bufferFanout*bufferFanout+4*limit {
		t.Errorf("%d keys are left", len(keys))
	}
}

func TestSparseBufferedLeafParentsShrink(t *testing.T) {
	const keys = 512
	f, all := buffered(t, keys)
	for i := range keys {
		if i%bufferFanout != 0 {
			must(t, f.Delete(&all, key(1000*i)))
		}
	}
	if _, leaves := f.shape(f.checkpoint(all)); leaves > keys/bufferFanout/4 {
		t.Errorf("%d leaves are left for %d keys", leaves, keys/bufferFanout)
	}
}

func TestADiffSkipsTheLeavesThatBuffersShare(t *testing.T) {
	f, before := buffered(t, 512)
	after := before
	must(t, f.Put(&after, key(1), 1))
	after = f.checkpoint(after)
	height, _ := f.shape(after)
	if n := f.loads(func() { f.diff(before, after) }); n != 2*height-1 {
		t.Errorf("a diff of one new key loaded %d blocks of trees %d high", n, height)
	}
}
