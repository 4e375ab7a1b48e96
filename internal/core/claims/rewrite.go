package claims

import (
	"strings"

	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// KeepLocksOfFiles is for a path whose entry has been rewritten or removed in tree.
// Each lock at or beneath the path stays if its own path still leads to a file. The others are cut loose.
// The traces beneath it go, since a restore changes a file and leaves it with older stamps.
func (e Editor) KeepLocksOfFiles(path string, tree *namespace.Editor) error {
	top, err := find(e.Catalog(), path)
	if err != nil || top == "" {
		return err
	}
	r, root := tree.View()
	now, err := r.Lookup(root, path)
	if err != nil && !namespace.Absent(err) {
		return err
	}
	type place struct {
		node  string
		entry *namespace.Entry
	}
	for left := []place{{top, now.Entry}}; len(left) > 0; {
		at := left[len(left)-1]
		left = left[:len(left)-1]
		node, err := getNode(e.Catalog(), at.node)
		if err != nil {
			return err
		}
		wasFile := node.GetClaims() > 0
		if at.entry == nil || at.entry.Form == namespace.Symlink || at.entry.IsDir() == wasFile {
			if err := e.moveNode(at.node, ""); err != nil {
				return err
			}
			continue
		}
		if wasFile && at.node != top {
			if err := e.dropAllTraces(at.node); err != nil {
				return err
			}
		}
		for next := ""; !wasFile; {
			edge, err := catalog.ClaimEdges.First(e.Catalog(), edgeKey(at.node, next))
			if err != nil {
				return err
			}
			name, isChild := strings.CutPrefix(edge.Key, edgeKey(at.node, ""))
			if !isChild {
				break
			}
			child, _, err := r.Get(at.entry.Children, name)
			if err != nil {
				return err
			}
			left = append(left, place{edge.Value.GetNode(), child})
			next = name + "\x00"
		}
	}
	return nil
}

// LockedBeneath returns the paths that KeepLocksOfFiles will look up beneath dir, as if that were the root, so that their blocks can be
// fetched side by side. It takes what it spends from work, and stops if that runs out. After an error it returns what it has found.
func LockedBeneath(b catalog.Catalog, dir string, work *int) (paths []string) {
	const perNode = 512
	top, err := find(b, dir)
	if err != nil || top == "" {
		return nil
	}
	type place struct{ node, path string }
	for left := []place{{node: top}}; len(left) > 0; {
		at := left[len(left)-1]
		left = left[:len(left)-1]
		others := len(left)
		for edge, err := range catalog.ClaimEdges.Scan(b, edgeKey(at.node, "")) {
			if err != nil || *work < 0 {
				return paths
			}
			name, isChild := strings.CutPrefix(edge.Key, edgeKey(at.node, ""))
			if !isChild {
				break
			}
			left = append(left, place{edge.Value.GetNode(), at.path + "/" + name})
			*work -= perNode + len(at.path) + len(name)
		}
		if len(left) == others && at.path != "" {
			paths = append(paths, at.path)
		}
	}
	return paths
}
