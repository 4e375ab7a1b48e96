//go:build linux

package onefile

import (
	"slices"
)

// knownBugs are the bugs that are still open. A violation counts as one of them only if it is one of that bug's
// breaches, in a story that meets its condition. Each has a marked test of the same name, which has its shortest story.
// Delete both when the bug is mended.
var knownBugs = []struct {
	name      string
	breaches  []Breach
	condition func(*record) bool
}{
	{"RivalsThatPart", []Breach{NeverWhole}, (*record).partedAfterSharing},
	{"OldMoveOfASuccessor", []Breach{Refused}, (*record).oldMoveOfSuccessor},
}

// KnownAs returns the name of the open bug that explains a violation, or "".
func (r Result) KnownAs(v Violation) string {
	for _, bug := range knownBugs {
		if slices.Contains(bug.breaches, v.Breach) && bug.condition(r.record) {
			return bug.name
		}
	}
	return ""
}

// Unexplained returns the violations that no open bug explains.
func (r Result) Unexplained() []Violation {
	return slices.DeleteFunc(slices.Clone(r.Violations), func(v Violation) bool { return r.KnownAs(v) != "" })
}

// anyWriter reports whether any descriptor of a mount that may write is of some sort.
func (r *record) anyWriter(sort func(*opening) bool) bool {
	return slices.ContainsFunc(r.openings, func(o *opening) bool {
		return o.onMount() && o.ofDescriptor() && o.mayWrite() && sort(o)
	})
}

// during returns the first call with one of some verbs that succeeded while a file was open, or never.
func (r *record) during(o *opening, verbs ...string) moment {
	for _, c := range r.calls {
		if c.Is(verbs...) && c.err == nil && o.mayActAfter(c.at) {
			return c.at
		}
	}
	return never
}

// replacedAt returns when another machine first emptied or replaced a file that was open, or never.
func (r *record) replacedAt(o *opening) moment {
	for _, other := range r.outputs {
		if other.rewrite && other.machine() != o.machine() && o.opened < other.began && other.began <= o.released {
			return other.began
		}
	}
	return never
}

// Two machines made or emptied a file that had no bytes, and nothing is wrong with any file that the tree had.
func (r *record) partedAfterSharing() bool {
	tree := *r
	tree.others = nil
	return tree.mixed() == "" && tree.part() == "" && r.anyWriter(func(o *opening) bool {
		at := r.replacedAt(o)
		return at != never && r.treeAt(at-1).bytes == ""
	})
}

// An open file was both replaced and moved while its mount was cut off. The move left the history, and the server
// was restarted.
func (r *record) oldMoveOfSuccessor() bool {
	return r.anyWriter(func(o *opening) bool {
		moved := r.during(o, "mv")
		forgotten := max(moved, r.during(o, "age"), r.during(o, "restart")) != never
		return forgotten && r.wasCutOff(o.machine(), moved) && r.replacedAt(o) != never
	})
}
