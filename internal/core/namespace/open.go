package namespace

import (
	"iter"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
)

// OpenBeneath yields the entries at or beneath top that have named writers who are not resting, in no order, with
// their full paths for names. Top is what Identify found at path. It loads only the blocks that lead to them.
// A clone can multiply such entries, so the caller must bound how many it takes; top.Open says how many there are.
// After a block that cannot be read it yields the error, and the caller may go on with the rest.
func (r Reader) OpenBeneath(top Found, path string) iter.Seq2[Named, error] {
	return r.open(top, path, true)
}

// OpenIn is OpenBeneath, without the entries in top's subdirectories.
func (r Reader) OpenIn(top Found, path string) iter.Seq2[Named, error] {
	return r.open(top, path, false)
}

// FindOpen returns the path of the entry with an id, if it is among the first so many that OpenBeneath yields of a tree.
// It passes over what is damaged.
func (r Reader) FindOpen(root *Entry, id ID, limit int) (string, error) {
	top, err := r.Identify(root, "/")
	if err != nil {
		return "", err
	}
	for file, err := range r.OpenBeneath(top, "/") {
		limit--
		switch {
		case err != nil && !block.Unreadable(err):
			return "", err
		case err == nil && file.ID == id:
			return file.Name, nil
		case limit == 0:
			return "", nil
		}
	}
	return "", nil
}

func (r Reader) open(top Found, path string, recursive bool) iter.Seq2[Named, error] {
	type step struct {
		dir  *pathLink
		seed ID
		tree btree.Tree[*Entry]
	}
	return func(yield func(Named, error) bool) {
		var pending []step
		visit := func(at *pathLink, e *Entry, id, seed ID) bool {
			if e.Open != 0 && !e.Children.Empty() && (recursive || at.parent == nil) {
				pending = append(pending, step{at, seed, e.Children})
			}
			return e.ownOpen() == 0 || yield(Named{at.String(), e, id}, nil)
		}
		for more := visit(&pathLink{name: path}, top.Entry, top.ID, top.Seed); more && len(pending) > 0; {
			s := pending[len(pending)-1]
			pending = pending[:len(pending)-1]
			n, err := r.Root(s.tree)
			if err != nil {
				more = yield(Named{}, err)
				continue
			}
			for _, child := range n.Children {
				if child.MayCount() {
					pending = append(pending, step{s.dir, s.seed, child})
				}
			}
			for i, e := range n.Values {
				if more && e.Totals().Open != 0 {
					id := e.ID(s.seed, n.Keys[i].Text)
					more = visit(&pathLink{s.dir, n.Keys[i].Text}, e, id, id)
				}
			}
		}
	}
}

// pathLink is a path that costs nothing to extend. The first link holds a whole path, and each other one a name.
type pathLink struct {
	parent *pathLink
	name   string
}

func (l *pathLink) String() string {
	var names []string
	for ; l.parent != nil; l = l.parent {
		names = append(names, l.name)
	}
	slices.Reverse(names)
	return api.Beneath(l.name, "/"+strings.Join(names, "/"))
}
