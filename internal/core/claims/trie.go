package claims

import (
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

// Trie names one of the two tries. It is the parent of that trie's node for "/", whose name is empty.
type Trie string

// The two tries.
const (
	Locks Trie = "locks"
	Marks Trie = "marks"
)

func edgeKey(parent, name string) string { return parent + "/" + name }

func isTrie(key string) bool { return key == string(Locks) || key == string(Marks) }

// elements splits a path into the names that lead from a trie to its node.
func elements(path string) func(func(string) bool) {
	return strings.SplitSeq(strings.TrimSuffix(path, "/"), "/")
}

// Find returns the node of a path, or "" if nothing at or beneath the path is claimed.
func (t Trie) Find(b catalog.Catalog, path string) (string, error) {
	node := string(t)
	for name := range elements(path) {
		edge, err := catalog.ClaimEdges.Get(b, edgeKey(node, name))
		if err != nil || edge.Value == nil {
			return "", err
		}
		node = edge.Value.GetNode()
	}
	return node, nil
}

// Any reports whether anything at or beneath a path is locked or marked.
func Any(b catalog.Catalog, path string) (bool, error) {
	for _, t := range [...]Trie{Locks, Marks} {
		node, err := t.Find(b, path)
		if err != nil || node != "" {
			return node != "", err
		}
	}
	return false, nil
}

func getNode(b catalog.Catalog, key string) (*catalog.ClaimNode, error) {
	node, err := catalog.ClaimNodes.Get(b, key)
	if err == nil && node.Value == nil {
		return nil, api.Errorf(api.Code_CORRUPT, "", "the catalog lacks node %q of a claim", key)
	}
	return node.Value, err
}

// pathOf returns where a node's entry is now, or "" if that has been removed or replaced.
func pathOf(b catalog.Catalog, key string) (string, error) {
	var names []string
	for !isTrie(key) {
		node, err := getNode(b, key)
		if err != nil || node.GetParent() == "" {
			return "", err
		}
		names = append(names, node.GetName())
		key = node.GetParent()
	}
	slices.Reverse(names)
	return strings.Join(names, "/"), nil
}

// ensure returns the node of a path, and makes whatever is missing on the way.
func (e Editor) ensure(t Trie, path string) (string, error) {
	node := string(t)
	for name := range elements(path) {
		edge, err := catalog.ClaimEdges.Get(e.Catalog(), edgeKey(node, name))
		if err != nil {
			return "", err
		}
		child := edge.Value.GetNode()
		if child == "" {
			child = e.NewKey()
			if err := e.link(child, &catalog.ClaimNode{Parent: node, Name: name}); err != nil {
				return "", err
			}
		}
		node = child
	}
	return node, nil
}

func (e Editor) link(key string, node *catalog.ClaimNode) error {
	edge := catalog.ClaimEdges.Set(edgeKey(node.GetParent(), node.GetName()), &catalog.ClaimEdge{Node: key})
	return e.Set(catalog.ClaimNodes.Set(key, node), edge)
}

// prune removes a node that has no claims at or beneath it, and then each ancestor of which that has become true.
func (e Editor) prune(key string) error {
	for key != "" && !isTrie(key) {
		node, err := getNode(e.Catalog(), key)
		if err != nil || node.GetClaims() > 0 {
			return err
		}
		child, err := catalog.ClaimEdges.First(e.Catalog(), edgeKey(key, ""))
		if err != nil || strings.HasPrefix(child.Key, edgeKey(key, "")) {
			return err
		}
		rows := []catalog.Change{catalog.ClaimNodes.Delete(key)}
		if node.GetParent() != "" {
			rows = append(rows, catalog.ClaimEdges.Delete(edgeKey(node.GetParent(), node.GetName())))
		}
		if err := e.Set(rows...); err != nil {
			return err
		}
		key = node.GetParent()
	}
	return nil
}

// Detach cuts loose the claims at and beneath a path, whose entry has been removed or replaced.
func (e Editor) Detach(t Trie, path string) error { return e.Move(t, path, "") }

// Move has the claims at and beneath one path follow their entries to another, at which there must be none.
func (e Editor) Move(t Trie, from, to string) error {
	key, err := t.Find(e.Catalog(), from)
	if err != nil || key == "" {
		return err
	}
	return e.moveNode(t, key, to)
}

func (e Editor) moveNode(t Trie, key, to string) error {
	old, err := getNode(e.Catalog(), key)
	if err != nil {
		return err
	}
	node := &catalog.ClaimNode{Claims: old.GetClaims()}
	if err := e.Set(catalog.ClaimEdges.Delete(edgeKey(old.GetParent(), old.GetName())), catalog.ClaimNodes.Set(key, node)); err != nil {
		return err
	}
	if to != "" {
		slash := strings.LastIndexByte(to, '/')
		node.Name = to[slash+1:]
		node.Parent, err = e.ensure(t, to[:slash])
		if err != nil {
			return err
		}
		if err := e.link(key, node); err != nil {
			return err
		}
	}
	return e.prune(old.GetParent())
}
