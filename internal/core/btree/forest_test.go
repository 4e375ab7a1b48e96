package btree_test

import (
	"fmt"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/codec"
)

// numbers is the kind of tree that is tested. No value is 0, which a diff uses for "absent".
type numbers = btree.Tree[uint64]

// tester is what testing.T and rapid.T share.
type tester interface {
	Helper()
	Fatalf(string, ...any)
}

func must(t tester, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

// forest is an editor, and the blocks that its trees have been checkpointed into.
type forest struct {
	btree.Editor[uint64]
	t           tester
	blocks      *block.Memory
	checkpoints uint64
}

func newForest(t tester, fanout int) *forest {
	format := btree.NewFormat(fanout, func(in *codec.Reader, values []uint64) int {
		for i := range values {
			values[i] = in.Uint()
		}
		return 0
	})
	blocks := new(block.Memory)
	return &forest{Editor: btree.NewEditor(btree.Reader[uint64]{Format: format, Source: blocks}), t: t, blocks: blocks}
}

func (f *forest) checkpoint(t numbers) numbers {
	f.t.Helper()
	f.Freeze()
	f.checkpoints++
	checkpointer := btree.Checkpointer[uint64]{
		Reader: f.Reader, Writer: block.NewWriter(block.PackID{Number: f.checkpoints}, f.blocks.Store),
		Append: func(b []byte, v uint64) ([]byte, error) { return codec.AppendUint(b, v), nil },
	}
	checkpointed, err := checkpointer.Checkpoint(t)
	must(f.t, err)
	checkpointer.Writer.Flush()
	return checkpointed
}

func key(i int) string { return fmt.Sprintf("%06d", i) }

// filled returns a checkpointed tree of the keys from 0 up to n.
func (f *forest) filled(n int) (t numbers) {
	for i := range n {
		must(f.t, f.Put(&t, key(i), 1))
	}
	return f.checkpoint(t)
}

func (f *forest) keysFrom(t numbers, from string) (keys []string) {
	c := f.Seek(t, from)
	c.ReadAhead = true
	for key, _, ok := c.Next(); ok; key, _, ok = c.Next() {
		keys = append(keys, key)
	}
	must(f.t, c.Err())
	return keys
}

// shape checks the invariants of t, and measures it.
func (f *forest) shape(t numbers) (height, leaves int) {
	if t.Empty() {
		return 0, 0
	}
	n, err := f.Root(t)
	must(f.t, err)
	for i, child := range n.Children {
		h, l := f.shape(child)
		if i > 0 && h != height {
			f.t.Fatalf("siblings have heights %d and %d", height, h)
		}
		height, leaves = h, leaves+l
	}
	aboveLeafParents := f.Format.Buffers && height == 2             // compaction may split its children, and leave it overfull
	dirtyLeafParent := f.Format.Buffers && height == 1 && t.Dirty() // it shows only its leaves
	if len(n.Keys) == 0 && !dirtyLeafParent || len(n.Keys) > f.Format.Fanout && !aboveLeafParents {
		f.t.Fatalf("a node of height %d has %d keys, and the fanout is %d", height, len(n.Keys), f.Format.Fanout)
	}
	return height + 1, max(leaves, 1)
}

// loads returns how many blocks do reads.
func (f *forest) loads(do func()) int {
	before, _ := f.blocks.Counts()
	do()
	after, _ := f.blocks.Counts()
	return after - before
}
