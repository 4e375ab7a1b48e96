package claims

import (
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

// These are the parents of the nodes for "/", whose name is empty.
const (
	locksTrie = "locks"
	// Formats before 6 had a second trie, for files that were being written. Its rows go as their leases end.
	marksTrie = "marks"
)

func edgeKey(parent, name string) string { return parent + "/" + name }

func isTrie(key string) bool { return key == locksTrie || key == marksTrie }

// elements splits a path into the names that lead from a trie to its node.
func elements(path string) func(func(string) bool) {
	return strings.SplitSeq(strings.TrimSuffix(path, "/"), "/")
}

// find returns the node of a path, or "" if nothing at or beneath the path is claimed.
func find(b catalog.Catalog, path string) (string, error) {
	node := locksTrie
	for name := range elements(path) {
		edge, err := catalog.ClaimEdges.Get(b, edgeKey(node, name))
		if err != nil || edge.Value == nil {
			return "", err
		}
		node = edge.Value.GetNode()
	}
	return node, nil
}

// Any reports whether anything at or beneath a path is locked.
func Any(b catalog.Catalog, path string) (bool, error) {
	node, err := find(b, path)
	return node != "", err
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
func (e Editor) ensure(path string) (string, error) {
	node := locksTrie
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

// Move has the claims at and beneath one path follow their entries to another, and cuts loose those that were there.
func (e Editor) Move(from, to string) error {
	if err := e.movePath(to, ""); err != nil {
		return err
	}
	return e.movePath(from, to)
}

func (e Editor) movePath(from, to string) error {
	key, err := find(e.Catalog(), from)
	if err != nil || key == "" {
		return err
	}
	return e.moveNode(key, to)
}

// moveNode gives a node a path, or cuts it loose if that is empty.
func (e Editor) moveNode(key, to string) error {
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
		node.Parent, err = e.ensure(to[:slash])
		if err != nil {
			return err
		}
		if err := e.link(key, node); err != nil {
			return err
		}
	}
	return e.prune(old.GetParent())
}
