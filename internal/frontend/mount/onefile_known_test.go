//go:build linux

package mount

import (
	"testing"

	"github.com/coppicefs/coppice/internal/lab/known"
)

// These are the shortest stories of the bugs in internal/lab/onefile/known.go.

func TestStoryOfAppenderBesideARewrite(t *testing.T) {
	known.Bug(t)
	keepsPromises(t, "c put; a1 open at2 sync; a2 log; b1 trunc; a2 write sync; a1 at0")
}

func TestStoryOfRivalsThatPart(t *testing.T) {
	known.Bug(t)
	keepsPromises(t, "a1 trunc; b1 trunc at0 sync; a1 at1 sync; b1 write")
}

func TestStoryOfSharedFileRemoved(t *testing.T) {
	known.Bug(t)
	keepsPromises(t, "c put; a1 open; b1 open at1 sync; a1 at0 sync; c rm")
}

func TestStoryOfSharedFileReplaced(t *testing.T) {
	known.Bug(t)
	keepsPromises(t, "a1 open; b1 open; c put; b1 write")
}

func TestStoryOfRestoredWhileOpen(t *testing.T) {
	known.Bug(t)
	keepsPromises(t, "a1 trunc write sync; c rm restore")
}

func TestStoryOfRemovedWithoutBytes(t *testing.T) {
	known.Bug(t)
	keepsPromises(t, "a1 trunc; c rm")
}

func TestStoryOfDirectoryRemovedBeforeASave(t *testing.T) {
	known.Bug(t)
	keepsPromises(t, "c put; a1 open; c rmdir; a1 write")
}

func TestStoryOfReplacedAndRemoved(t *testing.T) {
	known.Bug(t)
	keepsPromises(t, "a1 trunc write sync; c put rm")
}

func TestStoryOfOldMove(t *testing.T) {
	known.Bug(t)
	keepsPromises(t, "a1 trunc write sync; a away; c mv age restart")
}

func TestStoryOfClosedAfterALostLock(t *testing.T) {
	known.Bug(t)
	keepsPromises(t, "a hold; a1 trunc; a away")
}

func TestStoryOfRemovalAfterAShortAppend(t *testing.T) {
	known.Bug(t)
	keepsPromises(t, "c put; a1 log write exit; c tidy")
}
