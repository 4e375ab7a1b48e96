//go:build linux

package onefile

import "slices"

// knownBugs are the bugs that are still open. A violation counts as one of them only if it is one of that bug's
// breaches, in a story that meets its condition. Each has a marked test of the same name, which has its shortest story.
// Delete both when the bug is mended.
var knownBugs = []struct {
	name      string
	breaches  []Breach
	condition func(*record) bool
}{
	{"OldMoveOfASuccessor", []Breach{Refused, Missing}, (*record).oldMoveOfSuccessor},
	{"AnAbandonedEditThatIsWonBack", []Breach{Unfinished}, (*record).abandonedBesideWriter},
	{"RivalsThatPart", []Breach{NeverWhole}, (*record).leftGapForRival},
	{"ALockerThatWinsAMixBack", []Breach{Unfinished}, (*record).rivalLockedOthersBytes},
	{"AHeaderThatARivalChanges", []Breach{NeverWhole}, (*record).closedOnlyAHeader},
}

// Unexplained returns the violations that no open bug explains.
func (r Result) Unexplained() []Violation {
	return slices.DeleteFunc(slices.Clone(r.Violations), func(v Violation) bool {
		for _, bug := range knownBugs {
			if slices.Contains(bug.breaches, v.Breach) && bug.condition(r.record) {
				return true
			}
		}
		return false
	})
}

// A file was both replaced and moved while its mount was cut off, and the move left the history before a change was saved.
func (r *record) oldMoveOfSuccessor() bool {
	aged := r.happened(func(c outcome) bool { return c.Is("age") })
	return aged && slices.ContainsFunc(r.changes, func(c *change) bool {
		moved := r.happened(func(move outcome) bool {
			return move.Is("mv") && c.by.opened < move.at && move.at < c.confirmed && r.wasCutOff(c.by.machine(), move.at)
		})
		return moved && slices.ContainsFunc(r.outputs, func(other *output) bool {
			return other.rewrite && other.machine() != c.by.machine() && other.began > c.by.opened
		})
	})
}

// A file with bytes was opened with O_TRUNC while both that mount and the other were writing it.
func (r *record) abandonedBesideWriter() bool {
	return r.happened(func(c outcome) bool {
		writing := map[string]bool{}
		for _, o := range r.openings {
			writing[o.machine()] = writing[o.machine()] || o.mayActAfter(c.at)
		}
		return c.Is("trunc") && r.treeAt(c.at-1).bytes != "" && writing["a"] && writing["b"]
	})
}

// A rival's whole output is the header, which the other has written too.
func (r *record) closedOnlyAHeader() bool {
	return slices.ContainsFunc(r.outputs, func(o *output) bool {
		onlyHeader := len(o.bytes) > 0 && !slices.ContainsFunc(o.bytes, func(b *change) bool { return b.tag != header })
		return onlyHeader && slices.ContainsFunc(r.changes, func(b *change) bool {
			return b.tag == header && b.by.machine() != o.machine()
		})
	})
}

// An output has a gap where its rival has written.
func (r *record) leftGapForRival() bool { return slices.ContainsFunc(r.outputs, r.hasGapForRival) }

// A descriptor that had emptied the file took a lock that showed it the bytes of another mount's rewrite.
func (r *record) rivalLockedOthersBytes() bool {
	return r.happened(func(c outcome) bool {
		return c.Is("lock") && c.through.Is("trunc") && slices.ContainsFunc(r.outputs, func(other *output) bool {
			rival := other.rewrite && other.onMount() && other.machine() != c.machine()
			return rival && other.openAt(c.at) && slices.ContainsFunc(other.bytes, c.tree.has)
		})
	})
}
