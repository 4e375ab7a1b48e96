package commitlog

// A recovery, or the restore of a backup, may go on from an older version than clients have seen. If the later numbers
// were given out again, a guard or a watch would take another tree for the one that it knew, and files would share ids.
// Nothing that is left says how far the numbers got. So they jump to a reading of the clock, which runs faster than any
// tree commits. Trees that were restored from any backups of one tree, at different times, stay apart too.
//
//	… ── 1651 ── 1652 ┄┄ gap ┄┄ 17993712000000 ── 17993712000001 ── …
//
// The commit after a gap changes no file, and is the only one of its era's first epoch. Readers cross the gap by its
// Parent, as Log.Between does, or by catalog.Gaps.

import (
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/planted"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

const (
	// versionsPerMs keeps numbers below 2^53, up to which any reader of JSON is exact.
	versionsPerMs = 10
	// leastGap is more than the commits that can be in flight, or on the members' disks alone.
	// A clock that gives less is taken to be wrong.
	leastGap = api.LeastGap
	// blindGap is then used instead. It is two years of commits.
	blindGap = 1 << 32
)

// NumberAfterGap returns the number at which a tree goes on. Highest is the highest that is known to have been used.
func NumberAfterGap(highest uint64, now time.Time) uint64 {
	if planted.On(planted.ReuseVersions) {
		return highest + 1
	}
	number := uint64(max(now.UnixMilli(), 0)) * versionsPerMs
	if number < highest+leastGap {
		return highest + blindGap
	}
	return number
}

// Resume begins the commit by which a tree goes on from parent in a new era. The caller may add to it, and seals it.
func Resume(parent ID, number uint64, era uint32, nonce uint64) *Commit {
	c := &Commit{ID: ID{Number: number, Epoch: Epoch{era * EraEpochs, nonce}}, Parent: parent, EpochStart: number}
	c.Rows = []catalog.Change{EpochRow(c), catalog.Gap{After: parent.Number, Resumes: number}.Row()}
	return c
}

// StartsEra reports whether e is the epoch of a recovery or a restore, and not that of a committer.
func (e Epoch) StartsEra() bool { return e.Number%EraEpochs == 0 }

// followsParent reports whether c has a number that can come after its parent's.
func (c *Commit) followsParent() bool {
	if c.Epoch.StartsEra() {
		return c.Number > c.Parent.Number
	}
	return c.Number == c.Parent.Number+1
}

// MayHaveSkipped reports whether a number could lie in a gap, as far as the commit begun tells without the catalog.
func (d *Draft) MayHaveSkipped(number uint64) bool {
	return number != 0 && d.state.Head.Epoch.Era() > 0 && (d.commit.EpochStart == 0 || number < d.commit.EpochStart)
}
