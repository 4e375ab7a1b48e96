package gc

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// maxFrontier is how many nodes may wait for their packs, at about 100 bytes each.
var maxFrontier = 2 << 20

// readAhead is how many packs a trace reads and surveys at a time.
const readAhead = 16

// tracer finds the live spans of packs.
//
// It goes pack by pack, not node by node: a request costs as much as megabytes
// do, and the server's cache is left alone. A parent is written after its
// children, so taking the newest pack first means that each is read once, with
// all that points into it known. If that lets the frontier outgrow its bound,
// the oldest goes first instead, which drains it at the price of second reads.
//
// The packs that are next in line are read and surveyed side by side, from the
// nodes known to be wanted by then. Only marking is done one pack at a time.
type tracer struct {
	from  uint64
	limit int // of the frontier
	fetch func(context.Context, block.PackID) (block.Source, error)
	meet  func(*block.Ref) // If it is set, it is given each live block, from many goroutines and maybe more than once.

	chunks   chunkMarks
	live     map[block.PackID]spans // for nodes, exact and merged: they double as the visited set
	frontier map[block.PackID]map[uint32]block.Ref
	order    []block.PackID // the frontier's packs, oldest first
	waiting  int            // the frontier's nodes
	surveys  map[block.PackID]*survey

	blocks, bytes uint64
}

func newTracer(from uint64, read func(context.Context, block.PackID) (block.Source, error)) *tracer {
	return &tracer{
		from: from, limit: maxFrontier, fetch: read,
		live: map[block.PackID]spans{}, frontier: map[block.PackID]map[uint32]block.Ref{}, surveys: map[block.PackID]*survey{},
	}
}

func comparePacks(a, b block.PackID) int {
	return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(a.Nonce, b.Nonce), cmp.Compare(a.Part, b.Part))
}

// root marks a checkpointed entry, and queues what lies beneath it.
func (t *tracer) root(e *namespace.Entry) {
	found := references{meet: t.meet}
	found.note(e, t.queue)
	t.mark(found)
}

func (t *tracer) mark(found references) {
	for _, chunk := range found.chunks {
		t.chunks.add(chunk)
	}
	for pack, bodies := range found.bodies {
		if pack.Number < t.from {
			continue
		}
		x := append(t.live[pack], bodies...)
		if len(x) >= 2*maxSpans {
			x = slices.Clone(x.merge().coarsen(maxSpans))
		}
		t.live[pack] = x
	}
}

func (t *tracer) queue(ref *block.Ref) {
	if ref.Pack.Number < t.from || t.live[ref.Pack].covers(ref.Offset) {
		return
	}
	refs := t.frontier[ref.Pack]
	if refs == nil {
		refs = map[uint32]block.Ref{}
		i, _ := slices.BinarySearchFunc(t.order, ref.Pack, comparePacks)
		t.frontier[ref.Pack], t.order = refs, slices.Insert(t.order, i, ref.Pack)
	}
	before := len(refs)
	refs[ref.Offset] = *ref
	t.waiting += len(refs) - before
}

// run traces from the roots given so far. Whenever it calls between, all that
// a marked node refers to is marked too, or is in the frontier.
func (t *tracer) run(ctx context.Context, between func() error) error {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for len(t.order) > 0 {
		next, step := len(t.order)-1, -1
		if t.waiting > t.limit {
			next, step = 0, 1
		}
		for i := range min(readAhead, len(t.order)) {
			if id := t.order[next+i*step]; t.surveys[id] == nil && (i == 0 || len(t.surveys) < 2*readAhead) {
				s, wanted := t.newSurvey(id), slices.Collect(maps.Values(t.frontier[id]))
				t.surveys[id] = s
				wg.Go(func() { s.begin(ctx, wanted) })
			}
		}
		id := t.order[next]
		t.order = slices.Delete(t.order, next, next+1)
		if err := t.tracePack(ctx, id); err != nil {
			return err
		}
		if err := between(); err != nil {
			return err
		}
	}
	return nil
}

// tracePack marks the frontier's nodes in one pack, and all that they reach within it.
func (t *tracer) tracePack(ctx context.Context, id block.PackID) error {
	s, wanted := t.surveys[id], slices.Collect(maps.Values(t.frontier[id]))
	delete(t.surveys, id)
	delete(t.frontier, id)
	t.waiting -= len(wanted)
	if err := s.finish(ctx, wanted); err != nil {
		return err
	}
	for i := range s.elsewhere {
		t.queue(&s.elsewhere[i])
	}
	t.mark(s.references)
	t.live[id] = slices.Clone(slices.AppendSeq(t.live[id], maps.Values(s.visited)).merge())
	t.blocks, t.bytes = t.blocks+uint64(len(s.visited)), t.bytes+s.bytes
	return nil
}
