package namespace

import "github.com/coppicefs/coppice/internal/core/btree"

// KeepEmptied has the replays to come leave emptied nodes in place. Nobody else may see the tree until it has been swept.
//
// A checkpoint may divide a directory's nodes in other places than the committer had. A replay on it may then empty a node that the
// committer did not, and a later change in that range would need the neighbour, which may be damaged. If no node is dropped, it cannot.
func (e *Editor) KeepEmptied() { e.nodes.KeepEmptied = true }

// Sweep drops the emptied nodes at and beneath these entries, in place. They are a frozen tree's root, and all that was displaced from it and is kept.
func Sweep(entries []*Entry) {
	sweeper := btree.Sweeper[*Entry]{Visit: func(e *Entry) { entries = append(entries, e) }}
	for len(entries) > 0 {
		e := entries[len(entries)-1]
		entries = entries[:len(entries)-1]
		// An entry that needs no sweeping may be shared with other versions, so it must not be written to.
		if swept := sweeper.Sweep(e.Children); swept != e.Children {
			e.Children = swept
		}
	}
}
