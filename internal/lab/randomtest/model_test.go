package randomtest

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// node is a file or a directory of the model. It never changes, so versions share it.
type node struct {
	children map[string]*node // It is nil for a file.
	data     []byte
	mode     uint32
}

func newFile(data []byte) *node { return &node{data: data, mode: 0o644} }
func newDirectory() *node       { return &node{children: map[string]*node{}, mode: 0o755} }

func (n *node) isDir() bool  { return n != nil && n.children != nil }
func (n *node) isFile() bool { return n != nil && n.children == nil }
func (n *node) exists() bool { return n != nil }

// get returns the node at a path, or nil. The empty path is n's own.
func (n *node) get(path string) *node {
	if n == nil || path == "" {
		return n
	}
	name, _, _ := strings.Cut(path[1:], "/")
	return n.children[name].get(path[1+len(name):])
}

// with returns a tree that has another node at a path, or none.
func (n *node) with(path string, other *node) *node {
	if path == "" {
		return other
	}
	name, _, _ := strings.Cut(path[1:], "/")
	changed := &node{children: maps.Clone(n.children), mode: n.mode}
	changed.children[name] = n.children[name].with(path[1+len(name):], other)
	if changed.children[name] == nil {
		delete(changed.children, name)
	}
	return changed
}

// over returns n as it is when it replaces another node. A file keeps the mode of the one that it replaces,
// less the rights of those who could not read it.
func (n *node) over(old *node) *node {
	if !n.isFile() || !old.isFile() {
		return n
	}
	mode := old.mode
	for _, class := range []uint32{0o070, 0o007} {
		if n.mode&class&0o444 == 0 {
			mode &^= class
		}
	}
	return &node{data: n.data, mode: mode}
}

// paths returns those of all that is beneath n, which is at a path.
func (n *node) paths(path string) (all []string) {
	for _, name := range slices.Sorted(maps.Keys(n.children)) {
		all = append(append(all, path+"/"+name), n.children[name].paths(path+"/"+name)...)
	}
	return all
}

func (n *node) totals() (entries, size int) {
	size = len(n.data)
	for _, child := range n.children {
		e, s := child.totals()
		entries, size = entries+e+1, size+s
	}
	return entries, size
}

func (n *node) equal(other *node) bool {
	if n == other || n == nil || other == nil {
		return n == other
	}
	return n.mode == other.mode && n.isDir() == other.isDir() && bytes.Equal(n.data, other.data) &&
		maps.EqualFunc(n.children, other.children, (*node).equal)
}

// find returns a random path whose node is wanted, or "" and nil.
func (n *node) find(d dice, wanted func(*node) bool) (string, *node) {
	for range 20 {
		path, at := "", n
		for len(at.children) > 0 && (path == "" || !d.oneIn(3)) {
			names := slices.Sorted(maps.Keys(at.children))
			dirs := slices.DeleteFunc(
				slices.Clone(names),
				func(name string) bool { return at.children[name].isFile() },
			)
			if len(dirs) > 0 && d.oneIn(2) {
				names = dirs
			}
			name := pick(d, names...)
			path, at = path+"/"+name, at.children[name]
		}
		if path != "" && wanted(at) {
			return path, at
		}
	}
	return "", nil
}

// vacancy returns a random path at which something can be made.
func (n *node) vacancy(d dice) string {
	dir, _ := n.find(d, (*node).isDir)
	if d.oneIn(5) || strings.Count(dir, "/") > 6 {
		dir = ""
	}
	for {
		if path := fmt.Sprintf("%s/n%d", dir, d.IntN(8+4*len(n.get(dir).children))); n.get(path) == nil {
			return path
		}
	}
}

// state is one worker's part of a version.
type state struct {
	version uint64
	root    *node
	names   map[string]*state
	trash   []trashed
}

type trashed struct {
	version uint64
	path    string
	node    *node
	before  time.Time // It was removed after this time.
}
