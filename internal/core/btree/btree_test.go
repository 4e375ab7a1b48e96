package btree_test

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
)

const keySpace = 300

// twin is a tree, and the plain map that it should equal.
type twin struct {
	tree  numbers
	model map[string]uint64
}

func TestAgreesWithAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newForest(t, rapid.SampledFrom([]int{2, 3, 4, 8, 16, 64}).Draw(t, "fanout"))
		f.Format.Buffers = rapid.Bool().Draw(t, "buffers")
		live := twin{model: map[string]uint64{}}
		var snapshots []twin
		span := func(t *rapid.T, edit func(key string)) {
			first, n, step := rapid.IntRange(0, keySpace).Draw(t, "first"), rapid.IntRange(1, 80).Draw(t, "n"), rapid.SampledFrom([]int{1, 7, keySpace - 1}).Draw(t, "step")
			for i := range n {
				edit(key((first + i*step) % keySpace))
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				value := rapid.Uint64Range(1, 3).Draw(t, "value")
				span(t, func(key string) { must(t, f.Put(&live.tree, key, value)); live.model[key] = value })
			},
			"delete": func(t *rapid.T) {
				span(t, func(key string) { must(t, f.Delete(&live.tree, key)); delete(live.model, key) })
			},
			"increment": func(t *rapid.T) { span(t, func(key string) { f.increment(&live, key) }) },
			"in parts": func(t *rapid.T) {
				fork, ok := f.Fork(&live.tree)
				if !ok {
					t.Skip("it is too low")
				}
				span(t, func(key string) { must(t, f.Delete(fork.Part(key), key)); delete(live.model, key) })
				span(t, func(key string) { must(t, f.Put(fork.Part(key), key, 4)); live.model[key] = 4 })
				f.Join(fork)
			},
			"checkpoint": func(*rapid.T) { live.tree = f.checkpoint(live.tree) },
			"snapshot": func(*rapid.T) {
				f.Freeze()
				snapshots = append(snapshots, twin{live.tree, maps.Clone(live.model)})
			},
		})
		for _, old := range append(snapshots, live) {
			f.check(old, key(rapid.IntRange(0, keySpace).Draw(t, "from")))
			f.checkDiff(old, live)
			f.checkDiff(live, old)
		}
	})
}

func (f *forest) increment(w *twin, key string) {
	slot, err := f.Slot(&w.tree, key)
	must(f.t, err)
	if (slot != nil) != (w.model[key] != 0) {
		f.t.Fatalf("key %s has slot %v and value %d", key, slot, w.model[key])
	}
	if slot != nil {
		*slot++
		w.model[key]++
	}
}

func (f *forest) check(w twin, from string) {
	f.shape(w.tree)
	for i := range keySpace {
		value, found, err := f.Get(w.tree, key(i))
		if want := w.model[key(i)]; err != nil || value != want || found != (want != 0) {
			f.t.Fatalf("Get(%s) = %d, %v, %v; want %d", key(i), value, found, err, want)
		}
	}
	keys := slices.Sorted(maps.Keys(w.model))
	for _, from := range []string{"", from} {
		first, _ := slices.BinarySearch(keys, from)
		if got := f.keysFrom(w.tree, from); !slices.Equal(got, keys[first:]) {
			f.t.Fatalf("from %q: got %v, want %v", from, got, keys[first:])
		}
	}
}

func (f *forest) diff(before, after numbers) []btree.Pair[uint64] {
	return f.differences(f.Diff(before, after))
}

func (f *forest) differences(d *btree.Differ[uint64]) (pairs []btree.Pair[uint64]) {
	for {
		pair, ok, err := d.Next()
		if must(f.t, err); !ok {
			return pairs
		}
		if pair.Before != pair.After {
			pairs = append(pairs, pair)
		}
	}
}

