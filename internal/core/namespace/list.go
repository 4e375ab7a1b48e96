package namespace

import (
	"cmp"
	"iter"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/btree"
)

// A recursive listing that entered one directory after another would pay a
// round trip to the store for each. But an entry knows how much lies beneath
// it, so the walk can be cut into stretches of known size beforehand, and
// several stretches fetched at once, each a level at a time.
var (
	stretchEntries uint64 = 4096
	smallEntries   uint64 = 32 << 10  // a directory with no more beneath it is not cut up
	aheadEntries   uint64 = 192 << 10 // being fetched ahead of the reader
)

// Named is an entry with its path below the directory being listed.
type Named struct {
	Name string
	*Entry
	ID ID // It is zero if it was not asked for.
}

// Describe returns the entry as clients see it, with its id if that is known.
func (n Named) Describe(name string) *api.Entry { return n.describeWith(name, n.ID) }

// Listing says what List yields.
type Listing struct {
	After     string // a Name to resume after, which need not exist
	Recursive bool
	Budget    Budget // It may be nil.
	Seed      ID     // If this is the directory's Found.Seed, the entries come with their ids.
}

// List yields the entries of dir in name order. If recursive, each directory is followed by what is in it.
func (r Reader) List(dir *Entry, l Listing) iter.Seq2[Named, error] {
	return func(yield func(Named, error) bool) {
		var err error
		if l.Recursive {
			err = r.listDeep(dir, l, yield)
		} else {
			c := r.cursor(dir, l.After)
			for name, e, ok := c.Next(); ok; name, e, ok = c.Next() {
				if !yield(Named{name, e, e.idIfKnown(l.Seed, name)}, nil) {
					return
				}
			}
			err = c.Err()
		}
		if err != nil {
			yield(Named{}, err)
		}
	}
}

func (e *Entry) idIfKnown(parent ID, name string) ID {
	if parent == (ID{}) {
		return ID{}
	}
	return e.ID(parent, name)
}

// cursor starts just past a name, or at the beginning.
func (r Reader) cursor(dir *Entry, after string) *btree.Cursor[*Entry] {
	if after != "" {
		after += "\x00"
	}
	c := r.Seek(dir.Children, after)
	c.ReadAhead = true
	return c
}

// visit is one entry of a walk, this many directories below where it began.
type visit struct {
	depth int
	name  string
	*Entry
}

// small reports whether a directory goes into a stretch whole.
func (v visit) small() bool { return v.Files+v.Dirs <= smallEntries }

// walk keeps its own stack, as the tree's depth has no bound.
type walk struct {
	reader Reader
	open   []*btree.Cursor[*Entry]
	err    error
}

func (w *walk) enter(dir *Entry, after string) { w.open = append(w.open, w.reader.cursor(dir, after)) }

// next returns the next entry, without entering it.
func (w *walk) next() (v visit, ok bool) {
	for len(w.open) > 0 && w.err == nil {
		v.depth = len(w.open) - 1
		if v.name, v.Entry, ok = w.open[v.depth].Next(); ok {
			return v, true
		}
		w.open, w.err = w.open[:v.depth], w.open[v.depth].Err()
	}
	return v, false
}

// resume opens the directories that lead to after, each just past the name that does so. It returns their seeds.
func (w *walk) resume(dir *Entry, seed ID, after string) []ID {
	seeds := []ID{seed}
	for after != "" {
		var name string
		name, after, _ = strings.Cut(after, "/")
		w.enter(dir, name)
		if dir, _, w.err = w.reader.Get(dir.Children, name); dir == nil {
			return seeds
		}
		seeds = append(seeds, dir.idIfKnown(seeds[len(seeds)-1], name))
	}
	w.enter(dir, "")
	return seeds
}

// stretch is a piece of a walk. It is cut with its small directories closed, and then filled.
type stretch struct {
	size   uint64 // in entries, once filled
	visits []visit
	err    error
	filled chan struct{}
}

