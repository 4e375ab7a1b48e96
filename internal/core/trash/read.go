package trash

import (
	"errors"
	"iter"
	"slices"
	"sort"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// Reader reads the trash.
type Reader struct {
	nodes btree.Reader[*namespace.Entry]
}

// NewReader reads through src.
func NewReader(src block.Source) Reader {
	return Reader{btree.Reader[*namespace.Entry]{Format: format(), Source: src}}
}

// span is a tree, and two IDs between which all its items lie.
type span struct {
	tree     tree
	from, to ID
}

// spans returns the trees of t, the oldest first.
func (t Trash) spans() []span {
	var spans []span
	var from ID
	for _, run := range t.base.Runs {
		spans = append(spans, span{btree.At[*namespace.Entry](run.Root), from, run.End.ID})
		from = run.End.ID
	}
	if !t.recent.Empty() {
		spans = append(spans, span{t.recent, t.base.End.ID, t.End.ID})
	}
	return spans
}

// positionOf reads the start of a key. Inner nodes have whole keys too, so they can be searched by ID or by time.
func positionOf(key btree.Key) Position { return DecodePosition(codec.NewReader(key.Text)) }

// children returns the spans of the children of n, which is the root of s.
func (s span) children(n btree.Node[*namespace.Entry]) []span {
	children := make([]span, len(n.Children))
	for i, child := range n.Children {
		children[i] = span{child, s.from, s.to}
		if i > 0 && i < len(n.Keys) {
			children[i].from = positionOf(n.Keys[i]).ID
			children[i-1].to = children[i].from
		}
	}
	return children
}

// load returns the root of a tree. A reader with an old state may find that the collector has been there.
func (r Reader) load(t tree) (btree.Node[*namespace.Entry], error) {
	n, err := r.nodes.Root(t)
	return n, overtaken(err)
}

func overtaken(err error) error {
	if errors.Is(err, api.Code_EXPIRED) {
		return api.Errorf(api.Code_UNAVAILABLE, "", "the trash has changed while it was being read")
	}
	return err
}

func (r Reader) isRemoved(t Trash, id ID) bool {
	if t.removed.Empty() {
		return false
	}
	_, removed, _ := r.nodes.Get(t.removed, id.prefix()) // It is all in memory.
	return removed
}

// Get returns one item. If there is none, its Entry is nil.
func (r Reader) Get(t Trash, id ID) (Item, error) {
	if r.isRemoved(t, id) {
		return Item{}, nil
	}
	for item, err := range r.Scan(t, Range{From: id, To: id.Next()}) {
		if err != nil {
			return Item{}, err
		}
		return item, nil
	}
	return Item{}, nil
}

// Recent yields the items that the next checkpoint will add to the stored tree. It reads no block.
func (r Reader) Recent(t Trash) iter.Seq[Item] {
	return func(yield func(Item) bool) {
		t.base.Runs = nil
		for item, err := range r.Scan(t, Range{To: Newest}) {
			if err == nil && !yield(item) {
				return
			}
		}
	}
}

// Range selects the items from one ID up to, and not including, another.
type Range struct {
	From, To    ID
	NewestFirst bool
}

// Scan yields the items of a range. For a node that cannot be read it yields an error, with
// an item that has only an ID: the first after that node. A caller that goes on gets the rest.
func (r Reader) Scan(t Trash, want Range) iter.Seq2[Item, error] {
	if want.From.Before(t.Floor.ID) {
		want.From = t.Floor.ID
	}
	return func(yield func(Item, error) bool) {
		r.scanAll(t.spans(), want, func(item Item, err error) bool {
			return err == nil && r.isRemoved(t, item.ID) || yield(item, err)
		})
	}
}

func (r Reader) scanAll(spans []span, want Range, yield func(Item, error) bool) bool {
	spans = slices.DeleteFunc(spans, func(s span) bool { return !s.from.Before(want.To) || !want.From.Before(s.to) })
	if !want.From.Before(want.To) {
		return true
	}
	if want.NewestFirst {
		slices.Reverse(spans)
	}
	for i, s := range spans {
		if i == 1 { // The caller wants more than one node, so it may well want them all.
			var rest []tree
			for _, later := range spans[1:] {
				rest = append(rest, later.tree)
			}
			r.nodes.Prefetch(rest)
		}
		if !r.scan(s, want, yield) {
			return false
		}
	}
	return true
}

func (r Reader) scan(s span, want Range, yield func(Item, error) bool) bool {
	n, err := r.load(s.tree)
	if err != nil {
		return yield(Item{Position: Position{ID: s.to}}, err)
	}
	if len(n.Children) > 0 {
		return r.scanAll(s.children(n), want, yield)
	}
	leaf := slices.All(n.Keys)
	if want.NewestFirst {
		leaf = slices.Backward(n.Keys)
	}
	from, to := want.From.prefix(), want.To.prefix()
	for i, key := range leaf {
		if key.Text < from || key.Text >= to {
			continue
		}
		item, err := decodeItem(key.Text, n.Values[i])
		if err != nil {
			return yield(Item{Position: Position{ID: s.to}}, api.Errorf(api.Code_CORRUPT, "", "%s of the trash: %v", s.tree.Ref(), err))
		}
		if !yield(item, nil) {
			return false
		}
	}
	return true
}

// Cut returns the position that has before it just the items made at or before a time, which must have passed.
// It reads one path. If that meets a damaged node, the position lies before it.
func (r Reader) Cut(t Trash, timeMs int64) (Position, error) {
	if t.End.TimeMs <= timeMs {
		return Position{ID: t.End.ID, TimeMs: timeMs + 1, Earlier: t.End.Earlier}, nil
	}
	// The answer lies between these two, and anything else between them is in the tree called within.
	low, high, within := t.Floor, t.End, t.recent
	for _, run := range t.base.Runs {
		if run.End.TimeMs > timeMs {
			high, within = run.End, btree.At[*namespace.Entry](run.Root)
			break
		}
		low = run.End
	}
	for !within.Empty() {
		n, err := r.load(within)
		if errors.Is(err, api.Code_CORRUPT) {
			return low, nil
		}
		if err != nil {
			return Position{}, err
		}
		keys := n.Keys
		if len(n.Children) > 0 {
			keys = keys[1:] // The first child has no lower bound.
		}
		older := sort.Search(len(keys), func(i int) bool { return positionOf(keys[i]).TimeMs > timeMs })
		if older > 0 {
			low = positionOf(keys[older-1])
		}
		if older < len(keys) {
			high = positionOf(keys[older])
		}
		if len(n.Children) == 0 {
			break
		}
		within = n.Children[older]
	}
	return high, nil
}

// Roots visits entries from which the collector can reach every item of s up to a version, and every node of
// its tree that is in a pack up to that number. Whole subtrees are given as directories, so it reads one path.
func (r Reader) Roots(s Stored, version uint64, visit func(*namespace.Entry)) error {
	boundary := ID{Version: version + 1}
	for pending := s.Open().spans(); len(pending) > 0; pending = pending[1:] {
		next := pending[0]
		if !next.from.Before(boundary) {
			continue
		}
		if !boundary.Before(next.to) || next.tree.Ref().Pack.Number <= version {
			visit(&namespace.Entry{Children: next.tree})
			continue
		}
		n, err := r.load(next.tree)
		if err != nil {
			return err
		}
		pending = append(pending, next.children(n)...)
		for i, entry := range n.Values {
			if n.Keys[i].Text < boundary.prefix() {
				visit(entry)
			}
		}
	}
	return nil
}

// OwnNodes visits the nodes of the tree of s that may hold an item from floor on, parents first, and nothing of the items.
// It passes over a node, and all beneath that, if wanted refuses it or it cannot be read. It waits for no pack twice.
func (r Reader) OwnNodes(s Stored, floor ID, wanted func(*block.Ref) bool, visit func(*block.Ref)) {
	late := map[block.PackID]bool{}
	var walk func([]span)
	walk = func(spans []span) {
		var trees []tree
		spans = slices.DeleteFunc(spans, func(s span) bool { return !floor.Before(s.to) || !wanted(s.tree.Ref()) })
		for _, next := range spans {
			trees = append(trees, next.tree)
		}
		r.nodes.Prefetch(trees)
		for _, next := range spans {
			ref := next.tree.Ref()
			if late[ref.Pack] {
				continue
			}
			n, err := r.nodes.Root(next.tree)
			if err != nil {
				late[ref.Pack] = errors.Is(err, api.Code_UNAVAILABLE)
				continue
			}
			visit(ref)
			walk(next.children(n))
		}
	}
	walk(s.Open().spans())
}
