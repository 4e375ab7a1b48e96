//go:build linux

package onefile

import "slices"

// IsOldMoveOfSuccessor reports whether all that a story shows is the open bug of TestStoryOfOldMoveOfASuccessor.
// A file with unsaved bytes was both replaced and moved while its mount was cut off, and the move left the history.
func (r Result) IsOldMoveOfSuccessor() bool {
	if slices.ContainsFunc(r.Violations, func(v Violation) bool { return v.Breach != Refused && v.Breach != Missing }) {
		return false
	}
	return r.Story.Has("age") && slices.ContainsFunc(r.record.changes, func(c *change) bool {
		moved := r.record.happened(func(move outcome) bool {
			return move.Is("mv") && c.by.opened < move.at && move.at < c.confirmed && r.record.wasCutOff(c.by.machine(), move.at)
		})
		return moved && slices.ContainsFunc(r.record.outputs, func(other *output) bool {
			return other.rewrite && other.machine() != c.by.machine() && other.began > c.by.opened
		})
	})
}
