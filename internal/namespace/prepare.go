package namespace

import (
	"slices"
	"strings"

	"github.com/coppicefs/coppice/internal/block"
	"github.com/coppicefs/coppice/internal/tree"
)

// trail is how far a path is known to lead: the directories on it, already ours to change.
type trail struct {
	path string
	dirs []*Entry
	rest string // of the path, from the last of dirs
	cold bool
}

// branch is some paths that all go on through t, a part of the last of dirs. No other branch touches t.
type branch struct {
	trails []trail
	dirs   []*Entry
	t      *tree.Tree[*Entry]
	skip   int // bytes of each path that lead to the last of dirs
}

// Prepare makes the edits of these paths cheap, and changes no meaning. It
// reorders them, and returns those on which src, which must not wait, lacked a block.
//
// It is for edits that Spread cannot part, such as those of one huge directory.
// Most of their cost is in getting there: a cache miss, a copy and perhaps a
// decode at each level. That much can be done on several cores, since paths that
// have parted never meet again. The edits themselves then start from their parents.
func (e *Editor) Prepare(paths []string, src block.Source) (cold []string) {
	slices.SortFunc(paths, strings.Compare)
	trails := make([]trail, 0, len(paths))
	for _, path := range paths {
		if path != "/" {
			trails = append(trails, trail{path: path})
		}
	}
	if len(trails) == 0 {
		return nil
	}
	defer func(own block.Source) { e.nodes.Source = own }(e.nodes.Source)
	e.nodes.Source = src

	root := e.own(&e.root)
	branches := e.divide(branch{trails, []*Entry{root}, &root.Children, 1})
	inParallel(len(branches), len(trails), func(next func() (int, bool)) {
		for i, ok := next(); ok; i, ok = next() {
			e.follow(branches[i])
		}
	})

	e.trails = make(map[string]*trail, len(trails))
	for i := range trails {
		if t := &trails[i]; t.cold {
			cold = append(cold, t.path)
		} else if t.dirs != nil {
			e.trails[t.path] = t
		}
	}
	return cold
}

// divide descends the part of the tree that many paths share, and returns where they part.
func (e *Editor) divide(whole branch) (small []branch) {
	taken := map[*tree.Tree[*Entry]]bool{}
	for large := []branch{whole}; len(large) > 0; {
		b := large[len(large)-1]
		large = large[:len(large)-1]
		if len(b.trails) <= branchJobs || len(b.dirs) > branchDepth {
			small = append(small, b)
			continue
		}
		for rest := b.trails; len(rest) > 0; {
			part := e.step(b, &rest[0])
			n := 1
			if part.t != nil {
				// Sorted paths that go the same way are together, but for a rare "a", "a-b", "a/c".
				// A path that is sent the wrong way, or left out, is merely not prepared.
				n, _ = slices.BinarySearchFunc(rest, part.t, func(t trail, way *tree.Tree[*Entry]) int {
					if e.way(b, t.path) == way {
						return -1
					}
					return 1
				})
				if part.trails = rest[:max(n, 1)]; !taken[part.t] {
					taken[part.t], large = true, append(large, part)
				}
			}
			rest = rest[max(n, 1):]
		}
	}
	return small
}

// way returns the tree in which a path of b goes on, one node down, or nil if it ends in b.t.
func (e *Editor) way(b branch, path string) *tree.Tree[*Entry] {
	name, rest, _ := strings.Cut(path[b.skip:], "/")
	child, slot, _ := e.nodes.Step(b.t, name)
	if slot != nil && rest != "" && (*slot).IsDir() {
		return &e.own(slot).Children
	}
	return child
}

// step returns the branch, as yet without paths, that t goes on in. If there is none, t is finished.
func (e *Editor) step(b branch, t *trail) branch {
	name, rest, _ := strings.Cut(t.path[b.skip:], "/")
	child, slot, err := e.nodes.Step(b.t, name)
	switch {
	case child != nil:
		return branch{dirs: b.dirs, t: child, skip: b.skip}
	case slot != nil && rest != "" && (*slot).IsDir():
		dir := e.own(slot)
		return branch{dirs: append(slices.Clip(b.dirs), dir), t: &dir.Children, skip: b.skip + len(name) + 1}
	}
	t.dirs, t.rest, t.cold = b.dirs, t.path[b.skip:], err != nil
	return branch{}
}

// follow takes each path of a branch as far as it leads.
func (e *Editor) follow(b branch) {
	for i := range b.trails {
		t := &b.trails[i]
		rest := t.path[b.skip:]
		p := place{dirs: append(make([]*Entry, 0, len(b.dirs)+strings.Count(rest, "/")), b.dirs...), missing: rest}
		t.cold = e.descend(&p, b.t) != nil
		after := len(p.missing)
		if after > 0 {
			after++ // and its slash
		}
		t.dirs, t.rest = p.dirs, t.path[len(t.path)-after-len(p.name):]
	}
}