func (f *forest) checkDiff(before, after twin) {
	var want []btree.Pair[uint64]
	for i := range keySpace {
		if a, b := before.model[key(i)], after.model[key(i)]; a != b {
			want = append(want, btree.Pair[uint64]{Key: key(i), Before: a, After: b})
		}
	}
	if got := f.diff(before.tree, after.tree); !slices.Equal(got, want) {
		f.t.Fatalf("diff: got %v, want %v", got, want)
	}
	middle := key(keySpace / 2)
	for _, prefix := range []string{middle, middle[:len(middle)-1]} {
		want := slices.DeleteFunc(slices.Clone(want), func(p btree.Pair[uint64]) bool { return !strings.HasPrefix(p.Key, prefix) })
		if got := f.differences(f.DiffPrefix(before.tree, after.tree, prefix)); !slices.Equal(got, want) {
			f.t.Fatalf("diff of %s: got %v, want %v", prefix, got, want)
		}
	}
}

func TestNodesSplitAndMerge(t *testing.T) {
	const fanout, n = 16, 16 * 16 * 16
	f := newForest(t, fanout)
	all := f.filled(n)
	if height, leaves := f.shape(all); height != 3 || leaves != n/fanout {
		t.Fatalf("keys appended in order made %d leaves under %d levels, want full ones", leaves, height)
	}
	for i := range n {
		if i%fanout != 0 {
			must(t, f.Delete(&all, key(i)))
		}
	}
	if _, leaves := f.shape(f.checkpoint(all)); leaves > n/fanout/4 {
		t.Errorf("%d leaves are left for %d keys", leaves, n/fanout)
	}
	for i := 1; i < n; i++ {
		must(t, f.Delete(&all, key(i)))
	}
	if height, _ := f.shape(f.checkpoint(all)); height != 1 {
		t.Errorf("one key lies under %d levels", height)
	}
}

func TestAnEditLoadsOnlyItsPath(t *testing.T) {
	f := newForest(t, 4)
	all := f.filled(1024)
	height, _ := f.shape(all)
	for i := 0; i < 1024; i += 37 {
		put, deleted := all, all
		if n := f.loads(func() { must(t, f.Put(&put, key(i)+"x", 1)) }); n != height {
			t.Errorf("a Put loaded %d blocks of a tree %d high", n, height)
		}
		if n := f.loads(func() { must(t, f.Delete(&deleted, key(i))) }); n != height {
			t.Errorf("a Delete loaded %d blocks of a tree %d high", n, height)
		}
	}
}

// spoilt fails to load one block.
type spoilt struct {
	block.Source
	bad block.Hash
}

func (s spoilt) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	if ref.Hash == s.bad {
		return nil, ref.Corrupt("spoilt by the test")
	}
	return s.Source.Load(ref, decode)
}

func TestADamagedNodeStopsOnlyThoseWhoNeedIt(t *testing.T) {
	f := newForest(t, 8)
	all := f.filled(24)
	root, err := f.Root(all)
	must(t, err)
	f.Source = spoilt{f.blocks, root.Children[1].Ref().Hash}
	if err := f.Put(&all, key(9), 2); !errors.Is(err, api.Code_CORRUPT) {
		t.Errorf("a Put into the damaged leaf gave %v", err)
	}
	for i := range 7 {
		must(t, f.Delete(&all, key(i)))
	}
	all = f.checkpoint(all) // which would like to join the first leaf to the damaged one
	f.Source = f.blocks
	if keys := f.keysFrom(all, ""); len(keys) != 17 {
		t.Errorf("the tree holds %v", keys)
	}
}

func TestADiffOfAPrefixLoadsOnlyItsPaths(t *testing.T) {
	f := newForest(t, 4)
	before := f.filled(1024)
	after := before
	for i := range 1024 {
		must(t, f.Put(&after, key(i), 9999))
	}
	after = f.checkpoint(after)
	height, _ := f.shape(after)
	var pairs []btree.Pair[uint64]
	if n := f.loads(func() { pairs = f.differences(f.DiffPrefix(before, after, key(501))) }); n > 2*height || len(pairs) != 1 {
		t.Errorf("it found %v, and loaded %d blocks of two trees %d high", pairs, n, height)
	}
}
