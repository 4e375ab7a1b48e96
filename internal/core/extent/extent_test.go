package extent_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/extent"
)

// world is a reader and the blocks that it reads.
type world struct {
	extent.Reader
	blocks      *block.Memory
	checkpoints uint64
}

func newWorld(fanout int) *world {
	blocks := new(block.Memory)
	return &world{Reader: extent.Reader{Source: blocks, Fanout: fanout}, blocks: blocks}
}

func (w *world) checkpoint(t extent.Tree) extent.Tree {
	w.checkpoints++
	writer := block.NewWriter(block.PackID{Number: w.checkpoints, Kind: block.Nodes}, w.blocks.Store)
	defer writer.Flush()
	return extent.Checkpoint(writer, t)
}

// cell says where one byte of a file comes from. That of a hole is zero.
type cell struct {
	kind   extent.Kind
	source string
	offset uint64
}

func cellsOf(list ...extent.Extent) (cells []cell) {
	for _, x := range list {
		for i := range x.Size {
			switch x.Kind {
			case extent.Hole:
				cells = append(cells, cell{})
			case extent.Inline:
				cells = append(cells, cell{x.Kind, x.Data[i : i+1], 0})
			case extent.Stored:
				cells = append(cells, cell{x.Kind, string(x.Chunk.Hash[:1]), x.Offset + i})
			case extent.Foreign:
				cells = append(cells, cell{x.Kind, x.Data, x.Offset + i})
			}
		}
	}
	return cells
}

var anyExtent = rapid.Custom(func(t *rapid.T) extent.Extent {
	x := extent.Extent{Kind: extent.Kind(rapid.IntRange(0, 3).Draw(t, "kind")), Size: rapid.Uint64Range(1, 4).Draw(t, "size")}
	name := rapid.ByteRange('a', 'b').Draw(t, "name")
	switch x.Kind {
	case extent.Inline:
		x.Data = (string(name) + "xyz")[:x.Size]
	case extent.Stored:
		x.Chunk = &extent.Chunk{Hash: block.Hash{name}, Size: 1 << 20}
		x.Offset = rapid.Uint64Range(0, 4).Draw(t, "offset")
	case extent.Foreign:
		x.Data = string(name)
		x.Offset = rapid.Uint64Range(0, 4).Draw(t, "offset")
	}
	return x
})

func TestAgreesWithAnArray(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(4)
		trees, models := []extent.Tree{{}}, [][]cell{nil}
		for step := range rapid.IntRange(1, 60).Draw(t, "edits") {
			model := slices.Clone(models[step])
			edit := extent.Edit{
				Offset:  uint64(len(model) + 3 - rapid.IntRange(0, len(model)+3).Draw(t, "back")),
				Extents: rapid.SliceOfN(anyExtent, 0, 40).Draw(t, "extents"),
			}
			model = append(model, make([]cell, max(0, int(edit.Offset)-len(model)))...)
			end := len(model)
			if len(edit.Extents) > 0 {
				end = min(end, int(edit.Offset+extent.Length(edit.Extents)))
			}
			wantLost := slices.ContainsFunc(model[edit.Offset:end], func(c cell) bool { return c != cell{} })
			tree, lost, err := w.Apply(trees[step], edit)
			if err != nil || wantLost && !lost || lost && end == int(edit.Offset) {
				t.Fatalf("lost is %v, want %v: %v", lost, wantLost, err)
			}
			switch rapid.IntRange(0, 3).Draw(t, "then") {
			case 1:
				tree = w.checkpoint(tree)
			case 2:
				if tree.Size > 0 {
					tree = extent.Decode(codec.NewReader(string(tree.Append(nil))))
				}
			}
			trees = append(trees, tree)
			models = append(models, slices.Replace(model, int(edit.Offset), end, cellsOf(edit.Extents...)...))
		}
		// Only now, so that an edit which reached back into an older tree is caught.
		for i, tree := range trees {
			start := rapid.IntRange(0, len(models[i])).Draw(t, "start")
			end := rapid.IntRange(start, len(models[i])).Draw(t, "end")
			for _, r := range [][2]int{{0, len(models[i])}, {start, end}} {
				var got []cell
				for x, err := range w.Range(tree, uint64(r[0]), uint64(r[1])) {
					if err != nil {
						t.Fatal(err)
					}
					got = append(got, cellsOf(x)...)
				}
				if tree.Size != uint64(len(models[i])) || !slices.Equal(got, models[i][r[0]:r[1]]) {
					t.Fatalf("tree %d of %d bytes has %v in %v, want %v", i, tree.Size, got, r, models[i])
				}
			}
		}
	})
}

