package namespace

import (
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/internal/block"
	"github.com/coppicefs/coppice/internal/tree"
	"github.com/coppicefs/coppice/internal/wire"
)

const (
	// maxLeafData is the most bytes of a file that stay in its leaf: a ref to them would save nothing.
	maxLeafData = 64
	// stackDepth is how many directories deep a fold goes on one goroutine's stack.
	// Moves can make a tree as deep as they like, and one stack has a limit.
	stackDepth = 1024
)

// Folder writes out what is dirty beneath an entry. It goes depth first, so
// that what is deleted together, or read together, lies together in a pack.
type Folder struct {
	nodes  tree.Folder[*Entry]
	bodies *block.Writer
	depth  int
}

// NewFolder returns a Folder that adds to these writers. The caller flushes them.
func NewFolder(r Reader, nodes, bodies *block.Writer) *Folder {
	f := &Folder{bodies: bodies}
	f.nodes = tree.Folder[*Entry]{Reader: r.Reader, Writer: nodes, Append: f.Append}
	return f
}

// TidyFrom gives f a source to wait for when it tidies a large directory. See tree.Folder.Cold.
func (f *Folder) TidyFrom(src block.Source) { f.nodes.Cold = src }

// Append folds e and encodes the result.
func (f *Folder) Append(b []byte, e *Entry) ([]byte, error) {
	folded, err := f.Fold(e)
	return folded.Append(b), err
}

// Fold returns an equal of e that depends on blocks alone.
func (f *Folder) Fold(e *Entry) (folded Entry, err error) {
	folded = *e
	folded.owner = 0
	switch {
	case e.Children.Dirty():
		folded.Children, err = f.foldChildren(e.Children)
	case len(e.Data) > maxLeafData && (e.Form == Small || e.Form == Chunked):
		folded.Data, folded.Body = "", f.bodies.Add(wire.View(e.Data))
	}
	return folded, err
}

func (f *Folder) foldChildren(t tree.Tree[*Entry]) (tree.Tree[*Entry], error) {
	f.depth++
	defer func() { f.depth-- }()
	if f.depth%stackDepth != 0 {
		return f.nodes.Fold(t)
	}
	var folded tree.Tree[*Entry]
	done := make(chan error)
	go func() {
		var err error
		folded, err = f.nodes.Fold(t)
		done <- err
	}()
	err := <-done
	return folded, err
}

// Share folds most of what is dirty beneath root on several cores, one for each
// of lanes. A node remembers its block, so a Fold of root then has little left to do.
// The lanes' writers must be of the same fold as the one that does that.
func Share(root *Entry, lanes []*Folder) error {
	const partsPerLane = 64
	parts := lanes[0].parts(root.Children, partsPerLane*len(lanes))
	var next atomic.Int64
	var g errgroup.Group
	for _, lane := range lanes {
		g.Go(func() (err error) {
			for i := next.Add(1); i <= int64(len(parts)) && err == nil; i = next.Add(1) {
				_, err = lane.nodes.Fold(parts[i-1])
			}
			return err
		})
	}
	return g.Wait()
}

// parts descends from t, a level at a time, until it has found enough dirty trees.
func (f *Folder) parts(t tree.Tree[*Entry], enough int) (parts []tree.Tree[*Entry]) {
	level := []tree.Tree[*Entry]{t}
	for depth := 0; depth < branchDepth && len(level) > 0 && len(parts)+len(level) < enough; depth++ {
		var below []tree.Tree[*Entry]
		for _, t := range level {
			if f.nodes.Tidies(t) {
				parts = append(parts, t)
			} else if t.Dirty() {
				n, _ := f.nodes.Root(t) // a dirty node needs no loading
				below = append(below, n.Children...)
				for _, e := range n.Values {
					below = append(below, e.Children)
				}
			}
		}
		level = slices.DeleteFunc(below, func(t tree.Tree[*Entry]) bool { return !t.Dirty() })
	}
	return append(parts, level...)
}

// Folded reports whether e can be encoded as it is.
func (e *Entry) Folded() bool { return !e.Children.Dirty() }
