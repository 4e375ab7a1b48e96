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
