package namespace

// A server that starts must replay the tail, and a change in it may need a block that has been damaged or lost since. Skip lets it go on:
//
//	/            exact, with the right totals and stamps
//	├─ sound     exact
//	└─ damaged   exact, as an entry
//	   └─ ?      the names that the change touched, and the rest of their block: every use fails as that block did
//
// Invariants:
//   - Whatever can be read in such a tree is what a server that has the block reads in the same version.
//     That is why a change records totals: nothing else above the damaged block depends on what it held.
//   - What is unknown is written out only as a placeholder, which fails likewise. The log still has the change, so a replay with a good copy of the block loses nothing.

import (
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
)

// Skip is Replay, for a change that has failed with why, because a block is block.Unreadable.
// It makes unknown what the change has left at its paths, and brings all that is above them up to date.
func (e *Editor) Skip(c *Change, why error) (displaced *Entry, err error) {
	if c.Type != Update && !c.hasTotals() || c.Path == "/" {
		return nil, why
	}
	if c.Type == ToTrash {
		return unknownEntry(c.After, why), nil
	}
	e.nodes.Replaying = true
	defer func() { e.nodes.Replaying = false }()
	to, err := e.approach(c.Path, 0)
	if err != nil && !block.Unreadable(err) {
		return nil, err
	}
	displaced = to.entry
	if err != nil {
		displaced = unknownEntry(c.Before, why)
	}
	if c.Type == Move {
		if err := e.skipDeparture(c, to, why); err != nil {
			return nil, err
		}
	}
	e.forget(to, c.After.minus(c.Before), why)
	if c.Type != Update && c.Type != Patch && !c.rewrites() && to.namesLeft() == c.Parents {
		e.modify(to.dirs[len(to.dirs)-1])
	}
	return displaced, nil
}

// skipDeparture does the part of Skip that only a move has.
func (e *Editor) skipDeparture(c *Change, to place, why error) error {
	from, err := e.walkToEntry(c.From, 1)
	if err == nil {
		e.arrive(from, to)
		e.link(from, nil)
		return nil
	}
	if !block.Unreadable(err) {
		return err
	}
	e.arrive(from, to)
	e.forget(from, Totals{}.minus(c.After), why)
	if from.namesLeft() == 0 {
		e.modify(from.dirs[len(from.dirs)-1])
	}
	return nil
}

// forget makes the name at p unknown, and notes that the totals at or beneath it have changed.
func (e *Editor) forget(p place, delta Totals, why error) {
	e.nodes.Forget(&p.dirs[len(p.dirs)-1].Children, p.name, why)
	e.account(p.dirs, delta)
}

// namesLeft returns how many names of its path come after p.
func (p place) namesLeft() int {
	if p.missing == "" {
		return 0
	}
	return strings.Count(p.missing, "/") + 1
}

// unknownEntry stands in the trash for an entry of which only the totals are known. It is nil if they count nothing.
func unknownEntry(t Totals, why error) *Entry {
	if t == (Totals{}) {
		return nil
	}
	return &Entry{Size: t.Bytes, Files: t.Files, Dirs: t.Dirs - 1, Open: t.Open, Children: btree.Unknown[*Entry](why)}
}

// Unknown returns why nothing is known of an item of the trash but its totals, or nil for any other entry.
func (e *Entry) Unknown() error {
	if e.Attached != 0 || e.Children.Empty() {
		return nil
	}
	if !e.Children.Dirty() {
		return api.Errorf(api.Code_CORRUPT, "", "it came out of a damaged or missing block")
	}
	_, err := NewReader(nil).Root(e.Children)
	return err
}

// FindUnknown returns a directory at or beneath e that has unknown names, and why. E is at the path top. It loads no block.
// Of several it takes the longest path, since a directory can be discarded only after those beneath it.
func (e *Entry) FindUnknown(top string) (dir string, why error) {
	type step struct {
		dir  string
		tree btree.Tree[*Entry]
	}
	seen := map[btree.Tree[*Entry]]bool{} // Clones share their nodes.
	for pending := []step{{top, e.Children}}; len(pending) > 0; {
		s := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		if !s.tree.Dirty() || seen[s.tree] {
			continue
		}
		seen[s.tree] = true
		n, err := NewReader(nil).Root(s.tree)
		if err != nil && len(s.dir) > len(dir) {
			dir, why = s.dir, err
		}
		for _, child := range n.Children {
			pending = append(pending, step{s.dir, child})
		}
		for i, entry := range n.Values {
			if !entry.Children.Dirty() {
				continue
			}
			below := step{s.dir, entry.Children}
			if len(s.dir) < api.MaxPath { // Moves can make a tree deeper than any path.
				below.dir = strings.TrimSuffix(s.dir, "/") + "/" + n.Keys[i].Text
			}
			pending = append(pending, below)
		}
	}
	return dir, why
}
