package gc

import (
	"context"
	"slices"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/extent"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// references are what some entries keep, other than nodes.
type references struct {
	bodies map[block.PackID]spans
	chunks []chunkID
	meet   func(*block.Ref) // This is the tracer's. It may be nil.
}

func (r *references) met(ref *block.Ref) {
	if r.meet != nil {
		r.meet(ref)
	}
}

func (r *references) note(e *namespace.Entry, descend func(*block.Ref)) {
	if ref := e.Children.Ref(); ref != nil {
		descend(ref)
	}
	if e.Form == namespace.Large {
		r.noteExtents(e.Extents(), descend)
		return
	}
	if body := e.Body; body != nil {
		if r.bodies == nil {
			r.bodies = map[block.PackID]spans{}
		}
		r.bodies[body.Pack] = r.bodies[body.Pack].add(spanOf(body))
		r.met(body)
	}
}

func (r *references) noteExtents(t extent.Tree, descend func(*block.Ref)) {
	t.Walk(func(x extent.Extent) {
		if x.Kind == extent.Stored {
			r.chunks = append(r.chunks, chunkID{x.Chunk.Lease, x.Chunk.Hash})
		}
	}, func(stored extent.Tree) { descend(stored.Ref) })
}

// survey is what some nodes of one pack lead to. It shares nothing with
// its tracer, so many can be made at once, and a progress record ignores them.
type survey struct {
	pack    block.PackID
	earlier spans // traced before it began
	fetch   func(context.Context, block.PackID) (block.Source, error)

	begun  chan struct{} // closed when begin returns; it guards what follows
	err    error
	source block.Source

	references
	visited   map[uint32]span
	elsewhere []block.Ref // nodes in other packs
	bytes     uint64
}

func (t *tracer) newSurvey(pack block.PackID) *survey {
	return &survey{
		pack: pack, earlier: slices.Clone(t.live[pack]), fetch: t.fetch, begun: make(chan struct{}),
		references: references{meet: t.meet}, visited: map[uint32]span{},
	}
}

// begin reads the pack, and visits the nodes that are wanted so far.
func (s *survey) begin(ctx context.Context, wanted []block.Ref) {
	defer close(s.begun)
	if s.source, s.err = s.fetch(ctx, s.pack); s.err == nil {
		s.err = s.visit(ctx, wanted)
	}
}

// finish visits those that newer packs have added since.
func (s *survey) finish(ctx context.Context, wanted []block.Ref) error {
	if <-s.begun; s.err != nil {
		return s.err
	}
	return s.visit(ctx, wanted)
}

func (s *survey) visit(ctx context.Context, stack []block.Ref) error {
	descend := func(ref *block.Ref) {
		if ref.Pack == s.pack {
			stack = append(stack, *ref)
		} else {
			s.elsewhere = append(s.elsewhere, *ref)
		}
	}
	for len(stack) > 0 {
		ref := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if _, seen := s.visited[ref.Offset]; seen || s.earlier.covers(ref.Offset) {
			continue
		}
		data, err := s.open(ctx, &ref)
		if err != nil {
			return err
		}
		s.visited[ref.Offset] = spanOf(&ref)
		s.met(&ref)
		s.bytes += uint64(ref.Length)
		if err := s.noteNode(&ref, data, descend); err != nil {
			return err
		}
	}
	return nil
}

// noteNode notes all that a node of a directory, or of a file's extents, refers to.
func (r *references) noteNode(ref *block.Ref, data string, descend func(*block.Ref)) error {
	if extent.IsNode(data) {
		value, err := ref.Parse(data, extent.DecodeBlock)
		if node, ok := value.(*extent.Node); ok {
			r.noteExtents(node.Tree(), descend)
		}
		return err
	}
	node, err := namespace.NewReader(loaded(data)).Root(btree.At[*namespace.Entry](ref))
	if err != nil {
		return err
	}
	for _, child := range node.Children {
		descend(child.Ref())
	}
	for _, e := range node.Values {
		r.note(e, descend)
	}
	return nil
}

// loaded is a block.Source of one block, which has been checked already.
type loaded string

func (l loaded) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	return ref.Parse(string(l), decode)
}

func (loaded) Prefetch([]*block.Ref, block.Decoder) {}

// open returns the bytes of a node, and fetches the pack again if it came damaged.
func (s *survey) open(ctx context.Context, ref *block.Ref) (string, error) {
	for damage := retry.Damage(0); ; {
		data, err := block.Bytes(s.source, ref)
		if !damage.Doubt(err) {
			return data, err
		}
		s.source, err = s.fetch(ctx, s.pack)
		if err != nil {
			return "", err
		}
	}
}
