//go:build linux

package mount

import (
	"testing"

	"github.com/coppicefs/coppice/internal/lab/known"
)

// These are the shortest stories of the bugs in internal/lab/onefile/known.go.

func TestStoryOfRivalsThatPart(t *testing.T) {
	known.Bug(t)
	keepsPromises(t, "a1 trunc; b1 trunc at0 sync; a1 at1 sync; b1 write")
}

func TestStoryOfOldMoveOfASuccessor(t *testing.T) {
	known.Bug(t)
	keepsPromises(t, "a1 trunc write sync; a away; c put mv age restart")
}

// Only long stories reach the rest, so they need no condition.

// A rival's own file in the trash is no home, so it follows no restore, and has no birth to be told by.
func TestStoryOfAPartedRivalThatIsRestored(t *testing.T) {
	known.Bug(t)
	keepsPromises(t, "a1 trunc; b1 trunc; c rm; b1 write sync; a1 write sync; c restore")
}

func TestStoryOfAPartedRivalBeforeALaterFile(t *testing.T) {
	known.Bug(t)
	keepsPromises(t, "a1 trunc write sync; b truncate; c rm; b1 open write close; c rm")
}

// A scratch file is never saved, so nothing finishes its empty item.
func TestStoryOfARestoredScratchFile(t *testing.T) {
	known.Bug(t)
	keepsPromises(t, "a1 open; a rm")
}
