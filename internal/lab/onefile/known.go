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
}{}

// KnownAs returns the name of the open bug that explains a violation, or "".
func (r Result) KnownAs(v Violation) string {
	for _, bug := range knownBugs {
		if slices.Contains(bug.breaches, v.Breach) && bug.condition(r.record) {
			return bug.name
		}
	}
	return ""
}
