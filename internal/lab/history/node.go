package history

import (
	"hash/maphash"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
)

// node is an entry of the model's tree. It is immutable, so a search can go back for nothing.
type node struct {
	Entry
	quota    uint64  // of entries
	patched  []byte  // the bytes of a file that IsPatched
	sum      uint32  // their checksum
	children []*node // in order of name
	hash     uint64  // of all the above
}

var hashSeed = maphash.MakeSeed()

func hashOf[T comparable](v T) uint64 { return maphash.Comparable(hashSeed, v) }

// sealed works out a node's totals and hash afresh.
func (n node) sealed() *node {
	below := n.quota + uint64(n.sum)<<32
	if n.isDir() {
		n.Size, n.Files, n.Dirs = 0, 0, 0
	}
	for _, c := range n.children {
		below, n.Size, n.Files, n.Dirs = below+c.hash, n.Size+c.Size, n.Files+c.Files, n.Dirs+c.Dirs
		if c.isDir() {
			n.Dirs++
		} else {
			n.Files++
		}
	}
	n.hash = hashOf([2]uint64{hashOf(n.Entry), below})
	return &n
}

func (n *node) isDir() bool { return n.Kind == api.Kind_DIRECTORY }

func (n *node) search(name string) (int, bool) {
	return slices.BinarySearchFunc(n.children, name, func(c *node, name string) int { return strings.Compare(c.Name, name) })
}

// trail returns the nodes from n down to a path, as far as they exist.
func (n *node) trail(path string) ([]*node, api.Code) {
	trail := append(make([]*node, 0, 12), n)
	for name := range strings.SplitSeq(path[1:], "/") {
		if name == "" {
			break
		}
		if !n.isDir() {
			return trail, api.Code_NOT_DIRECTORY
		}
		i, found := n.search(name)
		if !found {
			return trail, api.Code_NOT_FOUND
		}
		n = n.children[i]
		trail = append(trail, n)
	}
	return trail, api.Code_OK
}

func (n *node) find(path string) (*node, api.Code) {
	trail, code := n.trail(path)
	if code != api.Code_OK {
		return nil, code
	}
	return trail[len(trail)-1], code
}

// with returns n with entry, or nothing, at a relative path whose parent exists.
func (n *node) with(path string, entry *node, version uint64) *node {
	name, rest, _ := strings.Cut(path, "/")
	i, found := n.search(name)
	switch {
	case rest != "":
		entry = n.children[i].with(rest, entry, version)
	case entry != nil:
		named := *entry
		named.Name = name
		entry = named.sealed()
	}
	c := *n
	c.Changed, c.children = version, slices.Clone(n.children)
	switch {
	case entry == nil:
		c.children = slices.Delete(c.children, i, i+1)
	case found:
		c.children[i] = entry
	default:
		c.children = slices.Insert(c.children, i, entry)
	}
	return c.sealed()
}

// list appends what is in n, depth first if recursive.
func (n *node) list(entries []Entry, prefix string, recursive bool) []Entry {
	for _, c := range n.children {
		e := c.Entry
		e.Name = prefix + e.Name
		if entries = append(entries, e); recursive && len(c.children) > 0 {
			entries = c.list(entries, e.Name+"/", true)
		}
	}
	return entries
}

// answer returns what the read r must be told by the tree whose root is n.
func (n *node) answer(r *Record) ([]Entry, api.Code) {
	found, code := n.find(r.Path)
	switch {
	case code != api.Code_OK:
		return nil, code
	case r.Verb == Read && found.isDir():
		return nil, api.Code_IS_DIRECTORY
	case r.Verb == Read && found.Kind == api.Kind_SYMLINK:
		return nil, api.Code_INVALID
	case r.Verb == Read:
		read := found.Entry
		read.Sum = found.sum
		return []Entry{read}, code
	case r.Verb != List:
		return []Entry{found.Entry}, code
	case !found.isDir():
		return nil, api.Code_NOT_DIRECTORY
	}
	entries := slices.DeleteFunc(found.list(nil, "", r.Recursive), func(e Entry) bool { return e.Name <= r.After })
	if r.Limit != 0 {
		entries = entries[:min(uint64(len(entries)), r.Limit)]
	}
	return entries, code
}
