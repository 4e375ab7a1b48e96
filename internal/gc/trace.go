package gc

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/coppicefs/coppice/internal/block"
	"github.com/coppicefs/coppice/internal/namespace"
	"github.com/coppicefs/coppice/internal/retry"
	"github.com/coppicefs/coppice/internal/tree"
)

const (
	// readAhead is how many packs a trace has on their way from the store.
	readAhead = 16
	// maxFrontier is how many nodes may wait for their packs, at about 100 bytes each.
	maxFrontier = 2 << 20
)

// tracer finds the live extents of packs.
//
// It goes pack by pack, not node by node: a request costs as much as megabytes
// do, and the server's cache is left alone. A parent is written after its
// children, so taking the newest pack first means that each is read once, with
// all that points into it known. If that lets the frontier outgrow its bound,
// the oldest goes first instead, which drains it at the price of second reads.
type tracer struct {
	from  uint64
	limit int // of the frontier
	fetch func(context.Context, block.PackID) (block.Source, error)

	uploads  uploads
	live     map[block.PackID]extents // for nodes, exact and tidy: they double as the visited set
	frontier map[block.PackID]map[uint32]block.Ref
	order    []block.PackID // the frontier's packs, oldest first
	waiting  int            // the frontier's nodes
	fetches  map[block.PackID]*fetch

	blocks, bytes uint64
}

type fetch struct {
	done   chan struct{}
	source block.Source
	err    error
}

func newTracer(from uint64, read func(context.Context, block.PackID) (block.Source, error)) *tracer {
	return &tracer{
		from: from, limit: maxFrontier, fetch: read,
		live: map[block.PackID]extents{}, frontier: map[block.PackID]map[uint32]block.Ref{}, fetches: map[block.PackID]*fetch{},
	}
}

func comparePacks(a, b block.PackID) int {
	return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(a.Nonce, b.Nonce), cmp.Compare(a.Part, b.Part))
}

// root marks a folded entry, and queues what lies beneath it.
func (t *tracer) root(e *namespace.Entry) { t.entry(e, t.queue) }

func (t *tracer) entry(e *namespace.Entry, descend func(*block.Ref)) {
	if ref := e.Children.Ref(); ref != nil {
		descend(ref)
	}
	if e.Form == namespace.Chunked {
		t.uploads.mark(e.Extra.Ticket)
	}
	if body := e.Body; body != nil && body.Pack.Number >= t.from {
		x := t.live[body.Pack].add(extentOf(body))
		if len(x) >= 2*maxExtents {
			x = x.tidy().coarsen(maxExtents)
		}
		t.live[body.Pack] = x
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
			if id := t.order[next+i*step]; t.fetches[id] == nil && (i == 0 || len(t.fetches) < 2*readAhead) {
				f := &fetch{done: make(chan struct{})}
				t.fetches[id] = f
				wg.Go(func() {
					defer close(f.done)
					f.source, f.err = t.fetch(ctx, id)
				})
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

// tracePack visits the frontier's nodes in one pack, and all that they reach within it.
func (t *tracer) tracePack(ctx context.Context, id block.PackID) error {
	f, stack := t.fetches[id], slices.Collect(maps.Values(t.frontier[id]))
	delete(t.fetches, id)
	delete(t.frontier, id)
	t.waiting -= len(stack)
	if <-f.done; f.err != nil {
		return f.err
	}
	descend := func(ref *block.Ref) {
		if ref.Pack == id {
			stack = append(stack, *ref)
		} else {
			t.queue(ref)
		}
	}
	earlier, visited := t.live[id], map[uint32]extent{}
	for len(stack) > 0 {
		ref := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if _, seen := visited[ref.Offset]; seen || earlier.covers(ref.Offset) {
			continue
		}
		node, err := t.open(ctx, f, &ref)
		if err != nil {
			return err
		}
		visited[ref.Offset] = extentOf(&ref)
		t.blocks, t.bytes = t.blocks+1, t.bytes+uint64(ref.Length)
		for _, child := range node.Children {
			descend(child.Ref())
		}
		for _, e := range node.Values {
			t.entry(e, descend)
		}
	}
	t.live[id] = slices.Clone(slices.AppendSeq(earlier, maps.Values(visited)).tidy())
	return nil
}

// open decodes a node, and fetches its pack again if it came damaged.
func (t *tracer) open(ctx context.Context, f *fetch, ref *block.Ref) (tree.Node[*namespace.Entry], error) {
	for damage := retry.Damage(0); ; {
		node, err := namespace.NewReader(f.source).Root(tree.At[*namespace.Entry](ref))
		if !damage.Doubt(err) {
			return node, err
		}
		if f.source, err = t.fetch(ctx, ref.Pack); err != nil {
			return node, err
		}
	}
}