func TestAnEditOfAMillionExtentsCostsAFewBlocks(t *testing.T) {
	const count, size = 1 << 20, 100
	w := newWorld(32)
	list := make([]extent.Extent, count)
	chunk := &extent.Chunk{Size: size}
	for i := range list {
		list[i] = extent.Extent{Kind: extent.Stored, Chunk: chunk, Size: size}
	}
	tree := w.checkpoint(w.Build(list))
	one := []extent.Extent{{Kind: extent.Inline, Size: 1, Data: "x"}}
	for name, edit := range map[string]extent.Edit{
		"append":       {Offset: count * size, Extents: one},
		"change":       {Offset: count*size/2 + 7, Extents: one},
		"truncate":     {Offset: count*size/3 + 7},
		"punch a hole": {Offset: 5007, Extents: []extent.Extent{{Kind: extent.Hole, Size: count * size * 9 / 10}}},
	} {
		loadsBefore, bytesBefore := w.blocks.Counts()
		after, _, err := w.Apply(tree, edit)
		w.checkpoint(after)
		loads, written := w.blocks.Counts()
		t.Logf("%s: %d blocks read, %d bytes written", name, loads-loadsBefore, written-bytesBefore)
		if err != nil || loads-loadsBefore > 7 || written-bytesBefore > 16<<10 {
			t.Errorf("%s cost too much: %v", name, err)
		}
	}
}

func TestSmallAppendsKeepTheTreeShallow(t *testing.T) {
	w := newWorld(32)
	line := []extent.Extent{{Kind: extent.Inline, Size: 100, Data: strings.Repeat("x", 100)}}
	var tree extent.Tree
	for range 20_000 {
		tree, _, _ = w.Apply(tree, extent.Edit{Offset: tree.Size, Extents: line})
	}
	extents := 0
	tree.Walk(func(extent.Extent) { extents++ }, nil)
	if tree.Node.Height > 2 || extents > 600 {
		t.Errorf("%d extents in a tree of height %d", extents, tree.Node.Height)
	}
}

// FuzzTree edits whatever decodes.
func FuzzTree(f *testing.F) {
	for seed := range 4 {
		list := rapid.SliceOfN(anyExtent, 1+10*seed, 40).Example(seed)
		f.Add(newWorld(4).Build(list).Append(nil), uint16(seed))
		f.Add(newWorld(4).checkpoint(newWorld(4).Build(list)).Append(nil), uint16(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte, offset uint16) {
		in := codec.NewReader(string(data))
		tree := extent.Decode(in)
		if in.Close() != nil {
			return
		}
		encoded := tree.Append(nil)
		if again := extent.Decode(codec.NewReader(string(encoded))); !bytes.Equal(again.Append(nil), encoded) {
			t.Errorf("%x came back as %x", encoded, again.Append(nil))
		}
		w := newWorld(4)
		after, _, err := w.Apply(tree, extent.Edit{Offset: uint64(offset), Extents: []extent.Extent{{Kind: extent.Hole, Size: 3}}})
		if err == nil && w.checkpoint(after).Size != max(tree.Size, uint64(offset)+3) {
			t.Errorf("a write at %d took the size from %d to %d", offset, tree.Size, after.Size)
		}
	})
}
