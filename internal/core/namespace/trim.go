package namespace

import (
	"maps"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/internal/core/btree"
)

// Trim returns a directory with only what is at some paths beneath it, such as "/a/b", and with totals to match.
// The directories on the way keep all else, so every entry keeps its id. A path need not exist.
func (r Reader) Trim(dir *Entry, paths []string) (*Entry, error) {
	if !dir.IsDir() || slices.Contains(paths, "") {
		return dir, nil
	}
	beneath := map[string][]string{}
	for _, path := range paths {
		name, _, _ := strings.Cut(path[1:], "/")
		beneath[name] = append(beneath[name], path[1+len(name):])
	}
	trimmed, editor := *dir, btree.NewEditor(r.Reader)
	trimmed.Children = btree.Tree[*Entry]{}
	var totals Totals
	for _, name := range slices.Sorted(maps.Keys(beneath)) {
		child, found, err := r.Get(dir.Children, name)
		if err != nil {
			return nil, err
		}
		if !found {
			continue
		}
		child, err = r.Trim(child, beneath[name])
		if err != nil {
			return nil, err
		}
		if err := editor.Put(&trimmed.Children, name, child); err != nil {
			return nil, err
		}
		totals = totals.Plus(child.Totals())
	}
	editor.Freeze()
	trimmed.Size, trimmed.Files, trimmed.Dirs, trimmed.Open = totals.Bytes, totals.Files, totals.Dirs, totals.Open
	return &trimmed, nil
}
