package namespace

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
)

// Placeholders is what a Checkpointer needs to write out trees in which Skip has left something unknown.
type Placeholders struct {
	nodes map[btree.Tree[*Entry]]*btree.Placeholder
	seen  map[btree.Tree[*Entry]]bool // Clones share their nodes.
}

// NewPlaceholders returns Placeholders that has none.
func NewPlaceholders() *Placeholders {
	return &Placeholders{nodes: map[btree.Tree[*Entry]]*btree.Placeholder{}, seen: map[btree.Tree[*Entry]]bool{}}
}

// Add makes one for each unknown node beneath an entry, which a version has at a path. That starts with
// the id of an item, if the entry is in the trash.
func (p *Placeholders) Add(top *Entry, version uint64, path string) {
	type step struct {
		*Entry
		path string
	}
	for pending := []step{{top, path}}; len(pending) > 0; {
		dir := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		if p.seen[dir.Children] {
			continue
		}
		p.seen[dir.Children] = true
		for leaf := range dir.Children.DirtyLeaves() {
			if leaf.Unknown && p.nodes[leaf.Tree] == nil {
				p.nodes[leaf.Tree] = &btree.Placeholder{Version: version, Path: dir.path, From: leaf.From, Before: leaf.Before}
			}
			for i, e := range leaf.Values {
				if e.Children.Dirty() {
					pending = append(pending, step{e, pathBeneath(dir.path, leaf.Keys[i].Text)})
				}
			}
		}
	}
}

// pathBeneath returns "" where moves have made a tree deeper than any path.
func pathBeneath(dir, name string) string {
	if dir == "" || len(dir)+len(name) >= api.MaxPath {
		return ""
	}
	return strings.TrimSuffix(dir, "/") + "/" + name
}

// Use has f write these in place of the unknown nodes, and not fail. P may be nil.
func (f *Checkpointer) Use(p *Placeholders) {
	if p != nil {
		f.nodes.Placeholders = p.nodes
	}
}

// Recall returns the directory that a placeholder names, as a replay has it now. It fails as block.Unreadable if it cannot.
type Recall func(*btree.Placeholder) (*Entry, error)

// refill returns what has been pruned of a directory, together with the entries that one of its placeholders
// stands for, and the totals of those. Nobody can have changed them, since every use of their names has failed.
func (r Reader) refill(dir *Entry, pruned btree.Tree[*Entry], p *btree.Placeholder, recall Recall) (btree.Tree[*Entry], Totals, error) {
	former, err := recall(p)
	if err != nil {
		return pruned, Totals{}, err
	}
	refilled, added, err := r.refillFrom(dir, pruned, p, former.Children)
	if !block.Unreadable(err) {
		return refilled, added, err
	}
	// A cursor reads beyond the bounds, where another block may be lost.
	readable, losses, pruneErr := r.Prune(former.Children, func(*Entry) {})
	if pruneErr != nil || slices.ContainsFunc(losses, p.Overlaps) {
		return pruned, Totals{}, cmp.Or(pruneErr, err)
	}
	return r.refillFrom(dir, pruned, p, readable)
}

func (r Reader) refillFrom(dir *Entry, pruned btree.Tree[*Entry], p *btree.Placeholder, former btree.Tree[*Entry]) (btree.Tree[*Entry], Totals, error) {
	var added Totals
	editor, cursor := btree.NewEditor(r.Reader), r.Seek(former, p.From)
	for {
		name, entry, ok := cursor.Next()
		if !ok || p.Before != "" && name >= p.Before {
			return pruned, added, cursor.Err()
		}
		lacks, err := r.lacks(dir, pruned, name)
		if err != nil {
			return pruned, added, err
		}
		if !lacks {
			continue
		}
		if err := editor.Put(&pruned, name, entry); err != nil {
			return pruned, added, err
		}
		added = added.Plus(entry.Totals())
	}
}

// lacks reports whether a name is not in what has been pruned of a directory, and a placeholder is to blame.
func (r Reader) lacks(dir *Entry, pruned btree.Tree[*Entry], name string) (bool, error) {
	_, _, err := r.Get(dir.Children, name)
	switch {
	case btree.AsPlaceholder(err) != nil:
		_, found, err := r.Get(pruned, name)
		return !found, err
	case errors.Is(err, api.Code_CORRUPT):
		return false, nil // That block is a loss of its own.
	}
	return false, err
}

// remembering is a Source that spares another the same few nodes over and over.
type remembering struct {
	block.Source
	nodes map[block.Hash]any
}

func (s remembering) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	const most = 1024
	if node, ok := s.nodes[ref.Hash]; ok {
		return node, nil
	}
	node, err := s.Source.Load(ref, decode)
	if err != nil {
		return nil, err
	}
	if len(s.nodes) == most {
		clear(s.nodes)
	}
	s.nodes[ref.Hash] = node
	return node, nil
}
