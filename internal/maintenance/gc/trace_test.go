package gc

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// fixture builds checkpointed trees by hand.
type fixture struct {
	block.Memory
	t            testing.TB
	writer       *block.Writer
	checkpointer *namespace.Checkpointer
	packs        uint64
	fetches      atomic.Uint64
}

// nextPack starts a pack with a higher number.
func (s *fixture) nextPack() {
	if s.writer != nil {
		s.writer.Flush()
	}
	s.packs++
	s.writer = block.NewWriter(block.PackID{Number: s.packs, Kind: block.Nodes}, s.Store)
	s.checkpointer = namespace.NewCheckpointer(namespace.NewReader(s), s.writer, nil)
}

func (s *fixture) dir(children ...*namespace.Entry) *namespace.Entry {
	dir, nodes := namespace.NewRoot(), btree.NewEditor(namespace.NewReader(s).Reader)
	for i, child := range children {
		if err := nodes.Put(&dir.Children, fmt.Sprint(i), child); err != nil {
			s.t.Fatal(err)
		}
	}
	checkpointed, err := s.checkpointer.Checkpoint(dir)
	if err != nil {
		s.t.Fatal(err)
	}
	return &checkpointed
}

// trace also returns the most nodes that ever waited.
func (s *fixture) trace(root *namespace.Entry, limit int) (t *tracer, peak int) {
	s.writer.Flush()
	t = newTracer(0, func(context.Context, block.PackID) (block.Source, error) {
		s.fetches.Add(1)
		return s, nil
	})
	t.limit = limit
	t.root(root)
	err := t.run(s.t.Context(), func() error {
		peak = max(peak, t.waiting)
		return nil
	})
	if err != nil {
		s.t.Fatal(err)
	}
	return t, peak
}

func TestTraceVisitsSharedNodesOnceAtAnyDepth(t *testing.T) {
	const depth = 50_000 // and so 2^50,000 paths
	s, root := &fixture{t: t}, namespace.NewRoot()
	for i := range depth {
		if i%1000 == 0 {
			s.nextPack()
		}
		root = s.dir(root, root)
	}
	if got, _ := s.trace(root, maxFrontier); got.blocks != depth || s.fetches.Load() != s.packs {
		t.Errorf("%d blocks of %d were traced, in %d reads of %d packs", got.blocks, depth, s.fetches.Load(), s.packs)
	}
}

func TestFullFrontierCostsOnlyReads(t *testing.T) {
	s, r := &fixture{t: t}, rand.New(rand.NewPCG(1, 2))
	var leaves, parents []*namespace.Entry
	for i := range 5000 {
		if i%100 == 0 {
			s.nextPack()
		}
		leaves = append(leaves, s.dir(namespace.NewRoot()))
	}
	for range 60 {
		s.nextPack()
		r.Shuffle(len(leaves), func(i, j int) { leaves[i], leaves[j] = leaves[j], leaves[i] })
		parents = append(parents, s.dir(leaves[:50]...))
	}
	root := s.dir(parents...)
	free, freePeak := s.trace(root, maxFrontier)
	bound, boundPeak := s.trace(root, 200)
	if !reflect.DeepEqual(free.live, bound.live) || free.blocks != bound.blocks {
		t.Errorf("the marks differ: %d blocks against %d", free.blocks, bound.blocks)
	}
	if freePeak < 1000 || boundPeak > 200+50 {
		t.Errorf("the frontier came to %d without a bound, and to %d with one", freePeak, boundPeak)
	}
}

// spansOf reads pairs of bytes as a start and a length.
func spansOf(data []byte) (x spans) {
	for ; len(data) >= 2; data = data[2:] {
		x = x.add(span{uint32(data[0]), uint32(data[0]) + 1 + uint32(data[1]%8)})
	}
	return x
}

// No live byte is lost by coarsening, and each is copied from where the forwarding has it.
func FuzzExtents(f *testing.F) {
	f.Add([]byte{9, 1, 0, 3, 20, 2, 30, 0, 4, 1, 40, 7}, []byte{0, 7, 8, 3, 21, 7, 42, 1}, uint8(2))
	f.Fuzz(func(t *testing.T, marked, forwarded []byte, limit uint8) {
		x, present := spansOf(marked).merge().coarsen(1+int(limit)), spansOf(forwarded).merge()
		if len(x) > 1+int(limit) {
			t.Fatalf("%d spans are left", len(x))
		}
		forward, place := new(catalog.Forward), map[uint32]uint32{}
		for _, e := range present {
			forward.From, forward.Length = append(forward.From, e.start), append(forward.Length, e.end-e.start)
			forward.To = append(forward.To, uint32(len(place)))
			for b := e.start; b < e.end; b++ {
				place[b] = uint32(len(place))
			}
		}
		pieces := x.pieces(forward)
		for _, e := range spansOf(marked) {
			for b := e.start; b < e.end; b++ {
				want, there := place[b]
				i := slices.IndexFunc(pieces, func(p piece) bool { return p.start <= b && b < p.end })
				if !x.covers(b) || there != (i >= 0) || there && pieces[i].at+b-pieces[i].start != want {
					t.Fatalf("byte %d is lost or misplaced in %v", b, pieces)
				}
			}
		}
	})
}

func FuzzProgress(f *testing.F) {
	t := newTracer(0, nil)
	t.live[block.PackID{Number: 3}] = spans{{15, 90}}
	t.chunks = newChunkMarks(2, 9, 77, maxMarks)
	t.chunks.add(chunkID{lease: block.WriteLease{Number: 5}})
	t.queue(&block.Ref{Offset: 15, Length: 9})
	f.Add(t.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		first, second := newTracer(0, nil), newTracer(0, nil)
		if first.decode(string(data)) == nil && (second.decode(string(first.encode())) != nil || !reflect.DeepEqual(first, second)) {
			t.Error("it does not survive being saved again")
		}
	})
}
