package catalog

import (
	"fmt"

	"github.com/coppicefs/coppice/internal/core/block"
)

// A restored tree keeps the id in the keys of its objects, and so do all other restores of any backup of that tree.
// What tells them apart is a number that each restore draws.
const restoreIDKey = "restore-id"

// RestoreIDRow returns the change that gives a tree its RestoreID.
func RestoreIDRow(id uint64) Change { return Settings.Set(restoreIDKey, &Setting{Value: id}) }

// RestoreID returns the id of the restore that made the tree, or 0 if none did. It never changes while the tree lives.
//
// A restore before format 7 drew none. The number after the tree's newest gap stands in for it, and so a recovery,
// which adds a gap, must write the row.
func (b Catalog) RestoreID() (uint64, error) {
	id, err := Settings.Get(b, restoreIDKey)
	if err != nil || id.Value != nil {
		return id.Value.GetValue(), err
	}
	from, err := Settings.Get(b, RestoredFromKey)
	if err != nil || from.Value == nil {
		return 0, err
	}
	gaps, err := b.Gaps()
	return gaps.Newest() &^ 1, err
}

// WasDrawn reports whether a RestoreID is one that a restore has drawn. Only those are odd.
func WasDrawn(restoreID uint64) bool { return restoreID%2 == 1 }

// Identity returns the text that tells a tree from every other.
func Identity(tree block.Layout, restoreID uint64) string {
	return fmt.Sprintf("%s-%x", tree, restoreID)
}
