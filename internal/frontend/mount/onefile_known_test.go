//go:build linux

package mount

import (
	"testing"

	"github.com/coppicefs/coppice/internal/lab/known"
)

// Nothing leads to a whole file that was moved before the history starts, so the unsaved bytes go to the trash.
func TestStoryOfOldMoveOfASuccessor(t *testing.T) {
	known.Bug(t)
	keepsPromises(t, "a1 trunc write; a away; c put mv age restart")
}

// A mount that rewrites its file never finishes the former content, which another writer may win back.
func TestStoryOfAnAbandonedEditThatIsWonBack(t *testing.T) {
	known.Bug(t)
	keepsPromises(t, "a1 open; b1 open; a1 cut; a2 trunc; b1 at2")
}
