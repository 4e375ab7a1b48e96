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
// What is left of its bytes may be half of an output, so the file stays unfinished, and no call says so.
func TestStoryOfAnAbandonedEditThatIsWonBack(t *testing.T) {
	known.Bug(t)
	keepsPromises(t, "a1 open; b1 open; a1 at0 sync; a2 trunc; b1 at2")
}

// Bytes that two open rivals have written alike may be changed in place, as a rank changes a header: see journal/rivals.md.
func TestStoryOfAHeaderThatARivalChanges(t *testing.T) {
	known.Bug(t)
	keepsPromises(t, "a1 trunc; b1 trunc; a1 header at1 sync; b1 header sync; a1 at0 sync")
}

// The loser's output has a gap where the winner wrote, so it rightly stays unfinished. But no call fails to say so,
// since the loser has closed, and the winner has written all of the file.
func TestStoryOfRivalsThatPart(t *testing.T) {
	known.Bug(t)
	keepsPromises(t, "a1 trunc; b1 trunc at0 sync; a1 at1 sync; b1 write")
}

// A rival whose lock has ended its output wins back the mix that the other has left, and no call fails.
func TestStoryOfALockerThatWinsAMixBack(t *testing.T) {
	known.Bug(t)
	keepsPromises(t, "a1 trunc; b1 trunc; a1 header sync; b1 at2 lock; a1 at2; b1 header")
}
