package namespace

// A copy or a restore takes placeholders to other paths without reading them, so no list could have them all.
// They are searched for instead. No block refers to a later pack, so that reads only what was written after them.

import (
	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
)

// maxSound bounds the nodes that a PlaceholderSearch remembers.
const maxSound = 1 << 18

// PlaceholderSearch finds the directories that have placeholders, in any number of trees.
type PlaceholderSearch struct {
	Reader Reader
	// Oldest is the first version whose placeholders matter.
	Oldest uint64
	// Visit is told of each node of a directory that cannot be read, and why: see btree.AsPlaceholder.
	// An error from it ends the search.
	Visit func(dir string, why error) error

	sound map[nodeID]bool // All beneath these can be read. Clones share their nodes.
}

// nodeID has the hash of a stored node, or else the node itself.
type nodeID struct {
	hash  block.Hash
	dirty btree.Tree[*Entry]
}

// In searches an entry that is at a path. Unless since is 0, it passes over what was at the same path in that checkpoint.
func (s *PlaceholderSearch) In(e *Entry, path string, since uint64) error {
	_, err := s.entry(e, path, since)
	return err
}

func (s *PlaceholderSearch) entry(e *Entry, path string, since uint64) (sound bool, _ error) {
	if e.Attached > since {
		since = 0
	}
	return s.node(e.Children, path, since)
}

func (s *PlaceholderSearch) passesOver(t btree.Tree[*Entry], since uint64) bool {
	return t.Empty() || !t.Dirty() && t.Ref().Pack.Number <= max(s.Oldest, since) || s.sound[idOfNode(t)]
}

func idOfNode(t btree.Tree[*Entry]) nodeID {
	if t.Dirty() {
		return nodeID{dirty: t}
	}
	return nodeID{hash: t.Ref().Hash}
}

func (s *PlaceholderSearch) node(t btree.Tree[*Entry], dir string, since uint64) (sound bool, _ error) {
	if s.passesOver(t, since) {
		return true, nil
	}
	n, err := s.Reader.Root(t)
	if err != nil {
		return false, s.Visit(dir, err)
	}
	sound = true
	for _, child := range n.Children {
		ok, err := s.node(child, dir, since)
		if err != nil {
			return false, err
		}
		sound = sound && ok
	}
	for i, e := range n.Values {
		ok, err := s.child(e, dir, n.Keys[i].Text, since)
		if err != nil {
			return false, err
		}
		sound = sound && ok
	}
	if sound && since == 0 {
		if s.sound == nil || len(s.sound) == maxSound {
			s.sound = map[nodeID]bool{}
		}
		s.sound[idOfNode(t)] = true
	}
	return sound, nil
}

func (s *PlaceholderSearch) child(e *Entry, dir, name string, since uint64) (sound bool, _ error) {
	if s.passesOver(e.Children, 0) {
		return true, nil
	}
	path := pathBeneath(dir, name)
	if path == "" {
		return false, s.Visit(dir, api.Errorf(api.Code_INVALID, "", "moves have put some of it deeper than any path"))
	}
	return s.entry(e, path, since)
}