// cut returns the next stretch, or nil at the end.
func (w *walk) cut() *stretch {
	s := &stretch{filled: make(chan struct{})}
	for ; s.size < stretchEntries; s.size++ {
		v, ok := w.next()
		if !ok {
			break
		}
		if s.visits = append(s.visits, v); v.small() {
			s.size += v.Files + v.Dirs
		} else {
			w.enter(v.Entry, "")
		}
	}
	if len(s.visits) == 0 {
		return nil
	}
	return s
}

func (s *stretch) fill(r Reader) {
	defer close(s.filled)
	var closed []btree.Tree[*Entry]
	for _, v := range s.visits {
		if v.small() && !v.Children.Empty() {
			closed = append(closed, v.Children)
		}
	}
	if len(closed) == 0 {
		return
	}
	r.fetchAll(closed)
	tops := s.visits
	s.visits = make([]visit, 0, s.size)
	for _, top := range tops {
		if s.visits = append(s.visits, top); !top.small() {
			continue
		}
		w := walk{reader: r, open: []*btree.Cursor[*Entry]{r.Seek(top.Children, "")}}
		for v, ok := w.next(); ok; v, ok = w.next() {
			if !v.Children.Empty() {
				w.open = append(w.open, r.Seek(v.Children, ""))
			}
			v.depth += top.depth + 1
			s.visits = append(s.visits, v)
		}
		if s.err = w.err; s.err != nil {
			return
		}
	}
}

// fetchAll loads these trees, and all beneath them, a level at a time.
// It stops at a failure, which the walk will come to and report.
func (r Reader) fetchAll(level []btree.Tree[*Entry]) {
	for len(level) > 0 {
		r.Prefetch(level)
		var below []btree.Tree[*Entry]
		for _, t := range level {
			n, err := r.Root(t)
			if err != nil {
				return
			}
			below = append(below, n.Children...)
			for _, e := range n.Values {
				if !e.Children.Empty() {
					below = append(below, e.Children)
				}
			}
		}
		level = below
	}
}

func (r Reader) listDeep(dir *Entry, l Listing, yield func(Named, error) bool) error {
	w := walk{reader: r}
	seeds := w.resume(dir, l.Seed, l.After)
	path := breadcrumbsOf(l.After)
	budget := cmp.Or[Budget](l.Budget, unlimited{})
	var ahead []*stretch
	var sizeAhead uint64
	holding := func(entries uint64) int64 {
		return int64(entries)*visitBytes + int64(len(w.open))*stepBytes + path.bytes()
	}
	// Start with little: the reader may want only the first few.
	for window := uint64(1); ; window = min(2*window+stretchEntries, aheadEntries) {
		for sizeAhead < window {
			if len(ahead) > 0 && !budget.Want(holding(sizeAhead+stretchEntries+smallEntries)) {
				break
			}
			s := w.cut()
			if s == nil {
				break
			}
			if err := budget.Need(holding(sizeAhead + s.size)); err != nil {
				return err
			}
			go s.fill(r)
			ahead, sizeAhead = append(ahead, s), sizeAhead+s.size
		}
		if len(ahead) == 0 {
			return w.err
		}
		s := ahead[0]
		<-s.filled
		for _, v := range s.visits {
			id := v.idIfKnown(seeds[v.depth], v.name)
			seeds = append(seeds[:v.depth+1], id)
			if !yield(Named{path.step(v), v.Entry, id}, nil) {
				return nil
			}
		}
		if ahead[0], ahead, sizeAhead = nil, ahead[1:], sizeAhead-s.size; s.err != nil {
			return s.err
		}
	}
}

// breadcrumbs is the path of the last visit, with a final slash.
type breadcrumbs struct {
	path   []byte
	starts []int // of the name at each depth
}

func breadcrumbsOf(path string) *breadcrumbs {
	t := &breadcrumbs{starts: []int{0}}
	for depth, name := range strings.Split(path, "/") {
		t.push(depth, name)
	}
	return t
}

func (t *breadcrumbs) push(depth int, name string) {
	t.path = append(append(t.path[:t.starts[depth]], name...), '/')
	t.starts = append(t.starts[:depth+1], len(t.path))
}

// step moves on to v, and returns its path.
func (t *breadcrumbs) step(v visit) string {
	t.push(v.depth, v.name)
	return string(t.path[:len(t.path)-1])
}
