package commitlog

import (
	"slices"
	"strings"

	"github.com/coppicefs/coppice/internal/core/namespace"
)

// maxDetour is how much longer than a path its origin may be. Many short paths can lead
// into a directory that came from far down, and the way there must not be walked for each.
const maxDetour = 1 << 10

// origins works out which paths of a tree a run of changes is going to need, so that their blocks can be fetched side by side.
// A change names its path as the earlier ones have left the tree. Its origin is where that was before any of them.
//
// The result is only a hint, so a path may be left out. But it must cost no more than the changes do, to find or to follow.
// So the changes are mirrored in a trie of their paths, in which a move relinks one place. Following each path back through
// the earlier moves would be simpler, but takes the square of their number.
type origins struct {
	paths []string

	root     *place
	children map[edge]*place
}

// place is an entry that the changes lead to or through.
type place struct {
	origin     *origin // It is nil if the changes made the entry, or if it is not known where that came from.
	rearranged bool    // Something beneath the entry has come or gone.
}

type edge struct {
	parent *place
	name   string
}

// origin is a path in the tree as it was. The root's has no parent.
type origin struct {
	parent *origin
	name   string
	length int // This counts the bytes of the whole path.
}

func (o *origin) child(name string) *origin {
	if o == nil {
		return nil
	}
	return &origin{parent: o, name: name, length: o.length + 1 + len(name)}
}

func (o *origin) path() string {
	var names []string
	for ; o.parent != nil; o = o.parent {
		names = append(names, o.name)
	}
	slices.Reverse(names)
	return "/" + strings.Join(names, "/")
}

// originsOf returns the paths that commits need, of the tree as it was before them.
func originsOf(commits []*Commit) []string {
	var needed origins
	for _, c := range commits {
		for i := range c.Changes {
			needed.add(&c.Changes[i])
		}
	}
	return needed.paths
}

// add notes the paths that the next change needs, and mirrors what it does.
func (o *origins) add(c *namespace.Change) {
	if c.Type == namespace.ToTrash {
		return
	}
	if o.root == nil {
		o.root = &place{origin: new(origin)}
		o.children = map[edge]*place{}
	}
	o.need(c.Path)
	switch c.Type {
	case namespace.Move:
		moved := o.need(c.From)
		o.replace(c.From, new(place))
		o.replace(c.Path, moved)
	case namespace.Copy:
		source, clone := o.need(c.From), new(place)
		if !source.rearranged {
			clone.origin = source.origin
		}
		o.replace(c.Path, clone)
	case namespace.Remove:
		o.replace(c.Path, new(place))
	case namespace.Put:
		if c.Entry.IsDir() {
			o.replace(c.Path, new(place))
		}
	}
}

// need notes the origin of a path, and returns its place.
func (o *origins) need(path string) *place {
	at := o.root
	for name := range strings.FieldsFuncSeq(path, func(c rune) bool { return c == '/' }) {
		next := o.children[edge{at, name}]
		if next == nil {
			next = &place{origin: at.origin.child(name)}
			o.children[edge{at, name}] = next
		}
		at = next
	}
	if at.origin != nil && at.origin.length <= len(path)+maxDetour {
		o.paths = append(o.paths, at.origin.path())
	}
	return at
}

// replace puts another place at a path.
func (o *origins) replace(path string, with *place) {
	if path == "/" {
		o.root = with
		return
	}
	at := o.root
	name, rest, deeper := strings.Cut(path[1:], "/")
	for deeper && at != nil {
		at.rearranged = true
		at = o.children[edge{at, name}]
		name, rest, deeper = strings.Cut(rest, "/")
	}
	if at != nil {
		at.rearranged = true
		o.children[edge{at, name}] = with
	}
}
