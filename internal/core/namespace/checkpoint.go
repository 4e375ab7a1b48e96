package namespace

import (
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/extent"
)

var (
	// minSharedBody is the size from which a body is written only once, however many clones of its file there are.
	minSharedBody = 1 << 10
	// stackDepth is how many directories deep a checkpoint goes on one goroutine's stack.
	// Moves can make a tree as deep as they like, and one stack has a limit.
	stackDepth = 1024
)

// maxLeafData is the most bytes of a file that stay in its leaf: a ref to them would save nothing.
const maxLeafData = 64

// Checkpointer writes out what is dirty beneath an entry. It goes depth first, so
// that what is deleted together, or read together, lies together in a pack.
type Checkpointer struct {
	nodes  btree.Checkpointer[*Entry]
	bodies *block.Writer
	depth  int
	// written has the bodies that clones may share. It holds no memory that the tree being written does not.
	written map[bodyID]*block.Ref
}

// bodyID identifies a body by where it lies in memory, which costs nothing to find out and is the same in every clone.
type bodyID struct {
	first *byte
	size  int
}

// NewCheckpointer returns a Checkpointer that adds to these writers. The caller flushes them.
func NewCheckpointer(r Reader, nodes, bodies *block.Writer) *Checkpointer {
	f := &Checkpointer{bodies: bodies, written: map[bodyID]*block.Ref{}}
	f.nodes = btree.Checkpointer[*Entry]{Reader: r.Reader, Writer: nodes, Append: f.Append}
	return f
}

// CompactFrom gives f a source to wait for when it compacts a large directory. See btree.Checkpointer.Cold.
func (f *Checkpointer) CompactFrom(src block.Source) { f.nodes.Cold = src }

// Append writes out what is dirty beneath e, and encodes the result.
func (f *Checkpointer) Append(b []byte, e *Entry) ([]byte, error) {
	checkpointed, err := f.Checkpoint(e)
	return checkpointed.Append(b), err
}

// Checkpoint returns an equal of e that depends on blocks alone.
func (f *Checkpointer) Checkpoint(e *Entry) (checkpointed Entry, err error) {
	checkpointed = *e
	checkpointed.owner = 0
	switch {
	case e.Children.Dirty():
		checkpointed.Children, err = f.checkpointChildren(e.Children)
	case e.extents != nil && !fitsLeaf(e.extents):
		checkpointed.setExtents(extent.Checkpoint(f.nodes.Writer, e.Extents()))
	case len(e.Data) > maxLeafData && e.Form == Small:
		checkpointed.Data = ""
		checkpointed.Body = f.writeBody(e.Data)
	}
	return checkpointed, err
}

func (f *Checkpointer) writeBody(data string) *block.Ref {
	if len(data) < minSharedBody {
		return f.bodies.Add(codec.View(data))
	}
	id := bodyID{unsafe.StringData(data), len(data)}
	if f.written[id] == nil {
		f.written[id] = f.bodies.Add(codec.View(data))
	}
	return f.written[id]
}

// fitsLeaf reports whether a file's extents are so few that they stay in its entry.
func fitsLeaf(n *extent.Node) bool {
	const maxLeafExtents = 2
	large := func(x extent.Extent) bool { return len(x.Data) > maxLeafData }
	return n.Height == 0 && len(n.Extents) <= maxLeafExtents && !slices.ContainsFunc(n.Extents, large)
}

// HasBytesBesideAChunk reports whether a checkpoint would leave in e itself both a few of the file's bytes and a reference.
func (e *Entry) HasBytesBesideAChunk() bool {
	has := func(kind extent.Kind) bool {
		return slices.ContainsFunc(e.extents.Extents, func(x extent.Extent) bool { return x.Kind == kind })
	}
	return e.extents != nil && fitsLeaf(e.extents) && has(extent.Inline) && has(extent.Stored)
}

// WithStoredExtents returns an equal of a Large file whose extents are in a block, however few they are.
func (f *Checkpointer) WithStoredExtents(e *Entry) *Entry {
	stored := *e
	stored.owner = 0
	stored.setExtents(extent.Checkpoint(f.nodes.Writer, e.Extents()))
	return &stored
}

func (f *Checkpointer) checkpointChildren(t btree.Tree[*Entry]) (btree.Tree[*Entry], error) {
	f.depth++
	defer func() { f.depth-- }()
	if f.depth%stackDepth != 0 {
		return f.nodes.Checkpoint(t)
	}
	var checkpointed btree.Tree[*Entry]
	done := make(chan error)
	go func() {
		var err error
		checkpointed, err = f.nodes.Checkpoint(t)
		done <- err
	}()
	err := <-done
	return checkpointed, err
}

// Share writes out most of what is dirty beneath root on several cores, one for each
// of lanes. A node remembers its block, so a Checkpoint of root then has little left to do.
// The lanes' writers must be of the same checkpoint as the one that does that.
func Share(root *Entry, lanes []*Checkpointer) error {
	const partsPerLane = 64
	parts := lanes[0].parts(root.Children, partsPerLane*len(lanes))
	var next atomic.Int64
	var g errgroup.Group
	for _, lane := range lanes {
		g.Go(func() (err error) {
			for i := next.Add(1); i <= int64(len(parts)) && err == nil; i = next.Add(1) {
				_, err = lane.nodes.Checkpoint(parts[i-1])
			}
			return err
		})
	}
	return g.Wait()
}

// parts descends from t, a level at a time, until it has found enough dirty trees.
func (f *Checkpointer) parts(t btree.Tree[*Entry], enough int) (parts []btree.Tree[*Entry]) {
	level := []btree.Tree[*Entry]{t}
	for depth := 0; depth < branchDepth && len(level) > 0 && len(parts)+len(level) < enough; depth++ {
		var below []btree.Tree[*Entry]
		for _, t := range level {
			if f.nodes.WillCompact(t) {
				parts = append(parts, t)
			} else if t.Dirty() {
				n, _ := f.nodes.Root(t) // a dirty node needs no loading
				below = append(below, n.Children...)
				for _, e := range n.Values {
					below = append(below, e.Children)
				}
			}
		}
		level = slices.DeleteFunc(below, func(t btree.Tree[*Entry]) bool { return !t.Dirty() })
	}
	return append(parts, level...)
}

// Checkpointed reports whether e can be encoded as it is, in a bounded size.
func (e *Entry) Checkpointed() bool {
	return !e.Children.Dirty() && (e.extents == nil || e.extents.Height == 0)
}
